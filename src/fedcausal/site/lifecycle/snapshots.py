"""Freezes the steward's files into a new snapshot, or into a cohort added to the current one."""

import secrets
import time
from collections.abc import Collection, Sequence
from contextlib import nullcontext, suppress
from pathlib import Path

from msgspec.structs import replace

from fedcausal.api.site_messages import MAX_COHORT_COUNT
from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.errors import CorruptCohortError
from fedcausal.ingest.frozen.cohort import FrozenTable, compute_projection_digest, freeze_cohort, open_cohort
from fedcausal.ingest.sources.source import MappedSource, adapt_table
from fedcausal.ingest.table import CohortTable, ProjectedTable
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
from fedcausal.site.lifecycle import commands
from fedcausal.site.lifecycle.equal_cohorts import (
    IDENTIFIERS_FILE_NAME,
    can_compare_identifiers,
    compute_comparable_hashes,
    find_repeated_cohort,
    is_lost_cohort,
    list_compared_names,
    read_hashes,
)
from fedcausal.site.lifecycle.state import Approval, CohortEntry, SiteConfig, Snapshot
from fedcausal.site.reports import build_outlook
from fedcausal.site.service.replicated_history import open_link
from fedcausal.site.service.replicated_ledger import fetch_lost_ledger
from fedcausal.site.storage.cohort_files import change_cohorts, compute_identifier_digest
from fedcausal.site.storage.directory import SiteDirectory

_STUDY_TIMEOUT = 30.0


def fetch_dictionary(site_directory: Path, timeout: float = _STUDY_TIMEOUT) -> Dictionary:
    directory = SiteDirectory(site_directory)
    with open_link(directory, timeout) as link:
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
    with change_cohorts(directory):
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
            kept_waiting = None
            if not may_shrink:
                earlier = config.list_snapshots()
                repeated = [
                    item
                    for item in earlier
                    if _has_same_records(directory, config.approval, entry, item.cohorts[0])
                ]
                snapshot = _keep_additions(directory, table, config, snapshot, repeated)
                if config.snapshot in repeated and config.waiting_snapshot not in repeated:
                    kept_waiting = config.waiting_snapshot
                if len(snapshot.cohorts) == 1:
                    _check_record_count(directory.open_cohort(entry), replaced)
                    for item in repeated or earlier:
                        _check_added_patients(directory, entry, item, bool(repeated))
                _check_not_empty(directory, entry, config.snapshot)
            command: commands.Command = commands.ReplaceSnapshot(snapshot, kept_waiting is not None)
            if needs_budget and not is_trial and not _is_affordable(directory, config.approval, snapshot):
                if kept_waiting:
                    raise InputError(
                        "the export repeats the records in service, but the budget does not cover it, so it "
                        "would replace the waiting refresh; pass --replace to delete that refresh"
                    )
                command = commands.DeferSnapshot(snapshot)
            if directory.commit_command(command, expected=config):
                return


def _is_affordable(directory: SiteDirectory, approval: Approval | None, snapshot: Snapshot) -> bool:
    """Additions are charged in parallel with the first cohort, so missing ones do not change the result."""
    missing = directory.list_missing_cohorts(snapshot)
    present = replace(snapshot, cohorts=tuple(entry for entry in snapshot.cohorts if entry not in missing))
    return approval is None or build_outlook(directory.path, approval, present).is_affordable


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
    with change_cohorts(directory):
        if directory.read_config().conflicting_snapshot:
            raise InputError(
                "two copies of the site have frozen different records; run `fedcausal site recover`"
            )
        snapshot = directory.read_newest_snapshot()
        table = adapt_table(table, snapshot.dictionary)
        if table.dictionary.variables != snapshot.dictionary.variables:
            raise InputError(
                "a refresh changed the dictionary while the export was opened; repeat the command"
            )
        earlier_records = _open_intact_cohorts(directory, snapshot.cohorts)
        entry = _freeze_entry(directory, table, mapping_path, next(iter(earlier_records), None))
        cohorts = snapshot.cohorts
        # Adding the same records again changes nothing, so a nightly job can be repeated.
        if repeated := find_repeated_cohort(directory, table, entry, cohorts):
            _renew_cohort(directory, table, entry, cohorts, repeated)
            return False
        if len(cohorts) >= MAX_COHORT_COUNT:
            raise InputError(f"a snapshot has at most {MAX_COHORT_COUNT - 1} additions; take a new snapshot")
        _check_disjoint(directory, table, entry, cohorts, is_known_disjoint)
        if not is_trial:
            check_one_row_per_patient(table, directory.open_cohort(entry), earlier_records)
        return directory.commit_command(commands.AddCohort(entry, cohorts))


