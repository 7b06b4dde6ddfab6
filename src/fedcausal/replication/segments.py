"""Immutable files named by their SHA-256."""

import asyncio
import contextlib
import errno
import hashlib
import logging
import os
import re
from collections.abc import Callable, Collection, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import sync_directory, write_atomically

SEGMENT_DIRECTORY_NAME = "segments"

_DIGEST_PATTERN = re.compile(r"[0-9a-f]{64}")
_THREAD_COUNT = 8
_DAMAGE_ERRORS = (errno.ENOENT, errno.EIO)

_logger = logging.getLogger(__name__)
_Result = TypeVar("_Result")


def is_digest(name: str) -> bool:
    return bool(_DIGEST_PATTERN.fullmatch(name))


def check_digest(digest: str) -> None:
    if not is_digest(digest):
        raise InputError(f"segment digest {digest[:80]!r} is not 64 lower-case hexadecimal digits")


def verify_file(path: Path) -> bool:
    """Return whether the file is readable and its name is its digest."""
    try:
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest() == path.name
    except OSError as error:
        if error.errno in _DAMAGE_ERRORS:
            return False
        raise


def _read_file(path: Path) -> bytes | None:
    try:
        content = path.read_bytes()
    except OSError as error:
        if error.errno in _DAMAGE_ERRORS:
            return None
        raise
    return content if compute_digest(content) == path.name else None


def write_segment_file(path: Path, content: bytes) -> None:
    path.parent.mkdir(exist_ok=True)
    write_atomically(path, content)


def _read_small_files(directory: Path, names: Iterable[str], max_bytes: int) -> list[bytes]:
    contents = []
    for name in names:
        with contextlib.suppress(OSError), open(f"{directory}/{name}", "rb", buffering=0) as file:
            if os.fstat(file.fileno()).st_size <= max_bytes:
                contents.append(file.readall())
    return contents


def _write_segment_files(directory: Path, contents: Mapping[str, bytes]) -> None:
    """Like `write_segment_file` for each, with one sync of the directory."""
    paths = {digest: f"{directory}/.{digest}.tmp" for digest in contents}
    try:
        with contextlib.ExitStack() as stack:
            files = [stack.enter_context(open(path, "wb")) for path in paths.values()]
            for file, content in zip(files, contents.values(), strict=True):
                file.write(content)
                file.flush()
            for file in files:
                os.fsync(file.fileno())
        for digest, path in paths.items():
            os.replace(path, f"{directory}/{digest}")
    except OSError:
        for path in paths.values():
            Path(path).unlink(missing_ok=True)
        raise
    sync_directory(directory)


