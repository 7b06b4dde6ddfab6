"""Where the columns and rows of a text export are, and its translation to the CSV of RFC 4180."""

import csv
import io
import re
from collections.abc import Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import IO

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.mapping.mapping_file import SiteMapping
from fedcausal.ingest.sources.invalid_bytes import escape_invalid_bytes
from fedcausal.ingest.sources.part import ZERO_BLOCK, ZeroFilledError
from fedcausal.protocol.text_values import DELIMITERS, Header, find_header, fold_column_name

# SQL Server's tools underline each name with hyphens, as wide as the column.
_UNDERLINE = re.compile(rf"-+([{DELIMITERS}] ?-+)*\s*")
_FIXED_WIDTH_UNDERLINE = re.compile(r"-+( -+)+\s*")
_MAX_UNDERLINE_INDEX = 21
_MIN_NUMBERED_ROW_COUNT = 10
_FIXED_WIDTH_DELIMITER = "\t"


@dataclass(frozen=True)
class TextLayout:
    column_names: list[str]
    delimiter: str
    # The number of lines before the first row.
    skipped_line_count: int
    # Matches each backslash and quote that stand for a quote.
    escape_pattern: re.Pattern[bytes] | None = None
    # The characters of each column, if the columns are aligned with spaces.
    column_spans: Sequence[slice] = ()

    def translate_lines(self, content: bytes) -> bytes:
        """`content` is whole lines of UTF-8, apart from errors in columns that may never be read."""
        if self.column_spans:
            lines = content.decode(errors="surrogateescape").split("\n")
            return "\n".join(map(self._split_line, lines)).encode(errors="surrogateescape")
        if self.escape_pattern is None or b"\\" not in content:
            return content
        return self.escape_pattern.sub(lambda match: b'""' if match[0] == b'\\"' else match[0], content)

    def parse_rows(self, lines: Sequence[str]) -> list[list[str]]:
        """Return the rows in the file's first `lines`. The full parse reports any error, with its line."""
        text = self.translate_lines("".join(lines[self.skipped_line_count :]).encode()).decode()
        rows: list[list[str]] = []
        with suppress(csv.Error):
            rows.extend(filter(None, csv.reader(io.StringIO(text), delimiter=self.delimiter)))
        return rows

    def _split_line(self, line: str) -> str:
        """A line that does not fit the columns, such as the footer, stays one field."""
        line = line.replace(_FIXED_WIDTH_DELIMITER, " ").replace('"', "'")
        spans = self.column_spans
        if len(line) < spans[-1].start or any(line[span.start - 1] != " " for span in spans[1:]):
            return line
        return _FIXED_WIDTH_DELIMITER.join(line[span].strip() for span in spans)


class TranslatedStream:
    def __init__(self, stream: IO[bytes], layout: TextLayout, final_lines: bytes = b"") -> None:
        """`final_lines` follow the content of `stream`, whose invalid UTF-8 is escaped."""
        self._stream, self._layout = stream, layout
        self._partial_line = self._translated = b""
        self._final_lines, self._is_exhausted = final_lines, False

    def read(self, size: int) -> bytes:
        """Return `size` bytes, except at the end.

        Arrow takes a read of only the LF of a CRLF for the end, and refuses one within a quoted field.
        """
        while len(self._translated) < size and not self._is_exhausted:
            chunk = self._stream.read(size)
            content, self._is_exhausted = self._partial_line + chunk, not chunk
            # An empty string of bcp is one NUL.
            if b"\0" in content and (ZERO_BLOCK in content or (not chunk and content.endswith(b"\0\0"))):
                raise ZeroFilledError
            end = (content.rfind(b"\n") + 1 or content.rfind(b"\r") + 1) if chunk else len(content)
            self._translated += escape_invalid_bytes(self._layout.translate_lines(content[:end]))
            self._translated += b"" if chunk else self._final_lines
            self._partial_line = content[end:]
        content, self._translated = self._translated[:size], self._translated[size:]
        return content


