"""Freezes the steward's files into a new snapshot, or into a cohort added to the current one."""

import re
import secrets
import shutil
import time
from collections.abc import Collection, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedcausal.api.site_messages import MAX_COHORT_COUNT
from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.errors import CorruptCohortError
from fedcausal.ingest.frozen.cohort import FrozenTable, compute_projection_digest, freeze_cohort, open_cohort
from fedcausal.ingest.sources.source import MappedSource, adapt_table
from fedcausal.ingest.table import CohortTable, MemoryTable, ProjectedTable
from fedcausal.ingest.validation.identifiers import (
    PATIENT_IDENTIFIER_NAME,
    Hashes,
    check_undeclared_identifiers,
    count_shared_identifiers,
    hash_identifiers,
    write_identifier_hashes,
)
from fedcausal.ingest.validation.missing_codes import check_missing_codes
from fedcausal.ingest.validation.repeated_visits import check_repeated_visits
from fedcausal.ingest.validation.repeats import check_patient_count, check_repeated_records
from fedcausal.ingest.validation.totals import check_totals
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import FedcausalError, InputError
from fedcausal.protocol.text_values import fold_column_name
from fedcausal.site.lifecycle.equal_cohorts import (
    IDENTIFIERS_FILE_NAME,
    can_compare_identifiers,
    compute_comparable_hashes,
    find_repeated_cohort,
    list_compared_names,
    read_hashes,
)
from fedcausal.site.lifecycle.frozen_cohorts import open_frozen_cohorts
from fedcausal.site.lifecycle.ledger_marker import read_marker
from fedcausal.site.lifecycle.omitted_columns import find_omitted_names
from fedcausal.site.reports import build_outlook
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.service.replicated_ledger import fetch_lost_ledger, read_intact_chain
from fedcausal.site.storage.directory import Approval, CohortEntry, SiteConfig, SiteDirectory, Snapshot

_STUDY_TIMEOUT = 30.0
# A complete cohort, or the staging directory of an interrupted freeze.
_COHORT_DIRECTORY_NAME = re.compile(r"[0-9a-f]{16}|\.[0-9a-f]{16}\..*\.incomplete")


def fetch_dictionary(site_directory: Path, timeout: float = _STUDY_TIMEOUT) -> Dictionary:
    directory = SiteDirectory(site_directory)
    directory.read_config()
    with closing(CoordinatorLink(directory.credential_path, timeout)) as link:
        return link.get_study().dictionary


def take_snapshot(
    site_directory: Path,
    table: CohortTable,
    dictionary: Dictionary,
    *,
    mapping_path: Path | None = None,
    may_shrink: bool = True,
    is_trial: bool = True,
) -> None:
    """Replace all cohorts by `table`. Searching it is charged on top of every earlier snapshot.

    Without `may_shrink`, the records of a snapshot's first cohort replace only it, and the additions stay.
    If the budget does not cover `table`, it becomes the waiting snapshot and the paid one stays in service.
    A trial may resample its patients and exceed its budget. The steward's commands are not trials.
    """
    directory, table = SiteDirectory(site_directory), adapt_table(table, dictionary)
    with _change_cohorts(directory):
        config = directory.read_config()
        # The replaced cohorts are deleted, and their exports may no longer exist.
        replaced = _open_intact_cohorts(directory, config.snapshot.cohorts if config.snapshot else ())
        entry = _freeze_entry(directory, table, mapping_path)
        # The steward can still recover a lost snapshot, so other records replace it only within the budget.
        needs_budget = bool(replaced) or (
            config.snapshot is not None and config.snapshot.cohorts[0].content_digest != entry.content_digest
        )
        if needs_budget and config.approval and not is_trial:
            _require_ledger(directory)
        if not is_trial:
            check_one_row_per_patient(table, directory.open_cohort(entry))
        while True:
            config, snapshot = directory.read_config(), Snapshot(dictionary, (entry,))
            # After a loss of site.json, the next approval decides whether the budget covers a refresh.
            is_charged = bool(config.waiting_snapshot or read_marker(directory).sequence_number)
            should_wait = is_charged and not (is_trial or config.approval)
            kept_waiting = None
            if not may_shrink:
                earlier = list(filter(None, (config.snapshot, config.waiting_snapshot)))
                repeated = [
                    item
                    for item in earlier
                    if _has_same_records(directory, config.approval, entry, item.cohorts[0])
                ]
                snapshot = _keep_additions(directory, table, config, snapshot, repeated)
                if config.snapshot in repeated and config.waiting_snapshot not in repeated:
                    kept_waiting = config.waiting_snapshot
                should_wait = should_wait and config.snapshot not in repeated
                if len(snapshot.cohorts) == 1:
                    _check_record_count(directory.open_cohort(entry), replaced)
                    for item in repeated or earlier:
                        _check_added_patients(directory, entry, item, bool(repeated))
                _check_not_empty(directory, entry, config.snapshot)
            if (needs_budget and should_wait) or (
                needs_budget
                and not is_trial
                and config.approval
                and not build_outlook(site_directory, config.approval, snapshot).is_affordable
            ):
                if kept_waiting:
                    raise InputError(
                        "the export repeats the records in service, but the budget does not cover it, so it "
                        "would replace the waiting refresh; pass --replace to delete that refresh"
                    )
                changed = replace(config, waiting_snapshot=snapshot)
            else:
                changed = replace(config, snapshot=snapshot, waiting_snapshot=kept_waiting)
            if directory.swap_config(config, changed):
                return


