"""Proposes the entries of concurrent appends in call order.

Followers fetch an entry's segments from memory while the leader writes them, so that a write does not
depend on the leader's disk.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from fedcausal.protocol.errors import InputError
from fedcausal.replication import interface
from fedcausal.replication.driver import Driver
from fedcausal.replication.interface import NotLeaderError
from fedcausal.replication.maintenance import Maintenance
from fedcausal.replication.tasks import TaskSet

# Below a peer's limit of concurrent uploads, so that the segments of proposed entries never wait for these.
_MAX_CONCURRENT_STAGINGS = 3


@dataclass
class _Append:
    payload: bytes
    term: int
    result: asyncio.Future[Any]
    digests: tuple[str, ...] | None = None
    """Set once the segments can be read from this replica."""
    pins: contextlib.ExitStack = field(default_factory=contextlib.ExitStack)


def _check_limits(payload: bytes, segments: Sequence[bytes]) -> None:
    if not isinstance(payload, bytes):
        raise TypeError(f"payload is {type(payload).__name__}, not bytes")
    for name, actual, limit in (
        ("payload size", len(payload), interface.MAX_PAYLOAD_BYTES),
        ("segment count", len(segments), interface.MAX_SEGMENTS_PER_ENTRY),
        ("segment size", max(map(len, segments), default=0), interface.MAX_SEGMENT_BYTES),
    ):
        if actual > limit:
            raise InputError(f"{name} {actual} exceeds the limit of {limit}")


class Appender:
    def __init__(self, driver: Driver, maintenance: Maintenance, tasks: TaskSet) -> None:
        self._driver = driver
        self._maintenance = maintenance
        self._tasks = tasks
        self._queue: deque[_Append] = deque()
        self._staging_semaphore = asyncio.Semaphore(_MAX_CONCURRENT_STAGINGS)
        driver.leadership_listeners.append(lambda _: self._propose_ready())

    def _create_refusal(self, term: int) -> NotLeaderError:
        core = self._driver.core
        return NotLeaderError(f"replica {core.replica_id!r} does not lead term {term}", core.get_leader_id())

    def append(self, payload: bytes, segments: Sequence[bytes], term: int) -> asyncio.Future[Any]:
        _check_limits(payload, segments)
        append = _Append(payload, term, asyncio.get_running_loop().create_future())
        if term is None or term != self._driver.get_term():
            append.result.set_exception(self._create_refusal(term))
            return append.result
        self._queue.append(append)
        if segments:
            self._tasks.start_task(self._store_segments(append, tuple(segments)))
        else:
            append.digests = ()
            self._propose_ready()
        return append.result

    async def stage_segment(self, content: bytes, term: int) -> None:
        driver = self._driver
        async with self._staging_semaphore:
            digest = await driver.store.compute_digest(content)
            if term != driver.get_term():
                return
            with self._maintenance.pin_segments([digest]):
                driver.store.start_write(digest, content).add_done_callback(self._check_write)
                await self._copy_to_majority(digest, term)

    async def _copy_to_majority(self, digest: str, term: int) -> None:
        driver, members = self._driver, self._driver.core.list_members()
        copies = [
            asyncio.create_task(driver.transfer.repair_on_peer(member, [digest], chosen_slot=0))
            for member in members
            if member != driver.core.replica_id
        ]

        def is_settled() -> bool:
            results = [copy.result() for copy in copies if copy.done()]
            return (
                sum(results) >= len(members) // 2 or len(results) == len(copies) or term != driver.get_term()
            )

        try:
            await driver.wait_until(is_settled)
        finally:
            for copy in copies:
                copy.cancel()

    async def _store_segments(self, append: _Append, segments: tuple[bytes, ...]) -> None:
        store = self._driver.store

        async def store_segment(content: bytes) -> str:
            digest = await store.compute_digest(content)
            if append.term == self._driver.get_term():
                append.pins.enter_context(self._maintenance.pin_segments([digest]))
                self._driver.transfer.push(content)
                store.start_write(digest, content).add_done_callback(self._check_write)
            return digest

        append.digests = tuple(await asyncio.gather(*map(store_segment, segments)))
        self._propose_ready()

    def _check_write(self, write: asyncio.Task[None]) -> None:
        if not write.cancelled() and (error := write.exception()) is not None:
            self._driver.fail_storage(f"cannot store a segment: {error!r}")

    def _propose_ready(self) -> None:
        driver = self._driver
        while self._queue:
            append = self._queue[0]
            if append.term != driver.get_term():
                if not append.result.done():
                    append.result.set_exception(self._create_refusal(append.term))
            elif append.digests is None:
                return
            else:
                driver.await_proposal(driver.core.propose(append.payload, append.digests), append.result)
            self._queue.popleft().pins.close()
