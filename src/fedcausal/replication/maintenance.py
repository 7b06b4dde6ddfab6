"""Background work that bounds the disk and repairs it: compaction, garbage collection and scrubbing."""

import asyncio
import contextlib
import logging
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterator
from dataclasses import dataclass

from fedcausal.protocol.errors import UnavailableError
from fedcausal.replication.driver import Driver
from fedcausal.replication.frames import MAX_BATCH_SIZE
from fedcausal.replication.offloading import Offloader
from fedcausal.replication.records import Snapshot

_GATE_RETRY_SECONDS = 0.5
# Their single fetches together leave half of the transfer's slots to new entries.
_CONCURRENT_BATCH_COUNT = 2

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class MaintenanceSchedule:
    check_seconds: float = 2.0
    """Interval of the checks for absent segments and a long log; also the delay before a compaction."""
    snapshot_bytes: int = 8 << 20
    """Log size that triggers a snapshot, unless the previous snapshot is larger."""
    collection_seconds: float = 300.0
    """Interval of garbage collection. A segment is deleted when two passes find it unreferenced."""
    scrub_seconds: float = 86_400.0
    """Time over which every segment is hashed once, in random order."""
    object_listing_seconds: float = 3600.0
    object_scrub_seconds: float = 30 * 86_400.0
    object_retention_seconds: float = 30 * 86_400.0
    """Time for which an unreferenced object stays. A snapshot of the disk refers to it, and has no copy."""


