"""Chooses the bound on a record's squared norm from a noisy histogram. See journal/unbiased-moments.md.

A record's norm depends on all its variables, so scaling only the largest records down selects on a common
effect, and correlates independent causes. Instead, every record in the upper tail is scaled, up or down, to
the tail's mean squared norm. The tail then keeps its sum of squares, which cancels the bias to first order.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.queries.features import FEATURE_UNIT

# A squared norm falls in the bin given by the exponent and three mantissa bits of its float32 value.
_BIN_SHIFT = 20
NORM_BIN_COUNT = 2040
_BIN_EDGES = (np.arange(NORM_BIN_COUNT, dtype=np.uint32) << _BIN_SHIFT).view(np.float32).astype(np.float64)

# The sum over records of |weight - 1| is at most this many deviations of the noise on a count of the Gram
# matrix. With few variables the limit is lower, because the tail's records are extreme in the same pair.
_MAX_REWEIGHTED_DEVIATIONS, _REWEIGHTED_DEVIATIONS_PER_VARIABLE = 2.5, 0.125
_MAX_REWEIGHTED_SHARE = 0.08
_MAX_WEIGHT = 2
# Counts are used up to the last window of bins whose sum exceeds this many of its deviations.
_WINDOW_SIZE, _MIN_WINDOW_Z = 4, 3.5
_MAX_TAIL_DECAY = 0.8
# The bins widen, so in an exponential tail each ratio of neighbouring counts is about this share of the last.
_DECAY_FACTOR = 0.975


class NormBound(NamedTuple):
    """A record whose squared norm exceeds `threshold` is scaled to `squared_norm`, which is at least that."""

    threshold: int
    squared_norm: int


def count_squared_norms(squared_norms: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the histogram. A record adds 1 to one bin."""
    return np.bincount(
        squared_norms.astype(np.float32).view(np.int32) >> _BIN_SHIFT, minlength=NORM_BIN_COUNT
    )


def choose_norm_bound(
    noisy_counts: NDArray[np.int64],
    deviation: float,
    max_squared_norm: int,
    variable_count: int,
    noise_per_squared_norm: float,
    min_noise: float,
) -> NormBound:
    """Return the least bound whose reweighting is within the noise of the Gram matrix.

    The noise on a count in that matrix is `noise_per_squared_norm` times the bound, or `min_noise` if more.
    """
    first, stop = np.searchsorted(_BIN_EDGES, [FEATURE_UNIT**2, max_squared_norm], side="right")
    edges = _BIN_EDGES[first - 1 : stop + 1]
    counts = _complete_tail(noisy_counts[first - 1 : stop], deviation)
    centers = (edges[:-1] + edges[1:]) / 2
    max_deviations = min(_MAX_REWEIGHTED_DEVIATIONS, _REWEIGHTED_DEVIATIONS_PER_VARIABLE * variable_count)
    max_reweighted = _MAX_REWEIGHTED_SHARE * math.fsum(counts)
    for index in range(1, len(counts)):
        tail_counts, tail_centers = counts[index:], centers[index:]
        if (tail_count := math.fsum(tail_counts)) <= 0:
            continue
        mean = math.fsum(tail_counts * tail_centers) / tail_count
        noise = noise_per_squared_norm * mean
        reweighted = math.fsum(tail_counts.clip(0) * np.abs(mean / tail_centers - 1))
        if (
            edges[index] <= mean <= min(_MAX_WEIGHT * edges[index], max_squared_norm)
            and noise >= min_noise
            and reweighted <= min(max_deviations * noise, max_reweighted)
        ):
            return NormBound(int(edges[index]), int(mean))
    return NormBound(max_squared_norm, max_squared_norm)


def _complete_tail(noisy_counts: NDArray[np.int64], deviation: float) -> NDArray[np.float64]:
    """Replace the upper counts that the noise hides by an exponential tail. Zeros would bias the mean."""
    counts = noisy_counts.astype(np.float64)
    # Element i is the sum of the window that ends with bin i.
    sums = np.convolve(noisy_counts, np.ones(_WINDOW_SIZE, np.int64))[: len(counts)]
    is_significant = sums > _MIN_WINDOW_Z * math.sqrt(_WINDOW_SIZE) * deviation
    if not is_significant.any():
        return np.zeros(len(counts))
    last = int(np.flatnonzero(is_significant)[-1])
    previous_sum = sums[max(last - _WINDOW_SIZE, 0)]
    decay = min(math.sqrt(math.sqrt(sums[last] / max(previous_sum, 1))), _MAX_TAIL_DECAY)
    # The last bin's share of its window, if the window decays at that rate.
    count = sums[last] / math.fsum(np.cumprod([1, *[1 / decay] * (_WINDOW_SIZE - 1)]))
    for index in range(last + 1, len(counts)):
        count *= decay
        counts[index] = count
        decay *= _DECAY_FACTOR
    return counts
