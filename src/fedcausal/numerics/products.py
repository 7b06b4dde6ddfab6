"""Exact sums of products of int16 columns, at the speed of the processor's paired multiply-add."""

import functools
import itertools
from collections.abc import Sequence
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_inline, compile_kernel, compile_shared_subroutine
from fedcausal.numerics.simd import (
    REGISTER_LANE_COUNT,
    add_paired_products,
    get_array_data,
    shuffle_lanes,
)

Codes = NDArray[np.int16]
Sums = NDArray[np.int64]
# Column indices of products, with the axes (block, left or right, product of the block).
Blocks = NDArray[np.int32]

# The length of every column. A tile of 30 columns fits the first-level cache.
TILE_ROW_COUNT = 512
# The distance between columns. The extra cache line spreads one row's values over the cache's sets.
COLUMN_STRIDE = TILE_ROW_COUNT + 32
# The largest magnitude whose products, summed over a tile, fit int32.
MAX_MAGNITUDE = 2047

# A block is either a rectangle of this many left and right columns, or the squares of as many columns.
_LEFT_COUNT, _RIGHT_COUNT = 2, 4
BLOCK_SIZE = _LEFT_COUNT * _RIGHT_COUNT

_INT32, _INT64 = ir.IntType(32), ir.IntType(64)
_NARROW = ir.VectorType(ir.IntType(16), REGISTER_LANE_COUNT)
_ZERO_TOTALS = ir.Constant(ir.VectorType(_INT32, REGISTER_LANE_COUNT // 2), None)


@compile_kernel
def plan_blocks(is_needed: NDArray[np.bool_]) -> Blocks:
    """Return blocks that cover the products that the upper triangular `is_needed` marks."""
    size = len(is_needed)
    blocks = np.empty((size * size // BLOCK_SIZE + size + 1, 2, BLOCK_SIZE), np.int32)
    columns, best_count, best_option = np.empty(size, np.int32), len(blocks), 0
    for option in range(4):
        count = _fill_blocks(is_needed, option & 1, option >> 1, columns, blocks)
        if count < best_count:
            best_count, best_option = count, option
    return blocks[: _fill_blocks(is_needed, best_option & 1, best_option >> 1, columns, blocks)]


@compile_shared_subroutine
def _fill_blocks(
    is_needed: NDArray[np.bool_], is_transposed: int, uses_squares: int, columns: Blocks, blocks: Blocks
) -> int:
    """Return the number of blocks. The last of the `columns` that are needed pads a block."""
    size, block_count, first = len(is_needed), 0, 0
    while first < size:
        second, count = min(first + 1, size - 1), 0
        is_first_needed = False
        for column in range(size):
            is_column_needed = False
            for row in (first, second):
                if is_needed[(column, row) if is_transposed else (row, column)] and not (
                    uses_squares and row == column
                ):
                    is_column_needed, is_first_needed = True, is_first_needed or row == first
            columns[count] = column
            count += is_column_needed
        for start in range(0, count if is_first_needed else 0, _RIGHT_COUNT):
            for index in range(BLOCK_SIZE):
                blocks[block_count, 0, index] = first if index < _RIGHT_COUNT else second
                blocks[block_count, 1, index] = columns[min(start + index % _RIGHT_COUNT, count - 1)]
            block_count += 1
        first += _LEFT_COUNT if is_first_needed else 1
    count = 0
    for column in range(size * uses_squares):
        columns[count] = column
        count += is_needed[column, column]
    for start in range(0, count, BLOCK_SIZE):
        for index in range(BLOCK_SIZE):
            blocks[block_count, 0, index] = blocks[block_count, 1, index] = columns[
                min(start + index, count - 1)
            ]
        block_count += 1
    return block_count


def _sum_vectors(builder: Any, vectors: Sequence[Any]) -> Any:
    """Return the sums of eight vectors. Most shuffles stay within 4 lanes, where they are cheapest."""
    count = vectors[0].type.count
    for pattern in ((0, count, 1, count + 1), (0, 1, count, count + 1)):
        order = [start + lane for start in range(0, count, 4) for lane in pattern]
        vectors = [
            builder.add(
                *(shuffle_lanes(builder, first, second, [lane + shift for lane in order]) for shift in (0, 2))
            )
            for first, second in zip(vectors[::2], vectors[1::2], strict=True)
        ]
    groups = (
        shuffle_lanes(
            builder, vectors[0], vectors[1], [start + half + lane for half in (0, count) for lane in range(4)]
        )
        for start in range(0, count, 4)
    )
    return functools.reduce(builder.add, groups)


def _create_block_adder(pairs: Sequence[tuple[int, int]]) -> Any:
    """Return a function that adds one block's products. `pairs` are positions in the flattened block."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        columns, block, sums = (get_array_data(context, builder, signature, arguments, i) for i in range(3))
        pointers = {}
        for position in sorted(set(itertools.chain(*pairs))):
            column = builder.sext(builder.load(builder.gep(block, [_INT64(position)])), _INT64)
            pointer = builder.gep(columns, [builder.mul(column, _INT64(COLUMN_STRIDE))])
            pointers[position] = builder.bitcast(pointer, _NARROW.as_pointer())
        slots = [cgutils.alloca_once_value(builder, _ZERO_TOTALS) for _ in pairs]
        with cgutils.for_range(builder, _INT64(TILE_ROW_COUNT // REGISTER_LANE_COUNT)) as loop:
            values = {
                key: builder.load(builder.gep(pointers[key], [loop.index]), align=2) for key in pointers
            }
            for slot, (left, right) in zip(slots, pairs, strict=True):
                add_paired_products(builder, slot, values[left], values[right])
        total = _sum_vectors(builder, [builder.load(slot) for slot in slots])
        sum_type = ir.VectorType(_INT64, BLOCK_SIZE)
        target = builder.bitcast(sums, sum_type.as_pointer())
        builder.store(
            builder.add(builder.load(target, align=8), builder.sext(total, sum_type)), target, align=8
        )

    return intrinsic(
        lambda typing_context, columns, block, sums: (numba.void(columns, block, sums), generate_code)
    )


_add_rectangle = _create_block_adder(
    [(i - i % _RIGHT_COUNT, BLOCK_SIZE + i % _RIGHT_COUNT) for i in range(BLOCK_SIZE)]
)
_add_squares = _create_block_adder([(i, i) for i in range(BLOCK_SIZE)])


@compile_shared_subroutine
def add_products(columns: Codes, blocks: Blocks, sums: Sums) -> None:
    """Add to `sums[b, i]` the dot product of the columns `blocks[b, 0, i]` and `blocks[b, 1, i]`."""
    for index in range(len(blocks)):
        left, right = blocks[index, 0], blocks[index, 1]
        # A block of squares meets this condition only if all of its columns are the same.
        if left[0] == left[_RIGHT_COUNT - 1] and right[0] == right[_RIGHT_COUNT]:
            _add_rectangle(columns, blocks[index], sums[index])
        else:
            _add_squares(columns, blocks[index], sums[index])


@compile_inline
def align_columns(buffer: NDArray[Any]) -> NDArray[Any]:
    """Return columns that start on cache lines, one fewer than `buffer` has room for."""
    start, count = -np.int64(buffer.ctypes.data) % 64 // buffer.itemsize, len(buffer) // COLUMN_STRIDE - 1
    return buffer[start : start + count * COLUMN_STRIDE].reshape(count, COLUMN_STRIDE)
