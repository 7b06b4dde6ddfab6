"""A cohort's values as int16 codes: level indices, and normal scores on the cohort's own scale."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.marginals import MEDIAN_INDEX, QUANTILE_PROBABILITIES, Marginal
from fedcausal.site.queries.rowlevel.products import Codes, compile_kernel
from fedcausal.site.queries.rowlevel.tiles import MISSING, Floats
from fedcausal.site.table import MISSING_CODE, Column

# The code of a normal score of 1, and the largest score.
SCORE_UNIT = 512
MAX_SCORE = 4.0

# The standard normal quantiles at QUANTILE_PROBABILITIES, between the extreme scores.
_KNOT_SCORES = np.array([-MAX_SCORE, -3.09, -2.326, -1.645, -0.994, -0.524, 0.0])
_SEGMENT_HEIGHTS = np.concatenate([np.diff(_KNOT_SCORES), np.diff(_KNOT_SCORES)[::-1]])
# The rise of the score just above a value that several quantiles share, such as 0 or a detection limit.
_TIE_HEIGHT = 0.5


class ScoreRamps(NamedTuple):
    """A piecewise-linear score: `base` plus clamp((value - start) * slope, 0, height) for each ramp."""

    base: np.float32
    # Rows of (start, slope, height).
    ramps: Floats


def build_score_ramps(marginal: Marginal) -> ScoreRamps:
    """Return the score that is linear between the noisy quantiles, and 0 at the median."""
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
    return ScoreRamps(np.float32(base), ramps.clip(-limit, limit).astype(np.float32))


@compile_kernel
def _encode_scores(values: Floats, base: np.float32, ramps: Floats, codes: Codes) -> None:
    scores, zero, limit = np.empty(2048, np.float32), np.float32(0), np.float32(MAX_SCORE * SCORE_UNIT)
    for offset in range(0, len(values), len(scores)):
        source, target = values[offset : offset + len(scores)], codes[offset : offset + len(scores)]
        scores[:] = base
        for start, slope, height in ramps:
            for row in range(len(source)):
                rise = (source[row] - start) * slope
                rise = rise if rise > zero else zero
                scores[row] += rise if rise < height else height
        for row in range(len(source)):
            code = np.int32(np.rint(min(max(scores[row], -limit), limit)))
            target[row] = code if source[row] == source[row] else np.int32(MISSING)


@compile_kernel
def _encode_levels(values: NDArray[np.uint8], codes: Codes) -> None:
    for row in range(len(values)):
        codes[row] = np.int16(MISSING) if values[row] == MISSING_CODE else np.int16(values[row])


def encode_column(column: Column, score: ScoreRamps | None, codes: Codes) -> None:
    """Write the codes of `column`. `score` is None for a discrete variable."""
    if score is None:
        _encode_levels(column, codes)
    else:
        _encode_scores(column, score.base, score.ramps, codes)
