"""A view of some rows of each block of a table."""

from collections.abc import Callable, Sequence
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.packed import PackedBlock, read_packed_block
from fedcausal.ingest.table import CohortTable, Column

# The rows of each block in one table's latest sample, by its `max_record_count`. It only saves time.
Samples = dict[int, list[NDArray[np.uint16]]]


class SelectedTable:
    """A `CohortTable` of the rows that `get_rows` returns for each block index. A block can be empty.

    A block has at most 2**16 rows.
    """

    def __init__(self, source: CohortTable, get_rows: Callable[[int], NDArray[np.uint16]]) -> None:
        self.variable_names, self.block_count = source.variable_names, source.block_count
        self._source, self._get_rows = source, get_rows

    @cached_property
    def row_count(self) -> int:
        return sum(len(self._get_rows(index)) for index in range(self.block_count))

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        return self.read_packed_block(block_index, variable_names).unpack_columns()

    def read_packed_block(self, block_index: int, variable_names: Sequence[str]) -> PackedBlock:
        block = read_packed_block(self._source, block_index, variable_names)
        return block.select_rows(self._get_rows(block_index))
