"""A replica's copy of all audit blocks, in SQLite. Several processes may share the file."""

import logging
import secrets
import sqlite3
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

from fedcausal.api.audit import AuditCategory, BlockPage, BlockRequest, StoredBlock
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import UnavailableError
from fedcausal.protocol.files import create_directory

logger = logging.getLogger(__name__)

AUDIT_DIRECTORY_NAME = "audit"
DATABASE_NAME = "trail.sqlite3"
# Refusals are kept this long even over their quota, so that no flood displaces earlier ones.
MIN_REFUSAL_RETENTION = 731 * 86400.0
_PAGE_BYTES = 1 << 20
# What a row takes besides its content: the other columns, and the three indexes.
_ROW_OVERHEAD_BYTES = 250
_MAX_DELETED_BLOCK_COUNT = 1000
_SCHEMA = f"""
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS blocks (
    number INTEGER PRIMARY KEY,
    -- With it, a cursor matches no row of an older disk that has reused the number.
    nonce TEXT NOT NULL,
    category TEXT NOT NULL,
    sealed_at REAL NOT NULL,
    digest TEXT NOT NULL UNIQUE,
    content BLOB NOT NULL
);
CREATE INDEX IF NOT EXISTS blocks_by_time ON blocks (sealed_at);
CREATE INDEX IF NOT EXISTS blocks_by_category ON blocks (category, sealed_at);
CREATE TABLE IF NOT EXISTS categories (
    name TEXT PRIMARY KEY,
    byte_count INTEGER NOT NULL DEFAULT 0,
    -- By this replica, which stores no older block again.
    deleted_until REAL NOT NULL DEFAULT 0,
    -- By the replicas that it has copied from. It explains the blocks that it never received.
    peer_deleted_until REAL NOT NULL DEFAULT 0
);
INSERT OR IGNORE INTO categories (name) VALUES ('change'), ('access'), ('refusal');
CREATE TRIGGER IF NOT EXISTS count_insertion AFTER INSERT ON blocks BEGIN
    UPDATE categories SET byte_count = byte_count + length(new.content) + {_ROW_OVERHEAD_BYTES}
    WHERE name = new.category;
END;
CREATE TRIGGER IF NOT EXISTS count_deletion AFTER DELETE ON blocks BEGIN
    UPDATE categories SET byte_count = byte_count - length(old.content) - {_ROW_OVERHEAD_BYTES}
    WHERE name = old.category;
END;
CREATE TABLE IF NOT EXISTS cursors (source TEXT PRIMARY KEY, cursor TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS recorded_writes (request_id TEXT PRIMARY KEY) WITHOUT ROWID;
-- Entries of served requests that are in no block yet. Each row has a list of them.
CREATE TABLE IF NOT EXISTS staged_entries (writer_id TEXT NOT NULL, content BLOB NOT NULL);
"""


