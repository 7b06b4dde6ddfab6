"""Measures whether a variable with `applies_if` varies among the records outside its subgroup.

Sites do not apply the declaration to their records. As a covariate, the selector removes a constant such as
an exported 0. Real values outside the subgroup stay in the fit, which then describes all records.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.meta_analysis import NORMAL_QUANTILE, Array
from fedcausal.effects.moments import MIN_SIGNAL_TO_NOISE, Moments
from fedcausal.effects.scales import Scale, fit_indicator

# A smaller share of the variation may be an error of the tabulated features.
_NEGLIGIBLE_SHARE = 0.02
# Values count as constant only if the noise cannot hide a larger share, nor half of what real values give.
_MAX_HIDDEN_SHARE = 0.1


class OutsideVariation(NamedTuple):
    """For each cohort: the share of the variable's variation that lies outside its subgroup.

    For a binary variable that is filled with 0, it is the share of the 1s that lie there.
    """

    shares: Array
    variances: Array
    # The share of the records that lie outside, which is what real values there would give.
    record_shares: Array

    def find_varying_cohorts(self) -> NDArray[np.bool_]:
        """Return the cohorts that show variation, alone or together with all others that do not."""
        is_varying = self.shares > _NEGLIGIBLE_SHARE + MIN_SIGNAL_TO_NOISE * np.sqrt(self.variances)
        share, error = self._pool_shares(~is_varying)
        return is_varying | (share > _NEGLIGIBLE_SHARE + MIN_SIGNAL_TO_NOISE * error)

    def find_constant_cohorts(self) -> NDArray[np.bool_]:
        """Return the cohorts that together rule out variation."""
        is_constant = ~self.find_varying_cohorts()
        share, error = self._pool_shares(is_constant)
        limits = np.minimum(_MAX_HIDDEN_SHARE, self.record_shares / 2)
        return is_constant & (max(share, 0.0) + NORMAL_QUANTILE * error < limits)

    def _pool_shares(self, is_pooled: NDArray[np.bool_]) -> tuple[float, float]:
        weights = is_pooled / self.variances
        total = max(float(weights.sum()), 1e-12)
        return float(weights @ self.shares) / total, total**-0.5


def measure_outside_variation(
    moments: Moments, selector: Scale, variable: Scale, is_outside_level: NDArray[np.bool_]
) -> OutsideVariation:
    """`moments` holds the selector, then the variable.

    With features F, and f those of a constant, E[(F - f) outside] is 0 if the variable equals that constant
    outside the subgroup. The share is its projection on E[F - f], for the constant that fits best.
    """
    selector_block, block = moments.blocks
    intercepts, coefficients, _ = fit_indicator(selector, is_outside_level)
    outside_shares = intercepts + (coefficients * moments.pair_means[:, selector_block]).sum(axis=1)
    covariances = coefficients[:, None, :] @ moments.covariances[:, selector_block, block]
    # The axes are the cohort, the candidate constant and the feature.
    totals = moments.pair_means[:, None, block] - variable.features[:, :, : block.stop - block.start]
    outside = covariances + outside_shares[:, None, None] * totals
    best = np.arange(len(totals)), np.linalg.norm(outside, axis=2).argmin(axis=1)
    squared_norms = (totals[best] ** 2).sum(axis=1) + 1e-12
    variances = ((coefficients * moments.noise[:, selector_block, block.start]) ** 2).sum(axis=1)
    variances += (outside_shares * moments.pair_mean_noise[:, block.start]) ** 2
    variances /= squared_norms
    variances += ((coefficients * moments.pair_mean_noise[:, selector_block]) ** 2).sum(axis=1) + 1e-12
    return OutsideVariation(
        (outside[best] * totals[best]).sum(axis=1) / squared_norms, variances, outside_shares
    )
