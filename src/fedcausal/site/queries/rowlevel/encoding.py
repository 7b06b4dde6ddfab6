"""A cohort's values as int16 codes: level indices, and normal scores on the cohort's own scale."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.marginals import MEDIAN_INDEX, QUANTILE_PROBABILITIES, Marginal
from fedcausal.site.queries.rowlevel.products import Codes, compile_kernel
from fedcausal.site.queries.rowlevel.tiles import MISSING, Floats
from fedcausal.site.table import MISSING_CODE, CohortTable

# The code of a normal score of 1, and the largest score.
SCORE_UNIT = 512
MAX_SCORE = 4.0

# The standard normal quantiles at QUANTILE_PROBABILITIES, between the extreme scores.
_KNOT_SCORES = np.array([-MAX_SCORE, -3.09, -2.326, -1.645, -0.994, -0.524, 0.0])
_SEGMENT_HEIGHTS = np.concatenate([np.diff(_KNOT_SCORES), np.diff(_KNOT_SCORES)[::-1]])
# The rise of the score just above a value that several quantiles share, such as 0 or a detection limit.
_TIE_HEIGHT = 0.5
# Columns for one call of a kernel. With one a call, threads spend most of their time handing over the GIL.
_GROUP_SIZE = 16


def _build_score_ramps(marginal: Marginal) -> tuple[float, NDArray[np.float64]]:
    """Return the score that is linear between the noisy quantiles, and 0 at the median.

    It is a base plus clamp((value - start) * slope, 0, height) for each row (start, slope, height).
    """
    quantiles = marginal.get_quantiles(QUANTILE_PROBABILITIES)
    tail_ratio = _SEGMENT_HEIGHTS[0] / _SEGMENT_HEIGHTS[1]
    first = quantiles[0] - tail_ratio * (quantiles[1] - quantiles[0])
    last = quantiles[-1] + tail_ratio * (quantiles[-1] - quantiles[-2])
    knots = np.concatenate([[first], quantiles, [last]])
    widths = np.diff(knots)
    is_tie = widths <= 0
    heights = np.where(is_tie, _TIE_HEIGHT * ~np.concatenate([[False], is_tie[:-1]]), _SEGMENT_HEIGHTS)
    heights = np.rint(heights * SCORE_UNIT)
    base = -heights[knots[:-1] < quantiles[MEDIAN_INDEX]].sum()
    limit = np.finfo(np.float32).max
    ramps = np.stack([knots[:-1], heights / np.maximum(widths, 1e-30), heights], axis=1)
    return base, ramps.clip(-limit, limit)


class BlockEncoder:
    """Reads blocks as codes, with one row for each of `marginals`. Several threads may use it at once."""

    def __init__(self, table: CohortTable, marginals: Sequence[Marginal]) -> None:
        self._table = table
        self._variables = [marginal.variable for marginal in marginals]
        self._bases = np.zeros(len(marginals), np.float32)
        self._ramps = np.zeros((len(marginals), len(_SEGMENT_HEIGHTS), 3), np.float32)
        for row, marginal in enumerate(marginals):
            if not marginal.variable.is_discrete:
                self._bases[row], self._ramps[row] = _build_score_ramps(marginal)

    def read_codes(self, block_index: int, rows: Sequence[int]) -> Codes:
        """Return the block's codes. Only `rows` are filled."""
        names = [self._variables[row].name for row in rows]
        columns = dict(zip(rows, self._table.read_block(block_index, names), strict=True))
        codes = np.empty((len(self._variables), len(columns[rows[0]])), np.int16)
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
    scores, zero, limit = np.empty(2048, np.float32), np.float32(0), np.float32(MAX_SCORE * SCORE_UNIT)
    for index, code_row in enumerate(rows):
        for offset in range(0, codes.shape[1], len(scores)):
            source = columns[index][offset : offset + len(scores)]
            target = codes[code_row][offset : offset + len(scores)]
            scores[:] = bases[code_row]
            for start, slope, height in ramps[code_row]:
                for row in range(len(source)):
                    rise = (source[row] - start) * slope
                    rise = rise if rise > zero else zero
                    scores[row] += rise if rise < height else height
            for row in range(len(source)):
                code = np.int32(np.rint(min(max(scores[row], -limit), limit)))
                target[row] = code if source[row] == source[row] else np.int32(MISSING)


@compile_kernel
def _encode_levels(columns: tuple[NDArray[np.uint8], ...], rows: NDArray[np.int64], codes: Codes) -> None:
    for index, code_row in enumerate(rows):
        source, target = columns[index], codes[code_row]
        for row in range(len(source)):
            target[row] = np.int16(MISSING) if source[row] == MISSING_CODE else np.int16(source[row])
