"""The noisy Gram matrix of a cohort's features.

Sensitivity: `FeatureReader.compute_sums` scales a record, by its own values alone, to integer features f
with |f|**2 <= `NormBound.squared_norm`. The bound is a function of noisy counts. With the weights below, the
record adds to the lower triangle a vector of squared length
100 * sum(f_i**2 * f_j**2 for i > j) + 49 * sum(f_i**4) <= 50 * |f|**4.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.features import (
    FEATURE_UNIT,
    MISSING_MASK,
    OBSERVED_MASK,
    FeatureMap,
)
from fedcausal.queries.marginal.answer import Marginal
from fedcausal.queries.moment.copies import COPY_RHO_SHARE, Copies, encode_copies, protect_copies
from fedcausal.queries.moment.gram import FeatureReader
from fedcausal.queries.moment.mask_floor import MaskGroups
from fedcausal.queries.moment.norm_bound import NormBound, choose_norm_bound
from fedcausal.queries.moment.pair_gate import PAIR_GATE_RHO_SHARE, apply_pair_gate, erase_gated_pairs
from fedcausal.queries.summed_features import SummedFeatures
from fedcausal.runtime.cores import SHORT_CALL_LOCK

_NORM_RHO_SHARE = 0.05
_GRAM_RHO_SHARE = 1 - _NORM_RHO_SHARE - PAIR_GATE_RHO_SHARE - COPY_RHO_SHARE
_OFF_DIAGONAL_WEIGHT, _DIAGONAL_WEIGHT = 10, 7
# Above sqrt(50).
_SENSITIVITY_PER_SQUARED_NORM = 7.0711
# The integer that stands for 1 off the diagonal.
_SUM_UNIT = _OFF_DIAGONAL_WEIGHT * FEATURE_UNIT**2


def compute_moment_answer(
    features: SummedFeatures,
    mask_groups: MaskGroups,
    count_answer: Arrays,
    mechanism: Mechanism,
    thread_count: int,
) -> Arrays:
    variables, feature_maps = features.variables, features.maps
    with SHORT_CALL_LOCK:
        summed_maps = list(map(_choose_summed_map, feature_maps, features.marginals))
        reader = FeatureReader(features.table, variables, summed_maps)
    has_features = np.array([len(feature_map.slots) > 0 for feature_map in feature_maps], np.bool_)
    first, second = np.tril_indices(len(variables))
    is_gated = ~(has_features[first] & has_features[second])
    gram, deviation = np.zeros(1), 0.0
    copies = Copies(np.zeros((len(variables), len(variables)), np.bool_), *np.ones((2, len(variables))))
    if used_maps := [feature_map for feature_map in summed_maps if len(feature_map.slots)]:
        bound = NormBound(reader.max_squared_norm, reader.max_squared_norm)
        # A lower bound only reduces noise, and the reference's mechanism adds none.
        if count_answer["noise_deviation"][0]:
            bound = _release_norm_bound(reader, used_maps, mechanism, thread_count)
        exact_gram, pair_counts = reader.compute_sums(bound, thread_count)
        gram, deviation = _release_gram(exact_gram, reader.feature_count, bound, used_maps, mechanism)
        # The gate releases no sum, so it reads the matrix before the floor adds noise to it.
        is_pair_gated = apply_pair_gate(gram, deviation, pair_counts, used_maps, mechanism)
        if deviation:
            deviations = deviation * _OFF_DIAGONAL_WEIGHT / _list_weights(reader.feature_count)
            copies = protect_copies(gram, deviations, summed_maps, mask_groups, mechanism)
            deviation *= copies.noise_ratio
        erase_gated_pairs(gram, is_pair_gated, used_maps)
        is_gated[~is_gated] = is_pair_gated
    stops = 1 + np.cumsum([len(feature_map.table) for feature_map in feature_maps])
    for stop, feature_map, summed_map in zip(stops.tolist(), feature_maps, summed_maps, strict=True):
        if feature_map.mask_kind != summed_map.mask_kind:
            _complement_mask(gram, reader.feature_count, stop - 1)
    return {
        "gram": gram.astype(np.float32),
        "noise_deviation": np.array([deviation]),
        "feature_counts": np.array([len(feature_map.slots) for feature_map in feature_maps], np.uint8),
        "slots": np.concatenate([np.empty(0, np.int64), *(item.slots for item in feature_maps)]).astype(
            np.uint8
        ),
        "mask_kinds": np.array([feature_map.mask_kind for feature_map in feature_maps], np.uint8),
        "gated_pairs": is_gated.astype(np.uint8),
        "copy_pairs": encode_copies(copies.is_copy),
        # The matrix has each variable's features, but not its mask, times this. It is 1 without copies.
        "feature_scales": copies.scales,
        # The noise on an entry is `noise_deviation` times this for each variable whose mask is a factor.
        "mask_noise_ratios": copies.mask_noise_ratios,
    }


def _choose_summed_map(feature_map: FeatureMap, marginal: Marginal) -> FeatureMap:
    """Sum the mask of missing values if they fail the count gate, and release its complement.

    A mask that is 1 on nearly every record would add as much to the sensitivity as a variable does.
    """
    if feature_map.mask_kind != OBSERVED_MASK or marginal.missing_count:
        return feature_map
    table = feature_map.table.copy()
    table[-1] = FEATURE_UNIT - table[-1]
    return replace(feature_map, table=table, mask_kind=MISSING_MASK)


def _complement_mask(gram: NDArray[np.float64], feature_count: int, mask: int) -> None:
    """Replace feature `mask` of the packed matrix by the intercept minus that feature."""
    features = np.arange(feature_count)
    rows = np.maximum(features, mask)
    entries = rows * (rows + 1) // 2 + np.minimum(features, mask)
    gram[entries] = gram[features * (features + 1) // 2] - gram[entries]
    # The diagonal entry has the mask twice.
    gram[entries[mask]] = gram[entries[0]] - gram[entries[mask]]


def _release_norm_bound(
    reader: FeatureReader, feature_maps: Sequence[FeatureMap], mechanism: Mechanism, thread_count: int
) -> NormBound:
    noisy_counts, deviation = mechanism.add_noise(
        "squared norms",
        reader.count_squared_norms(thread_count),
        l2_sensitivity=1,
        rho_share=_NORM_RHO_SHARE,
        count_unit=0,
    )
    return choose_norm_bound(
        noisy_counts,
        deviation,
        reader.max_squared_norm,
        len(feature_maps),
        _SENSITIVITY_PER_SQUARED_NORM / math.sqrt(2 * _GRAM_RHO_SHARE * mechanism.rho) / _SUM_UNIT,
        mechanism.min_record_count
        * _get_count_unit(feature_maps)
        / math.sqrt(mechanism.floor_share)
        / _SUM_UNIT,
    )


def _release_gram(
    exact_gram: NDArray[np.int64],
    feature_count: int,
    bound: NormBound,
    feature_maps: Sequence[FeatureMap],
    mechanism: Mechanism,
) -> tuple[NDArray[np.float64], float]:
    """Return the packed triangle and the noise's deviation off the diagonal, with the intercept as 1."""
    weights = _list_weights(feature_count)
    noisy_sums, deviation = mechanism.add_noise(
        "gram",
        exact_gram * weights,
        l2_sensitivity=_SENSITIVITY_PER_SQUARED_NORM * bound.squared_norm,
        rho_share=_GRAM_RHO_SHARE,
        count_unit=_get_count_unit(feature_maps),
    )
    return noisy_sums / (weights * FEATURE_UNIT**2), deviation / _SUM_UNIT


def _list_weights(feature_count: int) -> NDArray[np.int64]:
    weights = np.full(feature_count * (feature_count + 1) // 2, _OFF_DIAGONAL_WEIGHT)
    weights[np.cumsum(np.arange(1, feature_count + 1)) - 1] = _DIAGONAL_WEIGHT
    return weights


def _get_count_unit(feature_maps: Sequence[FeatureMap]) -> float:
    """Return the most that the weighted sums move if the count of a cell rises by 1.

    The cell of two variables moves their products. That of one variable moves its squares, and its products
    with the features that are not centered: the intercept and the masks.
    """
    squared_jump = max(FEATURE_UNIT**2, *(item.count_unit for item in feature_maps))
    squared_means = FEATURE_UNIT**2 * (
        1 + math.fsum(item.mask_share * item.mask_share for item in feature_maps)
    )
    squared_level_unit = squared_jump * (
        _OFF_DIAGONAL_WEIGHT**2 * squared_means + _DIAGONAL_WEIGHT**2 * squared_jump
    )
    return max(_OFF_DIAGONAL_WEIGHT * squared_jump, math.sqrt(squared_level_unit))
