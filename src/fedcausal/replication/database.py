"""The acceptor state in SQLite. Every row has a checksum, and every commit is fsynced."""

import contextlib
import hashlib
import logging
import sqlite3
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import TypeVar

import msgspec

from fedcausal.protocol.encoding import check_format_version
from fedcausal.protocol.files import sync_directory
from fedcausal.replication.interface import StorageError
from fedcausal.replication.log import DiskState, DiskWrite
from fedcausal.replication.records import Entry, Snapshot

FORMAT_VERSION = 1
DATABASE_NAME = "log.sqlite3"

# Entries are keyed by slot; these keys hold the other records.
_IDENTITY_KEY, _HEADER_KEY, _SNAPSHOT_KEY = -3, -2, -1
_CHECKSUM_BYTES = 16
_CORRUPTION_CODES = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_READONLY,
)

_logger = logging.getLogger(__name__)
_Record = TypeVar("_Record")


class Identity(msgspec.Struct, frozen=True):
    cluster_id: str
    replica_id: str
    format_version: int = FORMAT_VERSION


class _Header(msgspec.Struct, frozen=True):
    promised_ballot: int
    chosen_slot: int
    last_slot: int
    has_lost_data: bool


class DatabaseAccessError(StorageError):
    """An I/O error, such as a full disk, which a later attempt may not meet."""


class _CorruptionError(Exception):
    pass


def _compute_checksum(key: int, body: bytes) -> bytes:
    return hashlib.sha256(b"%d:%b" % (key, body)).digest()[:_CHECKSUM_BYTES]


def _encode_row(key: int, record: msgspec.Struct) -> tuple[int, bytes]:
    body = msgspec.msgpack.encode(record)
    return key, _compute_checksum(key, body) + body


