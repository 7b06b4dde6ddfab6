"""Refuses a frozen export that repeats a patient, or that drops records or columns by mistake."""

import time
from collections.abc import Collection, Sequence
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from fedcausal.ingest.errors import CorruptCohortError
from fedcausal.ingest.frozen.cohort import FrozenTable, compute_projection_digest
from fedcausal.ingest.sources.source import MappedSource
from fedcausal.ingest.table import CohortTable, ProjectedTable
from fedcausal.ingest.validation.identifiers import (
    PATIENT_IDENTIFIER_NAME,
    Hashes,
    check_undeclared_identifiers,
    count_shared_identifiers,
    hash_earlier_spellings,
    hash_identifiers,
)
from fedcausal.ingest.validation.missing_codes import check_missing_codes
from fedcausal.ingest.validation.repeated_visits import check_repeated_visits
from fedcausal.ingest.validation.repeats import check_patient_count, check_repeated_records
from fedcausal.ingest.validation.totals import check_totals
from fedcausal.protocol.errors import FedcausalError, InputError
from fedcausal.protocol.text_values import fold_column_name
from fedcausal.site.lifecycle.state import CohortEntry, SiteConfig, Snapshot, list_columns
from fedcausal.site.storage.cohort_files import (
    can_compare_cohort,
    is_lost_cohort,
    read_hashes,
)
from fedcausal.site.storage.directory import SiteDirectory


def check_frozen_records(
    directory: SiteDirectory,
    table: MappedSource,
    records: CohortTable,
    earlier_records: CohortTable | None = None,
) -> Hashes | None:
    """Validate `records`, the frozen copy of `table`, and return its identifier hashes if it has any."""
    hashes = None
    if table.has_identifiers:
        hashes = hash_identifiers(table, directory.read_keys().identifier_key, records.row_count)
        if len(hashes) != records.row_count:
            raise InputError("the export changed while it was being read; repeat the command")
    check_missing_codes(table, records, earlier_records)
    check_totals(table, records)
    return hashes


def check_one_row_per_patient(
    table: MappedSource, records: CohortTable, earlier_records: Sequence[CohortTable] = ()
) -> None:
    """Refuse evident repeats that no declared identifier shows. `records` is the frozen copy of `table`."""
    check_undeclared_identifiers(table, records.row_count)
    # Each comparison uses the columns that all its cohorts have, so one narrow cohort must not be in all.
    names = frozenset(records.variable_names)
    for shared_names in dict.fromkeys(
        names.intersection(item.variable_names) for item in (*earlier_records, records)
    ):
        holders = [item for item in earlier_records if shared_names.issubset(item.variable_names)]
        check_repeated_records(records, holders, table.dictionary.time_names, table.dictionary.dates)
    if not table.has_identifiers:
        check_patient_count(records)
        # A derived variable agrees wherever its inputs do, also between distinct patients.
        measured_names = names.difference(derivation.name for derivation in table.dictionary.derivations)
        if measured_names:
            check_repeated_visits(ProjectedTable(records, tuple(sorted(measured_names))))


def check_renamed_columns(directory: SiteDirectory, source: MappedSource) -> None:
    """Raise InputError if `source` ignores a column and lacks an approved variable of the earlier exports."""
    config = directory.read_config()
    absent_names = set(source.dictionary.names).difference(source.variable_names)
    if snapshot := config.newest_snapshot:
        tables = open_intact_cohorts(directory, [snapshot.cohorts[0], snapshot.cohorts[-1]])
        absent_names.intersection_update(*(table.variable_names for table in tables) if tables else [()])
    elif (corrected := config.corrected_entry) and config.approval:
        absent_names.difference_update(corrected.omitted_names)
    else:
        return
    if config.approval:
        absent_names.intersection_update(config.approval.variable_names)
    ignored_columns = [
        name
        for name in source.ignored_columns
        if not PATIENT_IDENTIFIER_NAME.fullmatch(fold_column_name(name))
    ]
    if absent_names and ignored_columns:
        raise InputError(
            f"{source.name} has no column for {', '.join(sorted(absent_names))}, which the snapshot has, and "
            f"these columns would be ignored: {', '.join(map(repr, ignored_columns))}. If one was renamed, "
            "set its `column` in the mapping file; otherwise pass --allow-absent-variables"
        )


