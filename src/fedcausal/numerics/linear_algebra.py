"""Replacements for `@` and `numpy.linalg` that give the same bits on every CPU and thread count."""

import math
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedcausal.numerics.compilation import compile_kernel, compile_subroutine
from fedcausal.numerics.matrices import Matrix, multiply_matrices
from fedcausal.numerics.row_operations import ROW_ALIGNMENT, align_length, allocate_rows, subtract_row

# A product with more multiplications than this uses the blocked kernel.
_MAX_SMALL_PRODUCT_SIZE = 1 << 18


def multiply(first: ArrayLike, *others: ArrayLike) -> Any:
    """Return `first @ others[0] @ ...` in float64. An operand has 1, 2 or 3 dimensions."""
    product = _convert_array(first)
    for other in map(_convert_array, others):
        left = product.reshape(1, -1) if product.ndim == 1 else product
        right = other.reshape(-1, 1) if other.ndim == 1 else other
        if left.shape[-1] != right.shape[-2]:
            raise ValueError(f"cannot multiply arrays of shapes {product.shape} and {other.shape}")
        if left.ndim == right.ndim == 2 and left.size * right.shape[1] > _MAX_SMALL_PRODUCT_SIZE:
            result = multiply_matrices(left, right)
        else:
            result = _multiply_stacks(_stack_matrix(left), _stack_matrix(right))
        shape = max(left.shape[:-2], right.shape[:-2]) + product.shape[-2:-1]
        product = result.reshape(shape + other.shape[-1:] * (other.ndim > 1))
    return product[()]


def solve(matrices: ArrayLike, targets: ArrayLike) -> Matrix:
    """Like `numpy.linalg.solve`, by elimination with partial pivoting. A singular matrix gives inf or NaN."""
    left, solutions = np.array(matrices, np.float64, order="C"), np.array(targets, np.float64, order="C")
    right = solutions.reshape(-1, 1) if solutions.ndim == 1 else solutions
    if left.shape[:-1] != right.shape[:-1] or left.shape[-1] != left.shape[-2]:
        raise ValueError(f"cannot solve matrices of shape {left.shape} for targets of {solutions.shape}")
    solve_stacks(_stack_matrix(left), _stack_matrix(right))
    return solutions


def invert(matrix: Matrix) -> Matrix:
    return solve(matrix, np.eye(len(matrix)))


def compute_norm(values: ArrayLike, axis: int | None = None) -> Any:
    """Return the Euclidean norm."""
    return np.sqrt(np.square(values, dtype=np.float64).sum(axis=axis))


def orthonormalize_rows(rows: Matrix) -> Matrix:
    """Apply Gram-Schmidt twice to a matrix, or to each of a stack. A dependent row becomes 0."""
    stack = _stack_matrix(_convert_array(rows))
    result, min_norms = np.zeros(stack.shape), 1e-12 * compute_norm(stack, axis=2)
    for index in range(stack.shape[1]):
        residuals, earlier = stack[:, index].copy(), result[:, :index].copy()
        for _ in range(2 if index else 0):
            weights = _multiply_stacks(earlier, residuals[:, :, None].copy())
            residuals -= _multiply_stacks(weights.reshape(len(stack), 1, index), earlier)[:, 0]
        norms = compute_norm(residuals, axis=1)[:, None]
        np.divide(residuals, norms, out=result[:, index], where=norms > min_norms[:, index, None])
    return result.reshape(rows.shape)


def complete_basis(rows: Matrix) -> Matrix:
    """Return orthonormal rows that span the complement of the linearly independent `rows`."""
    basis = orthonormalize_rows(rows)
    residuals = np.eye(rows.shape[1]) - multiply(basis.T, basis)
    complement = np.zeros((rows.shape[1] - len(rows), rows.shape[1]))
    for row in complement:
        norms = compute_norm(residuals, axis=1)
        row[:] = residuals[norms.argmax()] / norms.max()
        residuals -= np.outer(multiply(residuals, row), row)
    return complement


def _convert_array(values: ArrayLike) -> NDArray[np.float64]:
    """A kernel then needs one signature only."""
    array = np.asarray(values, np.float64)
    return array if array.flags.carray else np.array(array, order="C")


def _stack_matrix(array: Matrix) -> Matrix:
    return array if array.ndim == 3 else array[None]


@compile_kernel
def _multiply_stacks(left: Matrix, right: Matrix) -> Matrix:
    """A stack of one matrix is broadcast."""
    count = len(left) if len(right) == 1 else len(right)
    result = np.zeros((count, left.shape[1], right.shape[2]))
    for index in range(count):
        first, second = min(index, len(left) - 1), min(index, len(right) - 1)
        for row in range(left.shape[1]):
            for inner in range(left.shape[2]):
                factor = left[first, row, inner]
                for column in range(right.shape[2]):
                    result[index, row, column] += factor * right[second, inner, column]
    return result


@compile_kernel
def solve_stacks(matrices: Matrix, targets: Matrix) -> None:
    """Overwrite `targets` with the solutions."""
    size, width = targets.shape[1:]
    # Each row has a matrix's row and then its targets, both padded, so that it is updated in whole vectors.
    offset = align_length(size)
    rows = allocate_rows(size, offset + align_length(width))
    for index in range(len(matrices)):
        for row in range(size):
            for column in range(rows.shape[1]):
                rows[row, column] = 0.0
            for column in range(size):
                rows[row, column] = matrices[index, row, column]
            for column in range(width):
                rows[row, offset + column] = targets[index, row, column]
        _eliminate_rows(rows, offset)
        for row in range(size):
            for column in range(width):
                targets[index, row, column] = rows[row, offset + column]


@compile_subroutine
def _eliminate_rows(rows: Matrix, offset: int) -> None:
    """Leave the solutions in the columns from `offset`. Entries under the diagonal become meaningless."""
    size, length = rows.shape
    for step in range(size):
        pivot = step
        for row in range(step + 1, size):
            if math.fabs(rows[row, step]) > math.fabs(rows[pivot, step]):
                pivot = row
        for column in range(length if pivot != step else 0):
            rows[step, column], rows[pivot, column] = rows[pivot, column], rows[step, column]
        for row in range(step + 1, size):
            subtract_row(rows, row, step, (step + 1) & -ROW_ALIGNMENT, rows[row, step] / rows[step, step])
    for step in range(size - 1, -1, -1):
        solutions, divisor = rows[step, offset:], rows[step, step]
        for column in range(len(solutions)):
            solutions[column] /= divisor
        for row in range(step):
            subtract_row(rows, row, step, offset, rows[row, step])
