"""Small dense matrix operations with a fixed order of summation, which BLAS and LAPACK do not have."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import borrow_arrays
from fedcausal.numerics.kernels import compile_cached
from fedcausal.numerics.row_operations import subtract_rows

Matrix = NDArray[np.float64]

# Matrices here are covariances of standardized features, so this is relative to a variance of 1.
_MIN_PIVOT = 1e-3
# This many rows stay in the cache while all other rows are updated with them.
_BLOCK_SIZE = 24


def multiply_matrices(first: NDArray[Any], *others: NDArray[Any]) -> Matrix:
    product = np.ascontiguousarray(first, np.float64)
    for other in others:
        result = np.zeros((len(product), other.shape[1]))
        _add_product(product, np.ascontiguousarray(other, np.float64), result)
        product = result
    return product


def compute_whitening(covariance: NDArray[Any], min_pivot: float = _MIN_PIVOT) -> Matrix:
    """Return the inverse of the lower Cholesky factor. A pivot under `min_pivot` is raised to it."""
    whitening = np.eye(len(covariance))
    _eliminate_rows(np.array(covariance, np.float64, order="C"), whitening, min_pivot)
    return whitening


def invert_covariance(covariance: Matrix, min_pivot: float = _MIN_PIVOT) -> Matrix:
    whitening = compute_whitening(covariance, min_pivot)
    return multiply_matrices(whitening.T, whitening)


@compile_cached(error_model="numpy")
def _add_product(first: Matrix, second: Matrix, result: Matrix) -> None:
    first, second, result = borrow_arrays((first, second, result))
    rows, factors = np.empty(_BLOCK_SIZE, np.int64), np.empty(_BLOCK_SIZE)
    for start in range(0, len(second), _BLOCK_SIZE):
        for row in range(len(first)):
            count = 0
            for index in range(start, min(start + _BLOCK_SIZE, len(second))):
                if first[row, index]:
                    rows[count], factors[count], count = index, -first[row, index], count + 1
            subtract_rows(result[row], second, 0, rows, factors, count)


@compile_cached(error_model="numpy")
def _eliminate_rows(covariance: Matrix, whitening: Matrix, min_pivot: float) -> None:
    """Apply symmetric Gaussian elimination to `covariance`, and the same row operations to `whitening`."""
    covariance, whitening = borrow_arrays((covariance, whitening))
    size, steps, factors = len(covariance), np.empty(_BLOCK_SIZE, np.int64), np.empty(_BLOCK_SIZE)
    for start in range(0, size, _BLOCK_SIZE):
        for row in range(start, size):
            stop = min(start + _BLOCK_SIZE, row)
            for step in range(start, stop):
                steps[step - start] = step
                factors[step - start] = covariance[step, row] / max(covariance[step, step], min_pivot)
            subtract_rows(covariance[row, row:], covariance, row, steps, factors, stop - start)
            subtract_rows(whitening[row, :stop], whitening, 0, steps, factors, stop - start)
    for row in range(size):
        for column in range(row + 1):
            whitening[row, column] /= math.sqrt(max(covariance[row, row], min_pivot))