def add_cohort(
    site_directory: Path,
    table: CohortTable,
    *,
    mapping_path: Path | None = None,
    is_known_disjoint: bool = False,
    is_trial: bool = True,
) -> bool:
    """Add patients who are in no cohort of the snapshot. They are charged in parallel with the others.

    A patient in two cohorts would be charged for only one, so every cohort needs identifiers. Only a caller
    that generates the records itself may pass `is_known_disjoint` instead.
    Return False if the snapshot has these patients. Their frozen copy is then renewed.
    """
    directory = SiteDirectory(site_directory)
    with _change_cohorts(directory):
        first = directory.read_snapshot().cohorts[0]
        table = adapt_table(table, directory.read_newest_snapshot().dictionary)
        # An export from before the recovery can be one of the restored additions.
        if table.provenance.modified_at is None or table.provenance.modified_at >= first.frozen_at:
            _record_restored_additions(directory)
        snapshot = directory.read_newest_snapshot()
        # Patients who are new since a waiting refresh wait with it.
        field = "waiting_snapshot" if directory.read_config().waiting_snapshot else "snapshot"
        if table.dictionary.variables != snapshot.dictionary.variables:
            raise InputError(
                "a refresh changed the dictionary while the export was opened; repeat the command"
            )
        is_recovered = field == "waiting_snapshot" and _recover_served_addition(
            directory, table, mapping_path
        )
        if is_recovered and not _open_intact_cohorts(directory, snapshot.cohorts[:1]):
            return False
        earlier_records = _open_intact_cohorts(directory, snapshot.cohorts)
        entry = _freeze_entry(directory, table, mapping_path, next(iter(earlier_records), None))
        cohorts = _mark_lost_additions(directory, snapshot.cohorts)
        # Adding the same records again changes nothing, so a nightly job can be repeated.
        if repeated := find_repeated_cohort(directory, table, entry, cohorts):
            if not repeated.is_lost and _lacks_columns(directory, entry, repeated):
                return False
            cohorts = _renew_cohort(directory, table, entry, cohorts, repeated)
        elif is_recovered:
            return False
        else:
            if len(cohorts) >= MAX_COHORT_COUNT:
                raise InputError(
                    f"a snapshot has at most {MAX_COHORT_COUNT - 1} additions; take a new snapshot"
                )
            _check_disjoint(directory, table, entry, cohorts, is_known_disjoint)
            if not is_trial:
                check_one_row_per_patient(table, directory.open_cohort(entry), earlier_records)
            cohorts = (*cohorts, entry)
        with directory.hold_lock("config"):
            snapshots = {field: replace(snapshot, cohorts=cohorts)}
            directory.write_config(replace(directory.read_config(), **snapshots))
    match_charged_additions(directory)
    return repeated is None


