"""A cohort's values as int16 codes: level indices, and normal scores on the cohort's own scale."""

import itertools
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import BLOCK_ROW_COUNT, MISSING_CODE, CohortTable
from fedcausal.numerics.compilation import compile_inline, compile_kernel, compile_shared_subroutine
from fedcausal.numerics.products import TILE_ROW_COUNT, Codes
from fedcausal.numerics.simd import (
    LANE_COUNT,
    PAIR_FACTOR,
    Lanes,
    add_wrapped,
    apply_mask,
    broadcast_pair,
    broadcast_short,
    convert_to_shorts,
    load_lanes,
    mask_nan,
    multiply_high,
    prefetch_memory,
    select_larger_signed,
    select_smaller_short,
    select_smaller_signed,
    store_lanes,
    subtract_saturated,
    subtract_wrapped,
)
from fedcausal.queries.marginal.answer import MEDIAN_INDEX, QUANTILE_PROBABILITIES, Marginal
from fedcausal.queries.regression.tiles import FEATURE_UNIT, MISSING, Floats, Indices, clamp_lanes

# The largest normal score, and the code of a score of 1.
MAX_SCORE = 4
SCORE_UNIT = FEATURE_UNIT // MAX_SCORE

# The standard normal quantiles at QUANTILE_PROBABILITIES, between the extreme scores.
_KNOT_SCORES = (-MAX_SCORE, -3.09, -2.326, -1.645, -0.994, -0.524, 0.0)
_LOWER_HEIGHTS = [round(SCORE_UNIT * b) - round(SCORE_UNIT * a) for a, b in itertools.pairwise(_KNOT_SCORES)]
_SEGMENT_HEIGHTS = np.array(_LOWER_HEIGHTS + _LOWER_HEIGHTS[::-1])
_SEGMENT_COUNT = len(_SEGMENT_HEIGHTS)
# The rise of the score just above a value that several quantiles share, such as 0 or a detection limit.
_TIE_HEIGHT = SCORE_UNIT // 2
# The steps of a grid, and the fewest of them for each code.
_STEP_COUNT, _MIN_STEPS_PER_CODE = 65535, 2
# Columns for one call of a kernel. With one a call, threads spend most of their time handing over the GIL.
_GROUP_SIZE = 8
# The bytes of codes that are kept for later passes. The blocks beyond are read and encoded again.
_MAX_CACHE_SIZE = 256 << 20
# Merging blocks up to this many bytes of codes saves calls, each of which costs as much as 5,000 rows.
_MAX_MERGED_SIZE, _MIN_BLOCKS_PER_THREAD = 2 << 20, 8
# In float32 values: a cache line, and how far ahead to load, since the hardware stops at the end of a page.
_LINE_VALUE_COUNT, _PREFETCH_DISTANCE = 16, 512
_MAX_FLOAT = float(np.finfo(np.float32).max)


