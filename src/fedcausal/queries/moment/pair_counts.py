"""Counts the records that have both variables of each pair."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import count_bits
from fedcausal.numerics.kernels import compile_cached
from fedcausal.numerics.tiles import find_code


@compile_cached()
def count_pairs(
    codes: NDArray[np.uint16], missing_codes: NDArray[np.uint16], counts: NDArray[np.int64]
) -> None:
    """Add to the packed triangle `counts` the number of records that have both variables."""
    variable_count, row_count = codes.shape
    bits = np.empty((variable_count, -(-row_count // 64)), np.uint64)
    missing_counts = np.zeros(variable_count, np.int64)
    for a in range(variable_count):
        words = bits[a]
        find_code(codes[a], missing_codes[a], words)
        missing_counts[a] = _count_common_bits(words, words)
        for b in range(a + 1):
            common = _count_common_bits(words, bits[b]) if missing_counts[a] and missing_counts[b] else 0
            counts[a * (a + 1) // 2 + b] += row_count - missing_counts[a] - missing_counts[b] + common


@compile_cached()
def _count_common_bits(first: NDArray[np.uint64], second: NDArray[np.uint64]) -> int:
    count = 0
    for index in range(len(first)):
        count += count_bits(first[index] & second[index])
    return count
