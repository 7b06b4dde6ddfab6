"""One parallel pass over a table, in bounded memory."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from typing import Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.packed import PackedBlock, read_packed_block
from fedcausal.ingest.table import BLOCK_ROW_COUNT, CohortTable, Column
from fedcausal.runtime.bounded_map import map_bounded
from fedcausal.runtime.cores import count_usable_cores

DEFAULT_THREAD_COUNT = 4
# More threads would wait for the interpreter lock.
_MAX_THREAD_COUNT = 12
# Bounds the values in the blocks that are in progress. A value takes up to about 15 bytes meanwhile.
_MAX_PENDING_VALUE_COUNT = 60_000_000
# With 3 cores or more, the bound is this for each thread that has a core.
_THREAD_VALUE_COUNT = 22_500_000
# A block of text has fewer rows where a full one would exceed this.
_MAX_BLOCK_BYTE_COUNT = 64 << 20

BlockReader = Callable[[], list[Column]]
Item = TypeVar("Item")
Result = TypeVar("Result")


class StreamedTable(CohortTable, Protocol):
    """A table whose blocks are cheaper to read in order than by index."""

    def iterate_block_readers(self) -> Iterator[BlockReader]:
        """Yield functions that each return one block of all variables, on any thread."""


def count_pass_threads() -> int:
    """Return the threads for a pass that has the machine to itself."""
    return min(count_usable_cores(), _MAX_THREAD_COUNT)


def map_blocks(
    function: Callable[[list[Column]], Result],
    table: CohortTable | StreamedTable,
    thread_count: int,
    variable_names: Sequence[str] | None = None,
) -> Iterator[Result]:
    """Apply `function` to every block that has rows, and yield the results in order.

    A block has the columns of `variable_names`, by default all.
    """
    names = table.variable_names if variable_names is None else variable_names
    if variable_names is None and hasattr(table, "iterate_block_readers"):
        readers = table.iterate_block_readers()
    else:
        readers = (partial(table.read_block, index, names) for index in range(table.block_count))

    def process_block(read_block: BlockReader) -> list[Result]:
        columns = read_block()
        return [function(columns)] if columns and len(columns[0]) else []

    for results in map_in_order(process_block, readers, thread_count, len(names)):
        yield from results


def map_packed_blocks(
    function: Callable[[PackedBlock], Result], table: CohortTable, variable_names: Sequence[str]
) -> Iterator[Result]:
    """Like `map_blocks` on the threads of `count_pass_threads`, without decoding the blocks."""

    def process_block(block_index: int) -> list[Result]:
        block = read_packed_block(table, block_index, variable_names)
        return [function(block)] if block.row_count else []

    block_indices = range(table.block_count)
    for results in map_in_order(process_block, block_indices, count_pass_threads(), len(variable_names)):
        yield from results


def map_in_order(
    function: Callable[[Item], Result], items: Iterable[Item], thread_count: int, column_count: int
) -> Iterator[Result]:
    """Each item takes the memory of a block with `column_count` columns."""
    max_value_count = max(
        _MAX_PENDING_VALUE_COUNT, _THREAD_VALUE_COUNT * min(thread_count, count_usable_cores())
    )
    max_pending_count = max(1, max_value_count // (BLOCK_ROW_COUNT * max(1, column_count)))
    with ThreadPoolExecutor(thread_count) as executor:
        yield from map_bounded(executor, function, items, min(thread_count + 1, max_pending_count))


def sample_rows(table: CohortTable, variable_names: Sequence[str]) -> list[Column]:
    """Return about one block of rows, drawn from all blocks of a table that has rows. The draw is fixed."""
    share = BLOCK_ROW_COUNT / table.row_count

    @cache
    def draw_rows(row_count: int) -> NDArray[np.uint16]:
        rows = np.random.default_rng(0).permutation(row_count)[: math.ceil(share * row_count)]
        return np.sort(rows).astype(np.uint16)

    def sample_block(block: PackedBlock) -> list[Column]:
        return block.select_rows(draw_rows(block.row_count)).unpack_columns()

    samples = map_packed_blocks(sample_block, table, variable_names)
    return [np.concatenate(pieces) for pieces in zip(*samples, strict=True)]


def weigh_rows(row_count: int, byte_count: int) -> int:
    """Return the rows of a block that these count for."""
    return max(row_count, BLOCK_ROW_COUNT * byte_count // _MAX_BLOCK_BYTE_COUNT)


def group_into_blocks(items: Iterable[Item], count_rows: Callable[[Item], int]) -> Iterator[list[Item]]:
    """Group consecutive items up to BLOCK_ROW_COUNT rows; a larger item is a group by itself."""
    group: list[Item] = []
    row_count = 0
    for item in items:
        if group and row_count + count_rows(item) > BLOCK_ROW_COUNT:
            yield group
            group, row_count = [], 0
        group.append(item)
        row_count += count_rows(item)
    if group:
        yield group
