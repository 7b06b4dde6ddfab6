"""Turns the complete records of a block into tiles of design columns.

Each value comes from IEEE float32 operations on one record, in a fixed order, and is rounded to an integer
before it is summed. Nothing uses fastmath, BLAS or libm, so sums are the same for any machine, thread
count and row order.
"""

from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.site.queries.rowlevel.products import (
    MAX_MAGNITUDE,
    TILE_ROW_COUNT,
    Codes,
    allocate_columns,
    compile_leaf,
    compile_subroutine,
)

Floats = NDArray[np.float32]

# The code of a missing value in a block of codes.
MISSING = -32768
# The integer that represents 1 in a design column.
DESIGN_UNIT = 256


class Layout(NamedTuple):
    """How a record's codes become features and design columns.

    A shape (a, b, c, d, lower, upper) is the function clamp(min(a * code + b, c * code + d), lower, upper).
    """

    # For each variable of the query, its row in the block of codes.
    code_rows: NDArray[np.int64]
    # The features of x, those of y, then the factors of the product columns.
    feature_variables: NDArray[np.int64]
    feature_shapes: Floats
    # The design columns of one variable. The product columns follow them.
    column_variables: NDArray[np.int64]
    column_shapes: Floats
    # A product column is `product_scale` times the product of three features.
    product_factors: NDArray[np.int64]
    product_scale: np.float32
    # For each design column, as `add_banded_gram` takes them.
    band_stops: NDArray[np.int64]
    # A record whose design row has a larger squared norm is left out of every sum.
    max_squared_norm: int


class Tile(NamedTuple):
    # One row for each variable of the query.
    codes: Floats
    features: Floats
    design: Codes
    # 1 for a record that counts, 0 for padding and for a record that is left out.
    weights: Floats
    scratch: NDArray[np.int32]
    # For each row of the block.
    is_complete: NDArray[np.uint8]


@numba.njit(inline="always")
def quantize_value(value: np.float32) -> np.int16:
    return np.int16(np.int32(np.rint(value)))


@numba.njit(inline="always")
def clamp_value(value: np.float32, lower: np.float32, upper: np.float32) -> np.float32:
    """NaN becomes `lower`, so no input escapes a sensitivity bound."""
    value = value if value > lower else lower
    return value if value < upper else upper


@compile_subroutine
def create_tile(codes: Codes, layout: Layout) -> Tile:
    is_complete = np.ones(codes.shape[1], np.uint8)
    for code_row in layout.code_rows:
        column = codes[code_row]
        for row in range(len(column)):
            is_complete[row] &= column[row] != MISSING
    return Tile(
        np.zeros((len(layout.code_rows), TILE_ROW_COUNT), np.float32),
        np.empty((len(layout.feature_variables), TILE_ROW_COUNT), np.float32),
        allocate_columns(len(layout.band_stops)),
        np.empty(TILE_ROW_COUNT, np.float32),
        np.empty(TILE_ROW_COUNT, np.int32),
        is_complete,
    )


@compile_leaf
def fill_tile(codes: Codes, layout: Layout, start: int, tile: Tile) -> int:
    """Fill the tile with the next complete rows from row `start`, and return the row to continue from.

    Afterwards no design row exceeds `layout.max_squared_norm`, and a row of weight 0 is all zeros.
    """
    stop = _gather_rows(codes, layout, start, tile)
    for feature, variable in enumerate(layout.feature_variables):
        a, b, c, d, lower, upper = layout.feature_shapes[feature]
        source, target = tile.codes[variable], tile.features[feature]
        for row in range(TILE_ROW_COUNT):
            left, right = a * source[row] + b, c * source[row] + d
            target[row] = clamp_value(left if left < right else right, lower, upper)
    _fill_design(layout, tile)
    squared_norms, weights, excluded_count = tile.scratch, tile.weights, 0
    for row in range(TILE_ROW_COUNT):
        weights[row] = weights[row] if squared_norms[row] <= layout.max_squared_norm else np.float32(0)
        excluded_count += weights[row] == 0
    if excluded_count:
        # The scratch row is free again, and holds a bit mask for each record.
        masks = tile.scratch.view(np.int16)
        for row in range(TILE_ROW_COUNT):
            masks[row] = -1 if weights[row] else 0
        for column in range(len(tile.design)):
            values = tile.design[column]
            for row in range(TILE_ROW_COUNT):
                values[row] &= masks[row]
    return stop


@compile_leaf
def _gather_rows(codes: Codes, layout: Layout, start: int, tile: Tile) -> int:
    is_complete, indices = tile.is_complete, tile.scratch
    stop, count = min(start + TILE_ROW_COUNT, len(is_complete)), 0
    flags = is_complete[start:stop]
    for row in range(len(flags)):
        count += flags[row]
    if count == len(flags):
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
    for row in range(TILE_ROW_COUNT):
        weights[row] = row < count
    return stop


@compile_leaf
def _fill_design(layout: Layout, tile: Tile) -> None:
    """Compute the design columns, and each row's squared norm in `tile.scratch`."""
    squared_norms, limit = tile.scratch, np.float32(MAX_MAGNITUDE)
    for row in range(TILE_ROW_COUNT):
        squared_norms[row] = 0
    for column, variable in enumerate(layout.column_variables):
        a, b, c, d, lower, upper = layout.column_shapes[column]
        source, values = tile.codes[variable], tile.design[column]
        for row in range(TILE_ROW_COUNT):
            left, right = a * source[row] + b, c * source[row] + d
            value = np.int32(np.rint(clamp_value(left if left < right else right, lower, upper)))
            values[row] = value
            squared_norms[row] += np.int32(value * value)
    for product in range(len(layout.product_factors)):
        factors, scale = layout.product_factors[product], layout.product_scale
        first, second, third = tile.features[factors[0]], tile.features[factors[1]], tile.features[factors[2]]
        values = tile.design[len(layout.column_variables) + product]
        for row in range(TILE_ROW_COUNT):
            value = np.int32(
                np.rint(clamp_value(scale * first[row] * second[row] * third[row], -limit, limit))
            )
            values[row] = value
            squared_norms[row] += np.int32(value * value)
