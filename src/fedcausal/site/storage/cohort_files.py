"""Reads and changes a site's cohorts/ directory."""

import re
import shutil
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress

import numpy as np

from fedcausal.ingest.table import CohortTable, Column, ConcatenatedTable, ProjectedTable
from fedcausal.ingest.validation.identifiers import Hashes, read_identifier_hashes
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import FedcausalError
from fedcausal.site.lifecycle.state import CohortEntry, Export, SealedCohort, list_columns
from fedcausal.site.storage.directory import LockedError, SiteDirectory

# A complete cohort, or the staging directory of an interrupted freeze.
_COHORT_DIRECTORY_NAME = re.compile(r"[0-9a-f]{16}|\.[0-9a-f]{16}\..*\.incomplete")


class _ReopenedTable:
    """Holds no descriptor between reads, because a sealed group can have hundreds of entries."""

    def __init__(self, directory: SiteDirectory, entry: CohortEntry) -> None:
        table = directory.open_cohort(entry)
        self.variable_names = table.variable_names
        self.row_count, self.block_count = table.row_count, table.block_count
        self._directory, self._entry = directory, entry

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        return self._directory.open_cohort(self._entry).read_block(block_index, variable_names)


def open_sealed_cohort(directory: SiteDirectory, export: Export, cohort: SealedCohort) -> CohortTable:
    """Return its records. They have a column for each of the export's variables, and may have others."""
    entries, dictionary = export.list_entries(cohort), export.snapshot.dictionary
    if cohort.entry_indices == (0,):
        return directory.open_cohort(entries[0])
    tables: list[CohortTable] = []
    for entry in entries:
        table = directory.open_cohort(entry) if len(entries) == 1 else _ReopenedTable(directory, entry)
        names = tuple(name for name in table.variable_names if name not in entry.hidden_names)
        tables.append(ProjectedTable(table, names) if entry.hidden_names else table)
    return ConcatenatedTable(tables, dictionary, list_columns(dictionary, export.variable_names))


def read_hashes(directory: SiteDirectory, entry: CohortEntry) -> Hashes:
    path = directory.get_identifier_path(entry)
    return read_identifier_hashes(path if path.exists() else directory.find_identifier_copy(entry) or path)


def can_compare_cohort(directory: SiteDirectory, entry: CohortEntry) -> bool:
    """Return whether new patients can be checked against it. A retracted addition needs only its hashes."""
    return not is_lost_cohort(directory, entry) or directory.find_identifier_copy(entry) is not None


def is_lost_cohort(directory: SiteDirectory, entry: CohortEntry) -> bool:
    """Return whether its records or its identifier hashes cannot be read."""
    try:
        directory.open_cohort(entry)
        if entry.has_identifiers:
            read_identifier_hashes(directory.get_identifier_path(entry))
    except FedcausalError:
        return True
    return False


def compute_identifier_digest(hashes: Hashes) -> str:
    return compute_digest(np.sort(hashes).astype("<u8", copy=False).tobytes())


@contextmanager
def change_cohorts(directory: SiteDirectory, *, is_recovery: bool = False) -> Iterator[None]:
    """Afterwards, delete every cohort that site.json does not list: replaced, refused or interrupted.

    Raise LockedError during another change. A recovery is awaited instead, because the service starts one
    unasked, and that must not fail a steward's command.
    """
    directory.read_config()
    with ExitStack() as recovery_lock, ExitStack() as stack:
        recovery_lock.enter_context(directory.hold_lock("recover"))
        stack.enter_context(directory.hold_lock("snapshot", should_wait=False))
        if not is_recovery:
            recovery_lock.close()
        directory.cohorts_directory.mkdir(mode=0o700, exist_ok=True)
        directory.delete_check_directories()
        earlier_names = {path.name for path in directory.cohorts_directory.glob("[!.]*")}
        try:
            yield
        finally:
            history = directory.read_history()
            config, has_records = history.config, any("records" in item.sections for item in history.entries)
            kept_names = config.list_directory_names()
            # These may be the only copies of the missing records.
            if not has_records or directory.list_missing_cohorts(config.list_required_entries()):
                kept_names |= earlier_names
            for path in directory.cohorts_directory.iterdir():
                if path.name not in kept_names and _COHORT_DIRECTORY_NAME.fullmatch(path.name):
                    shutil.rmtree(path)


def delete_unlisted_cohorts(directory: SiteDirectory) -> None:
    """A change that is in progress deletes them when it ends."""
    with suppress(LockedError), change_cohorts(directory, is_recovery=True):
        pass
