"""Compiled passes over one block of codes. Every result is an exact integer sum of per-record terms.

A record's terms come from IEEE float32 additions, multiplications, divisions and square roots in a fixed
order, and are rounded to integers before they are summed. No kernel uses fastmath, BLAS or libm, so the
sums are the same for any machine, thread count and row order.
"""

from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.rowlevel.answers import PROBABILITY_BIN_COUNT

# The code of a missing value in a block of int16 codes.
MISSING = -32768
TILE_ROW_COUNT = 512
# The largest magnitude whose products, summed over a tile, fit int32.
MAX_MAGNITUDE = 2047
# The integers that represent 1 in a design column, and in a response or the residual of a probability.
DESIGN_UNIT = 256
RESPONSE_UNIT = 1024
# A continuous residual is clipped at RESIDUAL_CLIP and its magnitude at MAGNITUDE_CLIP, in standard
# deviations. Both then take the unit RESPONSE_UNIT / RESIDUAL_CLIP.
RESIDUAL_CLIP = 2.0
MAGNITUDE_CLIP = 1.7
MAGNITUDE_CENTER = 0.8

# Model families. A response has one linear predictor for each of its features.
GAUSSIAN, LINEAR_PROBABILITY, LOGIT, SOFTMAX = range(4)

Codes = NDArray[np.int16]
Sums = NDArray[np.int64]
Floats = NDArray[np.float32]

_compile = numba.njit(cache=True, nogil=True, error_model="numpy")
_ZERO, _HALF, _ONE = np.float32(0), np.float32(0.5), np.float32(1)


class Layout(NamedTuple):
    """How a record's codes become design columns and response features."""

    # For each variable of the query, its row in the block of codes.
    code_rows: NDArray[np.int64]
    # Feature f is clamp(min(a * code + b, c * code + d), lower, upper) of variable `feature_variables[f]`,
    # with (a, b, c, d, lower, upper) = `feature_shapes[f]`. The features of x and of y come first.
    feature_variables: NDArray[np.int64]
    feature_shapes: Floats
    # Design column j is `column_scales[j]` times the product of the three features `column_factors[j]`.
    column_factors: NDArray[np.int64]
    column_scales: Floats
    # A record whose design row has a larger squared norm is left out of every sum.
    max_squared_norm: int


class Fit(NamedTuple):
    """The models of x and y. Response r owns the features `offsets[r]` to `offsets[r + 1]`."""

    families: NDArray[np.int64]
    offsets: NDArray[np.int64]
    # Shape (feature, design column), for integer design columns.
    coefficients: Floats
    # For a Gaussian response, the inverse standard deviation of its residual.
    inverse_scales: Floats


class _Tile(NamedTuple):
    codes: Codes
    features: Floats
    design: Codes
    # 1 for a record that counts, 0 for padding and for a record that is left out.
    weights: Floats
    indices: NDArray[np.int32]


@_compile
def _create_tile(layout: Layout) -> _Tile:
    return _Tile(
        np.zeros((len(layout.code_rows), TILE_ROW_COUNT), np.int16),
        np.empty((len(layout.feature_variables), TILE_ROW_COUNT), np.float32),
        np.empty((len(layout.column_scales), TILE_ROW_COUNT), np.int16),
        np.empty(TILE_ROW_COUNT, np.float32),
        np.empty(TILE_ROW_COUNT, np.int32),
    )


@_compile
def _find_complete_rows(codes: Codes, code_rows: NDArray[np.int64]) -> NDArray[np.bool_]:
    is_complete = np.ones(codes.shape[1], np.bool_)
    for code_row in code_rows:
        column = codes[code_row]
        for row in range(len(column)):
            is_complete[row] &= column[row] != MISSING
    return is_complete


@_compile
def _gather_rows(
    codes: Codes, layout: Layout, is_complete: NDArray[np.bool_], start: int, tile: _Tile
) -> int:
    """Copy the next complete rows from row `start` into the tile, and return the row to continue from."""
    stop = min(start + TILE_ROW_COUNT, len(is_complete))
    count = int(np.count_nonzero(is_complete[start:stop]))
    if count == stop - start:
        for variable, code_row in enumerate(layout.code_rows):
            source, target = codes[code_row, start:stop], tile.codes[variable]
            for row in range(count):
                target[row] = source[row]
    else:
        count, stop, indices = 0, start, tile.indices
        while count < TILE_ROW_COUNT and stop < len(is_complete):
            indices[count] = stop
            count += is_complete[stop]
            stop += 1
        for variable, code_row in enumerate(layout.code_rows):
            source, target = codes[code_row], tile.codes[variable]
            for row in range(count):
                target[row] = source[np.uint32(indices[row])]
    tile.weights[:count] = 1
    tile.weights[count:] = 0
    return stop


