"""Turns the records of a block into tiles of basis columns, of which the design is an integer combination.

Each value comes from integer and IEEE float32 operations on one record, in a fixed order, and is rounded
to an integer before it is summed. Nothing uses fastmath, BLAS or libm, so sums are the same for any
machine, thread count and row order.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_inline, compile_kernel, compile_shared_subroutine
from fedcausal.numerics.products import MAX_MAGNITUDE, TILE_ROW_COUNT, Codes
from fedcausal.numerics.simd import (
    LANE_COUNT,
    Lanes,
    add_saturated,
    add_wrapped,
    apply_mask,
    broadcast_short,
    compute_short_magnitudes,
    compute_square_roots,
    convert_to_floats,
    convert_to_shorts,
    load_shorts,
    mask_at_most,
    mask_equal,
    multiply_high,
    multiply_high_signed,
    multiply_low,
    prefetch_memory,
    select_larger,
    select_larger_signed,
    select_smaller,
    select_smaller_short,
    select_smaller_signed,
    shift_right_signed,
    store_lanes,
    subtract_saturated,
    subtract_wrapped,
)

Floats = NDArray[np.float32]
Indices = NDArray[np.int64]

# The code of a missing value in a block of codes.
MISSING = -32768
# The code of the largest normal score, and the integer that represents a feature of 1.
FEATURE_UNIT = 2040
# The value of the constant basis column, and of an indicator.
INDICATOR_UNIT = 252
# The integers that represent 1 in a factor, whose magnitude is below 5.6, and in a product of factors.
FACTOR_UNIT, PRODUCT_UNIT = 2048, 64
# The integer that represents a weight of 1.
WEIGHT_UNIT = 8192
# The integer that represents 1 in the squared norm of a design row. A line adds at most
# (LINE_NORM_GAIN * code)**2 / 2**16 to it, and a product column (PRODUCT_NORM_GAIN * value)**2 / 2**16.
NORM_UNIT, LINE_NORM_GAIN, PRODUCT_NORM_GAIN = 1024, 7, 32
# From this sum on, a term may have saturated.
_MAX_NORM = 65000


class Layout(NamedTuple):
    """How a record's codes become columns.

    The basis has the columns of each conditioner, the products, and a constant. A continuous conditioner has
    max(code - knot, 0) for each of its knots, then max(-code - knot, 0). A discrete one has an indicator
    for each level but the first. The features of x and y follow the basis.
    """

    # For each conditioner: its first column, its number of columns, and whether it is continuous.
    conditioners: Indices
    # For each column of a conditioner, its knot or level.
    knots: NDArray[np.uint16]
    # Rows (variable, center, limit, gain, offset): offset + gain * min(|code - center|, limit) modulo 2**16.
    factors: NDArray[np.uint16]
    # For each product column, the indices of three factors. The third is -1 if there are two.
    product_factors: Indices
    # For each feature, the first level at which it is 1, and the number of further levels.
    feature_levels: NDArray[np.uint16]
    # For x and y, a row with the fields that `residuals` names.
    responses: Indices
    basis_size: int
    # A record has the full weight if its lines and products add at most this to its squared norm.
    norm_limit: int
    # Any other record has the weight sqrt(weighted_norm / (fixed_norm + what they add)), in NORM_UNIT.
    # If `weighted_norm` is 0, it is left out, and no column needs to be scaled.
    weighted_norm: float
    fixed_norm: float


# The fields of a row of `Layout.responses`. Its features are those from START to STOP.
FAMILY, START, STOP, LEVEL_COUNT, MAX_SQUARED_NORM = range(5)


class Tile(NamedTuple):
    # The basis, the features or their residuals, and the magnitudes of continuous residuals.
    columns: Codes
    factors: Codes
    # One row. Padding and incomplete records have the weight 0.
    weights: Codes


@compile_inline
def clamp_lanes(values: Lanes, lower: float, upper: float) -> Lanes:
    """NaN becomes `lower`, so no input escapes a sensitivity bound."""
    return select_smaller(select_larger(values, lower), upper)


@compile_kernel
def select_complete_rows(codes: Codes, code_rows: Indices) -> Codes:
    """Return the codes of the records that have all of `code_rows`, in those rows' order, with padding."""
    is_complete = np.ones(codes.shape[1], np.uint8)
    for code_row in code_rows:
        column = codes[code_row]
        for row in range(len(column)):
            is_complete[row] &= column[row] != MISSING
    indices, count = np.empty(len(is_complete) + 1, np.uint32), np.uint64(0)
    for row in range(len(is_complete)):
        indices[count] = row
        count += np.uint64(is_complete[row])
    selected = np.empty((len(code_rows), -(-np.int64(count) // TILE_ROW_COUNT) * TILE_ROW_COUNT), np.int16)
    for variable, code_row in enumerate(code_rows):
        source, target = codes[code_row], selected[variable]
        for index in range(count):
            target[index] = source[indices[index]]
        for index in range(count, np.uint64(len(target))):
            target[index] = MISSING
    return selected


@compile_shared_subroutine
def fill_main_columns(codes: Codes, code_rows: Indices, start: int, layout: Layout, columns: Codes) -> None:
    """Fill the conditioners' columns and the features, after `fill_products_and_weights`.

    No weight is applied, but a record of weight 0 has zeros in all columns but the products.
    """
    knots, conditioners = layout.knots, layout.conditioners
    constants = columns[layout.basis_size - 1]
    for conditioner in range(len(conditioners)):
        first, count, is_continuous = conditioners[conditioner]
        source, half = codes[code_rows[2 + conditioner]], count >> 1
        if is_continuous:
            # The first knot is 0.
            above, below = columns[first], columns[first + half]
            for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
                values = apply_mask(load_shorts(source, start + row), mask_counted(constants, row))
                positive = select_larger_signed(values, 0)
                store_lanes(above, row, positive)
                store_lanes(below, row, subtract_wrapped(positive, values))
            for column in range(first + 1, first + half):
                knot, upper, lower = knots[column], columns[column], columns[column + half]
                for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
                    store_lanes(upper, row, subtract_saturated(load_shorts(above, row), knot))
                    store_lanes(lower, row, subtract_saturated(load_shorts(below, row), knot))
        else:
            for column in range(first, first + count):
                level, target = knots[column], columns[column]
                for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
                    is_level = mask_equal(load_shorts(source, start + row), level)
                    store_lanes(target, row, apply_mask(is_level, load_shorts(constants, row)))
    for response in range(2):
        source, fields = codes[code_rows[response]], layout.responses[response]
        for feature in range(fields[START], fields[STOP]):
            level, level_range = layout.feature_levels[feature]
            target, is_discrete = columns[layout.basis_size + feature], fields[LEVEL_COUNT] > 0
            for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
                values = load_shorts(source, start + row)
                if is_discrete:
                    is_set = mask_at_most(subtract_wrapped(values, level), level_range)
                    values = apply_mask(is_set, FEATURE_UNIT)
                store_lanes(target, row, apply_mask(values, mask_counted(constants, row)))


@compile_inline
def mask_counted(constants: Codes, row: int) -> Lanes:
    """Return which records have a weight, from the constant column before it is scaled."""
    return mask_equal(load_shorts(constants, row), INDICATOR_UNIT)


@compile_shared_subroutine
def fill_products_and_weights(
    codes: Codes, code_rows: Indices, start: int, layout: Layout, tile: Tile
) -> None:
    """Fill the products, the constant and the weights, from row `start` of the block."""
    columns, factors, product_factors = tile.columns, tile.factors, layout.product_factors
    for factor in range(len(layout.factors)):
        variable, center, limit, gain, offset = layout.factors[factor]
        source = codes[code_rows[variable]]
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            values = compute_short_magnitudes(subtract_wrapped(load_shorts(source, start + row), center))
            values = add_wrapped(multiply_low(select_smaller_short(values, limit), gain), offset)
            store_lanes(factors, (factor, row), values)
    norms, constants = tile.weights[0], columns[layout.basis_size - 1]
    # First the weights' row holds the squared norms. An incomplete record's norm is the largest.
    x, y = codes[code_rows[0]], codes[code_rows[1]]
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        smaller = select_smaller_signed(load_shorts(x, start + row), load_shorts(y, start + row))
        store_lanes(norms, row, mask_equal(smaller, MISSING))
        prefetch_memory(x, start + row + TILE_ROW_COUNT)
        prefetch_memory(y, start + row + TILE_ROW_COUNT)
    for conditioner in range(len(layout.conditioners)):
        source = codes[code_rows[2 + conditioner]]
        gain = LINE_NORM_GAIN * layout.conditioners[conditioner, 2]
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            values = load_shorts(source, start + row)
            prefetch_memory(source, start + row + TILE_ROW_COUNT)
            lines = multiply_low(values, gain)
            terms = add_saturated(multiply_high_signed(lines, lines), mask_equal(values, MISSING))
            store_lanes(norms, row, add_saturated(load_shorts(norms, row), terms))
    for product in range(len(product_factors)):
        first, second, third = product_factors[product]
        target = columns[len(layout.knots) + product]
        firsts, seconds = factors[first], factors[second]
        if third >= 0:
            # Reduce to two factors, scaled to give PRODUCT_UNIT. The constant column is still unused.
            for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
                values = multiply_high_signed(load_shorts(firsts, row), load_shorts(seconds, row))
                store_lanes(target, row, multiply_low(values, 16))
                store_lanes(constants, row, multiply_low(load_shorts(factors, (third, row)), 2))
            firsts, seconds = target, constants
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            values = multiply_high_signed(load_shorts(firsts, row), load_shorts(seconds, row))
            store_lanes(target, row, values)
            values = select_smaller_short(compute_short_magnitudes(values), MAX_MAGNITUDE)
            values = multiply_low(values, PRODUCT_NORM_GAIN)
            store_lanes(norms, row, add_saturated(load_shorts(norms, row), multiply_high(values, values)))
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        values = load_shorts(norms, row)
        is_counted = mask_at_most(values, layout.norm_limit)
        weights = apply_mask(is_counted, WEIGHT_UNIT)
        if layout.weighted_norm:
            ratios = layout.weighted_norm / (convert_to_floats(values) + layout.fixed_norm)
            reduced = convert_to_shorts(WEIGHT_UNIT * compute_square_roots(select_smaller(ratios, 1)))
            is_counted = mask_at_most(values, _MAX_NORM)
            weights = apply_mask(select_larger_signed(weights, reduced), is_counted)
        store_lanes(norms, row, weights)
        store_lanes(constants, row, apply_mask(is_counted, broadcast_short(INDICATOR_UNIT)))


@compile_inline
def apply_weights(values: Lanes, weights: Lanes) -> Lanes:
    """Multiply and round. A value whose weight is not 0 must be within MAX_MAGNITUDE."""
    doubled = multiply_high_signed(multiply_low(values, 2**17 // WEIGHT_UNIT), weights)
    return shift_right_signed(add_wrapped(doubled, 1), 1)


@compile_shared_subroutine
def scale_columns(columns: Codes, weights: Codes, scaled_columns: Codes) -> None:
    for column in range(len(columns)):
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            values = apply_weights(load_shorts(columns, (column, row)), load_shorts(weights, row))
            store_lanes(scaled_columns, (column, row), values)
