"""The kernel's solver against LAPACK."""

import numpy as np
import pytest
from numba import njit

from fedcausal.method.kernel.elimination import solve_regressions

MATRIX = np.corrcoef(np.random.default_rng(0).normal(size=(120, 300))).astype(np.float32)


@njit
def solve(matrix, features, targets, min_pivots):
    return solve_regressions(matrix, features, targets, min_pivots)


@pytest.mark.parametrize(("size", "width"), [(0, 2), (1, 1), (8, 8), (9, 3), (61, 41)])
def test_coefficients_solve_the_normal_equations_whichever_other_targets_there_are(size, width):
    features, targets, _ = np.split(np.random.default_rng(size).permutation(120), [size, size + width])

    covariances, coefficients, _ = solve(MATRIX, features, targets, np.zeros(size))

    assert np.array_equal(covariances, MATRIX[np.ix_(features, targets)])
    assert MATRIX[np.ix_(features, features)] @ coefficients == pytest.approx(covariances, abs=1e-5)
    assert np.array_equal(solve(MATRIX, features, targets[-1:], np.zeros(size))[1], coefficients[:, -1:])


def test_small_pivot_is_raised_like_a_ridge():
    matrix = np.array([[1, 1, 0.5], [1, 1, 0.25], [0.5, 0.25, 1]], np.float32)

    _, coefficients, inverse_pivots = solve(matrix, np.arange(2), np.array([2]), np.full(2, 0.1))

    assert inverse_pivots == pytest.approx([1, 10])
    assert coefficients == pytest.approx(np.linalg.solve([[1, 1], [1, 1.1]], matrix[:2, 2:]))
