"""One table of a `RecordSource`, such as a file or the result of a query."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from lzma import LZMAError
from pathlib import Path
from typing import Protocol
from zipfile import BadZipFile
from zlib import error as ZlibError

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.sources.files import COMPRESSION_SUFFIXES

# The number of first rows from which the decimal mark is inferred.
SAMPLE_ROW_COUNT = 1000
# A crash or an interrupted download leaves whole blocks of the file system filled with zeros.
ZERO_BLOCK = bytes(4096)
_COMPRESSION_ADVICE = (
    ". Extract it with the tool that wrote it, and copy it again if that fails too. "
    "If it is not compressed, remove the suffix {}"
)


class ZeroFilledError(EOFError):
    def __init__(self) -> None:
        super().__init__(
            "it is cut off or has zero bytes in place of data, as an incomplete copy does; copy it again. "
            "If the zeros are real, put the original's checksum beside it, or export the data as Parquet"
        )


@dataclass(frozen=True)
class RowRange:
    """Consecutive rows of one part, at most a block."""

    # The number of rows of the part before this range.
    start: int
    row_count: int
    # Takes column indices; may be called from any thread.
    read_columns: Callable[[Sequence[int]], list[pa.ChunkedArray]]
    # Text files: the rows without any field, which are no records, and the memory that the range holds.
    is_blank: NDArray[np.bool_] | None = None
    byte_count: int = 0


class Part(Protocol):
    # Identifies the part in error messages.
    name: str
    column_names: list[str]
    # None unless the part is delimited text.
    delimiter: str | None
    # Whether `iterate_row_ranges` reads no data itself, so that all ranges can be kept.
    is_random_access: bool
    # By column index: the significand bits of each float64 column that was stored with fewer than 53.
    stored_bit_counts: Mapping[int, int]

    def iterate_row_ranges(self, column_indices: Sequence[int]) -> Iterator[RowRange]: ...

    def sample_texts(self, column_indices: Sequence[int]) -> set[str]:
        """Return the distinct text values in the first rows of these columns."""

    def describe_row(self, row_index: int) -> str:
        """Return the position of a row as the steward's tools show it, such as "line 7"."""


def select_columns(table: pa.Table, column_indices: Sequence[int]) -> list[pa.ChunkedArray]:
    """The columns of `table` are named by their index in the file."""
    return [table.column(str(index)) for index in column_indices]


@contextmanager
def translate_read_errors(path: Path, *other_types: type[Exception]) -> Iterator[None]:
    try:
        yield
    except UnicodeError as error:
        raise DataError(
            f"{path} is not in the expected encoding; set `encoding` in the mapping file"
        ) from error
    except (
        OSError,
        EOFError,
        NotImplementedError,
        pa.ArrowException,
        LZMAError,
        BadZipFile,
        ZlibError,
        *other_types,
    ) as error:
        is_compressed = path.suffix.lower() in COMPRESSION_SUFFIXES and not getattr(error, "errno", None)
        advice = _COMPRESSION_ADVICE.format(path.suffix) if is_compressed else ""
        raise DataError(f"cannot read {path}: {error}{advice}") from error
