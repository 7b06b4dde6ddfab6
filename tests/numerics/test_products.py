"""The integer product kernels against NumPy."""

import numba
import numpy as np
import pytest

from fedcausal.numerics.products import (
    BLOCK_SIZE,
    COLUMN_STRIDE,
    MAX_MAGNITUDE,
    TILE_ROW_COUNT,
    add_products,
    plan_blocks,
)


@numba.njit
def compute_products(columns, blocks):
    sums = np.zeros((len(blocks), BLOCK_SIZE), np.int64)
    add_products(columns, blocks, sums)
    return sums


@pytest.mark.parametrize(("size", "density"), [(1, 0), (5, 0), (9, 0), (11, 0.2), (11, 1)])
def test_blocks_cover_the_needed_products_exactly_at_the_largest_magnitudes(size, density):
    generator = np.random.default_rng(3)
    columns = generator.choice(np.int16([-MAX_MAGNITUDE, MAX_MAGNITUDE]), (size, COLUMN_STRIDE))
    columns[:, TILE_ROW_COUNT:] = 0
    is_needed = np.triu(generator.random((size, size)) < density) | np.eye(size, dtype=bool)
    blocks, is_covered = plan_blocks(is_needed), np.zeros((size, size), bool)
    is_covered[blocks.min(axis=1), blocks.max(axis=1)] = True
    assert is_covered[is_needed].all()
    expected = columns.astype(np.int64) @ columns.astype(np.int64).T
    assert (compute_products(columns, blocks) == expected[blocks[:, 0], blocks[:, 1]]).all()
