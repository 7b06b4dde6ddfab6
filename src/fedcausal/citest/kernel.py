"""The moment test: partial correlations of X's and Y's features given Z's, in each stratum.

The features are ordered Z, X, Y. A Cholesky factorization that skips the block between X and Y whitens
the residuals of X and of Y. The coefficients that form each residual carry the noise of the covariances
to the estimates, and bound the misfit.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.combination import (
    MAIN_GROUP,
    NONLINEAR_GROUP,
    Estimates,
    Shape,
    allocate_estimates,
    write_record,
)
from fedcausal.citest.compilation import compile_kernel, compile_subroutine
from fedcausal.citest.covariances import MIN_SIGNAL_TO_NOISE, Strata
from fedcausal.citest.records import Records
from fedcausal.protocol.tester import NO_VARIABLE, TestBatch

# A feature with less of its variance left than this is a function of the features before it.
_MIN_TARGET_VARIANCE = 2e-3
_MIN_CONDITIONER_VARIANCE = 1e-4
# Noise in the masks adds to the variance of a covariance over incomplete variables.
_MASK_NOISE_FACTOR = 1.5

TERM_COUNT = 6
_MISFIT_WEIGHTS = np.array([[0.005, 0.1, 0.5, 0.5, 1.0, 0.0], [0.02, 0.1, 0.75, 0.5, 1.0, 0.5]])

# Columns of `Workspace.energies`: sums of squared coefficients on one variable's features.
_TOTAL, _NOISE_WEIGHTED, _SECONDARY = 0, 1, 2


class Workspace(NamedTuple):
    # The test's variables in the order Z, X, Y, and where each one's features start.
    variables: NDArray[np.int64]
    starts: NDArray[np.int64]
    # The lower triangle holds the covariances, then their Cholesky factor with an inverted diagonal.
    matrix: NDArray[np.float64]
    noise_gains: NDArray[np.float64]
    slots: NDArray[np.int64]
    coefficients: NDArray[np.float64]
    # Shape (feature, variable, 3), for the whitened residual of each feature of X and Y.
    energies: NDArray[np.float64]
    # Shape (variable, variable): 1 / the number of records that have both.
    inverse_counts: NDArray[np.float64]
    terms: NDArray[np.float64]
    weights: NDArray[np.float64]


def allocate_workspace(
    strata: Strata, batch: TestBatch, feature_counts: NDArray[np.int64]
) -> tuple[Workspace, Estimates]:
    """`feature_counts` has each variable's most features in any stratum, then a 0 for NO_VARIABLE."""
    x_counts, y_counts = strata.target_slot_counts[batch.x], strata.target_slot_counts[batch.y]
    size = int((feature_counts[batch.z].sum(axis=1) + x_counts + y_counts).max())
    width = batch.z.shape[1] + 2
    workspace = Workspace(
        variables=np.empty(width, np.int64),
        starts=np.empty(width + 1, np.int64),
        matrix=np.empty((size, size)),
        noise_gains=np.empty(size),
        slots=np.empty(size, np.int64),
        coefficients=np.empty(size),
        energies=np.empty((size, width, 3)),
        inverse_counts=np.empty((width, width)),
        terms=np.zeros((len(strata.sites), 2, TERM_COUNT)),
        weights=_MISFIT_WEIGHTS,
    )
    return workspace, allocate_estimates(len(strata.sites), int((x_counts * y_counts).max()))