def find_layout(
    path: Path, lines: Sequence[str], mapping: SiteMapping, expected_names: Collection[str] | None
) -> TextLayout | None:
    """`lines` are the file's first. Return None if they have no header; see `find_header`."""
    for index, line in enumerate(lines[1:_MAX_UNDERLINE_INDEX], 1):
        if _FIXED_WIDTH_UNDERLINE.fullmatch(line) and not set(lines[index - 1]) & set(",;\t|"):
            starts = [match.start() for match in re.finditer("-+", line)]
            spans = list(map(slice, starts, [*starts[1:], None]))
            names = [lines[index - 1][span].strip() for span in spans]
            return TextLayout(names, _FIXED_WIDTH_DELIMITER, index + 1, column_spans=spans)
    header = (
        _declare_header(path, lines, mapping.columns)
        if mapping.columns
        else find_header("".join(lines), expected_names)
    )
    if header is None:
        return None
    next_line = "".join(lines[header.line : header.line + 1])
    is_underlined = "--" in next_line and _UNDERLINE.fullmatch(next_line)
    layout = TextLayout(
        header.cells,
        header.delimiter,
        header.line + bool(is_underlined),
        _compile_escape_pattern(header.delimiter, mapping.backslash_escapes),
    )
    variable_columns = set(expected_names or ()) - {mapping.patient_id}
    starts_with_variable = fold_column_name(header.cells[0]) in map(fold_column_name, variable_columns)
    if not mapping.columns and _has_row_names(layout, lines, starts_with_variable):
        return replace(layout, column_names=["", *header.cells])
    return layout


def _declare_header(path: Path, lines: Sequence[str], names: Sequence[str]) -> Header:
    """Return the header that the mapping file's `columns` stand for, at line 0 unless the file has it."""
    for delimiter in DELIMITERS:
        layout = TextLayout([], delimiter, 0, _compile_escape_pattern(delimiter, None))
        cells = next(iter(layout.parse_rows(lines)), [])
        if len(cells) == len(names):
            has_header = list(map(fold_column_name, cells)) == list(map(fold_column_name, names))
            return Header(int(has_header), delimiter, list(names))
    raise DataError(f"the first row of {path} does not have the {len(names)} `columns` of the mapping file")


def _has_row_names(layout: TextLayout, lines: Sequence[str], starts_with_variable: bool) -> bool:
    """R's write.table starts each row with a distinct, quoted name, which has no field in the header."""
    rows = layout.parse_rows(lines)
    # The last row of the sample may be cut off.
    rows = rows[:-1] or rows
    # An identifier can count the rows, but a variable does not.
    has_row_numbers = (
        starts_with_variable
        and len(rows) >= _MIN_NUMBERED_ROW_COUNT
        and all(row[0] == str(number) for number, row in enumerate(rows, 1))
    )
    unquoted_field = re.compile(rf'"{re.escape(layout.delimiter)}[^"]')
    return (
        all(line.startswith('"') for line in lines[layout.skipped_line_count - 1 :][:2])
        and all(len(row) == len(layout.column_names) + 1 for row in rows)
        and len({row[0] for row in rows}) == len(rows)
        # Rows that end with a delimiter have an extra field too.
        and any(row[-1] for row in rows)
        # R leaves numbers unquoted. Where every field is quoted, the extra one can be any.
        and (
            layout.delimiter == " "
            or has_row_numbers
            or any(map(unquoted_field.search, lines[layout.skipped_line_count :]))
        )
    )


def _compile_escape_pattern(delimiter: str, backslash_escapes: bool | None) -> re.Pattern[bytes] | None:
    """Spark and R's write.table escape a quote with a backslash. In RFC 4180, a backslash is a character.

    By default the pair is an escape unless its quote can end the field or start a doubled quote. Arrow's
    `escape_char` cannot be used: it turns the missing value \\N into N, and misreads Spark's unquoted fields.
    """
    if backslash_escapes is False:
        return None
    if backslash_escapes or delimiter == " ":
        return re.compile(rb'\\[\\"]')
    end = re.escape(delimiter)
    return re.compile(rf'\\"(?=[^"{end}\r\n]|{end}(?: |\\")|"(?:{end}|\r|\n|$))'.encode())