def _renew_cohort(
    directory: SiteDirectory,
    table: MappedSource,
    entry: CohortEntry,
    cohorts: Sequence[CohortEntry],
    repeated: CohortEntry,
) -> tuple[CohortEntry, ...]:
    """Return `cohorts` with `entry`, the frozen copy of `table`, in place of `repeated`."""
    _check_shared_identifiers(directory, table, entry, [item for item in cohorts if item is not repeated])
    # Another approved column would change the cohort's id, and so cost a refresh.
    records, approval = directory.open_cohort(entry), directory.read_config().approval
    new_names = set(records.variable_names) - set(list_compared_names(directory, records, repeated))
    # With a charge and no approval, site.json was lost, and any of them may have been approved.
    is_charged = read_intact_chain(directory, directory.read_config().site_name).head_sequence_number
    assumed_names = new_names if is_charged else ()
    omitted_names = new_names.intersection(approval.variable_names if approval else assumed_names)
    renewed = replace(
        _omit_columns(directory, entry, omitted_names),
        frozen_at=min(entry.frozen_at, repeated.frozen_at),
        export_path=repeated.export_path or entry.export_path,
        is_salted=repeated.is_salted,
        has_earlier_approval=repeated.has_earlier_approval,
    )
    return tuple(renewed if item is repeated else item for item in cohorts)


def _recover_served_addition(
    directory: SiteDirectory, table: MappedSource, mapping_path: Path | None
) -> bool:
    """While a refresh waits: renew the lost addition in service that `table` repeats, if there is one."""
    snapshot = directory.read_snapshot()
    cohorts = _mark_lost_additions(directory, snapshot.cohorts)
    if not (lost := [cohort for cohort in cohorts if cohort.is_lost]):
        return False
    earlier_records = next(iter(_open_intact_cohorts(directory, cohorts[:1])), None)
    try:
        if table.dictionary.variables != snapshot.dictionary.variables:
            table = table.remap(snapshot.dictionary)
        entry = _freeze_entry(directory, table, mapping_path, earlier_records)
    except InputError:
        # An addition to the refresh need not be valid for the snapshot in service.
        return False
    if repeated := find_repeated_cohort(directory, table, entry, lost):
        snapshot = replace(snapshot, cohorts=_renew_cohort(directory, table, entry, cohorts, repeated))
        with directory.hold_lock("config"):
            directory.write_config(replace(directory.read_config(), snapshot=snapshot))
    return repeated is not None


def match_charged_additions(directory: SiteDirectory) -> None:
    """Omit the columns that a recovered addition was charged without. They would cost a refresh."""
    # The caller's change has taken effect, and the next command tries again.
    with suppress(FedcausalError, OSError):
        if names := find_omitted_names(directory, config := directory.read_config()):
            with _change_cohorts(directory):
                snapshot = directory.read_snapshot()
                cohorts = tuple(
                    _omit_columns(directory, item, names.get(item, ())) for item in snapshot.cohorts
                )
                directory.swap_config(config, replace(config, snapshot=replace(snapshot, cohorts=cohorts)))


def complete_recovery(directory: SiteDirectory) -> None:
    """Precedes an approval, which can change the ids of the restored additions. No failure prevents it."""
    with suppress(FedcausalError, OSError):
        if _list_restored_additions(directory, directory.read_config()):
            with _change_cohorts(directory):
                _record_restored_additions(directory)


def _list_restored_additions(
    directory: SiteDirectory, config: SiteConfig
) -> list[tuple[tuple[str, ...], int]]:
    """Return the columns and the `frozen_at` of each empty addition that only the ledger has."""
    # While a cohort is lost, the recovery is not complete.
    with suppress(FedcausalError):
        if config.approval and config.snapshot:
            keys, chain = directory.read_keys(), read_intact_chain(directory, config.site_name)
            frozen, snapshot = open_frozen_cohorts(
                directory, keys, config.approval, config.snapshot, chain.accountant
            )
            pairs = zip(frozen, snapshot.cohorts, strict=False)
            return [(item.restored_names, entry.frozen_at) for item, entry in pairs if item.restored_names]
    return []


