"""`fedcausal describe`."""

from typing import Annotated, Literal

import typer

from fedcausal.cli.analyst_options import GRAPH_HELP, CredentialOption, JsonOption, split_names
from fedcausal.cli.analyst_output import print_json, print_line, print_table, print_warning
from fedcausal.protocol.errors import InputError


def describe_command(
    graph: Annotated[str, typer.Argument(help=GRAPH_HELP)] = "latest",
    variables: Annotated[str, typer.Option(help="Only these variables, separated by commas.")] = "",
    by_site: Annotated[bool, typer.Option("--by-site", help="One row for each site.")] = False,
    by: Annotated[str, typer.Option(help="One row for each level of this variable.")] = "",
    check: Annotated[
        bool,
        typer.Option("--check", help="List only the sites whose unit, coding or heap of values differs."),
    ] = False,
    exit_code: Annotated[bool, typer.Option("--exit-code", help="Exit with 1 if a site differs.")] = False,
    output_format: Annotated[
        Literal["table", "csv"], typer.Option("--format", help="How to print the table.")
    ] = "table",
    credential: CredentialOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show each variable's count, missing share, and levels or quartiles. This costs no budget."""
    from fedcausal.cli.analyst_source import open_source
    from fedcausal.evidence.description import wording
    from fedcausal.evidence.description.results import ROW_COLUMNS, DescriptionRequest
    from fedcausal.export.tables import format_csv
    from fedcausal.graph.phrases import join_some_names

    if output_format == "csv" and (check or as_json):
        raise InputError("--format csv prints the table, so it takes neither --check nor --json")
    source = open_source(graph, credential)
    description = source.describe_variables(DescriptionRequest(tuple(split_names(variables)), by_site, by))
    if description.withheld_sites and (check or output_format == "csv"):
        print_warning(
            f"the evidence of {join_some_names(description.withheld_sites)} is withheld, and is not read"
        )
    if as_json:
        print_json(description.differences if check else description)
    elif check:
        for difference in description.differences:
            print_line(difference.sentence, style="yellow")
        if not description.differences:
            print_line(wording.NO_DIFFERENCES)
    else:
        if output_format == "csv":
            typer.echo(format_csv([ROW_COLUMNS, *description.list_rows()]).encode(), nl=False)
        else:
            print_line(source.document.format_title(source.title), style="bold")
            print_table(wording.list_headings(description), wording.format_rows(description))
            print_line()
            for name, text in {item.variable: item.description for item in description.summaries}.items():
                if text:
                    print_line(f"{name}: {text}")
            print_line(" ".join(wording.list_caveats(description)), style="dim")
        for difference in description.differences:
            print_warning(difference.sentence)
    raise typer.Exit(int(exit_code and bool(description.differences)))
