"""The steward's recovery commands, and the steps with which every other command first catches up."""

from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedcausal.cli import site_output
from fedcausal.cli.analyst_output import print_line, print_warning
from fedcausal.protocol.errors import FedcausalError, InputError

if TYPE_CHECKING:
    from fedcausal.site.lifecycle.state import SiteConfig
    from fedcausal.site.storage.directory import SiteDirectory

SiteArgument = Annotated[
    Path, typer.Argument(metavar="SITE_DIRECTORY", help="Holds the site's keys and state.")
]
MappingOption = Annotated[
    Path | None, typer.Option("--mapping", help="A mapping file. By default NAME.mapping.toml beside DATA.")
]
YesOption = Annotated[bool, typer.Option("--yes", "-y", help="Do not ask for confirmation.")]

# In seconds, for a command that fails without the coordinator, and for a step that only warns.
COORDINATOR_TIMEOUT = 30.0
OPTIONAL_STEP_TIMEOUT = 2.0
_LEDGER_TIMEOUT = 10.0


def recover_site(
    site_directory: SiteArgument,
    exports: Annotated[
        list[Path] | None,
        typer.Argument(metavar="[EXPORT]...", help="Exports that have moved."),
    ] = None,
    mapping: MappingOption = None,
    invitation: Annotated[
        Path | None, typer.Option(help="After a disk loss: the site's invitation file.")
    ] = None,
    secret: Annotated[Path | None, typer.Option(help="After a disk loss: the backup of the secret.")] = None,
    checkpoint: Annotated[Path | None, typer.Option(help="After a disk loss: the checkpoint file.")] = None,
    yes: YesOption = False,
) -> None:
    """Catch up after a disk loss or a restored backup, and freeze missing records again at no charge."""
    from fedcausal.ingest.mapping.mapping_file import get_mapping_path
    from fedcausal.site.lifecycle.cohort_recovery import (
        ExportLocation,
        list_lost_retractions,
        recover_cohorts,
    )
    from fedcausal.site.lifecycle.enrolment import enrol_site
    from fedcausal.site.lifecycle.spending_confirmation import review_spending
    from fedcausal.site.storage.directory import SiteDirectory, read_secret
    from fedcausal.transport.connection import read_credential

    def locate_export(path: Path) -> ExportLocation:
        return ExportLocation(path, mapping or next(filter(Path.exists, [get_mapping_path(path)]), None))

    directory = SiteDirectory(site_directory)
    if directory.is_further_study and (invitation or secret or checkpoint):
        raise InputError("--invitation, --secret and --checkpoint recover the whole site; omit --study")
    if invitation or secret or checkpoint or not directory.config_path.exists():
        credential_path = invitation or directory.credential_path
        has_secret = secret or directory.secret_path.exists() or directory.detached_secret_path.exists()
        if not (invitation or credential_path.exists()) or not has_secret:
            raise InputError(
                f"{site_directory} lacks its credential or secret; pass --invitation and --secret"
            )
        enrol_site(
            site_directory,
            read_credential(credential_path),
            read_secret(secret) if secret else None,
            checkpoint,
        )
    review = review_spending(directory.site, COORDINATOR_TIMEOUT)
    if directory.is_further_study:
        catch_up_history(directory)
    config = directory.read_config()
    if not (config.newest_snapshot or config.has_conflict or config.retractions):
        raise InputError(
            "neither a checkpoint nor the coordinator has a snapshot of this site under this secret. If "
            "there was one, check --secret and --checkpoint, and compare "
            "`fedcausal site ledger` with your records. Otherwise run `fedcausal site snapshot`"
        )
    site_output.print_decisions(directory.read_history())
    result = recover_cohorts(directory, list(map(locate_export, exports or ())), is_attended=True)
    print_line(f"Cohorts recovered: {result.recovered_count}. Still missing: {len(result.lost)}.")
    if result.lost:
        for failure in result.failures:
            print_warning(failure)
        raise InputError(
            f"these exports are needed: {', '.join(map(site_output.describe_cohort, result.lost))}. Repeat "
            "this command with their present paths. If one is gone, run `fedcausal site snapshot` with an "
            "export of all patients"
        )
    _discard_conflicting_snapshot(directory, yes)
    if directory.read_config().has_approval_conflict:
        raise InputError(
            "two copies of the site got different approvals. The one above has the stricter value of each "
            f"option; confirm or change it with `fedcausal site approve {site_directory}`"
        )
    if lost := list_lost_retractions(directory, directory.read_config()):
        raise InputError(
            "the site can serve, but `snapshot --add` needs the identifiers of these retracted additions: "
            f"{', '.join(map(site_output.describe_cohort, lost))}. Repeat this command with their present "
            "paths. If one is gone, run `fedcausal site snapshot` with an export of all patients"
        )
    if review.causes:
        raise InputError(f"{review.causes[0]}. Run `fedcausal site confirm-spending {directory.site.path}`")
    if directory.read_config().newest_snapshot is None:
        print_line(f"The last export was retracted. Next: fedcausal site snapshot {site_directory} DATA")
    print_line(f"The site is up to date. Unless it is running: fedcausal site serve {directory.site.path}")