@compile_kernel
def compute_tests(
    strata: Strata,
    x: NDArray[np.int16],
    y: NDArray[np.int16],
    z: NDArray[np.int16],
    restriction: NDArray[np.int16],
    work: Workspace,
    estimates: Estimates,
    records: Records,
) -> Shape:
    """Fill the testable `records`, which start as zeros. `estimates` is left with those of the last test."""
    shape = Shape(np.int64(0), np.int64(0), np.int64(0))
    for test in range(len(x)):
        given_count = np.int64(0)
        while given_count < z.shape[1] and z[test, given_count] != NO_VARIABLE:
            work.variables[given_count] = z[test, given_count]
            given_count += 1
        work.variables[given_count], work.variables[given_count + 1] = x[test], y[test]
        x_primary, y_primary = strata.primary_slot_counts[x[test]], strata.primary_slot_counts[y[test]]
        x_total, y_total = strata.target_slot_counts[x[test]], strata.target_slot_counts[y[test]]
        shape = Shape(
            np.int64(0), x_primary * y_primary, x_total * y_primary + x_primary * (y_total - y_primary)
        )
        for stratum in range(len(strata.sites)):
            is_held = True
            for index in range(given_count + 2):
                is_held &= strata.layout[stratum, work.variables[index]].count > 0
            for index in range(restriction.shape[1]):
                variable = restriction[test, index]
                is_held &= variable == NO_VARIABLE or strata.layout[stratum, variable].count > 0
            if is_held and _estimate_stratum(strata, stratum, given_count, work, estimates, shape):
                shape = Shape(shape.row_count + 1, shape.main_cell_count, shape.cell_count)
        if shape.row_count:
            write_record(estimates, shape, records, test)
    return shape


@compile_subroutine
def _estimate_stratum(
    strata: Strata, stratum: int, given_count: int, work: Workspace, estimates: Estimates, shape: Shape
) -> bool:
    """Fill row `shape.row_count` of `estimates`, and return whether the stratum has a main cell."""
    least_count, greatest_count = _gather_counts(strata, stratum, given_count, work)
    _gather_covariances(strata, stratum, given_count, work)
    if least_count <= work.starts[given_count + 2] + 2:
        return False
    noise = strata.noise_deviations[stratum]
    noise_trace = _factorize(work, given_count, noise, least_count, greatest_count)
    _whiten_cross_block(work, given_count)
    row = shape.row_count
    noise_share = _write_cells(
        strata, work, given_count, noise, least_count, greatest_count, estimates, shape
    )
    if noise_share < 0:
        return False
    _write_misfits(strata, stratum, work, given_count, noise_trace, estimates, row)
    estimates.noise_shares[row], estimates.record_counts[row] = noise_share, least_count
    estimates.sites[row] = strata.sites[stratum]
    return True


@compile_subroutine
def _gather_counts(strata: Strata, stratum: int, given_count: int, work: Workspace) -> tuple[float, float]:
    """Fill `inverse_counts`, and return the least and the greatest record count of any two variables."""
    record_count = strata.record_counts[stratum]
    least_count, greatest_count = np.inf, 0.0
    for a in range(given_count + 2):
        for b in range(a + 1):
            first = strata.layout[stratum, max(work.variables[a], work.variables[b])]
            second = strata.layout[stratum, min(work.variables[a], work.variables[b])]
            count = record_count
            if first.mask_kind or second.mask_kind:
                count = np.float64(strata.pair_counts[first.pair_offset + second.position])
            least_count, greatest_count = min(least_count, count), max(greatest_count, count)
            work.inverse_counts[a, b] = work.inverse_counts[b, a] = 1 / count
    return least_count, greatest_count


@compile_subroutine
def _gather_covariances(strata: Strata, stratum: int, given_count: int, work: Workspace) -> None:
    matrix, starts = work.matrix, work.starts
    starts[0] = 0
    for a in range(given_count + 2):
        first = strata.layout[stratum, work.variables[a]]
        count = np.int64(first.count)
        if a >= given_count:
            count = min(count, strata.target_slot_counts[work.variables[a]])
        starts[a + 1] = starts[a] + count
        for i in range(count):
            work.noise_gains[starts[a] + i] = strata.noise_gains[first.feature_offset + i]
            work.slots[starts[a] + i] = strata.slots[first.feature_offset + i]
        for b in range(a + 1):
            second = strata.layout[stratum, work.variables[b]]
            if work.variables[a] >= work.variables[b]:
                offset, row_step, column_step = (
                    first.block_offset + first.count * second.start,
                    second.count,
                    1,
                )
            else:
                offset, row_step, column_step = (
                    second.block_offset + second.count * first.start,
                    1,
                    first.count,
                )
            for i in range(count):
                for j in range(starts[b + 1] - starts[b]):
                    value = strata.covariances[np.uint64(offset + i * row_step + j * column_step)]
                    matrix[np.uint64(starts[a] + i), np.uint64(starts[b] + j)] = value


