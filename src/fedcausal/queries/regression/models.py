"""The regressions of x and y on the design. They see only noisy sums, so they cost no privacy.

A continuous response has a linear model; a discrete one a logistic, cumulative-logit or multinomial one.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.arithmetic import compute_logarithm
from fedcausal.numerics.compilation import compile_kernel, compile_shared_subroutine
from fedcausal.numerics.products import MAX_MAGNITUDE, Sums
from fedcausal.queries.regression.design import DESIGN_UNIT, INTERCEPT_VALUE, Design
from fedcausal.queries.regression.linear_algebra import Matrix, invert_gram, multiply_vectors, solve_ridge
from fedcausal.queries.regression.releases import (
    COUNTS,
    GRAM,
    INFORMATION,
    RESPONSES,
    Entries,
    NoisySums,
    spread_sums,
)
from fedcausal.queries.regression.residuals import GAUSSIAN, LOGIT, RESIDUAL_UNIT, SOFTMAX, Fit
from fedcausal.queries.regression.responses import RESIDUAL_CLIP
from fedcausal.queries.regression.tiles import (
    FAMILY,
    FEATURE_UNIT,
    INDICATOR_UNIT,
    LEVEL_COUNT,
    START,
    STOP,
    Indices,
    Layout,
)
from fedcausal.queries.row_level.encoding import MAX_SCORE

# The largest change in one step, as the root mean square of the log odds.
# Without this bound Newton's method diverges for a rare outcome with strong risk factors.
_MAX_PREDICTOR_STEP = 1.2
# The error of the first step grows with its size times |1 - 2 p|. Above this, two more steps are too few.
_MAX_SKEWED_STEP = 0.6
# How much of its nonlinear terms such a step keeps. See journal/row-level-statistic.md.
_NONLINEAR_SHARE = 0.4
# The range of a continuous response's residual standard deviation, in normal scores.
_MIN_RESIDUAL_DEVIATION, _MAX_RESIDUAL_DEVIATION = 0.1, 1.2

# The fields of `Models.scalars`.
RECORD_COUNT, GRAM_DEVIATION, RIDGE = range(3)


class Models(NamedTuple):
    """The state of one query. `start_models` and `take_step` write to it and to the query's `Fit`."""

    # One row for each feature.
    coefficients: Matrix
    # The noisy Gram matrix of the design, and its inverse with the ridge.
    gram: Matrix
    inverse: Matrix
    # For each feature of a logistic model, the diagonal of 4 times its latest information matrix.
    information: Matrix
    scalars: Matrix


