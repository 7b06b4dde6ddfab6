"""The strata's correlations, averaged. They propose conditioning sets, and decide nothing."""

import math
from collections.abc import Sequence
from concurrent.futures import Executor
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.moment.discordance import measure_site_deviations
from fedcausal.independence.moment.moments import ABSENT, Moments, SlotCounts
from fedcausal.independence.parameters import (
    MIN_CURVED_CORRELATION,
    MIN_PROPOSED_EFFECT,
    NOTABLE_Z,
)
from fedcausal.numerics.compilation import borrow_arrays
from fedcausal.numerics.kernels import compile_cached
from fedcausal.numerics.matrices import multiply_matrices
from fedcausal.protocol.tester import Correlations
from fedcausal.runtime.bounded_map import map_with_caller

# Bounds the time that a variable with many levels adds to the order search.
_MAX_DIRECTION_COUNT = 64
# Of all variables together. The pooled matrices take about 50 bytes for each pair of slots.
_MAX_SLOT_COUNT = 4096
# Of the pairs of pooled features that one task of a thread adds up over all strata.
_TASK_PAIR_COUNT, _MAX_TASK_COUNT = 20_000, 16


class CorrelationPool:
    """A variable's pooled features are the polynomials or level contrasts that others depend on most."""

    def __init__(
        self, strata: Sequence[Moments], slot_counts: SlotCounts, pool: Executor | None = None
    ) -> None:
        self._strata, self._pool = strata, pool
        counts = np.maximum(slot_counts.primary, np.minimum(slot_counts.target, 2))
        is_curved = counts > slot_counts.primary
        selections = _select_slots(strata, counts, is_curved)
        starts, sums = self._sum_strata(selections, has_squares=True)
        matrix, errors = _divide_sums(sums, starts)
        is_primary = ~np.isin(np.arange(starts[-1]), starts[1:][is_curved] - 1)
        self.site_deviations = measure_site_deviations(sums, starts, is_primary)
        directions = []
        for variable in range(len(counts)):
            rows = slice(*starts[variable : variable + 2])
            if is_curved[variable]:
                excess = np.abs(matrix[rows.stop - 1]) - NOTABLE_Z * errors[rows.stop - 1]
                directions.append(np.eye(1 + (excess[is_primary].max() > MIN_CURVED_CORRELATION), 2))
            else:
                found = _find_directions(matrix[rows], errors[rows], rows)
                directions.append(np.zeros((len(found), counts[variable])))
                directions[-1][:, selections[variable].argmax(axis=1)] = found
        self.directions: list[Floats] = directions

    def average_strata(self, directions: Sequence[Floats]) -> Correlations:
        """`directions` has, for each variable, the loadings of its pooled features on its slots.

        Entries from different records and sites can contradict each other, so the matrix can be indefinite.
        """
        starts, sums = self._sum_strata(directions, has_squares=False)
        return Correlations(starts, *_divide_sums(sums, starts))

    def _sum_strata(self, directions: Sequence[Floats], has_squares: bool) -> tuple[Indices, Floats]:
        """Return the first pooled feature of each variable, and the sums of `_add_stratum`."""
        starts = np.append(0, np.cumsum([len(rows) for rows in directions]))
        loadings = np.zeros((starts[-1], max(rows.shape[1] for rows in directions)))
        for start, rows in zip(starts, directions, strict=False):
            loadings[start : start + len(rows), : rows.shape[1]] = rows
        owners = np.repeat(np.arange(len(directions)), np.diff(starts))
        sums = np.zeros((4 if has_squares else 2, starts[-1], starts[-1]))

        def add_rows(bounds: tuple[int, int]) -> None:
            for moments in self._strata:
                _add_stratum(moments, owners, loadings, *bounds, sums)

        # Only the lower triangle is summed, so the ranges have about equally many pairs.
        task_count = min(len(owners) ** 2 // (2 * _TASK_PAIR_COUNT) + 1, _MAX_TASK_COUNT)
        stops = (len(owners) * np.sqrt(np.arange(task_count + 1) / task_count)).astype(np.int64)
        map_with_caller(self._pool, add_rows, pairwise(stops.tolist()))
        return starts, sums


def _select_slots(strata: Sequence[Moments], counts: Indices, is_curved: NDArray[np.bool_]) -> list[Floats]:
    """Return rows of each variable's identity matrix: all of them, unless that exceeds _MAX_SLOT_COUNT.

    Then the slots that no stratum holds are left out, and next the rarest of the variables with the most.
    """
    if counts.sum() <= _MAX_SLOT_COUNT:
        return [np.eye(count) for count in counts]
    holder_counts = np.zeros((len(counts), counts.max()), np.int64)
    for moments in strata:
        for variable in np.flatnonzero(moments.positions != ABSENT):
            slots = moments.slots[slice(*moments.starts[moments.positions[variable] :][:2])]
            holder_counts[variable, slots[slots < counts[variable]]] += 1
    held_counts = np.where(is_curved, counts, np.maximum(np.count_nonzero(holder_counts, axis=1), 1))
    limit = held_counts.max()
    while limit > 2 and np.minimum(held_counts, limit).sum() > _MAX_SLOT_COUNT:
        limit -= 1
    ranks = np.argsort(-holder_counts, axis=1, kind="stable")
    return [
        np.eye(count)[np.sort(slots[: min(held_count, limit)])]
        for count, held_count, slots in zip(counts, held_counts, ranks, strict=True)
    ]


def _find_directions(rows: Floats, errors: Floats, own: slice) -> Floats:
    """Orthonormalize the variable's covariances with other features, the largest beyond their noise first."""
    rows, directions = rows.copy(), []
    rows[:, own] = 0
    noise = np.cumsum(np.where(errors < np.inf, errors, 0) ** 2, axis=0)[-1]
    for _ in range(min(len(rows), _MAX_DIRECTION_COUNT)):
        squares = np.cumsum(rows * rows, axis=0)[-1]
        excess = squares - noise * (1 + NOTABLE_Z * math.sqrt(2 / len(rows)))
        best = int(excess.argmax())
        if excess[best] < MIN_PROPOSED_EFFECT**2:
            break
        directions.append(rows[:, best] / math.sqrt(squares[best]))
        rows -= multiply_matrices(directions[-1][:, None], multiply_matrices(directions[-1][None], rows))
    return np.array(directions) if directions else np.eye(1, len(rows))


@compile_cached(error_model="numpy")
def _add_stratum(
    moments: Moments, owners: Indices, loadings: Floats, start: int, stop: int, sums: Floats
) -> None:
    """Add each correlation of the pooled features `start` to `stop` with an earlier one, times its precision,
    to `sums[0]`, and its precision to `sums[1]`. `owners` has the variable of each pooled feature.

    If `sums` has 4 layers, `sums[2]` gets the squared z-score and `sums[3]` counts the stratum.
    """
    moments, sums = borrow_arrays((moments, sums))
    # The pooled features that the stratum has. Each is a weighted sum of the stratum's own features.
    features, positions, gains = np.empty(stop, np.int64), np.empty(stop, np.int64), np.zeros(stop)
    sources, weights, stops, count = [0][:0], [0.0][:0], np.zeros(stop + 1, np.int64), 0
    for i in range(stop):
        position = moments.positions[owners[i]]
        if position == ABSENT:
            continue
        for feature in range(moments.starts[position], moments.starts[position + 1]):
            slot = moments.slots[feature]
            if slot < loadings.shape[1] and loadings[i, slot] != 0:
                sources.append(feature)
                weights.append(loadings[i, slot])
                gains[count] += loadings[i, slot] ** 2 * moments.noise_gains[feature]
        features[count], positions[count], stops[count + 1] = i, position, len(sources)
        count += 1
    for i in range(count):
        for j in range(i if features[i] >= start and gains[i] else 0):
            inverse_count = np.float64(moments.inverse_counts[positions[i], positions[j]])
            if inverse_count and gains[j]:
                value = 0.0
                for a in range(stops[i], stops[i + 1]):
                    for b in range(stops[j], stops[j + 1]):
                        value += weights[a] * weights[b] * moments.matrix[sources[a], sources[b]]
                noise = moments.noise_deviation * inverse_count
                if abs(value) < np.inf:
                    precision = np.float32(1 / (inverse_count + noise * noise * gains[i] * gains[j]))
                    correlation = np.float32(min(max(value, -1.0), 1.0))
                    sums[0, features[i], features[j]] += np.float64(precision) * correlation
                    sums[1, features[i], features[j]] += precision
                    if len(sums) > 2:
                        sums[2, features[i], features[j]] += np.float64(precision) * correlation * correlation
                        sums[3, features[i], features[j]] += 1


@compile_cached(error_model="numpy")
def _divide_sums(sums: Floats, starts: Indices) -> tuple[Floats, Floats]:
    matrix, errors = np.eye(sums.shape[1]), np.zeros(sums.shape[1:])
    for variable in range(len(starts) - 1):
        for i in range(starts[variable], starts[variable + 1]):
            for j in range(starts[variable]):
                error = errors[i, j] = errors[j, i] = 1 / math.sqrt(sums[1, i, j])
                if error < np.inf:
                    matrix[i, j] = matrix[j, i] = sums[0, i, j] / sums[1, i, j]
    return matrix, errors
