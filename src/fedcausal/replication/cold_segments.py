"""A replica's own copies of segments in an object store. They count like those on its disk."""

import asyncio
import logging
import os
from collections.abc import Collection, Iterable
from pathlib import Path

from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.files import sync_directory
from fedcausal.replication.object_store import ObjectStore, ObjectStoreError
from fedcausal.replication.segments import is_digest

_CONCURRENT_READ_COUNT = 8

_logger = logging.getLogger(__name__)


class ColdSegments:
    """`digests` indexes the objects. Empty files repeat it on disk, so a boot does not need the store.

    Without `objects` it stays empty. Only `Offloader` calls the methods that change the store, in turn.
    """

    def __init__(self, data_directory: Path, objects: ObjectStore | None) -> None:
        self.objects = objects
        self.digests: set[str] = set()
        self.damaged_digests: set[str] = set()
        """Objects with other content. They are not deleted, since the fault may be the network's."""
        self.error: str | None = None
        """Set from a failed request to the next successful listing. Reads fail at once meanwhile."""
        self._directory = data_directory / f"objects-{objects.location_id if objects else ''}"
        self._garbage: set[str] = set()
        self._read_semaphore = asyncio.Semaphore(_CONCURRENT_READ_COUNT)

    def load_index(self) -> None:
        """Blocks; call it before any other method."""
        if self.objects:
            self._directory.mkdir(exist_ok=True)
            sync_directory(self._directory.parent)
            self.digests.update(filter(is_digest, os.listdir(self._directory)))

    def record_error(self, error: OSError) -> None:
        if self.error is None:
            _logger.warning("the object store is unavailable: %s", error)
        self.error = str(error)

    async def read(self, digest: str) -> bytes | None:
        """Return None if this replica has no intact object. Raises `ObjectStoreError`."""
        if digest not in self.digests:
            return None
        async with self._read_semaphore:
            if self.error is not None:
                raise ObjectStoreError(self.error)
            content = await self._download_segment(digest)
        if content is None and digest in self.digests:
            _logger.error("object %s is absent or corrupt; it will be fetched from a peer", digest)
            self.digests.discard(digest)
            self.damaged_digests.add(digest)
        return content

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
        self.digests.add(digest)
        self.damaged_digests.discard(digest)
        self._garbage.discard(digest)

    def discard(self, digests: Collection[str]) -> None:
        """Remove the segments from the index at once. `delete_garbage` deletes their objects."""
        self._garbage |= self.digests.intersection(digests) | self.damaged_digests.intersection(digests)
        self.digests -= self._garbage
        self.damaged_digests -= self._garbage

    async def delete_garbage(self) -> None:
        assert self.objects is not None
        if garbage := list(self._garbage):
            await asyncio.to_thread(self._update_markers, (), garbage)
        for digest in garbage:
            await self.objects.delete_object(digest)
            self._garbage.discard(digest)

    async def synchronize_index(self) -> None:
        """Drop the objects that something else has deleted, and adopt those of a lost disk."""
        assert self.objects is not None
        listed = set(filter(is_digest, await self.objects.list_names()))
        self.damaged_digests &= listed
        for digest in list(self.damaged_digests):
            if await self._download_segment(digest) is not None:
                self.damaged_digests.discard(digest)
        self.digests, self.error = listed - self.damaged_digests - self._garbage, None
        await asyncio.to_thread(self._replace_markers, self.digests.copy())

    def _replace_markers(self, digests: set[str]) -> None:
        self._directory.mkdir(exist_ok=True)
        present = set(os.listdir(self._directory))
        self._update_markers(digests - present, present - digests)

    def _update_markers(self, added: Iterable[str], removed: Iterable[str]) -> None:
        for digest in added:
            (self._directory / digest).touch()
        for digest in removed:
            (self._directory / digest).unlink(missing_ok=True)
        sync_directory(self._directory)
