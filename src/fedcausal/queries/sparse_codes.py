"""A block's codes without each variable's *skipped* code, which is its most frequent one.

Most clinical values are an absent condition or a missing measurement, so a pass visits only the others.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.packed import PackedBlock
from fedcausal.ingest.table import BLOCK_ROW_COUNT
from fedcausal.numerics.compilation import borrow_arrays, compile_kernel, count_bits
from fedcausal.numerics.tiles import Selection, find_other_codes, select_rows
from fedcausal.queries.encoder import allocate_scratch, index_codes

# As a skipped code, it skips no record.
NO_CODE = 2**16 - 1
# The entries are indexed by tiles of this many rows. It is a multiple of 64.
TILE_ROW_COUNT = 256
# The most memory that `SparseCodes` takes for one variable.
VARIABLE_BYTES = 5 * BLOCK_ROW_COUNT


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


def allocate_sparse_codes(skipped_codes: NDArray[np.uint16]) -> SparseCodes:
    # `select_rows` writes up to 8 elements beyond its rows.
    variable_count, capacity = len(skipped_codes), len(skipped_codes) * BLOCK_ROW_COUNT + 8
    return SparseCodes(
        skipped_codes,
        np.empty((variable_count, BLOCK_ROW_COUNT // 64), np.uint64),
        np.empty((variable_count, BLOCK_ROW_COUNT // TILE_ROW_COUNT + 1), np.uint64),
        np.empty(capacity, np.uint16),
        np.empty(capacity, np.uint16),
    )


def fill_sparse_codes(block: PackedBlock, grids: NDArray[np.void], sparse: SparseCodes) -> None:
    """`block` must have a row. `grids` are those of the `BlockEncoder` that read it."""
    if not 0 < block.row_count <= BLOCK_ROW_COUNT:
        raise ValueError(f"row_count={block.row_count} must be from 1 to {BLOCK_ROW_COUNT}")
    _fill_sparse_codes(block.layouts, block.row_count, grids, sparse)


@compile_kernel
def _fill_sparse_codes(
    layouts: NDArray[np.void], row_count: int, grids: NDArray[np.void], sparse: SparseCodes
) -> None:
    layouts, grids, sparse = borrow_arrays((layouts, grids, sparse))
    scratch, byte_counts = allocate_scratch(row_count), np.empty(BLOCK_ROW_COUNT // 8, np.uint16)
    entry_count, word_count, tile_word_count = 0, (row_count + 63) // 64, TILE_ROW_COUNT // 64
    for variable in range(len(layouts)):
        items, item_codes = index_codes(layouts[variable], grids[variable], scratch), scratch.codes
        skipped_item, value_count = sparse.skipped_codes[variable], layouts[variable].value_count
        if value_count:
            skipped_item = np.uint16(NO_CODE)
            for item in range(value_count - 1, -1, -1):
                if item_codes[item] == sparse.skipped_codes[variable]:
                    skipped_item = np.uint16(item)
        bitmap, starts = sparse.bitmaps[variable, :word_count], sparse.starts[variable]
        own_count = find_other_codes(items, skipped_item, bitmap)
        rows, codes = sparse.rows[entry_count:], sparse.codes[entry_count:]
        select_rows(bitmap.view(np.uint8), Selection(rows, byte_counts))
        if value_count:
            for entry in range(own_count):
                codes[entry] = item_codes[items[rows[entry]]]
        else:
            for entry in range(own_count):
                codes[entry] = items[rows[entry]]
        for tile in range(len(starts)):
            starts[tile] = entry_count
            for word in range(tile * tile_word_count, min((tile + 1) * tile_word_count, word_count)):
                entry_count += count_bits(bitmap[word])