def _record_restored_additions(directory: SiteDirectory) -> None:
    """A later empty export would otherwise take one's paid id, and so show that it has no patient."""
    config, snapshot, entries = directory.read_config(), directory.read_snapshot(), []
    approved_names = config.approval.variable_names if config.approval else ()
    unapproved_names = set(snapshot.dictionary.names).difference(approved_names)
    for names, frozen_at in _list_restored_additions(directory, config):
        variables = map(snapshot.dictionary.get_variable, names)
        columns = {v.name: np.empty(0, np.uint8 if v.is_discrete else np.float32) for v in variables}
        entry = _freeze_entry(directory, adapt_table(MemoryTable(columns), snapshot.dictionary), None)
        if has_identifiers := snapshot.cohorts[-1].has_identifiers:
            hashes = read_hashes(directory, snapshot.cohorts[-1])[:0]
            write_identifier_hashes(directory.get_cohort_path(entry) / IDENTIFIERS_FILE_NAME, hashes)
        entry = replace(entry, frozen_at=frozen_at, has_identifiers=has_identifiers)
        # The ledger does not show which unapproved columns the export has.
        entries.append(_omit_columns(directory, entry, unapproved_names))
    if entries:
        snapshot = replace(snapshot, cohorts=(*snapshot.cohorts, *entries))
        directory.swap_config(config, replace(config, snapshot=snapshot))


def commit_approval(
    directory: SiteDirectory, expected: SiteConfig, approval: Approval, installs_waiting_snapshot: bool
) -> bool:
    """Approve, and put the waiting snapshot into service, in one write.

    Return False, without a change, if site.json no longer holds `expected`, from which both were decided.
    """
    if not installs_waiting_snapshot:
        return directory.swap_config(expected, expected.apply_approval(approval))
    with _change_cohorts(directory):
        config = replace(expected, snapshot=expected.waiting_snapshot, waiting_snapshot=None)
        return directory.swap_config(expected, config.apply_approval(approval))


def check_frozen_records(
    directory: SiteDirectory,
    table: MappedSource,
    records: CohortTable,
    earlier_records: CohortTable | None = None,
) -> Hashes | None:
    """Validate `records`, the frozen copy of `table`, and return its identifier hashes if it has any."""
    hashes = None
    if table.has_identifiers:
        hashes = hash_identifiers(table, directory.read_keys().identifier_key)
        if len(hashes) != records.row_count:
            raise InputError("the export changed while it was being read; repeat the command")
    check_missing_codes(table, records, earlier_records)
    check_totals(table, records)
    return hashes


def check_one_row_per_patient(
    table: MappedSource, records: CohortTable, earlier_records: Sequence[CohortTable] = ()
) -> None:
    """Refuse evident repeats that no declared identifier shows. `records` is the frozen copy of `table`."""
    check_undeclared_identifiers(table)
    # Each comparison uses the columns that all its cohorts have, so one narrow cohort must not be in all.
    names = frozenset(records.variable_names)
    for shared_names in dict.fromkeys(
        names.intersection(item.variable_names) for item in (*earlier_records, records)
    ):
        holders = [item for item in earlier_records if shared_names.issubset(item.variable_names)]
        check_repeated_records(records, holders)
    if not table.has_identifiers:
        check_patient_count(records)
        # A derived variable agrees wherever its inputs do, also between distinct patients.
        measured_names = names.difference(derivation.name for derivation in table.dictionary.derivations)
        if measured_names:
            check_repeated_visits(ProjectedTable(records, tuple(sorted(measured_names))))


def check_renamed_columns(directory: SiteDirectory, source: MappedSource) -> None:
    """Raise InputError if `source` ignores a column and lacks an approved variable of the earlier exports."""
    config = directory.read_config()
    snapshot = config.waiting_snapshot or config.snapshot
    if snapshot is None:
        return
    tables = _open_intact_cohorts(directory, [snapshot.cohorts[0], snapshot.get_newest_entry()])
    absent_names = set(source.dictionary.names).difference(source.variable_names)
    absent_names.intersection_update(*(table.variable_names for table in tables))
    if config.approval:
        absent_names.intersection_update(config.approval.variable_names)
    ignored_columns = [
        name
        for name in source.ignored_columns
        if not PATIENT_IDENTIFIER_NAME.fullmatch(fold_column_name(name))
    ]
    if tables and absent_names and ignored_columns:
        raise InputError(
            f"{source.name} has no column for {', '.join(sorted(absent_names))}, which the snapshot has, and "
            f"these columns would be ignored: {', '.join(map(repr, ignored_columns))}. If one was renamed, "
            "set its `column` in the mapping file; otherwise pass --allow-absent-variables"
        )


