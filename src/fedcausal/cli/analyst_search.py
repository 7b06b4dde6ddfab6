"""`fedcausal search`: submit, follow, cancel and schedule searches."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedcausal.cli.analyst_options import (
    ChangeOfficialOption,
    CredentialOption,
    JsonOption,
    create_output_directory,
    with_search_settings,
)
from fedcausal.cli.analyst_output import format_time, print_json, print_line, print_table, print_warning
from fedcausal.cli.analyst_progress import ProgressDisplay, describe_progress
from fedcausal.protocol.errors import InputError, NotFoundError, UnavailableError

if TYPE_CHECKING:
    from fedcausal.api.endpoints import SearchEstimate, SearchState, SearchStatus
    from fedcausal.client import Client
    from fedcausal.protocol.settings import SearchSettings

search_app = typer.Typer(help="Submit, follow, cancel and schedule searches.", no_args_is_help=True)


@search_app.command("submit")
@with_search_settings
def submit_search(
    settings: "SearchSettings",
    credential: CredentialOption = None,
    search_id: Annotated[
        str | None, typer.Option("--id", help="The search's id. Repeating the command is then safe.")
    ] = None,
    name: Annotated[str, typer.Option(help="A description that lists of searches show.")] = "",
    changes_official: ChangeOfficialOption = False,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only show the most that it can cost, and each site's budget.")
    ] = False,
    wait: Annotated[bool, typer.Option(help="Show progress until the graph is published.")] = True,
    output_directory: Annotated[
        Path | None,
        typer.Option("--output", "-o", help="Write graph.json, report.html and evidence.zip here."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Submit a search. It runs on the cluster, so Ctrl-C stops only the waiting."""
    if output_directory and not wait:
        raise InputError("--output needs the published graph, so it cannot be combined with --no-wait")
    client = _create_client(credential)
    if output_directory and not is_dry_run:
        create_output_directory(output_directory)
    estimate = client.estimate_search(settings, changes_official)
    if is_dry_run:
        return _print_estimate(estimate, as_json)
    print_line(" ".join(estimate.summary), stderr=True)
    status = client.submit_search(settings, search_id, name, changes_official)
    if settings.kind != status.settings.kind and not settings.population:
        print_warning(
            "this search differs from the official graph, and will not replace it without --change-official"
        )
    if wait:
        print_line(f"Submitted search {status.search_id}", stderr=True)
        status = _wait_for_search(client, status.search_id)
    if output_directory:
        with ProgressDisplay() as display:
            client.download_results(status.search_id, output_directory, on_progress=display.show_step)
    _print_status(status, as_json)


