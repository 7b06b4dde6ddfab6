"""Commands that create study files: `simulate` and `dictionary draft`."""

from pathlib import Path
from typing import Annotated

import typer

from fedcausal.protocol.errors import InputError

dictionary_app = typer.Typer(help="Work with the variable dictionary, variables.csv.", no_args_is_help=True)

_MAX_DEFAULT_PROCESS_COUNT = 16


def simulate_command(
    study: Annotated[Path, typer.Argument(help="Directory to write; new, empty or of the same simulation.")],
    scenario: Annotated[
        str, typer.Option(help="demo, consortium, combined or another named scenario.")
    ] = "demo",
    seed: Annotated[int, typer.Option(min=0, help="Determines the graph and every record.")] = 0,
    site_count: Annotated[int | None, typer.Option("--sites", help="Number of sites.")] = None,
    variable_count: Annotated[int | None, typer.Option("--variables", help="Number of variables.")] = None,
    row_count: Annotated[int | None, typer.Option("--rows", help="Number of rows over all sites.")] = None,
    site_names: Annotated[
        list[str] | None, typer.Option("--site", help="Write only this site, such as site_07. Repeatable.")
    ] = None,
    process_count: Annotated[
        int | None, typer.Option("--processes", min=1, help="Default: all cores, up to 16.")
    ] = None,
) -> None:
    """Write a synthetic study directory, with its true graph in truth.json."""
    from rich.console import Console
    from rich.progress import Progress

    from fedcausal.runtime.cores import count_usable_cores
    from fedcausal.simulation.synthetic.model import generate_model
    from fedcausal.simulation.synthetic.scenarios import get_scenario
    from fedcausal.simulation.synthetic.study import write_study

    model = generate_model(
        get_scenario(
            scenario, site_count=site_count, variable_count=variable_count, total_row_count=row_count
        ),
        seed,
    )
    names = sorted(set(site_names or model.site_names))
    total_row_count = sum(model.get_table(name).row_count for name in names)
    console = Console(stderr=True)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task("Simulating", total=total_row_count)
        try:
            write_study(
                study,
                model,
                site_names=names,
                process_count=process_count or min(count_usable_cores(), _MAX_DEFAULT_PROCESS_COUNT),
                report_progress=lambda count: progress.advance(task, count),
            )
        except OSError as error:
            raise InputError(f"cannot write the study {study}: {error}") from error
    typer.echo(
        f"Wrote {study}: {len(names)} of {len(model.sites)} sites, {total_row_count:,} rows, "
        f"{len(model.dictionary.names)} variables."
    )


@dictionary_app.command("draft")
def draft_command(
    files: Annotated[
        list[Path],
        typer.Argument(help="Parquet, text, SAS or Stata files, directories of them, or one study file."),
    ],
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help="File to create. Default: standard output.")
    ] = None,
    mapping: Annotated[
        Path | None, typer.Option(help="A mapping file. By default NAME.mapping.toml beside each export.")
    ] = None,
) -> None:
    """Draft variables.csv from the columns of exports. Notes for the review go to standard error."""
    from fedcausal.ingest.draft import Draft, draft_dictionary
    from fedcausal.ingest.omop.study_dictionary import load_dictionary
    from fedcausal.ingest.omop.study_file import STUDY_FILE_SUFFIX
    from fedcausal.protocol.dictionary_file import format_dictionary, write_dictionary

    if output is not None and output.exists():
        raise InputError(f"{output} already exists; remove it or choose another --output")
    if output is not None and not output.parent.is_dir():
        raise InputError(f"the directory of --output, {output.parent}, does not exist")
    if len(files) == 1 and files[0].suffix.lower() == STUDY_FILE_SUFFIX:
        note = "a cluster with this variables.csv does not require its sites to use the study file"
        draft = Draft(load_dictionary(files[0]), [note])
    else:
        draft = draft_dictionary(files, mapping)
    if output is None:
        # As bytes, because variables.csv is UTF-8 in every locale.
        typer.echo(format_dictionary(draft.dictionary).encode(), nl=False)
    else:
        write_dictionary(output, draft.dictionary)
    for note in draft.notes:
        typer.echo(f"Note: {note}.", err=True)
