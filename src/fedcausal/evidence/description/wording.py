"""The table of a description, as the terminal and the web pages show it."""

import math

from fedcausal.evidence.description.results import Description, Estimate, VariableSummary
from fedcausal.graph.phrases import join_some_names
from fedcausal.protocol.dictionary_types import format_day

NO_DIFFERENCES = "The check found no site with another unit, coding or heap of values."


def list_headings(description: Description) -> list[str]:
    grouping = ["Site" if description.by_site else description.by] * description.is_grouped
    if description.by:
        return ["Variable", *grouping, "Count", "Missing", "Levels, or mean"]
    return ["Variable", *grouping, "Count", "Missing", "Levels, or median [quartiles]"]


def format_rows(description: Description) -> list[list[str]]:
    """Return the cells under `list_headings`."""
    return [
        [
            f"{item.variable} ({item.unit})" if item.unit else item.variable,
            *[item.group] * description.is_grouped,
            f"{item.count.value:,.0f} ± {item.count.noise:,.0f}" if item.count else "not released",
            _format_share(item.missing_share) if item.missing_share else "",
            _format_values(item),
        ]
        for item in description.summaries
    ]


def list_caveats(description: Description) -> list[str]:
    caveats = [
        "± is about one standard deviation of the privacy noise. A range covers counts that are too small "
        "for a site to release."
    ]
    if description.population:
        caveats.insert(0, f"All numbers are of population {description.population}.")
    if description.by:
        caveats.append("SMD is the standardized difference from the first group. Nothing is adjusted.")
    if description.timed_variables:
        caveats.append(
            "The sites release no counts by group of a variable with a follow-up time: "
            f"{join_some_names(description.timed_variables)}. `fedcausal effect` compares the groups' rates."
        )
    if description.withheld_sites:
        caveats.append(
            f"The evidence of {join_some_names(description.withheld_sites)} is withheld, and in no number."
        )
    return caveats


def _format_values(item: VariableSummary) -> str:
    if item.quartiles:
        lower, median, upper = (_format_number(part.value, item) for part in item.quartiles)
        return f"{median} ± {_round_number(item.quartiles[1].noise, 2)} [{lower}, {upper}]"
    if mean := item.mean:
        return (
            f"{_format_number(mean.value, item)} ± {_round_number(mean.noise, 2)}{_format_difference(mean)}"
        )
    # The second level of a binary variable determines the first.
    shares = list(item.level_shares.items())[-1 if item.type in ("binary", "event") else 0 :]
    return "; ".join(f"{level}: {_format_share(share)}{_format_difference(share)}" for level, share in shares)


def _format_number(value: float, item: VariableSummary) -> str:
    return format_day(value) if item.type == "date" else _round_number(value, 4)


def _round_number(value: float, digit_count: int) -> str:
    exponent = math.floor(math.log10(abs(value))) if value else digit_count
    return (
        f"{value:,.{max(digit_count - 1 - exponent, 0)}f}"
        if -6 < exponent < 12
        else f"{value:.{digit_count}g}"
    )


def _format_share(share: Estimate) -> str:
    if share.max_suppressed > share.noise:
        return f"{share.value:.2%} to {share.value + share.max_suppressed:.2%}"
    return f"{share.value:.2%} ± {share.noise:.2%}"


def _format_difference(estimate: Estimate) -> str:
    difference = estimate.standardized_difference
    return "" if difference is None else f" (SMD {difference:+.2f})"