def open_intact_cohorts(directory: SiteDirectory, cohorts: Sequence[CohortEntry]) -> list[FrozenTable]:
    tables = []
    for cohort in cohorts:
        # A lost or damaged cohort has nothing to protect.
        with suppress(FedcausalError):
            tables.append(directory.open_cohort(cohort))
    return tables


def has_same_records(directory: SiteDirectory, entry: CohortEntry, other: CohortEntry) -> bool:
    """Return whether the entries are equal in the columns that both have."""
    return entry.content_digest == other.content_digest or has_equal_columns(
        (directory, entry), (directory, other)
    )


def has_equal_columns(
    *copies: tuple[SiteDirectory, CohortEntry], names: Collection[str] | None = None
) -> bool:
    """Return whether the copies are equal in those of `names` that all have. False if one is lost."""
    with suppress(CorruptCohortError):
        tables = {item.get_cohort_path(entry): item.open_cohort(entry) for item, entry in copies}
        columns = set.intersection(*(set(table.variable_names) for table in tables.values()))
        shared_names = sorted(columns if names is None else columns.intersection(names))
        if len({table.row_count for table in tables.values()}) == 1 and (shared_names or names is None):
            return len({compute_projection_digest(*item, shared_names) for item in tables.items()}) == 1
    return False


def find_same_addition(
    directory: SiteDirectory, table: MappedSource, entry: CohortEntry, snapshot: Snapshot
) -> CohortEntry | None:
    """Return the entry of `snapshot` that has the patients and values of `entry`, the frozen copy of `table`.

    An empty export is never a repeat, because it has no patient to add twice.
    """
    for other in snapshot.cohorts if entry.row_count else ():
        if other.row_count not in (0, entry.row_count) or not has_same_records(directory, entry, other):
            continue
        # A few new patients can have the values of earlier ones.
        if not _can_compare_identifiers(entry, other):
            return other
        if _count_shared_patients(directory, table, entry, [other]) == entry.row_count:
            return other
    return None


def keep_additions(
    directory: SiteDirectory, table: MappedSource, snapshot: Snapshot, config: SiteConfig
) -> Snapshot:
    """Return `snapshot`, with the additions of the newest one in `config` if that has the same full export.

    So a new dictionary or a new column removes no record. Raise InputError if records would be dropped.
    """
    (entry,), earlier = snapshot.cohorts, config.newest_snapshot
    if earlier:
        # Also without a kept addition, or the size of the sealed history would show equal records.
        dictionaries = tuple(item for item in earlier.list_dictionaries() if item != snapshot.dictionary)
        snapshot = replace(snapshot, addition_dictionaries=dictionaries)
    if earlier and not snapshot.extraction and has_same_records(directory, entry, earlier.cohorts[0]):
        first, *additions = earlier.cohorts
        columns, earlier_columns = (
            set(list_columns(item.dictionary, item.dictionary.names)) for item in (snapshot, earlier)
        )
        # The frozen codes have the meaning that the earlier dictionary gave them.
        changed = set(earlier.dictionary.variables).difference(snapshot.dictionary.variables)
        # No later export can show whether it corrects a column that this one no longer has.
        dropped_names = earlier_columns.intersection(entry.omitted_names).difference(first.omitted_names)
        invalid_names = dropped_names.union(variable.name for variable in changed)
        if all(
            invalid_names.issubset(other.omitted_names) and other.key_fingerprint == entry.key_fingerprint
            for other in additions
        ):
            check_shared_identifiers(directory, table, entry, additions)
            kept = (
                replace(
                    other, omitted_names=tuple(sorted((columns - earlier_columns).union(other.omitted_names)))
                )
                for other in additions
            )
            return replace(snapshot, cohorts=(entry, *kept))
    if earlier:
        _check_dropped_records(directory, entry, earlier)
    elif config.corrected_entry and entry.row_count:
        _check_record_count(entry, config.corrected_entry.row_count)
    if not entry.row_count:
        raise InputError(
            f"{entry.export_path or 'the export'} has no records; only --add and --replace accept that"
        )
    return snapshot


