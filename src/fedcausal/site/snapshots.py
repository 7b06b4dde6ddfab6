"""Freezes the steward's files into a new snapshot, or into a cohort added to the current one."""

import secrets
import shutil
import time
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.site_messages import MAX_COHORT_COUNT
from fedcausal.site.coordinator_link import CoordinatorLink
from fedcausal.site.data.cohort import freeze_cohort
from fedcausal.site.directory import CohortEntry, SiteDirectory, Snapshot
from fedcausal.site.table import CohortTable

_STUDY_TIMEOUT = 30.0


def fetch_dictionary(site_directory: Path) -> Dictionary:
    directory = SiteDirectory(site_directory)
    directory.read_config()
    with closing(CoordinatorLink(directory.credential_path, _STUDY_TIMEOUT)) as link:
        return link.get_study().dictionary


def get_snapshot(site_directory: Path) -> Snapshot:
    snapshot = SiteDirectory(site_directory).read_config().snapshot
    if snapshot is None:
        raise InputError(f"{site_directory} has no snapshot; run `fedcausal site snapshot` first")
    return snapshot


def take_snapshot(site_directory: Path, table: CohortTable, dictionary: Dictionary) -> None:
    """Replace all cohorts by `table`. Searching it is charged on top of every earlier snapshot."""
    directory = SiteDirectory(site_directory)
    with directory.hold_lock("snapshot", should_wait=False):
        _install_snapshot(directory, Snapshot(dictionary, (_freeze_table(directory, table),)))


def add_cohort(site_directory: Path, table: CohortTable, *, is_known_disjoint: bool = False) -> None:
    """Add patients who are in no cohort of the snapshot. They are charged in parallel with the others."""
    directory = SiteDirectory(site_directory)
    with directory.hold_lock("snapshot", should_wait=False):
        snapshot = get_snapshot(site_directory)
        if len(snapshot.cohorts) >= MAX_COHORT_COUNT:
            raise InputError(f"a snapshot has at most {MAX_COHORT_COUNT} cohorts; take a new snapshot")
        if not is_known_disjoint:
            raise InputError("cannot check that the cohort's patients are new")
        entry = _freeze_table(directory, table)
        # Adding the same records again changes nothing, so a nightly job can be repeated.
        if all(entry.content_digest != cohort.content_digest for cohort in snapshot.cohorts):
            snapshot = replace(snapshot, cohorts=(*snapshot.cohorts, entry))
        _install_snapshot(directory, snapshot)


def _freeze_table(directory: SiteDirectory, table: CohortTable) -> CohortEntry:
    directory.read_config()
    directory.cohorts_directory.mkdir(mode=0o700, exist_ok=True)
    name = secrets.token_hex(8)
    return CohortEntry(name, freeze_cohort(table, directory.cohorts_directory / name), int(time.time()))


def _install_snapshot(directory: SiteDirectory, snapshot: Snapshot) -> None:
    """Switch atomically, then delete the replaced cohorts and any that an interrupted freeze left."""
    with directory.hold_lock("config"):
        directory.write_config(replace(directory.read_config(), snapshot=snapshot))
    retained_names = {cohort.directory_name for cohort in snapshot.cohorts}
    for path in directory.cohorts_directory.iterdir():
        if path.name not in retained_names and path.is_dir():
            shutil.rmtree(path)