def _discard_conflicting_snapshot(directory: "SiteDirectory", is_confirmed: bool) -> None:
    from fedcausal.site.lifecycle.commands import DiscardConflictingSnapshot
    from fedcausal.site.storage.cohort_files import change_cohorts

    history = directory.read_history()
    config = history.config
    if config.conflicting_snapshot is None:
        return
    kept_names = {entry.directory_name for snapshot in config.list_snapshots() for entry in snapshot.cohorts}
    print_line("An outdated copy of the site has these records, which the snapshot above does not list:")
    for entry in config.conflicting_snapshot.cohorts:
        if entry.directory_name not in kept_names:
            print_line(f"  {site_output.describe_cohort(entry)}")
    for entry in config.newest_snapshot.cohorts if config.newest_snapshot else ():
        if entry.content_digest not in {item.content_digest for item in config.conflicting_snapshot.cohorts}:
            print_line(f"The snapshot above has, and that copy lacks: {site_output.describe_cohort(entry)}")
    print_line("Once they are discarded, repeat `snapshot` or `snapshot --add` for those that should count.")
    if not is_confirmed:
        typer.confirm("Discard them, and serve the snapshot above?", abort=True)
    with change_cohorts(directory):
        if not directory.commit_command(DiscardConflictingSnapshot(), expected=history):
            raise InputError(
                f"another command has changed {directory.config_path} meanwhile; repeat this one"
            )
    publish_history(directory)


def confirm_spending(
    site_directory: SiteArgument,
    missing_rho: Annotated[
        float | None,
        typer.Option(
            min=0,
            help="Lower the lifetime budget by this. By default, what a checkpoint shows to be lost.",
        ),
    ] = None,
    yes: YesOption = False,
) -> None:
    """Let a site that cannot prove its spending charge again, as after a restore of the cluster."""
    from fedcausal.site.lifecycle import spending_confirmation
    from fedcausal.site.storage.directory import SiteDirectory

    directory = SiteDirectory(site_directory).site
    review = spending_confirmation.review_spending(directory, COORDINATOR_TIMEOUT)
    if not (review.causes or missing_rho):
        return print_line(
            f"The site can prove its spending of rho {review.spent_rho:.4g}. Nothing has changed."
        )
    for cause in review.causes:
        print_warning(cause)
    site_output.print_decisions(directory.read_history())
    deducted_rho = review.missing_rho if missing_rho is None else missing_rho
    print_line(f"Spent, by {review.entry_count} ledger entries: rho {review.spent_rho:.4g}")
    if deducted_rho is None:
        raise InputError(
            "the cost of the lost entries is unknown; pass the most that it can be as --missing-rho"
        )
    print_line(f"Missing from the ledger, and deducted from the lifetime budget: rho {deducted_rho:.4g}")
    if not yes:
        typer.confirm("Are these your latest decisions, and is no further charge missing?", abort=True)
    spending_confirmation.confirm_spending(directory, deducted_rho, COORDINATOR_TIMEOUT)
    print_line(f"Confirmed. Unless the site is running: fedcausal site serve {site_directory}")


