"""Runs Arrow's streaming CSV parser over a Python stream, and ends its background work with the iteration.

Arrow reads ahead on its own threads. If one of them calls or releases a Python object while the interpreter
exits, as it does soon after an invalid row, the process aborts or hangs.
"""

import threading
import weakref
from collections.abc import Callable, Generator

import pyarrow as pa
import pyarrow.csv

_BLOCK_SIZE = 4 << 20
# Arrow needs only the time to finish one read.
_RELEASE_TIMEOUT = 60.0


class _Callbacks:
    """The only Python object that Arrow holds."""

    closed = False

    def __init__(self, read: Callable[[int], bytes], handle_invalid_row: Callable[..., str]) -> None:
        # Not a method, so that the traceback of a failed read does not keep this object alive.
        self.read = read
        self._handle_invalid_row = handle_invalid_row

    def __call__(self, row: pyarrow.csv.InvalidRow) -> str:
        return self._handle_invalid_row(row)

    def close(self) -> None:
        """The caller owns the stream."""


def iterate_batches(
    read: Callable[[int], bytes],
    column_count: int,
    delimiter: str,
    skipped_line_count: int,
    handle_invalid_row: Callable[..., str],
) -> Generator[pa.RecordBatch, None, None]:
    """Yield unconverted fields, in columns that are named by their index. Blank lines are rows."""
    is_stopped, is_released = threading.Event(), threading.Event()
    # Every reference to the callbacks is in this list, or in Arrow.
    owners: list = [_Callbacks(lambda size: b"" if is_stopped.is_set() else read(size), handle_invalid_row)]
    weakref.finalize(owners[0], is_released.set).atexit = False

    def release_reader() -> None:
        is_stopped.set()
        owners.clear()
        is_released.wait(_RELEASE_TIMEOUT)

    # It also runs at exit, if an error elsewhere leaves this generator suspended.
    release_once = weakref.finalize(is_stopped, release_reader)
    names = [str(index) for index in range(column_count)]
    try:
        owners[0] = pyarrow.csv.open_csv(
            # The buffer copies what is read into Arrow's own memory.
            pa.input_stream(pa.PythonFile(owners[0], "r"), buffer_size=_BLOCK_SIZE),
            # Arrow numbers the rows only without threads.
            pyarrow.csv.ReadOptions(
                use_threads=False, block_size=_BLOCK_SIZE, skip_rows=skipped_line_count, column_names=names
            ),
            pyarrow.csv.ParseOptions(
                delimiter=delimiter,
                newlines_in_values=True,
                ignore_empty_lines=False,
                invalid_row_handler=owners[0],
            ),
            pyarrow.csv.ConvertOptions(
                column_types=dict.fromkeys(names, pa.binary()), null_values=[""], strings_can_be_null=True
            ),
        )
        while (batch := next(owners[0], None)) is not None:
            yield batch
    finally:
        release_once()
