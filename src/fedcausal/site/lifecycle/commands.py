"""Every change that a site's configuration can undergo. The history stores each command's class name."""

import secrets
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from datetime import date

from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.reservations import Charge
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.epochs import Price
from fedcausal.site.lifecycle.state import Approval, CohortEntry, Section, SiteConfig, Snapshot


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
    """Approves the variables as the newest snapshot defines them, and ends a withdrawal."""

    approval: Approval
    # Also a `Replace`, for an approval that does not permit the export in service.
    replacement_price: Price | None = None
    # The study's. It is approved too, unless it defines an approved variable otherwise.
    dictionary: Dictionary | None = None
    # `replacement_price` then buys a new release of the export in service, and the waiting one keeps waiting.
    keeps_export: bool = False


@dataclass(frozen=True)
class LowerBudget:
    """Deducts charges that the ledger has lost from the lifetime budget. A withdrawal stays in force.

    The export in service may have answered in the lost entries, so it keeps its price and thus its noise.
    """

    missing_rho: float
    # What remains of the ledger.
    charges: Sequence[Charge]
    today: date


@dataclass(frozen=True)
class Withdraw:
    pass


@dataclass(frozen=True)
class Refresh:
    """A new full export. It waits until its period has released no other one.

    To repeat the export in service and keep its additions, list them in `snapshot`.
    """

    snapshot: Snapshot


@dataclass(frozen=True)
class Replace:
    """Lets the waiting export enter service within the period, for at most the quoted `price`."""

    price: Price


@dataclass(frozen=True)
class Add:
    """New patients. They join each snapshot whose entries are all among `disjoint_names`."""

    entry: CohortEntry
    # The directory names of the entries that have none of these patients.
    disjoint_names: Collection[str]
    today: date
    keys: SiteKeys
    # The next offer will show the addition, so its upload is not deferred even if no export is in service.
    is_public: bool = False


@dataclass(frozen=True)
class Retract:
    """Stops offering a full export with its additions, or the cohort that contains an addition.

    It also covers the entries with equal records.
    """

    directory_name: str
    # Of further entries that the steward means: those that have the same file's records in other columns.
    copy_names: Collection[str] = ()
    retraction_id: str = field(default_factory=lambda: secrets.token_hex(8))


@dataclass(frozen=True)
class Projection:
    """The columns of a frozen entry that are among some variable names."""

    variable_names: tuple[str, ...]
    content_digest: str
    row_count: int


@dataclass(frozen=True)
class AdvanceDate:
    """The service sends it each day and after each decision. No other command reserves budget."""

    today: date
    # The whole ledger. The service commits no charge until this command is stored.
    charges: Sequence[Charge]
    keys: SiteKeys
    # Returns None if the entry's files are lost.
    project_entry: Callable[[CohortEntry, tuple[str, ...]], Projection | None]
    # Only for a further study: the configuration of the default study.
    site_config: SiteConfig | None = None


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
    | Refresh
    | Replace
    | Add
    | Retract
    | AdvanceDate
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
        case Approve(replacement_price=Price()):
            return "withdrawal", "approval", "records"
        case Approve():
            return "withdrawal", "approval"
        case LowerBudget():
            return ("approval",)
        case Withdraw():
            return ("withdrawal",)
        case Refresh() | Replace() | Add() | DiscardConflictingSnapshot():
            return ("records",)
        # A merge applies each retraction to both sides, so it conflicts with no command.
        case AdvanceDate() | Retract():
            return ()
