"""The bounded integer features that a cohort's marginal answer defines for each variable."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.arithmetic import compute_logarithm
from fedcausal.numerics.compilation import compile_subroutine
from fedcausal.numerics.kernels import compile_cached
from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.follow_up import Residual
from fedcausal.queries.marginal.answer import (
    LOWER_INDEX,
    MAX_SKEW_RATIO,
    MEDIAN_INDEX,
    QUANTILE_PROBABILITIES,
    UPPER_INDEX,
    Grid,
    Marginal,
    NoiseScales,
    fit_feature_grid,
    get_noise_scales,
    has_tied_median,
)

# The integer that stands for 1: the intercept, and one standard deviation of a primary feature.
# Rounding to it leaves 2e-6 of a conditioner's variance unadjusted.
FEATURE_UNIT = 192
# The most features of a continuous or ordinal variable.
MAX_BASIS_SIZE = 8

# Bounds a moment answer at 134 MB. Beyond it, the variables with the most features get fewer.
MAX_FEATURE_COUNT = 8192

_CELL_COUNT = 1024
_DISCRETE_CODE_COUNT = 256
# The feature count of a continuous variable while the noise on a correlation is under each limit.
_BASIS_SIZES = ((0.0005, MAX_BASIS_SIZE), (0.002, 6), (0.007, 4), (0.03, 3))
_MIN_BASIS_SIZE = 2
_MAX_SCORE = 4.0
# Features after the first are polynomials in score / sqrt(score**2 + width**2), which is bounded.
_POLYNOMIAL_WIDTH = 2.5
# Root mean square of each feature. Later ones have small coefficients, so their noise matters less.
_FEATURE_WEIGHTS = np.array([1.0, 0.55, 0.4, 0.3, 0.25, 0.25, 0.25, 0.25])
_MAX_SECONDARY_VALUE = 3.0
_MAX_CATEGORICAL_SQUARED_NORM = 8.0
_LEVELS_PER_SQUARED_JUMP = 12
_MAX_SQUARED_WEIGHT = 16.0
# Rho's noise on a sum is about this times the squared norm and the noise factor (journal/family-queries.md).
_JUMP_NOISE_RATIO, _MIN_JUMP_NORM = 1.2, 8.7
# Without ties, neighbouring quantiles from 0.05 to 0.95 are about 60 or more of the 1,024 cells apart.
_MAX_TIE_CELL_COUNT = 16
# In those cells: the width of a cell of the marginals' coarsest histogram.
_COARSE_CELL_WIDTH = 64
_INNER_QUANTILES = slice(2, -2)

# Whether a variable has an extra feature, and whether that is 1 on observed or on missing values.
NO_MASK, MISSING_MASK, OBSERVED_MASK = 0, 1, 2


@dataclass(frozen=True)
class FeatureMap:
    """Maps a value to a code (its level, or its cell of `grid`), and a code to features."""

    # None for a discrete variable.
    grid: Grid | None
    # Shape (feature_count, code_count). Features are 0 on missing values. A mask is the last row.
    table: NDArray[np.int16]
    # Aligns features across cohorts: the polynomial degree minus 1, or the level of a categorical variable.
    slots: NDArray[np.int64]
    mask_kind: int = NO_MASK
    # The most that a change of level, or from a tied value, adds to a product of features; 0 without ties.
    count_unit: int = 0
    # The expected standard deviation of the first feature, in `FEATURE_UNIT`s.
    deviation: float = 1.0
    # With a mask: the share of the rarer of observed and missing values, which is the mean of the summed
    # mask.
    mask_share: float = 0.0


def build_feature_maps(
    marginals: Sequence[Marginal], marginal_answer: Arrays, indices: Sequence[int] | None = None
) -> list[FeatureMap]:
    """Return the maps of the cohort's variables at `indices`, by default of all.

    `marginals` are all those of `marginal_answer`. A suppressed variable has no features.
    """
    builder = FeatureMapBuilder(marginals, marginal_answer)
    return list(map(builder.build_map, range(len(marginals)) if indices is None else indices))


class FeatureMapBuilder:
    """Holds what the maps of a cohort's variables share. See `build_feature_maps`."""

    def __init__(self, marginals: Sequence[Marginal], marginal_answer: Arrays) -> None:
        scales, squared_norm = get_noise_scales(marginal_answer), _estimate_squared_norm(marginals)
        # About the standard deviation of the noise on a sum of products of two primary features.
        product_noise = max(
            0.707 * scales.moment_noise_factor * (1.5 * squared_norm + 12), scales.moment_floor_deviation
        )
        basis_sizes = [_choose_basis_size(marginal, product_noise) for marginal in marginals]
        max_basis_size = max(basis_sizes, default=0)
        while 1 + sum(1 + min(size, max_basis_size) for size in basis_sizes) > MAX_FEATURE_COUNT:
            max_basis_size -= 1
        self._basis_sizes = [min(size, max_basis_size) for size in basis_sizes]
        self._marginals, self._weights = marginals, _choose_weights(marginals, squared_norm)
        self._max_jump = compute_max_jump(marginals, scales)
        self._count_noise = scales.noise_factor * math.sqrt(len(marginals))

    def build_map(self, index: int) -> FeatureMap:
        marginal, basis_size, weight = self._marginals[index], self._basis_sizes[index], self._weights[index]
        if marginal.variable.is_discrete:
            feature_map = _build_discrete_map(marginal, basis_size, self._max_jump, weight)
        else:
            skew_ratio = estimate_skew_ratio(marginal, self._count_noise)
            feature_map = build_continuous_map(marginal, basis_size, skew_ratio, weight)
            feature_map = _limit_tied_features(feature_map, marginal, self._max_jump)
        return _add_mask(feature_map, marginal)