@search_app.command("status")
def show_status(
    search_id: Annotated[str | None, typer.Argument(help="The default is the newest search.")] = None,
    credential: CredentialOption = None,
    wait: Annotated[bool, typer.Option("--wait", help="Show progress until the search ends.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Show a search's state, progress and excluded sites."""
    client = _create_client(credential)
    statuses = [client.get_search(search_id)] if search_id else client.list_searches(limit=1)
    if not statuses:
        raise NotFoundError("no search has been submitted")
    _print_status(_wait_for_search(client, statuses[0].search_id) if wait else statuses[0], as_json)


@search_app.command("list")
def list_searches(
    credential: CredentialOption = None,
    limit: Annotated[int, typer.Option(min=1, help="The number of searches to list.")] = 20,
    offset: Annotated[int, typer.Option(min=0, help="Skip this many of the newest.")] = 0,
    lists_all: Annotated[bool, typer.Option("--all", help="Ignore --limit.")] = False,
    is_published: Annotated[
        bool, typer.Option("--published", help="List only searches with a graph.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """List searches, newest first."""
    from fedcausal.client import Client

    state: SearchState | None = "published" if is_published else None
    arguments = None if lists_all else limit + 1, offset, state
    try:
        # Asks each replica once.
        statuses = Client(credential, retry_timeout=0).list_searches(*arguments)
    except UnavailableError:
        warning = (
            "no replica had a quorum, so this list has only the last official search, and may be out of date"
        )
        statuses = Client(credential).list_searches(
            *arguments, allow_stale=True, on_stale=lambda: print_warning(warning)
        )
    if not lists_all and len(statuses) > limit:
        statuses.pop()
        print_line(f"There are more: pass --offset {offset + limit}, or --all", style="dim", stderr=True)
    if as_json:
        return print_json(statuses)
    rows = [
        (
            s.search_id,
            s.name,
            _describe_state(s),
            _describe_kind(s),
            format_time(s.submitted_at),
            s.submitted_by,
        )
        for s in statuses
    ]
    print_table(("Search", "Name", "State", "Kind", "Submitted", "By"), rows)


@search_app.command("cancel")
def cancel_search(search_id: str, credential: CredentialOption = None, as_json: JsonOption = False) -> None:
    """Cancel a search that you submitted. The last published graph stays."""
    status = _create_client(credential).cancel_search(search_id)
    if status.is_too_late:
        raise InputError(f"search {search_id} cannot be cancelled: it has already ended as {status.state}")
    _print_status(status, as_json)


@search_app.command("schedule")
@with_search_settings
def set_schedule(
    settings: "SearchSettings",
    name: str,
    utc_time: Annotated[str, typer.Option("--at", help="The time of day in UTC, as HH:MM.")] = "02:00",
    changes_official: ChangeOfficialOption = False,
    credential: CredentialOption = None,
) -> None:
    """Run a search every day. The same name replaces the schedule."""
    _create_client(credential).set_schedule(name, utc_time, settings, changes_official)
    print_line(f"Search {name}-YYYY-MM-DD will run every day at {utc_time} UTC")


@search_app.command("schedules")
def list_schedules(credential: CredentialOption = None, as_json: JsonOption = False) -> None:
    """List the daily searches."""
    schedules = _create_client(credential).list_schedules()
    if as_json:
        return print_json(schedules)
    rows = [(name, s.utc_time, s.settings.algorithm, s.settings.kind) for name, s in schedules.items()]
    print_table(("Schedule", "UTC time", "Algorithm", "Kind"), rows)


@search_app.command("unschedule")
def delete_schedule(name: str, credential: CredentialOption = None) -> None:
    """Delete a daily search."""
    client = _create_client(credential)
    if name not in (names := client.list_schedules()):
        raise NotFoundError(f"schedule {name!r} does not exist; the schedules are {sorted(names)}")
    client.delete_schedule(name)
    print_line(f"Deleted schedule {name}")


@search_app.command("official")
def list_official_settings(credential: CredentialOption = None, as_json: JsonOption = False) -> None:
    """List the changes of the official settings. With --json, print the current ones for --settings."""
    import msgspec

    changes = _create_client(credential).list_official_settings()
    if not changes:
        raise NotFoundError("there are no official settings yet; the first official search sets them")
    if as_json:
        return print_json(changes[0].settings)
    rows = [
        (format_time(change.changed_at), change.changed_by, msgspec.json.encode(change.settings).decode())
        for change in changes
    ]
    print_table(("Since", "By", "Settings"), rows)


@search_app.command("sites")
def list_sites(credential: CredentialOption = None, as_json: JsonOption = False) -> None:
    """List the sites with their state and privacy budget."""
    sites = _create_client(credential).list_sites()
    if as_json:
        return print_json(sites)
    rows = [
        (
            site.name,
            site.state,
            "" if site.noisy_record_count is None else f"{site.noisy_record_count:,}",
            "" if site.lifetime_rho is None else f"{site.spent_rho:.4f} of {site.lifetime_rho:g}",
        )
        for site in sites
    ]
    print_table(("Site", "State", "Records (noisy)", "Budget spent (rho)"), rows)


def _create_client(credential: Path | None) -> "Client":
    from fedcausal.client import Client

    return Client(credential)


def _wait_for_search(client: "Client", search_id: str) -> "SearchStatus":
    try:
        with ProgressDisplay() as display:
            return client.wait_for_search(search_id, display.show_status, on_outage=display.show_outage)
    except KeyboardInterrupt:
        print_line(f"The search continues. To stop it: fedcausal search cancel {search_id}", stderr=True)
        raise


def _describe_state(status: "SearchStatus") -> str:
    return f"cancelled by {status.cancelled_by}" if status.cancelled_by else status.state


def _describe_kind(status: "SearchStatus") -> str:
    if status.settings.population:
        return f"{status.settings.kind}, population {status.settings.population}"
    return "official, latest" if status.is_official else status.settings.kind


def _print_estimate(estimate: "SearchEstimate", as_json: bool) -> None:
    if as_json:
        return print_json(estimate)
    rows = [
        (
            site.name,
            f"{site.planned_rho:.4f}",
            f"{site.lifetime.remaining_rho:.4f} of {site.lifetime.total_rho:.3g}",
        )
        for site in estimate.sites
    ]
    print_table(("Site", "Most rho", "Lifetime left"), rows)
    print_line(" ".join(estimate.summary))


def _print_status(status: "SearchStatus", as_json: bool) -> None:
    if as_json:
        return print_json(status)
    print_line(f"Search {status.search_id}: {_describe_state(status)}", style="bold")
    if status.name:
        print_line(f"Name: {status.name}")
    print_line(
        f"Submitted {format_time(status.submitted_at)} by {status.submitted_by} ({_describe_kind(status)})"
    )
    if status.finished_at:
        print_line(f"Ended after {status.finished_at - status.submitted_at:.1f} s")
    if status.state in ("running", "paused"):
        print_line(f"Progress: {describe_progress(status.progress)}")
    if status.roster_version:
        print_line(f"Roster {status.roster_version}, {len(status.sites)} sites")
    for site in status.excluded_sites:
        print_line(f"Excluded: {site.name} ({site.reason}) {site.detail}")
    if cause := status.pause_reason or status.error:
        print_line(f"Cause: {cause}", style="yellow")
