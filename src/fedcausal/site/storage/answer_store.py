"""Computed answers. Damage costs a pass over the records, unless an earlier answer version computed them."""

import hashlib
import logging
import sqlite3
from collections.abc import Callable, Collection, Container, Iterable, Mapping
from pathlib import Path

from fedcausal.privacy.database import DATABASE_ERRORS, is_corruption, open_database, set_aside_database
from fedcausal.protocol.roster import ANSWER_CODE_VERSION, MIN_ANSWER_CODE_VERSION

ANSWER_STORE_FORMAT_VERSION = 1
# Uncharged answers save a pass after a failover. They cost no budget, so only this bounds their number.
MAX_UNPAID_COUNT = 64

_SCHEMA = """CREATE TABLE IF NOT EXISTS answers (
    cohort_id TEXT NOT NULL, query_id TEXT NOT NULL, checksum BLOB NOT NULL, body BLOB NOT NULL,
    PRIMARY KEY (cohort_id, query_id))"""

_logger = logging.getLogger(__name__)


class AnswerStore:
    """Used by one thread. Holding an answer does not mean that it has been charged."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._database: sqlite3.Connection | None = None
        # Answers stored since `limit_unpaid_bodies` last counted. The first call always counts.
        self._added_count = MAX_UNPAID_COUNT

    def close(self) -> None:
        if self._database is not None:
            self._database.close()
            self._database = None

    def get_bodies(
        self, cohort_id: str, query_ids: Iterable[str], paid_ids: Container[str] = ()
    ) -> dict[str, bytes]:
        """Return the intact answers among `query_ids`. One of an earlier version must be in `paid_ids`."""
        statement = "SELECT checksum, CAST(body AS BLOB) FROM answers WHERE cohort_id = ? AND query_id = ?"
        bodies = {}
        try:
            database = self._open_database()
            for query_id in query_ids:
                row = database.execute(statement, (cohort_id, query_id)).fetchone()
                checksum, body = (row[0], row[1] or b"") if row else (None, b"")
                min_version = MIN_ANSWER_CODE_VERSION if query_id in paid_ids else ANSWER_CODE_VERSION
                versions = range(ANSWER_CODE_VERSION, min_version - 1, -1)
                if any(checksum == _compute_checksum(cohort_id, query_id, body, item) for item in versions):
                    bodies[query_id] = body
        except DATABASE_ERRORS as error:
            self._handle_error(error)
        return bodies

    def put_bodies(self, cohort_id: str, bodies: Mapping[str, bytes]) -> None:
        self._added_count += len(bodies)
        rows = (
            (cohort_id, query_id, _compute_checksum(cohort_id, query_id, body, ANSWER_CODE_VERSION), body)
            for query_id, body in bodies.items()
        )
        try:
            with self._open_database() as database:
                database.executemany("INSERT OR REPLACE INTO answers VALUES (?, ?, ?, ?)", rows)
        except DATABASE_ERRORS as error:
            self._handle_error(error)

    def retain_cohorts(self, cohort_ids: Collection[str]) -> None:
        """Delete the answers of every other cohort."""
        placeholders = ",".join("?" * len(cohort_ids))
        try:
            with self._open_database() as database:
                database.execute(
                    f"DELETE FROM answers WHERE cohort_id NOT IN ({placeholders})", [*cohort_ids]
                )
        except DATABASE_ERRORS as error:
            self._handle_error(error)

    def limit_unpaid_bodies(self, is_paid: Callable[[str, str], bool]) -> None:
        """Delete the uncharged answers if they are too many. `is_paid` gets the cohort id and query id."""
        if self._added_count < MAX_UNPAID_COUNT:
            return
        self._added_count = 0
        try:
            with self._open_database() as database:
                keys = database.execute("SELECT cohort_id, query_id FROM answers").fetchall()
                if (
                    len(unpaid_keys := [key for key in keys if not is_paid(*map(str, key))])
                    > MAX_UNPAID_COUNT
                ):
                    database.executemany(
                        "DELETE FROM answers WHERE cohort_id = ? AND query_id = ?", unpaid_keys
                    )
        except DATABASE_ERRORS as error:
            self._handle_error(error)

    def _open_database(self) -> sqlite3.Connection:
        if self._database is None:
            self._database = open_database(self._path, _SCHEMA, ANSWER_STORE_FORMAT_VERSION, is_durable=False)
        return self._database

    def _handle_error(self, error: Exception) -> None:
        _logger.warning("answer_store_failed", extra={"cause": str(error)})
        self.close()
        if is_corruption(error):
            set_aside_database(self._path)


def _compute_checksum(cohort_id: str, query_id: str, body: bytes, answer_version: int) -> bytes:
    """The checksums of version 4 do not cover `answer_version`."""
    prefix = f"{answer_version} " if answer_version > 4 else ""
    checksum = hashlib.sha256(f"{prefix}{cohort_id} {query_id} ".encode())
    checksum.update(body)
    return checksum.digest()
