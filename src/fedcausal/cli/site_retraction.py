"""`fedcausal site retract`."""

from typing import TYPE_CHECKING, Annotated

import typer

from fedcausal.cli import site_output, site_recovery
from fedcausal.cli.analyst_output import print_line, print_warning
from fedcausal.cli.site_recovery import COORDINATOR_TIMEOUT, SiteArgument, YesOption
from fedcausal.protocol.errors import FedcausalError, InputError, UnavailableError

if TYPE_CHECKING:
    from fedcausal.site.lifecycle.history import History
    from fedcausal.site.lifecycle.state import CohortEntry
    from fedcausal.site.storage.directory import SiteDirectory


def retract_export(
    site_directory: SiteArgument,
    export: Annotated[
        str | None,
        typer.Argument(help="The path or id of an export or addition. By default the newest full export."),
    ] = None,
    yes: YesOption = False,
) -> None:
    """Take a wrong export or addition out of all new graphs at once. The service need not run.

    It covers every study, unless --study names a further one.
    """
    from fedcausal.site.lifecycle.retraction_targets import find_target, list_copies
    from fedcausal.site.storage.directory import SiteDirectory

    directory = SiteDirectory(site_directory)
    site_recovery.catch_up_history(directory)
    histories = {item: item.read_history() for item in site_recovery.catch_up_studies(directory)}
    configs = {item: history.config for item, history in histories.items()}
    target = find_target(configs, export)
    copies = list_copies(configs, target, export not in (None, target.entry.directory_name))
    if target.is_retracted:
        print_line(f"Already retracted: {site_output.describe_cohort(target.entry)}")
    for item, entries in copies.items():
        if len(histories) > 1:
            print_line(f"Study {item.study_name}:")
        for entry in entries:
            site_output.print_retraction(configs[item], entry)
    if copies and not yes:
        typer.confirm("Retract it?", abort=True)
    changed = [item for item, entries in copies.items() if _commit_retraction(item, entries, histories[item])]
    try:
        _deliver_retraction(directory, list(histories), changed)
    except FedcausalError as error:
        raise type(error)(
            "the site releases no further answer of these records, but new graphs may use those that the "
            "coordinator holds until `fedcausal site serve` has reached it, or you repeat this command with "
            f"{export or target.entry.directory_name}. Cause: {error}"
        ) from error
    print_line("Retracted. No new graph uses these records. Published graphs and their charges remain.")
    for item in histories:
        _warn_about_same_path(item, target.entry)
    if directory.read_config().newest_snapshot is None:
        print_line(f"Next: fedcausal site snapshot {site_directory} DATA")


def _commit_retraction(directory: "SiteDirectory", entries: list["CohortEntry"], expected: "History") -> bool:
    """Return whether the offer changes."""
    from fedcausal.site.lifecycle.commands import Retract
    from fedcausal.site.storage.cohort_files import delete_unlisted_cohorts

    first_name, *copy_names = (entry.directory_name for entry in entries)
    if not directory.commit_command(Retract(first_name, copy_names), expected):
        raise InputError(f"another command has changed {directory.config_path} meanwhile; repeat this one")
    site_recovery.publish_history(directory)
    delete_unlisted_cohorts(directory)
    earlier, current = (
        [export and export.list_valid_cohorts() for export in (config.export, config.previous_export)]
        for config in (expected.config, directory.read_config())
    )
    return earlier != current


def _deliver_retraction(
    directory: "SiteDirectory", searched: list["SiteDirectory"], changed: list["SiteDirectory"]
) -> None:
    """Also a study without a change is checked, since an earlier command may not have been delivered."""
    from fedcausal.site.lifecycle.delivery import deliver_restrictions
    from fedcausal.site.lifecycle.studies import fetch_bound_studies

    studies = fetch_bound_studies(directory, COORDINATOR_TIMEOUT)
    deliver_restrictions({item: item in changed for item in studies}, COORDINATOR_TIMEOUT, is_retraction=True)
    for item in set(studies).difference(searched):
        raise UnavailableError(f"the records of study {item.study_name!r} were not known yet")


def _warn_about_same_path(directory: "SiteDirectory", retracted: "CohortEntry") -> None:
    for snapshot in directory.read_config().list_valid_snapshots() if retracted.export_path else ():
        if (entry := snapshot.cohorts[0]).export_path == retracted.export_path:
            print_warning(
                f"study {directory.study_name} keeps another export of that path, "
                f"{site_output.describe_cohort(entry)}. If it is wrong too, retract {entry.directory_name}"
            )
