"""Blocked matrix operations, at sizes on both sides of a block's boundary."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedcausal.numerics.matrices import compute_whitening, multiply_matrices

SIZES = [1, 3, 16, 17, 53]


@pytest.mark.parametrize("size", SIZES)
def test_product_has_the_bits_of_a_sum_in_index_order(size):
    first, second = np.random.default_rng(size).normal(size=(2, size, size))
    first[first > 1] = 0

    expected = np.cumsum(first[:, :, None] * second, axis=1)[:, -1]

    assert np.array_equal(multiply_matrices(first, second), expected)


@pytest.mark.parametrize("shape", [(5, 200, 43), (301, 197, 163), (0, 3, 2), (3, 0, 2)])
def test_threads_and_panels_keep_the_order_of_a_sum(shape):
    generator, (row_count, depth, width) = np.random.default_rng(1), shape
    first, second = generator.normal(size=(row_count, depth)), generator.normal(size=(depth, width))

    expected = sum(map(np.outer, first.T, second), np.zeros((row_count, width)))

    with ThreadPoolExecutor(2) as pool:
        assert np.array_equal(multiply_matrices(first, second, pool=pool), expected)


@pytest.mark.parametrize("size", SIZES)
def test_whitening_is_the_inverse_of_the_cholesky_factor(size):
    values = np.random.default_rng(size).normal(size=(size, 200))
    covariance = values @ values.T / 200

    assert compute_whitening(covariance) == pytest.approx(np.linalg.inv(np.linalg.cholesky(covariance)))
