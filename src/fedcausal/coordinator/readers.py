"""The worker processes that compute uncached reads.

One parent loads each graph. While reads of a loaded graph queue up, it forks further readers, which share its
memory and serve their first read at once. For a new official graph, a fork of its search's worker becomes the
parent. See journal/serving-analysts.md.
"""

import asyncio
import logging
import sys
import time
from collections import deque
from dataclasses import dataclass, field

from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.forked_worker import start_forked_worker
from fedcausal.coordinator.workers.forking_pool import ForkingPool
from fedcausal.coordinator.workers.pool import CallHandler, WorkerPool, _Worker
from fedcausal.protocol.errors import FedcausalError, InputError, OverloadedError
from fedcausal.runtime.memory import read_memory_limit, read_private_bytes, read_unshared_bytes

logger = logging.getLogger(__name__)

_MAX_QUEUE_LENGTH = 256
# The limit while the oldest read has waited for `MAX_QUEUE_DELAY` seconds.
MAX_SLOW_QUEUE_LENGTH = 64
MAX_QUEUE_DELAY = 1.0
# Seconds after which an unused child exits.
_IDLE_TIMEOUT = 120.0
# Seconds after which a stopped child's read is sent to another reader.
_MAX_IDLE_CHECK_COUNT = 2
_FORK_RETRY_DELAY = 5.0
# Of a child: below the replica's event loop, and above a search.
_NICENESS = 2
# Of the machine's memory, for what the children do not share with their parent.
_MAX_MEMORY_SHARE = 0.25
# Of the parent's memory: what a child counts at least. It copies the pages of Python objects, not of arrays.
_MIN_UNSHARED_SHARE = 0.1
# As many as `TaskRunner` keeps, each with its roster.
_MAX_LOADED_DIGEST_COUNT = 6


@dataclass(eq=False)
class _Reader:
    # None for the parent.
    worker: _Worker | None = None
    # Of the graphs and rosters that it has loaded, oldest first.
    digests: dict[str, None] = field(default_factory=dict)
    is_idle: bool = True
    idle_timer: asyncio.TimerHandle | None = None

    def accepts_digest(self, digest: str) -> bool:
        return self.worker is None or digest in self.digests


@dataclass(eq=False)
class _Waiter:
    digest: str
    queued_at: float
    reader: asyncio.Future[_Reader]


def _list_read_digests(task: messages.Task) -> tuple[str, ...]:
    """Return what the task loads. A child needs the first. Only the parent runs a task without any."""
    if isinstance(task, messages.FindTests | messages.ListTests):
        return (task.roster.digest,)
    graph = getattr(task, "graph", None)
    return (graph.digest, graph.roster.digest) if graph else ()


def _estimate_child_bytes(oldest_pid: int, newest_pid: int) -> int:
    return max(read_unshared_bytes(oldest_pid), int(_MIN_UNSHARED_SHARE * read_private_bytes(newest_pid)))


