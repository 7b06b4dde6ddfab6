"""The cohorts' row-level answers as partial correlations. The first axis of every array is the cohort."""

import math
from collections.abc import Sequence
from string import ascii_uppercase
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
    record_counts: Matrix


def stack_answers(answers: Sequence[Arrays], name: str) -> Matrix:
    return np.array([answer[name] for answer in answers], np.float64)


def compute_whiteners(covariances: Matrix, noise_deviations: Matrix) -> Matrix:
    """Return rows of weights that give uncorrelated features of variance 1, by Gram-Schmidt in order.

    The row of a feature without usable variance is zero.
    """
    whiteners = np.zeros_like(covariances)
    floors = np.maximum(_MIN_VARIANCE, _MIN_RELATIVE_VARIANCE * covariances.diagonal(axis1=1, axis2=2))
    for feature in range(covariances.shape[1]):
        weights = -np.einsum(
            "ci,cik->ck", np.einsum("cij,cj->ci", whiteners, covariances[:, feature]), whiteners
        )
        weights[:, feature] += 1
        variances = np.einsum("ci,cij,cj->c", weights, covariances, weights)
        noise = _NOISE_MARGIN * noise_deviations * np.einsum("ci,ci->c", weights, weights)
        variances[variances <= floors[:, feature] + noise] = np.inf
        whiteners[:, feature] = weights / np.sqrt(variances)[:, None]
    return whiteners


def _transform(x_weights: Matrix, cells: Matrix, y_weights: Matrix) -> Matrix:
    return np.einsum("...aj,...bj->...ab", np.einsum("...ai,...ij->...aj", x_weights, cells), y_weights)


def compute_regression_correlations(answers: Sequence[Arrays]) -> Correlations:
    record_counts = np.maximum(stack_answers(answers, "record_count")[:, 0], 1.0)
    covariances, deviations = (
        stack_answers(answers, "covariance"),
        stack_answers(answers, "variance_deviations"),
    )
    x_count = len(answers[0]["product_deviations"])
    x, y = slice(x_count), slice(x_count, None)
    x_weights = compute_whiteners(covariances[:, x, x], deviations[:, 0])
    y_weights = compute_whiteners(covariances[:, y, y], deviations[:, 1])
    # Residual variances that rise and fall together, as for two rare conditions with the same risk
    # factors, inflate the variance of the residuals' product.
    # For rare outcomes the fourth moment counts the joint cases, so a weight from it would bias the effect.
    name = "variance_product" if len(answers[0]["variance_product"]) else "fourth_moment"
    fourth_moments, fourth_deviations = stack_answers(answers, name).T
    products = np.einsum("cii->c", covariances[:, x, x]) * np.einsum("cii->c", covariances[:, y, y])
    inflations = np.maximum(
        (fourth_moments - 2 * fourth_deviations) / np.where(products > 0, products, np.inf), 1
    )
    is_present = x_weights[:, :, None].any(axis=3) & y_weights[:, None].any(axis=3)
    misfits = stack_answers(answers, "ridge_misfits") + stack_answers(answers, "spline_misfits")
    return Correlations(
        _transform(x_weights, covariances[:, x, y], y_weights),
        is_present * (inflations / record_counts)[:, None, None],
        _transform(x_weights**2, stack_answers(answers, "product_deviations") ** 2, y_weights**2),
        _transform(x_weights, misfits, y_weights),
        record_counts,
    )