@compile_subroutine
def _factorize(
    work: Workspace, given_count: int, noise: float, least_count: float, greatest_count: float
) -> float:
    """Factorize, and return the sum over Z's features of the noise's variance relative to their own.

    A conditioner's pivot is raised to the level of its error. A target within its error gets a row of 0.
    """
    matrix, starts = work.matrix, work.starts
    given_size, y_start = starts[given_count], starts[given_count + 1]
    relative_noise = 1.43 * noise / least_count
    # Covariances over different sets of records disagree by their sampling error.
    mismatch = math.sqrt(1 / least_count - 1 / greatest_count)
    noise_trace = 0.0
    for row in range(starts[given_count + 2]):
        own_start = y_start if row >= y_start else given_size
        pivot = matrix[row, row]
        for column in range(row):
            value = matrix[row, column]
            for index in range(min(column, given_size)):
                value -= matrix[row, index] * matrix[column, index]
            if given_size <= column < own_start:
                matrix[row, column] = value
                continue
            for index in range(own_start, column):
                value -= matrix[row, index] * matrix[column, index]
            value *= matrix[column, column]
            matrix[row, column] = value
            pivot -= value * value
        if row < given_size:
            error = relative_noise * work.noise_gains[row]
            pivot = max(pivot, 2 * (error + mismatch), _MIN_CONDITIONER_VARIANCE)
            noise_trace += error * relative_noise / pivot
            matrix[row, row] = 1 / math.sqrt(pivot)
        else:
            noise_energy = _measure_energies(work, given_count, row, own_start, pivot)
            min_pivot = max(
                _MIN_TARGET_VARIANCE, 0.75 * MIN_SIGNAL_TO_NOISE * relative_noise * noise_energy, 2 * mismatch
            )
            matrix[row, row] = 1 / math.sqrt(pivot) if pivot > min_pivot else 0.0
    return noise_trace


@compile_subroutine
def _measure_energies(work: Workspace, given_count: int, row: int, own_start: int, pivot: float) -> float:
    """Fill `energies[row]`, and return the noise-weighted sum of the squared coefficients before whitening."""
    matrix, starts, coefficients = work.matrix, work.starts, work.coefficients
    given_size = starts[given_count]
    for column in range(row):
        coefficients[column] = -matrix[row, column]
    coefficients[row] = 1.0
    for column in range(row - 1, -1, -1):
        if given_size <= column < own_start:
            continue
        coefficient = coefficients[column] * matrix[column, column]
        coefficients[column] = coefficient
        for index in range(min(column, given_size)):
            coefficients[index] -= coefficient * matrix[column, index]
        for index in range(own_start, column):
            coefficients[index] -= coefficient * matrix[column, index]
    own_variable = given_count if own_start == given_size else given_count + 1
    inverse_pivot = 1 / pivot if pivot > _MIN_TARGET_VARIANCE else 0.0
    noise_energy = 0.0
    for variable in range(given_count + 2):
        total = weighted = first = 0.0
        if variable < given_count or variable == own_variable:
            first = coefficients[starts[variable]] * coefficients[starts[variable]]
            for column in range(starts[variable], min(starts[variable + 1], row + 1)):
                square = coefficients[column] * coefficients[column]
                total += square
                weighted += square * work.noise_gains[column]
        work.energies[row, variable, _TOTAL] = total * inverse_pivot
        work.energies[row, variable, _NOISE_WEIGHTED] = weighted * inverse_pivot
        work.energies[row, variable, _SECONDARY] = (total - first) * inverse_pivot
        noise_energy += weighted
    return noise_energy


