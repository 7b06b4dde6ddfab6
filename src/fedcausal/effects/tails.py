"""What a noisy marginal does and does not show about a variable's tails. See journal/effect-tails.md."""

from collections.abc import Sequence
from dataclasses import replace
from statistics import NormalDist

import numpy as np

from fedcausal.effects.meta_analysis import Array
from fedcausal.queries.marginal.answer import MEDIAN_INDEX, QUANTILE_PROBABILITIES, Marginal, has_tied_median

_SCORES = np.linspace(-7, 7, 141)
_PROBABILITIES = np.array([NormalDist().cdf(score) for score in _SCORES])
_WEIGHTS = np.exp(-(_SCORES**2) / 2)
# Four equally spaced normal scores near the outer released quantiles. A tail starts at the third.
_STEP = 0.7
_KNOTS = 0.95 + _STEP * np.arange(4)
_KNOT_PROBABILITIES = np.array([NormalDist().cdf(score) for score in _KNOTS])
_MIN_SIGMA, _MAX_SIGMA = 1e-3, 2.0
_QUANTILE_SCORES = np.array([NormalDist().inv_cdf(item) for item in QUANTILE_PROBABILITIES])
# The next three are in deviations of the noise on a level's count. This is about the count gate's margin.
GATE_TO_NOISE = 7.0
# The most records that the noise puts in one empty bin of a site's histogram.
_FALSE_BIN_TO_NOISE = 12.0
# A site ignores each bin that is within its noise. Beside a tied median, the bins of a tail of fewer records
# than this may all be.
_RESOLVED_TAIL_TO_NOISE = 250.0
# The ratio of a false quantile's distance from the previous one to the distance that the inner ones predict.
_MIN_FALSE_DISTANCE_RATIO = 4.0
# A tail that a larger share of the cohorts show is real. Noise gives one to about 2% of them.
_MAX_FALSE_TAIL_SHARE = 0.25
# Of the distance from the median to the outermost quantile.
_MAX_TIED_DISTANCE = 0.02


def remove_false_tails(marginals: Sequence[Marginal], count_noises: Sequence[float]) -> list[Marginal]:
    """Return one variable's marginals in all cohorts, without the far quantiles that only noise supports.

    The result describes the values. A site's features follow the released quantiles.
    """
    if marginals[0].variable.is_discrete:
        return list(marginals)
    quantiles = np.array([item.quantiles for item in marginals])
    false_shares = _FALSE_BIN_TO_NOISE * np.array(count_noises)
    false_shares /= [max(item.observed_count - item.zero_count, 1) for item in marginals]
    for sign in (1, -1):
        released = sign * quantiles[:, ::sign]
        trimmed = np.array(list(map(_trim_upper_tail, released, false_shares)))
        if (trimmed != released).any(axis=1).sum() <= max(1, _MAX_FALSE_TAIL_SHARE * len(marginals)):
            quantiles = sign * trimmed[:, ::sign]
    return [replace(item, quantiles=row) for item, row in zip(marginals, quantiles, strict=True)]


def _trim_upper_tail(quantiles: Array, false_share: float) -> Array:
    """Continue the inner quantiles as a shifted log-normal distribution, where an outer one is far beyond."""
    quantiles, steps = quantiles.copy(), np.diff(_QUANTILE_SCORES)
    for index in (-2, -1):
        inner, outer = (np.diff(quantiles) / steps)[[index - 2, index - 1]]
        # Tied quantiles predict nothing.
        if 1 - QUANTILE_PROBABILITIES[index] < false_share and min(inner, outer) > max(inner, outer) / 10:
            distance = outer * max(outer / inner, 1.0) * steps[index]
            if quantiles[index] - quantiles[index - 1] > _MIN_FALSE_DISTANCE_RATIO * distance:
                quantiles[index] = quantiles[index - 1] + distance
    return quantiles


def has_unresolved_tail(marginal: Marginal, count_noise: float) -> bool:
    """Return whether so few values differ from a tied median that the quantiles may omit most of them."""
    if marginal.variable.is_discrete or not has_tied_median(marginal.quantiles):
        return False
    distances = np.abs(marginal.quantiles - marginal.quantiles[MEDIAN_INDEX])
    is_tied = distances <= _MAX_TIED_DISTANCE * distances.max()
    # On each side, the tie ends between two quantiles. This takes the geometric mean of their tails.
    tails = np.sqrt(QUANTILE_PROBABILITIES * np.append(0, QUANTILE_PROBABILITIES[:-1]))
    other_share = tails[is_tied.argmax()] + tails[is_tied[::-1].argmax()]
    other_count = other_share * (marginal.observed_count - marginal.zero_count)
    return bool(other_count < _RESOLVED_TAIL_TO_NOISE * count_noise)


def bound_slope_error(marginal: Marginal, suppressed_distance: float) -> float:
    """Return the most of a slope per level that comes from moving the records of suppressed levels."""
    if not suppressed_distance:
        return 0.0
    counts = marginal.level_counts
    offsets = np.arange(len(counts)) - np.average(np.arange(len(counts)), weights=counts)
    return float(suppressed_distance * np.abs(offsets[counts > 0]).max() / max(counts @ offsets**2, 1.0))


def bound_suppressed_distance(
    marginal: Marginal, record_count: int, count_noise: float, min_record_count: int
) -> float:
    """Return the most levels by which a site moves all records of an ordinal variable's suppressed levels.

    Each counts as the nearest released level. No answer locates them, so they fill the farthest levels.
    """
    counts = marginal.level_counts
    if counts.all():
        return 0.0
    released = np.flatnonzero(counts)
    distances = np.sort(np.abs(np.arange(len(counts))[:, None] - released).min(axis=1))[::-1]
    suppressed_count = record_count - marginal.observed_count - marginal.missing_count
    noise = count_noise * np.sqrt(len(released) + 2)
    level_limit = min_record_count + (GATE_TO_NOISE + 2) * max(count_noise, min_record_count)
    filled_counts = suppressed_count + noise - level_limit * np.arange(len(counts))
    return float(distances @ filled_counts.clip(0, level_limit))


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