class SegmentStore:
    """`digests` indexes the durable segments. A read that finds one damaged moves it to `damaged_digests`."""

    def __init__(self, data_directory: Path) -> None:
        self.digests: set[str] = set()
        self.damaged_digests: set[str] = set()
        self.pending_writes: dict[str, tuple[bytes, asyncio.Task[None]]] = {}
        """Segments that can be read from memory, but may not be durable yet."""
        self._directory = data_directory / SEGMENT_DIRECTORY_NAME
        # Reads have their own threads, so that they never queue behind fsyncs.
        self._read_executor = ThreadPoolExecutor(_THREAD_COUNT, "segment-read")
        self._write_executor = ThreadPoolExecutor(_THREAD_COUNT, "segment-write")
        self._modifications: dict[str, asyncio.Future[None]] = {}

    def load_index(self) -> None:
        """List the directory and delete unfinished writes. Blocks; call it before any other method."""
        self._directory.mkdir(exist_ok=True)
        for name in os.listdir(self._directory):
            if _DIGEST_PATTERN.fullmatch(name):
                self.digests.add(name)
            elif _DIGEST_PATTERN.search(name):
                (self._directory / name).unlink()
        sync_directory(self._directory)
        sync_directory(self._directory.parent)

    def close(self) -> None:
        """Block until running operations end."""
        for executor in (self._read_executor, self._write_executor):
            executor.shutdown(cancel_futures=True)

    def get_path(self, digest: str) -> Path:
        check_digest(digest)
        return self._directory / digest

    async def compute_digest(self, content: bytes) -> str:
        if len(content) < 1 << 16:
            return compute_digest(content)
        # A hung disk can block every thread of the store's own executors.
        return await asyncio.to_thread(compute_digest, content)

    async def read(self, digest: str) -> bytes | None:
        if digest in self.pending_writes:
            return self.pending_writes[digest][0]
        return await self._inspect(digest, _read_file)

    async def read_batch(self, digests: Iterable[str], max_bytes: int) -> list[bytes]:
        """Return the content of those that are stored and have at most `max_bytes`. It is not verified."""
        names, loop = self.digests.intersection(digests), asyncio.get_running_loop()
        return await loop.run_in_executor(
            self._read_executor, _read_small_files, self._directory, names, max_bytes
        )

    async def verify(self, digest: str) -> bool:
        """Return whether the segment is durable and intact, after any pending write of it."""
        await self.wait_for_writes([digest])
        return bool(await self._inspect(digest, verify_file))

    async def drop_deleted_files(self) -> None:
        """Remove from the index the segments whose files something else has deleted."""
        expected = self.digests.copy()
        loop = asyncio.get_running_loop()
        for digest in await loop.run_in_executor(self._read_executor, self._list_absent, expected):
            await self.verify(digest)

    def _list_absent(self, expected: set[str]) -> set[str]:
        try:
            return expected.difference(os.listdir(self._directory))
        except FileNotFoundError:
            return expected

    async def _inspect(self, digest: str, read: Callable[[Path], _Result]) -> _Result | None:
        path = self.get_path(digest)
        if digest not in self.digests:
            return None
        result = await asyncio.get_running_loop().run_in_executor(self._read_executor, read, path)
        if (result is None or result is False) and digest in self.digests:
            _logger.error("segment %s is absent or corrupt; it will be fetched from a peer", path)
            self.digests.discard(digest)
            self.damaged_digests.add(digest)
        return result

    def start_write(self, digest: str, content: bytes) -> asyncio.Task[None]:
        """Store `content`, whose digest the caller computed. The task ends after the fsync or `OSError`."""
        if digest not in self.pending_writes:
            task = asyncio.create_task(self._write_file(digest, content))
            self.pending_writes[digest] = (content, task)
            task.add_done_callback(lambda _: self.pending_writes.pop(digest))
        return self.pending_writes[digest][1]

    async def write(self, digest: str, content: bytes) -> None:
        await asyncio.shield(self.start_write(digest, content))

    async def write_batch(self, contents: Mapping[str, bytes]) -> None:
        """Store the segments that are absent and not being changed, by their digests. Raises `OSError`."""
        skipped = self.digests, self.pending_writes, self._modifications
        contents = {key: item for key, item in contents.items() if not any(key in keys for keys in skipped)}
        if contents:
            write = partial(_write_segment_files, self._directory, contents)
            await asyncio.shield(self._start_modification(contents, write))
            self.digests.update(contents)
            self.damaged_digests.difference_update(contents)

    async def check_free_space(self, byte_count: int) -> None:
        """Write and delete a segment of that size. Raises `OSError`."""
        content = await asyncio.to_thread(os.urandom, max(byte_count, 16))
        digest = await self.compute_digest(content)
        await self.write(digest, content)
        await asyncio.gather(*self.delete([digest]))

    async def wait_for_writes(self, digests: Iterable[str]) -> bool:
        """Wait for the pending writes among `digests`, and return whether they all succeeded."""
        tasks = [self.pending_writes[digest][1] for digest in digests if digest in self.pending_writes]
        if tasks:
            await asyncio.wait(tasks)
        return not any(task.cancelled() or task.exception() for task in tasks)

    def cancel_writes(self) -> None:
        for _, task in self.pending_writes.values():
            task.cancel()

    async def _write_file(self, digest: str, content: bytes) -> None:
        await self._wait_for_modification(digest)
        if await self._inspect(digest, verify_file) and digest in self.digests:
            return
        await self._wait_for_modification(digest)
        write = partial(write_segment_file, self.get_path(digest), content)
        await asyncio.shield(self._start_modification([digest], write))
        self.digests.add(digest)
        self.damaged_digests.discard(digest)

    def delete(self, digests: Collection[str]) -> list[asyncio.Future[None]]:
        """Remove the segments from the index at once, except those being written, and start unlinking."""
        idle_digests = [digest for digest in digests if digest not in self._modifications]
        self.digests.difference_update(idle_digests)
        self.damaged_digests.difference_update(idle_digests)
        return [
            self._start_modification([digest], partial(self.get_path(digest).unlink, True))
            for digest in idle_digests
        ]

    async def _wait_for_modification(self, digest: str) -> None:
        while digest in self._modifications:
            await asyncio.wait([self._modifications[digest]])

    def _start_modification(
        self, digests: Collection[str], modify: Callable[[], None]
    ) -> asyncio.Future[None]:
        def finish_modification(future: asyncio.Future[None]) -> None:
            for digest in digests:
                del self._modifications[digest]

        future = asyncio.get_running_loop().run_in_executor(self._write_executor, modify)
        self._modifications.update(dict.fromkeys(digests, future))
        future.add_done_callback(finish_modification)
        return future
