"""Finds the sites that cannot show an effect, because they lack the level in which it lies.

Such a site has the effect 0 under an edge too, so a test omits it. That needs an exact match: every site that
shows the effect has the level, no site that excludes the effect has it, and the effect lies in it. This
serves both kinds of test. The same rule for dates gave false edges: see journal/bugs/absent-period.md.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.effect_locations import EffectLocator
from fedcausal.independence.family.estimates import sum_columns
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import OUTLIER_RATIO, SITE_Z
from fedcausal.independence.site_differences import GATE_NOISE_RATIO
from fedcausal.independence.strata import Stratum
from fedcausal.independence.stratum_loading import LoadedStratum
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.marginal.answer import (
    get_noise_scales,
)

# A site lacks a level if the others have this multiple of the share that it could have.
_SHARE_RATIO = 2.0
# The effect of one site could be its own artefact, whatever the other sites lack.
_MIN_SITE_COUNT = 2


class ValueRanges(NamedTuple):
    """Bounds on a site's share of records in each level, with the axes (stratum, part)."""

    lower_shares: Floats
    # It is infinite unless the site releases no such record.
    upper_shares: Floats
    locator: EffectLocator


def measure_value_ranges(
    dictionary: Dictionary, roster_strata: Sequence[Stratum], strata: Sequence[LoadedStratum], sites: Indices
) -> dict[int, ValueRanges]:
    """Return the ranges of each variable with three or more levels, if they differ."""
    if len(set(sites.tolist())) <= _MIN_SITE_COUNT:
        return {}
    locator = EffectLocator(dictionary, roster_strata, strata)
    noises = np.array([_get_count_noise(item.marginal_answer) for item in strata])
    stops = np.cumsum([len(item.levels) for item in dictionary.variables])
    level_counts, ranges = np.split(np.array([item.level_counts for item in strata]), stops[:-1], axis=1), {}
    for variable, counts in enumerate(level_counts):
        if counts.shape[1] <= 2:
            continue
        rows = np.flatnonzero(counts.any(axis=1))
        shares = _measure_levels(counts[rows], noises[rows])
        is_uneven = _SHARE_RATIO * shares[1].min(axis=0, initial=1) < shares[0].max(axis=0, initial=0)
        if is_uneven.any():
            by_site = np.zeros((2, sites[-1] + 1, np.count_nonzero(is_uneven)))
            for maxima, values in zip(by_site, shares, strict=True):
                np.maximum.at(maxima, sites[rows], values[:, is_uneven])
            ranges[variable] = ValueRanges(by_site[0, sites], by_site[1, sites], locator)
    return ranges


def _get_count_noise(marginal_answer: Arrays) -> float:
    return get_noise_scales(marginal_answer).noise_factor * math.sqrt(len(marginal_answer["observed_counts"]))


def _measure_levels(counts: Indices, noises: Floats) -> tuple[Floats, Floats]:
    totals = counts.sum(axis=1, keepdims=True)
    return (counts / totals, np.where(counts > 0, np.inf, GATE_NOISE_RATIO * noises[:, None] / totals))


def find_out_of_range_strata(
    effects: Floats,
    precisions: Floats,
    misfits: Floats,
    ends: NDArray[np.integer],
    sites: Indices,
    ranges: Mapping[int, ValueRanges],
) -> NDArray[np.bool_]:
    """Return the strata that lack a part of the range of an end, if only those contradict the effect.

    The result and the first three arguments have the axes (test, stratum). A stratum without an estimate has
    the precision 0. `ends` is [test, end], and `sites` is by stratum. No stratum with an effect is returned.
    """
    is_omitted = np.zeros(effects.shape, np.bool_)
    rows = np.flatnonzero(np.isin(ends, list(ranges)).any(axis=1))
    is_significant = (np.abs(effects[rows]) - misfits[rows]) * np.sqrt(precisions[rows]) > SITE_Z
    for index in np.flatnonzero(is_significant.sum(axis=1) >= _MIN_SITE_COUNT).tolist():
        row, is_shown = rows[index], is_significant[index]
        sizes, roots = np.abs(effects[row]), np.sqrt(precisions[row])
        if len(set(sites[is_shown].tolist())) < _MIN_SITE_COUNT:
            continue
        size = sum_columns(sizes * precisions[row] * is_shown) / sum_columns(precisions[row] * is_shown)
        is_lacking, clearest = np.zeros(len(sites), np.bool_), int(np.argmax(sizes * roots * is_shown))
        for end, other in (ends[row].tolist(), ends[row, ::-1].tolist()):
            if end not in ranges:
                continue
            lower_shares, upper_shares, locator = ranges[end]
            is_narrower = (_SHARE_RATIO * upper_shares < lower_shares[is_shown].min(axis=0)).any(axis=1)
            if is_narrower.any():
                is_lacking |= is_narrower & locator.find_unaffected_strata(
                    clearest, end, other, sizes[clearest]
                )
        is_excluded = ~is_shown & ((size - sizes) * roots > 2)
        total, precision = (sum_columns(item * precisions[row] * is_lacking) for item in (effects[row], 1))
        is_contradicted = abs(total) + 2 * np.sqrt(precision) <= OUTLIER_RATIO * size * precision
        if (is_contradicted or is_excluded.any()) and not (is_excluded & ~is_lacking).any():
            is_omitted[row] = is_lacking
    return is_omitted
