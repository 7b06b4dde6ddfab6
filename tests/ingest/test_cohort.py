import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.errors import CorruptCohortError, DataError
from fedcausal.ingest.frozen.cohort import (
    RECORDS_FILE_NAME,
    compute_projection_digest,
    freeze_cohort,
    open_cohort,
)
from fedcausal.ingest.summary import summarize_table
from fedcausal.ingest.table import MISSING_CODE, MemoryTable, load_table
from fedcausal.protocol.errors import InputError
from tests.support.export_samples import CLEAN_CSV, DICTIONARY, EXPECTED, assert_same_columns, open_text


def create_columns(row_count=5000):
    rng = np.random.default_rng(3)
    return {
        "a": rng.normal(size=row_count).astype(np.float32),
        "b": rng.normal(size=row_count).round(1).astype(np.float32),
        "c": rng.choice(np.array([0, 1, MISSING_CODE], np.uint8), row_count),
    }


@pytest.mark.parametrize("row_count", [1, 2, 7, 8, 9, 1001, 65536])
def test_columns_round_trip_at_every_width(tmp_path, row_count):
    rng = np.random.default_rng(row_count)
    code_sets = [[0], [255], [0, 1], [7, 8], [0, 1, 255], range(4), range(16), range(17), [*range(200), 255]]
    columns = {f"codes_{codes}": rng.choice(np.array(codes, np.uint8), row_count) for codes in code_sets}
    for distinct_count in (1, 255, 256, 257, 16383, 16384, 16385, 100_000):
        values = np.append(np.arange(distinct_count - 1) / 7, np.nan).astype(np.float32)
        columns[f"values_{distinct_count}"] = rng.permutation(np.resize(values, row_count))
    freeze_cohort(MemoryTable(columns), tmp_path / "cohort")
    assert_same_columns(open_cohort(tmp_path / "cohort"), MemoryTable(columns))


def test_file_that_shrinks_while_open_raises(tmp_path):
    freeze_cohort(MemoryTable(create_columns()), tmp_path / "cohort")
    cohort, path = open_cohort(tmp_path / "cohort"), tmp_path / "cohort" / RECORDS_FILE_NAME
    path.chmod(0o600)
    os.truncate(path, path.stat().st_size - 1000)
    with pytest.raises(CorruptCohortError, match="block 0 of 'c'"):
        cohort.read_block(0, ["a", "c", "b"])


def test_frozen_cohort_equals_its_source(tmp_path):
    table = MemoryTable(create_columns(), block_row_count=777)
    digest = freeze_cohort(table, tmp_path / "cohort")
    cohort = open_cohort(tmp_path / "cohort")
    assert digest == cohort.content_digest == compute_content_digest(cohort) == compute_content_digest(table)
    assert_same_columns(cohort, table)
    with ThreadPoolExecutor(4) as executor:
        blocks = list(
            executor.map(lambda index: cohort.read_block(index, ["c", "a"]), range(cohort.block_count))
        )
    np.testing.assert_array_equal(np.concatenate([block[1] for block in blocks]), table.columns["a"])
    assert not any(column.flags.writeable for block in blocks for column in block)


def test_digest_ignores_row_order_block_boundaries_and_representation():
    columns = create_columns()
    columns["a"][:2] = 0.0, np.nan
    order = np.random.default_rng(0).permutation(5000)
    expected = compute_content_digest(MemoryTable(columns))
    columns["a"][:2] = -0.0, -np.nan
    assert compute_content_digest(MemoryTable({n: c[order] for n, c in columns.items()}, 123), 1) == expected