def allocate_models(design: Design) -> tuple[Models, Fit]:
    (column_count, basis_size), feature_count = design.transform.shape, len(design.layout.feature_levels)
    models = Models(
        np.zeros((feature_count, column_count)),
        np.empty((column_count, column_count)),
        np.empty((column_count, column_count)),
        np.zeros((feature_count, column_count)),
        np.empty(3),
    )
    fit = Fit(
        np.zeros(((feature_count + 1) // 2, (basis_size + 1) // 2, 2, 2), np.int16),
        np.zeros(feature_count + 1, np.float32),
        np.zeros(((basis_size + feature_count + 1) // 2, 2, 2), np.int16),
        np.zeros(1, np.int32),
        np.zeros(2, np.float32),
        np.zeros(feature_count, np.float32),
    )
    return models, fit


@compile_kernel
def start_models(
    values: Sums,
    deviation: float,
    entries: Entries,
    layout: Layout,
    transform: Indices,
    is_linear: NDArray[np.bool_],
    models: Models,
    fit: Fit,
) -> bool:
    """Fit by least squares, which for a logistic model is the first Newton step from the intercept alone.

    Return whether the fit will converge slowly.
    """
    feature_count, column_count = models.coefficients.shape
    sums = spread_sums(values, deviation, entries, np.int64(1), column_count + feature_count)
    matrix, scratch = sums.matrices[0], np.empty((2, column_count))
    for row in range(column_count):
        for column in range(column_count):
            models.gram[row, column] = matrix[row, column]
    models.scalars[RECORD_COUNT], models.scalars[GRAM_DEVIATION] = sums.totals[0], sums.deviations[GRAM]
    models.scalars[RIDGE] = invert_gram(matrix, sums.deviations[GRAM], models.inverse)
    is_slow, level_counts = False, sums.totals[1:]
    for response in range(2):
        fields = layout.responses[response]
        fit.residual_ranges[response] = 1
        for feature in range(fields[START], fields[STOP]):
            coefficients, products = models.coefficients[feature], matrix[column_count + feature]
            if fields[FAMILY] == GAUSSIAN:
                mean = products[0] / (INTERCEPT_VALUE * sums.totals[0])
            else:
                level, level_range = layout.feature_levels[feature]
                own_counts = level_counts[: fields[LEVEL_COUNT]]
                mean = _sum_counts(own_counts[level : level + level_range + 1], sums.deviations[COUNTS])
                mean /= _sum_counts(own_counts, sums.deviations[COUNTS])
            for column in range(column_count):
                scratch[0, column] = products[column] - mean * matrix[0, column] / INTERCEPT_VALUE
            solve_ridge(models.inverse, models.scalars[RIDGE], scratch[0], coefficients, scratch[1])
            if fields[FAMILY] == GAUSSIAN:
                square_sum = products[column_count + feature] - sums.totals[0] * mean * mean
                fit.residual_ranges[response] = _choose_range(coefficients, scratch[0], square_sum, sums)
            elif fields[FAMILY] >= LOGIT:
                reference = 1 - mean if fields[FAMILY] == LOGIT else 1.0
                fit.odds[feature] = mean / reference
                scale = 1 / (mean * reference)
                if scale * _measure_step(coefficients, models) * abs(1 - 2 * mean) > _MAX_SKEWED_STEP:
                    _damp_nonlinear_terms(coefficients, scratch[0], is_linear, models)
                    is_slow = True
                is_slow |= _scale_step(coefficients, scale, models)
                mean = compute_logarithm(mean / reference)
            coefficients[0] += mean / INTERCEPT_VALUE
        level_counts = level_counts[fields[LEVEL_COUNT] :]
    _pack_coefficients(models.coefficients, layout, transform, fit)
    return is_slow


@compile_kernel
def take_step(
    values: Sums,
    deviation: float,
    entries: Entries,
    layout: Layout,
    transform: Indices,
    models: Models,
    fit: Fit,
) -> None:
    """Take a Newton step. For a linear model, that corrects the error that the ridge and the Gram matrix's
    noise left, and moves to a Huber fit."""
    feature_count, column_count = models.coefficients.shape
    matrix_count = 1 + np.int64(entries.indices[-1, 0])
    sums = spread_sums(values, deviation, entries, matrix_count, column_count + feature_count)
    scratch, inverse = np.empty((2, column_count)), np.empty((column_count, column_count))
    step, matrix_index = scratch[0], 0
    for response in range(2):
        fields = layout.responses[response]
        for feature in range(fields[START], fields[STOP]):
            scores = sums.matrices[0, column_count + feature]
            if fields[FAMILY] >= LOGIT:
                matrix_index += 1
                ridge = invert_gram(sums.matrices[matrix_index], sums.deviations[INFORMATION], inverse)
                for column in range(column_count):
                    models.information[feature, column] = sums.matrices[matrix_index, column, column]
                solve_ridge(inverse, ridge, scores, step, scratch[1])
                # The step of multiclass LogitBoost needs only the information's diagonal blocks.
                _scale_step(step, 4 - 4 / fields[LEVEL_COUNT] if fields[FAMILY] == SOFTMAX else 4.0, models)
            else:
                solve_ridge(models.inverse, models.scalars[RIDGE], scores, step, scratch[1])
            for column in range(column_count):
                models.coefficients[feature, column] += fit.residual_ranges[response] * step[column]
    _pack_coefficients(models.coefficients, layout, transform, fit)


@compile_shared_subroutine
def _sum_counts(counts: Matrix, deviation: float) -> float:
    total = 0.0
    for count in counts:
        total += max(count, deviation) + 1
    return total


@compile_shared_subroutine
def _choose_range(coefficients: Matrix, products: Matrix, square_sum: float, sums: NoisySums) -> float:
    """Return where to clip a continuous residual. `products` and `square_sum` are centered."""
    # The noise in the explained part must not make the range too narrow.
    noise = 2 * sums.deviations[RESPONSES] * math.sqrt(multiply_vectors(coefficients, coefficients))
    variance = max(square_sum - multiply_vectors(coefficients, products), noise) / sums.totals[0]
    deviation = min(max(MAX_SCORE * math.sqrt(variance), _MIN_RESIDUAL_DEVIATION), _MAX_RESIDUAL_DEVIATION)
    return RESIDUAL_CLIP * deviation / MAX_SCORE


@compile_shared_subroutine
def _measure_step(step: Matrix, models: Models) -> float:
    """Return the root mean square of the change in the linear predictor."""
    square_sum, record_count = 0.0, max(models.gram[0, 0] / INTERCEPT_VALUE**2, 1.0)
    for column in range(len(step)):
        square_sum += step[column] * multiply_vectors(step, models.gram[column])
    return math.sqrt(max(square_sum, 0.0) / record_count)


@compile_shared_subroutine
def _scale_step(step: Matrix, scale: float, models: Models) -> bool:
    """Multiply `step` by `scale`, or by less to stay within _MAX_PREDICTOR_STEP. Return whether by less."""
    excess = scale * _measure_step(step, models) / _MAX_PREDICTOR_STEP
    for column in range(len(step)):
        step[column] *= scale / max(excess, 1.0)
    return excess > 1


@compile_shared_subroutine
def _damp_nonlinear_terms(
    step: Matrix, products: Matrix, is_linear: NDArray[np.bool_], models: Models
) -> None:
    """Move the least-squares `step` towards the fit of the linear terms alone.

    For a rare outcome, least squares fit exp(predictor). Its curvature would give the riskiest records log
    odds that are far too high, and Newton's method lowers those by only 1 in each step.
    """
    size = len(step)
    gram, inverse, vectors = np.zeros((size, size)), np.empty((size, size)), np.zeros((3, size))
    for row in range(size):
        vectors[0, row] = products[row] * is_linear[row]
        for column in range(size):
            gram[row, column] = models.gram[row, column] * (is_linear[row] and is_linear[column])
    ridge = invert_gram(gram, models.scalars[GRAM_DEVIATION], inverse)
    solve_ridge(inverse, ridge, vectors[0], vectors[1], vectors[2])
    for column in range(size):
        step[column] = vectors[1, column] + _NONLINEAR_SHARE * (step[column] - vectors[1, column])


@compile_shared_subroutine
def _choose_unit(coefficients: Matrix) -> float:
    """Return the smallest unit in which each coefficient fits int16, and no combination overflows int32."""
    largest = total = 1e-20
    for value in coefficients:
        largest, total = max(largest, abs(value)), total + abs(value)
    return max(largest / (2**15 - 4), total * (MAX_MAGNITUDE + 1) / 2**31)


@compile_shared_subroutine
def _pack_coefficients(coefficients: Matrix, layout: Layout, transform: Indices, fit: Fit) -> None:
    """Write the coefficients of the tile's columns as int16."""
    feature_count, basis_size = len(coefficients), layout.basis_size
    values, shift = np.zeros((feature_count, basis_size + feature_count)), 20
    for feature in range(feature_count):
        response, own = int(feature >= layout.responses[1, START]), values[feature]
        for row in range(len(transform)):
            for column in range(basis_size):
                own[column] += coefficients[feature, row] * (1 / DESIGN_UNIT) * transform[row, column]
        if layout.responses[response, FAMILY] == GAUSSIAN:
            own[basis_size + feature] = -1 / FEATURE_UNIT
            for column in range(len(own)):
                own[column] *= -RESIDUAL_UNIT / np.float64(fit.residual_ranges[response])
            while shift > 0 and _choose_unit(own) * (1 << shift) > 1:
                shift -= 1
        else:
            fit.coefficient_units[feature] = unit = _choose_unit(own)
            for column in range(basis_size):
                fit.coefficients[feature // 2, column // 2, feature % 2, column % 2] = np.rint(
                    own[column] / unit
                )
    fit.residual_shift[0] = shift
    for response in range(2):
        own = values[layout.responses[response, START]]
        # Shifting rounds down, which half a unit on the constant column makes up for.
        own[basis_size - 1] += 0.5 / INDICATOR_UNIT
        for column in range(len(own) if layout.responses[response, FAMILY] == GAUSSIAN else 0):
            value = min(max(own[column] * (1 << shift), -(2**15) + 1), 2**15 - 1)
            fit.residual_coefficients[column // 2, response, column % 2] = np.rint(value)