@numba.njit(inline="always")
def _quantize(value: np.float32) -> np.int16:
    return np.int16(np.int32(np.rint(value)))


@numba.njit(inline="always")
def _clamp(value: np.float32, lower: np.float32, upper: np.float32) -> np.float32:
    """Clamp `value`. NaN becomes `lower`, so no input escapes a sensitivity bound."""
    value = value if value > lower else lower
    return value if value < upper else upper


@_compile
def _fill_design(layout: Layout, tile: _Tile) -> None:
    """Compute features and design rows. Afterwards no design row exceeds `layout.max_squared_norm`."""
    for feature, variable in enumerate(layout.feature_variables):
        a, b, c, d, lower, upper = layout.feature_shapes[feature]
        source, target = tile.codes[variable], tile.features[feature]
        for row in range(len(source)):
            code = np.float32(source[row])
            left, right = a * code + b, c * code + d
            target[row] = _clamp(left if left < right else right, lower, upper)
    squared_norms, weights, limit = tile.indices, tile.weights, np.float32(MAX_MAGNITUDE)
    squared_norms[:] = 0
    for column, scale in enumerate(layout.column_scales):
        first = tile.features[layout.column_factors[column, 0]]
        second = tile.features[layout.column_factors[column, 1]]
        third = tile.features[layout.column_factors[column, 2]]
        values = tile.design[column]
        for row in range(len(values)):
            value = _quantize(_clamp(scale * first[row] * second[row] * third[row], -limit, limit))
            values[row] = value
            squared_norms[row] += np.int32(value) * np.int32(value)
    for row in range(len(weights)):
        if squared_norms[row] > layout.max_squared_norm or weights[row] == 0:
            weights[row] = 0
            tile.design[:, row] = 0


@numba.njit(inline="always")
def _sum_products(left: Codes, right: Codes) -> np.int32:
    total = np.int32(0)
    for row in range(len(left)):
        total = np.int32(total + np.int32(left[row]) * np.int32(right[row]))
    return total


@_compile
def _add_gram(columns: Codes, sums: Sums) -> None:
    """Add the upper triangle of the Gram matrix of `columns`."""
    for first in range(len(columns)):
        for second in range(first, len(columns)):
            sums[first, second] += _sum_products(columns[first], columns[second])


@_compile
def _add_cross_products(left: Codes, right: Codes, sums: Sums) -> None:
    for first in range(len(left)):
        for second in range(len(right)):
            sums[first, second] += _sum_products(left[first], right[second])


@numba.njit(inline="always")
def _exponentiate(value: np.float32) -> np.float32:
    """Return exp(value) for `value` clamped to [-16, 16], with a relative error under 1e-4 within [-6, 6]."""
    t = _clamp(value, np.float32(-16), np.float32(16)) * np.float32(1 / 32)
    result = _ONE + t * (_ONE + t * (_HALF + t * (np.float32(1 / 6) + t * np.float32(1 / 24))))
    for _ in range(5):
        result *= result
    return result


@_compile
def _predict_means(fit: Fit, design: Codes, means: Floats) -> None:
    means[:] = 0
    for feature in range(len(means)):
        target = means[feature]
        for column in range(len(design)):
            coefficient, source = fit.coefficients[feature, column], design[column]
            for row in range(len(target)):
                target[row] += coefficient * np.float32(source[row])
    for response, family in enumerate(fit.families):
        group = means[fit.offsets[response] : fit.offsets[response + 1]]
        if family == LOGIT:
            for feature in range(len(group)):
                target = group[feature]
                for row in range(len(target)):
                    target[row] = _ONE / (_ONE + _exponentiate(-target[row]))
        elif family == SOFTMAX:
            totals = np.zeros(TILE_ROW_COUNT, np.float32)
            for feature in range(len(group)):
                target = group[feature]
                for row in range(len(target)):
                    target[row] = _exponentiate(target[row])
                    totals[row] += target[row]
            for feature in range(len(group)):
                target = group[feature]
                for row in range(len(target)):
                    target[row] /= totals[row]


@_compile
def _fill_residuals(fit: Fit, tile: _Tile, means: Floats, residuals: Codes) -> None:
    """Compute the residuals, each within [-RESPONSE_UNIT, RESPONSE_UNIT]."""
    unit, weights = np.float32(RESPONSE_UNIT), tile.weights
    for response in range(2):
        scale = fit.inverse_scales[response] * np.float32(1 / RESIDUAL_CLIP)
        scale = scale if fit.families[response] == GAUSSIAN else _ONE
        for feature in range(fit.offsets[response], fit.offsets[response + 1]):
            observed, mean, target = tile.features[feature], means[feature], residuals[feature]
            for row in range(len(target)):
                residual = _clamp((observed[row] - mean[row]) * scale, -_ONE, _ONE)
                target[row] = _quantize(residual * unit * weights[row])


