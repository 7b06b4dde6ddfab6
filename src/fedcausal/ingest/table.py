"""Read access to the frozen records of one cohort."""

from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.dictionary import Dictionary

# The code of a missing discrete value. A missing continuous value is NaN.
MISSING_CODE = 255

# No block has more rows than this.
BLOCK_ROW_COUNT = 65536

# float32 for a continuous variable (finite or NaN), uint8 level codes for a discrete one.
Column = NDArray[Any]


class CohortTable(Protocol):
    """Records in blocks of bounded size. `read_block` may be called from several threads at once."""

    @property
    def variable_names(self) -> tuple[str, ...]:
        """The dictionary variables that the cohort has a column for, in ascending order."""

    @property
    def row_count(self) -> int: ...

    @property
    def block_count(self) -> int: ...

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        """Return one contiguous, read-only array for each name, all of the same length."""


class MemoryTable:
    """A `CohortTable` over whole columns that are held in memory."""

    def __init__(self, columns: Mapping[str, Column], block_row_count: int = BLOCK_ROW_COUNT) -> None:
        lengths = {len(column) for column in columns.values()}
        if len(lengths) > 1:
            raise ValueError(f"columns have different lengths: {sorted(lengths)}")
        self.columns: dict[str, Column] = {}
        for name in sorted(columns):
            if columns[name].dtype not in (np.float32, np.uint8):
                raise TypeError(f"column {name!r} has dtype {columns[name].dtype}, not float32 or uint8")
            self.columns[name] = np.ascontiguousarray(columns[name]).view()
            self.columns[name].flags.writeable = False
        self.variable_names = tuple(self.columns)
        self.row_count = lengths.pop() if lengths else 0
        self.block_count = -(-self.row_count // block_row_count)
        self._block_row_count = block_row_count

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        start = block_index * self._block_row_count
        return [self.columns[name][start : start + self._block_row_count] for name in variable_names]


class CachedTable:
    """Holds every block of another table in memory as it was decoded, without a copy."""

    def __init__(self, table: CohortTable, thread_count: int) -> None:
        self.variable_names = names = table.variable_names
        self.row_count, self.block_count = table.row_count, table.block_count
        with ThreadPoolExecutor(thread_count) as pool:
            blocks = pool.map(lambda index: table.read_block(index, names), range(self.block_count))
            self._blocks = [dict(zip(names, columns, strict=True)) for columns in blocks]

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        return [self._blocks[block_index][name] for name in variable_names]


class ProjectedTable:
    """Some columns of another table."""

    def __init__(self, table: CohortTable, variable_names: tuple[str, ...]) -> None:
        self.variable_names = variable_names
        self.row_count, self.block_count = table.row_count, table.block_count
        self._table = table

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        return self._table.read_block(block_index, variable_names)


class ConcatenatedTable:
    """The blocks of several tables. A variable is missing in the records of a table that lacks it."""

    def __init__(
        self, tables: Sequence[CohortTable], dictionary: Dictionary, extra_names: Sequence[str] = ()
    ) -> None:
        names = {name for table in tables for name in table.variable_names}
        self.variable_names = tuple(sorted(names.union(extra_names)))
        self.row_count = sum(table.row_count for table in tables)
        self._blocks = [(table, index) for table in tables for index in range(table.block_count)]
        self.block_count = len(self._blocks)
        self._dictionary = dictionary

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        table, index = self._blocks[block_index]
        if table.variable_names == self.variable_names:
            return table.read_block(index, variable_names)
        names = sorted({table.variable_names[0], *set(variable_names).intersection(table.variable_names)})
        columns = dict(zip(names, table.read_block(index, names), strict=True))
        row_count = len(columns[names[0]])
        return [
            columns[name] if name in columns else self._create_missing_column(name, row_count)
            for name in variable_names
        ]

    def _create_missing_column(self, name: str, row_count: int) -> Column:
        is_discrete = self._dictionary.get_variable(name).is_discrete
        column = np.full(row_count, np.uint8(MISSING_CODE) if is_discrete else np.float32(np.nan))
        column.flags.writeable = False
        return column


def load_table(table: CohortTable) -> MemoryTable:
    """Read every block of a table that has at least one row into memory."""
    names = table.variable_names
    blocks = [table.read_block(block_index, names) for block_index in range(table.block_count)]
    return MemoryTable(
        {name: np.concatenate([block[index] for block in blocks]) for index, name in enumerate(names)}
    )


def find_missing(column: Column) -> NDArray[np.bool_]:
    return column == MISSING_CODE if column.dtype == np.uint8 else np.isnan(column)
