"""Means and level shares within the levels of one variable, from the covariances of the moment answers.

In a cohort, the mean of y in level l is E[y] + Cov(1[l], y) / P(l). The cohorts are weighted by their records
in the level, so the result is that of the pooled records, with no adjustment for the site.
"""

import math
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import compress
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedcausal.effects.cohorts import Consortium, ReleasedCohort
from fedcausal.effects.hidden_records import (
    MAX_LEVEL_DISTANCE,
    bound_suppressed_counts,
    bound_unmasked_counts,
    compute_attenuation_bias,
    find_receiving_levels,
)
from fedcausal.effects.moments import Moments, MomentTable
from fedcausal.effects.scales import CohortVariable, LevelScale, Scale, build_scale, select_cohorts
from fedcausal.evidence.description.distributions import RANK_RESOLUTION, Floats, estimate_moments
from fedcausal.evidence.description.results import Estimate, VariableSummary
from fedcausal.independence.site_differences import RANK_NOISE_RATIO, SiteMarginal
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import MomentQuery
from fedcausal.queries.features import MAX_BASIS_SIZE, build_feature_maps, scale_feature_map

_MAX_GROUP_COUNT = 20
# A group is described only if its count exceeds this many deviations of the count's noise.
_MIN_COUNT_TO_NOISE = 4.0
# The noise on a mean, in standard deviations, divided by that on a quantile's rank.
_MEAN_NOISE_RATIO = 3.0


class _Outcomes(NamedTuple):
    """The indicators of a variable's levels, or its value. The axes are cohort, outcome and feature."""

    means: Floats
    mean_noises: Floats
    variances: Floats
    coefficients: Floats


class _Group(NamedTuple):
    level: int
    # The records that have both variables.
    size: Estimate
    missing_share: Estimate
    # Of each outcome.
    means: list[Estimate]


def describe_grouping_obstacle(dictionary: Dictionary, by: str) -> str:
    """Return why the variable `by` cannot define groups, or an empty string if it can."""
    variable = dictionary.get_variable(by)
    # The features of an ordinal variable with more levels do not determine a level.
    limit = MAX_BASIS_SIZE + 1 if variable.type == "ordinal" else _MAX_GROUP_COUNT
    if not 0 < len(variable.levels) <= limit:
        kind = f"has {len(variable.levels)} levels" if variable.levels else "is continuous"
        return f"the groups need a variable with 2 to {limit} levels, and {by!r} {kind}"
    if dictionary.get_follow_up(by):
        return (
            f"the groups need a variable without a follow-up time, and {by!r} has one: the sites' "
            "covariances describe its rate, and not which records have the event"
        )
    return ""


