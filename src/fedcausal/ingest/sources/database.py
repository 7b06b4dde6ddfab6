"""Read-only connections to PostgreSQL and DuckDB, which stream results as Arrow batches.

No message repeats the URL, which could hold a password in a form that is not recognized.
"""

import importlib
import re
import signal
import tempfile
import threading
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from types import ModuleType
from typing import Any, Literal
from urllib.parse import unquote

import pyarrow as pa

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.sources.column_types import convert_columns
from fedcausal.ingest.table import BLOCK_ROW_COUNT
from fedcausal.protocol.errors import InputError

Dialect = Literal["postgres", "duckdb"]

_DRIVER_MODULES: dict[Dialect, str] = {"postgres": "adbc_driver_postgresql.dbapi", "duckdb": "duckdb"}
# A password before an @, which may itself hold any character, or a secret among the parameters.
_PASSWORD = re.compile(r"^\w+://.*:.*@|(password|secret)\s*=", re.IGNORECASE | re.DOTALL)
# A port and a path, after which an @ belongs to a parameter such as user=steward@server.
_PORT = re.compile(r"^(\w+://[^:/]*):[0-9]+(?=/[\w.-]*\?)")
_POSTGRESQL_SESSION = (
    # All queries of a connection then see the same data.
    "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY",
    # SQLGlot's literals assume that a backslash is no escape.
    "SET standard_conforming_strings = on",
    # The driver sends and reads UTF-8, whatever the database's encoding is.
    "SET client_encoding = 'UTF8'",
)
# The planner takes a concept set for one row, and a cohort for a few. See journal/omop-extraction.md.
_POSTGRESQL_SCAN_SETTINGS = (
    "SET enable_nestloop = off",
    "SET join_collapse_limit = 1",
    "SET jit = off",
    "SET work_mem = '128MB'",
)
# DuckDB runs in this process, and writes to a temporary directory beyond this limit.
_DUCKDB_MEMORY_LIMIT = "2GB"


@dataclass(frozen=True)
class Database:
    dialect: Dialect
    # An ADBC cursor, or a DuckDB connection.
    cursor: Any
    error_type: type[Exception]
    # Of a PostgreSQL session. Its queries and its results then agree on a timestamp's day.
    time_zone: str | None = None

    @contextmanager
    def run_query(self, sql: str) -> Iterator[pa.RecordBatchReader]:
        """Yield batches with the types of `column_types`. A failure while they are read raises DataError."""
        try:
            if self.dialect == "duckdb":
                if (relation := self.cursor.sql(sql)) is None:
                    raise DataError("the statement returns no rows; expected a query")
                type_names = list(map(str, relation.types))
                reader = relation.to_arrow_reader(BLOCK_ROW_COUNT)
            else:
                type_names = None
                with _use_default_signal_actions():
                    self.cursor.execute(sql)
                    reader = self.cursor.fetch_record_batch()
            with reader:
                batches = reader if self.dialect == "duckdb" else _read_interruptibly(reader)
                yield convert_columns(batches, self.time_zone, type_names)
        except (self.error_type, pa.ArrowException, OSError) as error:
            raise DataError(f"the query failed: {error}") from error

    def fetch_rows(self, sql: str) -> list[tuple[Any, ...]]:
        with self.run_query(sql) as reader:
            return list(zip(*(column.to_pylist() for column in reader.read_all().columns), strict=True))

    def select_single_statement(self, sql: str, file_name: str) -> str:
        """Return `sql` without its final semicolon and comments, because a driver may put it in brackets."""
        sqlglot = _import_optional_module("sqlglot", self.dialect)
        try:
            tokens = sqlglot.tokenize(sql, self.dialect)
        except sqlglot.errors.TokenError as error:
            raise InputError(f"{file_name} has an unclosed quote or comment") from error
        is_separator = [token.token_type == sqlglot.TokenType.SEMICOLON for token in tokens]
        while is_separator and is_separator[-1]:
            is_separator.pop()
        if not is_separator or any(is_separator):
            raise InputError(
                f"{file_name} must hold exactly one statement; use WITH for intermediate results"
            )
        return sql[: tokens[len(is_separator) - 1].end + 1]

    def prefer_table_scans(self) -> None:
        """Tune the session for queries that read most rows of their tables."""
        for statement in _POSTGRESQL_SCAN_SETTINGS if self.dialect == "postgres" else ():
            self.cursor.execute(statement)


