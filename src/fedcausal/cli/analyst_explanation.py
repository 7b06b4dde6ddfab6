"""Prints explanations, effects and adjustment sets. Commands import this module when they run."""

from collections.abc import Sequence

from fedcausal.cli.analyst_output import print_heading, print_line, print_table
from fedcausal.effects.adjustment import Adjustment
from fedcausal.effects.results import Effect, Interval
from fedcausal.effects.wording import describe_totals, format_interval, format_totals
from fedcausal.evidence.explanation.explainer import Explanation
from fedcausal.evidence.explanation.findings import ExplainedTest
from fedcausal.evidence.wording import MARK_LEGEND
from fedcausal.graph.pairs import isolate_name
from fedcausal.graph.phrases import MAX_LISTED_NAME_COUNT, join_names
from fedcausal.web.forest_plot import group_absent_sites
from fedcausal.web.plot_axis import Axis

_PLOT_WIDTH = 33
_TEST_LEGEND = (
    "A strength is the size of a partial correlation, without its sign. Its interval allows for the number "
    "of pairs and for imperfect adjustment. An effect is causal only under a set that `adjust` gives."
)


def print_explanation(explanation: Explanation) -> None:
    status = f" ({explanation.status})" if explanation.marks_symbol else ""
    print_line(explanation.headline + status, style="bold")
    if explanation.population:
        print_line(f"Population {explanation.population}")
    for notice in explanation.notices:
        print_line(notice, style="yellow")
    for paragraph in filter(None, (*explanation.paragraphs, explanation.support_sentence)):
        print_line(paragraph)
    if explanation.holding_sites:
        print_line(f"Sites that hold both variables: {join_names(explanation.holding_sites)}.")
    for test in explanation.tests:
        _print_test(test)
    print_effects(explanation.fitted_effects, "Fitted effects")
    print_effects(explanation.effects)
    for mark in explanation.marks:
        print_heading(f"{mark.mark.capitalize()} at {isolate_name(mark.variable)}")
        print_line(f"{mark.claim} {mark.reason} {mark.support_sentence}".strip())
        premises = (
            f"uses the mark at {isolate_name(b)} on its edge with {isolate_name(a)}" for a, b in mark.premises
        )
        for sentence in (*mark.tests, *premises):
            print_line(f"  - {sentence}")
    sections = {
        "Conflicts between tests": explanation.conflicts,
        "Stability": explanation.stability_sentences,
        "Total effects": list(map(_summarize_adjustment, explanation.adjustments)),
    }
    for title, sentences in sections.items():
        if sentences:
            print_heading(title)
        for sentence in sentences:
            print_line(f"  - {sentence}")
    print_line()
    for legend in filter(None, (explanation.marks and MARK_LEGEND, explanation.tests and _TEST_LEGEND)):
        print_line(str(legend), style="dim")
    print_line(f"Roster {explanation.roster_version}", style="dim")


def print_adjustment(adjustment: Adjustment) -> None:
    print_line(adjustment.sentences[0], style="bold")
    if len(adjustment.given) > MAX_LISTED_NAME_COUNT:
        print_line(f"The set: {join_names(adjustment.given)}.")
    for sentence in adjustment.sentences[1:]:
        print_line(sentence)
    print_effects(adjustment.effects)


def print_effects(effects: Sequence[Effect], heading: str = "Effects") -> None:
    """A correlation gets one line, and an effect in clinical units a forest plot."""
    given = None
    for effect in effects:
        if effect.given != given:
            given = effect.given
            print_heading(
                f"{heading} adjusted for {join_names(given)}" if given else f"Unadjusted {heading.lower()}"
            )
        print_line(f"{effect.title}: {effect.sentence}")
        is_alone = all(other is effect or other.given != given for other in effects)
        if effect.measure != "correlation" or is_alone:
            _print_forest_plot(effect)


def _summarize_adjustment(adjustment: Adjustment) -> str:
    effects = [f"{e.title}: {e.sentence}" for e in adjustment.effects if e.measure != "correlation"]
    return " ".join([*adjustment.sentences[:2], *effects])


def _print_test(test: ExplainedTest) -> None:
    print_heading(f"{test.title}: {test.description}")
    if len(test.summary.key.given) > MAX_LISTED_NAME_COUNT:
        print_line(f"The set: {join_names(test.summary.key.given)}.")
    print_line(f"{test.sentence} {test.site_sentence}".strip())


def _print_forest_plot(effect: Effect) -> None:
    axis = Axis([*effect.sites, effect.combined], effect.is_ratio)
    rows: list[tuple[str, str, Interval]] = [
        (isolate_name(r.site), format_totals([r]), r) for r in effect.sites
    ]
    if len(rows) > 1:
        rows.append(("Combined", format_totals(effect.sites), effect.combined))

    def draw_interval(interval: Interval) -> str:
        values = axis.null_value, interval.lower, interval.estimate, interval.upper
        null, lower, center, upper = (round(axis.compute_position(v) * (_PLOT_WIDTH - 1)) for v in values)
        cells = ["-" if lower <= index <= upper else " " for index in range(_PLOT_WIDTH)]
        cells[null], cells[center] = "|", "o"
        return "".join(cells)

    print_table(
        ("Site", describe_totals(effect.sites), "Estimate (95% interval)", f"| is {axis.null_value:g}"),
        [(name, totals, format_interval(row), draw_interval(row)) for name, totals, row in rows],
    )
    for description, sites in group_absent_sites(effect.absent_sites).items():
        print_line(f"Not shown ({description}): {join_names(sites)}", style="dim")