@_compile
def _limit_norms(residuals: Codes, max_squared_norm: int, squared_norms: NDArray[np.int32]) -> None:
    """Set `squared_norms`, after zeroing the residuals of each record that exceeds `max_squared_norm`."""
    squared_norms[:] = 0
    for feature in range(len(residuals)):
        values = residuals[feature]
        for row in range(len(values)):
            squared_norms[row] += np.int32(values[row]) * np.int32(values[row])
    if squared_norms.max() > max_squared_norm:
        for row in range(len(squared_norms)):
            if squared_norms[row] > max_squared_norm:
                residuals[:, row] = 0
                squared_norms[row] = 0


@_compile
def _count_levels(tile: _Tile, level_counts: Sums, counts: Sums) -> None:
    weights, offset = tile.weights, 1
    counts[0] += np.count_nonzero(weights)
    for variable, level_count in enumerate(level_counts):
        column = tile.codes[variable]
        for level in range(level_count):
            total, code = np.int32(0), np.int16(level)
            for row in range(len(column)):
                total = np.int32(total + ((weights[row] != 0) & (column[row] == code)))
            counts[offset + level] += total
        offset += level_count


@_compile
def sum_moments(
    codes: Codes, layout: Layout, feature_count: int, level_counts: Sums
) -> tuple[Sums, Sums, Sums, Sums]:
    """Return the number of records followed by their counts for each level of x and of y, the design's
    Gram matrix, the responses' products with the design, and the responses' sums of squares."""
    column_count, tile = len(layout.column_scales), _create_tile(layout)
    counts = np.zeros(1 + level_counts.sum(), np.int64)
    gram = np.zeros((column_count, column_count), np.int64)
    cross_products = np.zeros((feature_count, column_count), np.int64)
    squares = np.zeros(feature_count, np.int64)
    responses, weights = np.empty((feature_count, TILE_ROW_COUNT), np.int16), tile.weights
    is_complete, start = _find_complete_rows(codes, layout.code_rows), 0
    while start < len(is_complete):
        start = _gather_rows(codes, layout, is_complete, start, tile)
        _fill_design(layout, tile)
        for feature in range(feature_count):
            source, target = tile.features[feature], responses[feature]
            for row in range(len(target)):
                target[row] = _quantize(source[row] * np.float32(RESPONSE_UNIT) * weights[row])
            squares[feature] += _sum_products(target, target)
        _add_gram(tile.design, gram)
        _add_cross_products(responses, tile.design, cross_products)
        _count_levels(tile, level_counts, counts)
    return counts, gram, cross_products, squares


@_compile
def sum_newton_terms(
    codes: Codes, layout: Layout, fit: Fit, max_squared_norms: Sums, logistic_features: NDArray[np.int64]
) -> tuple[Sums, Sums]:
    """Return each feature's score, and 4 times the information matrix of each of `logistic_features`."""
    (feature_count, column_count), tile = fit.coefficients.shape, _create_tile(layout)
    scores = np.zeros((feature_count, column_count), np.int64)
    information = np.zeros((len(logistic_features), column_count, column_count), np.int64)
    means = np.empty((feature_count, TILE_ROW_COUNT), np.float32)
    residuals = np.empty((feature_count, TILE_ROW_COUNT), np.int16)
    weighted_design = np.empty_like(tile.design)
    is_complete, start = _find_complete_rows(codes, layout.code_rows), 0
    while start < len(is_complete):
        start = _gather_rows(codes, layout, is_complete, start, tile)
        _fill_design(layout, tile)
        _predict_means(fit, tile.design, means)
        _fill_residuals(fit, tile, means, residuals)
        for response in range(2):
            group = residuals[fit.offsets[response] : fit.offsets[response + 1]]
            _limit_norms(group, max_squared_norms[response], tile.indices)
        _add_cross_products(residuals, tile.design, scores)
        for index, feature in enumerate(logistic_features):
            factors = means[feature]
            for row in range(len(factors)):
                variance = np.float32(4) * factors[row] * (_ONE - factors[row])
                factors[row] = np.sqrt(_clamp(variance, _ZERO, _ONE))
            for column in range(column_count):
                source, target = tile.design[column], weighted_design[column]
                for row in range(len(target)):
                    target[row] = _quantize(factors[row] * np.float32(source[row]))
            _add_gram(weighted_design, information[index])
    return scores, information


@_compile
def _fill_magnitudes(residuals: Codes, weights: Floats, magnitudes: Codes) -> None:
    unit = np.float32(RESPONSE_UNIT / RESIDUAL_CLIP)
    limit, center = unit * np.float32(MAGNITUDE_CLIP), unit * np.float32(MAGNITUDE_CENTER)
    for row in range(len(residuals)):
        magnitude = _clamp(abs(np.float32(residuals[row])), _ZERO, limit)
        magnitudes[row] = _quantize((magnitude - center) * weights[row])