class AuditDatabase:
    """Use it on one thread. Every method raises UnavailableError if the disk fails, and can be repeated."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / DATABASE_NAME
        self._connection: sqlite3.Connection | None = None

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

    def stage_entries(self, writer_id: str, content: bytes) -> None:
        with self._open_transaction() as connection:
            connection.execute("INSERT INTO staged_entries VALUES (?, ?)", (writer_id, content))

    def read_staged_entries(self) -> list[tuple[str, bytes]]:
        with self._open_transaction() as connection:
            query = "SELECT writer_id, CAST(content AS BLOB) FROM staged_entries ORDER BY rowid"
            return connection.execute(query).fetchall()

    def add_blocks(
        self, blocks: Iterable[StoredBlock], request_ids: Iterable[str], writer_ids: Iterable[str] = ()
    ) -> None:
        """The blocks record the applied writes `request_ids`, and all staged entries of `writer_ids`."""
        with self._open_transaction() as connection:
            _insert_blocks(connection, blocks)
            connection.executemany("DELETE FROM staged_entries WHERE writer_id = ?", zip(writer_ids))
            connection.executemany("INSERT OR IGNORE INTO recorded_writes VALUES (?)", zip(request_ids))

    def add_page(self, source: str, page: BlockPage) -> None:
        with self._open_transaction() as connection:
            _insert_blocks(connection, page.blocks)
            connection.execute("INSERT OR REPLACE INTO cursors VALUES (?, ?)", (source, page.cursor))
            query = "UPDATE categories SET peer_deleted_until = max(peer_deleted_until, ?) WHERE name = ?"
            connection.executemany(query, [(end, name) for name, end in page.deleted_until.items()])

    def get_cursor(self, source: str) -> str:
        with self._open_transaction() as connection:
            return dict(connection.execute("SELECT * FROM cursors")).get(source, "")

    def delete_cursor(self, source: str) -> None:
        """The source then sends all its blocks again, which repairs the damaged rows."""
        with self._open_transaction() as connection:
            connection.execute("DELETE FROM cursors WHERE source = ?", (source,))

    def has_intact_copy(self, damaged: StoredBlock) -> bool:
        """Either the digest or the content of `damaged` identifies the block."""
        with self._open_transaction() as connection:
            digests = damaged.digest, compute_digest(damaged.content)
            return any(_has_intact_block(connection, digest) for digest in digests)

    def find_recorded_writes(self, request_ids: Iterable[str]) -> set[str]:
        with self._open_transaction() as connection:
            query = "SELECT 1 FROM recorded_writes WHERE request_id = ?"
            return {item for item in request_ids if connection.execute(query, (item,)).fetchone()}

    def read_page(self, request: BlockRequest) -> BlockPage:
        with self._open_transaction() as connection:
            blocks, cursor, byte_count = [], request.cursor, 0
            rows = connection.execute(
                "SELECT number, nonce, CAST(digest AS BLOB), CAST(content AS BLOB) FROM blocks NOT INDEXED "
                "WHERE number >= ? AND sealed_at >= ? ORDER BY number",
                (_find_first_number(connection, request), request.since),
            )
            for number, nonce, digest, content in rows:
                block = StoredBlock(digest.decode(errors="replace"), content)
                actual_digest = compute_digest(content)
                if block.digest != actual_digest and _has_intact_block(connection, actual_digest):
                    # Only the row's digest is damaged, and a peer has sent the block again.
                    connection.execute("DELETE FROM blocks WHERE number = ?", (number,))
                    continue
                blocks.append(block)
                cursor, byte_count = f"{number}-{nonce}", byte_count + len(content) + _ROW_OVERHEAD_BYTES
                if byte_count >= _PAGE_BYTES:
                    break
            rows.close()
            query = "SELECT name, max(deleted_until, peer_deleted_until) AS end FROM categories WHERE end > 0"
            return BlockPage(blocks, cursor, byte_count >= _PAGE_BYTES, dict(connection.execute(query)))

    def enforce_quotas(self, quotas: Mapping[AuditCategory, int]) -> dict[AuditCategory, int]:
        """Delete the oldest blocks of a category that exceeds its quota. Return the bytes by category."""
        with self._open_transaction() as connection:
            for category, quota_bytes in quotas.items():
                cutoff = time.time() - MIN_REFUSAL_RETENTION if category == "refusal" else float("inf")
                for _ in range(_MAX_DELETED_BLOCK_COUNT):
                    if _count_bytes(connection)[category] <= quota_bytes:
                        break
                    if not _delete_oldest_block(connection, category, cutoff):
                        break
            return _count_bytes(connection)

    @contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            if self._connection is None:
                create_directory(self._path.parent, mode=0o700)
                self._connection = sqlite3.connect(self._path)
                self._connection.executescript(_SCHEMA)
            with self._connection:
                yield self._connection
        except (sqlite3.Error, OSError) as error:
            self.close()
            if getattr(error, "sqlite_errorcode", 0) & 0xFF in (
                sqlite3.SQLITE_CORRUPT,
                sqlite3.SQLITE_NOTADB,
            ):
                # The new file has no cursors, so the replica copies every block from its peers again.
                kept_path = self._path.with_name(f"{self._path.name}.corrupt-{time.time_ns()}")
                self._path.rename(kept_path)
                logger.warning("the audit trail was corrupt", extra={"kept_path": str(kept_path)})
            raise UnavailableError(f"cannot use the audit trail in {self._path}: {error}") from error


def _insert_blocks(connection: sqlite3.Connection, blocks: Iterable[StoredBlock]) -> None:
    """Skip the damaged blocks. An intact one repairs a damaged row."""
    deleted_until = dict(connection.execute("SELECT name, deleted_until FROM categories"))
    connection.executemany(
        "INSERT INTO blocks VALUES (NULL, ?, ?, ?, ?, ?) "
        "ON CONFLICT (digest) DO UPDATE SET content = excluded.content WHERE content != excluded.content",
        [
            (secrets.token_hex(6), block.category, block.sealed_at, stored.digest, stored.content)
            for stored in blocks
            if (block := stored.verify_block()) and block.sealed_at > deleted_until[block.category]
        ],
    )


def _has_intact_block(connection: sqlite3.Connection, digest: str) -> bool:
    rows = connection.execute(
        "SELECT CAST(content AS BLOB) FROM blocks WHERE digest = ?", (digest,)
    ).fetchall()
    return any(StoredBlock(digest, content).verify_block() for (content,) in rows)


def _find_first_number(connection: sqlite3.Connection, request: BlockRequest) -> int:
    query = "SELECT number + 1 FROM blocks WHERE number = ? AND nonce = ?"
    if row := connection.execute(query, request.cursor.partition("-")[::2]).fetchone():
        return row[0]
    query = "SELECT min(number) FROM blocks INDEXED BY blocks_by_time WHERE sealed_at >= ?"
    return connection.execute(query, (request.since,)).fetchone()[0] or 1 << 62


def _count_bytes(connection: sqlite3.Connection) -> dict[AuditCategory, int]:
    return dict(connection.execute("SELECT name, byte_count FROM categories"))


def _delete_oldest_block(connection: sqlite3.Connection, category: AuditCategory, cutoff: float) -> bool:
    query = (
        "SELECT number, sealed_at FROM blocks WHERE category = ? AND sealed_at < ? ORDER BY sealed_at LIMIT 1"
    )
    if row := connection.execute(query, (category, cutoff)).fetchone():
        connection.execute("DELETE FROM blocks WHERE number = ?", row[:1])
        connection.execute("UPDATE categories SET deleted_until = ? WHERE name = ?", (row[1], category))
    return row is not None
