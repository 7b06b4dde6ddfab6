"""Reads one SAS or Stata data set. A labelled value is read as its number."""

import os
import re
import struct
from collections.abc import Generator, Iterator, Mapping, Sequence
from contextlib import closing
from datetime import datetime
from functools import partial
from itertools import count
from pathlib import Path
from typing import IO, TYPE_CHECKING

import pyarrow as pa

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.mapping.conversion import list_texts
from fedcausal.ingest.mapping.short_numbers import SAS_BIT_COUNTS
from fedcausal.ingest.sources.files import find_content_suffix, open_zip_member
from fedcausal.ingest.sources.part import (
    SAMPLE_ROW_COUNT,
    ZERO_BLOCK,
    RowRange,
    ZeroFilledError,
    select_columns,
    translate_read_errors,
)
from fedcausal.ingest.table import BLOCK_ROW_COUNT

if TYPE_CHECKING:
    import pandas as pd

# The readers report a damaged file through whichever error their parsing meets.
_PARSE_ERRORS = (ValueError, LookupError, OverflowError, struct.error)
# Decodes any bytes, and encodes back to them.
_LOSSLESS_ENCODING = "latin-1"
_UNICODE_STATA_HEADER = re.compile(rb"<stata_dta><header><release>(?!117)")
_SAS_EPOCH = datetime(1960, 1, 1)
_SAS_DELETION_FLAG = 0x80
# Final observations of zeros that are less probable are no patients.
_MIN_ZERO_RUN_PROBABILITY = 1e-9


class SasStataPart:
    delimiter: str | None = None
    is_random_access = False
    stored_bit_counts: Mapping[int, int] = {}

    def __init__(self, path: Path, encoding: str | None, is_verified: bool) -> None:
        """`encoding` applies to Stata before format 118, and to SAS without an encoding that pandas knows.

        `is_verified` means that the file matches a checksum, so its final rows of zeros are real.
        """
        import pandas as pd

        self.path, self.name, self._encoding = path, str(path), encoding or "utf-8"
        self._is_verified = is_verified
        self._is_stata = find_content_suffix(path) == ".dta"
        # Whether pandas decodes the text correctly itself. Otherwise it applies _LOSSLESS_ENCODING.
        self._is_decoded = False
        with translate_read_errors(path, *_PARSE_ERRORS), self._open_file() as file:
            if self._is_stata:
                self._is_decoded = bool(_UNICODE_STATA_HEADER.match(file.read(64)))
                self._encoding = encoding or _LOSSLESS_ENCODING
                file.seek(0)
                with pd.read_stata(file, iterator=True) as reader:
                    self._stata_names = list(reader.variable_labels())
                self.column_names: list[str] = list(map(self._decode_text, self._stata_names))
                if not (is_verified or _has_stata_end(file)):
                    raise ZeroFilledError
                return
            if _has_deleted_observations(file):
                raise DataError(
                    f"{path} holds observations that are flagged as deleted, which the reader cannot skip; "
                    "copy the data set with a DATA step, which drops them"
                )
            file.seek(0)
            with pd.read_sas(file, format="sas7bdat", encoding=_LOSSLESS_ENCODING, iterator=True) as reader:
                if not reader.inferred_encoding.startswith("unknown"):
                    self._encoding = reader.inferred_encoding
                self.column_names = list(map(self._decode_text, reader.column_names))
                self.stored_bit_counts = {
                    index: SAS_BIT_COUNTS[length]
                    for index, length in enumerate(reader.column_data_lengths())
                    if length in SAS_BIT_COUNTS and reader.columns[index].ctype == b"d"
                }

    def iterate_row_ranges(self, column_indices: Sequence[int]) -> Iterator[RowRange]:
        start = 0
        for table in self._read_tables(column_indices, BLOCK_ROW_COUNT):
            yield RowRange(start, table.num_rows, partial(select_columns, table))
            start += table.num_rows

    def sample_texts(self, column_indices: Sequence[int]) -> set[str]:
        with closing(self._read_tables(column_indices, SAMPLE_ROW_COUNT)) as tables:
            return list_texts(next(tables, None) if column_indices else None)

    def describe_row(self, row_index: int) -> str:
        return f"observation {row_index + 1}"

    def _open_file(self) -> IO[bytes]:
        return open_zip_member(self.path) if self.path.suffix.lower() == ".zip" else self.path.open("rb")

    def _decode_text(self, text: str) -> str:
        """SAS cuts a text at its column's width, also inside a character."""
        if self._is_decoded:
            return text
        return text.encode(_LOSSLESS_ENCODING).decode(self._encoding, errors="replace")

    def _read_tables(self, column_indices: Sequence[int], row_count: int) -> Generator[pa.Table, None, None]:
        """The tables' columns are named by their index in the file."""
        import pandas as pd

        indices = sorted(set(column_indices))
        with translate_read_errors(self.path, *_PARSE_ERRORS), self._open_file() as file:
            if self._is_stata:
                names = [self._stata_names[index] for index in indices]
                reader = pd.read_stata(file, convert_categoricals=False, columns=names, chunksize=row_count)
            else:
                reader = pd.read_sas(
                    file, format="sas7bdat", encoding=_LOSSLESS_ENCODING, chunksize=row_count
                )
            with reader:
                read_count, zero_rows = 0, _ZeroRowCounter()
                for frame in reader:
                    read_count += len(frame)
                    if not self._is_stata:
                        zero_rows.add_frame(frame)
                        frame = frame.iloc[:, indices].copy()
                    if not self._is_decoded:
                        for name in frame.select_dtypes(exclude=["number", "datetime"]):
                            frame[name] = frame[name].map(self._decode_text, na_action="ignore")
                    table = pa.Table.from_pandas(frame, preserve_index=False, nthreads=1)
                    yield table.rename_columns(list(map(str, indices)))
                if read_count != getattr(reader, "row_count", read_count):
                    raise DataError(f"{self.path} is truncated after {read_count:,} observations")
                if not self._is_verified and zero_rows.has_improbable_end(read_count):
                    raise ZeroFilledError


