"""Each stratum's cells for a chunk of tests: the fast form of `statistic.estimate_stratum`.

Adjacent tests with the same Z share one elimination. Each column of it is computed by itself, in a fixed
order, so a cell has the same bits whichever tests it shares the elimination with.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.kernel.elimination import System, assess_variance, solve_regressions
from fedcausal.independence.kernel.strata_table import StrataTable, read_stratum
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.moment.moments import ABSENT, Moments, SlotCounts
from fedcausal.independence.parameters import (
    INTERACTION_WEIGHT,
    MIN_RESIDUAL_VARIANCE,
    NONLINEAR_RATIO,
    NOTABLE_Z,
    SELECTION_WEIGHT,
)
from fedcausal.numerics.arena import LINE_LENGTH, Arena, allocate_array, reset_arena
from fedcausal.numerics.compilation import borrow_arrays, compile_inline, compile_shared_subroutine
from fedcausal.numerics.kernels import compile_cached
from fedcausal.numerics.row_operations import ROW_ALIGNMENT, align_length, subtract_rows
from fedcausal.protocol.tester import NO_VARIABLE

# A sum of squared coefficients is plain, or weighted by noise gains, by the variances that the other
# conditioners leave, or by what the regression omits.
_PLAIN, _NOISE, _UNIQUE, _OMITTED = range(4)


class Chunk(NamedTuple):
    """Keys like those of `TestBatch`. The cells of test t are `cell_starts[t]` to `cell_starts[t + 1]`."""

    x: NDArray[np.int16]
    y: NDArray[np.int16]
    z: NDArray[np.int16]
    restriction: NDArray[np.int16]
    cell_starts: Indices


class Cells(NamedTuple):
    """The first axis is the stratum. All start as 0, and a record count of 0 marks an absent estimate."""

    effects: NDArray[np.float32]
    precisions: NDArray[np.float32]
    # Shape (stratum, test, 4): the bias bound of both groups of cells, the record count and the noise share.
    figures: NDArray[np.float32]


class _Regressions(NamedTuple):
    """The regressions of the targets' features on Z's. The last axis of every array is the target feature."""

    # Shape (feature of Z,).
    covariances: Floats
    coefficients: Floats
    # 1 / the residual variance, or 0 for a feature that Z fixes.
    precisions: Floats
    # Shape (4, variable of Z): sums of squared coefficients, over the residual variance.
    energies: Floats
    # Shape (2, variable of Z): the variance that a unit of another target's energy there adds to a cell,
    # by sampling and by noise.
    exposures: Floats


def compute_arena_length(
    variable_count: int, chunk: Chunk, feature_counts: Indices, target_counts: Indices
) -> int:
    """The arrays have for each elimination of `chunk` the most features of its Z, and of its targets."""
    middles, widths = feature_counts + ROW_ALIGNMENT, target_counts + ROW_ALIGNMENT
    # The vectors, the matrices of `solve_regressions`, and the energies and exposures.
    lengths = 12 * (middles + widths) + middles * (2 * middles + 3 * widths) + 6 * chunk.z.shape[1] * widths
    return int(lengths.max()) + 3 * variable_count + sum(chunk.z.shape) + 32 * LINE_LENGTH


@compile_cached(error_model="numpy")
def estimate_cells(
    strata: StrataTable,
    slot_counts: SlotCounts,
    chunk: Chunk,
    selector: int,
    extended: Chunk,
    cells: Cells,
    arena: Arena,
    bounds: tuple[int, int, int, int],
) -> None:
    """A stratum that holds the variable `selector` takes its keys from `extended`.

    `compute_arena_length` has the length of `arena`. `bounds` has the start and stop of the strata, and then
    of the tests.
    """
    slot_counts, chunk, extended, cells, arena = borrow_arrays((slot_counts, chunk, extended, cells, arena))
    for stratum in range(bounds[0], bounds[1]):
        moments = read_stratum(strata, stratum)
        own_chunk = chunk if moments.positions[selector] == ABSENT else extended
        _estimate_stratum(moments, slot_counts, own_chunk, cells, stratum, arena, bounds[2], bounds[3])


@compile_inline
def _estimate_stratum(
    moments: Moments,
    slot_counts: SlotCounts,
    chunk: Chunk,
    cells: Cells,
    stratum: int,
    arena: Arena,
    first_test: int,
    stop_test: int,
) -> None:
    positions, starts = moments.positions, moments.starts
    reset_arena(arena)
    given, targets = (
        allocate_array(arena, (chunk.z.shape[1],), np.int64),
        allocate_array(arena, (len(starts),), np.int64),
    )
    # For each position: its first column in the regressions, and its column count.
    columns, widths = (
        allocate_array(arena, (len(starts),), np.int64),
        allocate_array(arena, (len(starts),), np.int64),
    )
    for position in range(len(starts)):
        columns[position] = ABSENT
    is_held = allocate_array(arena, (len(chunk.x),), np.int64)
    group_arena = arena[arena[0] :]
    stop = first_test
    while stop < stop_test:
        first, stop = stop, _find_group_stop(chunk.z[:stop_test], stop)
        given_count = _list_conditioners(moments, chunk.z[first], given)
        target_count = column_count = 0
        for test in range(first, stop if given_count >= 0 else first):
            is_held[test] = positions[chunk.x[test]] != ABSENT and positions[chunk.y[test]] != ABSENT
            for variable in chunk.restriction[test]:
                is_held[test] &= variable == NO_VARIABLE or positions[variable] != ABSENT
            for variable in (chunk.x[test], chunk.y[test]):
                position = positions[variable]
                if is_held[test] and columns[position] == ABSENT:
                    widths[position] = min(
                        starts[position + 1] - starts[position], slot_counts.target[variable]
                    )
                    columns[position], targets[target_count] = column_count, position
                    target_count, column_count = target_count + 1, column_count + widths[position]
        if not target_count:
            continue
        group_given, group_targets = given[:given_count], targets[:target_count]
        reset_arena(group_arena)
        regressions = _regress_targets(moments, group_given, group_targets, widths, column_count, group_arena)
        _fill_cells(
            moments,
            slot_counts,
            chunk,
            first,
            stop,
            is_held,
            group_given,
            columns,
            widths,
            regressions,
            cells,
            stratum,
        )
        for position in group_targets:
            columns[position] = ABSENT


@compile_shared_subroutine
def _find_group_stop(z: NDArray[np.int16], first: int) -> int:
    for test in range(first + 1, len(z)):
        for column in range(z.shape[1]):
            if z[test, column] != z[first, column]:
                return test
    return len(z)


@compile_shared_subroutine
def _list_conditioners(moments: Moments, row: NDArray[np.int16], given: Indices) -> int:
    """Fill `given` with positions and return their number, or -1 if the stratum lacks one of them or a pair.

    Those with the most features come first: elimination skips the zeros within the first one's block.
    """
    moments, row, given = borrow_arrays((moments, row, given))
    starts, count = moments.starts, 0
    for variable in row:
        if variable == NO_VARIABLE:
            break
        position, index = moments.positions[variable], count
        if position == ABSENT:
            return -1
        for other in given[:count]:
            if moments.inverse_counts[position, other] == 0:
                return -1
        size = starts[position + 1] - starts[position]
        while index and starts[given[index - 1] + 1] - starts[given[index - 1]] < size:
            given[index], index = given[index - 1], index - 1
        given[index], count = position, count + 1
    return count


@compile_shared_subroutine
def _regress_targets(
    moments: Moments, given: Indices, targets: Indices, widths: Indices, width: int, arena: Arena
) -> _Regressions:
    moments, given, targets, widths, arena = borrow_arrays((moments, given, targets, widths, arena))
    starts, inverse_counts, noises = moments.starts, moments.inverse_counts, moments.pair_noises
    size, least_inverse_count = 0, 1 / moments.record_count
    for a in given:
        size += starts[a + 1] - starts[a]
    middle, target_count, width = align_length(size), width, align_length(width)
    features, owners = (
        allocate_array(arena, (middle + width,), np.uint64),
        allocate_array(arena, (middle + width,), np.uint64),
    )
    gains, own_counts = (
        allocate_array(arena, (middle + width,), np.float64),
        allocate_array(arena, (middle + width,), np.float64),
    )
    for column in range(middle + width):
        features[column] = 0
    column = 0
    for index in range(len(given) + len(targets)):
        a = given[index] if index < len(given) else targets[index - len(given)]
        column = middle if index == len(given) else column
        for feature in range(starts[a], starts[a + 1] if index < len(given) else starts[a] + widths[a]):
            features[column], owners[column], gains[column] = feature, a, moments.noise_gains[feature]
            own_counts[column], column = inverse_counts[a, a], column + 1
    ridges, inverse_diagonal = (
        allocate_array(arena, (size,), np.float64),
        allocate_array(arena, (size,), np.float64),
    )
    system = System(features, owners, gains, own_counts, ridges, inverse_diagonal)
    covariances, coefficients = solve_regressions(moments, system, arena)
    variances, precisions = (
        allocate_array(arena, (width,), np.float64),
        allocate_array(arena, (width,), np.float64),
    )
    energies = allocate_array(arena, (4, len(given), width), np.float64)
    exposures, row = allocate_array(arena, (2, len(given), width), np.float64), 0
    for column in range(width):
        variances[column], precisions[column] = 1.0, 0.0
    for values in (energies.reshape(energies.size), exposures.reshape(exposures.size)):
        for index in range(len(values)):
            values[index] = 0.0
    for index, a in enumerate(given):
        for feature in range(starts[a], starts[a + 1]):
            gain, unique_variance = gains[row], 1 / system.inverse_diagonal[row]
            omitted_variance = moments.tail_weights[feature] * unique_variance + system.ridges[row]
            for column in range(width):
                coefficient = coefficients[row, column]
                variances[column] -= coefficient * covariances[row, column]
                energies[_PLAIN, index, column] += coefficient * coefficient
                energies[_NOISE, index, column] += coefficient * coefficient * gain
                energies[_UNIQUE, index, column] += coefficient * coefficient * unique_variance
                energies[_OMITTED, index, column] += coefficient * coefficient * omitted_variance
            row += 1

    for column in range(target_count):
        target, gain = owners[middle + column], gains[middle + column]
        bias, error = assess_variance(moments, system, middle + column, coefficients[:, column])
        variance = variances[column] + bias
        is_free = variance > max(NOTABLE_Z * error, MIN_RESIDUAL_VARIANCE)
        precision = precisions[column] = 1 / variance if is_free else 0.0
        for index, a in enumerate(given):
            inverse_count = np.float64(inverse_counts[target, a])
            exposures[_PLAIN, index, column] = max(inverse_count - least_inverse_count, 0.0) * precision
            exposures[_NOISE, index, column] = np.float64(noises[target, a]) ** 2 * gain * precision
    for kind in range(4):
        for index in range(len(given)):
            for column in range(width):
                energies[kind, index, column] *= precisions[column]
    sampling, privacy = (
        allocate_array(arena, (len(given),), np.float64),
        allocate_array(arena, (len(given),), np.float64),
    )
    rows = allocate_array(arena, (len(given),), np.int64)
    for index in range(len(given)):
        rows[index] = index
    for index, a in enumerate(given):
        for other, b in enumerate(given):
            # The errors are symmetric, so an entry between two conditioners counts twice.
            sampling[other] = -2 * max(inverse_counts[a, b] - least_inverse_count, 0.0)
            privacy[other] = -2 * np.float64(noises[a, b]) ** 2
        subtract_rows(exposures[_PLAIN, index], energies[_PLAIN], 0, rows, sampling, len(given))
        subtract_rows(exposures[_NOISE, index], energies[_NOISE], 0, rows, privacy, len(given))
    return _Regressions(covariances, coefficients, precisions, energies, exposures)


@compile_shared_subroutine
def _fill_cells(
    moments: Moments,
    slot_counts: SlotCounts,
    chunk: Chunk,
    first: int,
    stop: int,
    is_held: Indices,
    given: Indices,
    columns: Indices,
    widths: Indices,
    regressions: _Regressions,
    cells: Cells,
    stratum: int,
) -> None:
    """The cells are those of Y's primary slots with each of X's slots, then those of Y's other slots."""
    moments, slot_counts, chunk, is_held, given, columns, widths, regressions, cells = borrow_arrays(
        (moments, slot_counts, chunk, is_held, given, columns, widths, regressions, cells)
    )
    covariances, coefficients, precisions, energies, exposures = regressions
    inverse_counts, shifts, noises = moments.inverse_counts, moments.pair_shifts, moments.pair_noises
    least_inverse_count, given_inverse_count = 1 / moments.record_count, 0.0
    for a in given:
        for b in given:
            given_inverse_count = max(given_inverse_count, inverse_counts[a, b])
    for test in range(first, stop):
        if not is_held[test]:
            continue
        x, y = moments.positions[chunk.x[test]], moments.positions[chunk.y[test]]
        pair_inverse_count = np.float64(inverse_counts[x, y])
        inverse_count = max(given_inverse_count, pair_inverse_count)
        is_counted = pair_inverse_count > 0
        for a in given:
            is_counted &= inverse_counts[x, a] > 0 and inverse_counts[y, a] > 0
            inverse_count = max(inverse_count, inverse_counts[x, a], inverse_counts[y, a])
        if not is_counted or (len(covariances) + widths[x] + widths[y] + 2) * inverse_count >= 1:
            continue
        x_primary, y_primary = slot_counts.primary[chunk.x[test]], slot_counts.primary[chunk.y[test]]
        best_precision, noise_share, shares = 0.0, 0.0, moments.pair_shares
        scale = math.sqrt(np.float64(shares[x, x]) * shares[y, y]) / shares[x, y]
        for i in range(widths[x]):
            x_feature, x_column = moments.starts[x] + i, columns[x] + i
            x_slot, x_precision = moments.slots[x_feature], precisions[x_column]
            for j in range(widths[y] if x_precision else 0):
                y_feature, y_column = moments.starts[y] + j, columns[y] + j
                y_slot, y_precision = moments.slots[y_feature], precisions[y_column]
                if not y_precision or (x_slot >= x_primary and y_slot >= y_primary):
                    continue
                covariance = np.float64(moments.matrix[x_feature, y_feature])
                for row in range(len(covariances)):
                    covariance -= covariances[row, x_column] * coefficients[row, y_column]
                sampling = max(pair_inverse_count - least_inverse_count, 0.0) * y_precision
                privacy = np.float64(noises[x, y]) ** 2 * moments.noise_gains[y_feature] * y_precision
                shared_sampling = shared_privacy = 0.0
                for index, a in enumerate(given):
                    own_inverse_count = np.float64(inverse_counts[x, a])
                    sampling += (
                        max(own_inverse_count - least_inverse_count, 0.0) * energies[_PLAIN, index, y_column]
                    )
                    privacy += np.float64(noises[x, a]) ** 2 * energies[_NOISE, index, y_column]
                    shared_sampling += energies[_PLAIN, index, x_column] * exposures[_PLAIN, index, y_column]
                    shared_privacy += energies[_NOISE, index, x_column] * exposures[_NOISE, index, y_column]
                privacy = privacy * moments.noise_gains[x_feature] * x_precision + shared_privacy
                precision = 1 / (least_inverse_count + sampling * x_precision + shared_sampling + privacy)
                effect = covariance * math.sqrt(x_precision * y_precision)
                # Inconsistent covariances can overflow; the comparisons are false for NaN.
                if not (abs(effect) < np.inf and precision > 1e-30):
                    continue
                cell = x_slot * y_primary + y_slot
                if y_slot >= y_primary:
                    cell = (
                        slot_counts.target[chunk.x[test]] * y_primary
                        + (y_slot - y_primary) * x_primary
                        + x_slot
                    )
                elif x_slot < x_primary and precision > best_precision:
                    best_precision, noise_share = precision, privacy * precision
                cell += chunk.cell_starts[test]
                effect *= scale / math.sqrt(1 + effect * effect * (scale * scale - 1))
                cells.effects[stratum, cell] = min(max(effect, -1.0), 1.0)
                cells.precisions[stratum, cell] = precision / (scale * scale)
        if not best_precision:
            continue
        figures, x_curvature, y_curvature = (
            cells.figures[stratum, test],
            moments.curvatures[x],
            moments.curvatures[y],
        )
        x_start, y_start = columns[x], columns[y]
        x_middle, y_middle = x_start + min(x_primary, widths[x]), y_start + min(y_primary, widths[y])
        x_stop, y_stop = x_start + widths[x], y_start + widths[y]
        # A nonlinear cell has a polynomial, in which any two effects interact.
        nonlinear_curvature = 1.5 * (x_curvature * (y_stop > y_middle) + y_curvature * (x_stop > x_middle))
        for group in range(2):
            bias, selection, total, interactions = 0.0, np.float64(shifts[x, y]) ** 2, 0.0, 0.0
            for index, a in enumerate(given):
                x_energy = y_energy = x_omitted = y_omitted = 0.0
                for column in range(x_start, x_stop if group else x_middle):
                    x_energy += energies[_UNIQUE, index, column]
                    x_omitted += energies[_OMITTED, index, column]
                for column in range(y_start, y_stop if group else y_middle):
                    y_energy += energies[_UNIQUE, index, column]
                    y_omitted += energies[_OMITTED, index, column]
                product = math.sqrt(x_energy * y_energy)
                interactions, total = interactions + product * total, total + product
                selection += shifts[x, a] ** 2 * y_energy + shifts[y, a] ** 2 * x_energy
                bias += math.sqrt(x_omitted * y_omitted)
            curvature = min(nonlinear_curvature if group else x_curvature * y_curvature, 1.0)
            bias += INTERACTION_WEIGHT * curvature * math.sqrt(interactions)
            bias += SELECTION_WEIGHT * math.sqrt(selection) * (1 + (NONLINEAR_RATIO - 1) * group)
            figures[group] = bias * scale
        if figures[0] + figures[1] < np.inf:
            figures[2], figures[3] = 1 / inverse_count, noise_share
