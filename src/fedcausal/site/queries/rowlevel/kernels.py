"""The passes of a regression query over one block of codes. Every result is an exact integer sum."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.rowlevel.answers import PROBABILITY_BIN_COUNT
from fedcausal.site.queries.rowlevel.products import (
    TILE_ROW_COUNT,
    Codes,
    Sums,
    add_banded_gram,
    add_cross_products,
    add_gram,
    allocate_columns,
    compile_kernel,
    compile_leaf,
)
from fedcausal.site.queries.rowlevel.residuals import (
    GAUSSIAN,
    RESPONSE_UNIT,
    Fit,
    fill_magnitudes,
    fill_residuals,
    limit_norms,
    weight_design,
)
from fedcausal.site.queries.rowlevel.tiles import (
    Floats,
    Layout,
    Tile,
    clamp_value,
    create_tile,
    fill_tile,
    quantize_value,
)


@compile_leaf
def _count_levels(tile: Tile, level_counts: Sums, counts: Sums) -> None:
    weights, offset, total = tile.weights, 1, np.int32(0)
    for row in range(TILE_ROW_COUNT):
        total = np.int32(total + (weights[row] != 0))
    counts[0] += total
    for variable, level_count in enumerate(level_counts):
        column = tile.codes[variable]
        for level in range(level_count):
            total, code = np.int32(0), np.float32(level)
            for row in range(TILE_ROW_COUNT):
                total = np.int32(total + ((weights[row] != 0) & (column[row] == code)))
            counts[offset + level] += total
        offset += level_count


@compile_leaf
def _fill_responses(tile: Tile, responses: Codes, squares: Sums) -> None:
    weights = tile.weights
    for feature in range(len(responses)):
        source, target, total = tile.features[feature], responses[feature], np.int32(0)
        for row in range(TILE_ROW_COUNT):
            value = quantize_value(source[row] * np.float32(RESPONSE_UNIT) * weights[row])
            target[row] = value
            total = np.int32(total + np.int32(value) * np.int32(value))
        squares[feature] += total


@compile_kernel
def sum_moments(codes: Codes, layout: Layout, feature_count: int, level_counts: Sums) -> tuple[Sums, ...]:
    """Return the number of records followed by their counts for each level of x and of y, the design's
    Gram matrix, the responses' products with the design, and the responses' sums of squares."""
    tile, column_count = create_tile(codes, layout), len(layout.band_stops)
    counts = np.zeros(1 + level_counts.sum(), np.int64)
    gram = np.zeros((column_count, column_count), np.int64)
    cross_products = np.zeros((feature_count, column_count), np.int64)
    squares = np.zeros(feature_count, np.int64)
    responses, start = allocate_columns(feature_count), np.int64(0)
    while start < codes.shape[1]:
        start = fill_tile(codes, layout, start, tile)
        _fill_responses(tile, responses, squares)
        _count_levels(tile, level_counts, counts)
        add_banded_gram(tile.design, layout.band_stops, gram)
        add_cross_products(responses, tile.design, cross_products)
    return counts, gram, cross_products, squares


@compile_kernel
def sum_newton_terms(
    codes: Codes, layout: Layout, fit: Fit, max_squared_norms: Sums, logistic_features: NDArray[np.int64]
) -> tuple[Sums, ...]:
    """Return each feature's score, and 4 times the information matrix of each of `logistic_features`."""
    tile, (feature_count, column_count) = create_tile(codes, layout), fit.coefficients.shape
    scores = np.zeros((feature_count, column_count), np.int64)
    information = np.zeros((len(logistic_features), column_count, column_count), np.int64)
    means = np.empty((feature_count, TILE_ROW_COUNT), np.float32)
    residuals, weighted_design = allocate_columns(feature_count), allocate_columns(column_count)
    start = np.int64(0)
    while start < codes.shape[1]:
        start = fill_tile(codes, layout, start, tile)
        for response in range(2):
            group = residuals[fit.offsets[response] : fit.offsets[response + 1]]
            fill_residuals(fit, response, tile, means, group)
            limit_norms(group, max_squared_norms[response], tile.scratch)
        add_cross_products(residuals, tile.design, scores)
        for index, feature in enumerate(logistic_features):
            weight_design(tile.design, means[feature], weighted_design)
            add_banded_gram(weighted_design, layout.band_stops, information[index])
    return scores, information


@compile_leaf
def _count_probabilities(means: Floats, reference_odds: Floats, weights: Floats, counts: Sums) -> None:
    """Count each record in the bin of its two fitted probabilities. Overwrites `means`."""
    zero, one, bin_count = np.float32(0), np.float32(1), np.float32(PROBABILITY_BIN_COUNT)
    for response in range(2):
        values, odds = means[response], reference_odds[response]
        for row in range(TILE_ROW_COUNT):
            position = bin_count * values[row] / (values[row] + odds * (one - values[row]))
            values[row] = clamp_value(position, zero, bin_count - one)
    for row in range(TILE_ROW_COUNT):
        counts[np.uint32(means[0, row]), np.uint32(means[1, row])] += np.int32(weights[row])


@compile_kernel
def sum_residual_products(
    codes: Codes, layout: Layout, fit: Fit, max_squared_norms: Sums, reference_odds: Floats
) -> tuple[Sums, ...]:
    """Return the residual features' Gram matrix, their products with the design, the sum of
    |x features|**2 * |y features|**2 / RESPONSE_UNIT**2, and a binary pair's counts of fitted probabilities.

    A Gaussian response has the magnitude of its residual as a second residual feature.
    `reference_odds` is empty unless both responses are binary.
    """
    tile, (feature_count, column_count) = create_tile(codes, layout), fit.coefficients.shape
    x_count = fit.offsets[1] + (fit.families[0] == GAUSSIAN)
    total_count = x_count + feature_count - fit.offsets[1] + (fit.families[1] == GAUSSIAN)
    gram = np.zeros((total_count, total_count), np.int64)
    scores = np.zeros((total_count, column_count), np.int64)
    fourth_moment = np.zeros(1, np.int64)
    probability_counts = np.zeros((PROBABILITY_BIN_COUNT, PROBABILITY_BIN_COUNT), np.int64)
    means = np.empty((feature_count, TILE_ROW_COUNT), np.float32)
    features, squared_norms = allocate_columns(total_count), np.empty((2, TILE_ROW_COUNT), np.int32)
    start = np.int64(0)
    while start < codes.shape[1]:
        start = fill_tile(codes, layout, start, tile)
        for response in range(2):
            group = features[x_count:] if response else features[:x_count]
            fill_residuals(fit, response, tile, means, group)
            if fit.families[response] == GAUSSIAN:
                fill_magnitudes(group[0], tile.weights, group[1])
            limit_norms(group, max_squared_norms[response], squared_norms[response])
        add_gram(features, gram)
        add_cross_products(features, tile.design, scores)
        x_norms, y_norms, total = squared_norms[0], squared_norms[1], np.int64(0)
        for row in range(TILE_ROW_COUNT):
            total += np.int64(x_norms[row]) * np.int64(y_norms[row]) // RESPONSE_UNIT**2
        fourth_moment[0] += total
        if len(reference_odds):
            _count_probabilities(means, reference_odds, tile.weights, probability_counts)
    return gram, scores, fourth_moment, probability_counts