def compute_max_jump(marginals: Sequence[Marginal], scales: NoiseScales) -> float:
    """Return the largest change of a feature between levels at which the floor adds no noise to other sums.

    Rho needs noise in proportion to `moment_noise_factor` and the squared norm, and the floor needs
    `moment_floor_deviation * jump**2`. A jump of 1 is that of the intercept.
    """
    noise = (
        _JUMP_NOISE_RATIO
        * scales.moment_noise_factor
        * max(_MIN_JUMP_NORM, _estimate_squared_norm(marginals))
    )
    return math.sqrt(max(1.0, noise / scales.moment_floor_deviation))


def build_residual_map(
    feature_map: FeatureMap, marginal: Marginal, residual: Residual, max_jump: float
) -> FeatureMap:
    """Return the map of an outcome's residual: one linear feature, which replaces that of `feature_map`."""
    if marginal.variable.is_discrete:
        deviation = math.sqrt(marginal.outcome_mean * (1 - marginal.outcome_mean))
    else:
        deviation = max(math.sqrt(marginal.outcome_mean), float(marginal.quantiles[-2]) / 5)
    jump = max(residual.max_outcome, residual.max_fitted_value)
    slope = min(feature_map.deviation / deviation, max_jump / jump)
    grid = Grid(0.0, residual.grid_scale, _CELL_COUNT, False)
    values = np.append(grid.decode_positions(np.arange(_CELL_COUNT) + 0.5), [0.0, 0.0])
    table = _quantize(slope * values.clip(-residual.max_fitted_value, residual.max_outcome))[None]
    count_unit = (math.ceil(slope * jump * FEATURE_UNIT) + 1) ** 2
    return _add_mask(
        FeatureMap(grid, table, feature_map.slots, NO_MASK, count_unit, slope * deviation), marginal
    )


def scale_feature_map(feature_map: FeatureMap, scale: float) -> FeatureMap:
    """Multiply the features, but not the mask, as an entry of a moment answer's `feature_scales` does."""
    table, count = feature_map.table.copy(), len(feature_map.slots)
    table[:count] = np.rint(table[:count] * scale)
    return replace(feature_map, table=table, deviation=scale * feature_map.deviation)


def _estimate_squared_norm(marginals: Sequence[Marginal]) -> float:
    return 1.0 + 1.7 * sum(marginal.observed_count > 0 for marginal in marginals)


