"""A replica's own copies of segments in an object store. They count like those on its disk."""

import asyncio
import logging
import os
import time
from collections.abc import Collection, Iterable, Set
from pathlib import Path

from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.files import sync_directory
from fedcausal.replication.object_store import ObjectStore, ObjectStoreError
from fedcausal.replication.segments import is_digest

_CONCURRENT_READ_COUNT = 8

_logger = logging.getLogger(__name__)


class ColdSegments:
    """`digests` indexes the objects. Without `objects` it stays empty.

    An object is *owned* once this disk has written it, or has seen the state refer to it. Only an owned one
    is ever deleted, because a disk that is old does not know what the newer disk stored. A file marks each,
    so a boot does not need the store. It is empty, or has the Unix time at which the object became garbage.

    Only `Offloader` calls the methods that change the store, in turn.
    """

    def __init__(self, data_directory: Path, objects: ObjectStore | None) -> None:
        self.objects = objects
        self.digests: set[str] = set()
        self.owned_digests: set[str] = set()
        self.damaged_digests: set[str] = set()
        """Objects that were absent or had other content. The fault may pass, so they are checked again."""
        self.error: str | None = None
        """Set from a failed request to the next successful listing. Reads fail at once meanwhile."""
        self._directory = data_directory / f"objects-{objects.location_id if objects else ''}"
        self._garbage: set[str] = set()
        # The part of `damaged_digests` that a read has rejected, so that only a read can accept it again.
        self._rejected_digests: set[str] = set()
        self._unmarked_digests: set[str] = set()
        # What the state has referred to before the first listing, and None afterwards.
        self._early_references: set[str] | None = set()
        self._read_semaphore = asyncio.Semaphore(_CONCURRENT_READ_COUNT)

    def load_index(self) -> None:
        """Blocks; call it before any other method."""
        if self.objects:
            self._directory.mkdir(exist_ok=True)
            sync_directory(self._directory.parent)
            self.digests.update(filter(is_digest, os.listdir(self._directory)))
            self.owned_digests.update(self.digests)

    def record_error(self, error: OSError) -> None:
        if self.error is None:
            _logger.warning("the object store is unavailable: %s", error)
        self.error = str(error)

    async def read(self, digest: str) -> bytes | None:
        """Return None if this replica has no intact object. Raises `ObjectStoreError`."""
        if digest not in self.digests and digest not in self.damaged_digests:
            return None
        async with self._read_semaphore:
            if self.error is not None:
                raise ObjectStoreError(self.error)
            return await self._check_object(digest)

    async def _check_object(self, digest: str) -> bytes | None:
        content = await self._download_segment(digest)
        if content is not None and digest in self.damaged_digests:
            self._accept_object(digest)
        elif content is None and digest in self.digests:
            _logger.error("object %s is absent or corrupt; it will be fetched from a peer", digest)
            self.digests.discard(digest)
            self.damaged_digests.add(digest)
            self._rejected_digests.add(digest)
        return content

    def _accept_object(self, digest: str) -> None:
        self.digests.add(digest)
        self.damaged_digests.discard(digest)
        self._rejected_digests.discard(digest)

    async def _download_segment(self, digest: str) -> bytes | None:
        assert self.objects is not None
        try:
            content = await self.objects.read_object(digest)
        except ObjectStoreError as error:
            self.record_error(error)
            raise
        is_intact = content is not None and await asyncio.to_thread(compute_digest, content) == digest
        return content if is_intact else None

    async def write(self, digest: str, content: bytes) -> None:
        """Return once the store has sent the content back, and the index on disk has it. Raises `OSError`."""
        assert self.objects is not None
        if digest not in self.digests or await self._download_segment(digest) is None:
            await self.objects.write_object(digest, content)
            if await self._download_segment(digest) is None:
                raise ObjectStoreError(f"the store does not return object {digest} as it was written")
        await asyncio.to_thread(self._update_markers, [digest], ())
        self._accept_object(digest)
        self.owned_digests.add(digest)
        self._garbage.discard(digest)

    def adopt_objects(self, live_digests: Set[str]) -> None:
        """Own the objects of a lost disk that the state refers to. `write_markers` makes that durable."""
        if self.objects and self._early_references is not None:
            self._early_references |= live_digests
        adopted = (self.digests - self.owned_digests) & live_digests
        self.owned_digests |= adopted
        self._unmarked_digests |= adopted

    async def write_markers(self) -> None:
        if digests := self._unmarked_digests & self.owned_digests:
            await asyncio.to_thread(self._update_markers, digests, ())
        self._unmarked_digests = (self._unmarked_digests - digests) & self.owned_digests

    async def retire_objects(self, garbage: Set[str], retention_seconds: float) -> set[str]:
        """Record when each owned object became garbage, and return those after `retention_seconds`."""

        def has_expired(digest: str) -> bool:
            path = self._directory / digest
            try:
                retired_at = float(path.read_bytes())
            except (FileNotFoundError, ValueError):
                path.write_text(str(retired_at := time.time()))
            return time.time() - retired_at >= retention_seconds

        digests = self.owned_digests & garbage
        return await asyncio.to_thread(set, filter(has_expired, digests)) if digests else set()

    def discard(self, digests: Collection[str]) -> None:
        """Remove the owned segments from the index at once. `delete_garbage` deletes their objects."""
        self._garbage |= self.owned_digests.intersection(digests)
        for index in (self.digests, self.owned_digests, self.damaged_digests, self._rejected_digests):
            index -= self._garbage

    async def delete_garbage(self) -> None:
        assert self.objects is not None
        if garbage := list(self._garbage):
            await asyncio.to_thread(self._update_markers, (), garbage)
        for digest in garbage:
            await self.objects.delete_object(digest)
            self._garbage.discard(digest)

    async def synchronize_index(self) -> None:
        """Index the listed objects. An owned one that is not listed counts as damaged until it is."""
        assert self.objects is not None
        listed = set(filter(is_digest, await self.objects.list_names())) - self._garbage
        for digest in self._rejected_digests & listed:
            await self._check_object(digest)
        self._rejected_digests &= listed | self.owned_digests
        self.digests, self.error = listed - self._garbage - self._rejected_digests, None
        self.damaged_digests = (self.owned_digests - self.digests) | self._rejected_digests
        references, self._early_references = self._early_references, None
        self.adopt_objects(references or set())

    def _update_markers(self, added: Iterable[str], removed: Iterable[str]) -> None:
        self._directory.mkdir(exist_ok=True)
        for digest in added:
            (self._directory / digest).write_bytes(b"")
        for digest in removed:
            (self._directory / digest).unlink(missing_ok=True)
        sync_directory(self._directory)