def _lacks_columns(directory: SiteDirectory, entry: CohortEntry, other: CohortEntry) -> bool:
    """Return whether `other` has the identifiers or a variable that `entry` does not."""
    names, other_names = (set(directory.open_cohort(item).variable_names) for item in (entry, other))
    return (other.has_identifiers and not entry.has_identifiers) or not other_names <= names


def _require_ledger(directory: SiteDirectory) -> None:
    try:
        with directory.hold_lock("ledger"):
            fetch_lost_ledger(directory, _STUDY_TIMEOUT)
    except FedcausalError as error:
        raise type(error)(
            "the snapshot was not replaced, because the site cannot tell whether its budget covers a "
            f"refresh until it has the coordinator's ledger. Cause: {error}"
        ) from error


def _freeze_entry(
    directory: SiteDirectory,
    table: MappedSource,
    mapping_path: Path | None,
    earlier_records: CohortTable | None = None,
) -> CohortEntry:
    name = secrets.token_hex(8)
    path = directory.cohorts_directory / name
    content_digest = freeze_cohort(table, path)
    if (hashes := check_frozen_records(directory, table, open_cohort(path), earlier_records)) is not None:
        write_identifier_hashes(path / IDENTIFIERS_FILE_NAME, hashes)
    return CohortEntry(
        name,
        content_digest,
        frozen_at=int(time.time()),
        has_identifiers=hashes is not None,
        mapping_path=str(mapping_path.absolute()) if mapping_path else None,
        export_path=table.provenance.location,
        key_fingerprint=directory.read_key_fingerprint(),
        is_salted=True,
    )


def _omit_columns(directory: SiteDirectory, entry: CohortEntry, names: Collection[str]) -> CohortEntry:
    """Return `entry` without the variables `names`. If it has a column of one, the rest is frozen again."""
    entry = replace(entry, omitted_names=tuple(sorted({*entry.omitted_names, *names})))
    if entry.is_lost:
        return entry
    records = directory.open_cohort(entry)
    remaining_names = tuple(name for name in records.variable_names if name not in names)
    if remaining_names == records.variable_names:
        return entry
    path = directory.cohorts_directory / secrets.token_hex(8)
    content_digest = freeze_cohort(ProjectedTable(records, remaining_names), path)
    if entry.has_identifiers:
        write_identifier_hashes(path / IDENTIFIERS_FILE_NAME, read_hashes(directory, entry))
    return replace(entry, directory_name=path.name, content_digest=content_digest)


def _open_intact_cohorts(directory: SiteDirectory, cohorts: Sequence[CohortEntry]) -> list[FrozenTable]:
    tables = []
    for cohort in cohorts:
        # A lost or damaged cohort has nothing to protect.
        with suppress(FedcausalError):
            tables.append(directory.open_cohort(cohort))
    return tables


def _mark_lost_additions(directory: SiteDirectory, cohorts: Sequence[CohortEntry]) -> tuple[CohortEntry, ...]:
    def is_lost(cohort: CohortEntry) -> bool:
        try:
            directory.open_cohort(cohort)
            if cohort.has_identifiers:
                read_hashes(directory, cohort)
        except FedcausalError:
            return True
        return False

    return cohorts[0], *(replace(cohort, is_lost=is_lost(cohort)) for cohort in cohorts[1:])


