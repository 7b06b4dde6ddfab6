"""Starts worker processes and runs tasks on them."""

import asyncio
import logging
import os
import signal
import socket
import subprocess
import sys
import time
from collections import deque
from contextlib import suppress
from typing import Any

import msgspec

from fedcausal.coordinator.workers import liveness, messages
from fedcausal.coordinator.workers.messages import Message, Task, WorkerCrashedError, WorkerStarvedError
from fedcausal.coordinator.workers.streams import BUFFER_BYTES, CallHandler, FrameStream, drive_task

logger = logging.getLogger(__name__)

_MAX_REPORTED_FAULT_COUNT = 3
_FAULT_REPORT_DURATION = 900.0
_EXIT_TIMEOUT = 10.0
# Seconds in which a stalled worker can write its stacks before it is killed.
_STACK_DUMP_DELAY = 0.5
# A task can cause these. A worker reports its exceptions, so any other exit is a kill or a failed allocation.
_FAULT_RETURN_CODES = {-signal.SIGSEGV, -signal.SIGBUS, -signal.SIGILL, -signal.SIGFPE}
_WORKER_ENVIRONMENT = {
    # The test engine has its own threads.
    "OPENBLAS_NUM_THREADS": "1",
    # glibc would return each batch's temporary arrays to the system, and fault their pages in again.
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(128 << 20),
}


def _check_task(task: Task) -> None:
    """A task that this release cannot decode either says nothing about the worker's release."""
    try:
        msgspec.msgpack.decode(msgspec.msgpack.encode(task), type=type(task))
    except msgspec.ValidationError as error:
        raise WorkerCrashedError(f"the replica created an invalid task: {error}") from error


class _Worker:
    def __init__(self, thread_count: int, niceness: int) -> None:
        self._socket, child_socket = socket.socketpair()
        child_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
        arguments = [str(child_socket.fileno()), str(thread_count), str(niceness)]
        with child_socket:
            # The worker exits when its standard input closes, so it never outlives the replica.
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", "fedcausal.coordinator.workers.main", *arguments],
                stdin=subprocess.PIPE,
                pass_fds=[child_socket.fileno()],
                env=os.environ | _WORKER_ENVIRONMENT,
            )
        self._stream: FrameStream | None = None
        self.started_at = time.monotonic()
        self._has_task = False
        self._max_idle_check_count = liveness.MAX_IDLE_CHECK_COUNT

    @property
    def pid(self) -> int:
        return self._process.pid

    @property
    def is_reusable(self) -> bool:
        return not self._has_task and self._process.poll() is None

    def stop(self) -> None:
        self._process.kill()
        (self._stream or self._socket).close()
        # Freeing gigabytes takes the kernel a while, so the process is reaped off the event loop.
        asyncio.get_running_loop().run_in_executor(None, self._process.communicate)

    async def run_task(self, task: Task, handle_call: CallHandler, max_idle_check_count: int) -> bytes:
        self._has_task, self._max_idle_check_count = True, max_idle_check_count
        outcome = await drive_task(task, handle_call, self._exchange)
        error = outcome.worker_error
        if str(error) == messages.OTHER_RELEASE_DESCRIPTION:
            _check_task(task)
        # What made this task crash, such as a memory limit, would end the worker's next task too.
        if isinstance(error, WorkerCrashedError):
            raise outcome.handler_error or type(error)(f"worker process {self._process.pid} {error}")
        self._has_task = False
        return outcome.get_result()

    async def _exchange(self, message: Message) -> tuple[Any, bytes]:
        """A worker is watched only here, since it is idle by design while the replica handles its call."""
        try:
            async with asyncio.timeout(None) as timeout:
                watchdog = asyncio.create_task(self._expire_after_stall(timeout))
                try:
                    return await self._send_and_receive(message)
                finally:
                    watchdog.cancel()
        except TimeoutError:
            duration = self._max_idle_check_count * liveness.CHECK_INTERVAL
            raise WorkerStarvedError(
                f"worker process {self._process.pid} did not run for {duration:g} s"
            ) from None

    async def _wait_for_stall(self) -> None:
        await liveness.wait_for_stall(self.pid, self._max_idle_check_count)

    async def _expire_after_stall(self, timeout: asyncio.Timeout) -> None:
        await self._wait_for_stall()
        self._process.send_signal(signal.SIGUSR1)
        await asyncio.sleep(_STACK_DUMP_DELAY)
        timeout.reschedule(0)

    async def _send_and_receive(self, message: Message) -> tuple[Any, bytes]:
        if self._stream is None:
            streams = await asyncio.open_unix_connection(sock=self._socket, limit=BUFFER_BYTES)
            self._stream = FrameStream(*streams)
        try:
            return await self._stream.exchange_frames(message)
        except (EOFError, ConnectionError) as error:
            raise await self._describe_exit() from error

    async def _describe_exit(self) -> WorkerCrashedError:
        with suppress(subprocess.TimeoutExpired):
            await asyncio.to_thread(self._process.wait, _EXIT_TIMEOUT)
        code = self._process.returncode
        description = f"worker process {self._process.pid} exited during a task, with return code {code}"
        if code in _FAULT_RETURN_CODES:
            return WorkerCrashedError(description)
        return WorkerStarvedError(f"{description}; the machine may lack memory")


