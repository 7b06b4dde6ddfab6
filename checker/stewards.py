"""A steward's backups and decisions, on the site's machine. No decision is repeated after a restore."""

import shutil
import time

import msgspec
from msgspec.structs import replace

from checker import operations
from checker.history import Fault, Recorder, Report
from checker.plan import RunDirectory
from fedcausal.site.lifecycle import enrolment
from fedcausal.site.lifecycle.calendar_updates import replace_export
from fedcausal.site.service.replicated_history import synchronize_history
from fedcausal.site.storage.directory import SiteDirectory

_RESTRICTED_BUDGET_FRACTION = 0.9
_EXCLUDED_VARIABLE = "planted_gain"
_COMMAND_TIMEOUT = 60.0


def back_up_site(directory: RunDirectory, site: str) -> None:
    """Copy the directory and the checkpoint of a site whose service is stopped or paused."""
    backup_directory = directory.get_backup_directory(site)
    shutil.copytree(directory.get_site_directory(site), backup_directory)
    shutil.copy(directory.get_checkpoint_path(site), backup_directory.with_suffix(".checkpoint"))


def restore_site(directory: RunDirectory, recorder: Recorder, site: str, restores_checkpoint: bool) -> None:
    """The service must be stopped. With `restores_checkpoint`, only the coordinator has later decisions."""
    recorder.record_event(
        Fault(time.time(), "old_directory", site, detail="old_checkpoint" * restores_checkpoint)
    )
    backup_directory = directory.get_backup_directory(site)
    shutil.rmtree(directory.get_site_directory(site))
    shutil.copytree(backup_directory, directory.get_site_directory(site))
    if restores_checkpoint:
        shutil.copy(backup_directory.with_suffix(".checkpoint"), directory.get_checkpoint_path(site))


def make_decisions(directory: RunDirectory, recorder: Recorder, site: str) -> None:
    """Lower the budget, and refresh, add or withdraw by the plan. Return once the coordinator has it all.

    Only the tiny site withholds a variable and its evidence: the other checks need complete graphs.
    """
    plan, path, start = directory.read_plan(), directory.get_site_directory(site), time.time()
    export_paths = [directory.get_export_path(site)]
    if site == plan.refreshing_site:
        export_paths = [directory.refreshed_export_path]
        operations.refresh_export(directory, recorder, site, export_paths[0])
    if site in plan.growing_sites:
        export_paths.append(directory.get_addition_paths(site)[0])
        operations.add_cohorts(directory, recorder, site, export_paths[1:])
    approval = enrolment.get_default_approval(path)
    lifetime_rho = plan.lifetime_rhos[site]
    # The site with the tight budget may have spent all of it.
    if lifetime_rho == max(plan.lifetime_rhos.values()):
        lifetime_rho *= _RESTRICTED_BUDGET_FRACTION
    approval = replace(approval, options=replace(approval.options, lifetime_rho=lifetime_rho))
    excluded_names = [_EXCLUDED_VARIABLE] * (site == plan.tiny_site)
    if excluded_names:
        recorder.record_event(Fault(start, "new_snapshot", site, detail="restriction"))
        names = tuple(name for name in approval.variable_names if name not in excluded_names)
        approval = replace(approval, variable_names=names, allows_evidence_bundles=False)
    enrolment.approve_study(path, approval)
    if excluded_names:
        # Without the variable, the records are another export.
        replace_export(path)
    if site == plan.withdrawing_site:
        recorder.record_event(Fault(time.time(), "withdrawal", site))
        enrolment.withdraw_site(path, _COMMAND_TIMEOUT)
    synchronize_history(SiteDirectory(path), _COMMAND_TIMEOUT)
    decisions = {
        "export_names": [item.name for item in export_paths],
        "lifetime_rho": lifetime_rho,
        "excluded_names": excluded_names,
        "allows_evidence_bundles": approval.allows_evidence_bundles,
    }
    recorder.record_event(
        Report("decisions", site, start, time.time(), msgspec.json.encode(decisions).decode())
    )


def end_withdrawal(directory: RunDirectory, site: str) -> None:
    path = directory.get_site_directory(site)
    enrolment.approve_study(path, enrolment.get_default_approval(path))


def confirm_spending(directory: RunDirectory, site: str) -> None:
    """The manual's step for a site whose service did not run through a restore or an accepted rollback."""
    operations.run_command(directory, "site", "confirm-spending", directory.get_site_directory(site), "--yes")
