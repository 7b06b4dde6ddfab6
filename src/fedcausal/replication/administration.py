"""Creates the storage of a new cluster's replicas."""

import contextlib
import fcntl
import os
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import sync_directory
from fedcausal.replication.database import DATABASE_NAME, Identity, LogDatabase
from fedcausal.replication.interface import StorageError
from fedcausal.replication.log import DiskState
from fedcausal.replication.records import Membership, Snapshot
from fedcausal.replication.segments import SEGMENT_DIRECTORY_NAME, write_segment_file
from fedcausal.replication.transport import parse_address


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
    data_directory: Path,
    replica_id: str,
    cluster_id: str,
    members: Mapping[str, str],
    snapshot: bytes | None = None,
    segments: Iterable[bytes] = (),
) -> None:
    """Create the storage of a founding replica. Call it once for each of `members` (id to "host:port").

    `snapshot` is the state machine's initial state, such as a backup, and `segments` are its live
    segments. Replicas that were initialized with other member ids or another snapshot refuse each
    other, so a restore cannot roll back a running cluster. A replica that joins later, or that lost
    its disk, starts from an empty directory instead.
    """
    if replica_id not in members:
        raise InputError(f"replica_id {replica_id!r} is not among the members {sorted(members)}")
    if len({parse_address(address) for address in members.values()}) < len(members):
        raise InputError(f"two members have the same address: {dict(members)}")
    with lock_data_directory(data_directory):
        if (data_directory / DATABASE_NAME).exists():
            raise InputError(
                f"data directory {data_directory} already holds a replica's log; it was not changed"
            )
        digests = tuple(sorted({_store_segment(data_directory, content) for content in segments}))
        state_digest = None if snapshot is None else _store_segment(data_directory, snapshot)
        origin = compute_digest(encode_canonical([sorted(members), state_digest]))
        initial = Snapshot(1, 0, Membership(dict(members), origin), state_digest, digests)
        with contextlib.closing(LogDatabase(data_directory, Identity(cluster_id, replica_id))) as database:
            database.create(DiskState(initial, chosen_slot=initial.slot, has_lost_data=False))


def _store_segment(data_directory: Path, content: bytes) -> str:
    digest = compute_digest(content)
    try:
        write_segment_file(data_directory / SEGMENT_DIRECTORY_NAME / digest, content)
    except OSError as error:
        raise StorageError(f"cannot write to data directory {data_directory}: {error}") from error
    return digest