class Maintenance:
    def __init__(
        self, driver: Driver, schedule: MaintenanceSchedule, read_barrier: Callable[[], Awaitable[None]]
    ) -> None:
        self._pin_counts: Counter[str] = Counter()
        self._driver = driver
        self._schedule = schedule
        self._read_barrier = read_barrier
        self._snapshot_lock = asyncio.Lock()
        self._snapshot_size = 0
        self._garbage: set[str] = set()
        self.offloader = Offloader(driver, schedule, self._pin_counts.keys)

    def _list_live_segments(self) -> frozenset[str]:
        live = self._driver.state_machine.get_live_segments()
        return live.hot | live.archive

    @contextlib.contextmanager
    def pin_segments(self, digests: Collection[str]) -> Iterator[None]:
        """Keep segments that the log does not refer to from being collected."""
        self._pin_counts.update(digests)
        try:
            yield
        finally:
            for digest in digests:
                self._pin_counts[digest] -= 1
                if not self._pin_counts[digest]:
                    del self._pin_counts[digest]

    async def run_compaction(self) -> None:
        while True:
            await asyncio.sleep(self._schedule.check_seconds)
            log = self._driver.core.log
            log_size = log.get_size(log.snapshot.slot, log.chosen_slot)
            state_digest = log.snapshot.state_digest
            is_damaged = state_digest is not None and state_digest not in self._driver.store.digests
            if is_damaged or log_size > max(self._schedule.snapshot_bytes, self._snapshot_size):
                await self._compact_log()

    async def _compact_log(self) -> None:
        async with self._snapshot_lock:
            driver = self._driver
            log, slot = driver.core.log, driver.applied_slot
            if driver.storage_error is not None or not 0 < log.snapshot.slot <= slot <= log.chosen_slot:
                return
            state = driver.state_machine.create_snapshot()
            hot_segments = tuple(sorted(driver.state_machine.get_live_segments().hot))
            ballot, membership = log.get_position(slot)[0], log.get_membership(slot)
            digest = await driver.store.compute_digest(state)
            with self.pin_segments([digest]):
                try:
                    await driver.store.write(digest, state)
                except OSError as error:
                    _logger.error("cannot write the snapshot of slot %d: %s", slot, error)
                    return
                # Followers that are a little behind get the entries meanwhile and need no snapshot.
                await asyncio.sleep(self._schedule.check_seconds)
                if driver.core.log is log and log.snapshot.slot <= slot:
                    log.install_snapshot(Snapshot(slot, ballot, membership, digest, hot_segments))
                    self._snapshot_size = len(state)
                    driver.schedule_flush()

    async def run_collection(self) -> None:
        while True:
            await asyncio.sleep(self._schedule.collection_seconds)
            # The log keeps its segments from being collected.
            log, hot_segments = self._driver.core.log, self._driver.state_machine.get_live_segments().hot
            if log.list_segments() - hot_segments - {log.snapshot.state_digest}:
                await self._compact_log()
            await self._collect_garbage()

    def _list_garbage(self) -> set[str]:
        driver = self._driver
        referenced = driver.core.list_referenced_segments() | self._list_live_segments()
        stored = driver.store.digests | driver.store.damaged_digests | driver.cold_segments.owned_digests
        return stored - referenced - self._pin_counts.keys()

    async def _collect_garbage(self) -> None:
        driver = self._driver
        candidates = self._list_garbage()
        try:
            # An old state does not know the newer segments, of which this may be the only copy.
            await self._read_barrier()
        except UnavailableError:
            return
        if not driver.core.is_voter or not driver.core.log.is_snapshot_durable():
            return
        if driver.state_machine.has_lost_writes():
            self._garbage.clear()
            return
        candidates &= self._list_garbage()
        garbage = candidates & self._garbage
        deletions = driver.store.delete(garbage)
        self._garbage = candidates - garbage
        for outcome in await asyncio.gather(*deletions, return_exceptions=True):
            if outcome is not None:
                _logger.error("cannot delete a segment: %s", outcome)
        with contextlib.suppress(OSError):
            retention_seconds = self._schedule.object_retention_seconds
            if expired := await driver.cold_segments.retire_objects(garbage, retention_seconds):
                driver.cold_segments.discard(expired & self._list_garbage())

    def update_missing_segments(self) -> frozenset[str]:
        """Return the live segments that this replica lacks, and put their count in its status."""
        store, live = self._driver.store, self._list_live_segments()
        self._driver.cold_segments.adopt_objects(live)
        missing = (live - store.digests).difference(store.pending_writes)
        if objects := self._driver.cold_segments.digests:
            missing -= objects & self._driver.state_machine.get_cold_segments()
        self._driver.missing_segment_count = len(missing)
        return missing

    async def run_repair(self) -> None:
        """Fetch the live segments that this replica lacks, and pass the boot gate."""
        while True:
            start_time = time.thread_time()
            missing = self.update_missing_segments()
            # However large the archive, listing it takes at most 1% of the event loop.
            delay = max(self._schedule.check_seconds, 100 * (time.thread_time() - start_time))
            if self._is_gate_waiting():
                await self._complete_gate()
                continue
            if not self._driver.core.is_voter:
                missing &= self._driver.state_machine.get_live_segments().hot
            if missing:
                await self._driver.transfer.repair(missing)
                self.update_missing_segments()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay):
                    await self._driver.wait_until(self._is_gate_waiting)
            # Without a quorum the gate is not reached, and a peer may hold the archive's only copy.
            if self._driver.core.gate_slot is None and self.update_missing_segments():
                await self._backfill_archive()

    def _is_gate_waiting(self) -> bool:
        core = self._driver.core
        return (
            not core.is_voter and core.gate_slot is not None and self._driver.applied_slot >= core.gate_slot
        )

    async def _complete_gate(self) -> None:
        driver = self._driver
        core, slot, live = driver.core, driver.applied_slot, driver.state_machine.get_live_segments()
        digests = live.hot - driver.store.digests
        if driver.was_disk_damaged:
            digests = live.hot | (live.archive & driver.store.digests)
        has_hot_segments = await driver.transfer.repair(digests, driver.settle_segment)
        self.update_missing_segments()
        if not has_hot_segments:
            return await asyncio.sleep(_GATE_RETRY_SECONDS)
        while not await self._backfill_archive():
            self.update_missing_segments()
            await asyncio.sleep(_GATE_RETRY_SECONDS)
        self.update_missing_segments()
        core.confirm_segments(slot)
        driver.schedule_flush()

    async def _backfill_archive(self) -> bool:
        """Return whether each live segment is now durable here, or lost on every member."""

        async def fetch_batches() -> bool:
            is_complete = True
            for start in starts:
                await driver.transfer.fetch_batch(batch := absent[start : start + MAX_BATCH_SIZE])
                if remaining := set(batch) - driver.store.digests:
                    is_complete &= await driver.transfer.repair(remaining, self._backfill_segment)
                stored = driver.store.digests.intersection(batch)
                # Shows progress. The pass ends with an exact count.
                driver.missing_segment_count = max(1, driver.missing_segment_count - len(stored))
                await self.offloader.record_backfill(stored)
            return is_complete

        driver = self._driver
        absent = list(self._list_live_segments() - driver.store.digests - driver.cold_segments.digests)
        starts = iter(range(0, len(absent), MAX_BATCH_SIZE))
        return all(await asyncio.gather(*(fetch_batches() for _ in range(_CONCURRENT_BATCH_COUNT))))

    async def _backfill_segment(self, digest: str) -> bool:
        driver = self._driver
        return digest in driver.cold_segments.digests or await driver.settle_segment(
            digest, spares_leader=True
        )

    async def run_listing(self) -> None:
        """Notice deleted segment files long before the scrub would."""
        while True:
            start_time = time.monotonic()
            with contextlib.suppress(OSError):
                await self._driver.store.drop_deleted_files()
            delay = min(100 * (time.monotonic() - start_time), self._schedule.collection_seconds)
            await asyncio.sleep(max(self._schedule.check_seconds, delay))

    async def run_scrub(self) -> None:
        store = self._driver.store
        while True:
            digests = random.sample(sorted(store.digests), len(store.digests))
            start_time = time.monotonic()
            for index, digest in enumerate(digests, 1):
                with contextlib.suppress(OSError):
                    await store.verify(digest)
                await asyncio.sleep(
                    start_time + self._schedule.scrub_seconds * index / len(digests) - time.monotonic()
                )
            await asyncio.sleep(self._schedule.check_seconds)
