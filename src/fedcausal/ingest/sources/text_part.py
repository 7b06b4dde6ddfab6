"""Reads one delimited text file, which may be compressed."""

import codecs
import io
import re
from collections.abc import Callable, Collection, Generator, Iterator, Mapping, Sequence
from contextlib import closing
from dataclasses import replace
from functools import partial
from itertools import islice
from pathlib import Path
from typing import IO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from fedcausal.ingest.blocks import group_into_blocks, weigh_rows
from fedcausal.ingest.errors import DataError
from fedcausal.ingest.mapping.mapping_file import SiteMapping
from fedcausal.ingest.sources.csv_batches import iterate_batches
from fedcausal.ingest.sources.decompression import open_decompressed
from fedcausal.ingest.sources.files import COMPRESSION_SUFFIXES, GENERATED_NAME, TEXT_PART_SUFFIXES
from fedcausal.ingest.sources.invalid_bytes import restore_invalid_bytes
from fedcausal.ingest.sources.part import (
    SAMPLE_ROW_COUNT,
    ZERO_BLOCK,
    RowRange,
    select_columns,
    translate_read_errors,
)
from fedcausal.ingest.sources.text_layout import TranslatedStream, find_layout
from fedcausal.ingest.table import BLOCK_ROW_COUNT
from fedcausal.protocol.text_values import DELIMITERS, holds_rows

_HEAD_SIZE = 1 << 20
_SAMPLE_TEXT_COUNT = 2000
# "(3000 rows affected)" in the language of the server, and the line that Management Studio adds.
_SQL_SERVER_FOOTER = re.compile(r"\((?P<count>[0-9]+) [^\W\d][^0-9]*\)|Completion time: [0-9T:.+-]+")
_BLANK_COLUMN = "is_blank"
_ESCAPE_ADVICE = (
    "; if a backslash always or never escapes a quote, set `backslash_escapes` in the mapping file"
)
# The label of a row of totals. `check_totals` finds such a row by its values.
_TOTAL_LABEL = re.compile(rb"\s*((grand |sub-?)?totals?( \w+)?|sum|mean|average|all)[ :]*", re.IGNORECASE)
_PLAIN_TOTAL_LABEL = re.compile(rb"\s*((grand )?totals?|sum)[ :]*", re.IGNORECASE)
# The labels of the rows that may follow a row of totals or means.
_STATISTIC_LABEL = re.compile(
    rb"\s*(s\.?[de]\.?|sem|std|(st|std|standard)\.? ?(dev|deviation|error)\.?|variance|median|iqr|range"
    rb"|(min|max)(imum|\.)?|n|count|missing|[0-9]+%)[ :]*",
    re.IGNORECASE,
)
_MAX_FOOTER_ROW_COUNT = 12
_ROW_NAME_ADVICE = "; if each row starts with a row name of R, export with row.names = FALSE"
_SPACE_ADVICE = ". Spaces separate columns only if the names are quoted; in R, export with write.csv"
# An open quote takes these into its field. They are blank rows, except that one may end the last line.
ADDED_LINE_COUNT = 2


def is_empty_part(path: Path) -> bool:
    if not GENERATED_NAME.fullmatch(path.name) or path.suffix.lower() not in TEXT_PART_SUFFIXES:
        return False
    with translate_read_errors(path), open_decompressed(path) as stream:
        return not stream.read(1)


def _check_file_end(path: Path) -> None:
    """A full disk or an interrupted copy cuts a file at a block boundary, where few lines end."""
    with translate_read_errors(path), path.open("rb") as file:
        size = file.seek(0, io.SEEK_END)
        if path.suffix.lower() in COMPRESSION_SUFFIXES or size % len(ZERO_BLOCK):
            return
        # A character has up to 4 bytes.
        file.seek(max(size - 4, 0))
        if not file.read().rstrip(b"\0").endswith((b"\n", b"\r", b"\x1a")):
            raise DataError(
                f"{path} seems truncated: its {size:,} bytes are a multiple of {len(ZERO_BLOCK):,}, and its "
                "last line has no line break; copy it again or, if it is complete, append a line break"
            )


