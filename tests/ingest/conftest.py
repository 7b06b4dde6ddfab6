import itertools

import pytest

from testbed.databases import create_duckdb_file, start_postgresql


@pytest.fixture(scope="session")
def postgresql_server():
    with start_postgresql() as server:
        yield server


@pytest.fixture(params=["duckdb", "postgresql"])
def create_database(request, tmp_path):
    """A function from tables to the URL of a new database."""
    if request.param == "postgresql":
        return request.getfixturevalue("postgresql_server").create_database
    numbers = itertools.count()
    return lambda tables: create_duckdb_file(tmp_path / f"database_{next(numbers)}.duckdb", tables)
