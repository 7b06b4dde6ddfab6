"""The data steward's commands."""

from pathlib import Path
from typing import Annotated

import typer

from fedcausal.cli import (
    site_approval,
    site_output,
    site_records,
    site_recovery,
    site_retraction,
    site_status,
)
from fedcausal.cli.analyst_options import JsonOption
from fedcausal.cli.analyst_output import print_json, print_line, print_warning
from fedcausal.cli.site_recovery import SiteArgument

site_app = typer.Typer(
    help="Run a site: enrol, freeze data, approve the study and serve.", no_args_is_help=True
)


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
        site_recovery.catch_up_ledger(directory)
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
    if config.newest_snapshot is None:
        if secret:
            print_line(f"If the site has had a snapshot before: fedcausal site recover {site_directory}")
        print_line(f"Next: fedcausal site snapshot {site_directory} DATA")
    elif config.has_conflict or directory.list_missing_cohorts(config.list_required_entries()):
        print_line(f"Next: fedcausal site recover {site_directory}")
    elif (move_cluster and config.is_withdrawn) or not (config.approval or config.is_withdrawn):
        print_line(f"Next: fedcausal site approve {site_directory}")


site_app.command("status")(site_status.show_status)
site_app.command("check")(site_records.check_data)
site_app.command("snapshot")(site_records.freeze_data)
site_app.command("approve")(site_approval.approve_study)
site_app.command("replace")(site_records.replace_export)
site_app.command("retract")(site_retraction.retract_export)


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
    is_detailed: Annotated[
        bool, typer.Option("--detail", help="Also name each charge's search or fit, and its submitter.")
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
        site_output.print_ledger(report := build_ledger_report(site_directory), is_detailed)
        for warning in report.warnings:
            print_warning(warning)


@site_app.command("withdraw")
def withdraw_site(site_directory: SiteArgument) -> None:
    """Stop releasing answers and leave new graphs, until the next approval. The service need not run.

    It covers every study, unless --study names a further one.
    """
    from fedcausal.site.lifecycle import enrolment
    from fedcausal.site.storage.directory import SiteDirectory

    enrolment.withdraw_site(site_directory)
    directory = SiteDirectory(site_directory)
    scope = f" of study {directory.study_name}" if directory.is_further_study else ""
    print_line(f"Withdrawn, and the coordinator has confirmed it. No new graph{scope} uses this site.")
    approval = directory.read_config().approval
    if approval and approval.allows_evidence_bundles:
        return print_line("Published graphs and their evidence remain.")
    print_line(
        "Published graphs remain, but this site's evidence is withheld, because no approval allows it. "
        "To allow it, run `fedcausal site approve` with --evidence, and then withdraw again."
    )


site_app.command("detach-secret")(site_status.detach_secret)
site_app.command("recover")(site_recovery.recover_site)
site_app.command("confirm-spending")(site_recovery.confirm_spending)
