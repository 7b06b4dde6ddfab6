"""The count gate for the sums of pairs of variables. See journal/pair-gate.md.

A noisy count for each pair would have a sensitivity in proportion to the number of variables. The least
count in a set of pairs has sensitivity 1, because a record adds 0 or 1 to every count. So the gate tests
a few nested sets, which the noisy Gram matrix alone selects, and releases the sets whose least count passes.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.kernels import compile_cached
from fedcausal.privacy.interface import Mechanism
from fedcausal.queries.features import MISSING_MASK, NO_MASK, FeatureMap
from fedcausal.queries.marginal.answer import MAX_UNMASKED_SHARE

PAIR_GATE_RHO_SHARE = 0.03
# A set holds the pairs whose estimated count exceeds the gate's threshold by this many deviations.
_SET_MARGINS = (-math.inf, 0.0, 1.5, 3.0, 5.0, 9.0)
# About the margin of `Mechanism.apply_count_gate`, in deviations. It affects only which sets are tested.
_GATE_MARGIN = 7.5


def apply_pair_gate(
    gram: NDArray[np.float64],
    deviation: float,
    pair_counts: NDArray[np.int64],
    feature_maps: Sequence[FeatureMap],
    mechanism: Mechanism,
) -> NDArray[np.bool_]:
    """Return which pairs fail the gate, and replace their sums in `gram` by those of no common record.

    `gram` is the packed noisy matrix and `deviation` its noise. `pair_counts` and the result are packed
    lower triangles over `feature_maps`, each of which has features.
    """
    first, second = np.tril_indices(len(feature_maps))
    stops = 1 + np.cumsum([len(feature_map.table) for feature_map in feature_maps])
    mask_kinds = np.array([feature_map.mask_kind for feature_map in feature_maps], np.int64)
    # The marginal answer has gated each variable's own count.
    is_pair = first != second
    if deviation:
        counts = _estimate_pair_counts(gram, stops, mask_kinds, first, second)
        # A count adds up one entry of the matrix, and twice as many for each mask of missing values.
        entry_counts = 1 + (mask_kinds == MISSING_MASK)
        deviations = deviation * np.sqrt(entry_counts[first] * entry_counts[second])
        is_released = _test_nested_sets(pair_counts[is_pair], counts[is_pair], deviations[is_pair], mechanism)
    else:
        # The reference's mechanism adds no noise.
        is_released = mechanism.apply_count_gate(pair_counts[is_pair], pair_counts[is_pair], 0.0)
    is_gated = np.zeros(len(first), np.bool_)
    is_gated[is_pair] = ~is_released
    _erase_pairs(gram, np.append(1, stops), mask_kinds == MISSING_MASK, first[is_gated], second[is_gated])
    return is_gated


def _estimate_pair_counts(
    gram: NDArray[np.float64],
    stops: NDArray[np.int64],
    mask_kinds: NDArray[np.int64],
    first: NDArray[np.int64],
    second: NDArray[np.int64],
) -> NDArray[np.float64]:
    """Return each pair's noisy count, less the most missing values that a variable without a mask has."""
    # A variable is observed where `offset + sign * feature` is 1. Without a mask, that is the intercept.
    features = np.where(mask_kinds == NO_MASK, 0, stops - 1)
    offsets = (mask_kinds == MISSING_MASK).astype(np.int64)
    signs, sums = 1 - 2 * offsets, gram[features * (features + 1) // 2]
    rows = np.maximum(features[first], features[second])
    products = gram[rows * (rows + 1) // 2 + np.minimum(features[first], features[second])]
    unmasked = (mask_kinds == NO_MASK) * (MAX_UNMASKED_SHARE * gram[0])
    return (
        offsets[first] * (offsets[second] * gram[0] + (signs * sums)[second])
        + signs[first] * (offsets[second] * sums[first] + signs[second] * products)
        - (unmasked[first] + unmasked[second])
    )


def _test_nested_sets(
    exact_counts: NDArray[np.int64],
    estimated_counts: NDArray[np.float64],
    deviations: NDArray[np.float64],
    mechanism: Mechanism,
) -> NDArray[np.bool_]:
    """Return which pairs are in a set whose least count passes the gate."""
    sensitivity = math.sqrt(len(_SET_MARGINS)) * (1 + 1e-9)
    gate_deviation = max(
        sensitivity / math.sqrt(2 * PAIR_GATE_RHO_SHARE * mechanism.rho), mechanism.min_record_count
    )
    threshold = mechanism.min_record_count + _GATE_MARGIN * gate_deviation
    margins = (estimated_counts - threshold) / (deviations + gate_deviation)
    sets = margins >= np.array(_SET_MARGINS)[:, None]
    least_counts = np.array([exact_counts[pairs].min() if pairs.any() else 0 for pairs in sets], np.int64)
    noisy_counts, deviation = mechanism.add_noise(
        "least pair counts",
        least_counts,
        l2_sensitivity=sensitivity,
        rho_share=PAIR_GATE_RHO_SHARE,
        count_unit=0,
    )
    return np.asarray(sets[mechanism.apply_count_gate(least_counts, noisy_counts, deviation)].any(axis=0))


@compile_cached()
def _erase_pairs(
    gram: NDArray[np.float64],
    starts: NDArray[np.int64],
    has_missing_mask: NDArray[np.bool_],
    first: NDArray[np.int64],
    second: NDArray[np.int64],
) -> None:
    """Overwrite each pair's block with a function of the intercept's column, which no pair owns."""
    for pair in range(len(first)):
        a, b = first[pair], second[pair]
        for row in range(starts[a], starts[a + 1]):
            is_row_missing = has_missing_mask[a] and row == starts[a + 1] - 1
            for column in range(starts[b], starts[b + 1]):
                is_column_missing = has_missing_mask[b] and column == starts[b + 1] - 1
                value = gram[row * (row + 1) // 2] if is_column_missing else 0.0
                if is_row_missing:
                    value += gram[column * (column + 1) // 2] - (gram[0] if is_column_missing else 0.0)
                gram[row * (row + 1) // 2 + column] = value
