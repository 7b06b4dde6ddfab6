"""Predicts a pair's effect given many subsets of its members, from pooled correlations.

Eliminating a member's features from a swept matrix toggles it: it moves into or out of the conditioning set.
The subsets are the lanes of each matrix entry, so the loops over them use SIMD. See journal/search-time.md.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import MIN_RESIDUAL_VARIANCE
from fedcausal.numerics.compilation import borrow_arrays, compile_shared_subroutine, compile_subroutine
from fedcausal.numerics.row_operations import subtract_rows
from fedcausal.protocol.tester import Correlations

# These bound the time for each end of an edge: the members whose subsets are compared, and their features.
_MAX_MEMBER_COUNT = 10
_MAX_MEMBER_FEATURE_COUNT = 24
_MIN_PIVOT = 1e-5
_FORWARD, _REVERSE = -1.0, 1.0


class Swept(NamedTuple):
    matrix: Floats
    # The features of member i are `starts[i]` to `starts[i + 1]`. Those of y come last.
    starts: Indices


class _Sweep(NamedTuple):
    """A sweep in factored form. Entry (a, b) is `matrix[a, b] - factors[a] @ pivot_rows[:, b]`.

    The first term counts only if a and b are both unswept.
    """

    matrix: Floats
    is_unswept: NDArray[np.bool_]
    factors: Floats
    pivot_rows: Floats


@compile_shared_subroutine
def sweep_members(
    correlations: Correlations, members: Indices, is_default: NDArray[np.bool_], y: int
) -> Swept:
    """Apply the sweep operator on the default members, to the correlations of all members and then y."""
    features, starts = np.empty(len(correlations.matrix), np.uint64), np.zeros(len(members) + 2, np.int64)
    size = 0
    for index in range(len(members) + 1):
        variable = members[index] if index < len(members) else y
        for feature in range(correlations.starts[variable], correlations.starts[variable + 1]):
            features[size], size = feature, size + 1
        starts[index + 1] = size
    matrix = np.empty((size, size))
    for row in range(size):
        for column in range(size):
            matrix[row, column] = correlations.matrix[features[row], features[column]]
    _compute_rows(_factorize_sweep(Swept(matrix, starts), is_default, _FORWARD), 0, size, matrix)
    return Swept(matrix, starts)


@compile_shared_subroutine
def _factorize_sweep(swept: Swept, is_toggled: NDArray[np.bool_], direction: float) -> _Sweep:
    """Eliminate the toggled features, with unit vectors in their own columns."""
    (matrix, starts), count = borrow_arrays(swept), 0
    size = len(matrix)
    steps, is_unswept = np.empty(size, np.int64), np.ones(size, np.bool_)
    for index in range(len(is_toggled)):
        for feature in range(starts[index], starts[index + is_toggled[index]]):
            steps[count], is_unswept[feature], count = feature, False, count + 1
    # The columns of the toggled features move to the end.
    pivot_rows, factors, rows = (
        np.empty((count, size + count)),
        np.empty((size + count, count)),
        np.arange(count),
    )
    for step in range(count):
        values = pivot_rows[step]
        for column in range(size):
            values[column] = matrix[steps[step], column]
        for other in range(count):
            values[size + other], values[steps[other]] = values[steps[other]], direction * (other == step)
        subtract_rows(values, pivot_rows, 0, rows, factors[size + step], step)
        inverse_pivot = -direction / max(-direction * values[size + step], _MIN_PIVOT)
        for column in range(size + count):
            factors[column, step] = values[column] * inverse_pivot
    return _Sweep(swept.matrix, is_unswept, factors, pivot_rows)


@compile_shared_subroutine
def _compute_rows(sweep: _Sweep, start: int, stop: int, output: Floats) -> None:
    (matrix, is_unswept, factors, pivot_rows), output = borrow_arrays((sweep, output))
    rows = np.arange(len(pivot_rows))
    for row in range(start, stop):
        source, values, is_kept = matrix[row], output[row - start], is_unswept[row]
        for column in range(len(values)):
            values[column] = source[column] * (is_kept & is_unswept[column])
        subtract_rows(values, pivot_rows, 0, rows, factors[row], len(rows))


@compile_shared_subroutine
def predict_effects(
    swept: Swept, is_removed: NDArray[np.bool_], is_free: NDArray[np.bool_], x_index: int
) -> tuple[Indices, Floats]:
    """Return the most influential free members, and the effect with each subset of them toggled.

    `is_removed` marks default members that no set has. Member k of n is bit `n - 1 - k` of a subset's index.
    """
    (matrix, starts), is_free = borrow_arrays((swept, is_free))
    x_count, y_count = starts[x_index + 1] - starts[x_index], starts[-1] - starts[-2]
    sweep, end_count = _factorize_sweep(swept, is_removed, _REVERSE), x_count + y_count
    end_rows, features = np.empty((end_count, len(matrix))), np.empty(len(matrix), np.int64)
    _compute_rows(sweep, starts[x_index], starts[x_index + 1], end_rows)
    _compute_rows(sweep, starts[-2], starts[-1], end_rows[x_count:])
    # In `lanes` and `features`, x comes first, then y, then members. The last member is eliminated first.
    for row in range(end_count):
        features[row] = starts[x_index] + row if row < x_count else starts[-1] - end_count + row
    lanes = _allocate_lanes(end_count, 1)
    _fill_lane(sweep, end_rows, features, x_count, lanes, 0)
    base = _measure_effects(lanes, x_count, end_count, 1)[0]
    # Each free member alone. Those with the same number of features share a pass.
    changes, group = np.full(len(is_free), -1.0), np.empty(len(is_free), np.int64)
    for first in range(len(is_free)):
        if not is_free[first] or changes[first] >= 0:
            continue
        width, count = starts[first + 1] - starts[first], 0
        for index in range(first, len(is_free)):
            if is_free[index] and starts[index + 1] - starts[index] == width:
                group[count], count = index, count + 1
        lanes = _allocate_lanes(end_count + width, count)
        for lane in range(count):
            for rank in range(width):
                features[end_count + rank] = starts[group[lane]] + rank
            _fill_lane(sweep, end_rows, features, x_count, lanes, lane)
        _eliminate_features(lanes, x_count, end_count, end_count, end_count + width, 0, count)
        for lane, value in enumerate(_measure_effects(lanes, x_count, end_count, count)):
            is_switch = math.isnan(base) != math.isnan(value)
            changes[group[lane]] = 2.0 * is_switch if math.isnan(base + value) else abs(value - base)
    count, size = 0, end_count
    for _ in range(_MAX_MEMBER_COUNT):
        best = 0
        for index in range(len(changes)):
            best = index if changes[index] > changes[best] else best
        feature_count = size - end_count + starts[best + 1] - starts[best]
        # The most influential member is searched however many features it has.
        if changes[best] >= 0 and (not count or feature_count <= _MAX_MEMBER_FEATURE_COUNT):
            group[count], count = best, count + 1
            for feature in range(starts[best], starts[best + 1]):
                features[size], size = feature, size + 1
        changes[best] = -1.0
    lanes = _allocate_lanes(size, 1 << count)
    _fill_lane(sweep, end_rows, features, x_count, lanes, 0)
    for bit in range(count):
        index = group[count - 1 - bit]
        start = size - (starts[index + 1] - starts[index])
        _eliminate_features(lanes, x_count, end_count, start, size, 1 << bit, 1 << bit)
        size = start
    return group[:count], _measure_effects(lanes, x_count, end_count, 1 << count)


@compile_subroutine
def _allocate_lanes(size: int, count: int) -> Floats:
    # With a large power of two as the stride, all entries would compete for one set of the cache.
    return np.empty((size, size, count + count // 64 * 2))


@compile_subroutine
def _is_needed(row: int, column: int, x_count: int, end_count: int) -> bool:
    """An effect does not depend on the covariances within x or within y."""
    return row >= end_count or row == column or column < x_count <= row


@compile_shared_subroutine
def _fill_lane(
    sweep: _Sweep, end_rows: Floats, features: Indices, x_count: int, lanes: Floats, lane: int
) -> None:
    """Write the lower triangle for the first `len(lanes)` of `features`."""
    (matrix, _, factors, pivot_rows), end_rows, features, lanes = borrow_arrays(
        (sweep, end_rows, features, lanes)
    )
    for row in range(len(lanes)):
        a = features[row]
        for column in range(min(row + 1, len(end_rows))):
            if _is_needed(row, column, x_count, len(end_rows)):
                lanes[row, column, lane] = end_rows[column, a]
        for column in range(len(end_rows), row + 1):
            value = matrix[a, features[column]]
            for step in range(len(pivot_rows)):
                value -= factors[a, step] * pivot_rows[step, features[column]]
            lanes[row, column, lane] = value


@compile_shared_subroutine
def _eliminate_features(
    lanes: Floats, x_count: int, end_count: int, start: int, stop: int, offset: int, count: int
) -> None:
    """Eliminate the last features, `start` to `stop`, in `count` lanes, and write lanes `offset` on."""
    lanes, inverse_pivots = borrow_arrays(lanes), np.empty(count)
    for row in range(stop if offset else 0):
        for column in range(row + 1):
            source, values = lanes[row, column], lanes[row, column, offset:]
            for lane in range(count * _is_needed(row, column, x_count, end_count)):
                values[lane] = source[lane]
    for step in range(stop - 1, start - 1, -1):
        pivots = lanes[step, step, offset:]
        for lane in range(count):
            inverse_pivots[lane] = 1 / pivots[lane] if abs(pivots[lane]) > _MIN_PIVOT else 0.0
        for row in range(step):
            first = lanes[step, row, offset:]
            if count == 1:
                factor = first[0] * inverse_pivots[0]
                for column in range(row + 1):
                    if _is_needed(row, column, x_count, end_count):
                        lanes[row, column, offset] -= factor * lanes[step, column, offset]
                continue
            for column in range(row + 1):
                if _is_needed(row, column, x_count, end_count):
                    second, values = lanes[step, column, offset:], lanes[row, column, offset:]
                    for lane in range(count):
                        values[lane] -= first[lane] * inverse_pivots[lane] * second[lane]


@compile_shared_subroutine
def _measure_effects(lanes: Floats, x_count: int, end_count: int, count: int) -> Floats:
    """Return the partial correlations: a norm if there are several cells, or NaN if the set fixes an end."""
    lanes, totals, signs = borrow_arrays(lanes), np.zeros(count), np.zeros(count)
    for row in range(x_count, end_count):
        for column in range(x_count):
            covariances, x_variances, y_variances = lanes[row, column], lanes[column, column], lanes[row, row]
            for lane in range(count):
                covariance, x_variance, y_variance = covariances[lane], x_variances[lane], y_variances[lane]
                is_free = (x_variance > MIN_RESIDUAL_VARIANCE) & (y_variance > MIN_RESIDUAL_VARIANCE)
                square, sign = covariance * covariance / (x_variance * y_variance), signs[lane]
                totals[lane] += square if is_free else 0.0
                signs[lane] = (-1.0 if (sign == 0) & (covariance < 0) else 1.0) if is_free else sign
    for lane in range(count):
        totals[lane] = (signs[lane] if signs[lane] else np.nan) * math.sqrt(totals[lane])
    return totals
