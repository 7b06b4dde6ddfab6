"""Starts worker processes and runs tasks on them."""

import asyncio
import os
import socket
import subprocess
import sys
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.messages import (
    HEADER,
    Call,
    Failure,
    Message,
    Reply,
    Success,
    Task,
    WorkerCrashedError,
)
from fedcausal.protocol.errors import FedcausalError

# Receives a call and its attachment, and returns the reply's values. An exception aborts the task.
CallHandler = Callable[[Call, bytes], Awaitable[list[str]]]

_DECODER: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(Call | Success | Failure)
_BUFFER_BYTES = 4 << 20
_WORKER_ENVIRONMENT = {
    # The test engine has its own threads.
    "OPENBLAS_NUM_THREADS": "1",
    # glibc would return each batch's temporary arrays to the system, and fault their pages in again.
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(128 << 20),
}


class _Worker:
    def __init__(self, thread_count: int, niceness: int) -> None:
        self._socket, child_socket = socket.socketpair()
        child_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
        arguments = [str(child_socket.fileno()), str(thread_count), str(niceness)]
        with child_socket:
            # The worker exits when its standard input closes, so it never outlives the replica.
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", "fedcausal.coordinator.workers.main", *arguments],
                stdin=subprocess.PIPE,
                pass_fds=[child_socket.fileno()],
                env=os.environ | _WORKER_ENVIRONMENT,
            )
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
        self._has_task = False

    @property
    def is_reusable(self) -> bool:
        return not self._has_task and self._process.poll() is None

    def stop(self) -> None:
        self._process.kill()
        (self._streams[1] if self._streams else self._socket).close()
        # Freeing gigabytes takes the kernel a while, so the process is reaped off the event loop.
        asyncio.get_running_loop().run_in_executor(None, self._process.communicate)

    async def run_task(self, task: Task, handle_call: CallHandler) -> bytes:
        self._has_task = True
        handler_error: Exception | None = None
        message, attachment = await self._exchange(task)
        while not isinstance(message, Success | Failure):
            try:
                reply = Reply(await handle_call(message, attachment))
            except Exception as error:
                handler_error, reply = error, Reply(is_aborted=True)
            message, attachment = await self._exchange(reply)
        self._has_task = False
        if handler_error:
            raise handler_error
        if isinstance(message, Failure):
            raise _build_error(message)
        return attachment

    async def _exchange(self, message: Message) -> tuple[Any, bytes]:
        if self._streams is None:
            self._streams = await asyncio.open_unix_connection(sock=self._socket, limit=_BUFFER_BYTES)
        reader, writer = self._streams
        try:
            writer.write(messages.encode_frame_head(message, 0))
            message_size, attachment_size = HEADER.unpack(await reader.readexactly(HEADER.size))
            return _DECODER.decode(await reader.readexactly(message_size)), await reader.readexactly(
                attachment_size
            )
        except (asyncio.IncompleteReadError, ConnectionError) as error:
            raise WorkerCrashedError(f"worker process {self._process.pid} exited during a task") from error


def _build_error(failure: Failure) -> FedcausalError:
    if failure.error_type == messages.InvalidAnswerError.__name__:
        return messages.InvalidAnswerError(failure.message, failure.site, failure.cohort_id)
    return messages.ERROR_TYPES.get(failure.error_type, FedcausalError)(failure.message)


class WorkerPool:
    """Starts workers on demand, and keeps one between tasks with its kernels and caches loaded."""

    def __init__(self, thread_count: int, niceness: int) -> None:
        self._thread_count = thread_count
        self._niceness = niceness
        self._idle: list[_Worker] = []
        self._busy: set[_Worker] = set()

    def start_spare(self) -> None:
        """Start a worker if there is none, so that the next task does not wait for its imports."""
        self._discard_dead_workers()
        if not self._idle and not self._busy:
            self._idle.append(_Worker(self._thread_count, self._niceness))

    def stop(self) -> None:
        for worker in (*self._idle, *self._busy):
            worker.stop()
        self._idle.clear()
        self._busy.clear()

    async def run_task(self, task: Task, handle_call: CallHandler) -> bytes:
        """Return the task's result. Cancellation kills the worker."""
        self._discard_dead_workers()
        worker = self._idle.pop() if self._idle else _Worker(self._thread_count, self._niceness)
        self._busy.add(worker)
        try:
            return await worker.run_task(task, handle_call)
        finally:
            if worker in self._busy:
                self._busy.remove(worker)
                if worker.is_reusable and not self._idle:
                    self._idle.append(worker)
                else:
                    worker.stop()

    def _discard_dead_workers(self) -> None:
        for worker in [worker for worker in self._idle if not worker.is_reusable]:
            self._idle.remove(worker)
            worker.stop()