class ReaderPool:
    def __init__(self, max_child_count: int = 0, compute_pool: ForkingPool | None = None) -> None:
        self._compute_pool = compute_pool
        # It loads a graph on the cores of all readers.
        self._parent_pool = WorkerPool(thread_count=1 + max(max_child_count, 0), niceness=0)
        # The system libraries of macOS are not safe after a fork.
        self._max_child_count = max_child_count if sys.platform == "linux" else 0
        self._memory_budget = int(_MAX_MEMORY_SHARE * read_memory_limit())
        # By the size of the largest child.
        self._affordable_child_count = 1
        self._parent = _Reader()
        # Of the latest read that the parent had loaded. A child shares what is loaded for it before the fork.
        self._shared_graph: messages.GraphReference | None = None
        self._children: list[_Reader] = []
        self._waiters: deque[_Waiter] = deque()
        self._forking: asyncio.Task[None] | None = None

    def stop(self) -> None:
        self._max_child_count = 0
        if self._forking:
            self._forking.cancel()
        for child in list(self._children):
            self._stop_child(child)
        self._parent_pool.stop()

    def describe_faults(self) -> list[str]:
        return self._parent_pool.describe_faults()

    async def run_task(self, task: messages.Task, handle_call: CallHandler) -> bytes:
        """Raise OverloadedError if too many reads wait. The loss of a child costs only time."""
        count = len(self._waiters)
        is_slow = count and time.monotonic() - self._waiters[0].queued_at >= MAX_QUEUE_DELAY
        if count >= (MAX_SLOW_QUEUE_LENGTH if is_slow else _MAX_QUEUE_LENGTH):
            raise OverloadedError(f"{count} reads wait for this replica's reader processes")
        digests = _list_read_digests(task)
        digest = next(iter(digests), "")
        if digest in self._parent.digests:
            self._shared_graph = getattr(task, "graph", self._shared_graph)
        if (reader := self._take_idle_reader(digest)) is None:
            self._start_fork(digest, handle_call)
            reader = await self._wait_for_reader(digest)
        if reader.worker:
            try:
                return await reader.worker.run_task(task, handle_call, _MAX_IDLE_CHECK_COUNT)
            except messages.WorkerCrashedError as error:
                logger.warning("reader failed", extra={"task": type(task).__name__, "error": str(error)})
            finally:
                self._release_reader(reader)
            await self._wait_for_parent()
        return await self._run_on_parent(task, handle_call, digests)

    async def _run_on_parent(
        self, task: messages.Task, handle_call: CallHandler, digests: tuple[str, ...] = ()
    ) -> bytes:
        """The caller has taken the parent."""
        try:
            if digests and digests[-1] not in self._parent.digests:
                await self._replace_parent(digests[-1], handle_call)
            result = await self._parent_pool.run_task(task, handle_call)
            self._record_digests(digests)
            return result
        except InputError:
            self._record_digests(digests)
            raise
        except (messages.WorkerCrashedError, asyncio.CancelledError):
            self._parent.digests.clear()
            raise
        finally:
            self._release_reader(self._parent)

    async def _replace_parent(self, roster_digest: str, handle_call: CallHandler) -> None:
        """The previous parent serves its own graphs as a child, until it is idle."""
        pool = self._compute_pool
        if pool is None or (worker := await pool.fork_official_worker(roster_digest, handle_call)) is None:
            return
        previous = _Reader(self._parent_pool.replace_idle_worker(worker), self._parent.digests, is_idle=False)
        self._parent.digests = {}
        if previous.worker:
            self._children.append(previous)
            self._release_reader(previous)

    def _record_digests(self, digests: tuple[str, ...]) -> None:
        others = [digest for digest in self._parent.digests if digest not in digests]
        self._parent.digests = dict.fromkeys([*others, *digests][-_MAX_LOADED_DIGEST_COUNT:])

    def _take_idle_reader(self, digest: str) -> _Reader | None:
        for reader in (*self._children, self._parent):
            if reader.is_idle and reader.accepts_digest(digest):
                reader.is_idle = False
                if reader.idle_timer:
                    reader.idle_timer.cancel()
                return reader
        return None

    async def _wait_for_parent(self) -> _Reader:
        return self._take_idle_reader("") or await self._wait_for_reader("", is_urgent=True)

    async def _wait_for_reader(self, digest: str, is_urgent: bool = False) -> _Reader:
        waiter = _Waiter(digest, time.monotonic(), asyncio.get_running_loop().create_future())
        self._waiters.insert(0 if is_urgent else len(self._waiters), waiter)
        try:
            return await asyncio.shield(waiter.reader)
        except asyncio.CancelledError:
            if waiter.reader.done():
                self._release_reader(waiter.reader.result())
            else:
                self._waiters.remove(waiter)
            raise

    def _release_reader(self, reader: _Reader) -> None:
        if reader.worker and not (reader.worker.is_reusable and reader in self._children):
            self._stop_child(reader)
        elif waiter := next((item for item in self._waiters if reader.accepts_digest(item.digest)), None):
            self._waiters.remove(waiter)
            waiter.reader.set_result(reader)
        else:
            reader.is_idle = True
            if reader.worker:
                loop = asyncio.get_running_loop()
                reader.idle_timer = loop.call_later(_IDLE_TIMEOUT, self._stop_child, reader)

    def _stop_child(self, child: _Reader) -> None:
        if child.worker and child in self._children:
            self._children.remove(child)
            child.worker.stop()

    def _start_fork(self, digest: str, handle_call: CallHandler) -> None:
        """Called for a read that has to wait. At the limit, a child without its graph is replaced."""
        if digest not in self._parent.digests or not self._waiters or self._forking:
            return
        if len(self._children) >= min(self._max_child_count, self._affordable_child_count):
            if (idle_child := next((child for child in self._children if child.is_idle), None)) is None:
                return
            self._stop_child(idle_child)
        self._forking = asyncio.create_task(self._add_child(handle_call))

    async def _add_child(self, handle_call: CallHandler) -> None:
        async def run_fork_task(socket_path: str) -> bytes:
            await self._wait_for_parent()
            child.digests = dict(self._parent.digests)
            # A graph that was deleted cannot be loaded, so a failed attempt is not repeated with it.
            graph, self._shared_graph = self._shared_graph, None
            if graph and graph.digest not in child.digests:
                graph = None
            return await self._run_on_parent(messages.ForkReader(socket_path, graph, _NICENESS), handle_call)

        child = _Reader(is_idle=False)
        try:
            child.worker = await start_forked_worker(run_fork_task)
            self._children.append(child)
            self._release_reader(child)
            pids = [item.worker.pid for item in self._children if item.worker] or [child.worker.pid]
            child_bytes = await asyncio.to_thread(_estimate_child_bytes, pids[0], pids[-1])
            self._affordable_child_count = max(1, self._memory_budget // max(child_bytes, 1))
        except (OSError, FedcausalError) as error:
            logger.warning("cannot start a reader", extra={"error": str(error)})
            await asyncio.sleep(_FORK_RETRY_DELAY)
        finally:
            self._forking = None