class LogDatabase:
    """One connection, used by one thread at a time. Methods raise `DatabaseAccessError` on an I/O error."""

    def __init__(self, data_directory: Path, identity: Identity, name: str = DATABASE_NAME) -> None:
        self._path = data_directory / name
        self._identity = identity
        self._connection: sqlite3.Connection | None = None

    @contextlib.contextmanager
    def _report_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, OSError) as error:
            self.close()
            raise DatabaseAccessError(f"cannot use the log database {self._path}: {error}") from error

    def _connect(self) -> sqlite3.Connection:
        if self._connection is None:
            self._connection = sqlite3.connect(self._path, check_same_thread=False)
            self._connection.execute("PRAGMA locking_mode = EXCLUSIVE")
            self._connection.execute("PRAGMA journal_mode = WAL")
            self._connection.execute("PRAGMA synchronous = FULL")
            self._connection.execute("PRAGMA fullfsync = ON")
            self._connection.execute(f"PRAGMA journal_size_limit = {16 << 20}")
        return self._connection

    def close(self) -> None:
        connection, self._connection = self._connection, None
        if connection is not None:
            connection.close()

    def create(self, state: DiskState) -> None:
        """Replace the database with one that holds `state`."""
        with self._report_errors():
            self.close()
            for suffix in ("-wal", ""):
                Path(f"{self._path}{suffix}").unlink(missing_ok=True)
            with self._connect() as connection:
                connection.execute("CREATE TABLE records (key INTEGER PRIMARY KEY, content BLOB NOT NULL)")
                connection.execute(
                    "INSERT INTO records VALUES (?, ?)", _encode_row(_IDENTITY_KEY, self._identity)
                )
                header = (state.promised_ballot, state.chosen_slot, state.has_lost_data)
                self._execute_write(
                    DiskWrite(state.snapshot, state.snapshot.slot + 1, state.entries, *header)
                )
            sync_directory(self._path.parent)

    def write(self, write: DiskWrite) -> None:
        with self._report_errors(), self._connect():
            self._execute_write(write)

    def _execute_write(self, write: DiskWrite) -> None:
        connection = self._connect()
        last_slot = write.first_slot + len(write.entries) - 1
        header = _Header(write.promised_ballot, write.chosen_slot, last_slot, write.has_lost_data)
        rows = [_encode_row(slot, entry) for slot, entry in enumerate(write.entries, write.first_slot)]
        rows.append(_encode_row(_HEADER_KEY, header))
        connection.execute("DELETE FROM records WHERE key >= ?", (write.first_slot,))
        if write.snapshot is not None:
            connection.execute("DELETE FROM records WHERE key BETWEEN 0 AND ?", (write.snapshot.slot,))
            rows.append(_encode_row(_SNAPSHOT_KEY, write.snapshot))
        connection.executemany("INSERT OR REPLACE INTO records VALUES (?, ?)", rows)

    def load(self, verify_segment: Callable[[str], bool]) -> DiskState:
        """Return the intact prefix of the stored state, with `has_lost_data` set if anything is missing.

        An absent or unreadable database gives the state of an empty directory, which has no members.
        """
        with self._report_errors():
            state, is_intact = DiskState(), False
            if self._path.exists():
                with contextlib.suppress(_CorruptionError):
                    state, is_intact = self._read_state(verify_segment)
            if not is_intact:
                state = replace(state, has_lost_data=True)
                self._rebuild(state)
            return state

    def _rebuild(self, state: DiskState) -> None:
        """Write the replacement first, so that a full disk leaves the damaged database as it is."""
        self.close()
        replacement = LogDatabase(self._path.parent, self._identity, f"{DATABASE_NAME}.new")
        with contextlib.closing(replacement):
            replacement.create(state)
            replacement._connect().execute("PRAGMA wal_checkpoint(TRUNCATE)")
        if self._path.exists():
            self._quarantine(state)
        Path(f"{self._path}-wal").unlink(missing_ok=True)
        replacement._path.replace(self._path)
        sync_directory(self._path.parent)

    def _quarantine(self, state: DiskState) -> None:
        last_slot = state.snapshot.slot + len(state.entries)
        _logger.error(
            "%s is damaged after slot %d; it is kept with the suffix .corrupt", self._path, last_slot
        )
        self._path.replace(f"{self._path}.corrupt")

    def _query_value(self, statement: str, *parameters: int) -> object:
        try:
            row = self._connect().execute(statement, parameters).fetchone()
        except sqlite3.DatabaseError as error:
            # An error without a code comes from decoding damaged text.
            if getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF in _CORRUPTION_CODES:
                raise _CorruptionError from error
            raise
        except UnicodeDecodeError as error:
            raise _CorruptionError from error
        return None if row is None else row[0]

    def _read_record(self, key: int, record_type: type[_Record]) -> _Record:
        content = self._query_value("SELECT content FROM records WHERE key = ?", key)
        if not isinstance(content, bytes):
            raise _CorruptionError
        checksum, body = content[:_CHECKSUM_BYTES], content[_CHECKSUM_BYTES:]
        if checksum != _compute_checksum(key, body):
            raise _CorruptionError
        return msgspec.msgpack.decode(body, type=record_type)

    def _check_identity(self) -> None:
        stored = self._read_record(_IDENTITY_KEY, Identity)
        check_format_version(str(self._path), stored.format_version, FORMAT_VERSION)
        if stored != self._identity:
            raise StorageError(
                f"{self._path} belongs to replica {stored.replica_id!r} of cluster {stored.cluster_id!r}, "
                f"not to replica {self._identity.replica_id!r} of cluster {self._identity.cluster_id!r}"
            )

    def _read_state(self, verify_segment: Callable[[str], bool]) -> tuple[DiskState, bool]:
        self._check_identity()
        header = self._read_record(_HEADER_KEY, _Header)
        snapshot = self._read_record(_SNAPSHOT_KEY, Snapshot)
        if snapshot.state_digest is not None and not verify_segment(snapshot.state_digest):
            raise _CorruptionError
        entries: list[Entry] = []
        is_intact = False
        with contextlib.suppress(_CorruptionError):
            for slot in range(snapshot.slot + 1, header.last_slot + 1):
                entry = self._read_record(slot, Entry)
                # No peer need have the segments of an entry that is not known to be chosen.
                if slot > header.chosen_slot and not all(map(verify_segment, entry.segments)):
                    raise _CorruptionError
                entries.append(entry)
            # Damage to the file header can leave the database readable but not writable.
            self._query_value("DELETE FROM records WHERE key > ?", header.last_slot)
            self._connect().rollback()
            is_intact = self._query_value("PRAGMA quick_check(1)") == "ok"
        chosen_slot = max(snapshot.slot, min(header.chosen_slot, snapshot.slot + len(entries)))
        state = DiskState(snapshot, tuple(entries), header.promised_ballot, chosen_slot, header.has_lost_data)
        return state, is_intact