def _limit_tied_features(feature_map: FeatureMap, marginal: Marginal, max_jump: float) -> FeatureMap:
    """If the marginal shows a tied value, scale the features to a jump of at most `max_jump`.

    Such a variable has cells like a discrete one, and a jump leads from one value to the next. The values are
    unknown, but two neighbours lie within two intervals between quantiles, also if noise puts one between
    them. The coarse quantiles of `has_few_values` need three intervals, and a margin for their resolution.
    """
    if (grid := feature_map.grid) is None:
        return feature_map
    cells = np.sort(replace(grid, separates_zero=False).encode_values(marginal.quantiles))
    if not (
        marginal.zero_count
        or marginal.has_few_values
        or np.diff(cells[_INNER_QUANTILES]).min() <= _MAX_TIE_CELL_COUNT
        or has_tied_median(marginal.quantiles)
    ):
        return feature_map
    # Few records lie beyond the outermost quantiles, and the polynomials would have their largest jumps
    # there.
    table = feature_map.table.copy()
    table[1:, : grid.cell_count] = table[1:, np.arange(grid.cell_count).clip(cells[0], cells[-1])]
    feature_map = replace(feature_map, table=table)
    if cells[-2] - cells[1] <= _MAX_TIE_CELL_COUNT and not marginal.zero_count:
        # The grid's scale is then arbitrarily small, so the tied value can be in any cell.
        cells = cells[:3]
    cells[[0, -1]] = 0, grid.cell_count - 1
    step, margin = (min(3, len(cells) - 1), _COARSE_CELL_WIDTH) if marginal.has_few_values else (2, 1)
    ranges = [
        np.arange(max(low - margin, 0), min(high + margin + 1, grid.cell_count))
        for low, high in zip(cells, cells[step:], strict=False)
    ]
    if marginal.zero_count:
        [zero_cell] = replace(grid, separates_zero=False).encode_values(np.zeros(1))
        ranges = [np.append(codes, grid.cell_count + 1) if zero_cell in codes else codes for codes in ranges]

    def compute_count_unit(table: NDArray[np.int16]) -> int:
        return max(
            1, *(int(np.square(np.ptp(table[:, codes].astype(np.int64), axis=1)).sum()) for codes in ranges)
        )

    scaled = scale_feature_map(
        feature_map, min(max_jump * FEATURE_UNIT / math.sqrt(compute_count_unit(feature_map.table)), 1.0)
    )
    return replace(scaled, count_unit=compute_count_unit(scaled.table))


def _choose_weights(marginals: Sequence[Marginal], max_added_norm: float) -> NDArray[np.float64]:
    """Return the factor on each variable's first feature: 1 / sqrt(p), if a share p of the records have it.

    That feature then adds as much to the mean squared norm as a complete one, and the noise on its
    covariances falls by the factor. A common limit holds what the factors add to the squared norm of a record
    with every variable to `max_added_norm`. They are functions of released counts, and the norm bound applies
    after them, so the sensitivity is unchanged. See journal/sparse-variables.md.
    """
    squares, limit = np.ones(len(marginals)), _MAX_SQUARED_WEIGHT
    for index, marginal in enumerate(marginals):
        if marginal.observed_count and marginal.variable.type != "categorical":
            squares[index] += marginal.missing_count / marginal.observed_count
    while math.fsum(np.minimum(squares, limit) - 1) > max_added_norm:
        limit *= 0.9
    return np.sqrt(np.minimum(squares, limit))


def _choose_basis_size(marginal: Marginal, product_noise: float) -> int:
    """A further polynomial helps only while the noise is under the misfit that it removes."""
    if marginal.variable.is_discrete:
        contrast_count = max(int(np.count_nonzero(marginal.level_counts)) - 1, 0)
        return (
            contrast_count if marginal.variable.type == "categorical" else min(contrast_count, MAX_BASIS_SIZE)
        )
    if marginal.time_mean:
        # Higher powers of a residual depend on the follow-up time.
        return 1
    for max_noise, basis_size in _BASIS_SIZES:
        if product_noise < max_noise * marginal.observed_count:
            return basis_size
    return _MIN_BASIS_SIZE


def build_continuous_map(marginal: Marginal, basis_size: int, skew_ratio: float, weight: float) -> FeatureMap:
    if not marginal.observed_count:
        return FeatureMap(None, np.zeros((0, _CELL_COUNT + 2), np.int16), np.empty(0, np.int64))
    grid = fit_feature_grid(marginal.quantiles, _CELL_COUNT, marginal.zero_count > 0)
    # Two more entries follow the cells: a missing value, whose weight is 0, and an exact 0.
    values = np.append(grid.decode_positions(np.arange(_CELL_COUNT) + 0.5), [0.0, 0.0])
    standardized = (values - grid.center) / (grid.scale / 2)
    scores = compute_scores(standardized, skew_ratio)
    quantile_scores = compute_scores((marginal.quantiles - grid.center) / (grid.scale / 2), skew_ratio)
    # Polynomials are constant beyond the outer quantiles, where they would grow without fitting anything.
    bounded = scores.clip(min(quantile_scores[0], -1.5), max(quantile_scores[-1], 1.5))
    basis = _compute_powers(bounded / np.sqrt(bounded * bounded + _POLYNOMIAL_WIDTH**2), basis_size)
    basis[0] = scores.clip(-_MAX_SCORE, _MAX_SCORE)
    # Small bases belong to noisy cohorts, whose outer quantiles are unreliable.
    prior_share = 0.05 if basis_size > 3 else 0.7
    zero_share = marginal.zero_count / marginal.observed_count
    weights = estimate_cell_weights(scores[:-2], quantile_scores, prior_share)
    weights = np.append(weights * (1 - zero_share), [0.0, zero_share])
    features, slots = _orthonormalize(basis, weights)
    features[:, _CELL_COUNT] = 0
    limits = np.where(slots == 0, 1.5 * _MAX_SCORE, _MAX_SECONDARY_VALUE)
    scales = np.minimum(_FEATURE_WEIGHTS[slots], limits / np.abs(features).max(axis=1))
    scales[0] *= weight
    return FeatureMap(grid, _quantize(features * scales[:, None]), slots, deviation=float(scales[0]))