@_compile
def _count_probabilities(x_means: Floats, y_means: Floats, weights: Floats, counts: Sums) -> None:
    """Count fitted probabilities in bins that are uniform in sqrt(p) - sqrt(1 - p)."""
    half, last = np.float32(PROBABILITY_BIN_COUNT / 2), np.float32(PROBABILITY_BIN_COUNT - 1)
    for means in (x_means, y_means):
        for row in range(len(means)):
            position = (np.sqrt(means[row]) - np.sqrt(_ONE - means[row]) + _ONE) * half
            means[row] = _clamp(position, _ZERO, last)
    for row in range(len(weights)):
        counts[np.int32(x_means[row]), np.int32(y_means[row])] += np.int32(weights[row])


@_compile
def sum_residual_products(
    codes: Codes, layout: Layout, fit: Fit, max_squared_norms: Sums, counts_probabilities: bool
) -> tuple[Sums, Sums, Sums, Sums]:
    """Return the residual features' Gram matrix, their products with the design, the sum of
    |x features|**2 * |y features|**2 / RESPONSE_UNIT**2, and counts of the fitted probabilities.

    A Gaussian response has the magnitude of its residual as a second residual feature.
    """
    (feature_count, column_count), tile = fit.coefficients.shape, _create_tile(layout)
    x_count = fit.offsets[1] + (fit.families[0] == GAUSSIAN)
    total_count = x_count + feature_count - fit.offsets[1] + (fit.families[1] == GAUSSIAN)
    gram = np.zeros((total_count, total_count), np.int64)
    scores = np.zeros((total_count, column_count), np.int64)
    fourth_moment = np.zeros(1, np.int64)
    probability_counts = np.zeros((PROBABILITY_BIN_COUNT, PROBABILITY_BIN_COUNT), np.int64)
    means = np.empty((feature_count, TILE_ROW_COUNT), np.float32)
    residuals = np.empty((feature_count, TILE_ROW_COUNT), np.int16)
    features = np.empty((total_count, TILE_ROW_COUNT), np.int16)
    squared_norms = np.empty((2, TILE_ROW_COUNT), np.int32)
    is_complete, start = _find_complete_rows(codes, layout.code_rows), 0
    while start < len(is_complete):
        start = _gather_rows(codes, layout, is_complete, start, tile)
        _fill_design(layout, tile)
        _predict_means(fit, tile.design, means)
        _fill_residuals(fit, tile, means, residuals)
        for response in range(2):
            group = features[x_count:] if response else features[:x_count]
            for index in range(fit.offsets[response + 1] - fit.offsets[response]):
                source, target = residuals[fit.offsets[response] + index], group[index]
                for row in range(len(target)):
                    target[row] = source[row]
            if fit.families[response] == GAUSSIAN:
                _fill_magnitudes(group[0], tile.weights, group[1])
            _limit_norms(group, max_squared_norms[response], squared_norms[response])
        _add_gram(features, gram)
        _add_cross_products(features, tile.design, scores)
        x_norms, y_norms, total = squared_norms[0], squared_norms[1], np.int64(0)
        for row in range(len(x_norms)):
            total += np.int64(x_norms[row]) * np.int64(y_norms[row]) // RESPONSE_UNIT**2
        fourth_moment[0] += total
        if counts_probabilities:
            _count_probabilities(means[0], means[1], tile.weights, probability_counts)
    return gram, scores, fourth_moment, probability_counts


@_compile
def count_cells(codes: Codes, code_rows: NDArray[np.int64], level_counts: Sums) -> tuple[Sums]:
    """Return the flattened contingency table of the complete rows. Each adds 1 to exactly one cell."""
    cell_count = level_counts.prod()
    # Consecutive rows count into different copies, so that equal cells do not wait for one another.
    counts = np.zeros((4, cell_count + 1), np.int64)
    cells = np.empty(TILE_ROW_COUNT, np.int32)
    for start in range(0, codes.shape[1], TILE_ROW_COUNT):
        cells[:] = 0
        for variable, code_row in enumerate(code_rows):
            column = codes[code_row, start : start + TILE_ROW_COUNT]
            level_count, incomplete = np.int32(level_counts[variable]), np.int32(cell_count)
            for row in range(len(column)):
                cell = np.int32(cells[row] * level_count + column[row])
                is_valid = (column[row] >= 0) & (column[row] < level_count) & (cell < incomplete)
                cells[row] = cell if is_valid else incomplete
        for row in range(min(TILE_ROW_COUNT, codes.shape[1] - start)):
            counts[row & 3, np.uint32(cells[row])] += 1
    return (counts.sum(axis=0)[:cell_count],)
