"""Exact products of int16 features, with the CPU's multiply-add of 16-bit pairs.

That instruction (pmaddwd or vpdpwssd on x86) does twice the work of a float32 one, and no BLAS offers it.
The code is portable LLVM IR, so other CPUs give the same integers. See journal/integer-gram.md.

A panel holds PANEL_WIDTH features of a chunk of records, with the shape (record pair, feature, 2).
A tile is the PANEL_WIDTH x PANEL_WIDTH product of two panels.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.numerics.kernels import compile_cached
from fedcausal.numerics.simd import (
    CACHE_LINE_SIZE,
    REGISTER_LANE_COUNT,
    add_paired_products,
    allocate_aligned,
    broadcast_value,
    emit_prefetch,
    get_array_data,
    shuffle_lanes,
)

PANEL_WIDTH = 16
# One panel then takes half of a 32 KB first-level cache.
_MAX_PAIR_COUNT = 256
# The int16 features that one int64 table lookup gives.
SEGMENT_WIDTH = 4

_WORDS = ir.VectorType(ir.IntType(16), 2 * PANEL_WIDTH)
_SUMS = ir.VectorType(ir.IntType(32), PANEL_WIDTH)
_TOTALS = ir.VectorType(ir.IntType(64), PANEL_WIDTH)


def allocate_panels(feature_count: int, max_magnitude: int) -> NDArray[np.int16]:
    """Return zeroed panels for as many records as int32 sums can hold without overflow."""
    pair_count = min(_MAX_PAIR_COUNT, (2**31 - 1) // (2 * max_magnitude**2))
    return allocate_aligned((-(-feature_count // PANEL_WIDTH), pair_count, PANEL_WIDTH, 2), np.int16)


def allocate_tiles(panel_count: int) -> NDArray[np.int64]:
    """Return the zeroed lower triangle of tiles, row by row."""
    return np.zeros((panel_count * (panel_count + 1) // 2, PANEL_WIDTH, PANEL_WIDTH), np.int64)


def plan_segments(tables: Sequence[NDArray[np.int16]]) -> tuple[NDArray[np.intp], NDArray[np.int64]]:
    """Return each segment's variable, panel and first lane, and its packed features for every code.

    The tables' features follow the intercept, and a segment lies in one panel.
    """
    code_count = max(table.shape[1] for table in tables)
    segments, lookups, position = [], [], 1
    for variable, table in enumerate(tables):
        while len(table):
            panel, lane = divmod(position, PANEL_WIDTH)
            start = min(lane, PANEL_WIDTH - SEGMENT_WIDTH)
            count = min(len(table), start + SEGMENT_WIDTH - lane)
            lookup = np.zeros((code_count, SEGMENT_WIDTH), np.int16)
            lookup[: table.shape[1], lane - start : lane - start + count] = table[:count].T
            segments.append((variable, panel, start))
            lookups.append(lookup.view(np.int64).ravel())
            table, position = table[count:], position + count
    return np.array(segments, np.intp), np.array(lookups)


@compile_cached()
def pack_triangle(tiles: NDArray[np.int64], positions: NDArray[np.intp]) -> NDArray[np.int64]:
    """Return the lower triangle, row by row, of the matrix's rows and columns at `positions`."""
    triangle = np.empty(len(positions) * (len(positions) + 1) // 2, np.int64)
    for first in range(len(positions)):
        for second in range(first + 1):
            row, column = max(positions[first], positions[second]), min(positions[first], positions[second])
            tile = row // PANEL_WIDTH * (row // PANEL_WIDTH + 1) // 2 + column // PANEL_WIDTH
            triangle[first * (first + 1) // 2 + second] = tiles[tile, row % PANEL_WIDTH, column % PANEL_WIDTH]
    return triangle


@compile_cached()
def add_products(panels: NDArray[np.int16], pair_count: int, tiles: NDArray[np.int64]) -> None:
    """Add the Gram matrix of the first `pair_count` record pairs to `tiles`."""
    for row in range(len(panels)):
        for column in range(row + 1):
            _add_tile(panels[row], panels[column], pair_count, tiles[row * (row + 1) // 2 + column])


@intrinsic
def _add_tile(typing_context: Any, row_panel: Any, column_panel: Any, pair_count: Any, tile: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        rows, columns, totals = (
            builder.bitcast(
                get_array_data(context, builder, signature, arguments, index), element_type.as_pointer()
            )
            for index, element_type in ((0, _SUMS), (1, _WORDS), (3, _TOTALS))
        )
        # The tiles exceed the second-level cache. This one arrives while its products are computed.
        for offset in range(0, 8 * PANEL_WIDTH**2, CACHE_LINE_SIZE):
            emit_prefetch(
                builder, builder.gep(builder.bitcast(totals, cgutils.voidptr_t), [cgutils.int32_t(offset)])
            )
        # As many rows at once as have their sums in vector registers.
        for indices in np.array_split(range(PANEL_WIDTH), 1 if _WORDS.count == REGISTER_LANE_COUNT else 3):
            _emit_rows(builder, rows, columns, arguments[2], totals, indices.tolist())
        return context.get_dummy_value()

    return types.none(row_panel, column_panel, types.intp, tile), generate


@intrinsic
def add_segments(typing_context: Any, panel: Any, pair: Any, lane: Any, first: Any, second: Any) -> Any:
    """Add two records' segments to `panel[pair, lane : lane + SEGMENT_WIDTH]`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        array, indices = context.make_array(panel)(context, builder, arguments[0]), arguments[1:3]
        pointer = cgutils.get_item_pointer(context, builder, panel, array, [*indices, cgutils.intp_t(0)])
        segment_type = ir.VectorType(_WORDS.element, SEGMENT_WIDTH)
        order = [index + start for index in range(SEGMENT_WIDTH) for start in (0, SEGMENT_WIDTH)]
        segments = (builder.bitcast(segment, segment_type) for segment in arguments[3:])
        words = shuffle_lanes(builder, next(segments), next(segments), order)
        pointer = builder.bitcast(pointer, words.type.as_pointer())
        builder.store(builder.add(builder.load(pointer, align=2), words), pointer, align=2)
        return context.get_dummy_value()

    return types.none(panel, types.intp, types.intp, types.int64, types.int64), generate


def _emit_rows(
    builder: Any, rows: Any, columns: Any, pair_count: Any, totals: Any, indices: list[int]
) -> None:
    """Emit the loop over record pairs for the rows `indices` of a tile."""
    sums = [cgutils.alloca_once_value(builder, ir.Constant(_SUMS, None)) for _ in indices]
    with cgutils.for_range(builder, pair_count) as loop:
        column_words = builder.load(builder.gep(columns, [loop.index]), align=4)
        row_pairs = builder.bitcast(builder.gep(rows, [loop.index]), _SUMS.element.as_pointer())
        for index, pointer in zip(indices, sums, strict=True):
            pair = builder.load(builder.gep(row_pairs, [cgutils.int32_t(index)]), align=4)
            row_words = builder.bitcast(broadcast_value(builder, pair, PANEL_WIDTH), _WORDS)
            add_paired_products(builder, pointer, row_words, column_words)
    for index, pointer in zip(indices, sums, strict=True):
        target = builder.gep(totals, [cgutils.int32_t(index)])
        total = builder.add(builder.load(target, align=8), builder.sext(builder.load(pointer), _TOTALS))
        builder.store(total, target, align=8)
