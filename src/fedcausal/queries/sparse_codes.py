"""A block's codes without each variable's *skipped* code, which is its most frequent one.

Most clinical values are an absent condition or a missing measurement, so a pass visits only the others.
"""

from collections.abc import Iterator
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.packed import PackedBlock, count_set_items, find_set_items
from fedcausal.ingest.table import BLOCK_ROW_COUNT
from fedcausal.numerics.compilation import borrow_arrays, compile_kernel, compile_subroutine, count_bits
from fedcausal.numerics.tiles import Selection, find_other_codes, select_rows
from fedcausal.queries.encoder import BlockEncoder, Scratch, allocate_scratch, index_codes
from fedcausal.queries.features import FEATURE_UNIT

# As a skipped code, it skips no record.
NO_CODE = 2**16 - 1
# The entries are indexed by tiles of this many rows. It is a multiple of 64.
TILE_ROW_COUNT = 256
# In seconds. A record without a skipped code in 300 variables takes under a third of this in all passes.
UNUSUAL_RECORD_DURATION = 5e-5

_SAMPLE_ROW_COUNT = 8192
# Skipping a rarer code saves little, and the differences from it would enlarge the sums.
_MIN_SKIPPED_SHARE = 0.2
# With more set bits in the average word, a lookup for each byte is faster than finding each bit.
_MAX_RARE_COUNT = 2


class SparseCodes(NamedTuple):
    """An *entry* is a row and its code. A row without an entry has the skipped code, and one with it may."""

    # By variable.
    skipped_codes: NDArray[np.uint16]
    # By (variable, word): the rows that have an entry.
    bitmaps: NDArray[np.uint64]
    # By (variable, tile): the index of the first entry. The tile after the last has the end.
    starts: NDArray[np.uint64]
    # By entry, in the order of the variables and then of the rows.
    rows: NDArray[np.uint16]
    codes: NDArray[np.uint16]


class SparseReader:
    """Chooses the skipped codes from exact data. They affect the time of a pass, and never its sums."""

    def __init__(self, encoder: BlockEncoder, block_count: int) -> None:
        self._encoder, self._block_count = encoder, block_count
        # One block, and an entry for each of its values.
        self.working_bytes = encoder.block_bytes + 4 * BLOCK_ROW_COUNT * len(encoder.grids)

    @cached_property
    def sample(self) -> NDArray[np.uint16]:
        """Return the codes of the first records.

        Any block of a population can be empty, and a failure would show that without noise.
        """
        for block in map(self._encoder.read_block, range(self._block_count)):
            if block.row_count:
                rows = np.arange(min(block.row_count, _SAMPLE_ROW_COUNT), dtype=np.uint16)
                return self._encoder.encode_values(block.select_rows(rows))
        return np.empty((len(self._encoder.grids), 0), np.uint16)

    @cached_property
    def _skipped_codes(self) -> NDArray[np.uint16]:
        return choose_skipped_codes(self.sample)

    def iterate_blocks(self, block_indices: Iterator[int]) -> Iterator[tuple[PackedBlock, SparseCodes]]:
        """Yield each block that has a row, with its codes. The next block overwrites them."""
        sparse = _allocate_sparse_codes(self._skipped_codes)
        for block in map(self._encoder.read_block, block_indices):
            if block.row_count > BLOCK_ROW_COUNT:
                raise ValueError(f"a block has row_count={block.row_count}, over {BLOCK_ROW_COUNT}")
            if block.row_count:
                _fill_sparse_codes(block.layouts, block.row_count, self._encoder.grids, sparse)
                yield block, sparse


def choose_skipped_codes(sample: NDArray[np.uint16]) -> NDArray[np.uint16]:
    """Return the most frequent code of each row of `sample`, or NO_CODE if that is not frequent."""
    histograms = (np.bincount(codes, minlength=1) for codes in sample)
    min_count = _MIN_SKIPPED_SHARE * sample.shape[1]
    return np.array([item.argmax() if item.max() > min_count else NO_CODE for item in histograms], np.uint16)


