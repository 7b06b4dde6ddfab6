"""Bounds the part of a path that a test leaves because its conditioner is unknown for some records."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.method.covariances import Floats
from fedcausal.method.moments import ABSENT, Moments
from fedcausal.method.parameters import MAX_PATH_SHARE, UNRECORDED_VARIANCE_RATIO
from fedcausal.protocol.dictionary import Dictionary


def measure_path_shares(
    dictionary: Dictionary, strata: Sequence[Moments], is_selective: NDArray[np.bool_]
) -> Floats:
    """Return `Omissions.path_shares`.

    Two effects of a have their covariance from all their records, but a has its variance from its own.
    That is another variance if a is missing by its own value. A mask that shifts no mean counts as random.
    """
    size = len(dictionary.names)
    missing_odds, merged_odds, weights = np.zeros((3, size, size))
    is_categorical = np.array([item.type == "categorical" for item in dictionary.variables])
    for moments in strata:
        held = np.flatnonzero(moments.positions != ABSENT)
        positions, cells = moments.positions[held], np.ix_(held, held)
        inverse_counts = moments.inverse_counts[np.ix_(positions, positions)].astype(np.float64)
        counts = (inverse_counts > 0) / np.maximum(inverse_counts, 1e-30)
        weights[cells] += counts
        missing_odds[cells] += (counts.diagonal() - counts) * (counts > 0)
        # The tail weight of a level contrast is twice the odds of a merged level.
        tail_weights = moments.tail_weights[moments.starts[positions]] * is_categorical[held]
        merged_odds[cells] += counts * tail_weights[:, None]
    missing_odds[[dictionary.get_index(subgroup.name) for subgroup in dictionary.subgroups]] = 0
    odds = missing_odds.clip(0) * is_selective[:, None] + merged_odds
    return np.asarray(np.minimum(UNRECORDED_VARIANCE_RATIO * odds / np.maximum(weights, 1), MAX_PATH_SHARE))
