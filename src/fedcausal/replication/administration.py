"""Creates a replica's storage, for a new cluster or from a backup. The replica must not be running."""

import contextlib
import fcntl
import os
import shutil
from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec

from fedcausal.protocol.encoding import check_format_version
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import sync_directory, write_atomically
from fedcausal.replication.database import DATABASE_NAME, Identity, LogDatabase
from fedcausal.replication.interface import StorageError
from fedcausal.replication.log import DiskState
from fedcausal.replication.records import Counter, Digest, Membership, Snapshot
from fedcausal.replication.segments import SEGMENT_DIRECTORY_NAME, verify_file
from fedcausal.replication.transport import parse_address

BACKUP_FORMAT_VERSION = 1
BACKUP_MANIFEST_NAME = "backup.json"


class BackupManifest(msgspec.Struct, frozen=True):
    """Written last: a directory without it is an unfinished backup."""

    format_version: int
    cluster_id: str
    slot: Counter
    ballot: Counter
    state_digest: Digest
    hot_segments: tuple[Digest, ...]
    archive_segments: tuple[Digest, ...]

    def list_segments(self) -> set[str]:
        return {self.state_digest, *self.hot_segments, *self.archive_segments}


class _FormatHeader(msgspec.Struct):
    format_version: int


@contextlib.contextmanager
def lock_data_directory(data_directory: Path) -> Iterator[None]:
    """Create the directory if it is absent, and exclude every other user of it."""
    try:
        data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(data_directory.absolute().parent)
        descriptor = os.open(data_directory, os.O_RDONLY)
    except OSError as error:
        raise StorageError(f"cannot use data directory {data_directory}: {error}") from error
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise StorageError(f"data directory {data_directory} is in use by another replica") from error
        yield
    finally:
        os.close(descriptor)


def initialize_replica(
    data_directory: Path, replica_id: str, cluster_id: str, members: Mapping[str, str]
) -> None:
    """Create the storage of a founding replica. Call it once for each of `members` (id to "host:port").

    A replica that joins later, or that lost its disk, starts from an empty directory instead.
    """
    snapshot = Snapshot(slot=1, ballot=0, membership=_create_membership(replica_id, members))
    with lock_data_directory(data_directory):
        _check_uninitialized(data_directory)
        _create_database(data_directory, Identity(cluster_id, replica_id), snapshot)


def restore_replica(
    backup_directory: Path, data_directory: Path, replica_id: str, cluster_id: str, members: Mapping[str, str]
) -> None:
    """Like `initialize_replica`, starting from a backup.

    `cluster_id` must be new, so that the restored replicas and any that survive refuse each other.
    """
    manifest = read_backup_manifest(backup_directory)
    if cluster_id == manifest.cluster_id:
        raise InputError(
            f"cluster_id {cluster_id!r} is the backup's own: restore into a new cluster id. To repair one "
            "replica of a running cluster, start it with an empty data directory"
        )
    membership = _create_membership(replica_id, members)
    snapshot = Snapshot(
        manifest.slot, manifest.ballot, membership, manifest.state_digest, manifest.hot_segments
    )
    with lock_data_directory(data_directory):
        _check_uninitialized(data_directory)
        for digest in sorted(manifest.list_segments()):
            copy_segment(backup_directory / SEGMENT_DIRECTORY_NAME / digest, data_directory)
        _create_database(data_directory, Identity(cluster_id, replica_id), snapshot)


def read_backup_manifest(backup_directory: Path) -> BackupManifest:
    path = backup_directory / BACKUP_MANIFEST_NAME
    try:
        content = path.read_bytes()
        format_version = msgspec.json.decode(content, type=_FormatHeader).format_version
        check_format_version(str(path), format_version, BACKUP_FORMAT_VERSION)
        return msgspec.json.decode(content, type=BackupManifest)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{backup_directory} is not a complete backup: {error}") from error


def write_backup_manifest(backup_directory: Path, manifest: BackupManifest) -> None:
    write_atomically(backup_directory / BACKUP_MANIFEST_NAME, msgspec.json.encode(manifest))
    sync_directory(backup_directory.absolute().parent)


def copy_segment(source_path: Path, output_directory: Path) -> None:
    """Copy a segment durably into a data or backup directory, and verify the copy."""
    output_path = output_directory / SEGMENT_DIRECTORY_NAME / source_path.name
    try:
        output_path.parent.mkdir(exist_ok=True)
        shutil.copyfile(source_path, output_path)
        with output_path.open("rb") as file:
            os.fsync(file.fileno())
        sync_directory(output_path.parent)
    except OSError as error:
        raise StorageError(f"cannot copy segment {source_path} to {output_directory}: {error}") from error
    if not verify_file(output_path):
        output_path.unlink()
        raise StorageError(f"segment {source_path} is corrupt")


def _create_membership(replica_id: str, members: Mapping[str, str]) -> Membership:
    if replica_id not in members:
        raise InputError(f"replica_id {replica_id!r} is not among the members {sorted(members)}")
    if len({parse_address(address) for address in members.values()}) < len(members):
        raise InputError(f"two members have the same address: {dict(members)}")
    return Membership(dict(members))


def _check_uninitialized(data_directory: Path) -> None:
    if (data_directory / DATABASE_NAME).exists():
        raise InputError(f"data directory {data_directory} already holds a replica's log; it was not changed")


def _create_database(data_directory: Path, identity: Identity, snapshot: Snapshot) -> None:
    with contextlib.closing(LogDatabase(data_directory, identity)) as database:
        database.create(DiskState(snapshot, (), snapshot.ballot, snapshot.slot, has_lost_data=False))
