"""`fedcausal explain`, `fedcausal test` and `fedcausal verify`."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedcausal.cli.analyst_options import GRAPH_HELP, CredentialOption, JsonOption, split_names
from fedcausal.cli.analyst_output import print_json, print_line, print_table

if TYPE_CHECKING:
    from fedcausal.evidence.explanation import Explanation
    from fedcausal.evidence.findings import SiteEstimate

GraphOption = Annotated[str, typer.Option("--graph", "-g", help=GRAPH_HELP)]

_PLOT_WIDTH = 33
_VERIFY_EXIT_CODES = {"verified": 0, "failed": 1, "incomplete": 7}
_CHECK_STYLES = {"passed": "green", "failed": "red", "partial": "yellow", "skipped": "yellow"}


def explain_command(
    x: str,
    y: str,
    graph: GraphOption = "latest",
    credential: CredentialOption = None,
    as_json: JsonOption = False,
) -> None:
    """Say why two variables have, or lack, an edge."""
    from fedcausal.cli.analyst_source import open_source

    explanation = open_source(graph, credential).explain_pair(x, y)
    print_json(explanation) if as_json else _print_explanation(explanation)


def decide_test_command(
    x: str,
    y: str,
    given: Annotated[
        list[str] | None, typer.Option(help="The conditioning set, separated by commas.")
    ] = None,
    graph: GraphOption = "latest",
    credential: CredentialOption = None,
    as_json: JsonOption = False,
) -> None:
    """Test two variables for independence, under a graph's roster and thresholds. This costs no budget."""
    from fedcausal.cli.analyst_source import open_source
    from fedcausal.client import build_test_key
    from fedcausal.evidence import wording
    from fedcausal.evidence.explanation import check_variables

    source, given = open_source(graph, credential), split_names(",".join(given or []))
    if roster := source.get_roster():
        check_variables([x, y, *given], roster.dictionary.names)
    thresholds = source.document.settings.thresholds
    [test] = source.decide_tests([build_test_key(x, y, given)], thresholds)
    if as_json:
        return print_json(test)
    print_line(f"{wording.describe_key(test.key)}: {test.verdict}", style="bold")
    print_line(" ".join([wording.describe_test(test, thresholds), *wording.describe_flags(test.flags)]))


def verify_command(
    bundle: Annotated[Path, typer.Argument(help="evidence.zip, or an output directory.")],
    trusted_keys: Annotated[
        Path | None, typer.Option(help="A file with a line 'SITE FINGERPRINT' from each site's steward.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Check an evidence bundle offline: signatures, every test, and a replay of the search.

    Exits with 0 if it is verified, 1 if something was altered or left out, 7 if withheld answers
    left a part unchecked.
    """
    from fedcausal.evidence.signature_checks import read_trusted_keys
    from fedcausal.evidence.verification import verify_bundle

    report = verify_bundle(bundle, read_trusted_keys(trusted_keys) if trusted_keys else None)
    if as_json:
        print_json(report)
    else:
        print_table(("Site", "Key fingerprint (SHA-256)"), report.fingerprints)
        print_line()
        for check in report.checks:
            print_line(
                f"{check.outcome:<8} {check.name}: {check.summary}", style=_CHECK_STYLES[check.outcome]
            )
            for problem in check.problems:
                print_line(f"         - {problem}")
        print_line()
        print_line(report.conclusion, style="bold")
    raise typer.Exit(_VERIFY_EXIT_CODES[report.outcome])


def _print_explanation(explanation: "Explanation") -> None:
    has_edge = explanation.status in ("adjacent", "unresolved")
    print_line(explanation.headline + (f" ({explanation.status})" if has_edge else ""), style="bold")
    for paragraph in explanation.paragraphs:
        print_line(paragraph)
    for test in explanation.tests:
        _print_heading(f"{test.title}: {test.description}")
        print_line(test.sentence)
        for sentence in test.adjusted_effects:
            print_line(f"  - {sentence}")
        if test.site_effects:
            _print_forest_plot(test.site_effects)
    for mark in explanation.marks:
        _print_heading(f"{mark.mark.capitalize()} at {mark.variable}")
        print_line(f"{mark.claim} {mark.reason}")
        for sentence in (
            *mark.tests,
            *(f"uses the mark at {b} on its edge with {a}" for a, b in mark.premises),
        ):
            print_line(f"  - {sentence}")
    if explanation.conflicts:
        _print_heading("Conflicts between tests")
        for conflict in explanation.conflicts:
            print_line(f"  - {conflict}")
    if explanation.stability_sentences:
        _print_heading("Stability")
        print_line(" ".join(explanation.stability_sentences))
    print_line()
    if explanation.tests:
        print_line(
            "Effects are on the scale of a partial correlation. A test's interval allows for the number of "
            "pairs and for imperfect adjustment, so it is wider than a 95% interval.",
            style="dim",
        )
    print_line(f"Roster {explanation.roster_version}", style="dim")


def _print_heading(text: str) -> None:
    print_line()
    print_line(text, style="bold")


def _print_forest_plot(sites: Sequence["SiteEstimate"]) -> None:
    low = min(0.0, *(site.effect_lower for site in sites))
    span = max(0.0, *(site.effect_upper for site in sites)) - low or 1.0
    rows = []
    for site in sites:
        values = (0.0, site.effect_lower, site.effect, site.effect_upper)
        zero, lower, centre, upper = (round((value - low) / span * (_PLOT_WIDTH - 1)) for value in values)
        cells = ["-" if lower <= index <= upper else " " for index in range(_PLOT_WIDTH)]
        cells[zero], cells[centre] = "|", "o"
        interval = f"{site.effect:.3f} ({site.effect_lower:.3f} to {site.effect_upper:.3f})"
        rows.append((site.site, f"{site.record_count:,.0f}", interval, "".join(cells)))
    print_table(("Site", "Records", "Effect (95% interval)", "| is zero"), rows)
