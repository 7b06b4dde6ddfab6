"""The same values give the same records through Parquet, DuckDB and PostgreSQL, or a refusal by name."""

from datetime import date
from decimal import Decimal
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedcausal.ingest.mapping.mapping_file import read_mapping
from fedcausal.ingest.sources.database import connect_database
from fedcausal.ingest.sources.query_source import QuerySource
from fedcausal.ingest.sources.source import map_source, open_source
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.errors import InputError
from testbed.databases import execute_statements

UUIDS = [str(UUID(int=number)) for number in (0, 2**128 - 1)]
# By SQL type: the variable's type, and its extreme values.
VALUES = {
    "SMALLINT": ("continuous", [-(2**15), 2**15 - 1, 0]),
    "INTEGER": ("continuous", [-(2**31), 2**31 - 1, 2**24 + 1]),
    "BIGINT": ("continuous", [-(2**63) + 1, 2**63 - 1, 0]),
    "REAL": ("continuous", [-3e38, 1e-37, 0.21]),
    "DOUBLE PRECISION": ("continuous", [-3e38, 1e-300, 0.21]),
    "NUMERIC(10, 3)": ("continuous", [Decimal("-9999999.999"), Decimal("50.000"), Decimal("0.001")]),
    "NUMERIC(38, 0)": ("continuous", [Decimal(10**38 - 1), Decimal(0), Decimal(2**24 + 1)]),
    "NUMERIC": ("continuous", [Decimal("99.800"), Decimal(0), Decimal("-16777217.000")]),
    "BOOLEAN": ("binary", [True, False]),
    "TEXT": ("continuous", ["1,5", "-2,25"]),
    "DATE": ("date", [date(1, 1, 1), date(9999, 12, 31), date(1969, 12, 31)]),
    "TIMESTAMP": ("date", [date(1900, 1, 1), date(2200, 12, 31)]),
    "TIMESTAMPTZ": ("date", [date(1969, 12, 31), date(2024, 7, 1), date(2200, 7, 1)]),
    "CHAR(8)": ("continuous", ["1,5", "-2,25"]),
    "BYTEA": ("continuous", ["1,5", "-2,25"]),
    "JSON": ("continuous", ["15", "-2"]),
    "UUID": (f"categorical,{'|'.join(UUIDS)}", UUIDS),
    "grade": ("ordinal,I|II", ["I", "II"]),
}


def read_column(directory, variable_type, open_records, mapping=""):
    (directory / "variables.csv").write_text(f"name,type,levels\nx,{variable_type}\n")
    (directory / "x.mapping.toml").write_text(mapping)
    dictionary = read_dictionary(directory / "variables.csv")
    # A record without any value is dropped.
    source = open_records(dictionary, read_mapping(directory / "x.mapping.toml", dictionary))
    return source.read_block(0, ["x"])[0]


def read_query(url, directory, sql, variable_type="continuous", mapping=""):
    with connect_database(url) as database, database.run_query(sql) as batches:
        source = QuerySource(directory / "query.sql", batches)
    return read_column(directory, variable_type, lambda *options: map_source(source, *options), mapping)


def read_file(directory, values, variable_type, mapping=""):
    pq.write_table(pa.table({"x": values}), path := directory / "x.parquet")
    return read_column(directory, variable_type, lambda dictionary, _: open_source(path, dictionary), mapping)


@pytest.mark.parametrize("sql_type", VALUES)
def test_extreme_values_of_each_type_equal_those_of_a_file(create_database, tmp_path, sql_type):
    variable_type, values = VALUES[sql_type]
    literals = [*(f"'{value}'" for value in values), "NULL"]
    rows = ", ".join(f"(CAST({literal} AS {sql_type}))" for literal in literals)
    # It applies only to text.
    mapping = 'decimal_mark = ","'
    execute_statements(url := create_database({}), "CREATE TYPE grade AS ENUM ('I', 'II')")
    actual = read_query(url, tmp_path, f"SELECT * FROM (VALUES {rows}) AS t(x)", variable_type, mapping)
    np.testing.assert_array_equal(actual, read_file(tmp_path, [*values, None], variable_type, mapping))


@pytest.mark.parametrize("sql_type", ["DATE", "TIMESTAMP", "TIMESTAMPTZ"])
@pytest.mark.parametrize("sign", ["", "-"])
def test_infinite_date_is_refused_or_missing(create_database, tmp_path, sql_type, sign):
    url, sql = create_database({}), f"SELECT CAST('{sign}infinity' AS {sql_type}) AS x"
    with pytest.raises(InputError, match="the date is infinite"):
        read_query(url, tmp_path, sql, "date")
    sql += f" UNION ALL SELECT CAST('1970-01-02' AS {sql_type})"
    assert read_query(url, tmp_path, sql, "date", 'out_of_bounds = "missing"')[-1:].tolist() == [1]


