"""`fedcausal explain`, `test`, `dossier` and `verify`."""

import contextlib
from pathlib import Path
from typing import Annotated

import typer

from fedcausal.cli.analyst_options import GRAPH_HELP, CredentialOption, JsonOption, split_names
from fedcausal.cli.analyst_output import print_json, print_line, print_table
from fedcausal.protocol.errors import InputError

VariableArgument = Annotated[str, typer.Argument(help="The name of a variable.")]
GraphOption = Annotated[str, typer.Option("--graph", "-g", help=GRAPH_HELP)]
GivenOption = Annotated[
    list[str] | None, typer.Option(help="The variables to adjust for, separated by commas.")
]

_VERIFY_EXIT_CODES = {"verified": 0, "consistent": 0, "failed": 1, "incomplete": 7}
_CHECK_STYLES = {"passed": "green", "failed": "red", "partial": "yellow", "skipped": "yellow"}


def explain_command(
    x: VariableArgument,
    y: VariableArgument,
    graph: GraphOption = "latest",
    credential: CredentialOption = None,
    as_json: JsonOption = False,
) -> None:
    """Say why two variables have, or lack, an edge."""
    from fedcausal.cli.analyst_explanation import print_explanation
    from fedcausal.cli.analyst_source import open_source

    explanation = open_source(graph, credential).explain_pair(x, y)
    print_json(explanation) if as_json else print_explanation(explanation)


def decide_test_command(
    x: VariableArgument,
    y: VariableArgument,
    given: GivenOption = None,
    graph: GraphOption = "latest",
    credential: CredentialOption = None,
    as_json: JsonOption = False,
) -> None:
    """Test two variables for independence, under a graph's roster and thresholds. This costs no budget."""
    from fedcausal.cli.analyst_source import open_source
    from fedcausal.client import build_test_key
    from fedcausal.effects.fit_messages import EffectRequest
    from fedcausal.evidence import wording
    from fedcausal.evidence.explanation.explainer import check_variables
    from fedcausal.evidence.releases import check_recomputable

    source, given = open_source(graph, credential), split_names(",".join(given or []))
    if roster := source.get_roster():
        check_recomputable(roster)
        check_variables([x, y, *given], roster.dictionary.names)
    thresholds = source.document.settings.thresholds
    [test] = source.decide_tests([build_test_key(x, y, given, "family")], thresholds)
    if as_json:
        return print_json(test)
    print_line(f"{wording.describe_key(test.key)}: {test.verdict}", style="bold")
    print_line(" ".join([wording.describe_test(test, thresholds), *wording.describe_flags(test.flags)]))
    # The verdict stands even if no site supports a signed estimate.
    with contextlib.suppress(InputError):
        for effect in source.estimate_effects(EffectRequest(x, y, tuple(given))):
            print_line(f"{effect.title}: {effect.sentence}")


def write_dossier_command(
    x: VariableArgument,
    y: VariableArgument,
    output: Annotated[Path, typer.Option("--output", "-o", dir_okay=False, help="The file to write.")] = Path(
        "dossier.html"
    ),
    graph: GraphOption = "latest",
    credential: CredentialOption = None,
) -> None:
    """Write one self-contained, printable page with the claim about a pair and all its evidence."""
    from fedcausal.cli.analyst_source import open_source

    open_source(graph, credential).write_dossier(x, y, output)
    print_line(f"Wrote {output}")


def verify_command(
    bundle: Annotated[Path, typer.Argument(help="evidence.zip, or an output directory.")],
    trusted_keys: Annotated[
        Path | None, typer.Option(help="A file with each steward's line from `site ledger --fingerprint`.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Check an evidence bundle offline: signatures, every test, and a replay of the search.

    Exits with 0 if it is verified (without --trusted-keys: only consistent), 1 if something was altered
    or left out, 7 if withheld answers, another release or a missing key left a part unchecked.
    """
    from fedcausal.evidence.verification.trusted_keys import read_trusted_keys
    from fedcausal.evidence.verification.verifier import verify_bundle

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
