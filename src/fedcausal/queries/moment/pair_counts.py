"""Counts the records that have both variables of each pair."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import count_bits
from fedcausal.numerics.kernels import compile_cached


@compile_cached()
def count_pairs(
    codes: NDArray[np.uint16], missing_codes: NDArray[np.uint16], counts: NDArray[np.int64]
) -> None:
    """Add to the packed triangle `counts` the number of records that have both variables."""
    variable_count, row_count = codes.shape
    # One bit for each missing value. Bit k of word i is row k * word_count + i, which vectorizes.
    word_count = -(-row_count // 64)
    bits = np.zeros((variable_count, word_count), np.uint64)
    missing_counts = np.zeros(variable_count, np.int64)
    for a in range(variable_count):
        words, missing_code = bits[a], missing_codes[a]
        for bit in range(64):
            chunk = codes[a, bit * word_count : (bit + 1) * word_count]
            for index in range(len(chunk)):
                words[index] |= np.uint64(chunk[index] == missing_code) << np.uint64(bit)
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