@pytest.mark.parametrize("sql_type", ["money", "oid", "interval", "bit"])
def test_other_type_is_refused_by_name_only_where_it_is_read(postgresql_server, tmp_path, sql_type):
    url = postgresql_server.create_database({})
    assert read_query(url, tmp_path, f"SELECT 2 AS x, CAST('1' AS {sql_type}) AS y").tolist() == [2]
    with pytest.raises(InputError, match=f"unsupported {sql_type}"):
        read_query(url, tmp_path, f"SELECT CAST('1' AS {sql_type}) AS x")


def test_numeric_without_a_scale_keeps_its_value_or_is_refused(postgresql_server, tmp_path):
    url, sql = postgresql_server.create_database({}), "SELECT CAST(unnest(ARRAY[{}]) AS NUMERIC) AS x"
    actual = read_query(url, tmp_path, sql.format(f"'NaN', '0.{'3' * 60}', '1e30'"))
    np.testing.assert_array_equal(actual, np.float32([1 / 3, 1e30]))
    for literal in ("'Infinity'", "'1e39'"):
        with pytest.raises(InputError, match="the NUMERIC column 'x' has a value that is infinite"):
            read_query(url, tmp_path, sql.format(literal))


def test_database_in_another_encoding_and_time_zone_keeps_its_meaning(postgresql_server, tmp_path):
    execute_statements(
        postgresql_server.get_url("postgres"),
        "CREATE DATABASE berlin TEMPLATE template0 ENCODING 'WIN1252'",
        "ALTER DATABASE berlin SET timezone = 'Europe/Berlin'",
    )
    url = postgresql_server.get_url("berlin")
    assert read_query(url, tmp_path, "SELECT 'ä' = chr(228) AS x", "binary").tolist() == [1]
    sql = "SELECT TIMESTAMPTZ '1970-01-02 00:00+01' AS x"
    assert read_query(url, tmp_path, sql, "date").tolist() == [1]
    with pytest.raises(InputError, match="unknown time zone"):
        read_query(f"{url}&options=-ctimezone%3D%2B02:00", tmp_path, sql, "date")


@pytest.mark.parametrize(
    ("date_format", "value", "expected"),
    [
        ("%m%d%Y", 1152024, date(2024, 1, 15)),
        ("%m%d%Y", "1152024", date(2024, 1, 15)),
        ("%d%m%Y", 1112024.0, date(2024, 11, 1)),
        ("%y%m%d", 105, date(2000, 1, 5)),
        ("%d%b%Y", "5JAN2024", date(2024, 1, 5)),
        ("%m/%d/%Y", "1/5/2024", date(2024, 1, 5)),
        ("%Y%m%d", 2024115, None),
        ("%Y%m%d", 201205, None),
        ("%d%m%Y", 51212, None),
        ("%Y%m%d %H:%M", "2024115 10:00", None),
    ],
)
def test_date_without_separators_has_one_reading(tmp_path, date_format, value, expected):
    arguments = tmp_path, [value], "date", f'variables.x.date_format = "{date_format}"'
    if expected:
        assert read_file(*arguments).tolist() == [(expected - date(1970, 1, 1)).days]
    else:
        with pytest.raises(InputError, match="does not have the date_format"):
            read_file(*arguments)


def test_largest_timestamp_can_be_declared_missing(tmp_path):
    values = pa.array([2**63 - 1, 0], pa.timestamp("ns"))
    assert read_file(tmp_path, values, "date", 'missing = ["2262-04-11"]').tolist() == [0]


@pytest.mark.parametrize("column", ["time_column", "horizon_days", "cutpoints"])
def test_misspelled_column_of_a_dictionary_is_refused(tmp_path, column):
    (tmp_path / "variables.csv").write_text(f"name,type,{column}\nx,count,5\n")
    with pytest.raises(InputError, match=f"column '{column}' would be ignored"):
        read_dictionary(tmp_path / "variables.csv")


@pytest.mark.parametrize("column", ["units", "descripton"])
def test_misspelled_annotation_column_of_a_dictionary_is_refused(tmp_path, column):
    (tmp_path / "variables.csv").write_text(f"name,type,{column}\nx,continuous,g/L\n")
    with pytest.raises(InputError, match=f"column '{column}' would be ignored"):
        read_dictionary(tmp_path / "variables.csv")


def test_bit_string_of_duckdb_is_refused_by_name_only_where_it_is_read(tmp_path):
    execute_statements(url := str(tmp_path / "x.duckdb"), "SELECT 1")
    assert read_query(url, tmp_path, "SELECT 2 AS x, CAST('1' AS BIT) AS y").tolist() == [2]
    mapping = 'variables.x.prefixes = { 1 = "yes", "" = "other" }'
    with pytest.raises(InputError, match="unsupported bit"):
        read_query(url, tmp_path, "SELECT CAST('1' AS BIT) AS x", "categorical,yes|other", mapping)


@pytest.mark.xfail(strict=True, reason="the driver returns a UHUGEINT from 2^127 as a negative number")
def test_large_unsigned_integer_of_duckdb_keeps_its_sign(tmp_path):
    execute_statements(url := str(tmp_path / "x.duckdb"), "SELECT 1")
    assert read_query(url, tmp_path, f"SELECT CAST('{3 * 10**38}' AS UHUGEINT) AS x")[0] > 0
