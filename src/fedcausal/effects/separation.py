"""The bound of an odds ratio whose regressors nearly determine the outcome.

If the predictor has a large deviation s, and the solution has s', Newton's step is at most s / 2, whatever s'
is. The scores still show s': the sum of the predictor times the residual is about
`(1 - s**2 / s'**2) * pi**2 / 6` times the intercept's information. See journal/fitted-effects.md.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.equations import CohortSums
from fedcausal.effects.meta_analysis import NORMAL_QUANTILE

# Of the part of the predictor that numeric terms give. Below it, the allowance for one step suffices.
_MIN_STEEP_DEVIATION = 1.5
# With a finite s, that sum is smaller by the factor s**2 / (s**2 + this), for a normal predictor.
_DEVIATION_OFFSET = 1.5


def bound_coefficient_growth(items: Sequence[CohortSums], is_numeric: NDArray[np.bool_]) -> float | None:
    """Return the largest ratio of a logistic model's solution to its start, or None unless it is steep.

    `is_numeric` has one entry for each term.
    """
    starts, scales = (
        np.array([item.start for item in items]),
        np.array([item.cohort.scales for item in items]),
    )
    deviations = np.linalg.norm((starts * scales)[:, 1:] * is_numeric, axis=1) / scales[:, 0]
    if (deviation := float(np.median(deviations))) < _MIN_STEEP_DEVIATION:
        return None
    # A site adds the log odds of its outcome to the intercept.
    means = np.clip([item.cohort.response_mean for item in items], 1e-6, 1 - 1e-6)
    starts[:, 0] += np.log(means / (1 - means))
    starts *= [item.sums.is_released for item in items]
    score = float(np.vdot(starts, [item.sums.scores for item in items]))
    score_deviations = [np.where(item.sums.is_released, item.sums.score_deviations, 0.0) for item in items]
    score += NORMAL_QUANTILE * float(np.linalg.norm(starts * score_deviations))
    information = sum(item.sums.information[0, 0] for item in items)
    information -= math.hypot(*(item.sums.information_deviations[0, 0] for item in items))
    limit = information * math.pi**2 / 6 * deviation**2 / (deviation**2 + _DEVIATION_OFFSET)
    return math.inf if max(score, 0) >= limit else 1 / math.sqrt(1 - max(score, 0) / limit)
