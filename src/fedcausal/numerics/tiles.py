"""Tiles: int16 columns of a few records that stay in the CPU's cache, with SIMD code that fills them."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_shared_subroutine, count_bits
from fedcausal.numerics.simd import (
    REGISTER_LANE_COUNT,
    allocate_aligned,
    broadcast_value,
    get_array_data,
    shuffle_lanes,
)

# With the axes (column, row).
Tile = NDArray[np.int16]

TILE_ROW_COUNT = 1024
# The distance between columns. An odd number of cache lines spreads one row's values over the cache's sets.
COLUMN_STRIDE = TILE_ROW_COUNT + 32
# The features of a variable that one lookup loads.
SEGMENT_WIDTH = 8
# The rows that one instruction can permute, and the columns that share its operand.
_GROUP_ROW_COUNT = 32 if REGISTER_LANE_COUNT == 32 else 8
COPY_WIDTH = 4

_INT16, _INT32, _INT64 = map(ir.IntType, (16, 32, 64))
# For each byte: the indices of its set bits, then those of the others, and their number.
_BITS = np.unpackbits(np.arange(256, dtype=np.uint8)[:, None], axis=1, bitorder="little")
_SET_BIT_INDICES = np.argsort(1 - _BITS, axis=1, kind="stable").astype(np.uint16)
_SET_BIT_COUNTS = _BITS.sum(axis=1, dtype=np.uint8)


class Lookups(NamedTuple):
    """Maps rows of codes to consecutive columns of a tile."""

    # For each segment: its row of the codes, its first column, and its index in `values` or -1.
    segments: NDArray[np.int64]
    # By (index, code, feature).
    values: NDArray[np.int16]
    # For each segment without an index: the one feature's values for the codes 0 and 1. It is 0 for others.
    binary_values: NDArray[np.int16]


class Selection(NamedTuple):
    """Some rows of a tile."""

    # Ascending.
    rows: NDArray[np.uint16]
    # For each multiple of 8: the number of selected rows before it.
    counts: NDArray[np.uint16]


def allocate_tile(column_count: int) -> Tile:
    """Return zeros, with the further columns that `look_up_features` may overwrite."""
    return allocate_aligned((column_count + SEGMENT_WIDTH, COLUMN_STRIDE), np.int16)


def allocate_selection(row_count: int = TILE_ROW_COUNT) -> Selection:
    return Selection(np.zeros(row_count + _GROUP_ROW_COUNT, np.uint16), np.zeros(row_count // 8, np.uint16))


def build_lookups(
    tables: Sequence[NDArray[np.int16]], code_rows: Sequence[int], first_column: int
) -> Lookups:
    """Each of `tables` has the axes (feature, code), and maps its entry of `code_rows`."""
    segments, parts, binary_values = [], list[NDArray[np.int16]](), []
    for table, code_row in zip(tables, code_rows, strict=True):
        for start in range(0, len(table), SEGMENT_WIDTH):
            part = table[start : start + SEGMENT_WIDTH]
            is_binary = len(part) == 1 and not part[0, 2:].any()
            segments.append((code_row, first_column + start, -1 if is_binary else len(parts)))
            binary_values.append(part[0, :2])
            parts += [] if is_binary else [part]
        first_column += len(table)
    values = allocate_aligned((len(parts), max(table.shape[1] for table in tables), SEGMENT_WIDTH), np.int16)
    for target, part in zip(values, parts, strict=True):
        target[: part.shape[1], : len(part)] = part.T
    return Lookups(np.array(segments, np.int64), values, np.array(binary_values, np.int16))


def get_column_pointer(builder: Any, tile: Any, column: Any) -> Any:
    return builder.gep(tile, [builder.mul(column, _INT64(COLUMN_STRIDE))])


def _load_vector(builder: Any, pointer: Any, index: Any, lane_count: int) -> Any:
    vector_type = ir.VectorType(_INT16, lane_count)
    return builder.load(builder.bitcast(builder.gep(pointer, [index]), vector_type.as_pointer()), align=2)


def _store_vector(builder: Any, pointer: Any, index: Any, values: Any) -> None:
    builder.store(values, builder.bitcast(builder.gep(pointer, [index]), values.type.as_pointer()), align=2)


@intrinsic
def _look_up_segment(typing_context: Any, values: Any, codes: Any, tile: Any, column: Any, row: Any) -> Any:
    """Load the segments of REGISTER_LANE_COUNT records from `row` on, and store them transposed."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        table, source, target = (get_array_data(context, builder, signature, arguments, i) for i in range(3))
        vectors, count = [], REGISTER_LANE_COUNT
        for index in range(count):
            code = builder.load(builder.gep(source, [builder.add(arguments[4], _INT64(index))]))
            offset = builder.mul(builder.zext(code, _INT64), _INT64(SEGMENT_WIDTH))
            vectors.append(_load_vector(builder, table, offset, SEGMENT_WIDTH))
        while vectors[0].type.count < count:
            order = list(range(2 * vectors[0].type.count))
            vectors = [
                shuffle_lanes(builder, vectors[index], vectors[index + SEGMENT_WIDTH], order)
                for index in range(len(vectors))
                if not index & SEGMENT_WIDTH
            ]
        # Three perfect shuffles transpose each square of 8 by 8 values.
        order = [
            start + lane + side for start in range(0, count, 8) for lane in range(4) for side in (0, count)
        ]
        for _ in range(3):
            vectors = [
                shuffle_lanes(builder, vectors[index], vectors[index + 4], [lane + shift for lane in order])
                for index in range(4)
                for shift in (0, 4)
            ]
        for index, vector in enumerate(vectors):
            pointer = get_column_pointer(builder, target, builder.add(arguments[3], _INT64(index)))
            _store_vector(builder, pointer, arguments[4], vector)

    return types.void(values, codes, tile, types.int64, types.int64), generate_code


