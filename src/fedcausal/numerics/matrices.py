"""Small dense matrix operations with a fixed order of summation, which BLAS and LAPACK do not have."""

import math
from concurrent.futures import Executor
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import borrow_arrays
from fedcausal.numerics.kernels import compile_cached
from fedcausal.numerics.row_operations import (
    TILE_COLUMN_COUNT,
    TILE_ROW_COUNT,
    add_tile_product,
    subtract_rows,
)
from fedcausal.runtime.bounded_map import map_with_caller

Matrix = NDArray[np.float64]

# Matrices here are covariances of standardized features, so this is relative to a variance of 1.
_MIN_PIVOT = 1e-3
# This many rows stay in the cache while all other rows are updated with them.
_BLOCK_SIZE = 24
# A product keeps this many rows of its second factor, of one tile's columns, in the first-level cache.
_PANEL_DEPTH = 96
# The multiplications of one task of a thread, which take about 0.2 ms.
_MIN_TASK_SIZE = 1 << 22
_MAX_TASK_ROW_COUNT = 256


def multiply_matrices(first: NDArray[Any], *others: NDArray[Any], pool: Executor | None = None) -> Matrix:
    """The threads of `pool` have no effect on the result."""
    product = np.ascontiguousarray(first, np.float64)
    for other in others:
        product = _multiply_pair(product, np.ascontiguousarray(other, np.float64), pool)
    return product


def _multiply_pair(first: Matrix, second: Matrix, pool: Executor | None) -> Matrix:
    if first.shape[1] != len(second):
        raise ValueError(f"cannot multiply arrays of shapes {first.shape} and {second.shape}")
    result = np.zeros((len(first), second.shape[1]))
    if first.size * second.shape[1] < 2 * _MIN_TASK_SIZE:
        _add_product(first, second, result)
        return result
    row_count = max(_MIN_TASK_SIZE // second.size, len(first) // 8 if pool else len(first), 1)
    row_count = -(-min(row_count, _MAX_TASK_ROW_COUNT) // TILE_ROW_COUNT) * TILE_ROW_COUNT
    parts = [slice(start, start + row_count) for start in range(0, len(first), row_count)]
    map_with_caller(pool, lambda rows: _add_product(first[rows], second, result[rows]), parts)
    return result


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
    depth, width = second.shape
    for start in range(0, depth, _PANEL_DEPTH):
        for column in range(0, width, TILE_COLUMN_COUNT):
            inner, columns = (
                (start, min(start + _PANEL_DEPTH, depth)),
                (column, min(column + TILE_COLUMN_COUNT, width)),
            )
            for row in range(0, len(first), TILE_ROW_COUNT):
                add_tile_product(result, first, second, row, inner, columns)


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
