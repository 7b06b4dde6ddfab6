"""The covariance of an exposure and a binary outcome as a function of their log odds ratio.

Both marginal distributions are fixed, so the function increases between two finite limits. The last axis of
a log odds ratio is the cohort.
"""

from typing import NamedTuple

import numpy as np

from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.scales import NumericScale
from fedcausal.effects.score_intervals import find_roots

# The magnitudes that count as infinite: for a table, and per standard deviation of a numeric exposure.
MAX_LOG_ODDS_RATIO, MAX_STANDARDIZED_SLOPE = 25.0, 15.0
# The signs with which a covariance enters the cells of a 2 x 2 table.
_CELL_SIGNS = np.array([[1.0, -1.0], [-1.0, 1.0]])
_MIN_SHARE = 1e-18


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
    relative_odds = np.exp(scores)

    def split_weights(intercepts: Array) -> tuple[Array, Array, Array]:
        """Return each point's weight times its risk, times 1 - risk, and times both."""
        odds = np.exp(intercepts)[..., None] * relative_odds
        complements = 1 / (1 + odds)
        controls = weights * complements
        cases = controls * odds
        return cases, controls, cases * complements

    def compute_intercept_steps(intercepts: Array) -> tuple[Array, float]:
        cases, controls, curvature = (part.sum(axis=-1) for part in split_weights(intercepts))
        return (log_odds - np.log(cases / controls)) * cases * controls / curvature, 1e-7

    starts = log_odds + np.zeros_like(slopes)
    cases, _, curvatures = split_weights(
        find_roots(compute_intercept_steps, starts, np.abs(scores).max(axis=-1))
    )
    centers = (curvatures * points).sum(axis=-1) / curvatures.sum(axis=-1)
    information = (curvatures * (points - centers[..., None]) ** 2).sum(axis=-1) + _MIN_SHARE
    return Prediction(
        observed - totals * deviations * (cases * points).sum(axis=-1),
        totals * deviations**2 * information,
        np.stack([np.zeros_like(centers), deviations * centers], axis=-1),
    )
