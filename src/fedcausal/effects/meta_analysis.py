"""Combines estimates: fixed effects over a site's cohorts, and random effects over sites."""

import math
from functools import cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

NORMAL_QUANTILE = 1.959964
_MIN_PREDICTION_SITE_COUNT = 3
_MAX_ITERATION_COUNT = 100

Array = NDArray[np.float64]


class Estimates(NamedTuple):
    """One element for each cohort or site. A cohort without an estimate has an infinite variance."""

    values: Array
    # Of sampling error and privacy noise.
    variances: Array
    # The allowance for the estimator's approximations. Sites share that error, so it does not average out.
    biases: Array

    def compute_margins(self, quantile: float = NORMAL_QUANTILE) -> Array:
        return np.hypot(quantile * np.sqrt(self.variances), self.biases)


class Combination(NamedTuple):
    mean: float
    # Half the width of the 95% confidence interval, and of the 95% prediction interval.
    margin: float
    prediction_margin: float | None


class Intervals(NamedTuple):
    """An interval is an estimate, a lower bound and an upper bound."""

    # The sites that have an estimate, and one row for each.
    site_indices: NDArray[np.intp]
    sites: Array
    combined: Array
    prediction: Array | None


def compute_wald_intervals(
    cohorts: Estimates, site_indices: NDArray[np.intp], predicted_variances: Array | None = None
) -> Intervals:
    """Combine estimates that are nearly normal. At least one cohort must have a finite variance.

    The weights come from `predicted_variances`, if given. Wrong ones cost only width.
    """
    sites, estimates = pool_cohorts(cohorts, site_indices, predicted_variances)
    if predicted_variances is not None:
        predicted = np.where(np.isfinite(cohorts.variances), predicted_variances, np.inf)
        predicted_variances = pool_cohorts(cohorts._replace(variances=predicted), site_indices)[1].variances
    mean, margin, prediction_margin = combine_sites(estimates, predicted_variances=predicted_variances)
    signs = np.array([0.0, -1.0, 1.0])
    return Intervals(
        sites,
        estimates.values[:, None] + np.outer(estimates.compute_margins(), signs),
        mean + margin * signs,
        None if prediction_margin is None else mean + prediction_margin * signs,
    )


def pool_cohorts(
    cohorts: Estimates, site_indices: NDArray[np.intp], predicted_variances: Array | None = None
) -> tuple[NDArray[np.intp], Estimates]:
    """Return the sites that have an estimate, and the inverse-variance mean of each one's cohorts.

    The cohort is the last axis of `cohorts`.
    """
    is_usable = np.isfinite(cohorts.variances).reshape(-1, len(site_indices)).all(axis=0)
    rows = np.flatnonzero(is_usable)
    rows = rows[np.argsort(site_indices[rows], kind="stable")]
    starts = np.flatnonzero(np.diff(site_indices[rows], prepend=-1))
    sites, (values, variances, biases) = site_indices[rows[starts]], (column[..., rows] for column in cohorts)
    if len(sites) == len(rows):
        return sites, Estimates(values, variances, biases)
    weights = 1 / (variances if predicted_variances is None else predicted_variances[rows])
    totals, *sums = (
        np.add.reduceat(weights * column, starts, axis=-1)
        for column in (1, values, weights * variances, biases)
    )
    return sites, Estimates(sums[0] / totals, sums[1] / totals**2, sums[2] / totals)


def combine_sites(
    sites: Estimates, between_variance: float | None = None, predicted_variances: Array | None = None
) -> Combination:
    """Paule-Mandel weights with the Hartung-Knapp interval, never narrower than the normal one."""
    values, variances, biases = sites
    count = len(values)
    if between_variance is None:
        between_variance = estimate_between_variance(values, variances)
    weights = 1 / ((variances if predicted_variances is None else predicted_variances) + between_variance)
    weights, totals = weights / weights.sum(), variances + between_variance
    mean, bias, variance = (
        float(weights @ values),
        float(weights @ biases),
        float(weights @ (weights * totals)),
    )
    margin = NORMAL_QUANTILE * math.sqrt(variance)
    if count > 1:
        dispersion = min(np.sum((values - mean) ** 2 / totals) / (count - 1), 1.0)
        margin = max(margin, compute_t_quantile(count - 1) * math.sqrt(variance * dispersion))
    if count < _MIN_PREDICTION_SITE_COUNT:
        return Combination(mean, math.hypot(margin, bias), None)
    prediction_margin = max(margin, compute_t_quantile(count - 2) * math.sqrt(between_variance + variance))
    return Combination(mean, math.hypot(margin, bias), math.hypot(prediction_margin, bias))


def estimate_between_variance(values: Array, variances: Array, limit: float = math.inf) -> Any:
    """Return the variance between sites at which Cochran's Q equals its degrees of freedom, or `limit`.

    The site is the last axis. A site with an infinite variance is absent, and one site must be present.
    """
    degrees = np.isfinite(variances).sum(axis=-1) - 1.0
    between_variances, is_open = np.zeros(degrees.shape), degrees > 0
    for _ in range(_MAX_ITERATION_COUNT if limit > 0 else 0):
        weights = 1 / (variances + between_variances[..., None])
        means = np.vecdot(weights, values) / weights.sum(axis=-1)
        terms = weights * (values - means[..., None]) ** 2
        statistics = terms.sum(axis=-1)
        is_open &= (statistics >= (1 + 1e-6) * degrees) & (between_variances < limit)
        if not is_open.any():
            break
        # Newton's step on 1 / Q, which is nearly linear in the variance.
        slopes = np.where(is_open, degrees * np.vecdot(weights, terms), np.inf)
        between_variances += (statistics - degrees) * statistics / slopes
    return np.minimum(between_variances, limit)


@cache
def compute_t_quantile(degrees_of_freedom: int) -> float:
    """Return the 97.5% quantile of Student's t. With t = sqrt(df) tan(a), a has density cos(a)**(df - 1)."""
    angles = np.linspace(0, math.pi / 2, 20_001)
    masses = np.cos((angles[1:] + angles[:-1]) / 2) ** (degrees_of_freedom - 1)
    angle = np.interp(0.95, np.cumsum(masses) / masses.sum(), angles[1:])
    return math.sqrt(degrees_of_freedom) * math.tan(angle)
