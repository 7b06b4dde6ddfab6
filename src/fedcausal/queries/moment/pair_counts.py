"""Counts the records that have both variables of each pair."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_kernel, compile_subroutine, count_bits
from fedcausal.queries.sparse_codes import SparseCodes

# Reading a word by its index takes about as long as this many consecutive ones. With the cheaper of the two,
# one record that lacks many variables adds little to the time.
_SPARSE_WORD_COST = 8


@compile_kernel
def count_pairs(
    sparse: SparseCodes, row_count: int, missing_codes: NDArray[np.uint16], counts: NDArray[np.int64]
) -> None:
    """Add to the packed triangle `counts` the number of records that have both variables."""
    bits = np.empty((len(missing_codes), -(-row_count // 64)), np.uint64)
    missing_counts = np.zeros(len(missing_codes), np.int64)
    indices = np.empty(bits.shape[1], np.int64)
    for a in range(len(missing_codes)):
        words = bits[a]
        _find_rows(sparse, a, missing_codes[a], row_count, words)
        missing_counts[a] = _count_common_bits(words, words)
        is_sparse, index_count = _SPARSE_WORD_COST * missing_counts[a] < len(words), 0
        for index in range(len(words) * is_sparse):
            indices[index_count] = index
            index_count += words[index] != 0
        for b in range(a + 1):
            common = 0
            if is_sparse:
                for position in range(index_count):
                    common += count_bits(words[indices[position]] & bits[b, indices[position]])
            elif missing_counts[b]:
                common = _count_common_bits(words, bits[b])
            counts[a * (a + 1) // 2 + b] += row_count - missing_counts[a] - missing_counts[b] + common


@compile_subroutine
def _find_rows(
    sparse: SparseCodes, variable: int, code: np.uint16, row_count: int, words: NDArray[np.uint64]
) -> None:
    """Set the bits of the rows in which `variable` has `code`, and clear all others."""
    is_skipped, bitmap = sparse.skipped_codes[variable] == code, sparse.bitmaps[variable]
    for index in range(len(words)):
        words[index] = ~bitmap[index] if is_skipped else np.uint64(0)
    words[-1] &= ~np.uint64(0) >> np.uint64(-row_count % 64)
    start, stop = sparse.starts[variable, 0], sparse.starts[variable, -1]
    rows, codes, has_code = sparse.rows[start:stop], sparse.codes[start:stop], False
    for entry in range(len(codes)):
        has_code |= codes[entry] == code
    for entry in range(len(codes) if has_code else 0):
        row = np.uint64(rows[entry])
        words[row >> np.uint64(6)] |= np.uint64(codes[entry] == code) << (row & np.uint64(63))


@compile_subroutine
def _count_common_bits(first: NDArray[np.uint64], second: NDArray[np.uint64]) -> int:
    count = 0
    for index in range(len(first)):
        count += count_bits(first[index] & second[index])
    return count
