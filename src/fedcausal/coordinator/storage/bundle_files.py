"""The temporary files of evidence bundles, which all downloads share. See journal/shared-downloads.md."""

import asyncio
import hashlib
import os
import tempfile
import time
from collections.abc import Awaitable, Callable, Hashable
from pathlib import Path

from fedcausal.coordinator.storage.free_space import (
    measure_free_space,
    open_export_file,
    require_free_space,
    scale_reserve,
)
from fedcausal.evidence.bundle.archive import Signing, UnfinishedBundle, finish_bundle
from fedcausal.protocol.errors import OverloadedError, UnavailableError

MAX_FILE_COUNT = 3
# Over all files. Each holds up to 1 MiB of buffers.
MAX_REQUEST_COUNT = 128
_IDLE_TIMEOUT = 60.0
# After this many seconds, a file that slow clients still read gives way to another. Those clients resume.
_PREEMPTION_AGE = 600.0
_CHUNK_BYTES = 256 << 10
# Consensus shares the event loop, which encrypts each chunk.
_MAX_CONCURRENT_READ_COUNT = 4

# Writes the members that precede the explanations to the given path.
BundleWriter = Callable[[str], Awaitable[UnfinishedBundle]]


class BundleFile:
    """Its *head*, the members before the explanations, is written first and never changes."""

    # Set once `wait_for_head` has returned.
    head: UnfinishedBundle
    head_digest: str

    def __init__(
        self, directory: Path, write_head: BundleWriter, read_slots: asyncio.Semaphore, is_for_admin: bool
    ) -> None:
        self.is_for_admin = is_for_admin
        self.request_count = 0
        self.created_at = self.released_at = time.monotonic()
        self.is_discarded = False
        # Set once `finish` has returned.
        self.byte_count, self.tail_digest = 0, ""
        self._explanations_digest: str | None = None
        self._read_slots = read_slots
        self._finish_lock = asyncio.Lock()
        descriptor, path = tempfile.mkstemp(dir=directory)
        os.close(descriptor)
        self._file = open_export_file(path, is_for_admin)
        self._head_task = asyncio.create_task(self._write_head(path, write_head))
        self._head_task.add_done_callback(lambda task: self._handle_head_result(path, task))
        # The last write. It outlives a cancelled request, and the file stays open until it has ended.
        self._write_task = self._head_task

    @property
    def is_idle(self) -> bool:
        return not self.request_count and self._write_task.done()

    def has_other_explanations(self, explanations_digest: str) -> bool:
        return self._explanations_digest not in (None, explanations_digest)

    async def wait_for_head(self) -> None:
        await asyncio.wait([self._head_task])
        if self._head_task.cancelled():
            self._require_content()
        self._head_task.result()

    async def finish(
        self, digest: str, read_segment: Callable[[str], Awaitable[bytes]], signing: Signing | None
    ) -> None:
        """Append the explanations with `digest`, if it is not empty, and the manifest."""
        async with self._finish_lock:
            if self._explanations_digest is None:
                explanations = await read_segment(digest) if digest else b""
                self._require_content()
                self._explanations_digest = digest
                self._write_task = asyncio.create_task(
                    asyncio.to_thread(self._write_tail, explanations, signing)
                )
                self._write_task.add_done_callback(self._discard_after_failure)
        await asyncio.shield(self._write_task)
        if self.has_other_explanations(digest):
            raise UnavailableError("the graph's explanations changed during the download")

    async def read_chunk(self, start: int, stop: int) -> bytes:
        """Return a prefix of the byte range, which is not empty."""
        async with self._read_slots:
            self._require_content()
            size = min(_CHUNK_BYTES, stop - start)
            chunk = await asyncio.to_thread(os.pread, self._file.fileno(), size, start)
        # The file may have been closed during the read, and its descriptor reused.
        self._require_content()
        assert len(chunk) == size
        return chunk

    def discard(self) -> None:
        """Free the disk space, and fail the requests that still use the file."""
        self.is_discarded = True
        self._head_task.cancel()
        self._write_task.add_done_callback(lambda task: self._file.raw.close())

    def _require_content(self) -> None:
        if self.is_discarded:
            raise OverloadedError("this replica needed the disk space of the bundle; send the request again")

    async def _write_head(self, path: str, write_head: BundleWriter) -> None:
        self.head = await write_head(path)
        self.head_digest = await asyncio.to_thread(self._compute_digest, 0, self.head.byte_count)

    def _handle_head_result(self, path: str, task: asyncio.Task[None]) -> None:
        Path(path).unlink(missing_ok=True)
        self._discard_after_failure(task)

    def _discard_after_failure(self, task: asyncio.Task[None]) -> None:
        if task.cancelled() or task.exception():
            self.discard()

    def _write_tail(self, explanations: bytes, signing: Signing | None) -> None:
        finish_bundle(self._file, self.head, explanations, signing)
        self._file.flush()
        self.byte_count = os.fstat(self._file.fileno()).st_size
        self.tail_digest = self._compute_digest(self.head.byte_count, self.byte_count)

    def _compute_digest(self, start: int, stop: int) -> str:
        digest = hashlib.sha256()
        for offset in range(start, stop, _CHUNK_BYTES):
            digest.update(os.pread(self._file.fileno(), min(_CHUNK_BYTES, stop - offset), offset))
        return digest.hexdigest()[:32]


