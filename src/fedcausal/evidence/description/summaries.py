"""Describes a roster's variables from its stored answers. It sends no query, so it costs no budget."""

import math
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from fedcausal.effects.cohorts import Consortium
from fedcausal.effects.hidden_records import CONTINUOUS_NOISE_RATIO
from fedcausal.evidence.description.distributions import estimate_quartiles
from fedcausal.evidence.description.groups import summarize_groups
from fedcausal.evidence.description.results import Description, DescriptionRequest, Estimate, VariableSummary
from fedcausal.evidence.explanation.explainer import check_variables
from fedcausal.evidence.releases import describe_release, is_recomputable
from fedcausal.independence.site_differences import GATE_NOISE_RATIO, SiteMarginal, find_site_differences
from fedcausal.protocol.answers import AnswerSource
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.dictionary_types import get_declared_type
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import Roster


def describe_variables(
    roster: Roster, source: AnswerSource, withheld_sites: Collection[str], request: DescriptionRequest
) -> Description:
    """Read no answer of `withheld_sites`."""
    if not is_recomputable(roster):
        raise InputError(f"this release cannot read the graph's answers: {describe_release(roster)}")
    if request.by and request.by_site:
        raise InputError("the groups are either the sites or the levels of a variable, not both")
    dictionary, consortium = roster.dictionary, Consortium(roster, source, withheld_sites)
    check_variables([*request.variables, *filter(None, [request.by])], dictionary.names)
    marginals: dict[str, list[SiteMarginal]] = {name: [] for name in request.variables or dictionary.names}
    for cohort in consortium.cohorts:
        for marginal in cohort.all_marginals:
            if marginal.observed_count and marginal.variable.name in marginals:
                marginals[marginal.variable.name].append(
                    SiteMarginal(cohort.site, marginal, cohort.count_noise)
                )
    blanks = [_create_blank_summary(dictionary, name) for name in marginals]
    if request.by:
        summaries = summarize_groups(consortium, blanks, request.by)
    elif request.by_site:
        summaries = [item for blank in blanks for item in _summarize_sites(blank, marginals[blank.variable])]
    else:
        summaries = [_summarize_cohorts(blank, marginals[blank.variable]) for blank in blanks]
    all_marginals = (item for items in marginals.values() for item in items)
    return Description(
        roster_version=roster.version,
        population=dictionary.population.format_title() if dictionary.population else "",
        by_site=request.by_site,
        by=request.by,
        summaries=tuple(summaries),
        differences=tuple(find_site_differences(dictionary, all_marginals)),
        withheld_sites=tuple(site.name for site in roster.sites if site.name in withheld_sites),
        timed_variables=tuple(name for name in marginals if request.by and dictionary.get_follow_up(name)),
    )


def _create_blank_summary(dictionary: Dictionary, name: str) -> VariableSummary:
    annotation = dictionary.get_annotation(name)
    type_name = get_declared_type(dictionary, dictionary.get_variable(name))
    return VariableSummary(
        variable=name, type=type_name, unit=annotation.unit, description=annotation.description
    )


def _summarize_sites(blank: VariableSummary, cohorts: Sequence[SiteMarginal]) -> list[VariableSummary]:
    by_site: dict[str, list[SiteMarginal]] = {}
    for cohort in cohorts:
        by_site.setdefault(cohort.site, []).append(cohort)
    return [_summarize_cohorts(replace(blank, group=site), items) for site, items in by_site.items()] or [
        blank
    ]


def _summarize_cohorts(blank: VariableSummary, cohorts: Sequence[SiteMarginal]) -> VariableSummary:
    if not cohorts:
        return blank
    missing = _add_counts([cohort.marginal.missing_count for cohort in cohorts], cohorts)
    if levels := cohorts[0].marginal.variable.levels:
        level_counts = {
            level: _add_counts([int(cohort.marginal.level_counts[index]) for cohort in cohorts], cohorts)
            for index, level in enumerate(levels)
        }
        parts = level_counts.values()
        count = Estimate(
            sum(part.value for part in parts),
            math.hypot(*(part.noise for part in parts)),
            sum(part.max_suppressed for part in parts),
        )
        blank = replace(
            blank, level_shares={key: _divide_count(part, count) for key, part in level_counts.items()}
        )
    else:
        count = _add_counts([cohort.marginal.observed_count for cohort in cohorts], cohorts)
        located = [cohort for cohort in cohorts if not cohort.is_collapsed]
        quartiles = estimate_quartiles(located) if located else ()
        if blank.type == "count":
            quartiles = tuple(replace(item, value=float(round(item.value))) for item in quartiles)
        blank = replace(blank, quartiles=quartiles)
    total = Estimate(count.value + missing.value, math.hypot(count.noise, missing.noise))
    return replace(blank, count=count, missing_share=_divide_count(missing, total))


def _add_counts(counts: Sequence[int], cohorts: Sequence[SiteMarginal]) -> Estimate:
    """A count of 0 has failed the count gate."""
    ratio = 1.0 if cohorts[0].marginal.variable.is_discrete else CONTINUOUS_NOISE_RATIO
    pairs = [(count, ratio * cohort.count_noise) for count, cohort in zip(counts, cohorts, strict=True)]
    return Estimate(
        sum(counts),
        math.hypot(*(noise for count, noise in pairs if count)),
        sum(GATE_NOISE_RATIO * noise for count, noise in pairs if not count),
    )


def _divide_count(part: Estimate, total: Estimate) -> Estimate:
    """`total` includes `part`, and its noise that of `part`."""
    share, other_noise = part.value / total.value, math.sqrt(max(total.noise**2 - part.noise**2, 0))
    noise = math.hypot((1 - share) * part.noise, share * other_noise)
    return Estimate(share, noise / total.value, min(part.max_suppressed / total.value, 1 - share))
