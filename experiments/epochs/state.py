"""The manifest of a site's exports and cohorts. It extends the configuration in the steward's history."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import date

import msgspec

from experiments.epochs.accounting import Charge, Reservation
from experiments.epochs.prices import PriceTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.dictionary import Variable
from fedcausal.site.lifecycle.state import CohortEntry, Snapshot


class SealedCohort(msgspec.Struct, frozen=True):
    """Frozen entries that are released together, as one stratum. Its records never change."""

    cohort_id: str
    # Into `Export.snapshot.cohorts`.
    entry_indices: tuple[int, ...]
    sealed_on: date
    # That of its export, unless the same records were released under an earlier one.
    reservation: Reservation


class WaitingAdditions(msgspec.Struct, frozen=True):
    uncounted_indices: tuple[int, ...] = ()
    counted_indices: tuple[int, ...] = ()
    # The sum of `draw_count` noisy counts, one for each count date since the last sealed group.
    noisy_record_count: int = 0
    draw_count: int = 0


class Export(msgspec.Struct, frozen=True):
    """A full export in service, and the patients who were added to it."""

    snapshot: Snapshot
    variables: tuple[Variable, ...]
    min_record_count: int
    reservation: Reservation
    # The full export is first.
    cohorts: tuple[SealedCohort, ...]
    last_count_date: date = date.min
    # The number of count dates that have been processed.
    count_date_count: int = 0
    # Of `cohorts`.
    noisy_record_count: int = 0
    waiting: WaitingAdditions = WaitingAdditions()
    # Their identifiers stay known, so that their patients cannot be added, and charged, a second time.
    retracted_indices: tuple[int, ...] = ()

    def list_valid_cohorts(self) -> list[SealedCohort]:
        return [item for item in self.cohorts if set(item.entry_indices).isdisjoint(self.retracted_indices)]


class StudyState(msgspec.Struct, frozen=True):
    variable_names: tuple[str, ...] = ()
    # Of each dictionary whose definitions the steward has approved.
    dictionary_digests: tuple[str, ...] = ()
    is_withdrawn: bool = False
    # Frozen, and not yet in service.
    waiting_snapshot: Snapshot | None = None
    export: Export | None = None
    # It takes no new charge. Its stored answers serve until the consortium changes its plan or dictionary.
    previous_export: Export | None = None


class SiteState(msgspec.Struct, frozen=True):
    table: PriceTable | None = None
    # Drawn at the first approval, and paid for by `size_charge`.
    noisy_record_count: int = 0
    size_charge: Charge | None = None
    studies: dict[str, StudyState] = {}

    def list_exports(self) -> list[Export]:
        return [study.export for study in self.studies.values() if study.export]

    def list_reservations(self) -> list[Reservation]:
        return [export.reservation for export in self.list_exports()]


@dataclass(frozen=True)
class Projection:
    """The columns of a frozen entry that are among some variable names."""

    variable_names: tuple[str, ...]
    content_digest: str
    row_count: int


@dataclass(frozen=True)
class Context:
    """All that a transition reads beside the state. The caller holds the ledger's lock until it commits."""

    today: date
    charges: Sequence[Charge]
    keys: SiteKeys
    project_entry: Callable[[CohortEntry, tuple[str, ...]], Projection]
