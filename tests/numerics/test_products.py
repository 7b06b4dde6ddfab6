"""The integer product and tile kernels against NumPy."""

import os
import subprocess
import sys

import numba
import numpy as np
import pytest

from fedcausal.numerics.products import (
    MAX_MAGNITUDE,
    MAX_ROW_COUNT,
    add_gram,
    add_rectangle_and_scale,
    count_gram_sums,
    limit_row_count,
    list_gram_indices,
)
from fedcausal.numerics.tiles import (
    COPY_WIDTH,
    TILE_ROW_COUNT,
    allocate_selection,
    allocate_tile,
    build_lookups,
    copy_selected_rows,
    look_up_features,
    select_rows,
)


@numba.njit
def add_gram_twice(tile, column_count, row_count, sums):
    for _ in range(2):
        add_gram(tile, 1, column_count, 0, row_count, sums)


@numba.njit
def fill_tile(lookups, codes, start, tile):
    look_up_features(lookups, codes, start, codes.shape[1], tile)


@numba.njit
def copy_rows(tile, bitmap, selection, copies):
    select_rows(bitmap, selection)
    copy_selected_rows(tile, copies, selection.rows, selection.counts)


@numba.njit
def scale_columns(tile, sums):
    add_rectangle_and_scale(tile, (0, 1, 2), (3, 4, 5, 6), 3, TILE_ROW_COUNT, sums)


def check_scaling(factors):
    """The four scaled columns have every value within MAX_MAGNITUDE, and are overwritten."""
    tile, sums = allocate_tile(7), np.zeros(8, np.int64)
    values = tile[:7, :TILE_ROW_COUNT]
    values[:2] = np.random.default_rng(3).integers(-MAX_MAGNITUDE, MAX_MAGNITUDE, (2, TILE_ROW_COUNT))
    values[2], values[3:] = (
        factors,
        np.resize(np.arange(-MAX_MAGNITUDE, MAX_MAGNITUDE + 1), (4, TILE_ROW_COUNT)),
    )
    original = values.astype(np.int64)

    scale_columns(tile, sums)

    np.testing.assert_array_equal(sums, (original[:2] @ original[3:].T).ravel())
    np.testing.assert_array_equal(values[3:], np.floor(original[3:] * original[2] / 2**15 + 0.5))
    return original[3:], values[3:]


def check_gram(column_count, max_magnitude, row_count):
    tile, sums = allocate_tile(1 + column_count), np.zeros(count_gram_sums(column_count) + 16, np.int64)
    values = tile[:, :row_count]
    values[:] = np.random.default_rng(0).integers(-max_magnitude, max_magnitude, values.shape)
    # The largest sums of either sign.
    values[1], values[2] = max_magnitude, -max_magnitude
    features = values[1 : 1 + column_count].astype(np.int64)

    add_gram_twice(tile, column_count, row_count, sums)

    expected = 2 * (features @ features.T)[np.tril_indices(column_count)]
    np.testing.assert_array_equal(sums[list_gram_indices(column_count)], expected)
    assert not sums[-16:].any()


@pytest.mark.parametrize("max_magnitude", [288, 2047, 2048, 32767])
@pytest.mark.parametrize("column_count", [2, 16, 17, 70])
def test_gram_equals_int64_arithmetic(column_count, max_magnitude):
    check_gram(column_count, max_magnitude, limit_row_count(max_magnitude))


@pytest.mark.parametrize("column_count", range(1, 12))
def test_gram_is_exact_for_the_most_rows_at_the_largest_magnitude(column_count):
    check_gram(column_count, MAX_MAGNITUDE, MAX_ROW_COUNT)


def test_scaling_rounds_to_the_nearest_integer_and_ties_upward():
    check_scaling(np.arange(TILE_ROW_COUNT) * 32)


def test_largest_factor_keeps_every_value():
    np.testing.assert_array_equal(*check_scaling(2**15 - 1))


def test_gram_and_scaling_are_exact_without_vector_extensions(tmp_path):
    code = "from tests.numerics.test_products import *; check_gram(70, 2047, 1024); check_scaling(2**14)"
    options = {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": "", "NUMBA_CACHE_DIR": str(tmp_path)}
    subprocess.run([sys.executable, "-c", code], env=os.environ | options, check=True)


@pytest.mark.parametrize("row_count", [1, 77, TILE_ROW_COUNT])
def test_lookups_fill_consecutive_columns(row_count):
    generator = np.random.default_rng(1)
    tables = [generator.integers(-2047, 2047, (count, 300), np.int16) for count in (3, 1, 8, 1, 19)]
    tables[1][:, 2:] = 0
    codes, code_rows = generator.integers(0, 300, (5, 9 + row_count), np.uint16), [4, 0, 1, 3, 2]
    codes[0] %= 3
    tile = allocate_tile(34)

    fill_tile(build_lookups(tables, code_rows, 2), codes, 9, tile)

    expected = [table[:, codes[row, 9:]] for table, row in zip(tables, code_rows, strict=True)]
    np.testing.assert_array_equal(tile[2:34, :row_count], np.concatenate(expected))
    assert not tile[:2].any()


@pytest.mark.parametrize("share", [0.0, 0.02, 0.5, 1.0])
def test_selected_rows_are_copied_in_order(share):
    generator, tile = np.random.default_rng(2), allocate_tile(2 * COPY_WIDTH)
    tile[:COPY_WIDTH] = generator.integers(-2047, 2047, tile[:COPY_WIDTH].shape)
    is_selected = generator.random(TILE_ROW_COUNT) < share
    expected = tile[:COPY_WIDTH, :TILE_ROW_COUNT][:, is_selected]
    copies = np.arange(COPY_WIDTH)[:, None] + [0, COPY_WIDTH]

    copy_rows(tile, np.packbits(is_selected, bitorder="little"), allocate_selection(), copies)

    np.testing.assert_array_equal(tile[COPY_WIDTH : 2 * COPY_WIDTH, : is_selected.sum()], expected)
