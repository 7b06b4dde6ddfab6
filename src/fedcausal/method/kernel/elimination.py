"""Solves the normal equations of a test, which is most of its time. See journal/search-time.md."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.method.covariances import Floats, Indices
from fedcausal.runtime.compilation import compile_shared_subroutine
from fedcausal.runtime.row_operations import ROW_ALIGNMENT, subtract_rows

# The features of one variable are orthogonal, apart from the rounding to float32.
_MAX_SKIPPED_FACTOR = 1e-6


@compile_shared_subroutine
def solve_regressions(
    matrix: NDArray[np.float32], features: Indices, targets: Indices, min_pivots: Floats
) -> tuple[Floats, Floats, Floats]:
    """Regress each of `targets` on `features`, by symmetric elimination and back substitution.

    Return the covariances and the coefficients, both of shape (feature, target), and the inverse pivots. A
    pivot under `min_pivots` is raised to it. No target's result depends on the other targets.
    """
    size, width = len(features), len(targets)
    middle = (size + ROW_ALIGNMENT - 1) & -ROW_ALIGNMENT
    stop = (middle + width + ROW_ALIGNMENT - 1) & -ROW_ALIGNMENT
    # The padding repeats feature 0. Unsigned indices need no check for a negative value.
    columns = np.zeros(stop, np.uint64)
    for row in range(size):
        columns[row] = features[row]
    for column in range(width):
        columns[middle + column] = targets[column]
    system, covariances, coefficients = (
        np.empty((size, stop)),
        np.empty((size, width)),
        np.empty((size, width)),
    )
    inverse_pivots, factors, rows = np.empty(size), np.empty(size), np.empty(size, np.int64)
    for row in range(size):
        start, count = row & -ROW_ALIGNMENT, 0
        source, equation, sources = matrix[features[row]], system[row, start:], columns[start:]
        for column in range(len(equation)):
            equation[column] = source[sources[column]]
        for column in range(width):
            covariances[row, column] = source[columns[middle + column]]
        for earlier in range(row):
            factor = system[earlier, row]
            rows[count], factors[count] = earlier, factor * inverse_pivots[earlier]
            count += abs(factor) > _MAX_SKIPPED_FACTOR
        subtract_rows(equation, system, start, rows, factors, count)
        inverse_pivots[row] = 1 / max(system[row, row], min_pivots[row])
    for row in range(size - 1, -1, -1):
        solution, count = system[row, middle:], 0
        for later in range(row + 1, size):
            factor = system[row, later]
            rows[count], factors[count] = later, factor
            count += abs(factor) > _MAX_SKIPPED_FACTOR
        subtract_rows(solution, system, middle, rows, factors, count)
        for column in range(len(solution)):
            solution[column] *= inverse_pivots[row]
        for column in range(width):
            coefficients[row, column] = solution[column]
    return covariances, coefficients, inverse_pivots
