"""A `RecordSource` over Arrow record batches, such as those of a database cursor."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from functools import partial

import numpy as np
import pyarrow as pa

from fedcausal.ingest.mapping.conversion import list_texts
from fedcausal.ingest.mapping.mapping_file import SiteMapping
from fedcausal.ingest.sources.part import SAMPLE_ROW_COUNT, Part, RowRange, select_columns
from fedcausal.ingest.sources.record_source import Provenance
from fedcausal.ingest.table import BLOCK_ROW_COUNT, CohortTable, Column, find_missing
from fedcausal.protocol.dictionary import Dictionary


class ArrowSource:
    """A source that is its own only part.

    `read_batches` starts one pass over the rows. Its batches, of any size, have at least the named columns.
    """

    delimiter: str | None = None
    stored_bit_counts: Mapping[int, int] = {}
    is_random_access = False

    def __init__(
        self,
        name: str,
        column_names: Sequence[str],
        read_batches: Callable[[list[str]], Iterable[pa.RecordBatch]],
        provenance: Provenance,
    ) -> None:
        self.name, self.column_names, self.provenance = name, list(column_names), provenance
        self._read_batches = read_batches

    def open_parts(self, mapping: SiteMapping, expected_names: Collection[str]) -> Sequence[Part]:
        return [self]

    def iterate_row_ranges(self, column_indices: Sequence[int]) -> Iterator[RowRange]:
        names, start = [self.column_names[index] for index in column_indices], 0
        for batch in self._read_batches(names):
            table = pa.table(batch.select(names).columns, names=list(map(str, column_indices)))
            for offset in range(0, table.num_rows, BLOCK_ROW_COUNT):
                rows = table.slice(offset, BLOCK_ROW_COUNT)
                yield RowRange(start + offset, rows.num_rows, partial(select_columns, rows))
            start += table.num_rows

    def sample_texts(self, column_indices: Sequence[int]) -> set[str]:
        rows = next(self.iterate_row_ranges(column_indices), None) if column_indices else None
        if rows is None:
            return set()
        table = pa.table(rows.read_columns(column_indices), names=list(map(str, column_indices)))
        return list_texts(table.slice(0, SAMPLE_ROW_COUNT))

    def describe_row(self, row_index: int) -> str:
        return f"row {row_index + 1}"


def create_table_source(table: CohortTable, dictionary: Dictionary) -> ArrowSource:
    """Return the columns of `table` as an export would hold them, with levels in place of their codes."""

    def read_batches(names: list[str]) -> Iterator[pa.RecordBatch]:
        for index in range(table.block_count):
            yield pa.record_batch(
                list(map(partial(_decode_column, dictionary), names, table.read_block(index, names))), names
            )

    return ArrowSource("the table", table.variable_names, read_batches, Provenance())


def _decode_column(dictionary: Dictionary, name: str, column: Column) -> pa.Array:
    variable = dictionary.get_variable(name)
    if name in dictionary.dates:
        return pa.array(np.nan_to_num(column).astype(np.int32), mask=find_missing(column)).cast(pa.date32())
    if not variable.is_discrete:
        return pa.array(column)
    return pa.DictionaryArray.from_arrays(column, list(variable.levels), mask=find_missing(column))
