"""The distribution of a continuous variable, interpolated between the quantiles of marginal answers."""

import math
from collections.abc import Sequence
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from fedcausal.evidence.description.results import Estimate
from fedcausal.independence.site_differences import SiteMarginal
from fedcausal.queries.marginal.answer import QUANTILE_PROBABILITIES, Marginal

Floats = NDArray[np.float64]

# The error of a rank that the histograms' cells and the interpolation leave without any noise.
RANK_RESOLUTION = 0.005

_POINT_COUNT = 500
_KNOT_SCORES = np.array([NormalDist().inv_cdf(probability) for probability in QUANTILE_PROBABILITIES])
_POINT_SCORES = np.array(
    [NormalDist().inv_cdf((index + 0.5) / _POINT_COUNT) for index in range(_POINT_COUNT)]
)
_INTERVALS = (np.searchsorted(_KNOT_SCORES, _POINT_SCORES) - 1).clip(0, len(_KNOT_SCORES) - 2)
_WIDTHS = np.diff(_KNOT_SCORES)[_INTERVALS]
_FRACTIONS = ((_POINT_SCORES - _KNOT_SCORES[_INTERVALS]) / _WIDTHS).clip(0, 1)


def list_weighted_points(marginal: Marginal) -> tuple[Floats, Floats]:
    """Return values, and the record count that each stands for.

    The quantile function is a monotone cubic in the normal score, with harmonic means as tangents.
    """
    knots = np.sort(marginal.quantiles)
    slopes = np.diff(knots) / np.diff(_KNOT_SCORES)
    inner = 2 * slopes[:-1] * slopes[1:] / np.maximum(slopes[:-1] + slopes[1:], 1e-150)
    tangents, t = np.concatenate([slopes[:1], inner, slopes[-1:]]), _FRACTIONS
    values = (
        knots[_INTERVALS]
        + np.diff(knots)[_INTERVALS] * t * t * (3 - 2 * t)
        + _WIDTHS * t * (1 - t) * (tangents[_INTERVALS] * (1 - t) - tangents[_INTERVALS + 1] * t)
    )
    weights = np.full(_POINT_COUNT, (marginal.observed_count - marginal.zero_count) / _POINT_COUNT)
    return np.append(values, 0.0), np.append(weights, marginal.zero_count)


def estimate_quartiles(cohorts: Sequence[SiteMarginal]) -> tuple[Estimate, ...]:
    """Return the quartiles of the cohorts' mixture."""
    values, weights = map(
        np.concatenate, zip(*(list_weighted_points(c.marginal) for c in cohorts), strict=True)
    )
    order = np.argsort(values, kind="stable")
    order = order[weights[order] > 0]
    values, weights = values[order], weights[order] / weights.sum()
    stops = np.cumsum(weights)
    # A point covers its whole range of ranks if it is the heap of zeros, and otherwise its middle.
    margins = np.where(values == 0, 0, weights / 2)
    ranks, values = np.column_stack([stops - weights + margins, stops - margins]).ravel(), values.repeat(2)
    count_noise = math.hypot(
        *(c.rank_noise * (c.marginal.observed_count - c.marginal.zero_count) for c in cohorts)
    )
    rank_noise = math.hypot(count_noise / sum(c.marginal.observed_count for c in cohorts), RANK_RESOLUTION)
    estimates = []
    for probability in (0.25, 0.5, 0.75):
        lower, value, upper = np.interp(probability + rank_noise * np.array([-1, 0, 1]), ranks, values)
        estimates.append(Estimate(float(value), float(upper - lower) / 2))
    return tuple(estimates)


def estimate_moments(marginal: Marginal) -> tuple[float, float]:
    """Return the mean and the variance, with the outermost 0.1% on each side clipped."""
    values, weights = list_weighted_points(marginal)
    mean = float(np.average(values, weights=weights))
    return mean, float(np.average((values - mean) ** 2, weights=weights))