class _ZeroRowCounter:
    """Counts the observations whose bytes may all be 0. A SAS data set has no mark at its end."""

    def __init__(self) -> None:
        self._total_count = self._final_count = 0

    def add_frame(self, frame: "pd.DataFrame") -> None:
        numbers, texts = frame.select_dtypes("number"), frame.select_dtypes(exclude=["number", "datetime"])
        is_zero = (numbers == 0).all(axis=1) & texts.isna().all(axis=1) & bool(len(numbers.columns))
        is_zero &= (frame.select_dtypes("datetime") == _SAS_EPOCH).all(axis=1)
        final_count = int(is_zero.iloc[::-1].cummin().sum())
        self._total_count += int(is_zero.sum())
        self._final_count = final_count + (self._final_count if final_count == len(frame) else 0)

    def has_improbable_end(self, row_count: int) -> bool:
        earlier_share = (self._total_count - self._final_count + 1) / (row_count - self._final_count + 1)
        return earlier_share**self._final_count < _MIN_ZERO_RUN_PROBABILITY


def _has_stata_end(file: IO[bytes]) -> bool:
    """Formats from 117 end with a tag. An earlier one must not end with zeros in place of observations."""
    file.seek(0)
    header, size = file.read(10), file.seek(0, os.SEEK_END)
    if header.startswith(b"<"):
        file.seek(max(size - len(ZERO_BLOCK), 0))
        return b"</stata_dta>" in file.read()
    (row_count,) = struct.unpack_from(">I" if header[1] == 1 else "<I", header, 6)
    # Empty texts fill a part of an observation with zeros.
    tail_size = max(len(ZERO_BLOCK), 2 * size // max(row_count, 1))
    file.seek(max(size - tail_size, 0))
    return any(file.read())


def _has_deleted_observations(file: IO[bytes]) -> bool:
    """PROC SQL DELETE leaves an observation in its page, and sets a flag in the page's type."""
    header = file.read(208)
    byte_order = "<" if header[37] == 1 else ">"
    # Bytes 32 and 35 are 0x33 if the file has 64-bit offsets, and if its header is padded.
    type_offset, size_offset = 32 if header[32] == 0x33 else 16, 200 if header[35] == 0x33 else 196
    header_size, page_size = struct.unpack_from(f"{byte_order}2I", header, size_offset)
    for offset in count(header_size + type_offset, max(page_size, 1024)):
        file.seek(offset)
        if len(page_type := file.read(2)) < 2:
            break
        if struct.unpack(f"{byte_order}H", page_type)[0] & _SAS_DELETION_FLAG:
            return True
    return False
