"""Keeps the noise floor for variables that are copies of each other, such as two codes for one diagnosis.

The floor takes different pairs of variables as different cells. To someone who knows that k variables are
copies, their sums are k draws of the noise on the same cell. So are the masks of variables that are missing
together, or that exist only at one level of a selector. The marginals cannot show that, but the noisy Gram
matrix does. So the site finds the copies in it, scales their rows down, and adds fresh noise. That reads no
record, so it costs no rho. The later rounds read the pairs of variables from the moment answer.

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
    # The factor on each variable's features, and that on the noise of every entry.
    scales: Floats
    noise_ratio: float = 1.0


def protect_copies(
    gram: Floats, deviations: Floats, feature_maps: Sequence[FeatureMap], mechanism: Mechanism
) -> Copies:
    """Change the packed `gram`, whose entries have the noise `deviations`, so that it keeps the floor."""
    count, deviation = len(feature_maps), float(deviations.min())
    squared_jumps = np.array(
        [item.count_unit / FEATURE_UNIT**2 for item in feature_maps]
        + [float(item.mask_kind != NO_MASK) for item in feature_maps]
    )
    units = _list_units(feature_maps)
    is_copy = _find_copies(gram, deviation, units, squared_jumps > 0)
    # The squared jump that the noise hides, and that of each unit together with its copies.
    limit = deviation * math.sqrt(mechanism.floor_share) / mechanism.min_record_count
    loads = squared_jumps + np.cumsum(is_copy * squared_jumps, axis=1)[:, -1]
    # A mask must stay 0 or 1, so the noise rises instead, for the cell of the two heaviest or of one alone.
    heaviest = count + int(loads[count:].argmax())
    is_other = ~is_copy[heaviest] & (np.arange(2 * count) != heaviest)
    load, other_load = loads[heaviest], loads[count:][is_other[count:]].max(initial=limit)
    noise_ratio = max(1.0, math.sqrt(load * max(other_load, 1 + load / 2)) / limit) if load > limit else 1.0
    variable_loads = (
        squared_jumps[:count] + np.cumsum((is_copy * squared_jumps)[:count, :count], axis=1)[:, -1]
    )
    is_variable_copy = is_copy[:count, :count]
    scales = np.sqrt(limit / np.maximum(variable_loads * is_variable_copy.any(axis=1), limit))
    if noise_ratio > 1 or scales.min() < 1:
        _scale_entries(gram, deviations, np.append(scales, np.ones(count + 1))[units], noise_ratio, mechanism)
    return Copies(is_variable_copy, scales, noise_ratio)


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


def _list_units(feature_maps: Sequence[FeatureMap]) -> NDArray[np.intp]:
    """Return each feature's unit, and -1 for the intercept."""
    units = [-1]
    for index, item in enumerate(feature_maps):
        units += [index] * len(item.slots) + [len(feature_maps) + index] * (item.mask_kind != NO_MASK)
    return np.array(units)


def _find_copies(gram: Floats, deviation: float, units: NDArray[np.intp], has_cells: Flags) -> Flags:
    """Return a symmetric matrix over the units. Only masks and variables with levels or ties have cells."""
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


def _scale_entries(
    gram: Floats, deviations: Floats, feature_scales: Floats, noise_ratio: float, mechanism: Mechanism
) -> None:
    """Scale the features in place, and add the noise that gives each entry `noise_ratio` times its own."""
    factors = np.concatenate([scale * feature_scales[: row + 1] for row, scale in enumerate(feature_scales)])
    entries = np.flatnonzero(factors < noise_ratio)
    noise, unit = mechanism.add_noise(
        "copies",
        np.zeros(len(entries), np.int64),
        l2_sensitivity=1e-9,
        rho_share=COPY_RHO_SHARE,
        count_unit=_NOISE_UNIT,
    )
    factors = factors[entries]
    added_deviations = np.sqrt(noise_ratio * noise_ratio - factors * factors) * deviations[entries]
    gram[entries] = factors * gram[entries] + added_deviations * (noise / unit)


def _locate_entries(first: NDArray[np.intp], second: NDArray[np.intp] | int) -> NDArray[np.intp]:
    rows = np.maximum(first, second)
    return rows * (rows + 1) // 2 + np.minimum(first, second)
