"""Replacements for `@` and `numpy.linalg` that give the same bits on every CPU and thread count."""

import math
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedcausal.numerics.compilation import borrow_arrays, compile_kernel
from fedcausal.numerics.matrices import Matrix, multiply_matrices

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
    """Apply Gram-Schmidt twice. A row that depends on the earlier ones becomes 0."""
    result = np.zeros(rows.shape)
    for index, row in enumerate(rows):
        residual = row
        for _ in range(2):
            residual = residual - multiply(multiply(result[:index], residual), result[:index])
        if (norm := compute_norm(residual)) > 1e-12 * compute_norm(row):
            result[index] = residual / norm
    return result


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
    matrices, targets = borrow_arrays((matrices, targets))
    size, width = targets.shape[1:]
    for index in range(len(matrices)):
        matrix, target = matrices[index], targets[index]
        for step in range(size):
            pivot = step
            for row in range(step + 1, size):
                if math.fabs(matrix[row, step]) > math.fabs(matrix[pivot, step]):
                    pivot = row
            for column in range(size if pivot != step else 0):
                matrix[step, column], matrix[pivot, column] = matrix[pivot, column], matrix[step, column]
            for column in range(width if pivot != step else 0):
                target[step, column], target[pivot, column] = target[pivot, column], target[step, column]
            for row in range(step + 1, size):
                factor = matrix[row, step] / matrix[step, step]
                for column in range(step + 1, size):
                    matrix[row, column] -= factor * matrix[step, column]
                for column in range(width):
                    target[row, column] -= factor * target[step, column]
        for step in range(size - 1, -1, -1):
            for column in range(width):
                target[step, column] /= matrix[step, step]
            for row in range(step):
                factor = matrix[row, step]
                for column in range(width):
                    target[row, column] -= factor * target[step, column]