def _keep_additions(
    directory: SiteDirectory,
    table: MappedSource,
    config: SiteConfig,
    snapshot: Snapshot,
    repeated: Sequence[Snapshot],
) -> Snapshot:
    """Return `snapshot` with the additions of one of `repeated`, whose first cohorts equal its only one.

    So a new dictionary, a new column or a recovery of cohorts/ removes no record and causes no charge.
    """
    (entry,) = snapshot.cohorts
    for earlier in repeated:
        first, *additions = _mark_lost_additions(directory, earlier.cohorts)
        if not additions:
            continue
        # The frozen codes have the meaning that the earlier dictionary gave them.
        changed = set(earlier.dictionary.variables).difference(snapshot.dictionary.variables)
        changed_names = {variable.name for variable in changed}
        approved_names = config.approval.variable_names if config.approval else earlier.dictionary.names
        changed_names |= _find_corrected_names(directory, entry, first, approved_names)
        columns = [set(item.variable_names) for item in _open_intact_cohorts(directory, [entry, *additions])]
        if any(
            names <= changed_names or names.intersection(changed_names, approved_names) for names in columns
        ):
            continue
        # A lost copy cannot drop a redefined column, and may still return from a backup.
        if any(addition.is_lost for addition in additions) and changed_names & columns[0]:
            continue
        if first.key_fingerprint in ("", entry.key_fingerprint):
            _check_shared_identifiers(directory, table, entry, additions)
            omitted_names = changed_names | (set(snapshot.dictionary.names) - set(earlier.dictionary.names))
            # No later export can show whether it corrects a variable that the first cohort no longer has.
            dropped_names = {
                name for item in _open_intact_cohorts(directory, [first]) for name in item.variable_names
            }.difference(columns[0], approved_names)
            if any(names <= changed_names | dropped_names for names in columns):
                continue
            # A new mapping file, too, can give the export a column that an intact addition lacks.
            absent_names = (
                set()
                if addition.is_lost
                else dropped_names | (columns[0] - set(directory.open_cohort(addition).variable_names))
                for addition in additions
            )
            kept = (
                _omit_columns(directory, addition, omitted_names | names)
                for addition, names in zip(additions, absent_names, strict=True)
            )
            return replace(snapshot, cohorts=(entry, *kept))
    return snapshot


def _find_corrected_names(
    directory: SiteDirectory, entry: CohortEntry, other: CohortEntry, equal_names: Collection[str]
) -> set[str]:
    """Return the shared variables that differ between two cohorts which are equal in `equal_names`."""
    tables = _open_intact_cohorts(directory, [entry, other])
    shared_names = set(tables[0].variable_names).intersection(tables[-1].variable_names)

    def has_difference(names: Collection[str]) -> bool:
        compared_names = tuple(sorted(shared_names.intersection({*equal_names, *names})))
        return len({compute_content_digest(ProjectedTable(table, compared_names)) for table in tables}) > 1

    other_names = shared_names.difference(equal_names)
    if entry.content_digest == other.content_digest or not (other_names and has_difference(other_names)):
        return set()
    return {name for name in other_names if has_difference([name])}


def _has_same_records(
    directory: SiteDirectory, approval: Approval | None, entry: CohortEntry, other: CohortEntry
) -> bool:
    """Return whether the cohorts are equal in the approved variables that both have."""
    if entry.content_digest == other.content_digest:
        return True
    with suppress(CorruptCohortError):
        table, other_table = directory.open_cohort(entry), directory.open_cohort(other)
        shared_names = set(table.variable_names).intersection(other_table.variable_names)
        names = sorted(shared_names.intersection(approval.variable_names) if approval else shared_names)
        return table.row_count == other_table.row_count and (
            compute_projection_digest(directory.get_cohort_path(entry), table, names)
            == compute_projection_digest(directory.get_cohort_path(other), other_table, names)
        )
    return False


def _check_added_patients(
    directory: SiteDirectory, entry: CohortEntry, earlier: Snapshot, has_same_records: bool
) -> None:
    """Raise InputError if `entry` is the first export of `earlier` again, and so lacks its additions."""
    first, *additions = _mark_lost_additions(directory, earlier.cohorts)
    additions = [addition for addition in additions if not addition.is_lost]
    added_count = sum(directory.open_cohort(addition).row_count for addition in additions)
    is_first_export = entry.export_path is not None and first.export_path in (None, entry.export_path)
    with suppress(CorruptCohortError):
        if all(can_compare_identifiers(entry, cohort) for cohort in (first, *additions)):
            hashes = read_hashes(directory, entry)
            counts = (
                count_shared_identifiers(hashes, read_hashes(directory, item)) for item in (first, *additions)
            )
            is_first_export = next(counts) > 0 and not any(counts)
        else:
            growth = directory.open_cohort(entry).row_count - directory.open_cohort(first).row_count
            is_first_export = growth == 0 or (is_first_export and 2 * growth < added_count)
    if added_count and (has_same_records or is_first_export):
        raise InputError(
            f"the export lacks the snapshot's {added_count:,} added records, which cannot be kept because "
            "values or definitions have changed since they were frozen. Export all patients, or pass "
            "--replace to delete the additions and then repeat each --add"
        )