def test_digest_changes_with_any_value_pairing_name_or_repeated_row():
    original = create_columns()
    variants = [original, {**original, "a": np.roll(original["a"], 1)}]
    variants.append({"a": original["b"], "b": original["a"], "c": original["c"]})
    variants.append({"a": original["a"], "b": original["b"], "d": original["c"]})
    variants.append({name: np.append(column, column[:1].repeat(2)) for name, column in original.items()})
    for name in original:
        for row in (0, 2500, 4999):
            changed = original[name].copy()
            changed.view(np.uint8)[row * changed.itemsize] ^= 1
            variants.append({**original, name: changed})
    assert len({compute_content_digest(MemoryTable(variant)) for variant in variants}) == len(variants)


def test_every_altered_byte_and_truncation_is_detected(tmp_path):
    freeze_cohort(MemoryTable(EXPECTED.columns, block_row_count=2), tmp_path / "cohort")
    path = tmp_path / "cohort" / RECORDS_FILE_NAME
    content = path.read_bytes()
    path.chmod(0o600)
    for offset in range(len(content)):
        for damaged in (
            content[:offset] + bytes([content[offset] ^ 16]) + content[offset + 1 :],
            content[:offset],
        ):
            path.write_bytes(damaged)
            with pytest.raises(InputError, match=r"is damaged|has format version"):
                load_table(open_cohort(tmp_path / "cohort"))
    path.unlink()
    with pytest.raises(CorruptCohortError):
        open_cohort(tmp_path / "cohort")


def test_failed_freeze_leaves_nothing(tmp_path):
    with pytest.raises(DataError):
        freeze_cohort(open_text(tmp_path, "age\n61\n999\n"), tmp_path / "cohorts" / "first")
    assert list((tmp_path / "cohorts").iterdir()) == []


def test_frozen_cohort_is_private_and_never_overwritten(tmp_path):
    freeze_cohort(open_text(tmp_path, "mrn,age\nSECRET,61\n"), tmp_path / "cohort")
    assert (tmp_path / "cohort").stat().st_mode & 0o077 == 0
    assert b"SECRET" not in (tmp_path / "cohort" / RECORDS_FILE_NAME).read_bytes()
    with pytest.raises(InputError, match="already exists"):
        freeze_cohort(EXPECTED, tmp_path / "cohort")
    assert open_cohort(tmp_path / "cohort").row_count == 1


def test_cohort_without_rows_freezes(tmp_path):
    freeze_cohort(open_text(tmp_path, "age,stage\n"), tmp_path / "cohort")
    cohort = open_cohort(tmp_path / "cohort")
    assert (cohort.variable_names, cohort.row_count, cohort.block_count) == (("age", "stage"), 0, 0)


def test_summary_counts_values_over_blocks(tmp_path):
    summary = summarize_table(MemoryTable(EXPECTED.columns, block_row_count=1), DICTIONARY)
    assert summary == summarize_table(open_text(tmp_path, CLEAN_CSV), DICTIONARY)
    age, _, smoker, _, _ = summary.columns
    assert (summary.row_count, age.missing_count, age.minimum, age.maximum) == (4, 1, 47, 80)
    assert (smoker.missing_count, smoker.level_counts) == (1, (1, 2))


def test_projection_digest_covers_only_its_columns(tmp_path):
    def compute_digests(name, **columns):
        freeze_cohort(MemoryTable(EXPECTED.columns | columns), tmp_path / name)
        table = open_cohort(tmp_path / name)
        return [compute_projection_digest(tmp_path / name, table, ("age", "stage")) for _ in range(2)]

    expected = compute_content_digest(
        MemoryTable({name: EXPECTED.columns[name] for name in ("age", "stage")})
    )
    assert (
        compute_digests("first") == compute_digests("other", smoker=np.zeros(4, np.uint8)) == [expected] * 2
    )
    assert expected not in compute_digests("changed", stage=np.zeros(4, np.uint8))
    (cache_path,) = (tmp_path / "first").glob("projection-*")
    cache_path.chmod(0o600)
    cache_path.write_text(cache_path.read_text()[1:])
    table = open_cohort(tmp_path / "first")
    assert compute_projection_digest(tmp_path / "first", table, ("age", "stage")) == expected