@compile_cached(error_model="numpy")
def estimate_cell_weights(
    scores: NDArray[np.float64], quantile_scores: NDArray[np.float64], prior_share: float
) -> NDArray[np.float64]:
    """Return each cell's probability: uniform between quantiles, mixed with a bell-shaped prior."""
    # `np.interp` and `np.sum` may round differently on another CPU; these loops do not.
    cumulative, weights = np.zeros(len(scores)), np.zeros(len(scores))
    for index in range(len(quantile_scores) - 1):
        start, step = quantile_scores[index], max(quantile_scores[index + 1] - quantile_scores[index], 1e-9)
        probability = QUANTILE_PROBABILITIES[index + 1] - QUANTILE_PROBABILITIES[index]
        for cell in range(len(scores)):
            cumulative[cell] += min(max((scores[cell] - start) / step, 0.0), 1.0) * probability
    prior_sum = weight_sum = 0.0
    for cell in range(len(scores)):
        kernel = 1 / (1 + scores[cell] * scores[cell] / 10)
        weights[cell] = (
            (kernel * kernel) * (kernel * kernel) * (kernel * kernel) * _compute_slope(scores, cell)
        )
        prior_sum += weights[cell]
    for cell in range(len(scores)):
        prior = weights[cell] * (prior_share / prior_sum)
        weights[cell] = _compute_slope(cumulative, cell) * (1 - prior_share) + prior
        weight_sum += weights[cell]
    for cell in range(len(scores)):
        weights[cell] /= weight_sum
    return weights


@compile_subroutine
def _compute_slope(values: NDArray[np.float64], index: int) -> float:
    """Return `np.gradient(values)[index]`."""
    lower, upper = max(index - 1, 0), min(index + 1, len(values) - 1)
    return (values[upper] - values[lower]) / (upper - lower)


def estimate_skew_ratio(marginal: Marginal, count_noise: float) -> float:
    """Return exp(sigma) of the shifted log-normal distribution with the same three quantiles, or 1."""
    lower, median, upper = marginal.quantiles[[LOWER_INDEX, MEDIAN_INDEX, UPPER_INDEX]]
    shorter, longer = sorted([median - lower, upper - median])
    # The ratio must be clear of the noise in the quantiles.
    min_ratio = 1.2 + 100 * count_noise / max(marginal.observed_count - marginal.zero_count, 1)
    if not min_ratio * shorter < longer < MAX_SKEW_RATIO * shorter:
        return 1.0
    return float((upper - median) / (median - lower))


@compile_cached()
def compute_scores(standardized: NDArray[np.float64], skew_ratio: float) -> NDArray[np.float64]:
    """Return the increasing function that maps a shifted log-normal distribution to the standard normal.

    Beyond three standard deviations on the short side it continues linearly, so it has no pole.
    """
    if skew_ratio == 1.0:
        return standardized.copy()
    sign, ratio = (1.0, skew_ratio) if skew_ratio > 1 else (-1.0, 1 / skew_ratio)
    sigma, slope, floor = compute_logarithm(ratio), (ratio - 1 / ratio) / 2, 1 / (ratio * ratio * ratio)
    scores = np.empty(len(standardized))
    for index in range(len(scores)):
        shifted = 1 + sign * slope * standardized[index]
        logarithm = compute_logarithm(max(shifted, floor)) + min(shifted - floor, 0.0) / floor
        scores[index] = sign * logarithm / sigma
    return scores