def get_strata(counts: Matrix, deviations: Matrix, axes: Sequence[int]) -> tuple[Matrix, Matrix]:
    """Return tables with the axes (cohort, x, y, stratum), and the deviations of their noise.

    `axes` selects x, y and the conditioners among those of `counts`. Summing over the others is exact,
    because counts are integers. A stratum whose total is within the noise has zeros.
    """
    letters = ascii_uppercase[: counts.ndim - 1]
    margins = np.einsum(f"c{letters}->c{''.join(letters[axis] for axis in axes)}", counts)
    strata = np.ascontiguousarray(margins).reshape(*margins.shape[:3], -1)
    deviations = deviations * math.sqrt(counts.size // strata.size)
    limits = np.maximum(_NOISE_MARGIN * deviations * math.sqrt(strata.shape[1] * strata.shape[2]), 1.0)
    return strata * (np.einsum("cijs->cs", strata) > limits[:, None])[:, None, None], deviations


def _compute_pooled_scores(margins: Matrix, totals: Matrix, deviations: Matrix) -> Matrix:
    """Return scores (cohort, feature, level, stratum), centered in each stratum and whitened over all."""
    record_counts, shares = np.maximum(totals.sum(axis=1), 1.0), margins / np.maximum(totals, 1)[:, None]
    covariances = np.eye(margins.shape[1]) * margins.sum(axis=2)[:, None] - np.einsum(
        "cis,cjs->cij", shares, margins
    )
    noise_deviations = deviations * np.sqrt((totals > 0).sum(axis=1)) / record_counts
    whiteners = compute_whiteners(covariances / record_counts[:, None, None], noise_deviations)[:, :-1]
    means = np.einsum("cai,cis->cas", whiteners, shares)
    return (whiteners[..., None] - means[:, :, None]) * (totals > 0)[:, None, None]


def _compute_stratum_scores(margins: Matrix, totals: Matrix, deviations: Matrix) -> Matrix:
    """Return scores (cohort, feature, level, stratum) that contrast each level with the later ones."""
    level_count, limits = margins.shape[1], _NOISE_MARGIN * deviations[:, None, None]
    own, later = margins[:, :-1], np.cumsum(margins[:, :0:-1], axis=1)[:, ::-1]
    later_limits = limits * np.sqrt(np.arange(level_count - 1, 0, -1))[:, None]
    is_usable = (own > np.maximum(limits, 5)) & (later > np.maximum(later_limits, 5))
    own, later = 1 / np.where(is_usable, own, 1), 1 / np.where(is_usable, later, 1)
    scales = is_usable * np.sqrt(totals[:, None] / (own + later))
    offsets = (np.arange(level_count) - np.arange(level_count - 1)[:, None])[:, :, None]
    return (offsets == 0) * (own * scales)[:, :, None] - (offsets > 0) * (later * scales)[:, :, None]


def compute_table_correlations(strata: Matrix, deviations: Matrix, *, is_pooled: bool) -> Correlations:
    """Return the correlations averaged over the strata of `get_strata`, or else one set for each stratum.

    Without noise, a record count times the sum of their squares is about the generalized
    Cochran-Mantel-Haenszel statistic in the first case, and is Pearson's chi-square in the second.
    """
    x_margins, y_margins = np.einsum("cijs->cis", strata), np.einsum("cijs->cjs", strata)
    totals = np.einsum("cis->cs", x_margins)
    compute_scores = _compute_pooled_scores if is_pooled else _compute_stratum_scores
    x_scores = compute_scores(x_margins, totals, deviations * math.sqrt(strata.shape[2]))
    y_scores = compute_scores(y_margins, totals, deviations * math.sqrt(strata.shape[1]))
    record_counts, totals = np.maximum(totals.sum(axis=1), 1.0), np.maximum(totals, 1)
    cells = "cab" if is_pooled else "csab"
    sums = np.einsum(f"cajs,cbjs->{cells}", np.einsum("cais,cijs->cajs", x_scores, strata), y_scores)
    x_squares, y_squares = x_scores**2, y_scores**2
    x_sums = np.einsum("cais,cis->cas", x_squares, np.maximum(x_margins, 0) / totals[:, None])
    y_sums = np.einsum("cbjs,cjs->cbs", y_squares, np.maximum(y_margins, 0))
    sampling = np.einsum(f"cas,cbs->{cells}", x_sums, y_sums)
    x_norms = np.einsum("cais->cas", x_squares) * (deviations**2)[:, None, None]
    noise = np.einsum(f"cas,cbs->{cells}", x_norms, np.einsum("cbjs->cbs", y_squares))
    squared_scales = (1 / (record_counts**2 if is_pooled else record_counts[:, None] * totals))[
        ..., None, None
    ]
    return Correlations(
        sums * np.sqrt(squared_scales),
        sampling * squared_scales,
        noise * squared_scales,
        np.zeros_like(sums),
        record_counts,
    )