def _allocate_sparse_codes(skipped_codes: NDArray[np.uint16]) -> SparseCodes:
    # `select_rows` writes up to 8 elements beyond its rows.
    variable_count, capacity = len(skipped_codes), len(skipped_codes) * BLOCK_ROW_COUNT + 8
    return SparseCodes(
        skipped_codes,
        np.empty((variable_count, BLOCK_ROW_COUNT // 64), np.uint64),
        np.empty((variable_count, BLOCK_ROW_COUNT // TILE_ROW_COUNT + 1), np.uint64),
        np.empty(capacity, np.uint16),
        np.empty(capacity, np.uint16),
    )


@compile_kernel
def _fill_sparse_codes(
    layouts: NDArray[np.void], row_count: int, grids: NDArray[np.void], sparse: SparseCodes
) -> None:
    layouts, grids, sparse = borrow_arrays((layouts, grids, sparse))
    scratch, byte_counts = allocate_scratch(row_count), np.empty(BLOCK_ROW_COUNT // 8, np.uint16)
    entry_count, word_count, tile_word_count = 0, (row_count + 63) // 64, TILE_ROW_COUNT // 64
    for variable in range(len(layouts)):
        layout, skipped_code = layouts[variable], sparse.skipped_codes[variable]
        bitmap, starts = sparse.bitmaps[variable, :word_count], sparse.starts[variable]
        selection, codes = Selection(sparse.rows[entry_count:], byte_counts), sparse.codes[entry_count:]
        if layout.bit_width == 1 and layout.code_offset == skipped_code:
            find_set_items(layout, bitmap)
            own_count = count_set_items(layout, row_count)
            _list_rows(bitmap, own_count, selection)
            for entry in range(own_count):
                codes[entry] = (skipped_code + 1) % 256
        else:
            items = index_codes(layout, grids[variable], scratch)
            own_count = find_other_codes(items, _find_item(layout, scratch, skipped_code), bitmap)
            _list_rows(bitmap, own_count, selection)
            for entry in range(own_count):
                item = items[selection.rows[entry]]
                codes[entry] = scratch.codes[item] if layout.value_count else item
        for tile in range(len(starts)):
            starts[tile] = entry_count
            for word in range(tile * tile_word_count, min((tile + 1) * tile_word_count, word_count)):
                entry_count += count_bits(bitmap[word])


@compile_subroutine
def _find_item(layout: Any, scratch: Scratch, code: np.uint16) -> np.uint16:
    """Return the first item of `index_codes` that stands for `code`, or NO_CODE."""
    for item in range(layout.value_count):
        if scratch.codes[item] == code:
            return np.uint16(item)
    return np.uint16(NO_CODE) if layout.value_count else code


@compile_subroutine
def _list_rows(bitmap: NDArray[np.uint64], row_count: int, selection: Selection) -> None:
    """Write the indices of the `row_count` set bits to `selection.rows`, and up to 8 arbitrary ones."""
    if row_count > _MAX_RARE_COUNT * len(bitmap):
        select_rows(bitmap.view(np.uint8), selection)
        return
    rows, position, one = selection.rows, np.uint64(0), np.uint64(1)
    for index in range(len(bitmap)):
        word = bitmap[index]
        stop = position + np.uint64(count_bits(word))
        # Nearly every word takes one iteration, so the processor predicts the branch.
        while True:
            for _ in range(4):
                rows[position] = 64 * index + count_bits((word - one) & ~word)
                word, position = word & (word - one), position + one
            if not word:
                break
        position = stop


@compile_kernel
def sum_squared_norms(
    sparse: SparseCodes, row_count: int, squared_norms: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Return each record's sum of `squared_norms[variable, code]`, plus that of the intercept."""
    sparse, squared_norms = borrow_arrays((sparse, squared_norms))
    sums, common_sum = np.zeros(row_count, np.int64), FEATURE_UNIT**2
    for variable in range(len(squared_norms)):
        lookup, skipped_code = squared_norms[variable], sparse.skipped_codes[variable]
        common_norm = 0 if skipped_code == NO_CODE else lookup[skipped_code]
        common_sum += common_norm
        for entry in range(sparse.starts[variable, 0], sparse.starts[variable, -1]):
            sums[sparse.rows[entry]] += lookup[sparse.codes[entry]] - common_norm
    for row in range(row_count):
        sums[row] += common_sum
    return sums
