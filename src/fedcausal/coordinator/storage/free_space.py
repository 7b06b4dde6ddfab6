"""Keeps the temporary files of reads out of the disk space that the log needs."""

import io
import os
from pathlib import Path
from typing import Any

from fedcausal.protocol.errors import UnavailableError

_MAX_RESERVE_BYTES = 1 << 30
# Of a volume's size, if that is less.
_RESERVE_SHARE = 0.1
# An admin's download leaves only this share of the reserve, since `cluster archive` needs it to free space.
_ADMIN_RESERVE_SHARE = 1 / 32


def measure_free_space(path: Path | int) -> tuple[int, int]:
    """Return the free bytes of the volume of a path or descriptor, and how many of them are reserved."""
    status = os.statvfs(path)
    reserve = min(_MAX_RESERVE_BYTES, int(_RESERVE_SHARE * status.f_blocks * status.f_frsize))
    return status.f_bavail * status.f_frsize, reserve


def scale_reserve(reserve: int, is_for_admin: bool) -> int:
    return int(_ADMIN_RESERVE_SHARE * reserve) if is_for_admin else reserve


def require_free_space(path: Path | int, byte_count: int = 0, is_for_admin: bool = False) -> None:
    free_bytes, reserve = measure_free_space(path)
    reserve = scale_reserve(reserve, is_for_admin)
    if free_bytes - byte_count < reserve:
        raise UnavailableError(
            f"this replica has no disk space for the bundle: {free_bytes >> 20} MiB are free, and "
            f"{reserve >> 20} MiB are reserved for the log; an operator must grow the volume"
            + ("" if is_for_admin else " or run `fedcausal cluster archive`")
        )


class _CheckedFile(io.FileIO):
    def __init__(self, path: str, is_for_admin: bool) -> None:
        super().__init__(path, "r+")
        self._is_for_admin = is_for_admin

    def write(self, content: Any) -> int:
        require_free_space(self.fileno(), len(content), self._is_for_admin)
        return super().write(content)


def open_export_file(path: str, is_for_admin: bool = False) -> io.BufferedRandom:
    """Open an existing file. A write that would take reserved space raises UnavailableError."""
    return io.BufferedRandom(_CheckedFile(path, is_for_admin))
