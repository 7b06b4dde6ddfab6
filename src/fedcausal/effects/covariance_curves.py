"""The covariance of an exposure and a binary outcome as a function of their log odds ratio.

Both marginal distributions are fixed, so the function increases between two finite limits. The last axis of
a log odds ratio is the cohort.
"""

import math
from typing import NamedTuple

import numpy as np

from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.scales import NumericScale
from fedcausal.numerics.compilation import compile_kernel

# The magnitudes that count as infinite: for a table, and per standard deviation of a numeric exposure.
MAX_LOG_ODDS_RATIO, MAX_STANDARDIZED_SLOPE = 25.0, 15.0
# The signs with which a covariance enters the cells of a 2 x 2 table.
_CELL_SIGNS = np.array([[1.0, -1.0], [-1.0, 1.0]])
_MIN_SHARE = 1e-18
_INTERCEPT_TOLERANCE, _MAX_ITERATION_COUNT = 1e-7, 60


class Prediction(NamedTuple):
    # The observed covariance less the predicted one.
    residuals: Array
    # The derivative of the predicted covariance by the log odds ratio.
    derivatives: Array
    # Its derivatives by the shares of the exposure's and the outcome's level, in a further last axis.
    share_sensitivities: Array


def predict_table_covariances(cells: Array, log_odds_ratios: Array) -> Prediction:
    """`cells` are the observed shares of the records, by cohort, exposure and outcome."""
    exposed, cases, total = cells[:, 1].sum(axis=1), cells[:, :, 1].sum(axis=1), cells.sum(axis=(1, 2))
    # Solve for the smaller cell s of the diagonal that the odds ratio empties, which rounding cannot cancel:
    # s (s + gap) = ratio (first - s) (second - s).
    is_positive, ratios = log_odds_ratios > 0, np.exp(-np.abs(log_odds_ratios))
    rows = np.where(is_positive, total - exposed, exposed)
    gaps = total - rows - cases
    first, second = rows + np.minimum(gaps, 0), cases + np.minimum(gaps, 0)
    linear, constant = np.abs(gaps) + ratios * (first + second), ratios * first * second
    smallest = 2 * constant / (linear + np.sqrt(linear**2 + 4 * (1 - ratios) * constant) + _MIN_SHARE)
    row_cases = smallest - np.minimum(gaps, 0)
    residuals = cells[:, 1, 1] - np.where(is_positive, cases - row_cases, row_cases)
    inverses = 1 / np.maximum(cells - residuals[..., None, None] * _CELL_SIGNS, _MIN_SHARE)
    derivatives = 1 / inverses.sum(axis=(-2, -1))
    by_exposed = derivatives * (inverses[..., 0, 0] + inverses[..., 1, 0]) - cases / total
    by_cases = derivatives * (inverses[..., 0, 0] + inverses[..., 0, 1]) - exposed / total
    return Prediction(residuals, derivatives, np.stack([by_exposed, by_cases], axis=-1))


def predict_logistic_covariances(
    scale: NumericScale, outcome_shares: Array, deviations: Array, observed: Array, slopes: Array
) -> Prediction:
    """`outcome_shares` are by cohort and level. `deviations` are those of the exposure."""
    points, weights, totals = scale.points, scale.weights, outcome_shares.sum(axis=1)
    log_odds = np.log(outcome_shares[:, 1] / outcome_shares[:, 0])
    scores = ((slopes * deviations)[..., None] * points).clip(-150, 150)
    shape, point_count = scores.shape[:-1], scores.shape[-1]
    radii = (
        np.ascontiguousarray(np.abs(slopes * deviations) * np.abs(points).max(axis=1)).clip(max=150).ravel()
    )
    relative_odds = np.ascontiguousarray(np.exp(scores)).reshape(-1, point_count)
    arrays = map(np.ascontiguousarray, (points, weights, log_odds))
    case_sums, centers, information = _fit_intercepts(*arrays, relative_odds, radii).reshape(3, *shape)
    return Prediction(
        observed - totals * deviations * case_sums,
        totals * deviations**2 * (information + _MIN_SHARE),
        np.stack([np.zeros_like(centers), deviations * centers], axis=-1),
    )


@compile_kernel
def _fit_intercepts(
    points: Array, weights: Array, log_odds: Array, relative_odds: Array, radii: Array
) -> Array:
    """For each row of `relative_odds`, find the intercept at which its cohort has the observed `log_odds`.

    The rows cycle through the cohorts. The search is that of `score_intervals.find_roots`. Return the sum of
    the points over the cases, and their mean and sum of squared deviations, weighted by the information.
    """
    results, curvatures = np.empty((3, len(radii))), np.empty(points.shape[1])
    for row in range(len(radii)):
        cohort = row % len(log_odds)
        intercept, last_length = log_odds[cohort], math.inf
        lower, upper = intercept - radii[row], intercept + radii[row]
        for _ in range(_MAX_ITERATION_COUNT):
            base_odds = math.exp(intercept)
            cases = controls = curvature = case_sum = curvature_sum = 0.0
            for index in range(len(curvatures)):
                odds = base_odds * relative_odds[row, index]
                complement = 1 / (1 + odds)
                control = weights[cohort, index] * complement
                case = control * odds
                curvatures[index] = case * complement
                cases, controls, curvature = cases + case, controls + control, curvature + curvatures[index]
                case_sum += case * points[cohort, index]
                curvature_sum += curvatures[index] * points[cohort, index]
            step = (log_odds[cohort] - np.log(cases / controls)) * cases * controls / curvature
            if np.minimum(abs(step), upper - lower) <= _INTERCEPT_TOLERANCE:
                break
            lower, upper = (intercept, upper) if step > 0 else (lower, intercept)
            is_newton = abs(step) < 0.75 * min(upper - lower, last_length)
            intercept = intercept + step if is_newton else (lower + upper) / 2
            last_length = abs(step) if is_newton else math.inf
        center, information = curvature_sum / curvature, 0.0
        for index in range(len(curvatures)):
            information += curvatures[index] * (points[cohort, index] - center) ** 2
        results[0, row], results[1, row], results[2, row] = case_sum, center, information
    return results