def _find_blank_rows(batch: pa.RecordBatch) -> NDArray[np.bool_]:
    is_blank = np.ones(batch.num_rows, np.bool_)
    for column in batch.columns:
        indices = np.flatnonzero(is_blank)
        if not len(indices):
            break
        has_text = pc.match_substring_regex(column.take(indices), r"[^\s\x1a]").fill_null(False)
        is_blank[indices] = ~has_text.to_numpy(zero_copy_only=False)
    return is_blank


class TextPart:
    """`expected_names` identify the header among the first lines; see `find_header`."""

    is_random_access = False
    stored_bit_counts: Mapping[int, int] = {}

    def __init__(self, path: Path, mapping: SiteMapping, expected_names: Collection[str] | None) -> None:
        self.path, self.name = path, str(path)
        self._encoding = mapping.encoding or "utf-8"
        lines = self._read_first_lines()
        if not "".join(lines).strip():
            raise DataError(f"{path} is empty; expected a header row with the column names")
        encoding_error = DataError(
            f"{path} is not {self._encoding} text; convert it, or set `encoding` in the mapping file, "
            'such as "cp1252" or "utf-16"'
        )
        # An empty string of bcp is one NUL, and UTF-16 has one beside each ASCII character.
        if re.search(r"\0\w\0", lines[0]) or lines[0].startswith("\ufffd\ufffd"):
            raise encoding_error
        layout = find_layout(path, lines, mapping, expected_names)
        if layout is None:
            is_spaced = " " in lines[0].strip() and set(lines[0]).isdisjoint(DELIMITERS)
            raise DataError(
                f"{path} has no header row that names a variable of the dictionary. In the mapping file, "
                "list the `columns` of a file without a header, or set each variable's `column`. "
                f"Its first line is {lines[0].strip()[:200]!r}" + (_SPACE_ADVICE if is_spaced else "")
            )
        if "\ufffd" in "".join(layout.column_names):
            raise encoding_error
        _check_file_end(path)
        self._layout = layout
        self.column_names = layout.column_names
        self.delimiter: str | None = layout.delimiter
        self._has_rows = len(lines) > layout.skipped_line_count
        self._skipped_lines: set[int] = set()

    def iterate_row_ranges(self, column_indices: Sequence[int]) -> Iterator[RowRange]:
        slices = (
            batch.select([*column_indices, batch.num_columns - 1]).slice(start, BLOCK_ROW_COUNT)
            for batch in self._parse_batches(column_indices)
            for start in range(0, batch.num_rows, BLOCK_ROW_COUNT)
        )
        start = 0
        for batches in group_into_blocks(slices, lambda batch: weigh_rows(len(batch), batch.nbytes)):
            table = pa.Table.from_batches(batches)
            is_blank = table.column(_BLANK_COLUMN).to_numpy()
            yield RowRange(start, table.num_rows, partial(select_columns, table), is_blank, table.nbytes)
            start += table.num_rows

    def sample_texts(self, column_indices: Sequence[int]) -> set[str]:
        texts: set[str] = set()
        for cells in self.read_first_rows():
            if len(texts) < _SAMPLE_TEXT_COUNT:
                texts.update(cells[index] for index in column_indices)
        return texts

    def read_first_rows(self) -> list[list[str]]:
        rows = self._layout.parse_rows(self._read_first_lines())
        return [cells for cells in rows if len(cells) == len(self.column_names)]

    def read_title_rows(self) -> list[list[str]]:
        """Return the lines before the header, split like rows."""
        lines = self._read_first_lines()[: max(self._layout.skipped_line_count - 1, 0)]
        return replace(self._layout, skipped_line_count=0).parse_rows(lines)

    def describe_row(self, row_index: int) -> str:
        line = self._layout.skipped_line_count + row_index + 1
        for skipped_line in sorted(self._skipped_lines):
            line += skipped_line <= line
        return f"line {line}"

    def _read_first_lines(self) -> list[str]:
        with translate_read_errors(self.path), open_decompressed(self.path) as stream:
            content = stream.read(_HEAD_SIZE)
        if content.startswith(codecs.BOM_UTF8) and not codecs.lookup(self._encoding).name.startswith("utf-8"):
            raise DataError(
                f"{self.path} starts with the byte order mark of UTF-8, but the mapping file's `encoding` is "
                f"{self._encoding!r}; remove that key"
            )
        text = content.decode(self._encoding, errors="replace").removeprefix("\ufeff")
        lines = list(islice(io.StringIO(text, newline=None), SAMPLE_ROW_COUNT))
        # The last line of a full head may be cut off.
        return lines if len(content) < _HEAD_SIZE or len(lines) < 3 else lines[:-1]

    def _parse_batches(self, column_indices: Sequence[int]) -> Iterator[pa.RecordBatch]:
        """A batch has the file's columns, and last whether each row is blank."""
        if not self._has_rows:
            return
        invalid_rows: list[pyarrow.csv.InvalidRow] = []
        stated_row_counts: list[int] = []

        def handle_invalid_row(row: pyarrow.csv.InvalidRow) -> str:
            if footer := _SQL_SERVER_FOOTER.fullmatch(row.text.strip()):
                stated_row_counts.extend(map(int, filter(None, [footer["count"]])))
            elif row.text.strip(f' \t\x1a"{self.delimiter}'):
                invalid_rows.append(row)
                return "error"
            self._skipped_lines.add(row.number)
            return "skip"

        # The last batch with a row that is not blank, the index of its first row, and that of this row in it.
        last_batch, last_start, last_index = None, 0, 0
        row_count = blank_count = 0
        is_last_blank = True
        with (
            translate_read_errors(self.path),
            open_decompressed(self.path) as stream,
            closing(self._open_batches(stream, handle_invalid_row)) as batches,
        ):
            try:
                for batch in filter(len, batches):
                    self._check_quotes(batch, row_count)
                    is_blank = _find_blank_rows(batch)
                    if not is_blank.all():
                        last_batch, last_start, last_index = (
                            batch,
                            row_count,
                            int(np.flatnonzero(~is_blank)[-1]),
                        )
                    is_last_blank = not any(column[-1].is_valid for column in batch.columns)
                    row_count, blank_count = row_count + len(batch), blank_count + int(is_blank.sum())
                    columns = batch.columns
                    for index in set(column_indices):
                        columns[index] = restore_invalid_bytes(columns[index])
                    yield pa.record_batch(
                        [*columns, pa.array(is_blank)], [*batch.schema.names, _BLANK_COLUMN]
                    )
            except pa.ArrowInvalid as error:
                if "straddling object" in str(error):
                    # The row has outgrown the parser's block.
                    raise DataError(
                        f"{self.path}, {self.describe_row(row_count)}: a quote is never closed, or the row "
                        "is longer than 4 MiB"
                    ) from error
                if not invalid_rows:
                    raise
                row = invalid_rows[0]
                may_have_row_name = row.actual_columns == row.expected_columns + 1 and (
                    row.text.startswith('"') or row.number == self._layout.skipped_line_count + 1
                )
                raise DataError(
                    f"{self.path}, line {row.number}: the row has {row.actual_columns} fields and the "
                    f"header has {row.expected_columns}; look for an unquoted {self.delimiter!r}, "
                    "an unclosed quote, a footer or a truncated file"
                    + (_ESCAPE_ADVICE if '\\"' in row.text else "")
                    + (_ROW_NAME_ADVICE if may_have_row_name else "")
                ) from error
        # The stream ends with an added blank line, which only an open quote takes into a field.
        if not is_last_blank:
            raise self._describe_stray_quote(row_count - 1, len(self.column_names) - 1, "")
        # A row of nulls is blank too.
        if stated_row_counts and not row_count - blank_count <= stated_row_counts[-1] < row_count:
            raise DataError(
                f"{self.path} has {row_count - blank_count:,} rows, but its footer states "
                f"{stated_row_counts[-1]:,}"
            )
        if last_batch is not None:
            self._check_footer(last_batch.slice(0, last_index + 1), last_start, column_indices)

    def _check_footer(
        self, batch: pa.RecordBatch, start_row_index: int, column_indices: Sequence[int]
    ) -> None:
        """`batch` ends with the file's last row that is not blank."""
        label_columns = batch.columns[: 1 if self.column_names[0].strip() else 2]
        indices = np.flatnonzero(~_find_blank_rows(batch))[::-1][:_MAX_FOOTER_ROW_COUNT].tolist()
        for footer_row_count, index in enumerate(indices, 1):
            if self._has_total_label(batch, index, column_indices, footer_row_count):
                cause = (
                    "the last row holds totals, not a patient; remove it"
                    if footer_row_count == 1
                    else f"the last {footer_row_count} rows hold summary statistics; remove them"
                )
                raise DataError(f"{self.path}, {self.describe_row(start_row_index + index)}: {cause}")
            if not any(_STATISTIC_LABEL.fullmatch(column[index].as_py() or b"") for column in label_columns):
                break

    def _has_total_label(
        self, batch: pa.RecordBatch, index: int, column_indices: Sequence[int], footer_row_count: int
    ) -> bool:
        """The label is in the first column, or after a row index. A real value is in other rows too."""
        first_rows = [row for row in self.read_first_rows() if "".join(row).strip()][:-footer_row_count]
        has_row_index = not self.column_names[0].strip()
        for position, column in enumerate(batch.columns[: 1 + has_row_index]):
            field = column[index].as_py() or b""
            # In a variable's column, a label such as ALL or "Total knee" can be a level.
            label = _PLAIN_TOTAL_LABEL if position in column_indices else _TOTAL_LABEL
            if label.fullmatch(field) and field not in column[:index].to_pylist():
                return all(row[position] != field.decode() for row in first_rows)
        return False

    def _open_batches(
        self, stream: IO[bytes], handle_invalid_row: Callable[..., str]
    ) -> Generator[pa.RecordBatch, None, None]:
        layout = self._layout
        transcoded = pa.transcoding_input_stream(pa.input_stream(stream), self._encoding, "utf-8")
        read = TranslatedStream(transcoded, layout, final_lines=b"\n" * ADDED_LINE_COUNT).read
        return iterate_batches(
            read, len(layout.column_names), layout.delimiter, layout.skipped_line_count, handle_invalid_row
        )

    def _check_quotes(self, batch: pa.RecordBatch, start_row_index: int) -> None:
        """A stray quote makes one field of all rows up to the next quote in its column, or to the end."""
        for column_index, column in enumerate(batch.columns):
            content = column.buffers()[2].to_pybytes()
            if b"\n" not in content and b"\r" not in content:
                continue
            for index in pc.indices_nonzero(pc.match_substring_regex(column, r"[\r\n]")).to_pylist():
                text = column[index].as_py().decode(errors="replace")
                if holds_rows(text, self._layout.delimiter, column_index, batch.num_columns):
                    raise self._describe_stray_quote(start_row_index + index, column_index, text)

    def _describe_stray_quote(self, row_index: int, column_index: int, field: str) -> DataError:
        return DataError(
            f"{self.path}, {self.describe_row(row_index)}, "
            f"column {self.column_names[column_index].strip()!r}: "
            "a quote is never closed on its line, and the lines after it look like rows; remove the quote"
            + (_ESCAPE_ADVICE if "\\" in field or '"' in field else "")
        )
