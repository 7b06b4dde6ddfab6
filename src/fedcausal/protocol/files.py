"""Durable, atomic file writes."""

import errno
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

from fedcausal.protocol.errors import InputError

_DEVICE_DIRECTORIES = (Path("/dev"), Path("/dev/fd"))


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Create `directory` and its missing parents. Each entry is durable only once its parent is synced."""
    parent = directory.absolute().parent
    if not parent.exists():
        create_directory(parent)
    directory.mkdir(mode, exist_ok=True)
    # A parent that may be entered and not read cannot be opened for a sync.
    with suppress(PermissionError):
        sync_directory(parent)


def _write_content(file: IO[bytes], content: bytes | IO[bytes]) -> None:
    if isinstance(content, bytes | bytearray | memoryview):
        file.write(content)
    else:
        content.seek(0)
        shutil.copyfileobj(content, file)


def write_atomically(path: Path, content: bytes | IO[bytes], mode: int = 0o644) -> None:
    """After a crash, `path` holds either its previous content or all of `content`."""
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.", suffix=".tmp")
    try:
        with open(descriptor, "wb") as file:
            _write_content(file, content)
            file.flush()
            os.fchmod(descriptor, mode)
            os.fsync(descriptor)
        os.replace(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    sync_directory(path.parent)


def read_input(path: Path, max_bytes: int = 16 << 20) -> bytes:
    """Read a file that a user names. An export that is passed by mistake must not fill the memory."""
    if path.stat().st_size > max_bytes:
        raise OSError(errno.EFBIG, f"the file is larger than the limit of {max_bytes >> 20} MiB")
    return path.read_bytes()


def remove_output(path: Path) -> None:
    try:
        path.unlink(missing_ok=True)
    except OSError as error:
        raise InputError(f"cannot write {path}: {error}") from error


@contextmanager
def open_download_file(path: Path) -> Iterator[IO[bytes]]:
    """Yield a file on the volume of `path`. It has no name, so even a killed process leaves nothing."""
    try:
        create_directory(path.parent)
        with tempfile.TemporaryFile(dir=path.parent) as file:
            yield file
    except OSError as error:
        raise InputError(f"cannot write {path}: {error}") from error


def write_output(path: Path, content: bytes | IO[bytes]) -> None:
    """A pipe, a device or a descriptor's link such as /dev/stdout is written to, and never replaced."""
    try:
        if path.exists() and (not path.is_file() or path.parent in _DEVICE_DIRECTORIES):
            with path.open("ab") as file:
                return _write_content(file, content)
        create_directory(path.parent)
        write_atomically(path, content)
    except OSError as error:
        raise InputError(f"cannot write {path}: {error}") from error
