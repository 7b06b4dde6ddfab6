"""Every change that a site's configuration can undergo. The history stores each command's class name."""

from dataclasses import dataclass

from fedcausal.site.lifecycle.state import Approval, CohortEntry, Section, Snapshot


@dataclass(frozen=True)
class Enrol:
    """Binds a site without a cluster to one."""

    cluster_fingerprint: str
    # That of the invitation if the secret is new, because no earlier generation can have charged it. Else 0.
    confirmed_generation: int


@dataclass(frozen=True)
class MoveCluster:
    """The approval was for the previous cluster, so the site is withdrawn until the next one."""

    cluster_fingerprint: str
    confirmed_generation: int


@dataclass(frozen=True)
class ConfirmSpending:
    """Records that the ledger has every charge of the cluster's generations before `generation`."""

    generation: int


@dataclass(frozen=True)
class MoveCheckpoint:
    checkpoint_path: str


@dataclass(frozen=True)
class Approve:
    """Approves the variables as the snapshot defines them, and ends a withdrawal."""

    approval: Approval
    installs_waiting_snapshot: bool = False


@dataclass(frozen=True)
class LowerBudget:
    """Deducts charges that the ledger has lost from the lifetime budget. A withdrawal stays in force."""

    missing_rho: float


@dataclass(frozen=True)
class Withdraw:
    pass


@dataclass(frozen=True)
class ReplaceSnapshot:
    snapshot: Snapshot
    keeps_waiting_snapshot: bool = False


@dataclass(frozen=True)
class DeferSnapshot:
    """Makes a refresh that the budget does not cover the waiting snapshot."""

    snapshot: Snapshot


@dataclass(frozen=True)
class AddCohort:
    """Adds to the waiting snapshot if there is one: patients who are new since a refresh wait with it."""

    entry: CohortEntry
    # The cohorts that `entry` is known to be disjoint from.
    compared_cohorts: tuple[CohortEntry, ...]


@dataclass(frozen=True)
class RenewCohort:
    """Replaces the cohort in `directory_name` by another frozen copy of the same patients."""

    directory_name: str
    entry: CohortEntry


@dataclass(frozen=True)
class DiscardConflictingSnapshot:
    pass


Command = (
    Enrol
    | MoveCluster
    | ConfirmSpending
    | MoveCheckpoint
    | Approve
    | LowerBudget
    | Withdraw
    | ReplaceSnapshot
    | DeferSnapshot
    | AddCohort
    | RenewCohort
    | DiscardConflictingSnapshot
)


def list_decided_sections(command: Command) -> tuple[Section, ...]:
    """Return the sections that `command` decides, even where it leaves their values as they are."""
    match command:
        case Enrol() | ConfirmSpending():
            return ("cluster",)
        case MoveCluster():
            return "cluster", "withdrawal"
        case MoveCheckpoint():
            return ("checkpoint",)
        case Approve(installs_waiting_snapshot=True):
            return "withdrawal", "approval", "records"
        case Approve():
            return "withdrawal", "approval"
        case LowerBudget():
            return ("approval",)
        case Withdraw():
            return ("withdrawal",)
        case ReplaceSnapshot() | DeferSnapshot() | AddCohort() | RenewCohort() | DiscardConflictingSnapshot():
            return ("records",)
