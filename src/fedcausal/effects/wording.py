"""Titles and sentences for effects."""

import math
from collections.abc import Collection, Sequence

from fedcausal.effects.results import (
    AbsentSite,
    Effect,
    EffectSource,
    Interval,
    Measure,
    SiteInterval,
    is_ratio,
)
from fedcausal.graph.pairs import isolate_name
from fedcausal.graph.phrases import format_count, join_names, join_some_names
from fedcausal.protocol.dictionary import Subgroup, Variable
from fedcausal.protocol.population import Population

_SOURCE_SENTENCES: dict[EffectSource, str] = {
    "fit": "From a fitted model.",
    "family": "From a regression of the search.",
    "moments": "From the sites' covariances.",
}
CONSTANT_RATE_NOTE = (
    "It compares events per person-time, and so also reflects unequal follow-up if the hazard changes with "
    "time; `effect --fit` gives the hazard ratio."
)


def choose_step(deviation: float) -> float:
    """Return 1, or the power of ten below a standard deviation that is far from 1."""
    return 1.0 if 0.3 <= deviation < 10 else 10.0 ** math.floor(math.log10(deviation))


def describe_correlation(x: Variable, y: Variable) -> str:
    first, second = (_name_level(v, 1) if len(v.levels) == 2 else isolate_name(v.name) for v in (x, y))
    return f"Correlation of {first} and {second}"


def describe_difference(outcome: Variable) -> str:
    return f"Difference in {isolate_name(outcome.name)}{', in levels,' if outcome.levels else ''}"


def describe_rate_ratio(outcome_name: str) -> str:
    return f"Rate ratio of {isolate_name(outcome_name)}"


def describe_common_odds_ratio(first_cut_title: str, outcome_name: str) -> str:
    _, _, contrast = first_cut_title.partition(" or higher ")
    return f"Common odds ratio of higher {isolate_name(outcome_name)} {contrast}"


def describe_common_odds(p_value: float | None) -> str:
    note = "It is a weighted mean over the cuts, and the proportional-odds ratio if their ratios are equal."
    return note if p_value is None else f"{note} Test of that equality: {_format_p_value(p_value)}."


def describe_level_outcome(measure: Measure, outcome: Variable, level: int, reference: int | None) -> str:
    """Without `reference`, the level stands against all others, or an ordinal one against the lower ones."""
    subject = _name_level(outcome, level) if reference is None else _name_levels(outcome, level, reference)
    if outcome.type == "ordinal" and level < len(outcome.levels) - 1:
        subject += " or higher"
    return f"{measure.replace('_', ' ').capitalize()} of {subject}"


def describe_exposure(exposure: Variable, levels: tuple[int, int] | None, step: float = 1.0) -> str:
    """`levels` are the compared level and the reference. A numeric exposure has None."""
    if levels:
        return f"for {_name_levels(exposure, *levels)}"
    unit = "level" if exposure.levels else "unit" if step == 1 else f"{step:g} units"
    return f"per {unit} of {isolate_name(exposure.name)}"


def describe_limits(variable: Variable, lower: float, upper: float) -> str:
    """Return an empty string if the dictionary's bounds leave nothing to clip."""
    if (lower, upper) == (variable.lower, variable.upper):
        return ""
    return (
        f"Values of {isolate_name(variable.name)} are clipped to the range from {lower:.3g} to {upper:.3g}."
    )


def describe_effect(effect: Effect) -> str:
    sentences = [describe_combination(effect.measure, effect.combined, effect.prediction, len(effect.sites))]
    if effect.interaction_p_value is not None:
        sentences.append(f"Test of interaction: {_format_p_value(effect.interaction_p_value)}.")
    if effect.e_value and effect.e_value.bound > 1:
        sentences.append(
            f"E-value {effect.e_value.estimate:g}, and {effect.e_value.bound:g} for the interval."
        )
    return " ".join([*sentences, _SOURCE_SENTENCES[effect.source]])


def describe_complete_cases(names: Sequence[str]) -> str:
    return f"It covers only the records that also have {join_some_names(names)}."


def describe_suppressed_levels(name: str) -> str:
    return (
        f"The estimate counts each rare level of {isolate_name(name)} as the nearest common one; "
        "the interval allows for their true values."
    )


def describe_excluded_levels(names: Sequence[str]) -> str:
    return f"Each site leaves out any records on levels of {join_some_names(names)} that are too rare there."


def describe_merged_levels(names: Sequence[str], suggests_fit: bool = True) -> str:
    return (
        f"A site counts any records on rare levels of {join_some_names(names)} as a common level; "
        f"the interval allows for that{', and `effect --fit` leaves them out' * suggests_fit}."
    )


def describe_own_limits(name: str) -> str:
    return (
        f"A site with a very different range of {isolate_name(name)}, as in another unit, has its own limits."
    )


def describe_untied_fit() -> str:
    return (
        "the stored fit is from release 0.11.0 or earlier, and is biased if follow-up times are tied; "
        "`effect --fit` replaces it, and the graph that it was fitted on still shows it"
    )