def _check_not_empty(directory: SiteDirectory, entry: CohortEntry, earlier: Snapshot | None) -> None:
    """An empty first cohort of an earlier release can be repeated, as in a recovery."""
    is_repeated = earlier is not None and earlier.cohorts[0].content_digest == entry.content_digest
    if not (directory.open_cohort(entry).row_count or is_repeated):
        raise InputError(
            f"{entry.export_path or 'the export'} has no records; only --add and --replace accept that"
        )


def _check_record_count(records: CohortTable, replaced: Sequence[CohortTable]) -> None:
    old_count = sum(table.row_count for table in replaced)
    if 2 * records.row_count < old_count:
        raise InputError(
            f"the export has {records.row_count:,} records and would replace a snapshot of {old_count:,}; "
            "pass --add if it holds only new patients, or --replace to delete the snapshot's records"
        )


def _check_shared_identifiers(
    directory: SiteDirectory, table: MappedSource, entry: CohortEntry, others: Sequence[CohortEntry]
) -> None:
    comparable = [other for other in others if can_compare_identifiers(entry, other) and not other.is_lost]
    if comparable:
        hashes = compute_comparable_hashes(directory, table, entry, comparable)
        counts = (count_shared_identifiers(hashes, read_hashes(directory, other)) for other in comparable)
        if shared_count := sum(counts):
            raise InputError(
                f"{shared_count} of the cohort's patients are already in the snapshot; export only new "
                "patients, or take a new snapshot of all of them with --replace"
            )


def _check_disjoint(
    directory: SiteDirectory,
    table: MappedSource,
    entry: CohortEntry,
    others: Sequence[CohortEntry],
    is_known_disjoint: bool,
) -> None:
    if lost := [other for other in others if other.is_lost]:
        raise InputError(
            f"cannot check that the cohort's patients are new, because {len(lost)} earlier additions are "
            f"lost, such as that of {lost[0].export_path or time.ctime(lost[0].frozen_at)}; add those again "
            "first, or take a new snapshot with --replace"
        )
    _check_shared_identifiers(directory, table, entry, others)
    if is_known_disjoint:
        return
    others = [other for other in others if other.has_identifiers or directory.open_cohort(other).row_count]
    if unidentified := [cohort for cohort in (entry, *others) if not cohort.has_identifiers]:
        locations = dict.fromkeys(cohort.export_path or "an earlier export" for cohort in unidentified[:3])
        raise InputError(
            "cannot check that the cohort's patients are new: --add needs identifiers, but no patient_id was "
            f"declared for {', '.join(locations)}. Declare it in each mapping file, and repeat `snapshot` "
            "and each --add on the same records, which costs nothing. Without an identifier column, take a "
            "new snapshot of all patients instead"
        )
    if not all(can_compare_identifiers(entry, other) for other in others):
        raise InputError(
            "cannot check that the cohort's patients are new, because an earlier cohort's identifiers may "
            "be hashed under another secret; repeat `snapshot` and each --add, or take a new snapshot"
        )


@contextmanager
def _change_cohorts(directory: SiteDirectory) -> Iterator[None]:
    """Afterwards, delete every cohort that site.json does not list: replaced, refused or interrupted."""
    directory.read_config()
    with directory.hold_lock("snapshot", should_wait=False):
        directory.cohorts_directory.mkdir(mode=0o700, exist_ok=True)
        directory.delete_check_directories()
        earlier_names = {path.name for path in directory.cohorts_directory.glob("[!.]*")}
        try:
            yield
        finally:
            config = directory.read_config()
            kept_names = config.list_directory_names()
            # The command has failed, and site.json may be new or outdated, so nothing has replaced these.
            if not directory.has_first_cohort(config):
                kept_names |= earlier_names
            for path in directory.cohorts_directory.iterdir():
                if path.name not in kept_names and _COHORT_DIRECTORY_NAME.fullmatch(path.name):
                    shutil.rmtree(path)
