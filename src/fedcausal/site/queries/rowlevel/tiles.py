"""Turns the complete records of a block into tiles of design columns.

Each value comes from integer and IEEE float32 operations on one record, in a fixed order, and is rounded
to an integer before it is summed. Nothing uses fastmath, BLAS or libm, so sums are the same for any
machine, thread count and row order.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.site.queries.rowlevel.lanes import (
    LANE_COUNT,
    Lanes,
    add_saturated,
    add_wrapped,
    broadcast_float,
    broadcast_short,
    compute_short_magnitudes,
    convert_to_floats,
    load_lanes,
    load_shorts,
    mask_lanes,
    multiply_high,
    multiply_high_signed,
    multiply_low,
    select_larger,
    select_smaller,
    select_smaller_short,
    store_lanes,
    subtract_saturated,
)
from fedcausal.site.queries.rowlevel.products import (
    TILE_ROW_COUNT,
    Codes,
    allocate_columns,
    compile_inline,
    compile_leaf,
    compile_subroutine,
)

Floats = NDArray[np.float32]

# The code of a missing value in a block of codes.
MISSING = -32768
# The integer that represents 1 in a design column.
DESIGN_UNIT = 256
# The value of design column 0.
INTERCEPT_VALUE = 0.5
# A hat takes the position (code + POSITION_OFFSET) * POSITION_UNIT, which fits uint16.
POSITION_OFFSET, POSITION_UNIT = 2560, 4
# The integer that represents 1 in a factor. A factor's magnitude is below 5.6.
FACTOR_UNIT = 4096
# A product column is this multiple of the product of three factors.
PRODUCT_SCALE = 0.25
# Squared norms are bounded in multiples of this, which fit uint16.
_NORM_UNIT = 256


class Layout(NamedTuple):
    """How a record's codes become features and design columns.

    A shape (a, b, c, d, lower, upper) is the function clamp(min(a * code + b, c * code + d), lower, upper).
    A hat (left, rise, right, fall, gain) is gain * min((position - left) * rise, (right - position) * fall),
    with each product shifted right by 16 bits, between the positions left and right. Elsewhere it is 0.
    The design has an intercept, the hats of each conditioner, and products.
    """

    # For each variable of the query, its row in the block of codes.
    code_rows: NDArray[np.int64]
    # The features of x, then those of y.
    feature_variables: NDArray[np.int64]
    feature_shapes: Floats
    hats: NDArray[np.uint16]
    # Conditioner i owns the hats from `hat_offsets[i]` to `hat_offsets[i + 1]`. Only neighbors overlap.
    hat_offsets: NDArray[np.int64]
    # A factor is a hat, then an offset that is added modulo 2**16, then the index of its variable.
    factors: NDArray[np.uint16]
    # For each product column, the indices of three factors.
    product_factors: NDArray[np.int64]
    # For each design column, as `add_banded_gram` takes them.
    band_stops: NDArray[np.int64]
    # A record whose design row has a larger squared norm is left out of every sum.
    max_squared_norm: int


class Tile(NamedTuple):
    # One row for each variable of the query.
    codes: Codes
    features: Floats
    factors: Codes
    design: Codes
    # 1 for a record that counts, 0 for padding and for a record that is left out.
    weights: Floats
    # The rows of the block that the tile holds.
    indices: NDArray[np.int32]
    # For each row of the block.
    is_complete: NDArray[np.uint8]


@compile_inline
def clamp_lanes(values: Lanes, lower: float, upper: float) -> Lanes:
    """NaN becomes `lower`, so no input escapes a sensitivity bound."""
    return select_smaller(select_larger(values, lower), upper)


@compile_inline
def _load_positions(codes: Codes, variable: int, row: int) -> Lanes:
    return multiply_low(add_wrapped(load_shorts(codes, (variable, row)), POSITION_OFFSET), POSITION_UNIT)


@compile_inline
def _evaluate_hat(hats: NDArray[np.uint16], index: int | np.uint64, positions: Lanes) -> Lanes:
    rising = multiply_high(subtract_saturated(positions, hats[index, 0]), hats[index, 1])
    falling = multiply_high(subtract_saturated(hats[index, 2], positions), hats[index, 3])
    return multiply_low(select_smaller_short(rising, falling), hats[index, 4])


@compile_inline
def _add_squares(squared_norms: Lanes, magnitudes: Lanes) -> Lanes:
    """Add more than magnitudes**2 / _NORM_UNIT, or saturate."""
    scaled = multiply_low(select_smaller_short(magnitudes, 4095), 16)
    return add_saturated(squared_norms, add_wrapped(multiply_high(scaled, scaled), 1))


@compile_subroutine
def create_tile(codes: Codes, layout: Layout) -> Tile:
    is_complete = np.ones(codes.shape[1], np.uint8)
    for code_row in layout.code_rows:
        column = codes[code_row]
        for row in range(len(column)):
            is_complete[row] &= column[row] != MISSING
    return Tile(
        allocate_columns(len(layout.code_rows), np.int16),
        allocate_columns(len(layout.feature_variables), np.float32),
        allocate_columns(len(layout.factors), np.int16),
        allocate_columns(len(layout.band_stops), np.int16),
        allocate_columns(np.int64(1), np.float32)[0],
        np.empty(TILE_ROW_COUNT, np.int32),
        is_complete,
    )


@compile_leaf
def fill_tile(codes: Codes, layout: Layout, start: int, tile: Tile) -> int:
    """Fill the tile with the next complete rows from row `start`, and return the row to continue from.

    A row that exceeds `layout.max_squared_norm` gets the weight 0. Its design values stay, and may be large.
    """
    stop = _gather_rows(codes, layout, start, tile)
    for feature in range(len(tile.features)):
        a, b, c, d, lower, upper = layout.feature_shapes[feature]
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            source = load_lanes(tile.codes, (layout.feature_variables[feature], row))
            values = clamp_lanes(select_smaller(a * source + b, c * source + d), lower, upper)
            store_lanes(tile.features, (feature, row), values)
    for factor in range(len(tile.factors)):
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            positions = _load_positions(tile.codes, np.int64(layout.factors[factor, 6]), row)
            values = add_wrapped(_evaluate_hat(layout.factors, factor, positions), layout.factors[factor, 5])
            store_lanes(tile.factors, (factor, row), values)
    _fill_design(layout, tile)
    return stop


@compile_leaf
def _fill_design(layout: Layout, tile: Tile) -> None:
    design, factors, offsets, intercept = (
        tile.design,
        tile.factors,
        layout.hat_offsets,
        INTERCEPT_VALUE * DESIGN_UNIT,
    )
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        store_lanes(design, (0, row), broadcast_short(intercept))
        squared_norms = broadcast_short(intercept * intercept / _NORM_UNIT)
        for conditioner in range(len(offsets) - 1):
            positions = _load_positions(tile.codes, 2 + conditioner, row)
            # Sums of every second hat. At most one term of each is not 0, and more would overstate the norm.
            sums, other_sums = broadcast_short(0), broadcast_short(0)
            for index in range(np.uint64(offsets[conditioner]), np.uint64(offsets[conditioner + 1])):
                values = _evaluate_hat(layout.hats, index, positions)
                store_lanes(design, (1 + np.int64(index), row), values)
                sums, other_sums = other_sums, add_saturated(sums, values)
            squared_norms = _add_squares(_add_squares(squared_norms, sums), other_sums)
        for product in range(len(layout.product_factors)):
            first, second, third = layout.product_factors[product]
            values = multiply_high_signed(
                load_shorts(factors, (first, row)), load_shorts(factors, (second, row))
            )
            # The units are 256, then 1024, and finally PRODUCT_SCALE * DESIGN_UNIT.
            values = multiply_high_signed(multiply_low(values, 4), load_shorts(factors, (third, row)))
            store_lanes(design, (1 + len(layout.hats) + product, row), values)
            squared_norms = _add_squares(squared_norms, compute_short_magnitudes(values))
        is_within_bound = convert_to_floats(squared_norms) <= layout.max_squared_norm // _NORM_UNIT
        store_lanes(tile.weights, row, load_lanes(tile.weights, row) * is_within_bound)


@compile_leaf
def mask_design(design: Codes, weights: Floats) -> None:
    """Zero the design rows of weight 0."""
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        row_weights = load_lanes(weights, row)
        for column in range(len(design)):
            mask_lanes(design, (column, row), row_weights)


@compile_leaf
def _gather_rows(codes: Codes, layout: Layout, start: int, tile: Tile) -> int:
    is_complete, indices = tile.is_complete, tile.indices
    stop, complete_count = min(start + TILE_ROW_COUNT, len(is_complete)), np.int32(0)
    flags = is_complete[start:stop]
    for row in range(len(flags)):
        complete_count = np.int32(complete_count + flags[row])
    count = len(flags)
    if complete_count == count:
        for variable, code_row in enumerate(layout.code_rows):
            source, target = codes[code_row][start:stop], tile.codes[variable]
            for row in range(count):
                target[row] = source[row]
    else:
        count, stop = 0, start
        while count < TILE_ROW_COUNT and stop < len(is_complete):
            indices[np.uint32(count)] = stop
            count += is_complete[np.uint32(stop)]
            stop += 1
        for variable, code_row in enumerate(layout.code_rows):
            source, target = codes[code_row], tile.codes[variable]
            for row in range(count):
                target[row] = source[np.uint32(indices[row])]
    weights = tile.weights
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        store_lanes(weights, row, broadcast_float(1))
    for row in range(count, TILE_ROW_COUNT):
        weights[row] = 0
    return stop
