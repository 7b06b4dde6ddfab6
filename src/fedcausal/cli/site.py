"""The data steward's commands."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from fedcausal.cli import site_output, site_recovery
from fedcausal.cli.analyst_options import JsonOption, split_names
from fedcausal.cli.analyst_output import print_json, print_line, print_warning
from fedcausal.cli.site_recovery import MappingOption, SiteArgument, YesOption
from fedcausal.protocol.errors import FedcausalError, InputError

if TYPE_CHECKING:
    from fedcausal.ingest.sources.source import MappedSource
    from fedcausal.protocol.dictionary import Dictionary
    from fedcausal.site.lifecycle.state import Approval, SiteConfig, Snapshot
    from fedcausal.site.storage.directory import SiteDirectory

site_app = typer.Typer(
    help="Run a site: enrol, freeze data, approve the study and serve.", no_args_is_help=True
)

DictionaryOption = Annotated[
    Path | None, typer.Option("--dictionary", help="A variables.csv to use in place of the coordinator's.")
]
_DATA_HELP = "A Parquet, CSV, SAS or Stata file, or a directory of parts."
_LEDGER_TIMEOUT = 10.0
# For a command that has taken effect, and succeeds without the coordinator.
_OUTPUT_LEDGER_TIMEOUT = 2.0


@site_app.command("enrol")
def enrol_site(
    site_directory: SiteArgument,
    invitation: Annotated[Path, typer.Argument(help="The invitation file from the consortium's operator.")],
    secret: Annotated[Path | None, typer.Option(help="Restore this backup of the site's secret.")] = None,
    checkpoint: Annotated[
        Path | None, typer.Option(help="Keep the ledger checkpoint in this file, on another disk.")
    ] = None,
    assume_ledger_complete: Annotated[
        bool,
        typer.Option(
            "--assume-ledger-complete",
            help="Also run `site confirm-spending --missing-rho 0 --yes`.",
        ),
    ] = False,
    move_cluster: Annotated[
        bool,
        typer.Option(
            "--move-cluster", help="Accept the invitation of another cluster, which gets the ledger."
        ),
    ] = False,
) -> None:
    """Create a site directory, or install a new invitation in an existing one."""
    from fedcausal.site.lifecycle import enrolment
    from fedcausal.site.lifecycle.spending_confirmation import confirm_spending
    from fedcausal.site.storage.directory import SiteDirectory, read_secret
    from fedcausal.transport.connection import read_credential

    credential, directory = read_credential(invitation), SiteDirectory(site_directory)
    is_new = not directory.config_path.exists()
    if move_cluster and not is_new:
        # Only the previous cluster can show that the directory is from a backup.
        site_recovery.catch_up_history(directory)
        _fetch_ledger(directory, _OUTPUT_LEDGER_TIMEOUT)
    enrolment.enrol_site(
        site_directory,
        credential,
        read_secret(secret) if secret else None,
        checkpoint,
        may_move_cluster=move_cluster,
    )
    print_line(f"Enrolled {credential.name} in {site_directory}.")
    if assume_ledger_complete:
        confirm_spending(directory, 0.0, site_recovery.COORDINATOR_TIMEOUT)
    if is_new and not secret:
        print_line(f"Back up {directory.secret_path}. Protect it like the records: it can remove the noise.")
    if is_new and secret:
        print_line("Earlier spending still counts. `fedcausal site ledger` shows it.")
    if is_new and not checkpoint:
        print_line("To prove the spending after a disk loss, enrol with --checkpoint on another disk.")
    config = directory.read_config()
    if config.snapshot is None:
        if secret:
            print_line(f"If the site has had a snapshot before: fedcausal site recover {site_directory}")
        print_line(f"Next: fedcausal site snapshot {site_directory} DATA")
    elif config.has_conflict or directory.list_missing_cohorts(config.snapshot):
        print_line(f"Next: fedcausal site recover {site_directory}")
    elif (move_cluster and config.is_withdrawn) or not (config.approval or config.is_withdrawn):
        print_line(f"Next: fedcausal site approve {site_directory}")


@site_app.command("check")
def check_data(
    site_directory: SiteArgument,
    data: Annotated[Path | None, typer.Argument(help=f"{_DATA_HELP} By default the newest cohort.")] = None,
    mapping: MappingOption = None,
    dictionary_path: DictionaryOption = None,
    as_json: JsonOption = False,
) -> None:
    """Validate data, and preview what a search would release and cost. Nothing is sent or charged."""
    from fedcausal.site.lifecycle.state import Approval
    from fedcausal.site.publication.preview import preview_cohort, preview_source
    from fedcausal.site.storage.directory import SiteDirectory

    directory = SiteDirectory(site_directory)
    approval = directory.read_config().approval
    ignored_columns: tuple[str, ...] = ()
    if data is None:
        snapshot = directory.read_newest_snapshot()
        table = directory.open_cohort(snapshot.cohorts[-1])
        preview = preview_cohort(table, snapshot.dictionary, approval or Approval(table.variable_names))
    else:
        dictionary = _load_dictionary(site_directory, dictionary_path)
        source, _ = _open_source(directory, data, dictionary, mapping)
        preview = preview_source(directory, source, dictionary, approval or Approval(source.variable_names))
        ignored_columns = source.ignored_columns
    if as_json:
        print_json(preview)
    else:
        site_output.print_preview(preview, ignored_columns)


@site_app.command("snapshot")
def freeze_data(
    site_directory: SiteArgument,
    data: Annotated[Path, typer.Argument(help=_DATA_HELP)],
    mapping: MappingOption = None,
    dictionary_path: DictionaryOption = None,
    add: Annotated[
        bool, typer.Option("--add", help="Add new patients to the snapshot. Needs patient_id.")
    ] = False,
    has_one_row_per_patient: Annotated[
        bool,
        typer.Option(
            "--one-row-per-patient", help="Without patient_id: you vouch that no patient has two rows."
        ),
    ] = False,
    # It has no effect. A nightly job that passes it gets the upgrade step if it lacks identifiers.
    assume_disjoint: Annotated[bool, typer.Option("--assume-disjoint", hidden=True)] = False,
    may_shrink: Annotated[
        bool,
        typer.Option(
            "--replace",
            help="Delete all earlier records, even for under half as many, or for the same export.",
        ),
    ] = False,
    allows_absent_variables: Annotated[
        bool,
        typer.Option(
            "--allow-absent-variables",
            help="You vouch that no ignored column holds a variable that the snapshot has and DATA lacks.",
        ),
    ] = False,
) -> None:
    """Freeze the records that searches read. Without --add, they replace the previous snapshot.

    It needs patient_id in the mapping file, or --one-row-per-patient.
    """
    from fedcausal.site.lifecycle import snapshots
    from fedcausal.site.storage.directory import SiteDirectory

    directory = SiteDirectory(site_directory)
    if add and (dictionary_path or may_shrink):
        raise InputError(
            "--add keeps the snapshot and its dictionary, so it takes no --dictionary or --replace"
        )
    site_recovery.catch_up_history(directory)
    if not may_shrink:
        site_recovery.catch_up_cohorts(directory)
    dictionary = (
        directory.read_newest_snapshot().dictionary
        if add
        else _load_dictionary(site_directory, dictionary_path)
    )
    source, mapping = _open_source(directory, data, dictionary, mapping)
    if not (source.has_identifiers or has_one_row_per_patient or add):
        raise InputError(
            "the privacy guarantee needs one row for each patient. Name the column that identifies patients "
            'in the mapping file, as in patient_id = "mrn", or pass --one-row-per-patient if there is none'
        )
    if not allows_absent_variables:
        snapshots.check_renamed_columns(directory, source)
    if add:
        if not snapshots.add_cohort(site_directory, source, mapping_path=mapping, is_trial=False):
            print_line("The snapshot already lists these records, so they are not added twice.")
    else:
        snapshots.take_snapshot(
            site_directory, source, dictionary, mapping_path=mapping, may_shrink=may_shrink, is_trial=False
        )
    site_recovery.publish_history(directory)
    if site_recovery.warn_about_recovery(directory):
        return
    _print_snapshot(directory)
    if directory.read_config().approval and _confirm_delivery(directory):
        print_line("The coordinator has confirmed the site's offer.")


@site_app.command("approve")
def approve_study(
    site_directory: SiteArgument,
    variables: Annotated[
        list[str] | None, typer.Option(help="The variables to release, separated by commas, or 'all'.")
    ] = None,
    exclude: Annotated[
        list[str] | None, typer.Option(help="Variables to withhold, separated by commas.")
    ] = None,
    lifetime_rho: Annotated[float | None, typer.Option(help="The most any patient is ever charged.")] = None,
    search_rho: Annotated[
        float | None, typer.Option(help="The planned cost of searching a snapshot.")
    ] = None,
    exploratory_fraction: Annotated[
        float | None, typer.Option(help="The share of the budget that exploratory searches may use.")
    ] = None,
    planned_refreshes: Annotated[
        int | None, typer.Option(help="The number of refreshes whose budget no search may use.")
    ] = None,
    min_record_count: Annotated[int | None, typer.Option(help="The fewest records behind a summary.")] = None,
    evidence: Annotated[
        bool | None, typer.Option("--evidence/--no-evidence", help="Allow answers in evidence bundles.")
    ] = None,
    yes: YesOption = False,
) -> None:
    """Approve the study's variables and budget. An option that is left out keeps its current value."""
    from fedcausal.site.lifecycle import enrolment
    from fedcausal.site.lifecycle.snapshots import commit_approval
    from fedcausal.site.storage.directory import SiteDirectory

    directory = SiteDirectory(site_directory)
    site_recovery.catch_up_history(directory)
    is_stated_restriction = bool(exclude or evidence is False or (variables and variables != ["all"]))
    # It reads whole exports, which must not delay a restriction.
    if not is_stated_restriction:
        site_recovery.catch_up_cohorts(directory)
    config = directory.read_config()
    needs_ledger = config.approval or config.waiting_snapshot
    is_spending_known = _fetch_ledger(directory, _LEDGER_TIMEOUT if needs_ledger else _OUTPUT_LEDGER_TIMEOUT)
    # site.json may have a restriction that the coordinator never received, or may be new.
    may_be_undelivered = is_stated_restriction and bool(
        config.approval or directory.read_local_checkpoint().digest
    )
    while True:
        current = config.approval or enrolment.get_default_approval(site_directory)
        approval = _override_fields(
            current,
            budget=_override_fields(
                current.budget,
                lifetime_rho=lifetime_rho,
                exploratory_fraction=exploratory_fraction,
                planned_refresh_count=planned_refreshes,
            ),
            noise_plan=_override_fields(
                current.noise_plan, search_rho=search_rho, min_record_count=min_record_count
            ),
            allows_evidence_bundles=evidence,
        )
        _check_search_rho(approval)
        select_variables = partial(_select_variables, directory, config, approval, variables, exclude or [])
        refresh_approval = (
            _approve_refresh(directory, config, select_variables) if is_spending_known else None
        )
        installs_waiting_snapshot = refresh_approval is not None
        approval = refresh_approval or select_variables(directory.read_snapshot())
        is_restriction = may_be_undelivered or (
            config.approval is not None
            and approval.restricts_consent(current.variable_names, current.allows_evidence_bundles)
        )
        try:
            _review_approval(directory, config, approval, installs_waiting_snapshot)
            can_serve = True
        except FedcausalError as error:
            if not (is_restriction or directory.list_missing_cohorts(directory.read_snapshot())):
                raise
            print_warning(f"the cost of this approval is unknown: {error}")
            can_serve = False
        if not yes:
            typer.confirm("Approve?", abort=True)
        if commit_approval(directory, config, approval, installs_waiting_snapshot):
            break
        was_withdrawn, config = config.is_withdrawn, directory.read_config()
        if not yes or (config.is_withdrawn and not was_withdrawn):
            raise InputError(
                f"another command has changed {directory.config_path} meanwhile, so nothing was approved; "
                "repeat the command"
            )
    site_recovery.publish_history(directory)
    if site_recovery.warn_about_recovery(directory) and not is_restriction:
        return None
    serve_command = f"`fedcausal site serve {site_directory}`"
    try:
        if is_restriction and enrolment.retract_offer(directory, _OUTPUT_LEDGER_TIMEOUT, can_serve=can_serve):
            return print_line(f"Approved. No new graph uses this site until {serve_command} has sent it.")
        if is_restriction:
            return print_line("Approved, and the coordinator has confirmed the restriction.")
    except FedcausalError as error:
        print_warning(f"the coordinator still has the earlier approval: {error}")
    if not is_restriction and _confirm_delivery(directory):
        return print_line("Approved, and the coordinator has confirmed it.")
    print_line(f"Approved. The coordinator learns of it only while {serve_command} runs.")


