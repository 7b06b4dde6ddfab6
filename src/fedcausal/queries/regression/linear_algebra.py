"""Linear algebra whose results have the same bits on any machine.

Coefficients shape the sums of a query's later passes, so they may not come from BLAS or LAPACK,
whose results depend on the processor and the library version.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_shared_subroutine

Matrix = NDArray[np.float64]

# The spectral norm of a symmetric noise matrix is about 2 * deviation * sqrt(size).
_RIDGE_PER_NOISE_NORM = 2.5
_MIN_RELATIVE_RIDGE = 1e-4


@compile_shared_subroutine
def multiply_vectors(left: Matrix, right: Matrix) -> float:
    """Return the dot product over the length of `left`."""
    total = 0.0
    for index in range(len(left)):
        total += left[index] * right[index]
    return total


@compile_shared_subroutine
def _add_multiple(target: Matrix, factor: float, source: Matrix) -> None:
    for index in range(len(target)):
        target[index] += factor * source[index]


@compile_shared_subroutine
def _try_inversion(gram: Matrix, ridge: float, inverse: Matrix) -> bool:
    """Invert by Gauss-Jordan elimination in place. Return whether every pivot exceeds ridge / 8."""
    for row in range(len(inverse)):
        for column in range(len(inverse)):
            inverse[row, column] = gram[row, column]
        inverse[row, row] += ridge
    for index in range(len(inverse)):
        pivot_row, pivot = inverse[index], inverse[index, index]
        if not pivot > ridge / 8:
            return False
        pivot_row[index] = 1
        for column in range(len(inverse)):
            pivot_row[column] *= 1 / pivot
        for row in range(len(inverse)):
            if row != index:
                factor = inverse[row, index]
                _add_multiple(inverse[row], -factor, pivot_row)
                inverse[row, index] = -factor / pivot
    return True


@compile_shared_subroutine
def invert_gram(gram: Matrix, noise_deviation: float, inverse: Matrix) -> float:
    """Invert the leading block of `gram`, whose entries have independent noise, with a ridge. Return that."""
    ridge = max(_RIDGE_PER_NOISE_NORM * 2 * noise_deviation * math.sqrt(len(inverse)), _MIN_RELATIVE_RIDGE)
    for index in range(len(inverse)):
        ridge = max(ridge, _MIN_RELATIVE_RIDGE * gram[index, index])
    while not _try_inversion(gram, ridge, inverse):
        ridge *= 1.5
    return ridge


@compile_shared_subroutine
def solve_ridge(
    inverse: Matrix, ridge: float, right_side: Matrix, solution: Matrix, correction: Matrix
) -> None:
    """Write the ridge solution plus the first-order `correction` of its shrinkage."""
    solution, correction = solution[: len(inverse)], correction[: len(inverse)]
    solution[:] = correction[:] = 0
    for index in range(len(inverse)):
        _add_multiple(solution, right_side[index], inverse[index])
    for index in range(len(inverse)):
        _add_multiple(correction, ridge * solution[index], inverse[index])
    _add_multiple(solution, 1.0, correction)


@compile_shared_subroutine
def compute_solver_trace(inverse: Matrix, ridge: float) -> float:
    """Return the trace of the matrix that `solve_ridge` applies."""
    total = 0.0
    for index in range(len(inverse)):
        total += inverse[index, index] + ridge * multiply_vectors(inverse[index], inverse[index])
    return total
