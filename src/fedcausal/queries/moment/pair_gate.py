"""The count gate for the sums of pairs of variables. The noisy Gram matrix selects the sets that it tests."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.kernels import compile_cached
from fedcausal.privacy.interface import Mechanism
from fedcausal.queries.features import MISSING_MASK, NO_MASK, FeatureMap
from fedcausal.queries.group_gate import gate_nested_sets
from fedcausal.queries.marginal.answer import MAX_UNMASKED_SHARE

PAIR_GATE_RHO_SHARE = 0.03


def apply_pair_gate(
    gram: NDArray[np.float64],
    deviation: float,
    pair_counts: NDArray[np.int64],
    feature_maps: Sequence[FeatureMap],
    mechanism: Mechanism,
) -> NDArray[np.bool_]:
    """Return which pairs fail the gate. `erase_gated_pairs` must then remove their sums.

    `gram` is the packed noisy matrix and `deviation` its noise. `pair_counts` and the result are packed
    lower triangles over `feature_maps`, each of which has features.
    """
    first, second = np.tril_indices(len(feature_maps))
    stops = 1 + np.cumsum([len(feature_map.table) for feature_map in feature_maps])
    mask_kinds = np.array([feature_map.mask_kind for feature_map in feature_maps], np.int64)
    # The marginal answer has gated each variable's own count.
    is_pair = first != second
    counts = _estimate_pair_counts(gram, stops, mask_kinds, first, second)
    # A count adds up one entry of the matrix, and twice as many for each mask of missing values.
    entry_counts = 1 + (mask_kinds == MISSING_MASK)
    deviations = deviation * np.sqrt(entry_counts[first] * entry_counts[second])
    is_released = gate_nested_sets(
        "pair", pair_counts[is_pair], counts[is_pair], deviations[is_pair], mechanism, PAIR_GATE_RHO_SHARE
    )
    is_gated = np.zeros(len(first), np.bool_)
    is_gated[is_pair] = ~is_released
    return is_gated


def erase_gated_pairs(
    gram: NDArray[np.float64], is_gated: NDArray[np.bool_], feature_maps: Sequence[FeatureMap]
) -> None:
    """Replace the sums of the pairs that `apply_pair_gate` returned by those of no common record."""
    first, second = np.tril_indices(len(feature_maps))
    starts = np.cumsum([1, *(len(feature_map.table) for feature_map in feature_maps)])
    has_missing_mask = np.array([item.mask_kind == MISSING_MASK for item in feature_maps], np.bool_)
    _erase_pairs(gram, starts, has_missing_mask, first[is_gated], second[is_gated])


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
