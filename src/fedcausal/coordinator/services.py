"""The parts of a replica that outlive a term of leadership."""

import asyncio
from collections.abc import Sequence

from fedcausal.coordinator.answer_index import AnswerIndex
from fedcausal.coordinator.cache import AsyncCache
from fedcausal.coordinator.ledgers import Ledgers
from fedcausal.coordinator.store import Store
from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.pool import CallHandler, WorkerPool
from fedcausal.protocol.errors import NotFoundError

# Searches yield the processor to heartbeats and reads.
_COMPUTE_NICENESS = 5
_READ_WORKER_COUNT = 2
_EXPORT_TASK_COUNT = 2
_SEGMENT_LOOKUP_COUNT = 8


class Services:
    def __init__(self, store: Store, thread_count: int) -> None:
        self.store = store
        self.ledgers = Ledgers(store)
        self.answer_index = AnswerIndex(store)
        # Searches and exports. Short reads have their own workers, so they never queue behind these.
        self.compute_pool = WorkerPool(thread_count, _COMPUTE_NICENESS, max_idle_count=1)
        self._read_pool = WorkerPool(thread_count=1, niceness=0, max_idle_count=_READ_WORKER_COUNT)
        self._read_slots = asyncio.Semaphore(_READ_WORKER_COUNT)
        self._export_slots = asyncio.Semaphore(_EXPORT_TASK_COUNT)
        self._presentations: AsyncCache[messages.Task, bytes] = AsyncCache(capacity=128 << 20, get_size=len)

    def stop(self) -> None:
        self.compute_pool.stop()
        self._read_pool.stop()

    async def run_read_task(self, task: messages.Task, handle_call: CallHandler | None = None) -> bytes:
        async with self._read_slots:
            return await self._read_pool.run_task(task, handle_call or self.handle_read_call)

    async def run_export_task(self, task: messages.Task) -> bytes:
        async with self._export_slots:
            return await self.compute_pool.run_task(task, self.handle_read_call)

    async def present_graph(self, task: messages.PresentGraph | messages.CompareGraphs) -> bytes:
        """Published graphs never change, so each result is computed once."""
        return await self._presentations.get_value(task, lambda: self.run_export_task(task))

    def get_roster_view(self, roster_version: str, segment_count: int | None = None) -> messages.RosterView:
        roster = self.store.state.get_roster(roster_version)
        return messages.RosterView(roster.digest, tuple(roster.test_segments[:segment_count]))

    async def handle_read_call(self, call: messages.Call, attachment: bytes) -> list[str]:
        """Serve a worker from stored segments, without asking any site."""
        if isinstance(call, messages.LocateSegments):
            return await self._locate_segments(call.digests)
        assert isinstance(call, messages.LocateAnswers)
        located = await asyncio.gather(*map(self._locate_answers, call.cohorts))
        return [digest for digests in located for digest in digests]

    async def _locate_segments(self, digests: Sequence[str]) -> list[str]:
        # Each lookup hashes a file. The limit leaves threads for the log's own disk writes.
        slots = asyncio.Semaphore(_SEGMENT_LOOKUP_COUNT)

        async def locate_segment(digest: str) -> str:
            async with slots:
                return str(await self.store.log.get_segment_path(digest))

        return await asyncio.gather(*map(locate_segment, digests))

    async def _locate_answers(self, cohort: messages.CohortQueries) -> list[str]:
        digests, missing = await self.answer_index.find_answers(cohort.site, cohort.cohort_id, cohort.queries)
        if missing:
            raise NotFoundError(
                f"site {cohort.site!r} has not released {len(missing)} answers that these tests need; "
                "only a search asks sites for answers"
            )
        return digests
