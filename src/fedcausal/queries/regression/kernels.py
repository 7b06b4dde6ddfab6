"""One pass of a regression query over one block of codes. Every result is an exact integer sum."""

from typing import NamedTuple

import numpy as np

from fedcausal.numerics.compilation import (
    borrow_arrays,
    compile_inline,
    compile_kernel,
    compile_shared_subroutine,
)
from fedcausal.numerics.products import (
    BLOCK_SIZE,
    COLUMN_STRIDE,
    TILE_ROW_COUNT,
    Blocks,
    Codes,
    Sums,
    add_products,
    align_columns,
)
from fedcausal.numerics.simd import (
    LANE_COUNT,
    add_wrapped,
    apply_mask,
    broadcast_short,
    convert_to_floats,
    load_lanes,
    load_shorts,
    mask_equal,
    multiply_high,
    store_lanes,
    sum_lanes,
)
from fedcausal.queries.regression.residuals import (
    GAUSSIAN,
    LOGIT,
    NORM_STEP,
    RESIDUAL_UNIT,
    Fit,
    fill_continuous_residuals,
    fill_discrete_residuals,
    fill_information_weights,
    fill_magnitudes,
    fill_means,
)
from fedcausal.queries.regression.tiles import (
    FAMILY,
    LEVEL_COUNT,
    START,
    STOP,
    WEIGHT_UNIT,
    Floats,
    Indices,
    Layout,
    Tile,
    clamp_lanes,
    fill_main_columns,
    fill_products_and_weights,
    scale_columns,
)
from fedcausal.queries.row_level.answer import PROBABILITY_BIN_COUNT

# The first pass sums products with the features, and the later ones with their residuals.
MOMENT_PASS, NEWTON_PASS, PRODUCT_PASS = range(3)
# A record counts with the square of its weight, in this unit.
COUNT_UNIT = WEIGHT_UNIT**2 >> 16
# The integer that represents 1 in 16 p (1 - p) q (1 - q), which is at most 1.
VARIANCE_PRODUCT_UNIT = 2**20


class PassPlan(NamedTuple):
    kind: int
    # The products of the tile's columns, and those of an information matrix.
    blocks: Blocks
    information_blocks: Blocks
    information_count: int
    total_count: int


def sum_block(
    codes: Codes, code_rows: Indices, layout: Layout, fit: Fit, plan: PassPlan
) -> tuple[Sums, Sums]:
    """Return the sums of the products that `plan` lists, in blocks, and the pass's other totals.

    A Newton pass appends the blocks of 4 times the information matrix of each logistic feature.
    The totals of a moment pass are the number of records, and their counts for each level of x and of y.
    Those of a product pass are the sum of |x residual features|**2 * |y residual features|**2 divided by
    RESIDUAL_UNIT**2, and for a binary pair what `_count_probabilities` adds.
    """
    sums = np.zeros(
        (len(plan.blocks) + plan.information_count * len(plan.information_blocks), BLOCK_SIZE), np.int64
    )
    totals, feature_count = np.zeros(plan.total_count, np.int64), len(layout.feature_levels)
    # Besides the tile's columns: 2 for norms, the scratch of `_add_information`, and 1 for alignment.
    count = layout.basis_size * (2 if plan.information_count else 1) + feature_count + len(layout.factors) + 7
    shorts = np.empty(count * COLUMN_STRIDE, np.int16)
    floats = np.empty((feature_count + 2) * COLUMN_STRIDE, np.float32)
    _sum_tiles(codes, code_rows, layout, fit, plan, shorts, floats, sums, totals)
    return sums, totals


