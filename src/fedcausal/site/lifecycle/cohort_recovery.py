"""Freezes the cohorts that the history lists and the directory lacks again, from their exports.

A cohort is accepted only with the digests in its entry, and takes the entry's directory name. So a recovery
changes neither the history nor any cohort id, and an export that was overwritten since does no harm.
"""

import secrets
import shutil
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.errors import CorruptCohortError
from fedcausal.ingest.frozen.cohort import compute_projection_digest, freeze_cohort, open_cohort
from fedcausal.ingest.mapping.mapping_file import SiteMapping, read_mapping
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import CohortTable, MemoryTable, ProjectedTable
from fedcausal.ingest.validation.identifiers import (
    Hashes,
    hash_identifiers,
    read_identifier_hashes,
    write_identifier_hashes,
)
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import sync_directory
from fedcausal.site.lifecycle.state import CohortEntry, SiteConfig, Snapshot, list_columns
from fedcausal.site.storage.cohort_files import (
    can_compare_cohort,
    change_cohorts,
    compute_identifier_digest,
    is_lost_cohort,
)
from fedcausal.site.storage.directory import IDENTIFIERS_FILE_NAME, SiteDirectory


@dataclass(frozen=True)
class ExportLocation:
    path: Path
    mapping_path: Path | None


@dataclass(frozen=True)
class RecoveryResult:
    recovered_count: int
    # The entries that are still lost.
    lost: list[CohortEntry]
    # For each export that recovered nothing, the cause. It may quote a record, so it is only for the steward.
    failures: list[str]


def recover_cohorts(
    directory: SiteDirectory, exports: Sequence[ExportLocation] = (), *, is_attended: bool = False
) -> RecoveryResult:
    """Recover from the unlisted cohorts, then from `exports`, then from the exports that the entries name.

    Only with `is_attended` does an addition return from anything that has its records, and an empty one from
    nothing. Otherwise it needs its own, unmodified export. The coordinator sees whether the site returns
    without the steward, which must not depend on whether the addition is empty or equals another export.
    """
    with change_cohorts(directory, is_recovery=True):
        config, failures = directory.read_config(), []
        if is_attended:
            _delete_damaged_cohorts(
                directory, (entry for item in config.list_snapshots() for entry in item.cohorts)
            )
        earlier_lost = _list_lost_entries(directory, config)
        for snapshot in config.list_snapshots():
            recovery = _SnapshotRecovery(directory, snapshot, is_attended)
            # A repeated `snapshot` gives the same records a directory name that a backup does not have.
            for path in sorted(directory.cohorts_directory.glob("[!.]*")):
                if recovery.lost and path.name not in config.list_directory_names():
                    with suppress(InputError):
                        recovery.install_cohort(path)
            for entry in config.conflicting_snapshot.cohorts if config.conflicting_snapshot else ():
                with suppress(InputError):
                    recovery.install_cohort(directory.get_cohort_path(entry), may_move=False)
            if is_attended and recovery.lost:
                recovery.install_cohort(_freeze_empty_cohort(directory, snapshot.dictionary))
            failures += recovery.install_exports(exports)
    lost = _list_lost_entries(directory, config)
    return RecoveryResult(len(earlier_lost) - len(lost), lost, list(dict.fromkeys(failures)))


def recover_from_copy(directory: SiteDirectory, copy: CohortEntry) -> None:
    """Recover each lost or damaged cohort that has the patients of `copy`, which the steward has just frozen.

    An empty one recovers nothing, because it may be the next night's. The caller is inside `change_cohorts`.
    """
    for snapshot in directory.read_config().list_snapshots() if copy.row_count else ():
        equal_entries = (item for item in snapshot.cohorts if item.content_digest == copy.content_digest)
        _delete_damaged_cohorts(directory, equal_entries)
        recovery = _SnapshotRecovery(directory, snapshot, is_attended=True)
        recovery.install_cohort(directory.get_cohort_path(copy), may_move=False)


def _delete_damaged_cohorts(directory: SiteDirectory, entries: Iterable[CohortEntry]) -> None:
    """Only a pass over the records finds a chunk with a wrong checksum. The cohort then counts as lost."""
    for entry in entries:
        if not is_lost_cohort(directory, entry):
            try:
                compute_content_digest(directory.open_cohort(entry))
            except CorruptCohortError:
                shutil.rmtree(directory.get_cohort_path(entry))


def _list_lost_entries(directory: SiteDirectory, config: SiteConfig) -> list[CohortEntry]:
    """An addition can be in both snapshots. A retracted one is recovered if possible, but is not needed."""
    snapshots = config.list_valid_snapshots()
    entries = {entry.directory_name: entry for snapshot in snapshots for entry in snapshot.cohorts}
    return [entry for entry in entries.values() if is_lost_cohort(directory, entry)]


