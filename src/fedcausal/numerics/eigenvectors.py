"""Eigenvectors of a symmetric matrix, with the same bits on every CPU.

The method is Householder's tridiagonalization and the implicit QL iteration (Golub and Van Loan, Matrix
Computations, section 8.3). Its transformations are recorded, and applied only to the requested vectors.
"""

import math
from collections.abc import Callable
from concurrent.futures import Executor
from functools import partial

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import borrow_arrays, compile_kernel
from fedcausal.numerics.linear_algebra import compute_norm
from fedcausal.numerics.matrices import Matrix, compute_whitening, multiply_matrices
from fedcausal.numerics.row_operations import subtract_rows

# For each eigenvalue. The iteration converges cubically, and usually takes two.
_MAX_ITERATION_COUNT = 60
_EPSILON = 2.0**-52
# A direction at a smaller angle to the others adds nothing to a subspace.
_MIN_SQUARED_SINE = 1e-8


def decompose_symmetric(
    matrix: Matrix, count_vectors: Callable[[Matrix], int] = len
) -> tuple[Matrix, Matrix]:
    """Return the lowest eigenvalues in ascending order, and their eigenvectors as columns.

    `count_vectors` returns their number, given all eigenvalues.
    """
    reflectors, size = np.array(matrix, np.float64, order="C"), len(matrix)
    diagonal, off_diagonal = np.zeros((2, size))
    _tridiagonalize(reflectors, diagonal, off_diagonal)
    rows, rotations = _diagonalize(diagonal, off_diagonal)
    indices = np.argsort(diagonal, kind="stable")[: count_vectors(diagonal)]
    vectors = np.zeros((size, len(indices)))
    vectors[indices, np.arange(len(indices))] = 1
    if len(indices):
        _transform_vectors(reflectors, rows, rotations, vectors)
    return diagonal[indices], vectors


def refine_subspace(
    matrix: Matrix, basis: Matrix, count_vectors: Callable[[Matrix], int], pool: Executor | None = None
) -> tuple[Matrix, Matrix, Matrix]:
    """Approximate `decompose_symmetric` by one step of LOBPCG (Knyazev, SIAM J. Sci. Comput. 2001).

    The first half of the rows of `basis` has orthonormal approximations of the eigenvectors, and the second
    half has their previous steps. Also return the basis of the next step.
    """
    vectors, steps = np.split(basis, 2)
    multiply = partial(multiply_matrices, pool=pool)
    products = multiply(vectors, matrix)
    others = np.vstack([products, steps])
    # The second pass removes the rounding errors of the first, and the rows that depend on earlier ones.
    for min_norm in (1e-9, 0.5):
        others = others - multiply(multiply(others, vectors.T), vectors)
        norms = compute_norm(others, axis=1)
        others = others[norms > min_norm] / norms[norms > min_norm, None]
        whitening = compute_whitening(multiply(others, others.T), _MIN_SQUARED_SINE)
        others = multiply(whitening, others)[whitening.diagonal() ** 2 * _MIN_SQUARED_SINE < 0.5]
    span = np.vstack([vectors, others])
    projected = multiply(np.vstack([products, multiply(others, matrix)]), span.T)
    eigenvalues, weights = decompose_symmetric((projected + projected.T) / 2, count_vectors)
    steps = multiply(weights[len(vectors) :].T, others)
    vectors = multiply(weights[: len(vectors)].T, vectors) + steps
    return eigenvalues, vectors.T, np.vstack([vectors, steps])


def compute_principal_axes(matrix: Matrix) -> tuple[Matrix, Matrix]:
    """Return the descending singular values of `matrix`, and its right singular vectors as rows.

    They come from the Gram matrix, so a singular value under 1e-8 of the largest has no accuracy.
    """
    squares, vectors = decompose_symmetric(multiply_matrices(matrix.T, matrix))
    return np.sqrt(np.maximum(squares[::-1], 0)), np.ascontiguousarray(vectors.T[::-1])


