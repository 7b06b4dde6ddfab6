"""Integer sums over all blocks of a table. They do not depend on how the threads share the blocks."""

import itertools
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import CohortTable

# Bounds the memory of all threads together, by limiting their number.
_MAX_WORKING_BYTES = 3 * 2**30


def sum_over_blocks(
    table: CohortTable,
    sum_blocks: Callable[[Iterator[int]], NDArray[np.int64]],
    thread_count: int,
    thread_bytes: int,
) -> NDArray[np.int64]:
    """Call `sum_blocks` on each thread, with block indices from a shared counter, and add the results."""
    counter, block_count = itertools.count(), table.block_count
    worker_count = max(1, min(thread_count, block_count, _MAX_WORKING_BYTES // max(thread_bytes, 1)))
    iterators = [itertools.takewhile(block_count.__gt__, counter) for _ in range(worker_count)]
    with ThreadPoolExecutor(worker_count) as pool:
        total, *others = pool.map(sum_blocks, iterators)
    for sums in others:
        total += sums
    return total
