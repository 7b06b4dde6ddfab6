"""The transition function: the effect of each command on a site's configuration."""

from msgspec.structs import replace

from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle import commands
from fedcausal.site.lifecycle.state import Approval, CohortEntry, SiteConfig, Snapshot

# An approval's budget is positive. This one covers no answer.
_EXHAUSTED_LIFETIME_RHO = 1e-12
_CONCURRENT_CHANGE = "another copy of the site has changed the snapshot meanwhile; repeat the command"


def apply_command(config: SiteConfig, command: commands.Command) -> SiteConfig:
    """Return the configuration after `command`, or raise InputError if `config` does not permit it."""
    match command:
        case commands.Enrol(fingerprint, generation):
            if config.cluster_fingerprint:
                raise InputError(f"the site is already enrolled in cluster {config.cluster_fingerprint}")
            return replace(config, cluster_fingerprint=fingerprint, confirmed_generation=generation)
        case commands.MoveCluster(fingerprint, generation):
            return replace(
                config, cluster_fingerprint=fingerprint, confirmed_generation=generation, is_withdrawn=True
            )
        case commands.ConfirmSpending(generation):
            return replace(config, confirmed_generation=max(config.confirmed_generation, generation))
        case commands.MoveCheckpoint(path):
            return replace(config, checkpoint_path=path)
        case commands.Approve(approval, installs_waiting_snapshot):
            return _approve_study(config, approval, installs_waiting_snapshot)
        case commands.LowerBudget(missing_rho):
            return _lower_budget(config, missing_rho)
        case commands.Withdraw():
            return replace(config, is_withdrawn=True)
        case commands.ReplaceSnapshot(snapshot, keeps_waiting_snapshot):
            waiting = config.waiting_snapshot if keeps_waiting_snapshot else None
            return replace(config, snapshot=snapshot, waiting_snapshot=waiting, conflicting_snapshot=None)
        case commands.DeferSnapshot(snapshot):
            return replace(config, waiting_snapshot=snapshot, conflicting_snapshot=None)
        case commands.AddCohort(entry, compared_cohorts):
            return _add_cohort(config, entry, compared_cohorts)
        case commands.RenewCohort(directory_name, entry):
            return _renew_cohort(config, directory_name, entry)
        case commands.DiscardConflictingSnapshot():
            return replace(config, conflicting_snapshot=None)


def _approve_study(config: SiteConfig, approval: Approval, installs_waiting_snapshot: bool) -> SiteConfig:
    if installs_waiting_snapshot:
        config = replace(config, snapshot=config.waiting_snapshot, waiting_snapshot=None)
    if (snapshot := config.snapshot) is None:
        raise InputError("the site has no snapshot to approve; run `fedcausal site snapshot` first")
    names = set(approval.variable_names)
    if config.approval and set(config.approval.variable_names) != names:
        additions = (replace(entry, has_earlier_approval=True) for entry in snapshot.cohorts[1:])
        snapshot = replace(snapshot, cohorts=(snapshot.cohorts[0], *additions))
    return replace(
        config,
        snapshot=snapshot,
        approval=approval,
        approved_variables=tuple(item for item in snapshot.dictionary.variables if item.name in names),
        has_approval_conflict=False,
        is_withdrawn=False,
    )


def _lower_budget(config: SiteConfig, missing_rho: float) -> SiteConfig:
    if (approval := config.approval) is None:
        raise InputError(
            f"the site has no budget to lower by rho {missing_rho:g}; run `fedcausal site approve`"
        )
    if not missing_rho >= 0:
        raise InputError(f"missing_rho must be at least 0, not {missing_rho}")
    lifetime_rho = max(approval.budget.lifetime_rho - missing_rho, _EXHAUSTED_LIFETIME_RHO)
    return replace(
        config, approval=replace(approval, budget=replace(approval.budget, lifetime_rho=lifetime_rho))
    )


def _add_cohort(
    config: SiteConfig, entry: CohortEntry, compared_cohorts: tuple[CohortEntry, ...]
) -> SiteConfig:
    newest = config.waiting_snapshot or config.snapshot
    compared_names = [cohort.directory_name for cohort in compared_cohorts]
    if newest is None or [cohort.directory_name for cohort in newest.cohorts] != compared_names:
        raise InputError(_CONCURRENT_CHANGE)
    extended = replace(newest, cohorts=(*newest.cohorts, entry))
    if config.waiting_snapshot:
        return replace(config, waiting_snapshot=extended)
    return replace(config, snapshot=extended)


def _renew_cohort(config: SiteConfig, directory_name: str, entry: CohortEntry) -> SiteConfig:
    def renew_snapshot(snapshot: Snapshot | None) -> Snapshot | None:
        return snapshot and replace(snapshot, cohorts=tuple(map(renew_entry, snapshot.cohorts)))

    def renew_entry(earlier: CohortEntry) -> CohortEntry:
        """The fields that determine the cohort's id and release day stay."""
        if earlier.directory_name != directory_name:
            return earlier
        return replace(
            entry,
            frozen_at=min(entry.frozen_at, earlier.frozen_at),
            export_path=earlier.export_path or entry.export_path,
            is_salted=earlier.is_salted,
            has_earlier_approval=earlier.has_earlier_approval,
        )

    if directory_name not in config.list_directory_names():
        raise InputError(_CONCURRENT_CHANGE)
    return replace(
        config,
        snapshot=renew_snapshot(config.snapshot),
        waiting_snapshot=renew_snapshot(config.waiting_snapshot),
    )
