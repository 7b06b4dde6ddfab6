"""A cohort's values as int16 codes: level indices, and normal scores on the cohort's own scale."""

import itertools
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.marginals import MEDIAN_INDEX, QUANTILE_PROBABILITIES, Marginal
from fedcausal.site.queries.rowlevel.lanes import (
    LANE_COUNT,
    broadcast_float,
    load_lanes,
    round_lanes,
    store_lanes,
)
from fedcausal.site.queries.rowlevel.products import Codes, compile_kernel
from fedcausal.site.queries.rowlevel.tiles import MISSING, Floats, clamp_lanes
from fedcausal.site.table import BLOCK_ROW_COUNT, MISSING_CODE, CohortTable

# The code of a normal score of 1, and the largest score.
SCORE_UNIT = 512
MAX_SCORE = 4.0

# The standard normal quantiles at QUANTILE_PROBABILITIES, between the extreme scores.
_KNOT_SCORES = (-MAX_SCORE, -3.09, -2.326, -1.645, -0.994, -0.524, 0.0)
_LOWER_HEIGHTS = [upper - lower for lower, upper in itertools.pairwise(_KNOT_SCORES)]
_SEGMENT_HEIGHTS = _LOWER_HEIGHTS + _LOWER_HEIGHTS[::-1]
# The rise of the score just above a value that several quantiles share, such as 0 or a detection limit.
_TIE_HEIGHT = 0.5
# Columns for one call of a kernel. With one a call, threads spend most of their time handing over the GIL.
_GROUP_SIZE = 16
# The bytes of codes that are kept for later passes. The blocks beyond are read and encoded again.
_MAX_CACHE_SIZE = 256 << 20
_MAX_FLOAT = float(np.finfo(np.float32).max)


def _build_score_ramps(marginal: Marginal) -> tuple[int, list[tuple[float, float, int]]]:
    """Return the score that is linear between the noisy quantiles, and 0 at the median.

    It is a base plus clamp((value - start) * slope, 0, height) for each row (start, slope, height).
    """
    quantiles = (
        marginal.get_quantiles(QUANTILE_PROBABILITIES) if marginal.zero_count else marginal.quantiles
    ).tolist()
    tail_ratio = _SEGMENT_HEIGHTS[0] / _SEGMENT_HEIGHTS[1]
    first = quantiles[0] - tail_ratio * (quantiles[1] - quantiles[0])
    last = quantiles[-1] + tail_ratio * (quantiles[-1] - quantiles[-2])
    base, ramps, follows_tie = 0, [], False
    for (start, stop), score_height in zip(
        itertools.pairwise([first, *quantiles, last]), _SEGMENT_HEIGHTS, strict=True
    ):
        is_tie = stop <= start
        height = round(SCORE_UNIT * (_TIE_HEIGHT * (not follows_tie) if is_tie else score_height))
        base -= height * (start < quantiles[MEDIAN_INDEX])
        ramps.append((start, height / max(stop - start, 1e-30), height))
        follows_tie = is_tie
    return base, ramps


class BlockEncoder:
    """Reads blocks as codes, with one row for each of `marginals`. Several threads may use it at once."""

    def __init__(self, table: CohortTable, marginals: Sequence[Marginal]) -> None:
        self._table = table
        self._variables = [marginal.variable for marginal in marginals]
        self._bases = np.zeros(len(marginals), np.float32)
        ramps = np.zeros((len(marginals), len(_SEGMENT_HEIGHTS), 3))
        for row, marginal in enumerate(marginals):
            if not marginal.variable.is_discrete:
                self._bases[row], ramps[row] = _build_score_ramps(marginal)
        self._ramps = ramps.clip(-_MAX_FLOAT, _MAX_FLOAT).astype(np.float32)
        self._cached_block_count = _MAX_CACHE_SIZE // (2 * max(len(marginals), 1) * BLOCK_ROW_COUNT)
        # For a block index, the rows that are filled and the codes.
        self._cache: dict[int, tuple[set[int], Codes]] = {}

    def read_codes(self, block_index: int, rows: Sequence[int]) -> Codes:
        """Return the block's codes. Only `rows` are filled, and MISSING pads them to whole vectors."""
        cached = self._cache.get(block_index)
        if cached and cached[0].issuperset(rows):
            return cached[1]
        codes = self._encode_block(block_index, rows)
        if block_index < self._cached_block_count:
            self._cache[block_index] = set(rows), codes
        return codes

    def _encode_block(self, block_index: int, rows: Sequence[int]) -> Codes:
        names = [self._variables[row].name for row in rows]
        columns = dict(zip(rows, self._table.read_block(block_index, names), strict=True))
        width = -(-len(columns[rows[0]]) // LANE_COUNT) * LANE_COUNT
        codes = np.empty((len(self._variables), width), np.int16)
        for is_discrete in (False, True):
            selected = [row for row in rows if self._variables[row].is_discrete == is_discrete]
            for start in range(0, len(selected), _GROUP_SIZE):
                group = selected[start : start + _GROUP_SIZE]
                values = tuple(columns[row] for row in (group * _GROUP_SIZE)[:_GROUP_SIZE])
                if is_discrete:
                    _encode_levels(values, np.array(group), codes)
                else:
                    _encode_scores(values, np.array(group), self._bases, self._ramps, codes)
        return codes


@compile_kernel
def _encode_scores(
    columns: tuple[Floats, ...], rows: NDArray[np.int64], bases: Floats, ramps: Floats, codes: Codes
) -> None:
    tail, limit = np.full(LANE_COUNT, np.nan, np.float32), MAX_SCORE * SCORE_UNIT
    for index, code_row in enumerate(rows):
        source, ramp = columns[index], ramps[code_row]
        tail_start = len(source) - len(source) % LANE_COUNT
        for row in range(tail_start, len(source)):
            tail[row - tail_start] = source[row]
        for row in range(0, len(source), LANE_COUNT):
            values = load_lanes(source, row) if row < tail_start else load_lanes(tail, 0)
            scores = broadcast_float(bases[code_row])
            for segment in range(len(ramp)):
                scores += clamp_lanes((values - ramp[segment, 0]) * ramp[segment, 1], 0, ramp[segment, 2])
            scores = round_lanes(clamp_lanes(scores, -limit, limit))
            # NaN alone differs from itself.
            is_observed = values == values
            store_lanes(codes, (code_row, row), (scores - MISSING) * is_observed + MISSING)


@compile_kernel
def _encode_levels(columns: tuple[NDArray[np.uint8], ...], rows: NDArray[np.int64], codes: Codes) -> None:
    for index, code_row in enumerate(rows):
        source, target = columns[index], codes[code_row]
        for row in range(len(source)):
            target[row] = np.int16(MISSING) if source[row] == MISSING_CODE else np.int16(source[row])
        target[len(source) :] = MISSING