@compile_subroutine
def _whiten_cross_block(work: Workspace, given_count: int) -> None:
    """Turn the residual covariances of Y's and X's features into correlations of whitened residuals."""
    matrix = work.matrix
    x_start, y_start, stop = (
        work.starts[given_count],
        work.starts[given_count + 1],
        work.starts[given_count + 2],
    )
    for row in range(y_start, stop):
        for column in range(x_start, y_start):
            value = matrix[row, column]
            for index in range(x_start, column):
                value -= matrix[row, index] * matrix[column, index]
            matrix[row, column] = value * matrix[column, column]
        for index in range(y_start, row):
            for column in range(x_start, y_start):
                matrix[row, column] -= matrix[row, index] * matrix[index, column]
        for column in range(x_start, y_start):
            matrix[row, column] *= matrix[row, row]


@compile_subroutine
def _write_cells(
    strata: Strata,
    work: Workspace,
    given_count: int,
    noise: float,
    least_count: float,
    greatest_count: float,
    estimates: Estimates,
    shape: Shape,
) -> float:
    """Return the share of noise in the variance of the most precise main cell, or -1 if there is none."""
    starts, row = work.starts, shape.row_count
    x, y = work.variables[given_count], work.variables[given_count + 1]
    x_primary, y_primary = strata.primary_slot_counts[x], strata.primary_slot_counts[y]
    for cell in range(shape.cell_count):
        estimates.effects[row, cell] = estimates.precisions[row, cell] = 0.0
    base_variance = 1 / (greatest_count - starts[given_count] - 2)
    noise_variance = noise * noise * (1.0 if least_count == greatest_count else _MASK_NOISE_FACTOR)
    noise_share, best_precision = -1.0, 0.0
    for i in range(starts[given_count], starts[given_count + 1]):
        for j in range(starts[given_count + 1], starts[given_count + 2]):
            x_slot, y_slot = work.slots[i], work.slots[j]
            if (
                work.matrix[i, i] == 0
                or work.matrix[j, j] == 0
                or (x_slot >= x_primary and y_slot >= y_primary)
            ):
                continue
            sampling, privacy = _propagate_errors(work, given_count, i, j, least_count, greatest_count)
            precision = 1 / (base_variance + sampling + noise_variance * privacy)
            cell = x_slot * y_primary + y_slot
            if y_slot >= y_primary:
                cell = strata.target_slot_counts[x] * y_primary + (y_slot - y_primary) * x_primary + x_slot
            estimates.effects[row, cell] = min(max(work.matrix[j, i], -1.0), 1.0)
            estimates.precisions[row, cell] = precision
            if cell < shape.main_cell_count and precision > best_precision:
                noise_share, best_precision = noise_variance * privacy * precision, precision
    return noise_share


@compile_subroutine
def _propagate_errors(
    work: Workspace, given_count: int, i: int, j: int, least_count: float, greatest_count: float
) -> tuple[float, float]:
    """Return the variance of cell (i, j) due to missing values, and that due to noise of deviation 1.

    An error E in the covariances changes the cell by u'Ev, where u and v form the two residuals. E is
    symmetric, so an entry between two conditioners counts twice.
    """
    energies = work.energies
    if least_count == greatest_count:
        x_given = y_given = 0.0
        for variable in range(given_count):
            x_given += energies[i, variable, _NOISE_WEIGHTED]
            y_given += energies[j, variable, _NOISE_WEIGHTED]
        x_total = x_given + energies[i, given_count, _NOISE_WEIGHTED]
        y_total = y_given + energies[j, given_count + 1, _NOISE_WEIGHTED]
        return 0.0, (x_total * y_total + x_given * y_given) * work.inverse_counts[0, 0] * work.inverse_counts[
            0, 0
        ]
    sampling = privacy = 0.0
    for a in range(given_count + 1):
        for b in range(given_count + 2):
            inverse_count = work.inverse_counts[a, b]
            factor = 2.0 if max(a, b) < given_count else 1.0
            sampling += (
                factor
                * energies[i, a, _TOTAL]
                * energies[j, b, _TOTAL]
                * (inverse_count - 1 / greatest_count)
            )
            privacy += (
                factor
                * energies[i, a, _NOISE_WEIGHTED]
                * energies[j, b, _NOISE_WEIGHTED]
                * inverse_count
                * inverse_count
            )
    return sampling, privacy


