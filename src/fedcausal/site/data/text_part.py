"""Reads one delimited text file, which may be compressed."""

import csv
import io
import lzma
import zipfile
from collections.abc import Collection, Iterator, Sequence
from functools import partial
from itertools import islice
from pathlib import Path
from typing import IO

import pyarrow as pa
import pyarrow.csv

from fedcausal.protocol.text_values import find_header
from fedcausal.site.data.blocks import group_into_blocks
from fedcausal.site.data.errors import DataError
from fedcausal.site.data.files import is_ignored
from fedcausal.site.data.part import RowRange, translate_read_errors
from fedcausal.site.table import BLOCK_ROW_COUNT

_HEAD_SIZE = 1 << 20
_PARSE_BLOCK_SIZE = 4 << 20
_SAMPLE_ROW_COUNT = 1000
_ARROW_CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}


def _open_decompressed(path: Path) -> IO[bytes]:
    suffix = path.suffix.lower()
    if suffix == ".xz":
        return lzma.open(path)
    if suffix != ".zip":
        return pa.input_stream(path, compression=_ARROW_CODECS.get(suffix))
    with zipfile.ZipFile(path) as archive:
        members = [m for m in archive.infolist() if not m.is_dir() and not is_ignored(Path(m.filename).name)]
        if len(members) != 1 or members[0].flag_bits & 1:
            raise DataError(f"{path} must hold exactly one unencrypted file; extract it into a directory")
        return archive.open(members[0])


class TextPart:
    """`expected_names` identify the header among the first lines; without them it is the widest line."""

    is_random_access = False

    def __init__(self, path: Path, encoding: str, expected_names: Collection[str] | None) -> None:
        self.path = path
        self._encoding = encoding
        with translate_read_errors(path), _open_decompressed(path) as stream:
            self._head = stream.read(_HEAD_SIZE).decode(encoding, errors="replace").removeprefix("\ufeff")
        if not self._head.strip():
            raise DataError(f"{path} is empty; expected a header row with the column names")
        header = find_header(self._head, expected_names)
        if "\0" in self._head[:1000] or (header is not None and "\ufffd" in "".join(header.cells)):
            raise DataError(
                f"{path} is not {encoding} text; convert it, or set `encoding` in the mapping file"
            )
        if header is None:
            raise DataError(
                f"{path} has no header row that names a variable of the dictionary; add one, or name the "
                f"columns in the mapping file. Its first line is {self._head.splitlines()[0][:200]!r}"
            )
        self._header = header
        self.column_names = header.cells
        self.delimiter: str | None = header.delimiter
        self._skipped_lines: set[int] = set()

    def iterate_row_ranges(self, column_indices: Sequence[int]) -> Iterator[RowRange]:
        slices = (
            batch.slice(start, BLOCK_ROW_COUNT)
            for batch in self._parse_batches(column_indices)
            for start in range(0, batch.num_rows, BLOCK_ROW_COUNT)
        )
        start = 0
        for batches in group_into_blocks(slices, len):
            table = pa.Table.from_batches(batches)
            yield RowRange(start, table.num_rows, partial(_select_columns, table))
            start += table.num_rows

    def sample_texts(self, column_indices: Sequence[int]) -> set[str]:
        # The head's last line may be cut off.
        head = self._head if len(self._head) < _HEAD_SIZE // 4 else self._head[: self._head.rfind("\n")]
        lines = islice(io.StringIO(head, newline=None), self._header.line, None)
        texts: set[str] = set()
        try:
            for cells in islice(csv.reader(lines, delimiter=self._header.delimiter), _SAMPLE_ROW_COUNT):
                if len(cells) == len(self.column_names):
                    texts.update(cells[index] for index in column_indices)
        except csv.Error:
            pass  # The full parse reports the line.
        return texts

    def describe_row(self, row_index: int) -> str:
        line = self._header.line + row_index + 1
        for skipped_line in sorted(self._skipped_lines):
            line += skipped_line <= line
        return f"line {line}"

    def _parse_batches(self, column_indices: Sequence[int]) -> Iterator[pa.RecordBatch]:
        """Yield unconverted fields, in columns that are named by their index. Blank lines are rows."""
        all_names = [str(index) for index in range(len(self.column_names))]
        names = sorted({*map(str, column_indices), all_names[-1]})
        invalid_rows = []

        def handle_invalid_row(row: pyarrow.csv.InvalidRow) -> str:
            if row.text.strip(f' \t\x1a"{self.delimiter}'):
                invalid_rows.append(row)
                return "error"
            self._skipped_lines.add(row.number)
            return "skip"

        options = (
            pyarrow.csv.ReadOptions(
                use_threads=False,
                block_size=_PARSE_BLOCK_SIZE,
                skip_rows=self._header.line,
                column_names=all_names,
                encoding=self._encoding,
            ),
            pyarrow.csv.ParseOptions(
                delimiter=self.delimiter,
                newlines_in_values=True,
                ignore_empty_lines=False,
                invalid_row_handler=handle_invalid_row,
            ),
            pyarrow.csv.ConvertOptions(
                column_types=dict.fromkeys(names, pa.binary()),
                include_columns=names,
                null_values=[""],
                strings_can_be_null=True,
            ),
        )
        if (
            not "".join(self._head.splitlines()[self._header.line :]).strip()
            and len(self._head) < _HEAD_SIZE // 4
        ):
            return
        last_field, row_count = None, 0
        with translate_read_errors(self.path), _open_decompressed(self.path) as stream:
            try:
                for batch in pyarrow.csv.open_csv(stream, *options):
                    row_count += batch.num_rows
                    last_field = batch.column(all_names[-1])[-1].as_py() if batch.num_rows else last_field
                    yield batch
            except pa.ArrowInvalid as error:
                if not invalid_rows:
                    raise
                row = invalid_rows[0]
                raise DataError(
                    f"{self.path}, line {row.number}: the row has {row.actual_columns} fields and the "
                    f"header has {row.expected_columns}; look for an unquoted {self.delimiter!r}, "
                    "an unclosed quote, a footer or a truncated file"
                ) from error
        self._check_final_quote(last_field or b"", row_count)

    def _check_final_quote(self, last_field: bytes, row_count: int) -> None:
        """The parser reads an unclosed quote in the last column as one field that holds all later rows."""
        later_lines = last_field.splitlines()[1:]
        delimiter = self._header.delimiter.encode()
        if later_lines and all(
            line.count(delimiter) >= len(self.column_names) - 1 for line in later_lines if line
        ):
            raise DataError(f"{self.path}, {self.describe_row(row_count - 1)}: a quote is never closed")


def _select_columns(table: pa.Table, column_indices: Sequence[int]) -> list[pa.ChunkedArray]:
    return [table.column(str(index)) for index in column_indices]
