"""Measures how much of a variable its features omit, by clipping a long tail or by merging rare levels."""

import math
from collections.abc import Sequence

import numpy as np

from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.moments import ABSENT, Moments
from fedcausal.numerics.elementary import compute_log
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.features import build_continuous_map, estimate_skew_ratio
from fedcausal.queries.marginal.answer import (
    LOWER_INDEX,
    MEDIAN_INDEX,
    UPPER_INDEX,
    Marginal,
    get_noise_scales,
)

_POINT_COUNT = 200
# The clipped values differ as much from each other as from the rest if their tail is this long.
_MAX_LOG_TAIL_RATIO = 4.0


def measure_omitted_shares(
    dictionary: Dictionary, moments: Moments, marginals: Sequence[Marginal], marginal_answer: Arrays
) -> Floats:
    """Return one stratum's `Basis.omitted_share` by variable, or 0 without usable data."""
    shares = np.zeros(len(dictionary.names))
    clipped_shares = _measure_clipped_shares(dictionary, marginals, marginal_answer)
    for marginal in marginals:
        index = dictionary.get_index(marginal.variable.name)
        if (position := moments.positions[index]) == ABSENT:
            continue
        start, stop = moments.starts[position : position + 2]
        if marginal.variable.type == "categorical":
            # The tail weight of a level contrast is twice the odds of a merged level.
            shares[index] = moments.tail_weights[start] / 2
        elif marginal.variable.is_discrete:
            # A level that fails the count gate has the count 0, and the values of its nearest level.
            odds = (moments.record_count - marginal.missing_count) / max(marginal.observed_count, 1) - 1
            shares[index] = 0.0 if marginal.level_counts.all() else max(odds, 0.0)
        else:
            # If a tied value leaves the polynomials within the noise, the shape of the tail is unknown.
            is_unknown = stop - start == 1 and moments.tail_weights[start] > 0
            share = max(clipped_shares[index], float(is_unknown))
            shares[index] = share and share * _measure_tail_length(marginal) ** 2
    return shares


def _measure_clipped_shares(
    dictionary: Dictionary, marginals: Sequence[Marginal], marginal_answer: Arrays
) -> Floats:
    """Return, by variable of the dictionary, the share of its linear feature's variance that is clipped.

    The features are constant there, so no test adjusts for the differences among those values. The share is 0
    if under 1% of the values are clipped on either side, which the bias bound allows for.
    """
    count_noise = get_noise_scales(marginal_answer).noise_factor * math.sqrt(len(marginals))
    shares, probabilities = np.zeros(len(dictionary.names)), (np.arange(_POINT_COUNT) + 0.5) / _POINT_COUNT
    for marginal in filter(_has_long_tail, marginals):
        # The share depends on neither the scale of the site's linear feature nor its other features.
        feature_map = build_continuous_map(marginal, 1, estimate_skew_ratio(marginal, count_noise), 1.0)
        grid, table = feature_map.grid, feature_map.table[0].astype(np.int64)
        assert grid is not None
        is_limit = (table == table[0]) | (table == table[grid.cell_count - 1])
        if is_limit[grid.encode_values(marginal.quantiles[[1, -2]])].any():
            codes = grid.encode_values(marginal.get_quantiles(probabilities))
            # The sums are exact integers.
            squares = (_POINT_COUNT * table[codes] - table[codes].sum()) ** 2
            clipped = squares[is_limit[codes] & (codes < grid.cell_count)]
            shares[dictionary.get_index(marginal.variable.name)] = clipped.sum() / max(squares.sum(), 1)
    return shares


def _measure_tail_length(marginal: Marginal) -> float:
    """Return from 0 to 1 how far the outer quantiles lie beyond the central 90%, on a logarithmic scale."""
    center = 0.0 if marginal.zero_count else marginal.quantiles[MEDIAN_INDEX]
    distances = np.abs(marginal.quantiles - center) + 1e-30
    ratio = max(distances[0], distances[-1]) / max(distances[2], distances[-3])
    return float(np.clip(compute_log(ratio) / _MAX_LOG_TAIL_RATIO, 0, 1))


def _has_long_tail(marginal: Marginal) -> bool:
    """Whether 1% of the values may be clipped. A normal distribution gives 2.3 instead of 3."""
    if marginal.variable.is_discrete or not marginal.observed_count:
        return False
    quantiles, median = marginal.quantiles, marginal.quantiles[MEDIAN_INDEX]
    deviation = (quantiles[UPPER_INDEX] - quantiles[LOWER_INDEX]) / 2
    return bool(max(quantiles[-2] - median, median - quantiles[1]) > 3 * deviation)
