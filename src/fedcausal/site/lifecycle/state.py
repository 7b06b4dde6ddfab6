"""What the steward has decided, and the manifest of the exports and cohorts that follow from it."""

from collections.abc import Iterable
from datetime import date
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import replace

from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.prices import BudgetOptions, PriceTable
from fedcausal.privacy.reservations import Charge, Reservation
from fedcausal.protocol.dictionary import Dictionary, FollowUp, Variable
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.extraction import Extraction
from fedcausal.protocol.population import MAX_APPROVED_POPULATION_COUNT, Population
from fedcausal.protocol.study_names import DEFAULT_STUDY, compute_study_number


class _Record(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


def list_columns(dictionary: Dictionary, variable_names: Iterable[str]) -> tuple[str, ...]:
    """Return `variable_names` with the columns of follow-up time that they need, ascending."""
    names = set(variable_names)
    return tuple(sorted(names.union(dictionary.list_time_names(names))))


def list_shared_names(dictionary: Dictionary, other: Dictionary) -> set[str]:
    """Return the variables whose frozen values have the same meaning under both dictionaries."""
    names = {item.name for item in set(dictionary.variables).intersection(other.variables)}
    names.difference_update(item.name for item in set(dictionary.follow_ups) ^ set(other.follow_ups))
    return names - (set(dictionary.dates) ^ set(other.dates))


class PopulationApproval(_Record, frozen=True):
    population: Population
    # Of its rounds on each export. It is paid only if a search requests them.
    price: Price


class Approval(_Record, frozen=True):
    variable_names: tuple[str, ...]
    options: BudgetOptions = BudgetOptions()
    allows_evidence_bundles: bool = True
    # Ascending by name.
    populations: tuple[PopulationApproval, ...] = ()

    def __post_init__(self) -> None:
        if not self.variable_names:
            raise InputError("an approval needs at least one variable")
        if len(self.populations) > MAX_APPROVED_POPULATION_COUNT:
            raise InputError(
                f"an approval has at most {MAX_APPROVED_POPULATION_COUNT} populations; remove one with "
                "--exclude-population"
            )

    @property
    def population_names(self) -> tuple[str, ...]:
        return tuple(item.population.name for item in self.populations)

    def restricts_consent(
        self, variable_names: Iterable[str], allows_evidence_bundles: bool, population_names: Iterable[str]
    ) -> bool:
        """Return whether it withholds a variable, the evidence or a population that the arguments permit."""
        if not set(population_names).issubset(self.population_names):
            return True
        is_evidence_withheld = allows_evidence_bundles and not self.allows_evidence_bundles
        return is_evidence_withheld or not set(variable_names).issubset(self.variable_names)

    def permits_export(self, export: "Export") -> bool:
        is_gate_kept = export.min_record_count >= self.options.min_record_count
        return is_gate_kept and set(export.variable_names).issubset(self.variable_names)


class CohortEntry(_Record, frozen=True):
    """Identifies the frozen copy of one file, and says how to freeze it again if it is lost."""

    # Under the site's cohorts/ directory.
    directory_name: Annotated[str, Meta(pattern=r"\A[0-9a-f]+\Z")]
    content_digest: str
    # Unix time in seconds.
    frozen_at: int
    has_identifiers: bool = False
    # The mapping file that the export was read with.
    mapping_path: str | None = None
    export_path: str | None = None
    # Of the secret that keys the identifier hashes.
    key_fingerprint: str = ""
    # Of the identifier hashes. Empty without identifiers, and if a release before 0.7.0 froze the cohort.
    identifier_digest: str = ""
    # The columns that the frozen copy lacks, whether or not the export has them.
    omitted_names: tuple[str, ...] = ()
    # Exact. An entry of a release before 0.8.0 has 0 until its export enters service.
    row_count: int = 0
    # Of the export, as a Unix time. None for a database, and before release 0.11.0.
    modified_at: float | None = None
    # The length of the history when it was frozen, which orders entries without a clock. 0 before 0.11.0.
    sequence_number: int = 0
    # Columns that were frozen under another definition than its snapshot's. Their values count as missing.
    hidden_names: tuple[str, ...] = ()


class Retraction(_Record, frozen=True):
    # Of its command. Two copies of the directory can retract the same entry at different times.
    retraction_id: str
    entry: CohortEntry
    # It was in service or waiting, so the next full export is its correction.
    is_full_export: bool


class Snapshot(_Record, frozen=True, omit_defaults=True):
    # As it was when the full export was frozen. A running site never takes one from the coordinator.
    dictionary: Dictionary
    # The full export, and then the additions. They are mutually disjoint.
    cohorts: tuple[CohortEntry, ...]
    # Only for an export from an OMOP study file, which takes no additions.
    extraction: Extraction | UnsetType = UNSET
    # Those of the exports that have waited beside it. An addition is frozen under the newest dictionary.
    addition_dictionaries: tuple[Dictionary, ...] = ()

    def list_dictionaries(self) -> list[Dictionary]:
        return [self.dictionary, *self.addition_dictionaries]


class SealedCohort(_Record, frozen=True):
    """Frozen entries that are released together, as one stratum. Its records never change."""

    cohort_id: str
    # Into `Export.snapshot.cohorts`.
    entry_indices: tuple[int, ...]
    sealed_on: date
    # That of its export, unless the same records were released under an earlier one.
    reservation: Reservation
    # Its part of `Export.noisy_record_count`. 0 for the full export, and before release 0.11.0.
    noisy_record_count: int = 0
    # The id that its records had, under another price, when a population was first charged for them.
    population_source_id: str = ""


class WaitingAdditions(_Record, frozen=True):
    uncounted_indices: tuple[int, ...] = ()
    counted_indices: tuple[int, ...] = ()
    # The sum of `draw_count` noisy counts, one for each count date since the last sealed group.
    noisy_record_count: int = 0
    draw_count: int = 0


class Export(_Record, frozen=True):
    """A full export in service, and the patients who were added to it."""

    snapshot: Snapshot
    # Those of `approved_names` that the full export has a column for.
    variables: tuple[Variable, ...]
    min_record_count: int
    reservation: Reservation
    # The full export is first.
    cohorts: tuple[SealedCohort, ...]
    approved_names: tuple[str, ...]
    # The `SiteKeys.answer_scope` of its cohort ids.
    answer_scope: str
    last_count_date: date = date.min
    # The number of count dates that have been processed.
    count_date_count: int = 0
    # Of `cohorts`, with the retracted ones.
    noisy_record_count: int = 0
    waiting: WaitingAdditions = WaitingAdditions()
    # Their identifiers stay known, so that their patients cannot be added, and charged, a second time.
    retracted_indices: tuple[int, ...] = ()
    # It only repeats the release of an earlier reservation. Its snapshot also waits, and takes the additions.
    is_closed: bool = False

    @property
    def valid_record_count(self) -> int:
        """The noisy count of the cohorts that are not retracted."""
        retracted = (item for item in self.cohorts if not self.is_valid_cohort(item))
        return self.noisy_record_count - sum(item.noisy_record_count for item in retracted)

    @property
    def variable_names(self) -> tuple[str, ...]:
        return tuple(variable.name for variable in self.variables)

    @property
    def valid_snapshot(self) -> Snapshot:
        """Its snapshot without the retracted additions."""
        entries = enumerate(self.snapshot.cohorts)
        valid_entries = (entry for index, entry in entries if index not in self.retracted_indices)
        return replace(self.snapshot, cohorts=tuple(valid_entries))

    def is_valid_cohort(self, cohort: SealedCohort) -> bool:
        return set(cohort.entry_indices).isdisjoint(self.retracted_indices)

    def list_valid_cohorts(self) -> list[SealedCohort]:
        return list(filter(self.is_valid_cohort, self.cohorts))

    def list_retracted_entries(self) -> list[CohortEntry]:
        return [self.snapshot.cohorts[index] for index in self.retracted_indices]

    def list_entries(self, cohort: SealedCohort) -> list[CohortEntry]:
        return [self.snapshot.cohorts[index] for index in cohort.entry_indices]


class SiteConfig(_Record, frozen=True):
    """The result of the site's commands. `SECTION_FIELDS` lists the fields that the steward decides."""

    site_name: str
    # Of the authority of the one cluster that the site talks to. Empty if it is unknown.
    cluster_fingerprint: str = ""
    # The newest `Credential.generation` in which the ledger was known to have every charge.
    confirmed_generation: int = 0
    # The steward's checkpoint, outside the site directory.
    checkpoint_path: str | None = None
    is_withdrawn: bool = False
    approval: Approval | None = None
    # The approved variables as they were defined at the approval.
    approved_variables: tuple[Variable, ...] = ()
    # The follow-ups of those variables, each of which also releases a column of times.
    approved_follow_ups: tuple[FollowUp, ...] = ()
    # Two copies of the directory got different approvals. `approval` is only the default for the next one.
    has_approval_conflict: bool = False
    # Frozen, and not yet in service.
    waiting_snapshot: Snapshot | None = None
    # The most that the steward has agreed to pay for it, if its period already has an export.
    replacement_price: Price | None = None
    # The same for a new release of `export`, which the approval does not permit, while the other one waits.
    restriction_price: Price | None = None
    export: Export | None = None
    # It takes no charge. Its stored answers serve until the consortium changes its plan. Its cohorts have no
    # entries, and its snapshot lists their deleted files only for a retraction.
    previous_export: Export | None = None
    # What an outdated copy of the directory froze, without knowing of `export` and `waiting_snapshot`.
    conflicting_snapshot: Snapshot | None = None
    # Of each dictionary whose definitions the steward has approved. A merge unites them.
    dictionary_digests: tuple[str, ...] = ()
    # Oldest first. A merge unites them, and applies each to the records of both sides.
    retractions: tuple[Retraction, ...] = ()
    table: PriceTable | None = None
    # Drawn once in the site's life to select the default calendar, and paid for by `size_charge`.
    noisy_record_count: int = 0
    size_charge: Charge | None = None
    # The date of the last AdvanceDate, and whether a decision that it must apply has followed it.
    advanced_on: date | None = None
    has_pending_decision: bool = False
    # A further study has a configuration of its own. Its budget is that of the default study's.
    study_name: str = DEFAULT_STUDY
    # Only in a further study: the default study's `compute_limit_digest` at the last AdvanceDate.
    site_limit_digest: str = ""

    @property
    def has_conflict(self) -> bool:
        return self.has_approval_conflict or self.conflicting_snapshot is not None

    @property
    def allows_evidence_bundles(self) -> bool:
        return bool(
            self.approval and self.approval.allows_evidence_bundles and not self.has_approval_conflict
        )

    @property
    def effective_approval(self) -> Approval | None:
        """The approval, unless a withdrawal or a conflict suspends it."""
        return None if self.is_withdrawn or self.has_conflict else self.approval

    @property
    def newest_snapshot(self) -> Snapshot | None:
        return next(reversed(self.list_valid_snapshots()), None)

    @property
    def corrected_entry(self) -> CohortEntry | None:
        """The retracted full export, while no other one is frozen. Its correction is compared with it."""
        entries = (item.entry for item in reversed(self.retractions) if item.is_full_export)
        return None if self.newest_snapshot else next(entries, None)

    def replace_waiting_snapshot(self, snapshot: Snapshot | None) -> "SiteConfig":
        """The export in service keeps the dictionary that a recovery of its additions may need."""
        export, waiting = self.export, self.waiting_snapshot
        if export and waiting and waiting.dictionary not in export.snapshot.list_dictionaries():
            dictionaries = (*export.snapshot.addition_dictionaries, waiting.dictionary)
            export = replace(export, snapshot=replace(export.snapshot, addition_dictionaries=dictionaries))
        return replace(self, export=export, waiting_snapshot=snapshot)

    def find_unused_index(self, charges: Iterable[Charge]) -> int:
        """Return a snapshot index that is neither charged nor reserved.

        No study sees another's reservation before its first charge, so each has its own range of indices.
        """
        own_charges = (
            item
            for item in charges
            if (item.reservation.study if item.reservation else DEFAULT_STUDY) == self.study_name
        )
        holders = (*own_charges, self.size_charge, self.export and self.export.reservation)
        range_number = compute_study_number(self.study_name)
        return max((item.snapshot_index + 1 for item in holders if item), default=range_number << 20)

    def limit_to_site(self, site_config: "SiteConfig") -> "SiteConfig":
        """Return a further study's configuration as far as `site_config`, the default study's, permits it."""
        has_budget = site_config.approval and site_config.table and not site_config.has_approval_conflict
        is_permitted = has_budget and self.cluster_fingerprint == site_config.cluster_fingerprint
        return replace(
            self,
            approval=self.limit_approval(site_config) if is_permitted else None,
            is_withdrawn=self.is_withdrawn or site_config.is_withdrawn,
        )

    def limit_approval(self, site_config: "SiteConfig | None") -> Approval | None:
        """Return the approval with the options that bind every study. The default study passes None."""
        own, shared = self.approval, site_config and site_config.approval
        if not (own and shared):
            return own
        options = replace(
            own.options,
            lifetime_rho=shared.options.lifetime_rho,
            min_record_count=max(own.options.min_record_count, shared.options.min_record_count),
        )
        return replace(own, options=options)

    def compute_limit_digest(self) -> str:
        """Return a digest of all that the calendar of a further study takes from this, the default one."""
        return compute_digest(encode_canonical([self.table, self.approval and self.approval.options]))

    def is_advance_due(self, today: date, keys: SiteKeys, site_config: "SiteConfig | None" = None) -> bool:
        export = None if self.waiting_snapshot else self.export
        has_other_scope = export is not None and export.answer_scope != keys.answer_scope
        has_other_limits = bool(site_config and site_config.compute_limit_digest() != self.site_limit_digest)
        return self.advanced_on != today or self.has_pending_decision or has_other_scope or has_other_limits

    def list_offered_exports(self, keys: SiteKeys) -> list[Export]:
        """Return the export in service and then the previous one, as far as the site may release them."""
        approval = self.effective_approval
        exports = [
            export
            for export in (self.export, self.previous_export)
            if export and approval and approval.permits_export(export)
            if export.answer_scope == keys.answer_scope
        ]
        return exports if exports and exports[0] is self.export else []

    def list_snapshots(self) -> list[Snapshot]:
        """Return the snapshot in service, with its retracted additions, and the waiting one."""
        return list(filter(None, (self.export.snapshot if self.export else None, self.waiting_snapshot)))

    def list_valid_snapshots(self) -> list[Snapshot]:
        return list(
            filter(None, (self.export.valid_snapshot if self.export else None, self.waiting_snapshot))
        )

    def list_required_entries(self) -> list[CohortEntry]:
        """Return those without which the site releases nothing. Waiting additions must not affect that."""
        if export := self.export:
            return [entry for cohort in export.list_valid_cohorts() for entry in export.list_entries(cohort)]
        return list(self.waiting_snapshot.cohorts if self.waiting_snapshot else ())

    def list_directory_names(self) -> set[str]:
        snapshots = filter(None, (*self.list_snapshots(), self.conflicting_snapshot))
        return {cohort.directory_name for snapshot in snapshots for cohort in snapshot.cohorts}

    def list_changed_variables(self, dictionary: Dictionary) -> list[str]:
        """Return the approved names that `dictionary` defines otherwise. They need a new approval.

        A name that only the previous export has counts once an export is frozen with its new definition.
        """
        names = set(self.approval.variable_names if self.approval else ())
        if snapshots := self.list_snapshots():
            names.intersection_update(name for item in snapshots for name in item.dictionary.names)
        changed_names = {item.name for item in set(dictionary.variables).difference(self.approved_variables)}
        changed_names.update(item.name for item in set(dictionary.follow_ups) - set(self.approved_follow_ups))
        return sorted(names & changed_names)

    def list_outdated_variables(self, dictionary: Dictionary) -> list[str]:
        """Return the approved names that keep the newest snapshot out of a search under `dictionary`.

        Beside the changed variables, these are the removed ones, and those with another declaration on which
        answers depend, such as `applies_if`. They need a new export.
        """
        if self.approval is None or (snapshot := self.newest_snapshot) is None:
            return []
        names = set(self.approval.variable_names).intersection(snapshot.dictionary.names)
        frozen = snapshot.dictionary.select_definitions(names)
        current = dictionary.select_definitions(names.intersection(dictionary.names))
        return sorted(
            {item.name for item in set(frozen.variables).difference(current.variables)}
            | {item.name for item in set(frozen.subgroups).symmetric_difference(current.subgroups)}
            | {item.name for item in set(frozen.follow_ups).symmetric_difference(current.follow_ups)}
            | set(frozen.dates).symmetric_difference(current.dates)
            | set(frozen.counts).symmetric_difference(current.counts)
            | set(self.list_changed_variables(dictionary))
        )


# A group of fields that commands decide together. Commands in different sections never conflict.
Section = Literal["cluster", "checkpoint", "withdrawal", "approval", "records"]
SECTION_FIELDS: dict[Section, tuple[str, ...]] = {
    "cluster": ("cluster_fingerprint", "confirmed_generation"),
    "checkpoint": ("checkpoint_path",),
    "withdrawal": ("is_withdrawn",),
    "approval": ("approval", "approved_variables", "approved_follow_ups", "has_approval_conflict"),
    "records": (
        "waiting_snapshot",
        "replacement_price",
        "restriction_price",
        "export",
        "previous_export",
        "conflicting_snapshot",
        "table",
        "noisy_record_count",
        "size_charge",
    ),
}
