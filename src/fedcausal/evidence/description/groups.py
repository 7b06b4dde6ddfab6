"""Means and level shares within the levels of one variable, from the covariances of the moment answers.

In a cohort, the mean of y in level l is E[y] + Cov(1[l], y) / P(l). The cohorts are weighted by their records
in the level, so the result is that of the pooled records, with no adjustment for the site.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from fedcausal.effects.cohorts import Consortium
from fedcausal.effects.moments import Moments, MomentTable
from fedcausal.effects.scales import CohortVariable, LevelScale, Scale, build_scale, select_cohorts
from fedcausal.evidence.description.distributions import Floats, estimate_moments
from fedcausal.evidence.description.results import Estimate, VariableSummary
from fedcausal.independence.site_differences import RANK_NOISE_RATIO
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import MomentQuery
from fedcausal.queries.features import MAX_BASIS_SIZE, build_feature_maps, scale_feature_map

_MAX_GROUP_COUNT = 20
# A group is described only if its count exceeds this many deviations of the count's noise.
_MIN_COUNT_TO_NOISE = 4.0
# The noise on a mean, in standard deviations, divided by that on a quantile's rank.
_MEAN_NOISE_RATIO = 3.0


def summarize_groups(
    consortium: Consortium, blanks: Sequence[VariableSummary], by: str
) -> list[VariableSummary]:
    """Return a summary of each of `blanks` for each level of `by` that the answers can describe."""
    variable = consortium.dictionary.get_variable(by)
    # The features of an ordinal variable with more levels do not determine a level.
    limit = MAX_BASIS_SIZE + 1 if variable.type == "ordinal" else _MAX_GROUP_COUNT
    if not 0 < len(variable.levels) <= limit:
        kind = f"has {len(variable.levels)} levels" if variable.levels else "is continuous"
        raise InputError(f"the groups need a variable with 2 to {limit} levels, and {by!r} {kind}")
    summarizer = _GroupSummarizer(consortium, {by, *(blank.variable for blank in blanks)}, by)
    return [
        summary
        for blank in blanks
        if blank.variable != by
        for summary in list(summarizer.iterate_summaries(blank)) or [blank]
    ]


class _GroupSummarizer:
    def __init__(self, consortium: Consortium, names: set[str], by: str) -> None:
        cohorts, self._dictionary, self._by = consortium.cohorts, consortium.dictionary, by
        answers = consortium.read_answers(cohorts, MomentQuery())
        self._table = MomentTable(self._dictionary, [item.cohort for item in cohorts], answers)
        self._columns: dict[str, list[CohortVariable | None]] = {
            name: [None] * len(cohorts) for name in names
        }
        for row, (item, answer) in enumerate(zip(cohorts, answers, strict=True)):
            marginals = item.all_marginals
            indices = [index for index, marginal in enumerate(marginals) if marginal.variable.name in names]
            for index, feature_map in zip(
                indices, build_feature_maps(marginals, item.marginal_answer, indices), strict=True
            ):
                if len(feature_map.slots):
                    self._columns[marginals[index].variable.name][row] = CohortVariable(
                        marginals[index],
                        scale_feature_map(feature_map, answer["feature_scales"][index]),
                        item.count_noise,
                        item.cohort.noisy_record_count,
                        item.cohort.noise_plan.min_record_count,
                    )

    def iterate_summaries(self, blank: VariableSummary) -> Iterator[VariableSummary]:
        names = self._by, blank.variable
        indices = list(map(self._dictionary.get_index, names))
        feature_counts = self._table.feature_counts[:, indices]
        if not len(rows := np.flatnonzero(feature_counts.all(axis=1))):
            return
        widths = feature_counts.max(axis=0).tolist()
        groups, scale = (
            select_cohorts(self._build_scale(name, width), rows)
            for name, width in zip(names, widths, strict=True)
        )
        assert isinstance(groups, LevelScale)
        moments = self._table.read_moments(rows, indices, widths, (groups, scale))
        group_cohorts, cohorts = ([c for row in rows if (c := self._columns[name][row])] for name in names)
        levels = self._dictionary.get_variable(blank.variable).levels
        means, mean_noises, coefficients, variances = _describe_outcomes(scale, moments, cohorts)
        group_block, block = moments.blocks
        first: list[Estimate] | None = None
        summaries = []
        for position in np.argsort(groups.levels).tolist():
            level, indicator = groups.levels[position], groups.coefficients[:, position]
            shares = groups.intercepts[:, position] + (indicator * moments.pair_means[:, group_block]).sum(
                axis=1
            )
            weights = moments.record_counts * groups.is_released[:, position]
            share_noises = np.linalg.norm(indicator * moments.pair_mean_noise[:, group_block], axis=1)
            count, count_noise = float(weights @ shares), float(np.linalg.norm(weights * share_noises))
            if count <= max(_MIN_COUNT_TO_NOISE * count_noise, 0):
                continue
            covariances, noises = (
                part[:, group_block, block] for part in (moments.covariances, moments.noise)
            )
            sums = shares[:, None] * means + np.einsum("cf,cfg,cog->co", indicator, covariances, coefficients)
            squares = np.einsum("cf,cfg,cog->co", indicator**2, noises**2, coefficients**2)
            squares += (shares[:, None] * mean_noises) ** 2
            values, value_noises = weights @ sums / count, np.sqrt(weights**2 @ squares) / count
            values = values.clip(0, 1) if levels else values
            estimates = list(map(Estimate, values.tolist(), value_noises.tolist()))
            first = first or estimates
            group_sizes = [
                c.marginal.level_counts[level]
                for c, weight in zip(group_cohorts, weights, strict=True)
                if weight
            ]
            size_noise = math.hypot(*(c.count_noise for c in group_cohorts))
            is_masked = any(cohort.marginal.needs_mask for cohort in cohorts)
            missing_share = Estimate(
                max(1 - count / int(sum(group_sizes)), 0.0) * is_masked,
                math.hypot(count_noise, size_noise) / int(sum(group_sizes)),
            )
            summaries.append((level, Estimate(round(count), count_noise), missing_share, estimates))
        if first is None:
            return
        deviation = _pool_deviation(moments.record_counts, means, variances, summaries)
        for level, count_estimate, missing_share, estimates in summaries:
            if estimates is not first:
                estimates = [
                    _standardize(own, base, None if levels else deviation)
                    for own, base in zip(estimates, first, strict=True)
                ]
            group = self._dictionary.get_variable(self._by).levels[level]
            summary = replace(blank, group=group, count=count_estimate, missing_share=missing_share)
            if isinstance(scale, LevelScale):
                is_known = scale.is_released[moments.record_counts > 0].all(axis=0)
                known = sorted(
                    (index, item)
                    for index, item, ok in zip(scale.levels, estimates, is_known, strict=True)
                    if ok
                )
                yield replace(summary, level_shares={levels[index]: item for index, item in known})
            elif not levels:
                yield replace(summary, mean=estimates[0])
            else:
                yield summary

    def _build_scale(self, name: str, width: int) -> Scale:
        """An ordinal variable gets the scale of its levels, if its features determine them."""
        variable = self._dictionary.get_variable(name)
        if variable.type == "ordinal" and len(variable.levels) <= MAX_BASIS_SIZE + 1:
            variable = replace(variable, type="categorical")
        return build_scale(variable, self._columns[name], width)


def _describe_outcomes(
    scale: Scale, moments: Moments, cohorts: Sequence[CohortVariable]
) -> tuple[Floats, Floats, Floats, Floats]:
    """Return, by cohort and outcome: the means, their noise, the coefficients on the features, the variances.

    The outcomes are the indicators of the variable's levels, or its value.
    """
    block = moments.blocks[1]
    if isinstance(scale, LevelScale):
        means = scale.intercepts + np.einsum("cog,cg->co", scale.coefficients, moments.pair_means[:, block])
        noises = np.linalg.norm(scale.coefficients * moments.pair_mean_noise[:, None, block], axis=2)
        return means, noises, scale.coefficients, means * (1 - means)
    own = np.array(
        [(0.0, 0.0) if c.marginal.variable.levels else estimate_moments(c.marginal) for c in cohorts]
    )
    shifts = (scale.coefficients * (moments.pair_means - moments.own_means)[:, block]).sum(axis=1)
    rank_noises = np.array([RANK_NOISE_RATIO * c.count_noise / c.marginal.observed_count for c in cohorts])
    noises = _MEAN_NOISE_RATIO * rank_noises * np.sqrt(own[:, 1])
    return (own[:, 0] + shifts)[:, None], noises[:, None], scale.coefficients[:, None], own[:, 1:]


def _pool_deviation(
    record_counts: Floats,
    means: Floats,
    variances: Floats,
    groups: Sequence[tuple[int, Estimate, Estimate, list[Estimate]]],
) -> float:
    """Return the standard deviation of the first outcome within the groups."""
    mean = np.average(means[:, 0], weights=record_counts)
    total = np.average(variances[:, 0] + (means[:, 0] - mean) ** 2, weights=record_counts)
    between = (
        sum(count.value * (items[0].value - mean) ** 2 for _, count, _, items in groups) / record_counts.sum()
    )
    return math.sqrt(max(total - between, 0.0))


def _standardize(own: Estimate, base: Estimate, deviation: float | None) -> Estimate:
    """Without `deviation`, the estimates are shares (Austin, 2009)."""
    if deviation is None:
        deviation = math.sqrt((own.value * (1 - own.value) + base.value * (1 - base.value)) / 2)
    return replace(own, standardized_difference=(own.value - base.value) / deviation if deviation else None)
