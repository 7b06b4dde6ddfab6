"""Finds the tests whose set excludes most of the pair's records, and which cannot see what those show."""

import math

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.family import parameters
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.records import CANNOT_SEPARATE, Records, compute_errors
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.numerics.sweep import condition_matrix
from fedcausal.protocol.tester import NO_VARIABLE, TestBatch

# A test with a larger share of its pair's records is about as precise as the pooled correlations.
_MAX_HELD_SHARE = 0.5
_ROUNDING_FACTOR = 0.999


def flag_underpowered_tests(summary: Summary, batch: TestBatch, records: Records) -> None:
    """Add CANNOT_SEPARATE where the pooled correlations of all sites show an effect given the set, and
    that effect lies within the margin of error of the test.
    """
    is_complete = summary.is_held.all(axis=0)
    rows = np.flatnonzero(~np.append(is_complete, True)[batch.z].all(axis=1) & (records["site_count"] > 0))
    margins, (starts, matrix, errors) = (
        parameters.INDEPENDENT_Z * compute_errors(records)[rows],
        summary.correlations,
    )
    x, y = starts[batch.x[rows]], starts[batch.y[rows]]
    # No set lowers the error of the pooled effect, so most margins cannot hide a significant one.
    min_errors = _ROUNDING_FACTOR * errors[x, y] / np.sqrt(matrix[x, x] * matrix[y, y])
    is_wide = margins > parameters.DEPENDENT_Z * min_errors + records["misfit"][rows]
    if not len(rows := rows[is_wide]):
        return
    columns = batch.select_rows(rows).get_columns()[:3]
    effects, errors = _predict_effects(
        *summary.correlations, summary.pair_counts, summary.is_held.T.copy(), *columns
    )
    is_hidden = (effects > parameters.DEPENDENT_Z * errors + records["misfit"][rows]) & (
        effects < margins[is_wide]
    )
    records["limitations"][rows[is_hidden]] |= CANNOT_SEPARATE


@compile_kernel
def _predict_effects(
    starts: Indices,
    matrix: Floats,
    errors: Floats,
    pair_counts: NDArray[np.float32],
    is_held: NDArray[np.bool_],
    x: NDArray[np.int16],
    y: NDArray[np.int16],
    z: NDArray[np.int16],
) -> Floats:
    """Return as rows the absolute pooled partial correlation of the pair's first features, and its error.

    `is_held` is [variable, stratum]. Both are 0 unless the strata that hold the set have under
    `_MAX_HELD_SHARE` of the pair's records.
    """
    figures, features = np.zeros((2, len(x))), np.empty(len(matrix), np.int64)
    swept, has_set = np.empty((0, 0)), np.empty(len(pair_counts), np.bool_)
    for row in range(len(x)):
        for stratum in range(len(has_set)):
            has_set[stratum] = True
        for variable in z[row]:
            for stratum in range(len(has_set) if variable != NO_VARIABLE else 0):
                has_set[stratum] &= is_held[variable, stratum]
        held_count = total_count = 0.0
        for stratum in range(len(has_set)):
            held_count += pair_counts[stratum, x[row], y[row]] * has_set[stratum]
            total_count += pair_counts[stratum, x[row], y[row]]
        if held_count >= _MAX_HELD_SHARE * total_count:
            continue
        features[0], features[1], size = starts[x[row]], starts[y[row]], 2
        for variable in z[row]:
            if variable != NO_VARIABLE:
                for feature in range(starts[variable], starts[variable + 1]):
                    features[size], size = feature, size + 1
        if size > len(swept):
            swept = np.empty((size, size))
        condition_matrix(matrix, features[:size], 2, 1.0, swept)
        # Each residual weighs its own end by 1, and a conditioner by its slope.
        variance = 0.0
        for i in range(size):
            for j in range(size):
                first_weight = swept[i, 0] if i > 1 else 1.0 - i
                second_weight = swept[j, 1] if j > 1 else 1.0 * j
                variance += (first_weight * second_weight * errors[features[i], features[j]]) ** 2
        scale = math.sqrt(max(swept[0, 0] * swept[1, 1], 1e-12))
        figures[0, row], figures[1, row] = abs(swept[0, 1]) / scale, math.sqrt(variance) / scale
    return figures