@compile_subroutine
def _sum_energies(work: Workspace, start: int, stop: int, variable: int) -> tuple[float, float, float]:
    total = weighted = secondary = 0.0
    for row in range(start, stop):
        if work.matrix[row, row] > 0:
            total += work.energies[row, variable, _TOTAL]
            weighted += work.energies[row, variable, _NOISE_WEIGHTED]
            secondary += work.energies[row, variable, _SECONDARY]
    return total, weighted, secondary


@compile_subroutine
def _write_misfits(
    strata: Strata,
    stratum: int,
    work: Workspace,
    given_count: int,
    noise_trace: float,
    estimates: Estimates,
    row: int,
) -> None:
    starts = work.starts
    x_start, y_start, stop = starts[given_count], starts[given_count + 1], starts[given_count + 2]
    x_split = min(x_start + strata.primary_slot_counts[work.variables[given_count]], y_start)
    y_split = min(y_start + strata.primary_slot_counts[work.variables[given_count + 1]], stop)
    terms = work.terms[row]
    terms[:] = 0
    main_sum = nonlinear_sum = shift = 0.0
    kx = strata.layout[stratum, work.variables[given_count]].curvature
    ky = strata.layout[stratum, work.variables[given_count + 1]].curvature
    for a in range(given_count + 2):
        for b in range(a):
            first = strata.layout[stratum, max(work.variables[a], work.variables[b])]
            second = strata.layout[stratum, min(work.variables[a], work.variables[b])]
            if first.mask_kind or second.mask_kind:
                shift = max(shift, strata.pair_shifts[first.pair_offset + second.position])
    for a in range(given_count):
        x_total, x_weighted, x_secondary = _sum_energies(work, x_start, x_split, a)
        y_total, y_weighted, y_secondary = _sum_energies(work, y_start, y_split, a)
        x2_total, x2_weighted, x2_secondary = _sum_energies(work, x_split, y_start, a)
        y2_total, y2_weighted, y2_secondary = _sum_energies(work, y_split, stop, a)
        main = math.sqrt(x_total * y_total)
        nonlinear = math.sqrt(x2_total * y_total + x_total * y2_total)
        if strata.is_continuous[work.variables[a]]:
            terms[0, 0] += main
            terms[1, 0] += nonlinear
            terms[0, 1] += math.sqrt(x_secondary * y_secondary)
            terms[1, 1] += math.sqrt(x2_secondary * y_secondary + x_secondary * y2_secondary)
        terms[0, 2] += main * main_sum * kx * ky
        terms[1, 2] += main * main_sum * (kx * (y_split < stop) + ky * (x_split < y_start))
        terms[0, 5] += main * main_sum
        terms[1, 5] += nonlinear * main_sum + main * nonlinear_sum
        main_sum += main
        nonlinear_sum += nonlinear
        terms[0, 3] += main * shift
        terms[1, 3] += (main + nonlinear) * shift
        terms[0, 4] += noise_trace * math.sqrt(x_weighted * y_weighted)
        terms[1, 4] += noise_trace * math.sqrt(x2_weighted * y_weighted + x_weighted * y2_weighted)
    for group in (MAIN_GROUP, NONLINEAR_GROUP):
        misfit = 0.0
        for term in range(TERM_COUNT):
            misfit += work.weights[group, term] * terms[group, term]
        estimates.misfits[row, group] = misfit
