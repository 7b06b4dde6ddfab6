"""The Gram matrix from runs of records with one code equals integer arithmetic."""

import os
import subprocess
import sys

import llvmlite.binding
import numpy as np
import pytest

from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable
from fedcausal.queries.features import FEATURE_UNIT, FeatureMap
from fedcausal.queries.moment import run_plan
from fedcausal.queries.moment.gram import FeatureReader
from fedcausal.queries.moment.norm_bound import NormBound
from fedcausal.queries.moment.run_plan import plan_runs

ROW_COUNT = 20_001
WIDTHS = [1, 9, 2, 8, 1, 41, 3, 7, 5] * 3


def check_gram(draw_table, scaled_share=0.0, block_row_count=11_000):
    """Half of the variables have a frequent code. The second block is sorted by the first variable."""
    rng = np.random.default_rng(4)
    codes = rng.integers(12, size=(len(WIDTHS), ROW_COUNT)).astype(np.uint8)
    codes[::2][rng.random(codes[::2].shape) < 0.7] = 3
    codes[0, 11_000:].sort()
    tables = [draw_table(rng, (width, 256)).astype(np.int16) for width in WIDTHS]
    features = [table[:, row] for table, row in zip(tables, codes, strict=True)]
    records = np.vstack([np.full(ROW_COUNT, FEATURE_UNIT), *features]).astype(np.int64)
    norms = np.square(records).sum(axis=0)
    threshold = int(np.quantile(norms, 1 - scaled_share)) + 1
    records = np.where(norms > threshold, records * np.sqrt(threshold / norms), records).astype(np.int64)
    names = [f"v{index:02d}" for index in range(len(WIDTHS))]
    reader = FeatureReader(
        MemoryTable(dict(zip(names, codes, strict=True)), block_row_count),
        [Variable(name, "categorical", tuple(map(str, range(12)))) for name in names],
        [FeatureMap(None, table, np.arange(len(table))) for table in tables],
    )

    gram, _ = reader.compute_sums(NormBound(threshold, threshold), thread_count=2)

    assert plan_runs(tables, codes.astype(np.uint16))
    # The sums are under 2**53, so the float product is exact.
    expected = (records.astype(np.float64) @ records.T.astype(np.float64)).astype(np.int64)
    np.testing.assert_array_equal(gram, expected[np.tril_indices(len(records))])


def draw_ordinary_table(rng, shape):
    return rng.integers(-400, 400, shape)


@pytest.mark.parametrize("scaled_share", [0.0, 0.1])
def test_gram_equals_integer_arithmetic(scaled_share):
    check_gram(draw_ordinary_table, scaled_share)


def test_gram_is_exact_in_the_larger_chunks(monkeypatch):
    monkeypatch.setattr(run_plan, "_MAX_PADDING_SHARE", 0.0)
    check_gram(draw_ordinary_table, block_row_count=ROW_COUNT)


def test_chunks_shrink_until_the_largest_features_fit_int32():
    check_gram(lambda rng, shape: np.where(np.arange(256) == 3, -2047, 2047) * np.ones(shape))


@pytest.mark.parametrize("code", [3, 5])
@pytest.mark.parametrize("value", [2048, -4094, -4095, 9000])
def test_features_beyond_a_run_are_summed_exactly(code, value):
    column = np.where(np.arange(256) == code, value, 1)
    check_gram(lambda rng, shape: np.ones(shape) * (column if shape[0] == 2 else 1))


@pytest.mark.skipif(not llvmlite.binding.get_host_cpu_features().get("avx2"), reason="needs AVX2")
def test_gram_is_exact_with_avx2(tmp_path):
    code = "from tests.queries.test_runs import *; check_gram(draw_ordinary_table, 0.1)"
    options = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "", "NUMBA_CACHE_DIR": str(tmp_path)}
    subprocess.run([sys.executable, "-c", code], env=os.environ | options, check=True)