def _renew_cohort(
    directory: SiteDirectory,
    table: MappedSource,
    entry: CohortEntry,
    cohorts: Sequence[CohortEntry],
    repeated: CohortEntry,
) -> None:
    """Replace `repeated`, one of `cohorts`, by `entry`, the frozen copy of `table`, unless that has less."""
    if not is_lost_cohort(directory, repeated) and _lacks_columns(directory, entry, repeated):
        # It is still a command. The coordinator would otherwise see which columns the export has.
        entry = repeated
    else:
        _check_shared_identifiers(directory, table, entry, [item for item in cohorts if item is not repeated])
        # Another approved column would change the cohort's id, and so cost a refresh.
        records, approval = directory.open_cohort(entry), directory.read_config().approval
        new_names = set(records.variable_names) - set(list_compared_names(directory, records, repeated))
        entry = _omit_columns(
            directory, entry, new_names.intersection(approval.variable_names if approval else ())
        )
    directory.commit_command(commands.RenewCohort(repeated.directory_name, entry))


def commit_approval(
    directory: SiteDirectory, expected: SiteConfig, approval: Approval, installs_waiting_snapshot: bool
) -> bool:
    """Approve, and put the waiting snapshot into service, in one command.

    Return False, without a change, if the configuration is no longer `expected`, the basis of both.
    """
    with change_cohorts(directory) if installs_waiting_snapshot else nullcontext():
        return directory.commit_command(commands.Approve(approval, installs_waiting_snapshot), expected)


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
    tables = _open_intact_cohorts(directory, [snapshot.cohorts[0], snapshot.cohorts[-1]])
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
        identifier_digest="" if hashes is None else compute_identifier_digest(hashes),
        is_salted=True,
        omitted_names=tuple(sorted(set(table.dictionary.names).difference(table.variable_names))),
    )


def _omit_columns(directory: SiteDirectory, entry: CohortEntry, names: Collection[str]) -> CohortEntry:
    """Return `entry` without the variables `names`. If it has a column of one, the rest is frozen again."""
    entry = replace(entry, omitted_names=tuple(sorted({*entry.omitted_names, *names})))
    if is_lost_cohort(directory, entry):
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
        first, *additions = earlier.cohorts
        if not additions:
            continue
        # The frozen codes have the meaning that the earlier dictionary gave them.
        changed = set(earlier.dictionary.variables).difference(snapshot.dictionary.variables)
        changed_names = {variable.name for variable in changed}
        approved_names = config.approval.variable_names if config.approval else earlier.dictionary.names
        changed_names |= _find_corrected_names(directory, entry, first, approved_names)
        columns = [set(item.variable_names) for item in _open_intact_cohorts(directory, [entry, *additions])]
        if any(names.intersection(changed_names, approved_names) for names in columns):
            continue
        # No later export can show whether it corrects a variable that the first cohort no longer has.
        dropped_names = set(earlier.dictionary.names).difference(first.omitted_names, columns[0])
        removed_names = changed_names | dropped_names
        if any(names <= removed_names for names in columns) or first.key_fingerprint != entry.key_fingerprint:
            continue
        # The digest of a lost addition is known only with all its columns.
        lost = (addition for addition in additions if is_lost_cohort(directory, addition))
        if any(removed_names.difference(addition.omitted_names) for addition in lost):
            continue
        _check_shared_identifiers(directory, table, entry, additions)
        omitted_names = removed_names | (set(snapshot.dictionary.names) - set(earlier.dictionary.names))
        kept = (_omit_columns(directory, addition, omitted_names) for addition in additions)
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
    first, *additions = earlier.cohorts
    additions = [addition for addition in additions if not is_lost_cohort(directory, addition)]
    if has_same_records and (lost_count := len(earlier.cohorts) - 1 - len(additions)):
        raise InputError(
            f"the export lacks {lost_count} lost additions, which cannot be kept because variables have "
            "changed since. Run `fedcausal site recover` first, or pass --replace to delete them"
        )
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
    comparable = [
        other
        for other in others
        if can_compare_identifiers(entry, other) and not is_lost_cohort(directory, other)
    ]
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
    if lost := [other for other in others if is_lost_cohort(directory, other)]:
        raise InputError(
            f"cannot check that the cohort's patients are new, because {len(lost)} earlier cohorts are "
            f"lost, such as that of {lost[0].export_path or time.ctime(lost[0].frozen_at)}; run "
            "`fedcausal site recover` first, or take a new snapshot with --replace"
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
