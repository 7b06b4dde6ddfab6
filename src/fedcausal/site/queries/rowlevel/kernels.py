"""The passes of a regression query over one block of codes. Every result is an exact integer sum."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.rowlevel.answers import PROBABILITY_BIN_COUNT
from fedcausal.site.queries.rowlevel.lanes import (
    LANE_COUNT,
    broadcast_float,
    load_lanes,
    round_lanes,
    store_lanes,
    sum_lanes,
)
from fedcausal.site.queries.rowlevel.products import (
    TILE_ROW_COUNT,
    Codes,
    Sums,
    add_banded_gram,
    add_cross_products,
    allocate_columns,
    compile_kernel,
    compile_leaf,
)
from fedcausal.site.queries.rowlevel.residuals import (
    GAUSSIAN,
    RESPONSE_UNIT,
    Fit,
    fill_means,
    fill_residuals,
    weight_design,
)
from fedcausal.site.queries.rowlevel.tiles import (
    Floats,
    Layout,
    Tile,
    clamp_lanes,
    create_tile,
    fill_tile,
    mask_design,
)


@compile_leaf
def _count_levels(tile: Tile, level_counts: Sums, counts: Sums) -> None:
    totals, offset = broadcast_float(0), 1
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        totals += load_lanes(tile.weights, row)
    counts[0] += sum_lanes(totals)
    for variable in range(2):
        for level in range(level_counts[variable]):
            totals = broadcast_float(0)
            for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
                totals += load_lanes(tile.weights, row) * (load_lanes(tile.codes, (variable, row)) == level)
            counts[offset + level] += sum_lanes(totals)
        offset += level_counts[variable]


@compile_leaf
def _fill_responses(tile: Tile, responses: Codes, squares: Sums) -> None:
    for feature in range(len(responses)):
        # A lane adds 8 squares of at most 2**20, which is exact in float32.
        totals = broadcast_float(0)
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            values = load_lanes(tile.features, (feature, row)) * RESPONSE_UNIT
            values = round_lanes(values * load_lanes(tile.weights, row))
            store_lanes(responses, (feature, row), values)
            totals += values * values
        squares[feature] += sum_lanes(totals)


@compile_kernel
def sum_moments(codes: Codes, layout: Layout, feature_count: int, level_counts: Sums) -> tuple[Sums, ...]:
    """Return the number of records followed by their counts for each level of x and of y, the design's
    Gram matrix, the responses' products with the design, and the responses' sums of squares."""
    tile, column_count = create_tile(codes, layout), len(layout.band_stops)
    counts = np.zeros(1 + level_counts.sum(), np.int64)
    gram = np.zeros((column_count, column_count), np.int64)
    cross_products = np.zeros((feature_count, column_count), np.int64)
    squares = np.zeros(feature_count, np.int64)
    responses, start = allocate_columns(feature_count, np.int16), np.int64(0)
    while start < codes.shape[1]:
        start = fill_tile(codes, layout, start, tile)
        mask_design(tile.design, tile.weights)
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
    tile, (feature_count, column_count) = create_tile(codes, layout), fit.coefficients.shape[:2]
    scores = np.zeros((feature_count, column_count), np.int64)
    information = np.zeros((len(logistic_features), column_count, column_count), np.int64)
    means, squared_norms = (
        allocate_columns(feature_count, np.float32),
        allocate_columns(np.int64(2), np.float32),
    )
    residuals, weighted_design = (
        allocate_columns(feature_count, np.int16),
        allocate_columns(column_count, np.int16),
    )
    start = np.int64(0)
    while start < codes.shape[1]:
        start = fill_tile(codes, layout, start, tile)
        fill_means(fit, tile.design, means)
        for response in range(2):
            group = residuals[fit.offsets[response] : fit.offsets[response + 1]]
            fill_residuals(
                fit, response, tile, means, max_squared_norms[response], group, squared_norms[response]
            )
        add_cross_products(residuals, tile.design, scores)
        for index, feature in enumerate(logistic_features):
            weight_design(tile.design, tile.weights, means[feature], weighted_design)
            add_banded_gram(weighted_design, layout.band_stops, information[index])
    return scores, information


@compile_leaf
def _count_probabilities(means: Floats, reference_odds: Floats, weights: Floats, counts: Sums) -> None:
    """Count each record in the bin of its two fitted probabilities. Overwrites `means`."""
    for response in range(2):
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            values = load_lanes(means, (response, row))
            positions = PROBABILITY_BIN_COUNT * values / (values + reference_odds[response] * (1 - values))
            store_lanes(means, (response, row), clamp_lanes(positions, 0, PROBABILITY_BIN_COUNT - 1))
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
    tile, (feature_count, column_count) = create_tile(codes, layout), fit.coefficients.shape[:2]
    x_count = fit.offsets[1] + (fit.families[0] == GAUSSIAN)
    total_count = x_count + feature_count - fit.offsets[1] + (fit.families[1] == GAUSSIAN)
    gram = np.zeros((total_count, total_count), np.int64)
    scores = np.zeros((total_count, column_count), np.int64)
    fourth_moment = np.zeros(1, np.int64)
    probability_counts = np.zeros((PROBABILITY_BIN_COUNT, PROBABILITY_BIN_COUNT), np.int64)
    means, squared_norms = (
        allocate_columns(feature_count, np.float32),
        allocate_columns(np.int64(2), np.float32),
    )
    features, start = allocate_columns(total_count, np.int16), np.int64(0)
    while start < codes.shape[1]:
        start = fill_tile(codes, layout, start, tile)
        fill_means(fit, tile.design, means)
        for response in range(2):
            group = features[x_count:] if response else features[:x_count]
            fill_residuals(
                fit, response, tile, means, max_squared_norms[response], group, squared_norms[response]
            )
        add_cross_products(features, features, gram)
        add_cross_products(features, tile.design, scores)
        x_norms, y_norms, total = squared_norms[0], squared_norms[1], np.int64(0)
        for row in range(TILE_ROW_COUNT):
            product = np.uint64(np.uint32(np.int32(x_norms[row]))) * np.uint64(
                np.uint32(np.int32(y_norms[row]))
            )
            total += np.int64(product // np.uint64(RESPONSE_UNIT**2))
        fourth_moment[0] += total
        if len(reference_odds):
            _count_probabilities(means, reference_odds, tile.weights, probability_counts)
    return gram, scores, fourth_moment, probability_counts
