"""Lets the tasks on a published graph share what the worker of its search has loaded.

A new worker would import and load for seconds, and hold a second engine. See journal/after-publication.md.
"""

import asyncio
import logging
import sys

from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.forked_worker import ForkedWorker, start_forked_worker
from fedcausal.coordinator.workers.pool import WorkerPool, _Worker
from fedcausal.coordinator.workers.streams import CallHandler
from fedcausal.protocol.errors import FedcausalError

logger = logging.getLogger(__name__)


class ForkingPool(WorkerPool):
    """Each export runs in its own fork of the idle worker, which stays idle for other tasks."""

    def __init__(self, thread_count: int, niceness: int) -> None:
        super().__init__(thread_count, niceness)
        # A task waits for a worker that is forking, instead of starting another.
        self._fork_lock = asyncio.Lock()
        self._forking_worker: _Worker | None = None
        # The worker of the last official search and the digest of its roster, while it has that engine.
        self._official: tuple[_Worker, str] | None = None

    async def fork_official_worker(self, roster_digest: str, handle_call: CallHandler) -> ForkedWorker | None:
        """Return a child with the replica's niceness, if the idle worker has this official roster loaded."""
        # The fork of any other worker can hold the lock for as long as that worker takes to start.
        if not (
            self._official and self._official[1] == roster_digest and self._is_in_pool(self._official[0])
        ):
            return None
        async with self._fork_lock:
            if not self._idle or self._official != (self._idle[-1], roster_digest):
                return None
            return await self._fork_idle_worker(0, handle_call)

    def _is_in_pool(self, worker: _Worker) -> bool:
        """Return whether `worker` is idle, or forking."""
        return worker in self._idle or worker is self._forking_worker

    async def _take_worker(self, task: messages.Task, handle_call: CallHandler) -> _Worker:
        async with self._fork_lock:
            if isinstance(task, messages.DeriveRound | messages.LoadEngine | messages.RunSearch):
                worker = await super()._take_worker(task, handle_call)
                self._record_engine(worker, task)
                return worker
            child = await self._fork_idle_worker(self._niceness, handle_call)
            return child or await super()._take_worker(task, handle_call)

    def _record_engine(self, worker: _Worker, task: messages.Task) -> None:
        search = task if isinstance(task, messages.RunSearch) else None
        if search and search.settings.kind == "official":
            self._official = worker, search.roster.digest
        elif self._official and self._official[0] is worker:
            self._official = self._official if search and search.roster.digest == self._official[1] else None

    async def _fork_idle_worker(self, niceness: int, handle_call: CallHandler) -> ForkedWorker | None:
        async def run_fork_task(socket_path: str) -> bytes:
            task = messages.ForkReader(socket_path, None, niceness)
            worker = self._forking_worker = self._idle.pop()
            is_official = self._official is not None and self._official[0] is worker
            return await self._run_on_worker(worker, task, handle_call, is_urgent=is_official)

        self._discard_dead_workers()
        # The system libraries of macOS are not safe after a fork.
        if not self._idle or sys.platform != "linux":
            return None
        try:
            return await start_forked_worker(run_fork_task)
        except (OSError, FedcausalError) as error:
            logger.warning("cannot fork a worker", extra={"error": str(error)})
            return None
        finally:
            self._forking_worker = None

    def _keep_or_stop(self, worker: _Worker) -> None:
        if isinstance(worker, ForkedWorker):
            return worker.stop()
        return super()._keep_or_stop(worker)
