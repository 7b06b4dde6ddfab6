import datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.errors import DataError
from fedcausal.ingest.mapping.mapping_file import SiteMapping
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.study import list_sites
from fedcausal.ingest.table import BLOCK_ROW_COUNT, MemoryTable, load_table
from fedcausal.protocol.errors import InputError
from tests.support.export_samples import CLEAN_CSV, CLEAN_TABLE, DICTIONARY, EXPECTED, assert_same_columns


def open_table(directory, table, **options):
    pq.write_table(table, directory / "site.parquet", **options)
    return open_source(directory / "site.parquet", DICTIONARY)


def replace_column(name, array):
    return CLEAN_TABLE.set_column(CLEAN_TABLE.column_names.index(name), name, array)


@pytest.mark.parametrize(
    ("name", "array"),
    [
        ("age", pa.array([61, 47, None, 80], pa.uint8())),
        ("age", pa.array([61, 47, np.nan, 80], pa.float32())),
        ("age", pa.array(np.array([61, 47, np.nan, 80], np.float16))),
        ("age", pa.array([61, 47, None, 80]).dictionary_encode()),
        ("blood_glucose", pa.array([Decimal("5.4"), None, Decimal("11.25"), Decimal("4.125")])),
        ("blood_glucose", pa.array(["5,4", "NA", " 11,25", "4,125"])),
        ("blood_glucose", pa.array(["5.4", None, "11.25", "4.125"], pa.large_string())),
        ("smoker", pa.array([1.0, 0.0, np.nan, 1.0])),
        ("smoker", pa.array([1, 0, None, 1], pa.int8())),
        ("smoker", pa.array(["Yes", "No", "", "Y"])),
        ("stage", pa.array([2.0, 1.0, 3.0, None])),
        ("stage", pa.array(np.array([2, 1, 3, np.nan], np.float16))),
        ("stage", pa.array([b"2", b"1", b"3", None], pa.binary(1))),
        ("stage", pa.array([Decimal(2), Decimal(1), Decimal(3), None], pa.decimal32(5, 3))),
        ("stage", pa.array([Decimal(2), Decimal(1), Decimal(3), None])),
        (
            "treatment",
            pa.DictionaryArray.from_arrays([1, 2, 3, None], ["unused", "None", "Drug A", "Résection"]),
        ),
        ("treatment", pa.array(["None", "Drug A", "Résection", None], pa.string_view())),
    ],
    ids=lambda value: str(getattr(value, "type", value)),
)
@pytest.mark.parametrize("row_group_size", [1, 4])
def test_column_type_gives_the_clean_columns(tmp_path, name, array, row_group_size):
    assert_same_columns(open_table(tmp_path, replace_column(name, array), row_group_size=row_group_size))


@pytest.mark.parametrize(
    ("name", "array", "expected_message"),
    [
        ("age", pa.array([datetime.date(1960, 1, 1)] * 4), "column 'age': its type is date32"),
        ("age", pa.array([True] * 4), "column 'age': its type is bool"),
        ("stage", pa.array([[1]] * 4), "column 'stage': its type is list"),
        ("stage", pa.array([1, 2, 3, 4]), "row 4, column 'stage': '4' is not a declared level"),
        ("stage", pa.array([1, 2.5, 3, 1]), "row 2, column 'stage': '2.5' is not a declared level"),
        (
            "stage",
            pa.array([1, 2.00000001, 3, 1]),
            "row 2, column 'stage': '2.00000001' is not a declared level",
        ),
        ("treatment", pa.array([b"R\xe9section"] * 4).view(pa.string()), "row 1.*not UTF-8 text"),
        ("smoker", pa.array([1, 0, -1, 255]), "row 3, column 'smoker': '-1' is not a declared level"),
        ("smoker", pa.array([1, 0, 1, 255]), "row 4, column 'smoker': '255' is not a declared level"),
        ("blood_glucose", pa.array([1, np.inf, 3, 4]), "row 2, column 'blood_glucose': 'inf' is infinite"),
    ],
)
def test_invalid_column_names_the_cause(tmp_path, name, array, expected_message):
    with pytest.raises(DataError, match=expected_message) as raised:
        load_table(open_table(tmp_path, replace_column(name, array)))
    assert repr(name) in raised.value.public_message


