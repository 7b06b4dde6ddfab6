"""One cohort's row-level answer as partial correlations, which are aligned across cohorts."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.encoding import Arrays

Matrix = NDArray[np.float64]

# A variance or a count is used only if it is this many deviations of its noise above zero.
_NOISE_MARGIN = 4.0
# A feature is constant given the conditioners, or collinear with earlier ones, below these variances.
_MIN_VARIANCE = 1e-5
_MIN_RELATIVE_VARIANCE = 1e-3


class Correlations(NamedTuple):
    """Correlations between uncorrelated features of x (rows) and of y (columns)."""

    effects: Matrix
    # 0 for a cell that the cohort cannot estimate.
    sampling_variances: Matrix
    noise_variances: Matrix
    # The bias that the regression's ridge and finite splines may leave.
    misfits: Matrix
    record_count: float


def compute_whitener(covariance: Matrix, noise_deviation: float) -> Matrix:
    """Return rows of weights that give uncorrelated features of variance 1, by Gram-Schmidt in order.

    The row of a feature without usable variance is zero.
    """
    whitener = np.zeros_like(covariance)
    for feature in range(len(covariance)):
        weights = -np.einsum("ij,j,ik->k", whitener, covariance[feature], whitener)
        weights[feature] += 1
        variance = np.einsum("i,ij,j", weights, covariance, weights)
        floor = max(_MIN_VARIANCE, _MIN_RELATIVE_VARIANCE * covariance[feature, feature])
        if variance > floor + _NOISE_MARGIN * noise_deviation * np.einsum("i,i", weights, weights):
            whitener[feature] = weights / math.sqrt(variance)
    return whitener


def _transform(x_weights: Matrix, cells: Matrix, y_weights: Matrix) -> Matrix:
    return np.einsum("aj,bj->ab", np.einsum("ai,ij->aj", x_weights, cells), y_weights)


def compute_regression_correlations(answer: Arrays) -> Correlations:
    record_count, covariance = max(float(answer["record_count"][0]), 1.0), answer["covariance"]
    x_count = len(answer["product_deviations"])
    x, y = slice(x_count), slice(x_count, None)
    x_weights = compute_whitener(covariance[x, x], answer["variance_deviations"][0])
    y_weights = compute_whitener(covariance[y, y], answer["variance_deviations"][1])
    # Residual variances that rise and fall together, as for two rare conditions with the same risk
    # factors, inflate the variance of the residuals' product.
    fourth_moment, fourth_deviation = answer["fourth_moment"]
    variance_product = np.trace(covariance[x, x]) * np.trace(covariance[y, y])
    inflation = (fourth_moment - 2 * fourth_deviation) / variance_product if variance_product > 0 else 1.0
    return Correlations(
        _transform(x_weights, covariance[x, y], y_weights),
        np.outer(x_weights.any(axis=1), y_weights.any(axis=1)) * (max(inflation, 1.0) / record_count),
        _transform(x_weights**2, answer["product_deviations"] ** 2, y_weights**2),
        _transform(x_weights, answer["product_misfits"], y_weights),
        record_count,
    )


def get_strata(answer: Arrays) -> tuple[Matrix, float]:
    """Return a table answer's counts with the axes (stratum, x, y), and the deviation of their noise.

    A stratum whose total is within the noise has zeros.
    """
    counts, deviation = answer["counts"], float(answer["noise_deviation"][0])
    x_count, y_count = counts.shape[:2]
    strata = counts.reshape(x_count, y_count, -1).transpose(2, 0, 1).astype(np.float64)
    is_usable = strata.sum(axis=(1, 2)) > max(_NOISE_MARGIN * deviation * math.sqrt(x_count * y_count), 1.0)
    return strata * is_usable[:, None, None], deviation


def _compute_pooled_scores(margins: Matrix, deviation: float) -> Matrix:
    """Return scores (stratum, feature, level): centered in each stratum, and whitened over all strata."""
    totals = margins.sum(axis=1)
    record_count = max(totals.sum(), 1.0)
    centered = np.eye(margins.shape[1]) - (margins / np.maximum(totals, 1)[:, None])[:, :, None]
    covariance = np.einsum("sil,sjl->ij", centered * margins[:, None, :], centered) / record_count
    whitener = compute_whitener(covariance, deviation * math.sqrt(np.count_nonzero(totals)) / record_count)
    return np.einsum("ai,sil->sal", whitener[:-1], centered) * (totals > 0)[:, None, None]


def _compute_stratum_scores(margins: Matrix, deviation: float) -> Matrix:
    """Return scores (stratum, feature, level) that contrast each level with the later ones in a stratum."""
    level_count = margins.shape[1]
    own, later = margins[:, :-1], np.cumsum(margins[:, :0:-1], axis=1)[:, ::-1]
    later_floor = _NOISE_MARGIN * deviation * np.sqrt(np.arange(level_count - 1, 0, -1))
    is_usable = (own > max(_NOISE_MARGIN * deviation, 5)) & (later > np.maximum(later_floor, 5))
    own, later = np.where(is_usable, own, 1), np.where(is_usable, later, 1)
    is_own, is_later = np.eye(level_count)[:-1], np.triu(np.ones((level_count, level_count)), 1)[:-1]
    scale = is_usable * np.sqrt(margins.sum(axis=1)[:, None] / (1 / own + 1 / later))
    return (is_own / own[:, :, None] - is_later / later[:, :, None]) * scale[:, :, None]


def compute_table_correlations(answer: Arrays, *, is_pooled: bool) -> Correlations:
    """Return the correlations averaged over the strata, or else one set for each stratum.

    Without noise, `record_count` times the sum of their squares is about the generalized
    Cochran-Mantel-Haenszel statistic in the first case, and is Pearson's chi-square in the second.
    """
    strata, deviation = get_strata(answer)
    x_margins, y_margins, totals = strata.sum(axis=2), strata.sum(axis=1), strata.sum(axis=(1, 2))
    record_count, totals = max(float(totals.sum()), 1.0), np.maximum(totals, 1)[:, None, None]
    compute_scores = _compute_pooled_scores if is_pooled else _compute_stratum_scores
    x_scores = compute_scores(x_margins, deviation * math.sqrt(strata.shape[2]))
    y_scores = compute_scores(y_margins, deviation * math.sqrt(strata.shape[1]))
    sums = np.einsum("saj,sbj->sab", np.einsum("sai,sij->saj", x_scores, strata), y_scores)
    x_squares = np.einsum("sai,si->sa", x_scores**2, np.maximum(x_margins, 0))
    y_squares = np.einsum("sbj,sj->sb", y_scores**2, np.maximum(y_margins, 0))
    sampling = np.einsum("sa,sb->sab", x_squares, y_squares) / totals
    noise = np.einsum("sa,sb->sab", (x_scores**2).sum(axis=2), (y_scores**2).sum(axis=2)) * deviation**2
    if is_pooled:
        sums, sampling, noise = sums.sum(axis=0), sampling.sum(axis=0), noise.sum(axis=0)
    squared_scale = 1 / (record_count * (record_count if is_pooled else totals))
    return Correlations(
        sums * np.sqrt(squared_scale),
        sampling * squared_scale,
        noise * squared_scale,
        np.zeros_like(sums),
        record_count,
    )
