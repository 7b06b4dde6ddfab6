"""Moves cold segments from a replica's disk to its object store, and checks the objects."""

import asyncio
import contextlib
import math
import os
import random
import time
from collections.abc import Callable, Collection, Iterator
from typing import TYPE_CHECKING

from fedcausal.replication.driver import Driver

if TYPE_CHECKING:
    from fedcausal.replication.maintenance import MaintenanceSchedule

_CONCURRENT_UPLOAD_COUNT = 4
# Bounds the time between two checks of which segments are cold.
_MAX_BATCH_SIZE = 1024
_MAX_RELISTING_SECONDS = 30.0
_SECONDS_PER_DAY = 86_400.0


class Offloader:
    """One task makes every change to the store, so a deletion never overtakes an upload."""

    def __init__(
        self, driver: Driver, schedule: "MaintenanceSchedule", list_pinned: Callable[[], Collection[str]]
    ) -> None:
        self._driver, self._schedule, self._list_pinned = driver, schedule, list_pinned
        self._store, self._cold = driver.store, driver.cold_segments

    async def run_offloading(self) -> None:
        """Only the scan of the disk is postponed, since reads fail from an error to the next listing."""
        listing_time, listing_duration, next_scan_time = -math.inf, 0.0, -math.inf
        while self._cold.objects:
            listing_interval = self._schedule.object_listing_seconds
            if self._cold.damaged_digests:
                # A store that starts or stops can deny objects that it has.
                listing_interval = min(listing_interval, _MAX_RELISTING_SECONDS, 100 * listing_duration)
            try:
                if self._cold.error or time.monotonic() - listing_time > listing_interval:
                    start_time = time.monotonic()
                    await self._cold.synchronize_index()
                    listing_time = time.monotonic()
                    listing_duration = listing_time - start_time
                await self._cold.write_markers()
                await self._cold.delete_garbage()
                if (start_time := time.monotonic()) >= next_scan_time:
                    digests = await self._list_idle_segments(self._cold.objects.settings.local_days)
                    # However large the archive, listing it takes at most 1% of the time.
                    next_scan_time = start_time + 100 * (time.monotonic() - start_time)
                    for start in range(0, len(digests), _MAX_BATCH_SIZE):
                        await self._offload_batch(digests[start : start + _MAX_BATCH_SIZE])
            except OSError as error:
                self._cold.record_error(error)
                next_scan_time = -math.inf
            await asyncio.sleep(self._schedule.check_seconds)

    def _list_movable_segments(self) -> set[str]:
        """The log reads its own segments from disk. A stale state may call the newest graph's cold."""
        driver = self._driver
        if not driver.core.is_voter:
            return set()
        local = self._store.digests & driver.state_machine.get_cold_segments()
        return local.difference(driver.core.list_referenced_segments(), self._list_pinned())

    async def _list_idle_segments(self, local_days: float) -> list[str]:
        def is_idle(digest: str) -> bool:
            with contextlib.suppress(FileNotFoundError):
                return time.time() - self._store.get_path(digest).stat().st_mtime > idle_seconds
            return False

        idle_seconds = local_days * _SECONDS_PER_DAY
        return await asyncio.to_thread(list, filter(is_idle, self._list_movable_segments()))

    async def _offload_batch(self, digests: list[str]) -> None:
        uploaded: set[str] = set()

        async def upload_segments(remaining: Iterator[str]) -> None:
            for digest in remaining:
                if (content := await self._store.read(digest)) is not None:
                    await self._cold.write(digest, content)
                    uploaded.add(digest)

        remaining = iter(digests)
        uploads = (upload_segments(remaining) for _ in range(_CONCURRENT_UPLOAD_COUNT))
        outcomes = await asyncio.gather(*uploads, return_exceptions=True)
        # No await may separate this check from the deletion.
        deletions = self._store.delete(uploaded & self._cold.digests & self._list_movable_segments())
        for outcome in (*outcomes, *await asyncio.gather(*deletions, return_exceptions=True)):
            if outcome is not None:
                raise outcome

    async def record_use(self, digest: str) -> None:
        """Keep the local file for another `local_days`."""
        await self._set_file_time(digest, time.time())

    async def record_backfill(self, digests: Collection[str]) -> None:
        """Let segments that nobody asked for leave at once."""
        for digest in digests:
            await self._set_file_time(digest, 0.0)

    async def _set_file_time(self, digest: str, file_time: float) -> None:
        if self._cold.objects:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(os.utime, self._store.get_path(digest), (file_time, file_time))

    async def run_scrub(self) -> None:
        while self._cold.objects:
            digests = random.sample(sorted(self._cold.digests), len(self._cold.digests))
            for digest in digests:
                await asyncio.sleep(self._schedule.object_scrub_seconds / len(digests))
                with contextlib.suppress(OSError):
                    await self._cold.read(digest)
            await asyncio.sleep(self._schedule.check_seconds)