@compile_shared_subroutine
def look_up_features(lookups: Lookups, codes: NDArray[np.uint16], start: int, stop: int, tile: Tile) -> None:
    """Fill the first rows of `tile` from the records `start` to `stop`.

    A segment also writes zeros to the columns after its own, up to SEGMENT_WIDTH.
    """
    whole_count = (stop - start) // REGISTER_LANE_COUNT * REGISTER_LANE_COUNT
    for index in range(len(lookups.segments)):
        code_row, column, value_index = lookups.segments[index]
        source, target = codes[code_row, start:stop], tile[column]
        if value_index < 0:
            first, second = lookups.binary_values[index]
            for row in range(len(source)):
                target[row] = first if source[row] == 0 else second if source[row] == 1 else np.int16(0)
            continue
        values = lookups.values[value_index]
        for row in range(0, whole_count, REGISTER_LANE_COUNT):
            _look_up_segment(values, source, tile, column, row)
        for row in range(whole_count, len(source)):
            for feature in range(SEGMENT_WIDTH):
                tile[column + feature, row] = values[source[row], feature]


@intrinsic
def _append_rows(typing_context: Any, indices: Any, rows: Any, byte: Any, first_row: Any, count: Any) -> Any:
    """Store `indices[byte] + first_row` at `rows[count]`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        table, target = (get_array_data(context, builder, signature, arguments, index) for index in (0, 1))
        values = _load_vector(builder, table, builder.mul(arguments[2], _INT64(8)), 8)
        first_rows = broadcast_value(builder, builder.trunc(arguments[3], _INT16), 8)
        _store_vector(builder, target, arguments[4], builder.add(values, first_rows))

    return types.void(indices, rows, *[types.int64] * 3), generate_code


@compile_shared_subroutine
def select_rows(bitmap: NDArray[np.uint8], selection: Selection) -> None:
    """Select the rows whose bit is set."""
    count = 0
    for index in range(len(bitmap)):
        selection.counts[index] = count
        _append_rows(_SET_BIT_INDICES, selection.rows, bitmap[index], 8 * index, count)
        count += _SET_BIT_COUNTS[bitmap[index]]


@intrinsic
def _compare_codes(typing_context: Any, codes: Any, start: Any, code: Any) -> Any:
    """Return a uint64 whose bit i says whether `codes[start + i]` equals `code`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        values = _load_vector(
            builder, get_array_data(context, builder, signature, arguments, 0), arguments[1], 64
        )
        return builder.bitcast(
            builder.icmp_unsigned("==", values, broadcast_value(builder, arguments[2], 64)), _INT64
        )

    return types.uint64(codes, types.int64, types.uint16), generate_code


