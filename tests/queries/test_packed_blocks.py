"""Every reader of a block's stored form gives what the decoded columns give."""

import numpy as np
import pytest

from fedcausal.ingest.frozen.cohort import freeze_cohort, open_cohort
from fedcausal.ingest.packed import read_packed_block
from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.encoding import encode_arrays
from fedcausal.queries.encoder import BlockEncoder
from fedcausal.queries.features import FEATURE_UNIT, FeatureMap
from fedcausal.queries.marginal.answer import Grid
from fedcausal.queries.moment.gram import FeatureReader
from fedcausal.queries.moment.norm_bound import NormBound, count_squared_norms
from fedcausal.queries.moment.run_plan import plan_runs
from fedcausal.queries.selection import SelectedTable
from fedcausal.queries.subgroups import SubgroupTable
from tests.queries.replay import answer_summaries

GRID = Grid(0.0, 2.0, 64, True)
LEVELS = tuple(map(str, range(200)))
NAN_PATTERNS = np.array([0x7FC00000, 0xFFC00000, 0x7FC00001], np.uint32).view(np.float32)


def create_columns(row_count):
    """The columns have every stored width. Several stored values are missing, and two are 0."""
    rng, columns = np.random.default_rng(row_count), {}
    for index, codes in enumerate([[0], [0] * 20 + [1], [0, 1, 255], range(7, 20), [*range(200), 255]]):
        columns[f"code_{index}"] = rng.choice(np.array(codes, np.uint8), row_count)
    for decimals in (0, 1, 3, 7):
        for index, (missing_share, zero_share) in enumerate([(0, 0), (0.6, 0), (0.1, 0.6)]):
            values = rng.normal(size=row_count).round(decimals).astype(np.float32)
            values[rng.random(row_count) < zero_share] *= 0
            is_missing = rng.random(row_count) < missing_share
            values[is_missing] = rng.choice(NAN_PATTERNS, is_missing.sum())
            columns[f"value_{decimals}_{index}"] = values
    return columns


def freeze_columns(directory, columns):
    freeze_cohort(MemoryTable(columns), directory / "cohort")
    return open_cohort(directory / "cohort")


def describe_columns(columns):
    variables = [
        Variable(name, "categorical", LEVELS) if column.itemsize == 1 else Variable(name, "continuous")
        for name, column in columns.items()
    ]
    return variables, [None if variable.is_discrete else GRID for variable in variables]


@pytest.mark.parametrize("row_count", [1, 63, 1001, 65536])
def test_selected_rows_equal_those_of_the_decoded_columns(tmp_path, row_count):
    table = freeze_columns(tmp_path, columns := create_columns(row_count))
    block = read_packed_block(table, 0, list(columns))
    for rows in (np.arange(0), np.arange(row_count), np.arange(row_count)[::-3]):
        inner_rows = np.arange(len(rows), dtype=np.uint16)[::2].copy()
        selected = block.select_rows(rows.astype(np.uint16)).select_rows(inner_rows).unpack_columns()
        assert [item.tobytes() for item in selected] == [
            item[rows[::2]].tobytes() for item in columns.values()
        ]


@pytest.mark.parametrize("row_count", [1, 1001, 65536])
def test_codes_of_a_sample_of_subgroups_equal_those_of_the_decoded_columns(tmp_path, row_count):
    columns = create_columns(row_count)
    selectors = dict.fromkeys(["code_3", "value_3_1"], ("code_2", np.array([True, False])))
    rows = np.arange(0, row_count, 3, dtype=np.uint16)
    table = SelectedTable(SubgroupTable(freeze_columns(tmp_path, columns), selectors), lambda index: rows)
    is_inside = columns["code_2"] == 1
    columns["code_3"][~is_inside], columns["value_3_1"][~is_inside] = MISSING_CODE, np.nan
    expected_table = MemoryTable({name: column[rows] for name, column in columns.items()})

    codes, expected = (
        BlockEncoder(item, *describe_columns(columns)).encode_block(0) for item in (table, expected_table)
    )

    np.testing.assert_array_equal(codes, expected)


def test_sums_of_stored_columns_equal_integer_arithmetic(tmp_path):
    columns, rng = create_columns(65536 + 1301), np.random.default_rng(1)
    variables, grids = describe_columns(columns)
    encoder = BlockEncoder(MemoryTable(columns), variables, grids)
    codes = np.hstack([encoder.encode_block(index) for index in range(2)])
    tables = [rng.integers(-400, 400, (9, 66 if grid else 256)).astype(np.int16) for grid in grids]
    features = [table[:, row] for table, row in zip(tables, codes, strict=True)]
    records = np.vstack([np.full(codes.shape[1], FEATURE_UNIT), *features]).astype(np.float64)
    norms = np.square(records).sum(axis=0).astype(np.int64)
    threshold = int(np.quantile(norms, 0.95))
    records = np.where(norms > threshold, np.trunc(records * np.sqrt(threshold / norms)), records)
    is_present = (codes != [[GRID.cell_count if grid else MISSING_CODE] for grid in grids]).astype(np.float64)
    maps = [FeatureMap(grid, table, np.arange(9)) for grid, table in zip(grids, tables, strict=True)]
    reader = FeatureReader(freeze_columns(tmp_path, columns), variables, maps)

    gram, pair_counts = reader.compute_sums(NormBound(threshold, threshold), thread_count=1)

    assert plan_runs(tables, codes)
    np.testing.assert_array_equal(reader.count_squared_norms(1), count_squared_norms(norms))
    np.testing.assert_array_equal(gram, (records @ records.T)[np.tril_indices(len(records))])
    np.testing.assert_array_equal(pair_counts, (is_present @ is_present.T)[np.tril_indices(len(codes))])


def test_summaries_of_stored_columns_equal_those_of_decoded_ones(tmp_path):
    columns, rng = create_columns(row_count := 65536 + 1301), np.random.default_rng(2)
    columns["day"] = rng.integers(3650, size=row_count).astype(np.float32)
    for name, codes in {
        "mostly_1": [0, 1, 1, 1],
        "mostly_missing": [0, 255, 255],
        "rare": [0] * 60 + [1],
    }.items():
        columns[name] = rng.choice(np.array(codes, np.uint8), row_count)
    dictionary = build_dictionary(describe_columns(columns)[0])

    stored, decoded = (
        answer_summaries(table, dictionary)
        for table in (freeze_columns(tmp_path, columns), MemoryTable(columns))
    )

    assert len(stored["profiles"]["owners"])
    assert list(map(encode_arrays, stored.values())) == list(map(encode_arrays, decoded.values()))
