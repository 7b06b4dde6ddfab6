"""Reads one Parquet file."""

import threading
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from fedcausal.ingest.blocks import group_into_blocks
from fedcausal.ingest.errors import DataError
from fedcausal.ingest.mapping.conversion import is_text_type, list_texts
from fedcausal.ingest.sources.part import SAMPLE_ROW_COUNT, RowRange, translate_read_errors
from fedcausal.ingest.table import BLOCK_ROW_COUNT

_STREAM_BUFFER_SIZE = 1 << 16
# In nanoseconds, a date outside 1677 to 2262 would overflow.
_INT96_UNIT = "ms"
# Arrow decodes these straight into a dictionary array, which spares hashing each row's text.
_DICTIONARY_READABLE_ENCODINGS = frozenset(
    ["PLAIN", "PLAIN_DICTIONARY", "RLE_DICTIONARY", "RLE", "BIT_PACKED"]
)

# A ParquetFile is not thread-safe, and opening a wide one costs more than decoding a column of a block.
# Each thread keeps only the last one open, so that thousands of parts do not exhaust file descriptors.
_last_opened = threading.local()


class ParquetPart:
    delimiter: str | None = None
    stored_bit_counts: Mapping[int, int] = {}

    def __init__(self, path: Path, name: str | None = None) -> None:
        self.path, self.name = path, name or str(path)
        with (
            translate_read_errors(path),
            pq.ParquetFile(path, coerce_int96_timestamp_unit=_INT96_UNIT) as file,
        ):
            self._metadata = file.metadata
            schema = file.schema_arrow
        self.column_names: list[str] = schema.names
        self._text_names = {field.name for field in schema if is_text_type(field.type)}
        group_count = self._metadata.num_row_groups
        groups = [self._metadata.row_group(index) for index in range(group_count)]
        self._row_counts = [group.num_rows for group in groups]
        self._dictionary_names = [
            name
            for index in range(self._metadata.num_columns)
            if (name := self._metadata.schema.column(index).path) in self._text_names
            and all(
                _DICTIONARY_READABLE_ENCODINGS.issuperset(group.column(index).encodings) for group in groups
            )
        ]
        self.is_random_access = max(self._row_counts, default=0) <= BLOCK_ROW_COUNT

    def iterate_row_ranges(self, column_indices: Sequence[int]) -> Iterator[RowRange]:
        start = 0
        if self.is_random_access:
            for groups in group_into_blocks(range(len(self._row_counts)), self._row_counts.__getitem__):
                row_count = sum(self._row_counts[group] for group in groups)
                yield RowRange(start, row_count, partial(self._read_row_groups, groups))
                start += row_count
        else:
            for table in self._stream_tables(column_indices, BLOCK_ROW_COUNT):
                yield RowRange(start, table.num_rows, partial(self._select_columns, table))
                start += table.num_rows

    def sample_texts(self, column_indices: Sequence[int]) -> set[str]:
        indices = [index for index in column_indices if self.column_names[index] in self._text_names]
        table = next(self._stream_tables(indices, SAMPLE_ROW_COUNT), None) if indices else None
        return list_texts(table)

    def describe_row(self, row_index: int) -> str:
        return f"row {row_index + 1}"

    def _open_file(self, buffer_size: int) -> pq.ParquetFile:
        return pq.ParquetFile(
            self.path,
            metadata=self._metadata,
            read_dictionary=self._dictionary_names,
            buffer_size=buffer_size,
            pre_buffer=False,
            coerce_int96_timestamp_unit=_INT96_UNIT,
            page_checksum_verification=True,
        )

    def _read_row_groups(self, groups: list[int], column_indices: Sequence[int]) -> list[pa.ChunkedArray]:
        names = sorted({self.column_names[index] for index in column_indices})
        with translate_read_errors(self.path):
            if getattr(_last_opened, "part", None) is not self:
                _last_opened.file, _last_opened.part = self._open_file(0), self
            table = _last_opened.file.read_row_groups(groups, names, use_threads=False)
        return self._select_columns(table, column_indices)

    def _stream_tables(self, column_indices: Sequence[int], row_count: int) -> Iterator[pa.Table]:
        names = sorted({self.column_names[index] for index in column_indices})
        with translate_read_errors(self.path), self._open_file(_STREAM_BUFFER_SIZE) as file:
            for batch in file.iter_batches(row_count, columns=names):
                yield pa.Table.from_batches([batch])

    def _select_columns(self, table: pa.Table, column_indices: Sequence[int]) -> list[pa.ChunkedArray]:
        names = [self.column_names[index] for index in column_indices]
        for name in (name for name in names if table.schema.get_field_index(name) < 0):
            raise DataError(f"{self.path} has several columns named {name!r}; remove or rename all but one")
        return list(map(table.column, names))