class BlockEncoder:
    """Reads codes, with one row for each of `marginals`. Several threads may use it at once.

    A block of codes covers several of the table's blocks if those are small and leave every thread enough.
    """

    def __init__(self, table: CohortTable, marginals: Sequence[Marginal], thread_count: int = 1) -> None:
        self._table = table
        self._names = [marginal.variable.name for marginal in marginals]
        self._is_discrete = [marginal.variable.is_discrete for marginal in marginals]
        self._quantiles = np.zeros((len(marginals), len(QUANTILE_PROBABILITIES)))
        for row, marginal in enumerate(marginals):
            if marginal.zero_count:
                self._quantiles[row] = marginal.get_quantiles(QUANTILE_PROBABILITIES)
            elif not self._is_discrete[row]:
                self._quantiles[row] = marginal.quantiles
        size = 2 * max(len(marginals), 1) * BLOCK_ROW_COUNT
        share = table.block_count // (1 if thread_count == 1 else _MIN_BLOCKS_PER_THREAD * thread_count)
        self._merged_count = max(min(_MAX_MERGED_SIZE // size, share), 1)
        self.block_count = -(-table.block_count // self._merged_count)
        self._cached_block_count = _MAX_CACHE_SIZE // (size * self._merged_count)
        # For a block index, the rows that are filled and the codes.
        self._cache: dict[int, tuple[set[int], Codes]] = {}

    def read_codes(self, block_index: int, rows: Sequence[int]) -> Codes:
        """Return the block's codes. Only `rows` are filled, and MISSING pads them to whole tiles."""
        cached = self._cache.get(block_index)
        if cached and cached[0].issuperset(rows):
            return cached[1]
        codes = self._encode_block(block_index, rows)
        if block_index < self._cached_block_count:
            self._cache[block_index] = set(rows), codes
        return codes

    def _encode_block(self, block_index: int, rows: Sequence[int]) -> Codes:
        names, first = [self._names[row] for row in rows], block_index * self._merged_count
        indices = range(first, min(first + self._merged_count, self._table.block_count))
        parts = [self._table.read_block(index, names) for index in indices]
        starts = [0, *itertools.accumulate([_pad_length(len(columns[0])) for columns in parts])]
        codes = np.empty((len(self._names), starts[-1]), np.int16)
        for is_discrete in (False, True):
            selected = [index for index, row in enumerate(rows) if self._is_discrete[row] == is_discrete]
            for offset in range(0, len(selected), _GROUP_SIZE):
                group = selected[offset : offset + _GROUP_SIZE]
                group_rows = np.array([rows[index] for index in group])
                for columns, (start, stop) in zip(parts, itertools.pairwise(starts), strict=True):
                    values = (tuple([columns[index] for index in group]) * _GROUP_SIZE)[:_GROUP_SIZE]
                    if is_discrete:
                        _encode_levels(values, group_rows, codes, start, stop)
                    else:
                        _encode_scores(values, group_rows, self._quantiles, codes, start, stop)
        return codes


def _pad_length(row_count: int) -> int:
    return -(-row_count // TILE_ROW_COUNT) * TILE_ROW_COUNT


@compile_kernel
def _encode_scores(
    columns: tuple[Floats, ...],
    rows: Indices,
    quantiles: NDArray[np.float64],
    codes: Codes,
    start: int,
    stop: int,
) -> None:
    """Write the score that is linear between the noisy quantiles, and 0 at the median."""
    knots, heights = np.empty(_SEGMENT_COUNT + 1), np.empty(_SEGMENT_COUNT, np.int64)
    grids, ramps = np.empty((_SEGMENT_COUNT, 3), np.float32), np.empty((_SEGMENT_COUNT, 3), np.uint32)
    tail = np.empty(TILE_ROW_COUNT, np.float32)
    for index, code_row in enumerate(rows):
        base = _fill_segments(quantiles[code_row], knots, heights)
        grid_count = _fill_ramps(knots, heights, grids, ramps)
        source, target = columns[index], codes[code_row][start:stop]
        tail_start = len(source) - len(source) % TILE_ROW_COUNT
        _apply_ramps(source, grids[:grid_count], ramps, base, target[:tail_start])
        for row in range(len(target) - tail_start):
            tail[row] = source[tail_start + row] if tail_start + row < len(source) else np.nan
        _apply_ramps(tail, grids[:grid_count], ramps, base, target[tail_start:])


@compile_shared_subroutine
def _fill_segments(quantiles: NDArray[np.float64], knots: NDArray[np.float64], heights: Indices) -> int:
    """Write the values between segments and each segment's rise in codes. Return the lowest code."""
    tail_ratio, base = _SEGMENT_HEIGHTS[0] / _SEGMENT_HEIGHTS[1], 0
    for index in range(len(quantiles)):
        knots[index + 1] = quantiles[index]
    knots[0] = max(quantiles[0] - tail_ratio * (quantiles[1] - quantiles[0]), -_MAX_FLOAT)
    knots[-1] = min(quantiles[-1] + tail_ratio * (quantiles[-1] - quantiles[-2]), _MAX_FLOAT)
    for segment in range(_SEGMENT_COUNT):
        follows_tie = segment > 0 and knots[segment] <= knots[segment - 1]
        is_tie = knots[segment + 1] <= knots[segment]
        heights[segment] = _TIE_HEIGHT * (not follows_tie) if is_tie else _SEGMENT_HEIGHTS[segment]
        base -= heights[segment] * (knots[segment] < quantiles[MEDIAN_INDEX])
    return base


@compile_shared_subroutine
def _fill_ramps(
    knots: NDArray[np.float64], heights: Indices, grids: Floats, ramps: NDArray[np.uint32]
) -> int:
    """Put consecutive segments on 16-bit grids, as few as resolve them. Return the number of grids.

    A grid is (start, steps for each unit, the end of its segments). A ramp is (first step, width, slope).
    """
    first = grid_count = 0
    while first < _SEGMENT_COUNT:
        stop, max_span = first, np.inf
        while stop < _SEGMENT_COUNT:
            if heights[stop]:
                width = knots[stop + 1] - knots[stop]
                max_span = min(max_span, width * _STEP_COUNT / (_MIN_STEPS_PER_CODE * heights[stop] + 2))
            if stop > first and not knots[stop + 1] - knots[first] < max_span:
                break
            stop += 1
        span = knots[stop] - knots[first]
        scale = min(_STEP_COUNT / max(span, 1e-33), _MAX_FLOAT)
        grids[grid_count, 0], grids[grid_count, 1], grids[grid_count, 2] = knots[first], scale, stop
        for segment in range(first, stop):
            left = np.int64((knots[segment] - knots[first]) / span * _STEP_COUNT) if span > 0 else 0
            right = (
                np.int64((knots[segment + 1] - knots[first]) / span * _STEP_COUNT)
                if span > 0
                else _STEP_COUNT
            )
            steps = max(right - left, 1)
            ramps[segment, 0], ramps[segment, 1] = left * PAIR_FACTOR, steps * PAIR_FACTOR
            ramps[segment, 2] = min(-(-(heights[segment] << 16) // steps), 65535) * PAIR_FACTOR
        first, grid_count = stop, grid_count + 1
    return grid_count


@compile_inline
def _apply_ramp(steps: Lanes, ramps: NDArray[np.uint32], segment: np.uint64) -> Lanes:
    offsets = subtract_saturated(steps, broadcast_pair(ramps[segment, 0]))
    offsets = select_smaller_short(offsets, broadcast_pair(ramps[segment, 1]))
    return multiply_high(offsets, broadcast_pair(ramps[segment, 2]))


@compile_inline
def _locate_steps(source: Floats, row: int, grids: Floats, grid: int) -> Lanes:
    return convert_to_shorts(
        clamp_lanes((load_lanes(source, row) - grids[grid, 0]) * grids[grid, 1], 0, _STEP_COUNT)
    )


@compile_inline
def _store_scores(source: Floats, row: int, scores: Lanes, target: Codes) -> None:
    limited = select_smaller_signed(select_larger_signed(scores, -FEATURE_UNIT), FEATURE_UNIT)
    changes = apply_mask(subtract_wrapped(MISSING, limited), mask_nan(load_lanes(source, row)))
    store_lanes(target, row, add_wrapped(limited, changes))


@compile_shared_subroutine
def _apply_ramps(source: Floats, grids: Floats, ramps: NDArray[np.uint32], base: int, target: Codes) -> None:
    """Two vectors at a time share the loads of a ramp."""
    for row in range(0, len(target), 2 * LANE_COUNT):
        for offset in range(0, 2 * LANE_COUNT, _LINE_VALUE_COUNT):
            prefetch_memory(source, row + offset + _PREFETCH_DISTANCE)
        scores, next_scores, first = broadcast_short(base), broadcast_short(base), np.uint64(0)
        for grid in range(len(grids)):
            steps, next_steps = (
                _locate_steps(source, row, grids, grid),
                _locate_steps(source, row + LANE_COUNT, grids, grid),
            )
            stop = np.uint64(np.int32(grids[grid, 2]))
            for segment in range(first, stop):
                scores = add_wrapped(scores, _apply_ramp(steps, ramps, segment))
                next_scores = add_wrapped(next_scores, _apply_ramp(next_steps, ramps, segment))
            first = stop
        _store_scores(source, row, scores, target)
        _store_scores(source, row + LANE_COUNT, next_scores, target)


@compile_kernel
def _encode_levels(
    columns: tuple[NDArray[np.uint8], ...], rows: Indices, codes: Codes, start: int, stop: int
) -> None:
    for index, code_row in enumerate(rows):
        source, target = columns[index], codes[code_row][start:stop]
        for row in range(len(source)):
            target[row] = np.int16(MISSING) if source[row] == MISSING_CODE else np.int16(source[row])
        target[len(source) :] = MISSING
