"""`fedcausal graph`: show, export and compare published graphs."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedcausal.cli.analyst_options import GRAPH_HELP, CredentialOption, JsonOption
from fedcausal.cli.analyst_output import print_json, print_line, print_table, print_warning
from fedcausal.export.names import ExportFormat, UndeterminedAs
from fedcausal.protocol.errors import InputError

if TYPE_CHECKING:
    from fedcausal.evidence.explanation.graph_diff import PairChange
    from fedcausal.protocol.graph_document import Edge

graph_app = typer.Typer(help="Show, export and compare published graphs.", no_args_is_help=True)

GraphArgument = Annotated[str, typer.Argument(help=GRAPH_HELP)]

_LISTED_CONFLICT_COUNT = 3
_COLUMN_LEGEND = (
    "Support: the share of replicates with the edge. Leaning: the marks that most replicates give, with "
    "their shares. Strength: the weakest test's dependence, without a sign; `explain` gives signed effects."
)
_SUFFIX_FORMATS: dict[str, ExportFormat] = {
    ".csv": "csv",
    ".json": "json",
    ".txt": "tetrad",
    ".dagitty": "dagitty",
    ".dot": "dot",
    ".gv": "dot",
    ".svg": "svg",
    ".graphml": "graphml",
}


@graph_app.command("show")
def show_graph(
    graph: GraphArgument = "latest",
    credential: CredentialOption = None,
    variable: Annotated[str | None, typer.Option(help="List only this variable's edges.")] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print graph.json.")] = False,
) -> None:
    """List a graph's edges, with the weakest test of each."""
    from fedcausal.cli.analyst_source import open_source
    from fedcausal.evidence.explanation.explainer import check_variables
    from fedcausal.evidence.wording import MARK_LEGEND, describe_conflicts, describe_waiting
    from fedcausal.graph.pairs import format_edge, orient_pair
    from fedcausal.graph.phrases import format_count

    if as_json and variable:
        raise InputError("--json prints the whole graph.json, so it does not take --variable")
    source = open_source(graph, credential)
    document = source.document
    check_variables([variable] if variable else [], document.variables)
    if as_json:
        return print_json(document)
    adjacent_count = sum(edge.status == "adjacent" for edge in document.edges)
    print_line(document.format_title(source.title), style="bold")
    print_line(
        f"Roster {document.roster_version}: {format_count(len(document.sites), 'site')}, "
        f"{len(document.variables)} variables"
    )
    print_line(
        f"Pairs: {adjacent_count:,} adjacent, {len(document.edges) - adjacent_count:,} unresolved, "
        f"{len(document.separated):,} separated, {len(document.never_observed):,} never observed together"
        " or without power"
    )
    for records in document.site_records or ():
        waiting = describe_waiting(records.waiting)
        count = records.noisy_record_count
        text = f"Site {records.name}: " + (f"about {count:,} records" if count else "its count is withheld")
        print_line(f"{text}. Waiting: {waiting}" if waiting else text, style="dim")
    for site in document.excluded_sites:
        print_line(f"Excluded: {site.name} ({site.reason}) {site.detail}", style="yellow")
    conflicts = [conflict for conflict in document.conflicts if variable in (None, *conflict.variables)]
    for description in describe_conflicts(conflicts, _LISTED_CONFLICT_COUNT):
        print_line(f"Conflict: {description}", style="yellow")
    for note in document.notes:
        print_line(f"Note: {note}", style="dim")
    print_line()
    rows = [_format_edge_row(edge) for edge in document.edges if variable in (None, edge.source, edge.target)]
    print_table(("Edge", "Status", "Support", "Leaning", "Strength", "Flags", "Doubtful test"), sorted(rows))
    for number, edges in enumerate(document.consistent_graphs, start=1):
        print_line(f"Consistent graph {number}: {'; '.join(format_edge(orient_pair(e)) for e in edges)}")
    print_line()
    print_line(f"{MARK_LEGEND} {_COLUMN_LEGEND}", style="dim")


def _format_edge_row(edge: "Edge") -> tuple[str, ...]:
    from fedcausal.evidence.wording import describe_adjustment
    from fedcausal.graph.pairs import format_edge, format_mark_support, format_support, orient_pair

    strength = edge.weakest_test.effect if edge.weakest_test else None
    return (
        format_edge(orient_pair(edge)),
        f"{edge.status} ({edge.grade})" if edge.grade else edge.status,
        format_support(edge.support),
        format_mark_support(edge),
        "" if strength is None else f"{strength:.3f}",
        " ".join(edge.flags),
        describe_adjustment(edge.doubtful_test) if edge.doubtful_test else "",
    )


@graph_app.command("export")
def export_graph_command(
    graph: GraphArgument = "latest",
    credential: CredentialOption = None,
    export_format: Annotated[
        ExportFormat | None,
        typer.Option("--format", "-f", help="By default the suffix of --output, or else csv."),
    ] = None,
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help="The default is standard output.")
    ] = None,
    undetermined_as: Annotated[
        UndeterminedAs,
        typer.Option(
            help="How tetrad, pcalg, causal-learn and dagitty get unresolved and never-observed pairs."
        ),
    ] = "edge",
) -> None:
    """Write a graph in another tool's format."""
    from fedcausal.cli.analyst_source import open_source
    from fedcausal.evidence.noise_free import NOISE_FREE_NOTE, is_noise_free
    from fedcausal.export.formats import export_graph
    from fedcausal.protocol.files import write_output

    export_format = export_format or _SUFFIX_FORMATS.get(output.suffix.lower() if output else ".csv")
    if export_format is None:
        raise InputError(f"the suffix of {output} names no format; pass --format")
    source = open_source(graph, credential)
    if output and output.resolve() in source.input_paths:
        raise InputError(f"--output {output} would overwrite the graph that it exports")
    text, caveats = export_graph(source.document, export_format, undetermined_as)
    if output:
        write_output(output, text.encode())
    else:
        sys.stdout.buffer.write(text.encode())
    for caveat in (*caveats, *[NOISE_FREE_NOTE] * is_noise_free(source.document)):
        print_warning(caveat)


