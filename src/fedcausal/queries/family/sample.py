"""The sample of a large cohort from which its families are summed. See journal/site-passes.md.

Equal records are numbered from 0, and a record is in the sample if a hash of its values and its number is
under a threshold. The threshold follows from the query and the cohort's released count.

Order. The sampled values depend only on the multiset of records, like the cohort's id and so its noise.

Sensitivity. An added record takes the next number among its equals, and no other record's values or number
change. So the samples of neighbouring cohorts are equal or neighbouring. The pass then treats the sample as
the cohort, with the same weights and noise, and without scaling a sum. Hence the bounds of `kernel.py`, the
count gate and the noise floor hold as they are. None of them relies on the choice being secret or random.

Records count as equal if their 128-bit hashes are. Like the cohort's content digest, the hash tells apart
records that nobody has chosen to collide.
"""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.digest import hash_records, mix_bits
from fedcausal.ingest.table import BLOCK_ROW_COUNT, CohortTable
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.queries.selection import Samples, SelectedTable

# Records are numbered in partitions, by the highest byte of their hash, so that each hash table is small.
_PARTITION_COUNT, _PARTITION_SHIFT = 256, 56
_GOLDEN_RATIO = 0x9E3779B97F4A7C15
_ENTRY_DTYPE = np.dtype([("first", "u8"), ("second", "u8"), ("row", "u2"), ("is_selected", "?")])


def list_sampled_names(dictionary: Dictionary, variable_names: Sequence[str]) -> list[str]:
    """Return every column that a family query can read from a cohort with `variable_names`."""
    return sorted([*variable_names, *dictionary.list_time_names(variable_names)])


def sample_records(
    table: CohortTable,
    names: Sequence[str],
    max_record_count: int,
    noisy_record_count: int,
    thread_count: int,
    samples: Samples,
) -> CohortTable:
    """Return about `max_record_count` records. `names` must have every column that is read from them."""
    if noisy_record_count <= max_record_count:
        return table
    if max_record_count not in samples:
        samples.clear()
        threshold = np.uint64((max_record_count << 64) // noisy_record_count)
        samples[max_record_count] = _draw_rows(table, names, threshold, thread_count)
    return SelectedTable(table, samples[max_record_count].__getitem__)


def _draw_rows(
    table: CohortTable, names: Sequence[str], threshold: np.uint64, thread_count: int
) -> list[NDArray[np.uint16]]:
    # The entries of each block are in the order of their partitions.
    entries = np.empty(table.block_count * BLOCK_ROW_COUNT, _ENTRY_DTYPE)
    starts = np.empty((table.block_count, _PARTITION_COUNT + 1), np.int64)

    def add_block(block_index: int) -> None:
        first, second = hash_records(table.read_block(block_index, names))
        _sort_hashes(first, second, block_index * BLOCK_ROW_COUNT, entries, starts[block_index])

    def select_partition(partition: int) -> None:
        _select_entries(entries, starts, partition, threshold)

    def list_rows(block_index: int) -> NDArray[np.uint16]:
        return _list_selected_rows(entries[starts[block_index, 0] : starts[block_index, -1]])

    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(add_block, range(table.block_count)))
        list(pool.map(select_partition, range(_PARTITION_COUNT)))
        return list(pool.map(list_rows, range(table.block_count)))


@compile_kernel
def _sort_hashes(
    first: NDArray[np.uint64],
    second: NDArray[np.uint64],
    offset: int,
    entries: NDArray[np.void],
    starts: NDArray[np.int64],
) -> None:
    """Write a block's entries from `offset` on, and the index of each partition's first one."""
    cursors = np.zeros(_PARTITION_COUNT, np.int64)
    for word in first:
        cursors[word >> np.uint64(_PARTITION_SHIFT)] += 1
    starts[0] = offset
    for index in range(_PARTITION_COUNT):
        starts[index + 1], cursors[index] = starts[index] + cursors[index], starts[index]
    for row in range(len(first)):
        partition = first[row] >> np.uint64(_PARTITION_SHIFT)
        entry = entries[cursors[partition]]
        entry.first, entry.second, entry.row = first[row], second[row], row
        cursors[partition] += 1


@compile_kernel
def _select_entries(
    entries: NDArray[np.void], starts: NDArray[np.int64], partition: int, threshold: np.uint64
) -> None:
    entry_count = 0
    for block_starts in starts:
        entry_count += block_starts[partition + 1] - block_starts[partition]
    # An open-addressing table: the two words of a hash, and the number of its records so far. With a power
    # of 2 as its size, one record could double the time.
    slot_count = np.uint64(2 * entry_count + 1)
    slots = np.zeros((2 * entry_count + 1, 3), np.uint64)
    for block_starts in starts:
        for index in range(block_starts[partition], block_starts[partition + 1]):
            first, second = entries[index].first, entries[index].second
            slot = (first & np.uint64(2**32 - 1)) * slot_count >> np.uint64(32)
            while slots[slot, 2] and (slots[slot, 0] != first or slots[slot, 1] != second):
                slot = (slot + np.uint64(1)) % slot_count
            number = slots[slot, 2]
            slots[slot, 0], slots[slot, 1], slots[slot, 2] = first, second, number + np.uint64(1)
            entries[index].is_selected = mix_bits(second + number * np.uint64(_GOLDEN_RATIO)) < threshold


@compile_kernel
def _list_selected_rows(entries: NDArray[np.void]) -> NDArray[np.uint16]:
    flags, rows, count = np.zeros(len(entries), np.uint8), np.empty(len(entries) + 1, np.uint16), 0
    for entry in entries:
        flags[entry.row] = entry.is_selected
    for row in range(len(flags)):
        rows[count] = row
        count += flags[row]
    return rows[:count].copy()