@compile_shared_subroutine
def find_code(codes: NDArray[np.uint16], code: int, bitmap: NDArray[np.uint64]) -> None:
    """Set the bits of the rows that have `code`, and clear all others. `codes` must be contiguous."""
    whole_count = len(codes) // 64
    for index in range(whole_count):
        bitmap[index] = _compare_codes(codes, 64 * index, code)
    for index in range(whole_count, len(bitmap)):
        bitmap[index] = 0
    for row in range(64 * whole_count, len(codes)):
        bitmap[whole_count] |= np.uint64(codes[row] == code) << np.uint64(row % 64)


@compile_shared_subroutine
def find_other_codes(codes: NDArray[np.uint16], code: int, bitmap: NDArray[np.uint64]) -> int:
    """Set the bits of the rows that do not have `code`, and return their number. `bitmap` must just fit."""
    find_code(codes, code, bitmap)
    count = len(codes)
    for index in range(len(bitmap)):
        count -= count_bits(bitmap[index])
        bitmap[index] = ~bitmap[index]
    bitmap[-1] &= ~np.uint64(0) >> np.uint64(-len(codes) % 64)
    return count


@intrinsic
def copy_selected_rows(typing_context: Any, tile: Any, copies: Any, rows: Any, counts: Any) -> Any:
    """Copy a `Selection` to the first rows of other columns. Later rows get arbitrary values of the source.

    `copies` starts with COPY_WIDTH pairs of a source and a target column.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        data, pairs, row_data, count_data = (
            get_array_data(context, builder, signature, arguments, index) for index in range(4)
        )
        pointers = [
            get_column_pointer(builder, data, builder.load(builder.gep(pairs, [_INT64(index)])))
            for index in range(2 * COPY_WIDTH)
        ]
        with cgutils.for_range(builder, _INT64(TILE_ROW_COUNT // _GROUP_ROW_COUNT)) as loop:
            count_pointer = builder.gep(count_data, [builder.mul(loop.index, _INT64(_GROUP_ROW_COUNT // 8))])
            count = builder.zext(builder.load(count_pointer), _INT64)
            lanes = _load_vector(builder, row_data, count, _GROUP_ROW_COUNT)
            lanes = builder.and_(lanes, ir.Constant(lanes.type, [_GROUP_ROW_COUNT - 1] * _GROUP_ROW_COUNT))
            row = builder.mul(loop.index, _INT64(_GROUP_ROW_COUNT))
            vectors = [_load_vector(builder, source, row, _GROUP_ROW_COUNT) for source in pointers[::2]]
            for values, target in zip(vectors, pointers[1::2], strict=True):
                _store_vector(builder, target, count, _permute_lanes(builder, values, lanes))

    return types.void(tile, copies, rows, counts), generate_code


def _permute_lanes(builder: Any, values: Any, lanes: Any) -> Any:
    """Return `values[lanes]`. This portable code becomes one instruction on x86, pshufb or vpermw."""
    result = ir.Constant(values.type, ir.Undefined)
    for index in map(_INT32, range(values.type.count)):
        value = builder.extract_element(values, builder.extract_element(lanes, index))
        result = builder.insert_element(result, value, index)
    return result