def _check_record_count(entry: CohortEntry, earlier_count: int) -> None:
    if 2 * entry.row_count < earlier_count:
        raise InputError(
            f"the export has {entry.row_count:,} records and would replace a snapshot of {earlier_count:,}; "
            "pass --add if it holds only new patients, or --replace to delete the snapshot's records"
        )


def _check_dropped_records(directory: SiteDirectory, entry: CohortEntry, earlier: Snapshot) -> None:
    """Raise InputError if `entry` looks like an addition, or like `earlier` without its additions."""
    first_count, *added_counts = (
        other.row_count if is_lost_cohort(directory, other) else directory.open_cohort(other).row_count
        for other in earlier.cohorts
    )
    _check_record_count(entry, first_count + sum(added_counts))
    lacks_additions = entry.row_count == first_count
    if any(added_counts) and not find_comparison_obstacle(directory, entry, earlier.cohorts, False):
        hashes = read_hashes(directory, entry)
        first_shared_count, *shared_counts = (
            other.has_identifiers and count_shared_identifiers(hashes, read_hashes(directory, other))
            for other in earlier.cohorts
        )
        lacks_additions = first_shared_count > 0 and not any(shared_counts)
    if any(added_counts) and lacks_additions:
        raise InputError(
            f"the export lacks the snapshot's {sum(added_counts):,} added records, which cannot be kept "
            "because values or definitions have changed since they were frozen. Export all patients, or pass "
            "--replace to delete the additions"
        )


def _can_compare_identifiers(entry: CohortEntry, other: CohortEntry) -> bool:
    """`entry` is newly frozen. Hashes under different secrets never match."""
    return entry.has_identifiers and other.has_identifiers and other.key_fingerprint == entry.key_fingerprint


def _count_shared_patients(
    directory: SiteDirectory, table: MappedSource, entry: CohortEntry, others: Sequence[CohortEntry]
) -> int:
    others = [
        item
        for item in others
        if _can_compare_identifiers(entry, item) and can_compare_cohort(directory, item)
    ]
    if not others:
        return 0
    # Only a cohort of format 1 has identifiers and no `export_path`.
    has_format_1 = any(other.export_path is None for other in others)
    earlier_hashes = hash_earlier_spellings(table, directory.read_keys().identifier_key, has_format_1)
    hashes = np.union1d(read_hashes(directory, entry), earlier_hashes)
    return sum(count_shared_identifiers(hashes, read_hashes(directory, item)) for item in others)


def check_shared_identifiers(
    directory: SiteDirectory, table: MappedSource, entry: CohortEntry, others: Sequence[CohortEntry]
) -> None:
    if shared_count := _count_shared_patients(directory, table, entry, others):
        raise InputError(
            f"{shared_count} of the cohort's patients are already in the snapshot, or were retracted from "
            "it; export only new patients, or take a new snapshot of all of them with --replace"
        )


def find_comparison_obstacle(
    directory: SiteDirectory, entry: CohortEntry, others: Sequence[CohortEntry], is_known_disjoint: bool
) -> str:
    """Return why identifiers cannot show that `entry` is disjoint from `others`, as the end of a message."""
    if lost := [other for other in others if not can_compare_cohort(directory, other)]:
        return (
            f", because {len(lost)} earlier cohorts are lost, such as that of "
            f"{lost[0].export_path or time.ctime(lost[0].frozen_at)}; run `fedcausal site recover` with "
            "those exports first, or take a new snapshot of all patients with --replace"
        )
    if is_known_disjoint:
        return ""
    others = [other for other in others if other.has_identifiers or directory.open_cohort(other).row_count]
    if unidentified := [cohort for cohort in (entry, *others) if not cohort.has_identifiers]:
        locations = dict.fromkeys(cohort.export_path or "an earlier export" for cohort in unidentified[:3])
        return (
            f": --add needs identifiers, but no patient_id was declared for {', '.join(locations)}. Declare "
            "it in the mapping file, and run `snapshot` on all earlier patients, which costs nothing if the "
            "export is unchanged. Without an identifier column, use `snapshot` in place of --add"
        )
    if not all(_can_compare_identifiers(entry, other) for other in others):
        return (
            ", because an earlier cohort's identifiers may be hashed under another secret; take a new "
            "snapshot of all patients"
        )
    return ""
