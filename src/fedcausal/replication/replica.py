"""One replica of the log. `interface.ReplicatedLog` documents the methods."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable, Collection, Sequence
from pathlib import Path
from typing import Any

from fedcausal.protocol.errors import UnavailableError
from fedcausal.replication import administration, membership
from fedcausal.replication.appender import Appender
from fedcausal.replication.driver import Driver
from fedcausal.replication.interface import (
    Leadership,
    MembershipStep,
    ReplicaConfig,
    ReplicaStatus,
    SegmentUnavailableError,
    StateMachine,
    StorageError,
)
from fedcausal.replication.maintenance import Maintenance, MaintenanceSchedule
from fedcausal.replication.segments import check_digest
from fedcausal.replication.status import build_status, is_removed
from fedcausal.replication.tasks import TaskSet

_RETRY_SECONDS = 0.1
_FETCH_ATTEMPT_COUNT = 5

_logger = logging.getLogger(__name__)


class Replica:
    """Starts once. Create a new `Replica`, with a new state machine, to start again."""

    def __init__(
        self, config: ReplicaConfig, state_machine: StateMachine, schedule: MaintenanceSchedule | None = None
    ) -> None:
        self._config = config
        self._tasks = TaskSet(self._handle_failure)
        self._driver = Driver(config, state_machine, self._tasks)
        self._maintenance = Maintenance(self._driver, schedule or MaintenanceSchedule(), self.read_barrier)
        self._appender = Appender(self._driver, self._maintenance, self._tasks)
        self._directory_lock = contextlib.ExitStack()
        self._failure: BaseException | None = None
        self._shutdown: asyncio.Task[None] | None = None
        self._stopped_event = asyncio.Event()

    async def start(self) -> None:
        try:
            self._directory_lock.enter_context(
                administration.lock_data_directory(self._config.data_directory)
            )
            await self._driver.start()
        except BaseException as error:
            await self.stop()
            if isinstance(error, OSError):
                raise StorageError(
                    f"cannot use data directory {self._config.data_directory}: {error}"
                ) from error
            raise
        maintenance = self._maintenance
        for run in (
            maintenance.run_compaction,
            maintenance.run_collection,
            maintenance.run_repair,
            maintenance.run_listing,
            maintenance.run_scrub,
            maintenance.offloader.run_offloading,
            maintenance.offloader.run_scrub,
        ):
            self._tasks.start_task(run())

    async def stop(self) -> None:
        await asyncio.shield(self._start_shutdown())

    def _start_shutdown(self) -> asyncio.Task[None]:
        self._shutdown = self._shutdown or asyncio.create_task(self._shut_down())
        return self._shutdown

    async def _shut_down(self) -> None:
        try:
            with self._directory_lock:
                await self._driver.stop()
        finally:
            self._stopped_event.set()

    def _handle_failure(self, error: BaseException) -> None:
        _logger.critical("replica %r stops", self._config.replica_id, exc_info=error)
        self._failure = self._failure or error
        self._start_shutdown()

    async def wait_until_stopped(self) -> None:
        await self._stopped_event.wait()
        if self._failure is not None:
            raise self._failure

    @contextlib.asynccontextmanager
    async def _limit_time(self, timeout: float, operation: str) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(timeout):
                yield
        except TimeoutError:
            detail = self.get_status().detail
            message = f"replica {self._config.replica_id!r} could not {operation} within {timeout:g} s"
            raise UnavailableError(f"{message}: {detail}" if detail else message) from None

    def append(self, payload: bytes, segments: Sequence[bytes] = (), *, term: int) -> asyncio.Future[Any]:
        return self._appender.append(payload, segments, term)

    async def stage_segment(self, content: bytes, *, term: int) -> None:
        await self._appender.stage_segment(content, term)

    async def read_barrier(self, timeout: float = 5.0) -> None:
        async with self._limit_time(timeout, "reach a quorum"):
            await self._driver.wait_for_confirmed_entries()

    async def wait_until_durable(self) -> None:
        await self._driver.wait_for_durable_slot(self._driver.applied_slot)

    async def read_segment(self, digest: str, *, local_only: bool = False) -> bytes:
        content = await self._driver.store.read(digest)
        if content is None and not local_only:
            # A backup reads every object, and must not copy them all to this disk.
            with contextlib.suppress(OSError):
                content = await self._driver.cold_segments.read(digest)
        if content is None and not local_only:
            await self._fetch_segment(digest)
            content = await self._driver.store.read(digest)
        if content is None:
            raise SegmentUnavailableError(
                f"replica {self._config.replica_id!r} has no intact copy of segment {digest}"
            )
        return content

    async def get_segment_path(self, digest: str) -> Path:
        if not await self._driver.store.verify(digest):
            await self._fetch_segment(digest)
        await self._maintenance.offloader.record_use(digest)
        return self._driver.store.get_path(digest)

    async def _fetch_segment(self, digest: str) -> None:
        for _ in range(_FETCH_ATTEMPT_COUNT):
            if await self._driver.transfer.fetch(digest) is None:
                return
            await asyncio.sleep(_RETRY_SECONDS)
        # The status must show the loss as soon as a reader does.
        self._maintenance.update_missing_segments()
        message = f"no reachable replica has an intact copy of segment {digest}"
        store_error = self._driver.cold_segments.error
        raise SegmentUnavailableError(f"{message}; object store: {store_error}" if store_error else message)

    async def ensure_on_all_replicas(self, digests: Collection[str], timeout: float = 60.0) -> None:
        for digest in digests:
            check_digest(digest)
        driver, slot = self._driver, self._driver.applied_slot

        async def ensure_on_member(member: str) -> None:
            while member in driver.core.list_members():
                if member == self._config.replica_id:
                    is_complete = await driver.transfer.repair_through_slot(digests, slot)
                else:
                    is_complete = await driver.transfer.repair_on_peer(member, digests, slot)
                if is_complete:
                    return
                await asyncio.sleep(_RETRY_SECONDS)

        async with self._limit_time(timeout, f"store {len(digests)} segments on every member"):
            await driver.wait_until(driver.core.list_members)
            await asyncio.gather(*map(ensure_on_member, driver.core.list_members()))

    def get_leadership(self) -> Leadership:
        return self._driver.leadership

    def add_leadership_listener(self, listener: Callable[[Leadership], None]) -> None:
        self._driver.leadership_listeners.append(listener)

    def get_status(self) -> ReplicaStatus:
        return build_status(self._driver, is_stopped=self._shutdown is not None)

    def list_members(self) -> Collection[str]:
        log = self._driver.core.log
        return log.get_membership(log.chosen_slot).addresses.keys()

    def is_removed(self) -> bool:
        return is_removed(self._driver)

    def report_unresponsive_peers(self, peer_ids: Collection[str]) -> None:
        self._driver.peers.unresponsive_ids = frozenset(peer_ids)

    def report_api_load(self, is_busy: bool, is_backlogged: bool) -> None:
        self._driver.is_api_busy, self._driver.is_api_backlogged = is_busy, is_backlogged

    def is_api_busy(self, peer_id: str) -> bool:
        presence = self._driver.peers.get_presence(peer_id)
        return presence is not None and presence.is_api_busy

    def is_api_backlogged(self, peer_id: str) -> bool:
        presence = self._driver.peers.get_presence(peer_id)
        return presence is not None and presence.is_api_backlogged

    async def add_member(
        self, replica_id: str, address: str, before_proposal: Sequence[MembershipStep] = ()
    ) -> None:
        await membership.change_membership(self._driver, None, (replica_id, address), before_proposal)

    async def replace_member(
        self,
        removed_id: str,
        replica_id: str,
        address: str,
        before_proposal: Sequence[MembershipStep] = (),
    ) -> None:
        await membership.change_membership(self._driver, removed_id, (replica_id, address), before_proposal)

    async def remove_member(self, replica_id: str, before_proposal: Sequence[MembershipStep] = ()) -> None:
        await membership.change_membership(self._driver, replica_id, None, before_proposal)

    async def force_remove_members(self, replica_ids: Collection[str], timeout: float = 30.0) -> None:
        async with self._limit_time(
            timeout,
            "reach every remaining member (the override stays in effect unless a named replica returns)",
        ):
            await membership.force_remove_members(self._driver, frozenset(replica_ids))