def test_column_of_null_type_is_all_missing(tmp_path):
    table = load_table(open_table(tmp_path, replace_column("age", pa.nulls(4))))
    assert np.isnan(table.columns["age"]).all()


@pytest.mark.parametrize("row_group_size", [1000, BLOCK_ROW_COUNT, 1_000_000])
def test_blocks_are_bounded_whatever_the_row_group_size(tmp_path, row_group_size):
    ages = np.random.default_rng(1).uniform(0, 100, 150_000).astype(np.float32)
    source = open_table(tmp_path, pa.table({"age": ages}), row_group_size=row_group_size)
    assert source.block_count == 3
    assert_same_columns(source, MemoryTable({"age": ages}))


def test_rows_without_any_value_are_dropped(tmp_path):
    empty_row = pa.table({field.name: pa.nulls(1, field.type) for field in CLEAN_TABLE.schema})
    assert_same_columns(open_table(tmp_path, pa.concat_tables([empty_row, CLEAN_TABLE])))


def test_hive_partitions_supply_their_columns(tmp_path):
    pq.write_to_dataset(CLEAN_TABLE, tmp_path / "site", partition_cols=["treatment", "smoker"])
    (tmp_path / "site" / "_SUCCESS").touch()
    assert compute_content_digest(open_source(tmp_path / "site", DICTIONARY)) == compute_content_digest(
        EXPECTED
    )


def test_parts_may_differ_in_format_types_and_column_order(tmp_path):
    (tmp_path / "a.csv").write_text("".join(CLEAN_CSV.splitlines(keepends=True)[:3]))
    pq.write_table(CLEAN_TABLE.slice(2).select([4, 3, 2, 1, 0]), tmp_path / "b_0")
    pq.write_table(CLEAN_TABLE.slice(4), tmp_path / "c.parquet")
    assert_same_columns(open_source(tmp_path, DICTIONARY))


def test_part_without_a_column_is_refused(tmp_path):
    pq.write_table(CLEAN_TABLE, tmp_path / "a.parquet")
    pq.write_table(CLEAN_TABLE.drop_columns("stage"), tmp_path / "b.parquet")
    with pytest.raises(
        DataError, match=r"b\.parquet has no column for variable 'stage', but .*a\.parquet has"
    ):
        open_source(tmp_path, DICTIONARY)


@pytest.mark.parametrize(
    ("name", "content", "expected_message"),
    [
        ("b.xlsx", b"PK", "unknown format"),
        ("b.parquet", b"", "cannot read"),
        ("b.parquet", b"PAR1 cut", "cannot read"),
    ],
)
def test_unreadable_part_is_never_skipped(tmp_path, name, content, expected_message):
    pq.write_table(CLEAN_TABLE, tmp_path / "a.parquet")
    (tmp_path / name).write_bytes(content)
    with pytest.raises(DataError, match=expected_message):
        open_source(tmp_path, DICTIONARY)


def test_linked_part_is_not_read_twice(tmp_path):
    pq.write_table(CLEAN_TABLE, tmp_path / "2026.parquet")
    (tmp_path / "latest.parquet").symlink_to("2026.parquet")
    with pytest.raises(DataError, match="are the same file"):
        open_source(tmp_path, DICTIONARY)


def test_part_in_two_formats_is_not_read_twice(tmp_path):
    pq.write_table(CLEAN_TABLE, tmp_path / "2026.parquet")
    (tmp_path / "2026.csv").write_text(CLEAN_CSV)
    with pytest.raises(DataError, match="are the same file"):
        open_source(tmp_path, DICTIONARY)


def test_misnamed_mapping_file_is_not_ignored(tmp_path):
    (tmp_path / "sites").mkdir()
    for name in ("east.csv", "east.csv.mapping.toml"):
        (tmp_path / "sites" / name).touch()
    with pytest.raises(InputError, match="would be ignored"):
        list_sites(tmp_path)