class WorkerPool:
    """Starts workers on demand, and keeps `max_idle_count` with their kernels and caches loaded."""

    def __init__(self, thread_count: int, niceness: int, max_idle_count: int = 1) -> None:
        self._max_idle_count = max_idle_count
        self._thread_count = thread_count
        self._niceness = niceness
        self._idle: list[_Worker] = []
        self._busy: set[_Worker] = set()
        # Each with its monotonic time.
        self._faults: deque[tuple[float, str]] = deque(maxlen=_MAX_REPORTED_FAULT_COUNT)
        # Consecutive. Each doubles the next stall timeout, so that a very slow disk still lets a task end.
        self._starvation_count = 0
        self._preparation_lock = asyncio.Lock()

    @property
    def is_busy(self) -> bool:
        return bool(self._busy)

    def describe_faults(self) -> list[str]:
        now = time.monotonic()
        return [
            f"{description}, and was replaced {now - failed_at:.0f} s ago"
            for failed_at, description in self._faults
            if now - failed_at < _FAULT_REPORT_DURATION
        ]

    def start_spare(self) -> None:
        """Start a worker if there is none, so that the next task does not wait for its imports."""
        self._discard_dead_workers()
        if not self._idle and not self._busy:
            self._idle.append(_Worker(self._thread_count, self._niceness))

    def stop_idle_workers(self) -> None:
        while self._idle:
            self._idle.pop().stop()

    def stop(self) -> None:
        self.stop_idle_workers()
        while self._busy:
            self._busy.pop().stop()

    async def prepare_worker(self, task: messages.LoadEngine, handle_call: CallHandler) -> None:
        """A plan round or a search waits for this task's worker, instead of starting another."""
        async with self._preparation_lock:
            await self.run_task(task, handle_call)

    async def run_task(self, task: Task, handle_call: CallHandler) -> bytes:
        """Return the task's result. Cancellation kills the worker."""
        if isinstance(task, messages.DeriveRound | messages.RunSearch):
            async with self._preparation_lock:
                pass
        return await self._run_on_worker(await self._take_worker(task, handle_call), task, handle_call)

    def replace_idle_worker(self, worker: _Worker) -> _Worker | None:
        """Return the previous one, which the caller must stop."""
        self._discard_dead_workers()
        previous = self._idle.pop() if self._idle else None
        self._idle.append(worker)
        return previous

    async def _take_worker(self, task: Task, handle_call: CallHandler) -> _Worker:
        self._discard_dead_workers()
        try:
            return self._idle.pop() if self._idle else _Worker(self._thread_count, self._niceness)
        except OSError as error:
            raise WorkerStarvedError(f"a worker process cannot start: {error}") from error

    async def _run_on_worker(
        self, worker: _Worker, task: Task, handle_call: CallHandler, is_urgent: bool = False
    ) -> bytes:
        self._busy.add(worker)
        try:
            check_count = liveness.MAX_URGENT_CHECK_COUNT if is_urgent else liveness.MAX_IDLE_CHECK_COUNT
            result = await worker.run_task(task, handle_call, check_count << min(self._starvation_count, 4))
        except WorkerCrashedError as error:
            self._starvation_count += isinstance(error, WorkerStarvedError)
            self._record_fault(task, error)
            raise
        else:
            self._starvation_count = 0
            return result
        finally:
            if worker in self._busy:
                self._busy.remove(worker)
                self._keep_or_stop(worker)

    def _keep_or_stop(self, worker: _Worker) -> None:
        """Keep the oldest. A younger one was started for a concurrent task, and lacks the search's engine."""
        if not worker.is_reusable:
            return worker.stop()
        self._idle = sorted([*self._idle, worker], key=lambda item: item.started_at, reverse=True)
        if len(self._idle) > self._max_idle_count:
            self._idle.pop(0).stop()

    def _record_fault(self, task: Task, error: WorkerCrashedError) -> None:
        self._faults.append((time.monotonic(), str(error)[:300]))
        logger.warning("worker failed", extra={"task": type(task).__name__, "error": str(error)})

    def _discard_dead_workers(self) -> None:
        for worker in [worker for worker in self._idle if not worker.is_reusable]:
            self._idle.remove(worker)
            worker.stop()
