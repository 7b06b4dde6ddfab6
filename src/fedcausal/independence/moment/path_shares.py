"""Bounds the part of a path that a test leaves because some values of its conditioner are unknown."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.moments import ABSENT, Moments
from fedcausal.independence.parameters import MAX_PATH_SHARE, UNRECORDED_VARIANCE_RATIO
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.features import build_feature_maps
from fedcausal.queries.marginal.answer import (
    LOWER_INDEX,
    MEDIAN_INDEX,
    UPPER_INDEX,
    Marginal,
    decode_marginals,
)

_POINT_COUNT = 200
_MIN_COMPLETE_SHARE = 0.9
# A normal variable correlates 0.8 with a threshold at its median, and 0.6 with a logistic mask of slope 2.
_MIN_THRESHOLD_CORRELATION = 0.7


def measure_clipped_shares(dictionary: Dictionary, cohort: Cohort, marginal_answer: Arrays) -> Floats:
    """Return, by variable of the dictionary, the share of its linear feature's variance that is clipped.

    The features are constant there, so no test adjusts for the differences among those values. The share is 0
    if under 1% of the values are clipped on either side, which the bias bound allows for.
    """
    marginals = decode_marginals(list(map(dictionary.get_variable, cohort.variable_names)), marginal_answer)
    indices = [index for index, marginal in enumerate(marginals) if _has_long_tail(marginal)]
    feature_maps = build_feature_maps(marginals, marginal_answer, indices)
    shares, probabilities = np.zeros(len(dictionary.names)), (np.arange(_POINT_COUNT) + 0.5) / _POINT_COUNT
    for index, feature_map in zip(indices, feature_maps, strict=True):
        marginal, grid, table = marginals[index], feature_map.grid, feature_map.table[0].astype(np.int64)
        assert grid is not None
        limits = table[[0, grid.cell_count - 1]]
        if np.isin(table[grid.encode_values(marginal.quantiles[[1, -2]])], limits).any():
            codes = grid.encode_values(marginal.get_quantiles(probabilities))
            # The sums are exact integers.
            squares = (_POINT_COUNT * table[codes] - table[codes].sum()) ** 2
            clipped = squares[np.isin(table[codes], limits) & (codes < grid.cell_count)]
            shares[dictionary.get_index(marginal.variable.name)] = clipped.sum() / max(squares.sum(), 1)
    return shares


def _has_long_tail(marginal: Marginal) -> bool:
    """Whether 1% of the values may be clipped. A normal distribution gives 2.3 instead of 3."""
    if marginal.variable.is_discrete or not marginal.observed_count:
        return False
    quantiles, median = marginal.quantiles, marginal.quantiles[MEDIAN_INDEX]
    deviation = (quantiles[UPPER_INDEX] - quantiles[LOWER_INDEX]) / 2
    return bool(max(quantiles[-2] - median, median - quantiles[1]) > 3 * deviation)


def measure_path_shares(
    dictionary: Dictionary,
    strata: Sequence[Moments],
    clipped_shares: Sequence[Floats],
    is_selective: NDArray[np.bool_],
) -> Floats:
    """Return `Omissions.path_shares`. `clipped_shares` has the result of `measure_clipped_shares` by stratum.

    Two effects of a have their covariance from all their records, but a has its variance from its own.
    That is another variance if a is missing by its own value. A mask that shifts no mean counts as random.
    The share [a, b] is infinite if b nearly determines where a is recorded, so no test measures their slope.
    """
    size = len(dictionary.names)
    missing_odds, merged_odds, mask_correlations, weights = np.zeros((4, size, size))
    is_categorical = np.array([item.type == "categorical" for item in dictionary.variables])
    for moments, shares in zip(strata, clipped_shares, strict=True):
        held = np.flatnonzero(moments.positions != ABSENT)
        positions, cells = moments.positions[held], np.ix_(held, held)
        inverse_counts = moments.inverse_counts[np.ix_(positions, positions)].astype(np.float64)
        counts = (inverse_counts > 0) / np.maximum(inverse_counts, 1e-30)
        weights[cells] += counts
        missing_odds[cells] += (counts.diagonal() - counts) * (counts > 0)
        shifts = moments.pair_shifts[np.ix_(positions, positions)].astype(np.float64)
        mask_correlations[cells] += counts * _compute_mask_correlations(counts, shifts)
        # The tail weight of a level contrast is twice the odds of a merged level.
        tail_weights = moments.tail_weights[moments.starts[positions]] * is_categorical[held]
        merged_odds[cells] += counts * (tail_weights + shares[held])[:, None]
    missing_odds[[dictionary.get_index(subgroup.name) for subgroup in dictionary.subgroups]] = 0
    # The further out a few missing values are, the more of the variance they have.
    odds = missing_odds.clip(0) * is_selective[:, None] / np.maximum(weights, 1)
    is_truncated = (odds > 0) & (mask_correlations > _MIN_THRESHOLD_CORRELATION * weights)
    odds = np.maximum(odds, np.sqrt(odds)) + merged_odds / np.maximum(weights, 1)
    return np.where(is_truncated, np.inf, np.minimum(UNRECORDED_VARIANCE_RATIO * odds, MAX_PATH_SHARE))


def _compute_mask_correlations(counts: Floats, shifts: Floats) -> Floats:
    """Return [a, b]: the correlation of b with the indicator that a is recorded.

    `shifts` is symmetric, so a pair's shift is attributed to the mask of the variable with fewer records.
    """
    totals = counts.diagonal()
    is_masked = (totals[:, None] < totals) & (counts < _MIN_COMPLETE_SHARE * totals)
    return np.asarray(is_masked * shifts * np.sqrt(counts / np.maximum(totals - counts, 1)))


def pool_curvatures(dictionary: Dictionary, strata: Sequence[Moments]) -> Floats:
    """Return `Omissions.curvatures`, averaged over the records."""
    sums, counts = np.zeros((2, len(dictionary.names)))
    for moments in strata:
        held = np.flatnonzero(moments.positions != ABSENT)
        curvatures = moments.curvatures[moments.positions[held]]
        # A stratum's curvature lacks the skewness of a continuous variable, such as a count.
        sums[held] += moments.record_count * np.maximum(curvatures, curvatures > 0)
        counts[held] += moments.record_count
    return sums / np.maximum(counts, 1)


def find_incomplete_variables(dictionary: Dictionary, strata: Sequence[Moments]) -> NDArray[np.bool_]:
    """Return `Omissions.is_incomplete`."""
    counts, totals = np.zeros((2, len(dictionary.names)))
    for moments in strata:
        held = np.flatnonzero(moments.positions != ABSENT)
        inverse_counts = moments.inverse_counts.diagonal()[moments.positions[held]].astype(np.float64)
        counts[held] += (inverse_counts > 0) / np.maximum(inverse_counts, 1e-30)
        totals[held] += moments.record_count
    totals[[dictionary.get_index(subgroup.name) for subgroup in dictionary.subgroups]] = 0
    return np.asarray(counts < _MIN_COMPLETE_SHARE * totals)
