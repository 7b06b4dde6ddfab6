"""`fedcausal population`: define, list and show populations."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedcausal.cli.analyst_options import WHERE_HELP, CredentialOption, JsonOption
from fedcausal.cli.analyst_output import format_time, print_json, print_line, print_table
from fedcausal.protocol.study_names import get_selected_study

if TYPE_CHECKING:
    from fedcausal.api.population_endpoints import PopulationStatus
    from fedcausal.client import Client

population_app = typer.Typer(help="Define the patients that a search covers.", no_args_is_help=True)


@population_app.command("define")
def define_population(
    name: str,
    where: Annotated[str, typer.Option(help=WHERE_HELP)],
    credential: CredentialOption = None,
    as_json: JsonOption = False,
) -> None:
    """Define a population. That costs nothing, and its definition never changes."""
    status = _create_client(credential).define_population(name, where)
    if as_json:
        return print_json(status)
    print_line(f"Defined population {status.population.format_title()}")
    options = f"--population {name}" + (f" --study {study}" if (study := get_selected_study()) else "")
    print_line(f"Each steward approves it with `fedcausal site approve SITE {options}`.")


@population_app.command("list")
def list_populations(credential: CredentialOption = None, as_json: JsonOption = False) -> None:
    """List the populations, and how many sites would take part in each."""
    statuses = _create_client(credential).list_populations()
    if as_json:
        return print_json(statuses)
    rows = [(item.population.name, item.where, _count_sites(item), item.defined_by) for item in statuses]
    print_table(("Population", "Definition", "Sites", "By"), rows)


@population_app.command("show")
def show_population(name: str, credential: CredentialOption = None, as_json: JsonOption = False) -> None:
    """Show a population, with each site's approval, price and noisy record count."""
    status = _create_client(credential).get_population(name)
    if as_json:
        return print_json(status)
    print_line(f"Population {status.population.format_title()}", style="bold")
    print_line(f"Defined {format_time(status.defined_at)} by {status.defined_by}")
    rows = [
        (
            site.name,
            "" if site.rho is None else f"{site.rho:.4f}",
            "" if site.noisy_record_count is None else f"{site.noisy_record_count:,}",
            site.detail or "approved",
        )
        for site in status.sites
    ]
    print_table(("Site", "Rho", "Records (noisy)", "State"), rows)


def _count_sites(status: "PopulationStatus") -> str:
    return f"{sum(not site.detail for site in status.sites)} of {len(status.sites)}"


def _create_client(credential: Path | None) -> "Client":
    from fedcausal.client import Client

    return Client(credential)
