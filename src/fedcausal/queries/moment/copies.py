"""Keeps the noise floor for variables that are copies of each other, such as two codes for one diagnosis.

The floor takes different pairs of variables as different cells. To someone who knows that k variables are
copies, their sums are k draws of the noise on the same cell. The marginals cannot show that, but the noisy
Gram matrix does. So the site finds the copies in it, scales their rows down, and adds the noise that the
scaling removed. That reads no record, so it costs no rho. The later rounds read the pairs from the moment
answer.
"""

import math
from collections.abc import Collection, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.features import FEATURE_UNIT, FeatureMap

Floats = NDArray[np.float64]
Flags = NDArray[np.bool_]

# The mechanism needs a positive share for each stage, although this one has no sensitivity.
COPY_RHO_SHARE = 1e-9
# Two variables are copies if the features of one explain this share of the other's first feature.
_MIN_EXPLAINED_SHARE = 0.8
# A product counts only above this many deviations of its noise.
_MIN_PRODUCT_Z = 6.0
# The resolution of the fresh noise, in integers for one deviation.
_NOISE_UNIT = 1 << 20


def find_copies(gram: Floats, deviation: float, feature_maps: Sequence[FeatureMap]) -> Flags:
    """Return a symmetric matrix over `feature_maps`. Only variables with levels or ties have cells."""
    is_copy = np.zeros((len(feature_maps), len(feature_maps)), np.bool_)
    owners = _list_owners(feature_maps)
    has_cells = np.array([item.count_unit > 0 for item in feature_maps] + [False])
    features = np.flatnonzero(has_cells[owners])
    variables, starts = np.unique(owners[features], return_index=True)
    if not deviation or len(variables) < 2:
        return is_copy
    sums, min_product = gram[_locate_entries(features, 0)], _MIN_PRODUCT_Z * deviation
    means = sums / max(gram[0], 1.0)
    squares = np.maximum(gram[_locate_entries(features, features)] - sums * means, min_product)
    for variable, start in zip(variables, starts, strict=True):
        products = gram[_locate_entries(features, features[start])] - sums * means[start]
        explained = np.where(np.abs(products) > min_product, products * products / squares, 0.0)
        shares = np.bincount(owners[features], explained, len(feature_maps)) / squares[start]
        is_copy[variable] = shares >= _MIN_EXPLAINED_SHARE
    return (is_copy | is_copy.T) & ~np.eye(len(is_copy), dtype=np.bool_)


def scale_copies(
    gram: Floats,
    deviations: Floats,
    feature_maps: Sequence[FeatureMap],
    is_copy: Flags,
    mechanism: Mechanism,
) -> Floats:
    """Scale `gram` in place, so that a variable and its copies together have a jump that the noise hides.

    `deviations` has the noise of each entry, which stays the same. Return each variable's factor.
    """
    count_units = np.array([item.count_unit for item in feature_maps], np.int64)
    squared_jumps = (count_units + (is_copy * count_units).sum(axis=1)) / FEATURE_UNIT**2
    limit = deviations.min() * math.sqrt(mechanism.floor_share) / mechanism.min_record_count
    scales = np.ones(len(feature_maps))
    is_scaled = is_copy.any(axis=1) & (squared_jumps > limit)
    if not is_scaled.any():
        return scales
    scales[is_scaled] = np.sqrt(limit / squared_jumps[is_scaled])
    feature_scales = np.append(scales, 1.0)[_list_owners(feature_maps)]
    factors = np.concatenate([scale * feature_scales[: row + 1] for row, scale in enumerate(feature_scales)])
    entries = np.flatnonzero(factors < 1)
    noise, unit = mechanism.add_noise(
        "copies",
        np.zeros(len(entries), np.int64),
        l2_sensitivity=1e-9,
        rho_share=COPY_RHO_SHARE,
        count_unit=_NOISE_UNIT,
    )
    factors = factors[entries]
    gram[entries] = factors * gram[entries] + np.sqrt(1 - factors * factors) * deviations[entries] * (
        noise / unit
    )
    return scales


def encode_copies(is_copy: Flags) -> NDArray[np.uint8]:
    return np.packbits(is_copy[np.tril_indices(len(is_copy), -1)])


def count_copies(
    variable_names: Sequence[str], moment_answer: Arrays, used_names: Collection[str]
) -> dict[str, int]:
    """Return, for each of `used_names` that has copies among them, their number with itself."""
    first, second = np.tril_indices(len(variable_names), -1)
    is_used = np.array([name in used_names for name in variable_names])
    is_pair = np.unpackbits(moment_answer["copy_pairs"], count=len(first)).astype(np.bool_)
    is_pair &= is_used[first] & is_used[second]
    counts = np.bincount(np.append(first[is_pair], second[is_pair]))
    return {variable_names[index]: 1 + int(counts[index]) for index in np.flatnonzero(counts).tolist()}


def _list_owners(feature_maps: Sequence[FeatureMap]) -> NDArray[np.intp]:
    """Return each feature's variable, or -1 for the intercept and the masks."""
    owners = [-1]
    for index, item in enumerate(feature_maps):
        owners += [index] * len(item.slots) + [-1] * (len(item.table) - len(item.slots))
    return np.array(owners)


def _locate_entries(first: NDArray[np.intp], second: NDArray[np.intp] | int) -> NDArray[np.intp]:
    rows = np.maximum(first, second)
    return rows * (rows + 1) // 2 + np.minimum(first, second)
