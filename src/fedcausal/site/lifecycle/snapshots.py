"""Freezes the steward's files into a new snapshot, or into a cohort added to the current one."""

import dataclasses
import secrets
import time
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from fedcausal.api.site_messages import Study
from fedcausal.ingest.frozen.cohort import freeze_cohort, open_cohort
from fedcausal.ingest.sources.source import MappedSource, adapt_table
from fedcausal.ingest.table import CohortTable
from fedcausal.ingest.validation.identifiers import (
    write_identifier_hashes,
)
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.extraction import find_study_mismatch
from fedcausal.runtime.calendar_clock import get_today
from fedcausal.site.lifecycle import commands
from fedcausal.site.lifecycle.calendar_updates import build_forecast
from fedcausal.site.lifecycle.cohort_recovery import recover_from_copy
from fedcausal.site.lifecycle.export_checks import (
    check_frozen_records,
    check_one_row_per_patient,
    check_shared_identifiers,
    find_comparison_obstacle,
    find_same_addition,
    has_equal_columns,
    has_same_records,
    keep_additions,
    open_intact_cohorts,
)
from fedcausal.site.lifecycle.state import CohortEntry, SiteConfig, Snapshot, list_columns, list_shared_names
from fedcausal.site.lifecycle.transitions import apply_command
from fedcausal.site.service.replicated_history import open_link
from fedcausal.site.storage.cohort_files import (
    change_cohorts,
    compute_identifier_digest,
)
from fedcausal.site.storage.directory import IDENTIFIERS_FILE_NAME, SiteDirectory

OMOP_ADDITION_MESSAGE = (
    "an export from an OMOP study file has one cut-off date for all patients, so it takes no additions; "
    "run `snapshot` without --add"
)
_STUDY_TIMEOUT = 30.0
# An addition's values are compared with the full export and this many of the latest additions.
_MAX_COMPARED_ADDITION_COUNT = 400


class OutdatedDirectoryError(InputError):
    """An export was checked against a manifest that the coordinator's copy has since replaced."""


def fetch_study(site_directory: Path, timeout: float = _STUDY_TIMEOUT) -> Study:
    """Only the steward's approval selects a population, so one in the dictionary is ignored."""
    with open_link(SiteDirectory(site_directory), timeout) as link:
        study = link.get_study()
    return replace(study, dictionary=replace(study.dictionary, population=None))


def fetch_dictionary(site_directory: Path, timeout: float = _STUDY_TIMEOUT) -> Dictionary:
    return fetch_study(site_directory, timeout).dictionary


def take_snapshot(
    site_directory: Path,
    table: CohortTable,
    dictionary: Dictionary,
    *,
    mapping_path: Path | None = None,
    may_shrink: bool = True,
    is_trial: bool = True,
    thread_count: int | None = None,
) -> CohortEntry | None:
    """Make `table` the waiting export, and return its entry.

    Without `may_shrink`, a full export that is frozen again keeps its additions, and one that would drop
    records by mistake is refused. Return None for a repeat of the export in service while another one waits.
    A trial may resample its patients. The steward's commands are not trials.
    """
    directory, table = SiteDirectory(site_directory), adapt_table(table, dictionary)
    dictionary = replace(dictionary, study_name=directory.study_name if directory.is_further_study else "")
    extraction = table.provenance.extraction
    if mismatch := find_study_mismatch(dictionary.study_digest, extraction):
        raise InputError(f"{mismatch}; pass that file with --omop")
    with change_cohorts(directory):
        entry = _freeze_entry(directory, table, mapping_path, thread_count=thread_count)
        if not is_trial:
            check_one_row_per_patient(table, directory.open_cohort(entry))
        recover_from_copy(directory, entry)
        while True:
            history, snapshot = directory.read_history(), Snapshot(dictionary, (entry,), extraction)
            if not may_shrink:
                is_repeat = [
                    item.extraction == extraction and has_same_records(directory, entry, item.cohorts[0])
                    for item in history.config.list_valid_snapshots()
                ]
                if is_repeat == [True, False]:
                    return None
                snapshot = keep_additions(directory, table, snapshot, history.config)
            if directory.commit_command(commands.Refresh(snapshot), expected=history):
                return entry