def catch_up_history(directory: "SiteDirectory") -> bool:
    """Precedes a command, so that it continues from the latest decisions. Return whether some were absent."""
    from fedcausal.site.service.replicated_history import synchronize_history

    earlier = directory.read_history()
    try:
        synchronize_history(directory, OPTIONAL_STEP_TIMEOUT)
    except FedcausalError as error:
        print_warning(f"cannot check whether the coordinator has later commands than this directory: {error}")
    if was_behind := directory.read_history().has_decision_since(earlier):
        print_warning("the directory lacked earlier commands of this site, and has caught up with them")
    return was_behind


def catch_up_studies(directory: "SiteDirectory") -> list["SiteDirectory"]:
    """Precedes a command that binds every study. Return `directory`, and the further studies within it."""
    from fedcausal.site.lifecycle.studies import (
        fetch_bound_studies,
        list_known_study_names,
        prepare_study_directory,
    )

    # The delivery of the command asks again, and reports the failure.
    with suppress(FedcausalError):
        for study in fetch_bound_studies(directory, OPTIONAL_STEP_TIMEOUT)[1:]:
            catch_up_history(study)
    studies = list(map(directory.select_study, list_known_study_names(directory)))
    for study in studies:
        prepare_study_directory(study)
    return [directory, *studies]


def catch_up_cohorts(directory: "SiteDirectory") -> None:
    """Precedes a command that compares an export with the frozen records."""
    from fedcausal.site.lifecycle.cohort_recovery import recover_cohorts

    snapshots = directory.read_config().list_valid_snapshots()
    if any(directory.list_missing_cohorts(snapshot.cohorts) for snapshot in snapshots):
        print_line(
            f"Missing cohorts recovered from their exports: {recover_cohorts(directory).recovered_count}."
        )


def publish_history(directory: "SiteDirectory") -> None:
    """Follows a command, so that no restore of the directory can undo it."""
    from fedcausal.site.service.replicated_history import synchronize_history

    try:
        synchronize_history(directory, OPTIONAL_STEP_TIMEOUT)
    except (FedcausalError, OSError) as error:
        print_warning(f"the coordinator has no copy of this command until the service connects: {error}")


def confirm_delivery(directory: "SiteDirectory") -> bool:
    """Return whether the next search sees the command's change, which is saved in any case."""
    from fedcausal.site.lifecycle.delivery import wait_for_delivery

    try:
        return wait_for_delivery(directory, OPTIONAL_STEP_TIMEOUT)
    except FedcausalError as error:
        print_warning(f"the coordinator has not confirmed the change, so a search may omit it: {error}")
        return False


def catch_up_ledger(directory: "SiteDirectory", *, should_wait: bool = False) -> None:
    """Precedes a forecast. The command itself does not depend on the ledger."""
    from fedcausal.site.service.replicated_ledger import fetch_lost_ledger

    try:
        fetch_lost_ledger(directory, _LEDGER_TIMEOUT if should_wait else OPTIONAL_STEP_TIMEOUT)
    except (FedcausalError, OSError) as error:
        print_warning(f"more rho may be spent than is shown, because the ledger is incomplete: {error}")


def warn_about_recovery(directory: "SiteDirectory", config: "SiteConfig | None" = None) -> bool:
    """Warn, and return True, if the site releases nothing until it is recovered."""
    config = config or directory.read_config()
    if missing := directory.list_missing_cohorts(config.list_required_entries()):
        cause = f"these cohorts are missing: {', '.join(map(site_output.describe_cohort, missing))}"
    elif config.has_conflict:
        cause = "two copies of its directory got conflicting commands"
    else:
        return False
    print_warning(
        f"the command is saved, but the site releases nothing until `fedcausal site recover`, because {cause}"
    )
    return True
