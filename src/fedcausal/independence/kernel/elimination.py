"""The regressions on Z, which take most of a test's time. See journal/search-time.md.

This is the fast form of `statistic.regularize_conditioners` and `statistic.regress_feature`.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import DIAGONAL_NOISE_RATIO, Floats
from fedcausal.independence.moment.moments import Moments
from fedcausal.independence.parameters import RIDGE_RATIO
from fedcausal.numerics.arena import Arena, allocate_array
from fedcausal.numerics.compilation import borrow_arrays, compile_shared_subroutine, compile_subroutine
from fedcausal.numerics.row_operations import ROW_ALIGNMENT, align_length, subtract_rows

# The features of one variable are orthogonal, apart from the rounding to float32.
_MAX_SKIPPED_FACTOR = 1e-6
_BLOCK_WIDTH = 4 * ROW_ALIGNMENT


class System(NamedTuple):
    """The columns are Z's features, then the targets'. `align_length` gives each part's padded length."""

    # For each column: its feature, its variable's position, its noise gain and its variable's inverse count.
    # Unsigned indices need no check for a negative value.
    features: NDArray[np.uint64]
    owners: NDArray[np.uint64]
    gains: Floats
    inverse_counts: Floats
    # For each feature of Z: its ridge, and its entry on the diagonal of the inverse of C_ZZ.
    ridges: Floats
    inverse_diagonal: Floats


@compile_subroutine
def assess_variance(moments: Moments, system: System, column: int, betas: Floats) -> tuple[float, float]:
    """Return the bias and error of the variance that the first `len(betas)` features leave of `column`."""
    _, owners, gains, own_counts, _, inverse_diagonal = system
    a = owners[column]
    inverse_counts, noises, own_count = moments.inverse_counts[a], moments.pair_noises[a], own_counts[column]
    bias, mismatch, error = 0.0, 0.0, gains[column] * noises[a]
    for row in range(len(betas)):
        b, square = owners[row], betas[row] * betas[row]
        noise = gains[row] * noises[b]
        bias += noise * noises[b] * inverse_diagonal[row]
        error += noise * square
        mismatch += square * max(2.0 * inverse_counts[b] - own_count - own_counts[row], 0.0)
    return gains[column] * bias, DIAGONAL_NOISE_RATIO * error + 2 * math.sqrt(mismatch)


@compile_shared_subroutine
def solve_regressions(moments: Moments, system: System, arena: Arena) -> tuple[Floats, Floats]:
    """Apply symmetric elimination and back substitution. No target's result depends on the other targets.

    Return the covariances and the coefficients, both of shape (feature of Z, target).
    """
    moments, system, arena = borrow_arrays((moments, system, arena))
    features, ridges, inverse_diagonal = system.features, system.ridges, system.inverse_diagonal
    size, stop = len(ridges), len(features)
    middle = align_length(size)
    covariances = allocate_array(arena, (size, stop - middle), np.float64)
    coefficients = allocate_array(arena, (size, stop - middle), np.float64)
    # Row f of `residuals` is feature f less its regression on earlier ones. `equations` has its covariances.
    equations = allocate_array(arena, (size, stop), np.float64)
    residuals = allocate_array(arena, (size, middle), np.float64)
    inverse_pivots = allocate_array(arena, (size,), np.float64)
    factors, rows = allocate_array(arena, (size,), np.float64), allocate_array(arena, (size,), np.int64)
    for row in range(size):
        start, count = row - row % ROW_ALIGNMENT, 0
        source, equation, columns = moments.matrix[features[row]], equations[row, start:], features[start:]
        for column in range(len(equation)):
            equation[column] = source[columns[column]]
        for column in range(stop - middle):
            covariances[row, column] = source[features[middle + column]]
        for earlier in range(row):
            factor, index = equations[earlier, row], np.uint64(count)
            rows[index], factors[index] = earlier, factor * inverse_pivots[earlier]
            count += abs(factor) > _MAX_SKIPPED_FACTOR
        residual = residuals[row]
        for column in range(middle):
            residual[column] = 0.0
        subtract_rows(equation, equations, start, rows, factors, count)
        first = 0
        for start in range(0, row, _BLOCK_WIDTH):
            # Rows before `start` are 0 in this block.
            while first < count and rows[first] < start:
                first += 1
            block = residual[start : min(start + _BLOCK_WIDTH, align_length(row))]
            subtract_rows(block, residuals, start, rows[first:], factors[first:], count - first)
        bias, error = assess_variance(moments, system, row, residual[:row])
        variance = equations[row, row] + bias
        pivot = max(variance, min(RIDGE_RATIO * error, 0.5) + 1e-4)
        inverse_pivot = inverse_pivots[row] = inverse_diagonal[row] = 1 / pivot
        ridges[row], residual[row] = pivot - variance, 1.0
        for column in range(row):
            inverse_diagonal[column] += residual[column] * residual[column] * inverse_pivot
    for row in range(size - 1, -1, -1):
        solution, later_factors, count = coefficients[row], equations[row, row + 1 : size], 0
        for column in range(len(solution)):
            solution[column] = equations[row, middle + column]
        for later in range(len(later_factors)):
            factor, index = later_factors[later], np.uint64(count)
            rows[index], factors[index] = row + 1 + later, factor
            count += abs(factor) > _MAX_SKIPPED_FACTOR
        subtract_rows(solution, coefficients, 0, rows, factors, count)
        for column in range(len(solution)):
            solution[column] *= inverse_pivots[row]
    return covariances, coefficients