@site_app.command("serve")
def serve_site(
    site_directory: SiteArgument,
    threads: Annotated[
        int | None, typer.Option(min=1, help="Threads for a pass. By default all cores.")
    ] = None,
) -> None:
    """Answer the coordinator's queries until stopped. Connections are outbound only."""
    from fedcausal.runtime.cores import count_usable_cores
    from fedcausal.site.service.startup import serve_until_signal

    serve_until_signal(site_directory, threads or count_usable_cores())


@site_app.command("ledger")
def show_ledger(
    site_directory: SiteArgument,
    fingerprint: Annotated[
        bool, typer.Option("--fingerprint", help="Print only the line for `verify --trusted-keys`.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Show every charge, and the privacy budget that has been spent."""
    from fedcausal.evidence.verification.trusted_keys import TrustedKey
    from fedcausal.site.reports import (
        build_ledger_report,
        get_cluster_fingerprint,
        get_key_fingerprint,
        read_revocations,
    )
    from fedcausal.site.storage.directory import SiteDirectory

    if fingerprint:
        site_name = SiteDirectory(site_directory).read_config().site_name
        cluster = get_cluster_fingerprint(site_directory)
        key = TrustedKey(
            site_name, get_key_fingerprint(site_directory), cluster, read_revocations(site_directory)
        )
        # `print_line` would wrap the line in a terminal.
        typer.echo(key.format_line())
    elif as_json:
        print_json(build_ledger_report(site_directory))
    else:
        site_output.print_ledger(report := build_ledger_report(site_directory))
        for warning in report.warnings:
            print_warning(warning)


@site_app.command("withdraw")
def withdraw_site(site_directory: SiteArgument) -> None:
    """Stop releasing answers and leave new graphs, until the next approval. The service need not run."""
    from fedcausal.site.lifecycle import enrolment
    from fedcausal.site.storage.directory import SiteDirectory

    enrolment.withdraw_site(site_directory)
    print_line("Withdrawn, and the coordinator has confirmed it. No new graph uses this site.")
    approval = SiteDirectory(site_directory).read_config().approval
    if approval and approval.allows_evidence_bundles:
        return print_line("Published graphs and their evidence remain.")
    print_line(
        "Published graphs remain, but this site's evidence is withheld, because no approval allows it. "
        "To allow it, run `fedcausal site approve` with --evidence, and then withdraw again."
    )


site_app.command("recover")(site_recovery.recover_site)
site_app.command("confirm-spending")(site_recovery.confirm_spending)


def _confirm_delivery(directory: "SiteDirectory") -> bool:
    """Return whether the next search sees the command's change, which is saved in any case."""
    from fedcausal.site.lifecycle.enrolment import wait_for_delivery

    try:
        return wait_for_delivery(directory, _OUTPUT_LEDGER_TIMEOUT)
    except FedcausalError as error:
        print_warning(f"the coordinator has not confirmed the change, so a search may omit it: {error}")
        return False


def _fetch_ledger(directory: "SiteDirectory", timeout: float) -> bool:
    """Return whether the local ledger is complete. A steward can restrict an approval without it."""
    from fedcausal.site.service.replicated_ledger import fetch_lost_ledger

    try:
        fetch_lost_ledger(directory, timeout)
    except (FedcausalError, OSError) as error:
        print_warning(f"more rho may be spent than is shown, because the ledger is incomplete: {error}")
        return False
    return True


def _check_search_rho(approval: "Approval") -> None:
    if approval.noise_plan.search_rho > approval.budget.lifetime_rho:
        raise InputError(
            f"--search-rho {approval.noise_plan.search_rho:g} exceeds --lifetime-rho "
            f"{approval.budget.lifetime_rho:g}, so a search could spend the budget and never finish; "
            "lower --search-rho"
        )


def _approve_refresh(
    directory: "SiteDirectory", config: "SiteConfig", select_variables: Callable[["Snapshot"], "Approval"]
) -> "Approval | None":
    """Return the approval that puts the waiting snapshot into service, or None if it keeps waiting."""
    from fedcausal.ingest.errors import CorruptCohortError
    from fedcausal.site.lifecycle.snapshots import fetch_dictionary
    from fedcausal.site.reports import build_outlook

    if not (config.snapshot and (waiting := config.waiting_snapshot)):
        return None
    served_variables = config.snapshot.dictionary.variables
    try:
        if not build_outlook(directory.path, approval := select_variables(waiting), waiting).is_affordable:
            return None
        if (
            waiting.dictionary.variables == served_variables
            or fetch_dictionary(directory.path, _LEDGER_TIMEOUT).variables != served_variables
        ):
            return approval
        print_warning("the waiting refresh has another dictionary than the study; repeat its `snapshot`")
    except CorruptCohortError as error:
        site_output.warn_about_lost_refresh(error)
    except FedcausalError as error:
        print_warning(f"the waiting refresh cannot go into service: {error}")
    return None


def _review_approval(
    directory: "SiteDirectory", config: "SiteConfig", approval: "Approval", is_installed: bool
) -> None:
    """Print what `approval` means. With `is_installed`, it puts the waiting snapshot into service."""
    from fedcausal.site.lifecycle.commands import Approve
    from fedcausal.site.lifecycle.transitions import apply_command
    from fedcausal.site.reports import build_outlook

    site_output.print_approval(approval)
    waiting = config.waiting_snapshot
    snapshot = apply_command(config, Approve(approval, is_installed)).snapshot
    site_output.print_outlook(build_outlook(directory.path, approval, snapshot))
    if snapshot:
        changed_names = set(config.list_changed_variables(snapshot)) & set(approval.variable_names)
        site_output.print_names("Defined otherwise than at the last approval", sorted(changed_names))
    if waiting:
        print_line(f"The waiting refresh {'goes into service' if is_installed else 'keeps waiting'}.")


def _print_snapshot(directory: "SiteDirectory") -> None:
    from fedcausal.ingest.errors import CorruptCohortError
    from fedcausal.site.lifecycle.state import Approval
    from fedcausal.site.publication.preview import passes_count_gate
    from fedcausal.site.reports import build_outlook, build_release_plan

    snapshot, config = directory.read_newest_snapshot(), directory.read_config()
    try:
        table, approval = list(map(directory.open_cohort, snapshot.cohorts))[-1], config.approval
    except CorruptCohortError as error:
        return site_output.warn_about_lost_refresh(error)
    is_spending_known = approval is None or _fetch_ledger(directory, _OUTPUT_LEDGER_TIMEOUT)
    if config.waiting_snapshot and approval:
        print_line(f"Frozen, but NOT IN SERVICE: {table.row_count:,} records.")
        return site_output.warn_about_waiting_refresh(build_outlook(directory.path, approval, snapshot))
    if config.waiting_snapshot:
        print_line("A refresh is waiting. It goes into service at an approval whose budget covers it.")
    print_line(
        f"Cohorts in the snapshot: {len(snapshot.cohorts)}. "
        f"The newest has {table.row_count:,} records of {len(table.variable_names)} variables."
    )
    if snapshot.cohorts[1:]:
        planned_approval = approval or Approval(table.variable_names)
        site_output.print_release_plan(build_release_plan(directory.path, planned_approval, snapshot))
    elif not (passes_count_gate(table, snapshot.dictionary, approval or Approval(table.variable_names))):
        print_warning(site_output.TOO_FEW_RECORDS_WARNING)
    if approval is None:
        print_line(f"Next: fedcausal site approve {directory.path}")
    else:
        site_output.print_names(
            "Not approved", sorted(set(table.variable_names) - set(approval.variable_names))
        )
        outlook = build_outlook(directory.path, approval)
        if is_spending_known or not outlook.is_affordable:
            site_output.print_outlook(outlook)
        if changed_names := config.list_changed_variables(snapshot):
            print_warning(
                f"the dictionary has changed the definition of {', '.join(changed_names)}. The site releases "
                f"nothing until `fedcausal site approve {directory.path}`"
            )


def _load_dictionary(site_directory: Path, path: Path | None) -> "Dictionary":
    from fedcausal.protocol.dictionary_file import read_dictionary
    from fedcausal.site.lifecycle.snapshots import fetch_dictionary

    return read_dictionary(path) if path else fetch_dictionary(site_directory)


def _open_source(
    directory: "SiteDirectory", data: Path, dictionary: "Dictionary", mapping_path: Path | None
) -> tuple["MappedSource", Path | None]:
    """Also return the mapping file, unless there is none or it is empty."""
    from fedcausal.ingest.mapping.mapping_file import SiteMapping, read_mapping
    from fedcausal.ingest.mapping.similar_columns import describe_similar_columns
    from fedcausal.ingest.sources.source import open_source

    mapping_path = mapping_path or _find_mapping(directory, data)
    mapping = read_mapping(mapping_path, dictionary) if mapping_path else SiteMapping()
    source = open_source(data, dictionary, mapping)
    print_line(f"Mapping file: {mapping_path or 'none'}", stderr=True)
    for warning in describe_similar_columns(source, dictionary):
        print_warning(warning)
    return source, None if mapping == SiteMapping() else mapping_path


def _find_mapping(directory: "SiteDirectory", data: Path) -> Path | None:
    """Without its mapping, an export can be valid and wrong: -99 is a number, and codes are swapped."""
    from fedcausal.ingest.mapping.mapping_file import MAPPING_SUFFIX, get_mapping_path

    path, misnamed_path = get_mapping_path(data), data.parent / (data.name + MAPPING_SUFFIX)
    if path.exists():
        return path
    if misnamed_path.exists():
        raise InputError(f"{misnamed_path} would be ignored; rename it to {path.name}, or pass --mapping")
    config = directory.read_config()
    snapshot = config.waiting_snapshot or config.snapshot
    paths = [entry.mapping_path for entry in snapshot.cohorts if entry.mapping_path] if snapshot else []
    if paths and data.exists():
        raise InputError(
            f"an earlier export was read with the mapping file {paths[-1]}, but {path} does not exist; "
            "pass --mapping with that file, or with an empty file if this export needs none"
        )
    return None


def _select_variables(
    directory: "SiteDirectory",
    config: "SiteConfig",
    approval: "Approval",
    variables: list[str] | None,
    exclude: list[str],
    snapshot: "Snapshot",
) -> "Approval":
    """Return `approval` with the variables that the options select from `snapshot`."""
    from fedcausal.site.lifecycle.enrolment import list_frozen_variables

    if not variables:
        if config.approval and not config.approved_variables:
            raise InputError("the conflicting approvals share no variable; pass --variables")
        names = set(approval.variable_names) & set(snapshot.dictionary.names)
    elif variables == ["all"]:
        names = set(list_frozen_variables(directory, snapshot))
    else:
        names = set(split_names(",".join(variables)))
    excluded_names = set(split_names(",".join(exclude)))
    snapshots = filter(None, (config.snapshot, config.waiting_snapshot))
    # A misspelled exclusion would otherwise release the variable.
    for name in sorted(names | excluded_names.difference(*(item.dictionary.names for item in snapshots))):
        snapshot.dictionary.get_index(name)
    selected: Approval = _override_fields(approval, variable_names=tuple(sorted(names - excluded_names)))
    return selected


def _override_fields(struct: Any, **fields: Any) -> Any:
    """Construct the struct again, so that its checks run, with each field that is not None replaced."""
    from msgspec.structs import asdict

    return type(struct)(
        **asdict(struct) | {name: value for name, value in fields.items() if value is not None}
    )
