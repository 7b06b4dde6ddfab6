"""Counts the records that have both variables of a pair, and estimates those that have all of a set."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.moments import ABSENT, Moments
from fedcausal.numerics.compilation import compile_kernel


@compile_kernel
def count_pairs(
    moments: Moments, counts: NDArray[np.float32], applicable_counts: Floats, shift_sums: Floats
) -> None:
    """Fill `counts` by dictionary index. Add them to the sums, times each pair's share and shift."""
    for first, a in enumerate(moments.positions):
        for second, b in enumerate(moments.positions):
            if a != ABSENT and b != ABSENT and moments.inverse_counts[a, b] > 0:
                count = counts[first, second] = np.float32(1) / moments.inverse_counts[a, b]
                applicable_counts[first, second] += count * moments.pair_shares[a, b]
                shift_sums[first, second] += count * moments.pair_shifts[a, b]


@compile_kernel
def count_complete_cases(pair_counts: NDArray[np.float32], members: NDArray[np.int64]) -> float:
    """In each stratum, each of `members` is observed as often as with the best of the earlier ones."""
    total, one = 0.0, np.float32(1)
    for counts in pair_counts:
        product = one
        for index in range(1, len(members) if counts[members[0], members[0]] else 0):
            share = np.float32(0)
            for other in members[:index]:
                share = max(share, counts[other, members[index]] / max(counts[other, other], one))
                if share >= one:
                    break
            product *= min(share, one)
        total += np.float64(counts[members[0], members[0]]) * product
    return total