def describe_outdated_fit(names: Sequence[str]) -> str:
    return (
        f"the stored fit is from release 0.10.0 or earlier, and may have counted rare levels of "
        f"{join_some_names(names)} as a common level; `effect --fit` on a graph of this release replaces it"
    )


def describe_calibration(calibrated: Interval, control_names: Sequence[str]) -> str:
    return f"Calibrated by {join_some_names(control_names)}: {format_interval(calibrated)}."


def describe_too_few_records(names: Sequence[str]) -> str:
    return f"no site that allows evidence holds enough records of {join_names(names)} for their privacy noise"


def format_interval(interval: Interval) -> str:
    estimate, lower, upper = _format_numbers(interval)
    return f"{estimate} ({lower} to {upper})"


def describe_totals(sites: Sequence[SiteInterval]) -> str:
    """Return the heading of `format_totals`."""
    return "Records" if sites[0].event_count is None else "Records / events / person-time"


def format_totals(sites: Sequence[SiteInterval]) -> str:
    columns = zip(*((site.record_count, site.event_count, site.person_time) for site in sites), strict=True)
    return " / ".join(f"{sum(column):,.0f}" for column in columns if None not in column)


def describe_common_levels(name: str, level_count: int) -> str:
    return f"It covers only the records in the {level_count} commonest levels of {isolate_name(name)}."


def describe_combination(
    measure: Measure, combined: Interval, prediction: Interval | None, site_count: int
) -> str:
    estimate, lower, upper = _format_numbers(combined)
    sentence = f"{estimate} (95% interval {lower} to {upper})"
    if site_count == 1:
        sentence += ", at 1 site. The interval does not allow for differences between sites."
    else:
        sentence += f", as the mean over {format_count(site_count, 'site')}."
    if is_ratio(measure) and (combined.lower == 0 or combined.upper == math.inf):
        sentence += " The interval is unbounded: a combination of the pair's values may have no records."
    elif prediction:
        _, lower, upper = _format_numbers(prediction)
        sentence += f" A further site would be expected between {lower} and {upper}."
    return sentence


def describe_clipping(variable: Variable) -> str:
    name = isolate_name(variable.name)
    remedy = "`effect --fit` uses a wider range"
    if variable.levels:
        remedy = "a few wide levels, or the type `count`, would keep them"
    return f"most of the effect may come from extreme values of {name}, which the sites clip; {remedy}"


def describe_fixed_selector(subgroup: Subgroup) -> str:
    name, selector = isolate_name(subgroup.name), isolate_name(subgroup.selector)
    return (
        f"{name} exists only where {selector} is {' or '.join(map(isolate_name, subgroup.levels))}, so no "
        f"effect of or on {selector} can compare records with equal {name}"
    )


def describe_restrictions(subgroups: Sequence[Subgroup], population: Population | None = None) -> str:
    """Return the end of a title, which is empty without `subgroups` and `population`."""
    suffix = f", in population {population.format_title()}" if population else ""
    conditions = dict.fromkeys(
        f"{isolate_name(item.selector)} is {' or '.join(map(isolate_name, item.levels))}"
        for item in subgroups
    )
    return f"{suffix}, where {' and '.join(conditions)}" if conditions else suffix


def describe_absence(
    site: str, lacking: Sequence[str], pair: Collection[str], is_withheld: bool
) -> AbsentSite:
    if lacking_ends := [name for name in lacking if name in pair]:
        return AbsentSite(site, "lacks_pair", f"does not hold {join_some_names(lacking_ends)}")
    if is_withheld:
        return AbsentSite(site, "withheld", "withholds its evidence")
    if lacking:
        return AbsentSite(site, "lacks_covariate", f"does not hold {join_some_names(lacking)}")
    return AbsentSite(site, "too_noisy", "has too few records, or too much privacy noise, for an estimate")


def _format_p_value(p_value: float) -> str:
    return "p < 0.0001" if p_value < 1e-4 else f"p = {p_value:g}"


def _format_numbers(interval: Interval) -> tuple[str, ...]:
    """Use at least three significant digits, and enough to tell the estimate from its bounds."""
    margin = min(interval.upper - interval.estimate, interval.estimate - interval.lower)
    ratio = abs(interval.estimate) / margin if margin > 0 else 1.0
    digit_count = min(5, max(3, 2 + math.floor(math.log10(max(ratio, 1)))))
    values = interval.estimate, interval.lower, interval.upper
    return tuple(
        f"{value:,.0f}" if 1000 <= abs(value) < 1e9 else f"{value:.{digit_count}g}".replace("inf", "infinity")
        for value in values
    )


def _name_level(variable: Variable, level: int) -> str:
    name = isolate_name(variable.name)
    return name if variable.type == "binary" else f"{name} = {isolate_name(variable.levels[level])}"


def _name_levels(variable: Variable, level: int, reference: int) -> str:
    if variable.type == "binary":
        return isolate_name(variable.name)
    return f"{_name_level(variable, level)} (versus {isolate_name(variable.levels[reference])})"