def summarize_groups(
    consortium: Consortium, blanks: Sequence[VariableSummary], by: str
) -> list[VariableSummary]:
    """Return a summary of each of `blanks` for each level of `by` that the answers can describe."""
    if obstacle := describe_grouping_obstacle(consortium.dictionary, by):
        raise InputError(obstacle)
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
        self._cohorts, answers = cohorts, consortium.read_answers(cohorts, MomentQuery())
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
                is_collapsed = SiteMarginal(item.site, marginals[index], item.count_noise).is_collapsed
                if len(feature_map.slots) and not is_collapsed:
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
        rows = self._table.find_value_cohorts(indices)
        if not len(rows := rows[[self._columns[blank.variable][row] is not None for row in rows]]):
            return
        widths = feature_counts.max(axis=0).tolist()
        group_scale, scale = (
            select_cohorts(self._build_scale(name, width), rows)
            for name, width in zip(names, widths, strict=True)
        )
        assert isinstance(group_scale, LevelScale)
        moments = self._table.read_moments(rows, indices, widths, (group_scale, scale))
        group_cohorts, cohorts = ([c for row in rows if (c := self._columns[name][row])] for name in names)
        group_levels, levels = (self._dictionary.get_variable(name).levels for name in names)
        outcomes = _describe_outcomes(scale, moments, cohorts)
        groups = list(_iterate_groups(group_scale, group_cohorts, moments, outcomes, is_share=bool(levels)))
        released_cohorts = [self._cohorts[row] for row in rows]
        groups = [
            _allow_for_hidden_records(group, released_cohorts, names, scale, outcomes) for group in groups
        ]
        for group in groups:
            estimates = group.means
            if group is not groups[0]:
                deviation = None if levels else _pool_deviation(moments.record_counts, outcomes, groups)
                estimates = list(map(partial(_standardize, deviation=deviation), estimates, groups[0].means))
            missing_share = group.missing_share
            if not any(cohort.marginal.needs_mask for cohort in cohorts):
                missing_share = replace(missing_share, value=0.0)
            summary = replace(
                blank, group=group_levels[group.level], count=group.size, missing_share=missing_share
            )
            if isinstance(scale, LevelScale):
                # A cohort counts a suppressed level's records under another level.
                positions = np.flatnonzero(scale.is_released[moments.record_counts > 0].all(axis=0)).tolist()
                positions.sort(key=scale.levels.__getitem__)
                summary = replace(
                    summary, level_shares={levels[scale.levels[i]]: estimates[i] for i in positions}
                )
            yield summary if levels else replace(summary, mean=estimates[0])

    def _build_scale(self, name: str, width: int) -> Scale:
        """An ordinal variable gets the scale of its levels, if its features determine them."""
        variable = self._dictionary.get_variable(name)
        if variable.type == "ordinal" and len(variable.levels) <= MAX_BASIS_SIZE + 1:
            variable = replace(variable, type="categorical")
        return build_scale(variable, self._columns[name], width)


def _describe_outcomes(scale: Scale, moments: Moments, cohorts: Sequence[CohortVariable]) -> _Outcomes:
    block = moments.blocks[1]
    if isinstance(scale, LevelScale):
        means = scale.intercepts + np.einsum("cog,cg->co", scale.coefficients, moments.pair_means[:, block])
        noises = np.linalg.norm(scale.coefficients * moments.pair_mean_noise[:, None, block], axis=2)
        return _Outcomes(means, noises, means * (1 - means), scale.coefficients)
    own = np.array(
        [(0.0, 0.0) if c.marginal.variable.levels else estimate_moments(c.marginal) for c in cohorts]
    )
    shifts = (scale.coefficients * (moments.pair_means - moments.own_means)[:, block]).sum(axis=1)
    rank_noises = np.array([RANK_NOISE_RATIO * c.count_noise / c.marginal.observed_count for c in cohorts])
    noises = _MEAN_NOISE_RATIO * np.hypot(rank_noises, RANK_RESOLUTION) * np.sqrt(own[:, 1])
    return _Outcomes((own[:, 0] + shifts)[:, None], noises[:, None], own[:, 1:], scale.coefficients[:, None])


def _iterate_groups(
    scale: LevelScale,
    cohorts: Sequence[CohortVariable],
    moments: Moments,
    outcomes: _Outcomes,
    is_share: bool,
) -> Iterator[_Group]:
    """`scale` and `cohorts` are those of the variable whose levels are the groups."""
    group_block, block = moments.blocks
    covariances, noises = (part[:, group_block, block] for part in (moments.covariances, moments.noise))
    for position in np.argsort(scale.levels).tolist():
        level, indicator = scale.levels[position], scale.coefficients[:, position]
        shares = scale.intercepts[:, position] + (indicator * moments.pair_means[:, group_block]).sum(axis=1)
        share_noises = np.linalg.norm(indicator * moments.pair_mean_noise[:, group_block], axis=1)
        # The count of the pair's records has the noise of one sum too.
        share_noises = np.hypot(share_noises, shares * moments.pair_mean_noise[:, 0])
        weights = moments.record_counts * scale.is_released[:, position]
        count, count_noise = float(weights @ shares), float(np.linalg.norm(weights * share_noises))
        if count <= _MIN_COUNT_TO_NOISE * count_noise:
            continue
        sums = shares[:, None] * outcomes.means
        sums += np.einsum("cf,cfg,cog->co", indicator, covariances, outcomes.coefficients)
        squares = (shares[:, None] * outcomes.mean_noises) ** 2
        squares += np.einsum("cf,cfg,cog->co", indicator**2, noises**2, outcomes.coefficients**2)
        values, value_noises = weights @ sums / count, np.sqrt(weights**2 @ squares) / count
        means = list(
            map(Estimate, (values.clip(0, 1) if is_share else values).tolist(), value_noises.tolist())
        )
        members = list(compress(cohorts, weights))
        total = sum(int(cohort.marginal.level_counts[level]) for cohort in members)
        missing_noise = math.hypot(count_noise, *(cohort.count_noise for cohort in members)) / total
        missing_share = Estimate(max(1 - count / total, 0.0), missing_noise)
        yield _Group(level, Estimate(round(count), count_noise), missing_share, means)


