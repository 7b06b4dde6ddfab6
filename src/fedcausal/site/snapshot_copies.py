"""A copy of each snapshot's entries in its first cohort's directory, for a lost or outdated site.json."""

from contextlib import suppress

import msgspec

from fedcausal.protocol.files import write_atomically
from fedcausal.site.directory import SiteDirectory, Snapshot

_FILE_NAME = "snapshot.json"


def write_snapshot_copy(directory: SiteDirectory, snapshot: Snapshot) -> None:
    """Call this after site.json is written. The command has then taken effect, so no error fails it."""
    path = directory.get_cohort_path(snapshot.cohorts[0]) / _FILE_NAME
    with suppress(OSError):
        write_atomically(path, msgspec.json.encode(snapshot), 0o400)


def read_snapshot_copies(directory: SiteDirectory) -> list[Snapshot]:
    """A damaged copy counts as a lost one."""
    copies = []
    for path in sorted(directory.cohorts_directory.glob(f"*/{_FILE_NAME}")):
        with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
            copies.append(msgspec.json.decode(path.read_bytes(), type=Snapshot))
    return copies


def restore_additions(directory: SiteDirectory) -> None:
    """List again the additions that an outdated site.json lacks.

    The entries under one first cohort never get fewer, so a longer copy is a newer one.
    """
    copies = {copy.cohorts[0].directory_name: copy for copy in read_snapshot_copies(directory)}
    with directory.hold_lock("config"):
        config = directory.read_config()
        restored = {
            field: copy
            for field in ("snapshot", "waiting_snapshot")
            if (snapshot := getattr(config, field))
            and (copy := copies.get(snapshot.cohorts[0].directory_name))
            and len(copy.cohorts) > len(snapshot.cohorts)
        }
        if restored:
            directory.write_config(msgspec.structs.replace(config, **restored))