def add_cohort(
    site_directory: Path,
    table: CohortTable,
    *,
    mapping_path: Path | None = None,
    is_known_disjoint: bool = False,
    is_trial: bool = True,
    catch_up_history: Callable[[], bool] | None = None,
) -> CohortEntry | None:
    """Add patients who are in no entry of a snapshot. They are charged in parallel with the others.

    A patient in two cohorts would be charged for only one, so every cohort needs identifiers. Only a caller
    that generates the records itself may pass `is_known_disjoint` instead.
    Return the new entry, or None if the site has these records, so that a nightly job can be repeated.

    `catch_up_history` is called only for an addition that the offer will show, because it sends a request.
    If it returns True, the directory was behind, and OutdatedDirectoryError is raised.
    """
    directory = SiteDirectory(site_directory)
    with change_cohorts(directory):
        config, newest = directory.read_config(), directory.read_newest_snapshot()
        if config.conflicting_snapshot:
            raise InputError(
                "two copies of the site have frozen different records; run `fedcausal site recover`"
            )
        table = adapt_table(table, newest.dictionary)
        if newest.extraction or table.provenance.extraction:
            raise InputError(OMOP_ADDITION_MESSAGE)
        if table.dictionary.variables != newest.dictionary.variables:
            raise InputError(
                "a refresh changed the dictionary while the export was opened; repeat the command"
            )
        compared = [newest.cohorts[0], *newest.cohorts[1:][-_MAX_COMPARED_ADDITION_COUNT:]]
        earlier_records = open_intact_cohorts(directory, compared)
        entry = _freeze_entry(directory, table, mapping_path, next(iter(earlier_records), None))
        recover_from_copy(directory, entry)
        if find_same_addition(directory, table, entry, newest):
            return None
        snapshots = config.list_snapshots()
        if config.export and (
            same := find_same_addition(directory, table, entry, config.export.valid_snapshot)
        ):
            # Only the waiting export lacks these patients.
            snapshots = [newest]
            if same.content_digest == entry.content_digest:
                # `same` is adapted to the dictionary of the export in service.
                entry = replace(same, omitted_names=entry.omitted_names, hidden_names=())
        disjoint_names, cause = set[str](), ""
        for snapshot in reversed(snapshots):
            others = _list_compared_entries(directory, snapshot, newest)
            # An export in service that cannot be compared does not get the patients. The waiting one does.
            if cause := find_comparison_obstacle(directory, entry, others, is_known_disjoint):
                if not disjoint_names:
                    raise InputError(f"cannot check that the cohort's patients are new{cause}")
                continue
            check_shared_identifiers(directory, table, entry, others)
            disjoint_names.update(other.directory_name for other in snapshot.cohorts)
        if not is_trial:
            check_one_row_per_patient(table, directory.open_cohort(entry), earlier_records)
        command = commands.Add(entry, disjoint_names, get_today(), directory.read_keys())
        _check_repeat_is_kept(directory, config, command, cause)
        if catch_up_history and _is_offered_next(directory, config, command):
            if catch_up_history():
                raise OutdatedDirectoryError("the directory lacked earlier commands; repeat this one")
            command = dataclasses.replace(command, is_public=True)
        directory.commit_command(command)
        return entry


def _list_compared_entries(
    directory: SiteDirectory, snapshot: Snapshot, newest: Snapshot
) -> list[CohortEntry]:
    """Return the entries of `snapshot`. A repeat of its full export in `newest` supplies the identifiers."""
    (first, *additions), repeat = snapshot.cohorts, newest.cohorts[0]
    if repeat.has_identifiers and not first.has_identifiers:
        names = list_shared_names(snapshot.dictionary, newest.dictionary)
        if has_equal_columns((directory, first), (directory, repeat), names=names):
            first = repeat
    return [first, *additions]


def _check_repeat_is_kept(
    directory: SiteDirectory, config: SiteConfig, command: commands.Add, cause: str
) -> None:
    """Refuse an addition that only a waiting repeat of the export in service would take.

    A running service would have merged the two, and refused it too. The repeat would now keep waiting, and
    the offer would show that. `cause` is why the export in service cannot be compared, if it cannot.
    """
    export, extended = config.export, apply_command(config, command)
    if export is None or config.waiting_snapshot is None or extended.export != export:
        return
    without, with_addition = (build_forecast(directory, item).config for item in (config, extended))
    is_renewed = without.export and without.export.reservation == export.reservation
    if is_renewed and with_addition.waiting_snapshot and not without.waiting_snapshot:
        raise InputError(
            f"cannot check that the cohort's patients are new{cause}"
            if cause
            else "the export in service cannot take these patients; freeze a full export"
        )


def _is_offered_next(directory: SiteDirectory, config: SiteConfig, command: commands.Add) -> bool:
    return build_forecast(directory, apply_command(config, command)).is_own_cohort(command.entry)


def _freeze_entry(
    directory: SiteDirectory,
    table: MappedSource,
    mapping_path: Path | None,
    earlier_records: CohortTable | None = None,
    thread_count: int | None = None,
) -> CohortEntry:
    name = secrets.token_hex(8)
    path = directory.cohorts_directory / name
    content_digest = freeze_cohort(table, path, thread_count)
    records = open_cohort(path)
    if (hashes := check_frozen_records(directory, table, records, earlier_records)) is not None:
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
        omitted_names=tuple(
            sorted(
                set(list_columns(table.dictionary, table.dictionary.names)).difference(table.variable_names)
            )
        ),
        row_count=records.row_count,
        modified_at=table.provenance.modified_at,
        sequence_number=len(directory.read_history().entries),
    )
