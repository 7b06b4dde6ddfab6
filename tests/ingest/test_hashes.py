"""The kernels that hash identifiers and records."""

import hashlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.frozen.cohort import freeze_cohort, open_cohort
from fedcausal.ingest.packed import read_packed_block, wrap_columns
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import BLOCK_ROW_COUNT, MemoryTable
from fedcausal.ingest.validation.identifiers import hash_identifiers
from fedcausal.ingest.validation.keyed_hashes import hash_texts
from fedcausal.ingest.validation.record_hashes import build_hash_index, count_occurrences, hash_columns
from tests.support.export_samples import DICTIONARY

KEY = bytes(range(32))


def hash_with_hashlib(texts, key):
    return [
        int.from_bytes(hashlib.blake2b(text, key=key, digest_size=8).digest(), "little") for text in texts
    ]


@pytest.mark.parametrize("key", [b"", b"k", KEY, bytes(range(192, 256))])
def test_keyed_hashes_equal_those_of_hashlib(key):
    texts = list(map(np.random.default_rng(0).bytes, range(400)))
    for start in (0, 7, 400):
        assert hash_texts(pa.array(texts).slice(start), key).tolist() == hash_with_hashlib(texts[start:], key)


def freeze_identified_export(directory, identifiers, ages):
    pq.write_table(pa.table({"mrn": identifiers, "age": ages}), directory / "site.parquet")
    (directory / "site.mapping.toml").write_text("patient_id = 'mrn'")
    freeze_cohort(source := open_source(directory / "site.parquet", DICTIONARY), directory / "cohort")
    return source, open_cohort(directory / "cohort").row_count


@pytest.mark.parametrize("empty_rows", [[], [3, BLOCK_ROW_COUNT + 1]])
def test_only_the_records_of_several_blocks_have_identifier_hashes(tmp_path, empty_rows):
    identifiers = np.arange(1, 2 * BLOCK_ROW_COUNT + 9)
    is_empty = np.isin(identifiers - 1, empty_rows)
    ages = pa.array(np.full(len(identifiers), 50), mask=is_empty)
    source, record_count = freeze_identified_export(tmp_path, identifiers, ages)

    hashes = hash_identifiers(source, KEY, record_count)

    assert hashes.tolist() == sorted(
        hash_with_hashlib((b"%d" % item for item in identifiers[~is_empty]), KEY)
    )


@pytest.mark.parametrize("row_index", [0, -1])
def test_rounded_identifier_is_refused_in_any_block(tmp_path, row_index):
    identifiers = [f"p{index}" for index in range(BLOCK_ROW_COUNT + 9)]
    identifiers[row_index] = "1.23457E+12"
    source, record_count = freeze_identified_export(tmp_path, identifiers, [50] * len(identifiers))
    with pytest.raises(DataError, match="may have lost digits"):
        hash_identifiers(source, KEY, record_count)


def test_record_hashes_are_equal_exactly_for_equal_values_in_any_stored_form(tmp_path):
    rng, row_count = np.random.default_rng(1), BLOCK_ROW_COUNT
    columns = {f"code_{index:02d}": (rng.random(row_count) < 0.05).astype(np.uint8) for index in range(11)}
    for decimals in (0, 3, 7):
        values = rng.normal(size=row_count).round(decimals).astype(np.float32)
        columns[f"value_{decimals}"] = np.where(rng.random(row_count) < 0.6, np.float32(np.nan), values)
    freeze_cohort(MemoryTable(columns), tmp_path / "cohort")
    # Adding 0 turns -0.0 into 0.0, and a missing value gets another sign.
    respelled = [
        column if column.itemsize == 1 else np.where(np.isnan(column), -column, column + np.float32(0))
        for column in columns.values()
    ]
    blocks = read_packed_block(open_cohort(tmp_path / "cohort"), 0, list(columns)), wrap_columns(respelled)

    hashes, other_hashes = (hash_columns(block, range(len(columns)), 0) for block in blocks)

    np.testing.assert_array_equal(hashes, other_hashes)
    _, groups = np.unique(np.nan_to_num(np.array(respelled).T, nan=99), axis=0, return_inverse=True)
    assert (
        len(set(hashes.tolist()))
        == len(set(zip(hashes, groups.ravel(), strict=True)))
        == groups.max() + 1
        < row_count
    )


def test_occurrences_are_counted_for_keys_that_share_a_bucket():
    keys = np.array([0, 1, 5, 2**63, 2**64 - 2, 2**64 - 1], np.uint64)
    hashes = np.array([1, 2**64 - 1, 4, 1, 2**62, 0, 2**64 - 1, 1], np.uint64)
    assert count_occurrences(build_hash_index(keys), hashes).tolist() == [1, 3, 0, 0, 0, 2]
