"""Finds sites whose unit, coding or heap of values differs from the other sites', from the marginals.

The findings are in the graph's notes, so they use only arithmetic with the same bits on every machine.
journal/site-differences.md has the measurements behind the limits.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property
from operator import sub
from typing import Literal

import msgspec
import numpy as np

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.marginal.answer import (
    LOWER_INDEX,
    MEDIAN_INDEX,
    QUANTILE_PROBABILITIES,
    UPPER_INDEX,
    Marginal,
    decode_marginals,
    get_noise_scales,
    has_tied_median,
)

NOTE_PREFIX = "Data check: "
# The deviation of the noise on a quantile's rank, in deviations of the noise on a count.
RANK_NOISE_RATIO = 2.0
# The count gate suppresses up to about this many deviations of a count.
GATE_NOISE_RATIO = 8.0

_MAX_NOTE_COUNT = 20
# A cohort is compared with this many of the largest other sites.
_REFERENCE_COUNT = 7
# The largest rank noise at which the quantiles from 0.16 to 0.84, or those from 0.01 to 0.99, are compared.
_MAX_CENTRAL_RANK_NOISE, _MAX_TAIL_RANK_NOISE = 0.04, 0.02
# The ratio of magnitudes that shows a unit: by itself, and if the central 68% of the values do not overlap.
_UNIT_RATIO, _DISJOINT_UNIT_RATIO = 6.0, 1.8
# A range of quantiles is tied if it is this many times narrower than the range that it is compared with.
_TIE_RATIO = 10.0
# Ranges of quantiles that each hold at least 15% of the values.
_HEAP_SPANS = ((1, 3), (2, 4), (3, 5), (4, 6), (5, 7), (6, 8), (7, 9))
# In distances from the reference's median to its outermost percentile.
_HEAP_DISTANCE, _OUTLIER_DISTANCE = 1.15, 6.0
# The quantiles of 1 in 64 narrow variables collapse at a rank noise of 0.02, and over half at 0.08.
_MIN_COLLAPSED_RANK_NOISE = 0.015
_MAX_TIED_INTEGER, _INTEGER_TOLERANCE = 1000.0, 0.005
_STRETCH_RATIO = 2.5
_MIN_PERMUTED_DISTANCE, _MAX_UNEXPLAINED_SHARE = 0.5, 0.35
_MIN_COMMON_SHARE, _ABSENT_LEVEL_RATIO = 0.08, 5.0

DifferenceKind = Literal["unit", "coding", "heap"]


class SiteDifference(msgspec.Struct, frozen=True):
    variable: str
    site: str
    kind: DifferenceKind
    sentence: str


class SiteMarginal:
    """One cohort's marginal, with its site and the deviation of the noise on its counts."""

    def __init__(self, site: str, marginal: Marginal, count_noise: float) -> None:
        self.site, self.marginal, self.count_noise = site, marginal, count_noise
        self.share_noise = count_noise / max(marginal.observed_count, 1)
        # Of `marginal.quantiles`, which can exclude the zeros.
        self.rank_noise = (
            RANK_NOISE_RATIO * count_noise / max(marginal.observed_count - marginal.zero_count, 1)
        )

    @cached_property
    def magnitude(self) -> float:
        """A change of unit multiplies it, also for a variable whose median is 0."""
        return max(abs(float(self.marginal.quantiles[index])) for index in (LOWER_INDEX, UPPER_INDEX))

    @cached_property
    def quantiles(self) -> list[float]:
        """With the zeros."""
        marginal = self.marginal
        values = marginal.get_quantiles(QUANTILE_PROBABILITIES) if marginal.zero_count else marginal.quantiles
        return values.tolist()

    @cached_property
    def has_ties(self) -> bool:
        """True for most variables with few distinct values."""
        gaps = np.diff(self.quantiles[1:-1]).tolist()
        return any(
            _TIE_RATIO / 2 * gap <= max(gaps[max(index - 1, 0) : index + 2]) for index, gap in enumerate(gaps)
        )

    @cached_property
    def is_collapsed(self) -> bool:
        """The noise may have narrowed the site's histograms to an arbitrary value, which then looks tied.

        A tie at a small positive integer is real.
        """
        if self.marginal.variable.is_discrete or self.rank_noise < _MIN_COLLAPSED_RANK_NOISE:
            return False
        median = float(self.marginal.quantiles[MEDIAN_INDEX])
        is_integer = 0.5 < median < _MAX_TIED_INTEGER and abs(median - round(median)) < _INTEGER_TOLERANCE
        return has_tied_median(self.marginal.quantiles) and not is_integer

    @cached_property
    def shares(self) -> list[float]:
        return (self.marginal.level_counts / self.marginal.observed_count).tolist()


