"""The newest signed log position, and the signed search ids, that a site or a client has received.

Every update is synced, because one power loss can hit the witnesses and cause the replicas' rollback.
The position is overwritten in place. A torn one has no valid signature, and the next response replaces it.
"""

import fcntl
import io
import logging
import os
import threading
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO
from urllib.parse import quote

from fedcausal.protocol.files import sync_directory
from fedcausal.protocol.log_position import LogPosition, SearchReceipt, WitnessReport
from fedcausal.transport.statements import decode_statement

# On a request: the witness's position, or NO_POSITION. On its response: the cluster's, if that is another.
POSITION_HEADER = "Fedcausal-Position"
NO_POSITION = "none"
# On a response: the `SearchReceipt` for the searches between the two positions.
SEARCHES_HEADER = "Fedcausal-Searches"
# The cluster's log lacks the request's position. The request had no effect, and is served after a report.
REPORT_REQUIRED_STATUS = 428
# About 500 searches. Beyond this size, the oldest quarter of the receipts is discarded.
MAX_RECEIPT_BYTES = 1 << 20
# Half of a replica's limit for all headers of a request.
_MAX_POSITION_BYTES = 8 << 10

logger = logging.getLogger(__name__)


class Witness:
    """Thread-safe. Processes with the same `path_prefix` share one witness. Without one, it is in memory."""

    def __init__(self, path_prefix: Path | None = None) -> None:
        self._path_prefix = path_prefix
        self._memory_files: dict[str, io.BytesIO] = defaultdict(io.BytesIO)
        self._memory_lock = threading.Lock()

    def read_position(self) -> str:
        """Return the value of POSITION_HEADER for the next request."""
        statement = self._read_text("position")
        return statement if decode_statement(statement, LogPosition) else NO_POSITION

    def build_report(self, position: str) -> WitnessReport:
        return WitnessReport(position, tuple(self._read_text("searches").split()))

    def record_position(self, statement: str) -> None:
        """Keep `statement` unless a concurrent request has already received a later position."""

        def replace_position(file: BinaryIO) -> None:
            stored = decode_statement(_decode_text(file.read()), LogPosition)
            if position and (stored is None or position.is_after(stored)):
                _overwrite_file(file, statement.encode())

        if len(statement) <= _MAX_POSITION_BYTES and (position := decode_statement(statement, LogPosition)):
            self._update_file("position", replace_position)

    def discard_position(self, statement: str) -> None:
        def clear_position(file: BinaryIO) -> None:
            if file.read() == statement.encode():
                file.truncate(0)

        self._update_file("position", clear_position)

    def record_receipt(self, statement: str) -> None:
        def append_receipt(file: BinaryIO) -> None:
            line = f"\n{statement}".encode()
            if file.seek(0, os.SEEK_END) + len(line) > MAX_RECEIPT_BYTES:
                file.seek(0)
                _overwrite_file(file, file.read()[-MAX_RECEIPT_BYTES * 3 // 4 :].partition(b"\n")[2])
            file.write(line)

        if decode_statement(statement, SearchReceipt):
            self._update_file("searches", append_receipt)

    def copy_to(self, other: "Witness") -> None:
        report = self.build_report(self.read_position())
        for receipt in report.search_receipts:
            other.record_receipt(receipt)
        other.record_position(report.position)

    def _read_text(self, suffix: str) -> str:
        if path_prefix := self._path_prefix:
            try:
                with open(f"{path_prefix}.{suffix}", "rb", buffering=0) as file:
                    return _decode_text(file.read())
            except FileNotFoundError:
                return ""
            except OSError as error:
                self._switch_to_memory(error)
        with self._memory_lock:
            return _decode_text(self._memory_files[suffix].getvalue())

    def _update_file(self, suffix: str, update: Callable[[BinaryIO], None]) -> None:
        """Call `update` with the file at offset 0, while no other thread or process writes it."""
        if path_prefix := self._path_prefix:
            try:
                with open(os.open(f"{path_prefix}.{suffix}", os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
                    fcntl.flock(file, fcntl.LOCK_EX)
                    try:
                        is_new = os.fstat(file.fileno()).st_size == 0
                        update(file)
                        file.flush()
                    finally:
                        # Closing would not release the lock if another thread has forked meanwhile.
                        fcntl.flock(file, fcntl.LOCK_UN)
                    os.fsync(file.fileno())
                if is_new:
                    sync_directory(path_prefix.parent)
                return
            except OSError as error:
                self._switch_to_memory(error)
        with self._memory_lock:
            self._memory_files[suffix].seek(0)
            update(self._memory_files[suffix])

    def _switch_to_memory(self, error: OSError) -> None:
        logger.warning("the cluster's log position is kept only until this process exits: %s", error)
        self._path_prefix = None


def open_witness(credential_path: Path, cluster_id: str) -> Witness:
    """Return the witness that all credentials of one cluster in one directory share.

    Its files are in that directory or, if it is read-only, in the user's state directory.
    """
    directory = credential_path.absolute().parent
    if not os.access(directory, os.W_OK):
        state_home = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
        directory = Path(state_home, "fedcausal")
        # The first write reports the error.
        with suppress(OSError):
            directory.mkdir(parents=True, exist_ok=True)
    return Witness(directory / f".fedcausal-{quote(cluster_id, safe='')}")


def _decode_text(content: bytes) -> str:
    return content.decode("ascii", errors="ignore")


def _overwrite_file(file: BinaryIO, content: bytes) -> None:
    file.seek(0)
    file.write(content)
    file.truncate()
