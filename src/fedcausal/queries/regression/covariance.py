"""Turns the noisy sums of a regression's last pass into the arrays of its answer."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_kernel, compile_shared_subroutine
from fedcausal.numerics.products import Sums
from fedcausal.queries.regression.design import Design
from fedcausal.queries.regression.linear_algebra import (
    Matrix,
    compute_solver_trace,
    multiply_vectors,
    solve_ridge,
)
from fedcausal.queries.regression.models import GRAM_DEVIATION, RECORD_COUNT, RIDGE, Models
from fedcausal.queries.regression.releases import (
    FINAL_SCORES,
    FOURTH_MOMENT,
    PRODUCTS,
    VARIANCE_PRODUCT,
    X_VARIANCES,
    Entries,
    list_residual_features,
    spread_sums,
)
from fedcausal.queries.regression.residuals import GAUSSIAN, LOGIT, Fit
from fedcausal.queries.regression.tiles import FAMILY, LEVEL_COUNT, Indices
from fedcausal.queries.row_level.answer import PROBABILITY_BIN_COUNT
from fedcausal.queries.row_level.encoding import MAX_SCORE

# Measured on a step function with its step at a knot, where the ratio is largest.
_SPLINE_MISFIT_RATIO = 0.45
_DETAIL_SHRINKAGE = 2.0
# Of the Gram matrix for each record: in the directions that carry most of a fit, and in those of products.
_MAIN_EIGENVALUE, _PRODUCT_EIGENVALUE = 0.2, 0.05


class AnswerPlan(NamedTuple):
    # For each residual feature of x, then of y: its row in the matrix of the product pass.
    feature_rows: Indices
    x_count: int
    # The first design column that is a product.
    product_start: int
    # As in `Layout` and `Design`.
    responses: Indices
    detail_columns: Indices
    detail_weights: Matrix


class RegressionAnswer(NamedTuple):
    """The arrays that `queries.row_level.answer` describes."""

    record_count: Matrix
    covariance: Matrix
    product_deviations: Matrix
    ridge_misfits: Matrix
    spline_misfits: Matrix
    variance_deviations: Matrix
    fourth_moment: Matrix
    residual_units: Matrix
    variance_product: Matrix
    reference_odds: Matrix
    probability_counts: Matrix


def plan_answer(design: Design) -> AnswerPlan:
    x, y = list_residual_features(design, 0), list_residual_features(design, 1)
    return AnswerPlan(
        np.array(x + y),
        len(x),
        len(design.transform) - len(design.layout.product_factors),
        design.layout.responses,
        design.detail_columns,
        design.detail_weights,
    )


@compile_kernel
def build_answer(
    values: Sums,
    deviation: float,
    entries: Entries,
    plan: AnswerPlan,
    models: Models,
    fit: Fit,
    is_released: NDArray[np.bool_],
) -> RegressionAnswer:
    """A residual feature that is not `is_released` has zeros."""
    (feature_count, column_count), rows, x_count = models.coefficients.shape, plan.feature_rows, plan.x_count
    sums = spread_sums(values, deviation, entries, np.int64(1), column_count + feature_count + 2)
    matrix, count = sums.matrices[0], len(rows)
    record_count, ridge = models.scalars[RECORD_COUNT], models.scalars[RIDGE]
    is_binary_pair = plan.responses[0, LEVEL_COUNT] == 2 and plan.responses[1, LEVEL_COUNT] == 2
    bin_count = PROBABILITY_BIN_COUNT * is_binary_pair
    answer = RegressionAnswer(
        np.zeros(1),
        np.zeros((count, count)),
        np.zeros((x_count, count - x_count)),
        np.zeros((x_count, count - x_count)),
        np.zeros((x_count, count - x_count)),
        np.zeros(2),
        np.zeros(2),
        np.zeros(2),
        np.zeros(2 * is_binary_pair),
        np.zeros(2 * is_binary_pair),
        np.zeros((bin_count, bin_count)),
    )

    # Remove what the design still explains of the residuals. The noise in the scores of x is
    # independent of that in the scores of y, so it adds no bias to their product. It does to a square.
    explained_noise = sums.deviations[FINAL_SCORES] ** 2 * compute_solver_trace(models.inverse, ridge)
    slopes, corrections = np.zeros((count, column_count)), np.zeros((count, column_count))
    details, norms = np.zeros((count, len(plan.detail_columns))), np.zeros(count)
    for feature in range(count):
        solve_ridge(models.inverse, ridge, matrix[rows[feature]], slopes[feature], corrections[feature])
        norms[feature] = multiply_vectors(slopes[feature], slopes[feature])
        for other in range(count):
            if is_released[feature] and is_released[other]:
                explained = multiply_vectors(slopes[feature], matrix[rows[other]])
                explained -= explained_noise * (other == feature)
                answer.covariance[feature, other] = (
                    matrix[rows[feature], rows[other]] - explained
                ) / record_count
        _measure_details(plan, models, fit, feature, answer.covariance[feature, feature], details[feature])

    for x in range(x_count):
        for y in range(x_count, count):
            if not (is_released[x] and is_released[y]):
                continue
            variance = sums.deviations[PRODUCTS] ** 2 + sums.deviations[FINAL_SCORES] ** 2 * (
                norms[x] + norms[y]
            )
            variance += models.scalars[GRAM_DEVIATION] ** 2 * (norms[x] * norms[y])
            answer.product_deviations[x, y - x_count] = math.sqrt(variance) / record_count
            # The ridge leaves out the later terms of a series, of which this is the second. The series
            # converges more slowly as the ridge grows relative to the Gram matrix.
            misfit = 0.0
            for column in range(column_count):
                eigenvalue = _MAIN_EIGENVALUE if column < plan.product_start else _PRODUCT_EIGENVALUE
                misfit += (
                    corrections[x, column]
                    * matrix[rows[y], column]
                    * (1 + ridge / (eigenvalue * record_count))
                )
            answer.ridge_misfits[x, y - x_count] = misfit / record_count
            # Effects too sharp for the splines, such as a threshold that x and y share, leave a product
            # in proportion to the finest detail that both splines did fit. The ridge shrinks that detail.
            misfit = _SPLINE_MISFIT_RATIO * multiply_vectors(details[x], details[y])
            misfit *= 1 + _DETAIL_SHRINKAGE * ridge / record_count
            answer.spline_misfits[x, y - x_count] = misfit / record_count

    answer.record_count[0] = record_count
    answer.fourth_moment[0] = sums.totals[0] / record_count
    answer.fourth_moment[1] = sums.deviations[FOURTH_MOMENT] / record_count
    if is_binary_pair:
        answer.variance_product[0] = sums.totals[1] / (16 * record_count)
        answer.variance_product[1] = sums.deviations[VARIANCE_PRODUCT] / (16 * record_count)
    for response in range(2):
        answer.variance_deviations[response] = sums.deviations[X_VARIANCES + response] / record_count
        is_continuous = plan.responses[response, FAMILY] == GAUSSIAN
        answer.residual_units[response] = fit.residual_ranges[response] * (MAX_SCORE if is_continuous else 1)
        if is_binary_pair:
            answer.reference_odds[response] = fit.odds[response]
    for index in range(bin_count * bin_count):
        answer.probability_counts[index // bin_count, index % bin_count] = sums.totals[2 + index]
    return answer


@compile_shared_subroutine
def _measure_details(
    plan: AnswerPlan, models: Models, fit: Fit, residual_feature: int, variance: float, details: Matrix
) -> None:
    """Write the finest detail of the feature's fitted splines, as the root of its sum of squares."""
    feature_count, column_count = models.coefficients.shape
    feature, response = (
        plan.feature_rows[residual_feature] - column_count,
        int(residual_feature >= plan.x_count),
    )
    # The magnitude of a residual has no spline.
    if feature >= feature_count:
        return
    is_logistic, ridge = plan.responses[response, FAMILY] >= LOGIT, models.scalars[RIDGE]
    for index, column in enumerate(plan.detail_columns):
        square, scale = max(models.gram[column, column], 0.0), 1.0 / fit.residual_ranges[response]
        if is_logistic:
            # The slope of the inverse logit is p (1 - p): under this hat, or overall where noise hides that.
            scale = (models.information[feature, column] / 4 + ridge * variance) / (square + ridge)
            scale = min(max(scale, 0.0), 0.25)
        detail = multiply_vectors(plan.detail_weights[index], models.coefficients[feature])
        details[index] = scale * detail * math.sqrt(square)
