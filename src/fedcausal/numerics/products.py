"""Exact sums of products of int16 columns, at the speed of the processor's paired multiply-add.

That instruction (pmaddwd or vpdpwssd on x86) does twice the work of a float32 one, and no BLAS offers it.
Other CPUs give the same integers. See journal/integer-gram.md.
"""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_kernel, compile_shared_subroutine
from fedcausal.numerics.simd import (
    REGISTER_LANE_COUNT,
    add_paired_products,
    emit_rounded_product,
    get_array_data,
    shuffle_lanes,
)
from fedcausal.numerics.tiles import Tile, get_column_pointer

Sums = NDArray[np.int64]

# The most rows of one call, and the largest magnitude with which half of them sum to an int32.
MAX_ROW_COUNT, MAX_MAGNITUDE = 1024, 2047
# A block multiplies one, two or four left columns by this many right columns.
BLOCK_WIDTH = 4
# The sums of a block stay in registers, of which AVX2 has 16.
_LEFT_COUNT = 4 if REGISTER_LANE_COUNT == 32 else 2

_INT64 = ir.IntType(64)
_WORDS = ir.VectorType(ir.IntType(16), REGISTER_LANE_COUNT)
_ZERO_SUMS = ir.Constant(ir.VectorType(ir.IntType(32), REGISTER_LANE_COUNT // 2), None)
_TOTALS = ir.VectorType(_INT64, 2 * BLOCK_WIDTH)


def _sum_vectors(builder: Any, vectors: Sequence[Any]) -> Any:
    """Return the int64 sums of eight vectors. Most shuffles stay within 4 lanes, where they are cheapest."""
    count = vectors[0].type.count
    for pattern in ((0, count, 1, count + 1), (0, 1, count, count + 1)):
        order = [start + lane for start in range(0, count, 4) for lane in pattern]
        vectors = [
            builder.add(
                *(shuffle_lanes(builder, first, second, [lane + shift for lane in order]) for shift in (0, 2))
            )
            for first, second in zip(vectors[::2], vectors[1::2], strict=True)
        ]
    groups = [
        shuffle_lanes(
            builder, vectors[0], vectors[1], [start + half + lane for half in (0, count) for lane in range(4)]
        )
        for start in range(0, count, 4)
    ]
    return builder.add(*(builder.sext(functools.reduce(builder.add, groups[i::2]), _TOTALS) for i in (0, 1)))


def _get_words(builder: Any, column: Any, row: Any) -> Any:
    return builder.bitcast(builder.gep(column, [row]), _WORDS.as_pointer())


def _add_totals(builder: Any, slots: Sequence[Any], sums: Any, offset: Any) -> None:
    """Add the sum of the lanes of each of `slots` to `sums`, from `offset` on."""
    vectors = [*map(builder.load, slots), *[_ZERO_SUMS] * (-len(slots) % _TOTALS.count)]
    for start in range(0, len(vectors), _TOTALS.count):
        total = _sum_vectors(builder, vectors[start : start + _TOTALS.count])
        target = builder.gep(sums, [builder.add(offset, _INT64(start))])
        target = builder.bitcast(target, _TOTALS.as_pointer())
        builder.store(builder.add(builder.load(target, align=8), total), target, align=8)


def _create_block_adder(is_needed: Callable[[int, int], bool]) -> Any:
    """Return a function that adds the dot product of the columns `left[i]` and `right[j]`, over the rows from
    `start` to `stop`, to `sums[offset + BLOCK_WIDTH * i + j]` if `is_needed(i, j)`.

    `left` and `right` are tuples. The number of rows is rounded up to a multiple of REGISTER_LANE_COUNT.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        tile, sums = (get_array_data(context, builder, signature, arguments, index) for index in (0, 5))
        left, right = (
            [get_column_pointer(builder, tile, column) for column in cgutils.unpack_tuple(builder, columns)]
            for columns in arguments[1:3]
        )
        pairs = [(i, j) for i in range(len(left)) for j in range(BLOCK_WIDTH)]
        slots = {pair: cgutils.alloca_once_value(builder, _ZERO_SUMS) for pair in pairs}
        with cgutils.for_range_slice(builder, *arguments[3:5], _INT64(REGISTER_LANE_COUNT)) as (row, _):
            left_values, right_values = (
                [builder.load(_get_words(builder, column, row), align=2) for column in columns]
                for columns in (left, right)
            )
            for i, j in sorted(pairs, key=lambda pair: pair[::-1]):
                if is_needed(i, j):
                    add_paired_products(builder, slots[i, j], left_values[i], right_values[j])
        _add_totals(builder, list(slots.values()), sums, arguments[6])

    def define_signature(
        typing_context: Any, tile: Any, left: Any, right: Any, start: Any, stop: Any, sums: Any, offset: Any
    ) -> Any:
        tuples = (types.UniTuple(types.int64, len(item)) for item in (left, right))
        return types.void(tile, *tuples, types.int64, types.int64, sums, types.int64), generate_code

    return intrinsic(define_signature)


add_rectangle, _add_triangle = (
    _create_block_adder(lambda i, j: True),
    _create_block_adder(lambda i, j: i >= j),
)


@intrinsic
def add_rectangle_and_scale(
    typing_context: Any, tile: Any, left: Any, right: Any, target_column: Any, stop: Any, sums: Any
) -> Any:
    """Like `add_rectangle` from row 0, for the first two of the three columns `left`.

    Also store the `multiply_rounded` of each of `right` and the third, from `target_column` on. A target may
    be one of `right` up to its own position.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        data, totals = (get_array_data(context, builder, signature, arguments, index) for index in (0, 5))
        left_columns, right_columns, targets = (
            [get_column_pointer(builder, data, column) for column in columns]
            for columns in (
                *(cgutils.unpack_tuple(builder, item) for item in arguments[1:3]),
                [builder.add(arguments[3], _INT64(index)) for index in range(BLOCK_WIDTH)],
            )
        )
        slots = [cgutils.alloca_once_value(builder, _ZERO_SUMS) for _ in range(2 * BLOCK_WIDTH)]
        with cgutils.for_range_slice(builder, _INT64(0), arguments[4], _INT64(REGISTER_LANE_COUNT)) as (
            row,
            _,
        ):
            *left_values, factors = (
                builder.load(_get_words(builder, item, row), align=2) for item in left_columns
            )
            for index, (column, target) in enumerate(zip(right_columns, targets, strict=True)):
                values = builder.load(_get_words(builder, column, row), align=2)
                for slot, other in zip(slots[index::BLOCK_WIDTH], left_values, strict=True):
                    add_paired_products(builder, slot, other, values)
                scaled = emit_rounded_product(builder, values, factors)
                builder.store(scaled, _get_words(builder, target, row), align=2)
        _add_totals(builder, slots, totals, _INT64(0))

    tuples = (types.UniTuple(types.int64, count) for count in (3, BLOCK_WIDTH))
    return types.void(tile, *tuples, types.int64, types.int64, sums), generate_code


@compile_shared_subroutine
def add_gram(tile: Tile, first_column: int, column_count: int, start: int, stop: int, sums: Sums) -> None:
    """Add the products of consecutive columns to `sums`, at the indices of `list_gram_indices`.

    The tile must have further columns up to a multiple of BLOCK_WIDTH, whose values do not matter.
    """
    end, offset = first_column + column_count, 0
    for column in range(first_column, end, BLOCK_WIDTH):
        right, row = (column, column + 1, column + 2, column + 3), column
        if end - column > 2:
            _add_triangle(tile, right, right, start, stop, sums, offset)
            row += 4
        while _LEFT_COUNT == 4 and end - row > 2:
            left = (row, row + 1, row + 2, row + 3)
            add_rectangle(tile, left, right, start, stop, sums, offset + BLOCK_WIDTH * (row - column))
            row += 4
        while row < end:
            first_sum = offset + BLOCK_WIDTH * (row - column)
            if row + 1 < end:
                add_rectangle(tile, (row, row + 1), right, start, stop, sums, first_sum)
            else:
                add_rectangle(tile, (row,), right, start, stop, sums, first_sum)
            row += 2
        offset += BLOCK_WIDTH * (row - column)


def limit_row_count(max_magnitude: int) -> int:
    """Return a number of rows whose products of values within `max_magnitude` can be summed in one call."""
    count = min(MAX_ROW_COUNT, (2**31 - 1) // max_magnitude**2)
    return count - count % REGISTER_LANE_COUNT or count


def count_gram_sums(column_count: int) -> int:
    """Return the length of the `sums` of `add_gram`."""
    return BLOCK_WIDTH * sum(range(column_count + column_count % 2, 0, -BLOCK_WIDTH))


@compile_kernel
def list_gram_indices(column_count: int) -> NDArray[np.int64]:
    """Return the index in the `sums` of `add_gram` of each entry of the lower triangle, row by row."""
    indices, offset = np.empty(column_count * (column_count + 1) // 2, np.int64), 0
    for first in range(0, column_count, BLOCK_WIDTH):
        for row in range(first, column_count + column_count % 2):
            for column in range(first, min(first + BLOCK_WIDTH, row + 1) if row < column_count else 0):
                indices[row * (row + 1) // 2 + column] = offset + column - first
            offset += BLOCK_WIDTH
    return indices