def test_sites_are_listed_by_name(tmp_path):
    sites = tmp_path / "sites"
    (sites / "north").mkdir(parents=True)
    for name in ("st.anne.CSV.gz", "east.parquet", "east.mapping.toml", ".DS_Store", "README.txt"):
        (sites / name).touch()
    assert list_sites(tmp_path) == {
        "east": sites / "east.parquet",
        "north": sites / "north",
        "st.anne": sites / "st.anne.CSV.gz",
    }
    (sites / "east.csv").touch()
    with pytest.raises(InputError, match="site 'east' has two exports"):
        list_sites(tmp_path)


@pytest.mark.parametrize(
    ("name", "encoding"),
    [
        *(("treatment", name) for name in ("PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY")),
        *(("age", name) for name in ("DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT")),
        ("blood_glucose", "BYTE_STREAM_SPLIT"),
        ("smoker", "RLE"),
    ],
)
def test_every_encoding_gives_the_clean_columns(tmp_path, name, encoding):
    assert_same_columns(
        open_table(tmp_path, CLEAN_TABLE, use_dictionary=False, column_encoding={name: encoding})
    )


@pytest.mark.parametrize(
    ("code", "array"),
    [
        (999.9, pa.array([Decimal("999.9"), Decimal("5.5")], pa.decimal128(5, 1))),
        (-99.99, pa.array([Decimal("-99.99"), Decimal("5.5")], pa.decimal128(38, 18))),
        (999.9, pa.array([999.9, 5.5], pa.float32()).cast(pa.float64())),
        ("Inf", pa.array([np.inf, 5.5])),
        (-np.inf, pa.array([-np.inf, 5.5], pa.float32())),
    ],
)
def test_missing_code_matches_in_every_number_type(tmp_path, code, array):
    pq.write_table(pa.table({"age": [61, 47], "blood_glucose": array}), tmp_path / "site.parquet")
    table = load_table(open_source(tmp_path / "site.parquet", DICTIONARY, SiteMapping(missing=(code,))))
    np.testing.assert_array_equal(table.columns["blood_glucose"], [np.nan, 5.5])


@pytest.mark.parametrize(
    "marker", ["_delta_log/0.json", ".hoodie/hoodie.properties", "metadata/v1.metadata.json"]
)
@pytest.mark.parametrize(
    "export", ["lake", "lake/table", "lake/table/year=1", "lake/table/year=1/a.parquet", "link"]
)
def test_files_of_a_versioned_table_are_refused_from_any_path(tmp_path, marker, export):
    table = tmp_path / "lake" / "table"
    for path in (table / marker, table / "year=1" / "a.parquet"):
        path.parent.mkdir(parents=True)
        pq.write_table(CLEAN_TABLE, path)
    (tmp_path / "link").symlink_to(table / "year=1")
    with pytest.raises(DataError, match="whose files include deleted"):
        open_source(tmp_path / export, DICTIONARY)


@pytest.mark.parametrize("name", ["_2025.parquet", "_archive/a.parquet", "readme_cohort.parquet"])
def test_part_is_not_skipped_for_its_name(tmp_path, name):
    (tmp_path / "_archive").mkdir()
    pq.write_table(CLEAN_TABLE.slice(0, 2), tmp_path / name)
    pq.write_table(CLEAN_TABLE.slice(2), tmp_path / "z.parquet")
    assert_same_columns(open_source(tmp_path, DICTIONARY))


def test_stata_file_gives_the_clean_columns(tmp_path):
    frame = CLEAN_TABLE.to_pandas().astype({"smoker": float}).fillna({"treatment": ""})
    frame.to_stata(
        tmp_path / "site.dta", write_index=False, version=118, value_labels={"stage": {1: "early"}}
    )
    assert_same_columns(open_source(tmp_path / "site.dta", DICTIONARY))
    content = (tmp_path / "site.dta").read_bytes()
    for name, size in (
        ("cut.dta", content.index(b"</data>") - 20),
        ("empty.dta", 0),
        ("other.sas7bdat", 2000),
    ):
        (tmp_path / name).write_bytes(content[:size])
        with pytest.raises(
            DataError, match="in Stata format" if name.endswith("sas7bdat") else "cannot read"
        ):
            load_table(open_source(tmp_path / name, DICTIONARY))