def _allow_for_hidden_records(
    group: _Group, cohorts: Sequence[ReleasedCohort], names: Sequence[str], scale: Scale, outcomes: _Outcomes
) -> _Group:
    """Add to each noise half of the most that suppressed levels and unmasked missing values can change.

    `names` are the variable of the groups and the described one.
    """
    by, name = names
    values, count = np.array([item.value for item in group.means]), group.size.value
    is_receiving = [find_receiving_levels(cohort.get_marginal(by))[group.level] for cohort in cohorts]
    merged_count = float(bound_suppressed_counts(cohorts, by) @ is_receiving)
    lost_count = float(bound_unmasked_counts(cohorts, name).sum())
    # The group's count divides its distance from the overall mean.
    relative_error = math.hypot(compute_attenuation_bias(lost_count / count), 2 * group.size.noise / count)
    biases = relative_error * np.abs(values - outcomes.means.mean(axis=0))
    if isinstance(scale, LevelScale):
        biases += merged_count / count * np.maximum(values, 1 - values)
        receiving_levels = np.array([find_receiving_levels(cohort.get_marginal(name)) for cohort in cohorts])
        biases += bound_suppressed_counts(cohorts, name) @ receiving_levels[:, list(scale.levels)] / count
    else:
        biases += merged_count / count * MAX_LEVEL_DISTANCE * math.sqrt(outcomes.variances.mean())

    def widen_estimate(estimate: Estimate, bias: float) -> Estimate:
        return replace(estimate, noise=math.hypot(estimate.noise, bias / 2))

    # With a mask, the records that have the variable are the difference of two sums.
    has_mask = any(cohort.get_marginal(name).needs_mask for cohort in cohorts)
    count_bias = math.hypot(merged_count + lost_count, 2 * group.size.noise * has_mask)
    return _Group(
        group.level,
        widen_estimate(group.size, count_bias),
        widen_estimate(group.missing_share, count_bias / count),
        list(map(widen_estimate, group.means, biases.tolist())),
    )


def _pool_deviation(record_counts: Floats, outcomes: _Outcomes, groups: Sequence[_Group]) -> float:
    """Return the standard deviation of the first outcome within the groups."""
    means, variances = outcomes.means[:, 0], outcomes.variances[:, 0]
    mean = np.average(means, weights=record_counts)
    total = np.average(variances + (means - mean) ** 2, weights=record_counts)
    between = sum(group.size.value * (group.means[0].value - mean) ** 2 for group in groups)
    return math.sqrt(max(total - between / record_counts.sum(), 0.0))


def _standardize(own: Estimate, base: Estimate, deviation: float | None) -> Estimate:
    """Without `deviation`, the estimates are shares, whose variances follow from them."""
    if deviation is None:
        deviation = math.sqrt((own.value * (1 - own.value) + base.value * (1 - base.value)) / 2)
    return replace(own, standardized_difference=(own.value - base.value) / deviation if deviation else None)
