"""A view of some rows of each block of a table."""

from collections.abc import Callable, Sequence
from functools import cached_property

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import CohortTable, Column
from fedcausal.numerics.columns import convert_address, list_addresses
from fedcausal.numerics.compilation import compile_kernel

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
        rows, sources = self._get_rows(block_index), self._source.read_block(block_index, variable_names)
        columns = [np.empty(len(rows), column.dtype) for column in sources]
        _copy_rows(list_addresses(sources), rows, list_addresses(columns))
        for column in columns:
            column.flags.writeable = False
        return columns


@compile_kernel
def _copy_rows(sources: NDArray[np.intp], rows: NDArray[np.uint16], targets: NDArray[np.intp]) -> None:
    for index in range(len(sources)):
        source, target = convert_address(sources[index, 0]), convert_address(targets[index, 0])
        if sources[index, 1] == 1:
            codes, selected_codes = (
                numba.carray(source, 2**16, np.uint8),
                numba.carray(target, 2**16, np.uint8),
            )
            for position in range(len(rows)):
                selected_codes[position] = codes[rows[position]]
        else:
            words, selected_words = (
                numba.carray(source, 2**16, np.uint32),
                numba.carray(target, 2**16, np.uint32),
            )
            for position in range(len(rows)):
                selected_words[position] = words[rows[position]]
