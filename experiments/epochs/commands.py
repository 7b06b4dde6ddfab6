"""The commands of a site's life cycle. Each applies to one study."""

from dataclasses import dataclass

from experiments.epochs.prices import BudgetOptions
from fedcausal.protocol.epochs import Price
from fedcausal.site.lifecycle.state import CohortEntry, Snapshot


@dataclass(frozen=True)
class Approve:
    """Ends a withdrawal. Other variables or another `min_record_count` make the records a refresh."""

    variable_names: tuple[str, ...]
    dictionary_digest: str
    options: BudgetOptions
    # The consortium's first epoch. It only aligns the periods.
    origin_epoch: int


@dataclass(frozen=True)
class Withdraw:
    pass


@dataclass(frozen=True)
class Refresh:
    """A new full export. It enters service as soon as the period has no released one.

    To repeat the export in service and keep its additions, list them in `snapshot`.
    """

    snapshot: Snapshot


@dataclass(frozen=True)
class Replace:
    """Puts the waiting export into service now, at the `price` that `quote_export` has shown the steward."""

    price: Price


@dataclass(frozen=True)
class Add:
    """Patients whose identifiers are in no entry of the export in service or of the waiting one."""

    entry: CohortEntry


@dataclass(frozen=True)
class Retract:
    """Stops offering a full export with its additions, or the cohort that contains an addition."""

    directory_name: str


@dataclass(frozen=True)
class Recover:
    """Replaces lost files by another frozen copy of the same records."""

    directory_name: str
    entry: CohortEntry


@dataclass(frozen=True)
class AdvanceDate:
    """The service sends it once a day, whether or not the steward has added patients."""


Command = Approve | Withdraw | Refresh | Replace | Add | Retract | Recover | AdvanceDate
