"""The directories of the kernel cache, which many processes share. See journal/kernel-cache.md.

numba's own cache checks only the file of the kernel itself, so it can run an old callee. It also trusts the
stored bytes, and lets two processes store different signatures under one file name. So each signature of
each version of a kernel has its own directory, with a lock and a checksum.
"""

import fcntl
import hashlib
import os
import re
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path

import numba

# After this many seconds, the process that holds a lock counts as paused.
_LOCK_TIMEOUT = 120.0
_LOCK_POLL_INTERVAL = 0.02
_IMPORT_PATTERN = re.compile(r"^ *(?:from ([\w.]+) )?import (\([^)]*\)|.*)", re.MULTILINE)


@cache
def hash_sources(path: Path, module_name: str) -> str:
    """Hash the module at `path`, and every module of its package that it imports, directly or not."""
    root = path.parents[module_name.count(".") + (path.stem == "__init__")]
    package_name = module_name.partition(".")[0]
    paths, digest = [path], hashlib.sha256()
    for source_path in paths:
        source_digest, imported_paths = _read_module(source_path, root, package_name)
        digest.update(source_digest)
        paths += [imported_path for imported_path in imported_paths if imported_path not in paths]
    return digest.hexdigest()[:16]


@cache
def _read_module(path: Path, root: Path, package_name: str) -> tuple[bytes, list[Path]]:
    """Return the file's digest, and the files of the package that it imports."""
    source = path.read_bytes()
    names = []
    for module_name, members in _IMPORT_PATTERN.findall(source.decode()):
        if module_name.partition(".")[0] in ("", package_name):
            prefix = f"{module_name}." if module_name else ""
            names += [module_name, *(prefix + member for member in re.findall(r"[\w.]+", members))]
    stems = [root.joinpath(*name.split(".")) for name in names if name.partition(".")[0] == package_name]
    candidates = [file for stem in stems for file in (Path(f"{stem}.py"), stem / "__init__.py")]
    return hashlib.sha256(source).digest(), list(dict.fromkeys(filter(os.path.isfile, candidates)))


def create_entry_directory(path: Path, kernel_name: str, source_hash: str, variant: str) -> Path | None:
    """Return the directory of one variant of a kernel of the file `path`, and delete its other versions.

    Return None if no cache directory is writable, as for a system user without a home.
    """
    user_directory = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "fedcausal")
    for base in filter(None, (numba.config.CACHE_DIR, path.parent / "__pycache__", user_directory)):
        kernel_directory = Path(base, f"{path.stem}.{kernel_name}-{_hash_text(str(path))}")
        directory = kernel_directory / source_hash / _hash_text(variant)
        with suppress(OSError):
            directory.mkdir(parents=True, exist_ok=True)
            (directory / "lock").touch()
            for version_directory in kernel_directory.iterdir():
                if version_directory.name != source_hash:
                    shutil.rmtree(version_directory, ignore_errors=True)
            return directory
    return None


@contextmanager
def open_entry(directory: Path, on_miss: Callable[[], None]) -> Iterator[None]:
    """Within the context, numba finds intact files in `directory`, or none and no other process compiles."""
    if _is_intact(directory):
        yield
        return
    on_miss()
    with _hold_lock(directory / "lock"):
        if not _is_intact(directory):
            for path in _list_files(directory):
                path.unlink(missing_ok=True)
        yield
        # Without the checksum, the next process compiles again.
        with suppress(OSError):
            (directory / "checksum").write_bytes(_compute_checksum(directory))


def _is_intact(directory: Path) -> bool:
    try:
        return (directory / "checksum").read_bytes() == _compute_checksum(directory)
    except OSError:
        return False


def _list_files(directory: Path) -> list[Path]:
    """Return numba's index and data files."""
    return sorted(directory.glob("*/*.nb[ic]"))


def _compute_checksum(directory: Path) -> bytes:
    return b"".join(hashlib.sha256(path.read_bytes()).digest() for path in _list_files(directory)) + b"\n"


def _hash_text(text: str) -> str:
    return hashlib.sha256(text.encode(errors="surrogateescape")).hexdigest()[:16]


@contextmanager
def _hold_lock(path: Path) -> Iterator[None]:
    with path.open("ab") as lock_file:
        deadline = time.monotonic() + _LOCK_TIMEOUT
        while time.monotonic() < deadline:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                time.sleep(_LOCK_POLL_INTERVAL)
        yield
