"""Keeps the noise floor for variables that are copies of each other, such as two codes for one diagnosis.

The floor takes different pairs of variables as different cells. To someone who knows that k variables are
copies, their sums are k draws of the noise on the same cell. The marginals cannot show that, but the noisy
Gram matrix does. So the site finds the copies in it, scales their rows down, and adds fresh noise. The same
step gives the masks the noise of `mask_floor.py`. It reads no record, so it costs no rho. The later rounds
read the pairs of variables from the moment answer.

A *unit* is the features of one of n variables, with the variable's index, or its mask, with n added.
"""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.features import FEATURE_UNIT, NO_MASK, FeatureMap
from fedcausal.queries.moment.mask_floor import (
    MaskGroups,
    bound_missing_count_load,
    choose_mask_weights,
    exclude_selectors,
    sum_rows,
)

Floats = NDArray[np.float64]
Flags = NDArray[np.bool_]

# The mechanism needs a positive share for each stage, although this one has no sensitivity.
COPY_RHO_SHARE = 1e-9
# Two units are copies if the features of one explain this share of the other's first feature.
_MIN_EXPLAINED_SHARE = 0.8
# A product counts only above this many deviations of its noise.
_MIN_PRODUCT_Z = 6.0
# The least resolution of the fresh noise, in integers for one deviation.
_NOISE_UNIT = 1 << 12


class Copies(NamedTuple):
    # Symmetric, over the variables.
    is_copy: Flags
    # By variable: the factor on its features, and that on the noise of its mask's products.
    scales: Floats
    mask_noise_ratios: Floats
    # The factor on the noise of every entry.
    noise_ratio: float = 1.0


def protect_copies(
    gram: Floats,
    deviations: Floats,
    feature_maps: Sequence[FeatureMap],
    groups: MaskGroups,
    mechanism: Mechanism,
) -> Copies:
    """Change the packed `gram`, whose entries have the noise `deviations`, so that it keeps the floor."""
    count, deviation = len(feature_maps), float(deviations.min())
    squared_jumps = np.array([item.count_unit / FEATURE_UNIT**2 for item in feature_maps])
    units = _list_units(feature_maps)
    has_cells = np.append(squared_jumps > 0, np.zeros(count, np.bool_))
    is_copy = _find_copies(gram, deviation, units, has_cells)[:count, :count]
    # The squared jump that the noise hides, and that of each variable together with its copies.
    limit = deviation * math.sqrt(mechanism.floor_share) / mechanism.min_record_count
    loads = squared_jumps + sum_rows(is_copy * squared_jumps)
    # The index of each variable's first feature and of its mask. It is the intercept's if there is none.
    starts = (units == np.arange(2 * count)[:, None]).argmax(axis=1)
    mask_products = gram[_locate_entries(starts[:count, None], starts[count:])]
    groups = exclude_selectors(groups, feature_maps, mask_products, deviation)
    # A selector shares the limit with the masks that repeat it.
    weights, selected_loads = choose_mask_weights(groups, loads, limit)
    is_shared = is_copy.any(axis=1) | (selected_loads > 0)
    max_loads = np.where(loads > 0, limit - selected_loads, limit)
    scales = np.sqrt(max_loads / np.maximum(loads * is_shared, max_loads))
    selector_load = float((scales * scales * loads + selected_loads)[selected_loads > 0].max(initial=0.0))
    missing_load = bound_missing_count_load(feature_maps, scales, groups, weights, selector_load)
    noise_ratio = max(1.0, math.sqrt(missing_load) / limit)
    mask_noise_ratios = 1 / np.sqrt(np.where(weights > 0, weights, 1.0))
    if noise_ratio > 1 or scales.min() < 1 or mask_noise_ratios.max() > 1:
        factors = _multiply_pairs(np.append(scales, np.ones(count + 1))[units])
        ratios = _multiply_pairs(np.concatenate([np.ones(count), mask_noise_ratios, [1.0]])[units])
        _scale_entries(gram, deviations, factors, noise_ratio * ratios, mechanism)
    return Copies(is_copy, scales, mask_noise_ratios, noise_ratio)


def encode_copies(is_copy: Flags) -> NDArray[np.uint8]:
    return np.packbits(is_copy[np.tril_indices(len(is_copy), -1)])