@compile_kernel
def _sum_tiles(
    codes: Codes,
    code_rows: Indices,
    layout: Layout,
    fit: Fit,
    plan: PassPlan,
    shorts: Codes,
    floats: Floats,
    sums: Sums,
    totals: Sums,
) -> None:
    codes, code_rows, layout, fit, plan, shorts, floats, sums, totals = borrow_arrays(
        (codes, code_rows, layout, fit, plan, shorts, floats, sums, totals)
    )
    basis_size, responses, is_weighted = layout.basis_size, layout.responses, layout.weighted_norm > 0
    buffer, means = align_columns(shorts), align_columns(floats)
    size = basis_size + len(layout.feature_levels) + 2
    norms, rest = buffer[size : size + 2], buffer[size + 3 :]
    tile = Tile(buffer[:size], rest[: len(layout.factors)], buffer[size + 2 : size + 3])
    columns, weights, scratch = tile.columns, tile.weights[0], rest[len(layout.factors) :]
    # The columns that must be scaled. Without reduced weights, only products can be nonzero at a weight of 0,
    # and that does not matter where they are multiplied by residuals.
    if is_weighted:
        scaled = columns[: size - 2 if plan.kind == MOMENT_PASS else basis_size]
    else:
        scaled = columns[len(layout.knots) : basis_size - 1 if plan.kind == MOMENT_PASS else 0]
    for start in range(0, codes.shape[1], TILE_ROW_COUNT):
        fill_products_and_weights(codes, code_rows, start, layout, tile)
        fill_main_columns(codes, code_rows, start, layout, columns)
        if plan.kind == MOMENT_PASS:
            _count_levels(codes, code_rows, start, responses, weights, totals)
        else:
            if responses[0, FAMILY] == GAUSSIAN or responses[1, FAMILY] == GAUSSIAN:
                fill_continuous_residuals(layout, fit, columns)
            if is_weighted:
                fill_means(layout, fit, columns, means)
            for response in range(2):
                if responses[response, FAMILY] != GAUSSIAN:
                    fill_discrete_residuals(layout, response, tile, means, norms[response])
                    continue
                own = columns[basis_size + responses[response, START] :]
                if plan.kind == PRODUCT_PASS:
                    fill_magnitudes(
                        own[0], weights, is_weighted, columns[size - 2 + response], norms[response]
                    )
                scale_columns(own[: int(is_weighted)], weights, own)
        if plan.information_count:
            _add_information(layout, plan.information_blocks, tile, means, scratch, sums[len(plan.blocks) :])
        if plan.kind == PRODUCT_PASS:
            for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
                products = convert_to_floats(load_shorts(norms, (0, row))) * (NORM_STEP / RESIDUAL_UNIT) ** 2
                totals[0] += sum_lanes(products * convert_to_floats(load_shorts(norms, (1, row))))
            if len(totals) > 1:
                _count_probabilities(means, fit.odds, weights, totals[1:])
        scale_columns(scaled, weights, scaled)
        add_products(columns, plan.blocks, sums)


@compile_shared_subroutine
def _count_levels(
    codes: Codes, code_rows: Indices, start: int, responses: Indices, weights: Codes, counts: Sums
) -> None:
    x_count = responses[0, LEVEL_COUNT]
    for index in range(len(counts)):
        source = codes[code_rows[np.int64(index > x_count)]]
        level, totals = index - 1 - x_count * (index > x_count), broadcast_short(0)
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            values = multiply_high(load_shorts(weights, row), load_shorts(weights, row))
            if index:
                values = apply_mask(values, mask_equal(load_shorts(source, start + row), level))
            totals = add_wrapped(totals, values)
        counts[index] += sum_lanes(convert_to_floats(totals))


@compile_inline
def _add_information(
    layout: Layout, blocks: Blocks, tile: Tile, means: Floats, scratch: Codes, sums: Sums
) -> None:
    weights, columns, offset = scratch[0], scratch[1:], 0
    for response in range(2):
        fields = layout.responses[response]
        for feature in range(fields[START], fields[STOP] if fields[FAMILY] >= LOGIT else 0):
            fill_information_weights(tile.weights[0], means[feature], weights)
            scale_columns(tile.columns[: layout.basis_size], weights, columns)
            add_products(columns, blocks, sums[offset:])
            offset += len(blocks)


@compile_shared_subroutine
def _count_probabilities(means: Floats, odds: Floats, weights: Codes, counts: Sums) -> None:
    """Sum 16 p (1 - p) q (1 - q), then count each record in the bin of its p and q. Overwrites `means`."""
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        p, q, row_weights = load_lanes(means, (0, row)), load_lanes(means, (1, row)), load_lanes(weights, row)
        values = p * (1 - p) * q * (1 - q) * (16 * VARIANCE_PRODUCT_UNIT / WEIGHT_UNIT**2)
        counts[0] += sum_lanes(
            clamp_lanes(values * row_weights * row_weights + 0.5, 0, VARIANCE_PRODUCT_UNIT)
        )
    for response in range(2):
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            values = load_lanes(means, (response, row))
            positions = PROBABILITY_BIN_COUNT * values / (values + odds[response] * (1 - values))
            store_lanes(means, (response, row), clamp_lanes(positions, 0, PROBABILITY_BIN_COUNT - 1))
    for row in range(TILE_ROW_COUNT):
        index = np.uint32(means[0, row]) * np.uint32(PROBABILITY_BIN_COUNT) + np.uint32(means[1, row])
        counts[1 + index] += np.int64(weights[row]) * weights[row] >> 16
