"""Integer sums over all blocks of a table. They do not depend on how the threads share the blocks."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from fedcausal.site.table import CohortTable, Column

# Enough columns to amortize a call, and few enough to stay in the cache.
_COLUMNS_PER_READ = 16


def sum_over_blocks(
    table: CohortTable, sum_blocks: Callable[[Iterator[int]], NDArray[np.int64]], thread_count: int
) -> NDArray[np.int64]:
    """Call `sum_blocks` on each thread, with block indices from a shared counter, and add the results."""
    counter, block_count = itertools.count(), table.block_count
    worker_count = max(1, min(thread_count, block_count))
    iterators = [itertools.takewhile(block_count.__gt__, counter) for _ in range(worker_count)]
    with ThreadPoolExecutor(worker_count) as pool:
        total, *others = pool.map(sum_blocks, iterators)
    for sums in others:
        total += sums
    return total


def iterate_columns(table: CohortTable, block_index: int, names: Sequence[str]) -> Iterator[Column]:
    for start in range(0, len(names), _COLUMNS_PER_READ):
        yield from table.read_block(block_index, names[start : start + _COLUMNS_PER_READ])