class BundleFiles:
    """One for all studies of a replica."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._files: dict[Hashable, BundleFile] = {}
        self._read_slots = asyncio.Semaphore(_MAX_CONCURRENT_READ_COUNT)

    async def hold_file(
        self, key: Hashable, write_head: BundleWriter, explanations_digest: str | None, is_for_admin: bool
    ) -> BundleFile:
        """Return a file with its head, held until the calling task, which is one request, ends.

        `key` must cover everything that determines the head. `is_for_admin` selects a new file's reserve.
        """
        if sum(file.request_count for file in self._files.values()) >= MAX_REQUEST_COUNT:
            raise OverloadedError(f"this replica already serves {MAX_REQUEST_COUNT} downloads of bundles")
        existing = self._files.get(key)
        if (
            existing
            and explanations_digest is not None
            and existing.has_other_explanations(explanations_digest)
        ):
            existing.discard()
        self._files = {key: file for key, file in self._files.items() if not file.is_discarded}
        if key not in self._files:
            self._directory.mkdir(exist_ok=True)
            self._free_slot()
            require_free_space(self._directory, 0, is_for_admin)
            self._files[key] = BundleFile(self._directory, write_head, self._read_slots, is_for_admin)
        file, request_task = self._files[key], asyncio.current_task()
        assert request_task is not None

        def release_file(task: object) -> None:
            file.request_count -= 1
            file.released_at = time.monotonic()

        file.request_count += 1
        request_task.add_done_callback(release_file)
        await file.wait_for_head()
        return file

    def _free_slot(self) -> None:
        if len(self._files) < MAX_FILE_COUNT:
            return
        cutoff = time.monotonic() - _PREEMPTION_AGE
        keys = [key for key, file in self._files.items() if file.is_idle] or [
            key for key, file in self._files.items() if file.created_at < cutoff
        ]
        if not keys:
            raise OverloadedError(f"this replica already serves {MAX_FILE_COUNT} other bundles")
        self._files.pop(min(keys, key=lambda key: self._files[key].released_at)).discard()

    async def reclaim_space(self) -> None:
        """Discard the files that nobody has used for a while, and all of them if the log needs the space."""
        if not self._files:
            return
        free_bytes, reserve = await asyncio.to_thread(measure_free_space, self._directory)
        for key, file in list(self._files.items()):
            is_expired = time.monotonic() - file.released_at > _IDLE_TIMEOUT or free_bytes < 2 * reserve
            if free_bytes < scale_reserve(reserve, file.is_for_admin) or (file.is_idle and is_expired):
                self._files.pop(key).discard()

    def close(self) -> None:
        while self._files:
            self._files.popitem()[1].discard()
