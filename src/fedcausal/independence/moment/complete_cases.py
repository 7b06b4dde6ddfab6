"""Estimates from the counts of pairs how many records have all of several variables."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_kernel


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