def count_copies(
    variable_names: Sequence[str], moment_answer: Arrays, used_names: Collection[str]
) -> dict[str, int]:
    """Return, for each of `used_names` that has copies among them, their number with itself."""
    counts = np.bincount(np.concatenate(list_copy_pairs(variable_names, moment_answer, used_names)))
    return {variable_names[index]: 1 + int(counts[index]) for index in np.flatnonzero(counts).tolist()}


def list_copy_pairs(
    variable_names: Sequence[str], moment_answer: Arrays, used_names: Collection[str]
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the indices of both variables of each pair of copies among `used_names`."""
    first, second = np.tril_indices(len(variable_names), -1)
    is_used = np.array([name in used_names for name in variable_names])
    is_pair = np.unpackbits(moment_answer["copy_pairs"], count=len(first)).astype(np.bool_)
    is_pair &= is_used[first] & is_used[second]
    return first[is_pair], second[is_pair]


def bound_copy_count(moment_answer: Arrays, indices: Sequence[int], observed_counts: Sequence[int]) -> int:
    """Return the largest number of the continuous variables at `indices` that may be copies of each other.

    Only a product of first features that is clearly under the smaller of `observed_counts` excludes a pair.
    """
    sizes = moment_answer["feature_counts"].astype(np.intp) + (moment_answer["mask_kinds"] != NO_MASK)
    starts = (1 + np.cumsum(sizes) - sizes)[list(indices)]
    products = np.abs(moment_answer["gram"][_locate_entries(starts[:, None], starts)])
    max_products = products + _MIN_PRODUCT_Z * moment_answer["noise_deviation"][0]
    is_copy = max_products >= _MIN_EXPLAINED_SHARE * np.minimum.outer(observed_counts, observed_counts)
    return int((is_copy | np.eye(len(starts), dtype=np.bool_)).sum(axis=1).max())


def _list_units(feature_maps: Sequence[FeatureMap]) -> NDArray[np.intp]:
    """Return each feature's unit, and -1 for the intercept."""
    units = [-1]
    for index, item in enumerate(feature_maps):
        units += [index] * len(item.slots) + [len(feature_maps) + index] * (item.mask_kind != NO_MASK)
    return np.array(units)


def _find_copies(gram: Floats, deviation: float, units: NDArray[np.intp], has_cells: Flags) -> Flags:
    """Return a symmetric matrix over the units. Only variables with levels or ties have cells."""
    is_copy = np.zeros((len(has_cells), len(has_cells)), np.bool_)
    features = np.flatnonzero(np.append(has_cells, False)[units])
    sums, min_product = gram[_locate_entries(features, 0)], _MIN_PRODUCT_Z * deviation
    means = sums / max(gram[0], 1.0)
    squares = np.maximum(gram[_locate_entries(features, features)] - sums * means, min_product)
    for unit, start in zip(*np.unique(units[features], return_index=True), strict=True):
        products = gram[_locate_entries(features, features[start])] - sums * means[start]
        explained = np.where(np.abs(products) > min_product, products * products / squares, 0.0)
        shares = np.bincount(units[features], explained, len(has_cells)) / squares[start]
        is_copy[unit] = shares >= _MIN_EXPLAINED_SHARE
    return (is_copy | is_copy.T) & ~np.eye(len(is_copy), dtype=np.bool_)


def _multiply_pairs(values: Floats) -> Floats:
    """Return the packed lower triangle of the outer product."""
    return np.concatenate([value * values[: row + 1] for row, value in enumerate(values)])


def _scale_entries(
    gram: Floats, deviations: Floats, factors: Floats, noise_ratios: Floats, mechanism: Mechanism
) -> None:
    """Multiply by `factors` in place, and add noise until each entry has `noise_ratios` times its own."""
    entries = np.flatnonzero(factors < noise_ratios)
    noise, unit = mechanism.add_noise(
        "copies",
        np.zeros(len(entries), np.int64),
        l2_sensitivity=1e-9,
        rho_share=COPY_RHO_SHARE,
        count_unit=_NOISE_UNIT,
    )
    factors, noise_ratios = factors[entries], noise_ratios[entries]
    added_deviations = np.sqrt(noise_ratios * noise_ratios - factors * factors) * deviations[entries]
    gram[entries] = factors * gram[entries] + added_deviations * (noise / unit)


def _locate_entries(first: NDArray[np.intp], second: NDArray[np.intp] | int) -> NDArray[np.intp]:
    rows = np.maximum(first, second)
    return rows * (rows + 1) // 2 + np.minimum(first, second)