@contextmanager
def _use_default_signal_actions() -> Iterator[None]:
    """Python runs no signal handler while libpq waits for the server, which can take for ever."""
    with ExitStack() as stack:
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            if threading.current_thread() is threading.main_thread() and callable(signal.getsignal(number)):
                stack.callback(signal.signal, number, signal.signal(number, signal.SIG_DFL))
        yield


def _read_interruptibly(reader: pa.RecordBatchReader) -> pa.RecordBatchReader:
    def iterate_batches(batches: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        while True:
            with _use_default_signal_actions():
                if (batch := next(batches, None)) is None:
                    return
            yield batch

    return pa.RecordBatchReader.from_batches(reader.schema, iterate_batches(iter(reader)))


def find_dialect(url: str) -> Dialect:
    """Raise InputError unless `url` is a PostgreSQL URL without a password, or the path of a file."""
    if _PASSWORD.search(_PORT.sub(r"\1", unquote(url))):
        raise InputError(
            "the database URL has a password, which other users can read in the process list. Remove it, "
            "and put it in ~/.pgpass or the environment variable PGPASSWORD"
        )
    dialect: Dialect = "postgres" if url.startswith(("postgresql://", "postgres://")) else "duckdb"
    if dialect == "duckdb" and not Path(url).is_file():
        raise InputError(
            "the database is neither a postgresql:// URL nor the path of an existing DuckDB file"
        )
    for module_name in ("sqlglot", _DRIVER_MODULES[dialect]):
        _import_optional_module(module_name, dialect)
    return dialect


@contextmanager
def connect_database(url: str) -> Iterator[Database]:
    dialect = find_dialect(url)
    driver = _import_optional_module(_DRIVER_MODULES[dialect], dialect)
    with ExitStack() as stack:
        try:
            cursor = (_open_postgresql if dialect == "postgres" else _open_duckdb)(driver, url, stack)
        except driver.Error as error:
            cause = str(error).replace(url, "the URL")
            raise DataError(f"cannot connect to the database: {cause}") from None
        database = Database(dialect, cursor, driver.Error)
        if dialect == "postgres":
            [(time_zone,)] = database.fetch_rows("SELECT current_setting('TimeZone')")
            database = replace(database, time_zone=time_zone)
        yield database


@_use_default_signal_actions()
def _open_postgresql(driver: ModuleType, url: str, stack: ExitStack) -> Any:
    connection = stack.enter_context(closing(driver.connect(url, autocommit=True)))
    cursor = stack.enter_context(closing(connection.cursor()))
    for statement in ("BEGIN", *_POSTGRESQL_SESSION):
        cursor.execute(statement)
    return cursor


def _open_duckdb(driver: ModuleType, path: str, stack: ExitStack) -> Any:
    config = {
        "memory_limit": _DUCKDB_MEMORY_LIMIT,
        "temp_directory": stack.enter_context(tempfile.TemporaryDirectory(prefix="fedcausal-")),
        "autoinstall_known_extensions": False,
    }
    connection = driver.connect(str(Path(path).absolute()), read_only=True, config=config)
    stack.enter_context(closing(connection))
    connection.execute("SET enable_progress_bar = false")
    return connection


def _import_optional_module(name: str, dialect: Dialect) -> ModuleType:
    try:
        return importlib.import_module(name)
    except ImportError as error:
        extra = "postgresql" if dialect == "postgres" else dialect
        raise InputError(
            f"this database needs an optional package ({error}); in the clone, run `pip install '.[{extra}]'`"
        ) from error
