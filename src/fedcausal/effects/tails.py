"""The variance of a continuous variable, with the tails beyond its released quantiles."""

from statistics import NormalDist

import numpy as np

from fedcausal.effects.meta_analysis import Array
from fedcausal.queries.marginal.answer import Marginal

_SCORES = np.linspace(-7, 7, 141)
_PROBABILITIES = np.array([NormalDist().cdf(score) for score in _SCORES])
_WEIGHTS = np.exp(-(_SCORES**2) / 2)
# Four equally spaced normal scores near the outer released quantiles. A tail starts at the third.
_STEP = 0.7
_KNOTS = 0.95 + _STEP * np.arange(4)
_KNOT_PROBABILITIES = np.array([NormalDist().cdf(score) for score in _KNOTS])
_MIN_SIGMA, _MAX_SIGMA = 1e-3, 2.0


def extrapolate_variance(marginal: Marginal) -> float:
    """Continue both tails as shifted log-normal distributions, of which a normal one is the limit."""
    values, is_tail = marginal.get_quantiles(_PROBABILITIES), _KNOTS[2] < _SCORES
    upper, lower = marginal.get_quantiles(np.stack([_KNOT_PROBABILITIES, 1 - _KNOT_PROBABILITIES]))
    values[is_tail] = _extend_tail(upper, _SCORES[is_tail])
    values[::-1][is_tail] = -_extend_tail(-lower, _SCORES[is_tail])
    return float(np.average((values - np.average(values, weights=_WEIGHTS)) ** 2, weights=_WEIGHTS))


def _extend_tail(quantiles: Array, scores: Array) -> Array:
    """`quantiles` are those of `_KNOTS`. Ties inflate the growth of their distances, so the least counts."""
    distances = np.maximum(np.diff(quantiles), 1e-300)
    sigma = np.clip(np.diff(np.log(distances)).min() / _STEP, _MIN_SIGMA, _MAX_SIGMA)
    growth = np.expm1(sigma * (scores - _KNOTS[2])) / -np.expm1(-sigma * _STEP)
    return np.asarray(quantiles[2] + distances[1] * growth)