def read_site_marginals(
    dictionary: Dictionary, site: str, variable_names: Sequence[str], answer: Arrays
) -> list[SiteMarginal]:
    """`answer` is the marginal answer of a cohort with `variable_names`."""
    count_noise = get_noise_scales(answer).noise_factor * math.sqrt(len(variable_names))
    marginals = decode_marginals(list(map(dictionary.get_variable, variable_names)), answer)
    return [SiteMarginal(site, marginal, count_noise) for marginal in marginals]


# Describes how a cohort differs from a reference, or returns an empty string.
_Comparison = Callable[[SiteMarginal, SiteMarginal], str]


def find_site_differences(dictionary: Dictionary, marginals: Iterable[SiteMarginal]) -> list[SiteDifference]:
    """Return at most one difference for each variable and site, ordered by both."""
    by_variable: dict[str, list[SiteMarginal]] = {}
    for item in marginals:
        if item.marginal.observed_count:
            by_variable.setdefault(item.marginal.variable.name, []).append(item)
    differences: list[SiteDifference] = []
    for name, cohorts in by_variable.items():
        comparisons: list[tuple[DifferenceKind, _Comparison]]
        if dictionary.get_variable(name).is_discrete:
            comparisons = [("coding", _compare_codings)]
        elif name in dictionary.dates:
            # Sites cover different periods.
            continue
        else:
            comparisons = [("unit", _compare_units), ("heap", _compare_heaps)]
        differences += _compare_sites(name, cohorts, comparisons)
    return sorted(differences, key=lambda item: (item.variable, item.site))


def describe_site_differences(differences: Sequence[SiteDifference]) -> list[str]:
    """Return the notes of a graph."""
    sentences = [item.sentence for item in differences[:_MAX_NOTE_COUNT]]
    if len(differences) > _MAX_NOTE_COUNT:
        sentences.append(f"`fedcausal describe --check` lists all {len(differences)} findings.")
    return [NOTE_PREFIX + sentence for sentence in sentences]


def _compare_sites(
    name: str, cohorts: Sequence[SiteMarginal], comparisons: Sequence[tuple[DifferenceKind, _Comparison]]
) -> Iterator[SiteDifference]:
    """A cohort is named if it differs in one way from most of the other sites' largest cohorts."""
    cohorts = sorted(cohorts, key=lambda item: (-item.marginal.observed_count, item.site))
    largest: dict[str, SiteMarginal] = {}
    for cohort in cohorts:
        largest.setdefault(cohort.site, cohort)
    candidates, named_sites = list(largest.values())[: _REFERENCE_COUNT + 1], set()
    for cohort in cohorts:
        references = [item for item in candidates if item.site != cohort.site][:_REFERENCE_COUNT]
        for kind, compare in () if cohort.site in named_sites else comparisons:
            if cause := _find_majority(cohort, references, compare):
                where = "at" if cohort is largest[cohort.site] else "in a smaller cohort at"
                named_sites.add(cohort.site)
                yield SiteDifference(name, cohort.site, kind, f"{name!r} {where} {cohort.site!r} {cause}.")
                break


def _find_majority(cohort: SiteMarginal, references: Sequence[SiteMarginal], compare: _Comparison) -> str:
    """Return the difference from the first reference that has one, or an empty string unless most have."""
    causes, agreement_count = [], 0
    for reference in references:
        if cause := compare(cohort, reference):
            causes.append(cause)
        elif 2 * (agreement_count := agreement_count + 1) >= len(references):
            return ""
    return causes[0] if causes else ""


def _compare_units(own: SiteMarginal, other: SiteMarginal) -> str:
    if max(own.rank_noise, other.rank_noise) > _MAX_CENTRAL_RANK_NOISE:
        return ""
    smaller, larger = sorted([own.magnitude, other.magnitude])
    if not 0 < _DISJOINT_UNIT_RATIO * smaller < larger:
        return ""
    first, second = own.quantiles, other.quantiles
    is_disjoint = max(first[LOWER_INDEX], second[LOWER_INDEX]) > min(first[UPPER_INDEX], second[UPPER_INDEX])
    if not (larger > _UNIT_RATIO * smaller or (is_disjoint and not (own.has_ties or other.has_ties))):
        return ""
    direction = "larger" if own.magnitude > other.magnitude else "smaller"
    return (
        f"may have another unit: its values are about {larger / smaller:,.1f} times {direction} than at "
        f"{other.site!r} (median {first[MEDIAN_INDEX]:.4g} against {second[MEDIAN_INDEX]:.4g})"
    )


