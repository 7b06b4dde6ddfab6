"""Keeps the noise floor for variables that are missing together, or that belong to one subgroup.

Equal masks repeat one count in each of their products. The noisy Gram matrix cannot show which are equal if
their records are few. So the site lists the *groups* of masks that the dictionary and the released marginals
permit to be equal, and protects each group as if they were.

Each mask has a *weight* w of at most 1. The noise on a product is divided by the root of the weight of each
mask in it, so a mask acts as a feature with the squared jump w. The weights of a group and the squared
jump of its selector sum to at most the *limit*, which is the squared jump that the noise hides. A group then
gives a cell no more precision than one variable may. The products of two features, which are the covariances,
keep their noise. See journal/mask-floor.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.features import FEATURE_UNIT, FeatureMap
from fedcausal.queries.marginal.answer import Marginal
from fedcausal.queries.subgroups import Selectors

Floats = NDArray[np.float64]
Flags = NDArray[np.bool_]

# Of the limit: the most that a group leaves to its selector. A selector that needs more is scaled down.
MAX_SELECTOR_SHARE = 0.25
# In deviations of a level's count: the most noise on a released count, and the largest missing count that
# fails the count gate. The missing count of a continuous variable has 1.8 such deviations of noise.
_MAX_COUNT_ERROR, _MAX_GATED_COUNT = 6.0, 24.0
# Masks whose counts differ by this factor can still explain 80% of each other, as copies of a variable do.
_MAX_COUNT_RATIO = 1.25
# In deviations of its noise. A larger error drops only one mask from a selector's load.
_MAX_PRODUCT_ERROR = 2.0
# The precision of a diagonal entry, relative to that of another.
_DIAGONAL_PRECISION = 0.49


class MaskGroups(NamedTuple):
    """The columns are the cohort's variables, and only those with a mask have a true entry."""

    # One row for each group. Every set of equal masks, and every selector's masks, are within one row.
    members: Flags
    # At [a, b]: whether the value of variable a may decide that variable b is missing.
    is_selected: Flags
    # For a variable with two released levels and no declared subgroup: the least count of the rarer level.
    min_level_counts: Floats


def get_mask_noise_ratios(moment_answer: Arrays) -> Floats:
    """In the answers of versions 1 to 4, the masks have the noise of the features."""
    return np.array(moment_answer.get("mask_noise_ratios", np.ones(len(moment_answer["mask_kinds"]))))


def list_mask_groups(
    marginals: Sequence[Marginal], selectors: Selectors, count_deviation: float
) -> MaskGroups:
    """`count_deviation` is that of the noise on a level's count in `marginals`.

    A mask equals another, its complement or a level's indicator only if the rarer cases have equal counts.
    """
    has_mask = np.array([item.needs_mask for item in marginals], np.bool_)
    counts = np.array([min(item.missing_count, item.observed_count) for item in marginals])
    error = _MAX_COUNT_ERROR * count_deviation
    lower = counts - error
    upper = _MAX_COUNT_RATIO * np.where(counts > 0, counts + error, _MAX_GATED_COUNT * count_deviation)
    # Intervals that have a common point all contain the largest of their lower ends.
    members = (lower <= lower[has_mask, None]) & (lower[has_mask, None] <= upper)

    indices = {item.variable.name: index for index, item in enumerate(marginals)}
    is_declared, is_matched = np.zeros((2, len(marginals), len(marginals)), np.bool_)
    min_level_counts = np.zeros(len(marginals))
    for index, marginal in enumerate(marginals):
        if np.count_nonzero(marginal.level_counts) == 2:
            min_level_counts[index] = marginal.level_counts[marginal.level_counts > 0].min() - error / 2
        name = marginal.variable.name
        while name in selectors:
            name, _ = selectors[name]
            is_declared[indices[name], index] = True
        level_counts = np.append(marginal.level_counts, marginal.zero_count)
        level_counts = level_counts[level_counts > 0, None]
        total = marginal.observed_count + marginal.missing_count
        level_counts = np.minimum(level_counts, total - level_counts)
        is_matched[index] = ((lower <= level_counts + error) & (level_counts - error <= upper)).any(axis=0)
    np.fill_diagonal(is_matched, False)
    return MaskGroups(
        np.vstack([members, is_declared[is_declared.any(axis=1)]]) & has_mask,
        (is_declared | is_matched) & has_mask,
        min_level_counts * ~is_declared.any(axis=1),
    )


def exclude_selectors(
    groups: MaskGroups, maps: Sequence[FeatureMap], mask_products: Floats, deviation: float
) -> MaskGroups:
    """Remove the two-level variables whose counts match a mask's by chance.

    `mask_products` has, at [a, b], the noisy product of a's first feature and b's mask, and `deviation` is
    its noise. That of a selector is the count of its rarer level times that level's feature. Only a product
    that is clearly smaller excludes one, so more noise never lowers the protection.
    """
    magnitudes = np.array([np.abs(item.table[:1]).max(initial=0) for item in maps]) / FEATURE_UNIT
    min_products = groups.min_level_counts * magnitudes / _MAX_COUNT_RATIO - _MAX_PRODUCT_ERROR * deviation
    return groups._replace(is_selected=groups.is_selected & (np.abs(mask_products) >= min_products[:, None]))


def choose_mask_weights(groups: MaskGroups, loads: Floats, limit: float) -> tuple[Floats, Floats]:
    """Return each variable's weight, which is 0 without a mask, and the most weight that repeats its levels.

    `loads` has each variable's squared jump together with its copies.
    """
    selector_loads = (groups.is_selected * loads[:, None]).max(axis=0)
    group_loads = limit - np.minimum(selector_loads, MAX_SELECTOR_SHARE * limit)
    sizes = (groups.members * groups.members.sum(axis=1, keepdims=True)).max(axis=0, initial=0)
    weights = (sizes > 0) * np.minimum(1.0, group_loads / np.maximum(sizes, 1))
    return weights, np.minimum(
        sum_rows(groups.is_selected * weights), (groups.is_selected * group_loads).max(axis=1)
    )


def bound_missing_count_load(
    maps: Sequence[FeatureMap], scales: Floats, groups: MaskGroups, weights: Floats, selector_load: float
) -> float:
    """Return the most squared change of the weighted matrix if one more record lacks a group's variables.

    Let a be the group's weight, or `selector_load`, which is the largest squared jump of a selector with the
    weight of its masks. Their products with the intercept and each other move by a (1 + a / 2), and those
    with another mask by a times its weight and its squared mean. The squares of discrete features become 0.
    """
    load = float(sum_rows(groups.members * weights).max(initial=selector_load))
    other_load = math.fsum(weights * np.square([item.mask_share for item in maps]))
    variances = np.square(scales * [item.deviation for item in maps])
    squares = np.square(variances) * [len(item.slots) * (not item.grid) for item in maps]
    square_load = _DIAGONAL_PRECISION * float(sum_rows(groups.members * squares).max(initial=0.0))
    return load * (1 + load / 2 + other_load) + square_load


def sum_rows(matrix: Floats) -> Floats:
    """Add in order, because `np.sum` may round differently on another CPU."""
    return np.cumsum(matrix, axis=1)[:, -1]
