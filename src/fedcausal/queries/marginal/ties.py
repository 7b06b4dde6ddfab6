"""Measures how many records share a few values, where the noisy quantiles are too coarse to show it.

Each value falls in one bucket, by a fixed hash. The *tied count* is the sum of each bucket's records beyond a
cap, so a record changes it by at most 1. It is 0 for a variable with many values, and most of the records for
one with few.
"""

from collections.abc import Iterator, Mapping

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import BLOCK_ROW_COUNT, CohortTable
from fedcausal.queries.passes import sum_over_blocks

_BUCKET_BIT_COUNT = 10
# Also the index of the missing values.
_BUCKET_COUNT = 1 << _BUCKET_BIT_COUNT
_HASH_MULTIPLIER = np.uint32(0x9E3779B1)
# This many columns of a block are in memory together.
_GROUP_SIZE = 16


def count_tied_records(table: CohortTable, caps: Mapping[str, int], thread_count: int) -> NDArray[np.int64]:
    """Return the exact tied count of each continuous variable of `caps`, in that order."""
    names = list(caps)

    def count_blocks(block_indices: Iterator[int]) -> NDArray[np.int64]:
        counts = np.zeros((len(names), _BUCKET_COUNT + 1), np.int64)
        for block_index in block_indices:
            for start in range(0, len(names), _GROUP_SIZE):
                columns = table.read_block(block_index, names[start : start + _GROUP_SIZE])
                for index, column in enumerate(columns, start):
                    buckets = column.view(np.uint32) * _HASH_MULTIPLIER >> 32 - _BUCKET_BIT_COUNT
                    buckets = np.maximum(buckets, np.isnan(column) * np.uint32(_BUCKET_COUNT))
                    counts[index] += np.bincount(buckets, minlength=_BUCKET_COUNT + 1)
        return counts

    counts = sum_over_blocks(table, count_blocks, thread_count, 8 * _GROUP_SIZE * BLOCK_ROW_COUNT)
    return (counts[:, :-1] - np.array(list(caps.values()), np.int64)[:, None]).clip(0).sum(axis=1)
