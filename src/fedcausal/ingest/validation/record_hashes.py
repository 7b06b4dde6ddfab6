"""Hashes of records that are only compared with each other, so no stored value depends on them."""

from collections.abc import Sequence
from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.digest import canonicalize_word, mix_bits
from fedcausal.ingest.packed import MAX_VALUE_COUNT, PackedBlock, decode_levels
from fedcausal.numerics.columns import convert_address
from fedcausal.numerics.compilation import compile_kernel, compile_subroutine

Hashes = NDArray[np.uint64]

# Hashes with the same highest bits share a bucket. Most buckets of one block's hashes are empty.
_BUCKET_BIT_COUNT = 18


class HashIndex(NamedTuple):
    # Distinct and ascending.
    keys: Hashes
    # The index of each bucket's first key, and then the number of keys.
    starts: NDArray[np.uint32]


def hash_columns(block: PackedBlock, indices: Sequence[int], seed: int) -> Hashes:
    """Return each row's hash of the columns at `indices`. It does not depend on their stored form."""
    hashes = np.zeros(block.row_count, np.uint64)
    _add_hashes(block.layouts.take(indices), np.uint64(seed), hashes)
    return hashes


def build_hash_index(keys: Hashes) -> HashIndex:
    buckets = (keys >> np.uint64(64 - _BUCKET_BIT_COUNT)).astype(np.intp)
    sizes = np.bincount(buckets + 1, minlength=2**_BUCKET_BIT_COUNT + 1)
    return HashIndex(keys, sizes.cumsum(dtype=np.uint32))


@compile_kernel
def count_occurrences(index: HashIndex, hashes: Hashes) -> NDArray[np.int32]:
    """Return how many of `hashes` equal each key of `index`."""
    keys, starts, counts = index.keys, index.starts, np.zeros(len(index.keys), np.int32)
    for row in range(len(hashes)):
        bucket = hashes[row] >> np.uint64(64 - _BUCKET_BIT_COUNT)
        for position in range(starts[bucket], starts[bucket + np.uint64(1)]):
            counts[position] += keys[position] == hashes[row]
    return counts


@compile_kernel
def _add_hashes(layouts: NDArray[np.void], seed: np.uint64, hashes: Hashes) -> None:
    """Add one term for each measurement, and one for each 8 levels. Each term has its own key."""
    row_count, level_count = len(hashes), 0
    levels, terms = np.zeros((8, row_count), np.uint8), np.empty(MAX_VALUE_COUNT, np.uint64)
    for index in range(len(layouts)):
        layout, pointer = layouts[index], convert_address(layouts[index].address)
        key = mix_bits(mix_bits(seed) + np.uint64(2 * index + 1))
        values = numba.carray(convert_address(layout.value_address), layout.value_count, np.uint32)
        for item in range(len(values)):
            terms[item] = mix_bits(key + canonicalize_word(np.uint64(values[item])))
        if layout.is_discrete:
            decode_levels(layout, levels[level_count])
            level_count += 1
        elif layout.bit_width == 8:
            _add_terms(terms, numba.carray(pointer, row_count, np.uint8), hashes)
        elif layout.bit_width == 16:
            _add_terms(terms, numba.carray(pointer, row_count, np.uint16), hashes)
        else:
            words = numba.carray(pointer, row_count, np.uint32)
            for row in range(row_count):
                hashes[row] += mix_bits(key + canonicalize_word(np.uint64(words[row])))
        if level_count == 8 or (level_count and index + 1 == len(layouts)):
            # The last term also covers some levels of the one before it.
            key, level_count = mix_bits(mix_bits(seed) + np.uint64(2 * index + 2)), 0
            for row in range(row_count):
                word = np.uint64(0)
                for part in range(8):
                    word |= np.uint64(levels[part, row]) << np.uint64(8 * part)
                hashes[row] += mix_bits(key + word)


@compile_subroutine
def _add_terms(terms: Hashes, items: NDArray[np.unsignedinteger], hashes: Hashes) -> None:
    for row in range(len(hashes)):
        hashes[row] += terms[items[row]]
