"""Linear algebra whose results have the same bits on any machine.

Coefficients shape the sums of a query's later stages, so they may not come from BLAS or LAPACK,
whose results depend on the processor and the library version.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.kernels import compile_cached

Matrix = NDArray[np.float64]

# The spectral norm of a symmetric noise matrix is about 2 * deviation * sqrt(size).
_RIDGE_PER_NOISE_NORM = 2.5
_MIN_RELATIVE_RIDGE = 1e-4


@compile_cached()
def multiply_rows(left: Matrix, right: Matrix) -> Matrix:
    """Return left @ right.T."""
    product = np.zeros((len(left), len(right)))
    for first in range(len(left)):
        for second in range(len(right)):
            for index in range(left.shape[1]):
                product[first, second] += left[first, index] * right[second, index]
    return product


@compile_cached()
def _factorize(upper: Matrix, ridge: float, factor: Matrix) -> bool:
    """Write the Cholesky factor of `upper` + ridge * I. Return whether every pivot exceeds ridge / 8."""
    for row in range(len(upper)):
        for column in range(row + 1):
            value = upper[column, row] + (ridge if row == column else 0.0)
            for index in range(column):
                value -= factor[row, index] * factor[column, index]
            if row == column and not value > ridge / 8:
                return False
            factor[row, column] = np.sqrt(value) if row == column else value / factor[column, column]
    return True


@compile_cached()
def _substitute(factor: Matrix, right_sides: Matrix) -> Matrix:
    solutions = right_sides.copy()
    for index in range(len(solutions)):
        solution = solutions[index]
        for row in range(len(factor)):
            for column in range(row):
                solution[row] -= factor[row, column] * solution[column]
            solution[row] /= factor[row, row]
        for row in range(len(factor) - 1, -1, -1):
            solution[row] /= factor[row, row]
            for column in range(row):
                solution[column] -= factor[row, column] * solution[row]
    return solutions


class RidgeSolver:
    """Solves with a Gram matrix, given as its upper triangle, whose entries have independent noise."""

    def __init__(self, upper: Matrix, noise_deviation: float) -> None:
        noise_norm = 2 * noise_deviation * math.sqrt(len(upper))
        self.ridge = max(_RIDGE_PER_NOISE_NORM * noise_norm, _MIN_RELATIVE_RIDGE * max(upper.max(), 1.0))
        self._factor = np.zeros_like(upper)
        while not _factorize(upper, self.ridge, self._factor):
            self.ridge *= 1.5

    def solve_in_parts(self, right_sides: Matrix) -> tuple[Matrix, Matrix]:
        """Return the ridge solution for each row, and the first-order correction of its shrinkage."""
        shrunken = _substitute(self._factor, right_sides)
        return shrunken, self.ridge * _substitute(self._factor, shrunken)

    def solve(self, right_sides: Matrix) -> Matrix:
        shrunken, correction = self.solve_in_parts(right_sides)
        return shrunken + correction