@graph_app.command("diff")
def show_diff(
    old: GraphArgument,
    new: GraphArgument = "latest",
    credential: CredentialOption = None,
    exit_code: Annotated[bool, typer.Option("--exit-code", help="Exit with 1 if a pair differs.")] = False,
    as_json: JsonOption = False,
) -> None:
    """List the pairs that changed, and whether the data, the roster or the settings differ."""
    from fedcausal.cli.analyst_source import open_source
    from fedcausal.evidence.explanation.graph_diff import compare_graphs
    from fedcausal.graph.phrases import format_count

    old_source, new_source = open_source(old, credential), open_source(new, credential)
    diff = compare_graphs(
        old_source.document, new_source.document, old_source.get_roster(), new_source.get_roster()
    )
    if as_json:
        print_json(diff)
    else:
        print_line(
            f"{format_count(len(diff.changes), 'pair')} changed; "
            f"{format_count(diff.unchanged_edge_count, 'edge')} did not",
            style="bold",
        )
        for change in diff.input_changes:
            print_line(f"{change.kind.capitalize()}: {change.description}")
        if not diff.input_changes:
            print_line("The data, the roster and the settings are the same.")
        if diff.uncompared_edge_count:
            count = format_count(diff.uncompared_edge_count, "edge")
            print_line(f"Not compared: {count} with a variable that only one of the graphs searched.")
        if diff.power_changes:
            count = format_count(len(diff.power_changes), "pair")
            print_line(f"Not listed: {count} that moved between separated and never observed. See --json.")
        if diff.changes:
            print_table(("Change", "X", "Y", "Before", "After"), map(_format_change_row, diff.changes))
    if exit_code and (diff.changes or diff.power_changes):
        raise typer.Exit(1)


def _format_change_row(change: "PairChange") -> tuple[str, ...]:
    from fedcausal.graph.pairs import format_support, isolate_name

    cells = []
    for state, support, grade, leaning in (
        (change.before, change.before_support, change.before_grade, change.before_leaning),
        (change.after, change.after_support, change.after_grade, change.after_leaning),
    ):
        details: list[str] = [grade] if grade else []
        details += [] if support is None else [f"support {format_support(support)}"]
        details += [f"leaning {leaning}"] if leaning and not state.startswith(leaning) else []
        cells.append(f"{state} ({', '.join(details)})" if details else state)
    return change.kind.replace("_", " "), isolate_name(change.x), isolate_name(change.y), *cells


@graph_app.command("stability")
def show_stability(
    graph: GraphArgument = "latest", credential: CredentialOption = None, as_json: JsonOption = False
) -> None:
    """List the edges that depend on one site or on the thresholds. This costs no budget."""
    from fedcausal.cli.analyst_source import open_source
    from fedcausal.evidence.explanation.stability import describe_stability
    from fedcausal.evidence.releases import check_recomputable
    from fedcausal.graph.phrases import format_count, join_names

    source = open_source(graph, credential)
    if roster := source.get_roster():
        check_recomputable(roster)
    edges = source.get_stability()
    pairs = [
        edge for edge in source.document.edges if edge.status == "adjacent" and "required" not in edge.flags
    ]
    if omitted_count := len(pairs) - len(edges):
        print_warning(
            f"not assessed: {format_count(omitted_count, 'edge')} of sites that withhold their evidence, or "
            "whose tests need their query plan"
        )
    is_complete = all(edge.is_complete for edge in edges)
    if not is_complete:
        print_warning(
            "only each edge's own tests were checked, because repeating the search without a site needs "
            "every site's evidence"
        )
    if as_json:
        return print_json(edges)
    unstable = [edge for edge in edges if edge.has_failure]
    print_line(
        f"{len(edges) - len(unstable)} of {len(edges)} edges {'' if is_complete else 'have tests that '}"
        "hold without any one site and under stricter thresholds",
        style="bold",
    )
    if unstable:
        print_table(
            ("Pair", "Finding"),
            [(join_names([e.test.x, e.test.y]), " ".join(describe_stability(e))) for e in unstable],
        )


@graph_app.command("download")
def download_graph(
    output_directory: Annotated[Path, typer.Option("--output", "-o", help="The directory to write to.")],
    search_id: Annotated[str, typer.Argument(help="A search id, or latest.")] = "latest",
    with_verifier: Annotated[
        bool, typer.Option("--with-verifier", help="Also save the wheel and requirements that recompute it.")
    ] = False,
    credential: CredentialOption = None,
) -> None:
    """Write a published graph's graph.json, report.html and evidence.zip."""
    from fedcausal.client import Client

    print_line(repr(Client(credential).download_results(search_id, output_directory, with_verifier)))