@compile_kernel
def _tridiagonalize(matrix: Matrix, diagonal: Matrix, off_diagonal: Matrix) -> None:
    """Leave in row i of `matrix`, after its diagonal, the vector v of the reflection I - v v'."""
    matrix, size = borrow_arrays(matrix), len(matrix)
    rows, updates, weights = np.arange(size), np.zeros((2, size)), np.zeros(2)
    for step in range(size):
        start, count = step + 1, size - step - 1
        diagonal[step], vector, square = matrix[step, step], matrix[step, start:], 0.0
        for value in vector:
            square += value * value
        if square < 1e-280:
            vector[:] = 0
            continue
        off_diagonal[step] = -math.copysign(math.sqrt(square), vector[0])
        scale = 1 / math.sqrt(square - vector[0] * off_diagonal[step])
        vector[0] -= off_diagonal[step]
        for index in range(count):
            vector[index] *= scale
            updates[0, index], updates[1, index] = vector[index], 0.0
        # With p = A v and w = p - (v'p / 2) v, the reflected matrix is A - v w' - w v'.
        subtract_rows(updates[1, :count], matrix, start, rows[start:], vector, count)
        half_product = 0.0
        for index in range(count):
            half_product -= vector[index] * updates[1, index] / 2
        for index in range(count):
            updates[1, index] = -updates[1, index] - half_product * vector[index]
        for index in range(count):
            weights[0], weights[1] = updates[1, index], vector[index]
            subtract_rows(matrix[start + index, start:], updates, 0, rows, weights, 2)


@compile_kernel
def _diagonalize(diagonal: Matrix, off_diagonal: Matrix) -> tuple[NDArray[np.int64], Matrix]:
    """Overwrite `diagonal` with the eigenvalues. Return each rotation's first row, cosine and sine."""
    size, rows, rotations, norm = len(diagonal), [0][:0], [0.0][:0], 0.0
    for index in range(size):
        norm = max(norm, abs(diagonal[index]) + abs(off_diagonal[index]))
    for first in range(size):
        for _ in range(_MAX_ITERATION_COUNT):
            last = first
            while last < size - 1 and abs(off_diagonal[last]) > _EPSILON * norm:
                last += 1
            if last == first:
                break
            # Wilkinson's shift.
            gap = (diagonal[first + 1] - diagonal[first]) / (2 * off_diagonal[first])
            root = math.copysign(math.sqrt(gap * gap + 1), gap)
            lead = diagonal[last] - diagonal[first] + off_diagonal[first] / (gap + root)
            cosine, sine, change = 1.0, 1.0, 0.0
            for row in range(last - 1, first - 1, -1):
                bulge, coupling = sine * off_diagonal[row], cosine * off_diagonal[row]
                radius = off_diagonal[row + 1] = math.sqrt(bulge * bulge + lead * lead)
                cosine, sine = (lead / radius, bulge / radius) if radius else (1.0, 0.0)
                shifted = diagonal[row + 1] - change
                rotated = (diagonal[row] - shifted) * sine + 2 * cosine * coupling
                change, lead = sine * rotated, cosine * rotated - coupling
                diagonal[row + 1] = shifted + change
                rows.append(row)
                rotations.append(cosine)
                rotations.append(sine)
            diagonal[first] -= change
            off_diagonal[first], off_diagonal[last] = lead, 0.0
    return np.array(rows), np.array(rotations).reshape(-1, 2)


@compile_kernel
def _transform_vectors(
    reflectors: Matrix, rows: NDArray[np.int64], rotations: Matrix, vectors: Matrix
) -> None:
    """Apply the rotations and then the reflections to the columns of `vectors`, the latest first."""
    reflectors, vectors = borrow_arrays((reflectors, vectors))
    size, width = vectors.shape
    for index in range(len(rows) - 1, -1, -1):
        cosine, sine = rotations[index, 0], rotations[index, 1]
        upper, lower = vectors[rows[index]], vectors[rows[index] + 1]
        for column in range(width):
            first, second = upper[column], lower[column]
            upper[column], lower[column] = cosine * first + sine * second, cosine * second - sine * first
    indices, products = np.arange(size), np.empty(width)
    for step in range(size - 2, -1, -1):
        vector, products[:] = reflectors[step, step + 1 :], 0.0
        subtract_rows(products, vectors, 0, indices[step + 1 :], vector, len(vector))
        for index in range(len(vector)):
            row, factor = vectors[step + 1 + index], vector[index]
            for column in range(width):
                row[column] += factor * products[column]