def list_lost_retractions(directory: SiteDirectory, config: SiteConfig) -> list[CohortEntry]:
    """Return the retracted additions without whose identifiers the export in service takes no addition."""
    entries = config.export.list_retracted_entries() if config.export else []
    return [entry for entry in entries if not can_compare_cohort(directory, entry)]


def _freeze_empty_cohort(directory: SiteDirectory, dictionary: Dictionary) -> Path:
    variables = map(dictionary.get_variable, list_columns(dictionary, dictionary.names))
    columns = {item.name: np.empty(0, np.uint8 if item.is_discrete else np.float32) for item in variables}
    return _freeze_table(directory, MemoryTable(columns), np.empty(0, np.uint64))


def _freeze_table(directory: SiteDirectory, table: CohortTable, hashes: Hashes | None) -> Path:
    freeze_cohort(table, path := directory.cohorts_directory / secrets.token_hex(8))
    if hashes is not None:
        write_identifier_hashes(path / IDENTIFIERS_FILE_NAME, hashes)
    return path


def _get_recorded_export(entry: CohortEntry) -> ExportLocation | None:
    mapping_path = Path(entry.mapping_path) if entry.mapping_path else None
    return ExportLocation(Path(entry.export_path), mapping_path) if entry.export_path else None


class _SnapshotRecovery:
    """Tracks the lost cohorts of one snapshot. The caller is inside `change_cohorts`."""

    def __init__(self, directory: SiteDirectory, snapshot: Snapshot, is_attended: bool) -> None:
        self._dictionaries = snapshot.list_dictionaries()
        self.lost = [entry for entry in snapshot.cohorts if is_lost_cohort(directory, entry)]
        self._directory = directory
        # These may return from any source.
        self._unrestricted = set(snapshot.cohorts if is_attended else snapshot.cohorts[:1])
        # The last cohort that was frozen from each export.
        self._newest_entries = {_get_recorded_export(entry): entry for entry in snapshot.cohorts}

    def install_exports(self, exports: Sequence[ExportLocation]) -> list[str]:
        """Try `exports` and the recorded exports, and return why any of them recovered nothing."""
        failures = []
        for export in dict.fromkeys([*exports, *filter(None, map(_get_recorded_export, self.lost))]):
            if self.lost and (export in exports or export in map(_get_recorded_export, self.lost)):
                errors = []
                for dictionary in self._dictionaries:
                    try:
                        self._install_export(export, dictionary)
                        break
                    except (InputError, OSError) as error:
                        errors.append(str(error))
                else:
                    failures.append(errors[0])
        return failures

    def install_cohort(
        self, path: Path, *, may_move: bool = True, own_entry: CohortEntry | None = None
    ) -> bool:
        """Recover each lost cohort that consists of columns of the cohort `path`. Return whether one does.

        `own_entry` was frozen from the same, unmodified export as `path`.
        """
        records, hashes, lost_count = open_cohort(path), None, len(self.lost)
        if (path / IDENTIFIERS_FILE_NAME).exists():
            hashes = read_identifier_hashes(path / IDENTIFIERS_FILE_NAME)
        for entry in [item for item in self.lost if item in self._unrestricted or item == own_entry]:
            names = tuple(name for name in records.variable_names if name not in entry.omitted_names)
            is_equal = names and compute_projection_digest(path, records, names) == entry.content_digest
            if is_equal and self._has_identifiers(entry, hashes):
                shutil.rmtree(target := self._directory.get_cohort_path(entry), ignore_errors=True)
                if may_move and names == records.variable_names:
                    path, may_move = path.rename(target), False
                else:
                    _freeze_table(self._directory, ProjectedTable(records, names), hashes).rename(target)
                sync_directory(target.parent)
                self.lost.remove(entry)
        return len(self.lost) < lost_count

    def _install_export(self, export: ExportLocation, dictionary: Dictionary) -> None:
        mapping = read_mapping(export.mapping_path, dictionary) if export.mapping_path else SiteMapping()
        source = open_source(export.path, dictionary, mapping)
        newest = self._newest_entries.get(export)
        own_entry = newest if newest and int(source.provenance.modified_at or 0) <= newest.frozen_at else None
        key = self._directory.read_keys().identifier_key
        path = _freeze_table(
            self._directory, source, hash_identifiers(source, key) if source.has_identifiers else None
        )
        try:
            if not self.install_cohort(path, own_entry=own_entry):
                raise InputError(
                    f"{export.path}, read with the mapping file {export.mapping_path or '(none)'}, has other "
                    "records or identifiers than each missing cohort"
                )
        finally:
            shutil.rmtree(path, ignore_errors=True)

    def _has_identifiers(self, entry: CohortEntry, hashes: Hashes | None) -> bool:
        if hashes is None:
            return not entry.has_identifiers
        if entry.key_fingerprint != self._directory.read_key_fingerprint():
            return True
        return entry.identifier_digest in ("", compute_identifier_digest(hashes))