def _build_discrete_map(marginal: Marginal, basis_size: int, max_jump: float, weight: float) -> FeatureMap:
    """A suppressed level gets the features of a released one, so no sum covers it alone."""
    counts = marginal.level_counts
    levels = np.flatnonzero(counts)
    if marginal.variable.type == "categorical":
        levels = np.sort(np.argsort(-counts, kind="stable")[: basis_size + 1])
    if not basis_size:
        return FeatureMap(None, np.zeros((0, _DISCRETE_CODE_COUNT), np.int16), np.empty(0, np.int64))
    weights = counts[levels] / counts.sum()
    mode = int(np.argmax(weights))
    if marginal.variable.type == "categorical":
        features, _ = _orthonormalize(np.eye(len(levels))[:-1], weights)
        slots = levels[:-1]
        # The noise on the products of many small features would hide the variable, so it may raise the floor.
        max_jump = max(max_jump, math.sqrt(len(levels) / _LEVELS_PER_SQUARED_JUMP))
        scales = np.full(len(slots), math.sqrt(min(1.0, _MAX_CATEGORICAL_SQUARED_NORM / len(slots))))
        sources = np.full(len(counts), mode)
        sources[levels] = np.arange(len(levels))
    else:
        positions = (2 * levels - levels[0] - levels[-1]) / (levels[-1] - levels[0])
        basis = _compute_powers(positions, basis_size)
        features, slots = _orthonormalize(basis, weights)
        scales = _FEATURE_WEIGHTS[slots]
        scales[0] *= weight
        sources = np.abs(np.arange(len(counts))[:, None] - levels).argmin(axis=1)
    scales = np.minimum(scales, max_jump / np.abs(features - features[:, mode, None]).max(axis=1))
    # The floor depends on the jump of all features together.
    squared_jumps = np.cumsum(np.square((features - features[:, mode, None]) * scales[:, None]), axis=0)[-1]
    scales = scales * min(1.0, max_jump / math.sqrt(squared_jumps.max()))
    table = np.zeros((len(slots), _DISCRETE_CODE_COUNT), np.int16)
    table[:, : len(counts)] = _quantize(features * scales[:, None])[:, sources]
    jumps = table[:, levels].astype(np.int64) - table[:, levels[mode], None]
    return FeatureMap(
        None, table, slots, count_unit=int((jumps * jumps).sum(axis=0).max()), deviation=float(scales[0])
    )


def _add_mask(feature_map: FeatureMap, marginal: Marginal) -> FeatureMap:
    """The mask is 1 on the rarer of the two cases, which adds less to a record's norm.

    Missing values that fail the count gate get no sum of their own: the mask is then 1 on observed values.
    """
    if not len(feature_map.slots) or not marginal.needs_mask:
        return feature_map
    is_missing = np.arange(feature_map.table.shape[1]) == (_CELL_COUNT if feature_map.grid else 255)
    mask_kind = MISSING_MASK if 0 < marginal.missing_count < marginal.observed_count else OBSERVED_MASK
    mask = (is_missing == (mask_kind == MISSING_MASK)).astype(np.int16) * np.int16(FEATURE_UNIT)
    table = np.vstack([feature_map.table, mask])
    share = min(marginal.missing_count, marginal.observed_count) / (
        marginal.missing_count + marginal.observed_count
    )
    return replace(feature_map, table=table, mask_kind=mask_kind, mask_share=share)


def _compute_powers(values: NDArray[np.float64], count: int) -> NDArray[np.float64]:
    powers = np.tile(values, (count, 1))
    for index in range(1, count):
        powers[index] *= powers[index - 1]
    return powers


def _quantize(features: NDArray[np.float64]) -> NDArray[np.int16]:
    return np.rint(features * FEATURE_UNIT).astype(np.int16)


def _orthonormalize(
    basis: NDArray[np.float64], weights: NDArray[np.float64]
) -> tuple[NDArray[np.float64], NDArray[np.int64]]:
    """Return centered rows that are orthonormal under `weights`, without dependent ones, and their slots."""
    rows = np.vstack([np.ones(len(weights)), basis])
    indices = np.flatnonzero(_apply_gram_schmidt(rows, weights)[1:])
    return rows[indices + 1], np.arange(len(indices))


@compile_cached()
def _apply_gram_schmidt(rows: NDArray[np.float64], weights: NDArray[np.float64]) -> NDArray[np.float64]:
    """Orthonormalize in place and return each row's inverse norm, which is 0 for a dependent row."""
    inverse_norms = np.empty(len(rows))
    for current in range(len(rows)):
        for previous in range(current + 1):
            product = 0.0
            for index in range(len(weights)):
                product += weights[index] * rows[current, index] * rows[previous, index]
            if previous == current:
                inverse_norms[current] = 1 / math.sqrt(product) if product > 1e-20 else 0.0
                product = 1 - inverse_norms[current]
            for index in range(len(weights)):
                rows[current, index] -= product * rows[previous, index]
    return inverse_norms