def _compare_heaps(own: SiteMarginal, other: SiteMarginal) -> str:
    noise = RANK_NOISE_RATIO * max(own.share_noise, other.share_noise)
    if noise > _MAX_TAIL_RANK_NOISE:
        return ""
    first, second = own.quantiles, other.quantiles
    for start, stop in () if other.has_ties else _HEAP_SPANS:
        if _TIE_RATIO * (first[stop] - first[start]) < second[stop] - second[start]:
            share = QUANTILE_PROBABILITIES[stop] - QUANTILE_PROBABILITIES[start]
            return (
                f"has a heap that {other.site!r} lacks, such as filled-in values or a detection limit: "
                f"at least {share:.0%} of its values are near {_format_heap(first[start + 1], second)}"
            )
    for sign in (1, -1):
        # The tail under test comes first.
        values, reference = first[::sign], second[::sign]
        distance = sign * (reference[MEDIAN_INDEX] - values[2])
        tail_length = sign * (reference[MEDIAN_INDEX] - reference[1])
        jump = max(abs(values[index + 1] - values[index]) for index in range(2, MEDIAN_INDEX))
        is_tied = _TIE_RATIO * abs(values[2] - values[1]) < jump
        # The length of the tail, in widths of the central 40%, depends on neither location nor scale.
        own_width, other_width = (part[MEDIAN_INDEX + 1] - part[MEDIAN_INDEX - 1] for part in (first, second))
        is_stretched = abs(values[MEDIAN_INDEX] - values[2]) * other_width > (
            _STRETCH_RATIO * abs(reference[MEDIAN_INDEX] - reference[2]) * own_width
        )
        limit = _HEAP_DISTANCE if (is_tied or is_stretched) and not other.has_ties else _OUTLIER_DISTANCE
        if second[1] <= first[MEDIAN_INDEX] <= second[-2] and distance > limit * tail_length > 0:
            return (
                f"may have a code for missing values: at least 5% of its values are "
                f"{'at most' if sign > 0 else 'at least'} about {_format_heap(values[2], second)}, "
                f"outside the range at {other.site!r}"
            )
    return ""


def _format_heap(value: float, quantiles: Sequence[float]) -> str:
    """The histograms locate a value only to a small part of the distribution's width."""
    return "0" if 20 * abs(value) < quantiles[UPPER_INDEX] - quantiles[LOWER_INDEX] else f"{value:.3g}"


def _compare_codings(own: SiteMarginal, other: SiteMarginal) -> str:
    distance = math.fsum(map(abs, map(sub, own.shares, other.shares))) / 2
    if distance <= _MIN_PERMUTED_DISTANCE and all(own.shares) and all(other.shares):
        return ""
    levels, pairs = own.marginal.variable.levels, list(zip(own.shares, other.shares, strict=True))
    noise = GATE_NOISE_RATIO * max(own.share_noise, other.share_noise)
    if distance > _MIN_PERMUTED_DISTANCE + noise / 2:
        sorted_pairs = zip(sorted(own.shares), sorted(other.shares), strict=True)
        sorted_distance = math.fsum(abs(first - second) for first, second in sorted_pairs) / 2
        if sorted_distance < _MAX_UNEXPLAINED_SHARE * distance:
            index = max(range(len(levels)), key=lambda level: pairs[level][0])
            return (
                f"may have exchanged levels: {pairs[index][0]:.0%} have level {levels[index]!r}, "
                f"against {pairs[index][1]:.0%} at {other.site!r}"
            )
    for level, (first, second) in zip(levels, pairs, strict=True):
        rare_share = min(first, second) or GATE_NOISE_RATIO * (other if first else own).share_noise
        is_suppressed = not (first and second)
        if is_suppressed and max(first, second) > max(_MIN_COMMON_SHARE, _ABSENT_LEVEL_RATIO * rare_share):
            own_text, other_text = (f"{share:.0%}" if share else "almost none" for share in (first, second))
            return (
                f"may have another coding: {own_text} have level {level!r}, "
                f"against {other_text} at {other.site!r}"
            )
    return ""
