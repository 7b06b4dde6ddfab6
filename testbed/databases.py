"""A private PostgreSQL server, and DuckDB files, that hold given Arrow tables."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import uuid
from pathlib import Path

import duckdb
from adbc_driver_postgresql import dbapi

from testbed.coordinator_cluster import wait_until

# The role `steward` needs it. The role `admin` needs none.
PASSWORD = "p@ss:w0rd"
_AUTHENTICATION = "local all admin trust\nlocal all all scram-sha-256\n"


def find_postgresql_directory():
    """Debian keeps the server's programs outside PATH."""
    path = shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"), default=None)
    assert path, "these tests need PostgreSQL, which .ci/run installs"
    return Path(path).resolve().parent


class PostgresqlServer:
    def __init__(self, socket_directory):
        self._socket_directory = socket_directory

    def get_url(self, database_name, user="admin"):
        return f"postgresql://{user}@/{database_name}?host={self._socket_directory}"

    def create_database(self, tables):
        """`tables` are keyed by name, or by schema and name. Return the URL."""
        url = self.get_url(name := f"test_{uuid.uuid4().hex}")
        execute_statements(self.get_url("postgres"), f"CREATE DATABASE {name}")
        with dbapi.connect(url, autocommit=True) as connection, connection.cursor() as cursor:
            for key, table in tables.items():
                schema, table_name = key if isinstance(key, tuple) else ("public", key)
                cursor.execute(f"CREATE SCHEMA IF NOT EXISTS {quote_name(schema)}")
                cursor.adbc_ingest(table_name, table, db_schema_name=schema)
            cursor.execute("VACUUM ANALYZE")
        return url


@contextlib.contextmanager
def start_postgresql():
    """The server listens only on a Unix socket. It refuses to run as root, so root starts it as nobody."""
    programs, user = find_postgresql_directory(), "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="postgresql-") as directory:
        if user:
            shutil.chown(directory, user)
        data, options = (
            Path(directory, "data"),
            {"user": user, "cwd": directory, "stdout": subprocess.DEVNULL},
        )
        arguments = ["-D", data, "-U", "admin", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync"]
        subprocess.run([programs / "initdb", *arguments], check=True, **options)
        (data / "pg_hba.conf").write_text(_AUTHENTICATION)
        settings = ["listen_addresses=", "fsync=off", "wal_level=minimal", "max_wal_senders=0"]
        command = [programs / "postgres", "-D", data, "-k", directory, *(f"--{item}" for item in settings)]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL, **options) as process:
            try:
                check_command = [programs / "pg_isready", "-q", "-h", directory, "-U", "admin"]
                wait_until(lambda: subprocess.run(check_command).returncode == 0, timeout=60)
                server = PostgresqlServer(directory)
                role = f"CREATE ROLE steward LOGIN PASSWORD '{PASSWORD}' IN ROLE pg_read_all_data"
                execute_statements(server.get_url("postgres"), role)
                yield server
            finally:
                process.terminate()


def create_duckdb_file(path, tables):
    """Like `PostgresqlServer.create_database`."""
    with duckdb.connect(path) as connection:
        for key, table in tables.items():
            schema, name = map(quote_name, key if isinstance(key, tuple) else ("main", key))
            connection.register("source_table", table)
            connection.execute(f"CREATE SCHEMA IF NOT EXISTS {schema}")
            connection.execute(f"CREATE TABLE {schema}.{name} AS FROM source_table")
    return str(path)


def execute_statements(url, *statements):
    is_postgresql = url.startswith("postgresql://")
    with (
        dbapi.connect(url, autocommit=True) if is_postgresql else duckdb.connect(url) as connection,
        connection.cursor() as cursor,
    ):
        for statement in statements:
            cursor.execute(statement)


def quote_name(name):
    return '"' + name.replace('"', '""') + '"'
