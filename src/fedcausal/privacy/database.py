"""SQLite files whose content can be rebuilt, so that a damaged file is set aside instead of trusted."""

import sqlite3
import time
from contextlib import ExitStack
from pathlib import Path

from fedcausal.protocol.encoding import check_format_version

# SQLite quotes a damaged schema in its error message, which the sqlite3 module then fails to decode.
DATABASE_ERRORS = (sqlite3.Error, UnicodeDecodeError)
_LOCK_TIMEOUT = 60.0
_LOCK_POLL_INTERVAL = 0.01


def open_database(path: Path, schema: str, format_version: int, *, is_durable: bool) -> sqlite3.Connection:
    """With `is_durable`, a commit returns after fsync. The caller serializes use between threads."""
    with ExitStack() as cleanup:
        database = sqlite3.connect(path, timeout=_LOCK_TIMEOUT, check_same_thread=False)
        cleanup.callback(database.close)
        _enable_write_ahead_log(database)
        database.execute(f"PRAGMA synchronous = {'FULL' if is_durable else 'NORMAL'}")
        (stored_version,) = database.execute("PRAGMA user_version").fetchone()
        if stored_version == 0:
            database.executescript(
                f"BEGIN IMMEDIATE; {schema}; PRAGMA user_version = {format_version}; COMMIT"
            )
        else:
            check_format_version(str(path), stored_version, format_version)
        cleanup.pop_all()
    return database


def _enable_write_ahead_log(database: sqlite3.Connection) -> None:
    """On a new file this statement turns a read lock into a write lock, for which SQLite does not wait."""
    deadline = time.monotonic() + _LOCK_TIMEOUT
    while True:
        try:
            database.execute("PRAGMA journal_mode = WAL")
            return
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode & 0xFF != sqlite3.SQLITE_BUSY or time.monotonic() > deadline:
                raise
            time.sleep(_LOCK_POLL_INTERVAL)


def is_corruption(error: Exception) -> bool:
    """Tell damage from a full disk, a lock or a permission, for which the file must be kept."""
    # Only an error about text that is not UTF-8 lacks a code.
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
    return code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)


def set_aside_database(path: Path) -> Path:
    """Rename the database and its write-ahead log, and return the new path."""
    new_path = path.with_name(f"{path.name}.corrupt-{time.time_ns()}")
    for suffix in ("-shm", "-wal", ""):
        if (file := Path(f"{path}{suffix}")).exists():
            file.rename(f"{new_path}{suffix}")
    return new_path
