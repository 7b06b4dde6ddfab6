"""The replica's side of `ForkReader`: a worker whose parent is another worker."""

import asyncio
import os
import signal
import socket
import tempfile
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from fedcausal.coordinator.workers import liveness, messages
from fedcausal.coordinator.workers.pool import _Worker
from fedcausal.runtime.process_activity import read_start_time

_START_TIMEOUT = 10.0


class _ForkedProcess:
    """The process and its own children hold the other end of `connection`."""

    def __init__(self, pid: int, connection: socket.socket) -> None:
        self.pid, self._connection, self._start_time = pid, connection, read_start_time(pid)

    def is_reaped(self) -> bool:
        """Its parent reaps it at once, and any other process can then get its id."""
        return self._start_time is None or read_start_time(self.pid) != self._start_time

    def has_exited(self) -> bool:
        try:
            return not self._connection.recv(1, socket.MSG_PEEK)
        except BlockingIOError:
            return False
        except OSError:
            return True

    def send_signal(self, signal_number: int) -> None:
        if not (self.has_exited() or self.is_reaped()):
            with suppress(ProcessLookupError):
                os.kill(self.pid, signal_number)


class ForkedWorker(_Worker):
    _process: _ForkedProcess  # type: ignore[assignment]

    def __init__(self, pid: int, connection: socket.socket) -> None:
        self._socket, self._process = connection, _ForkedProcess(pid, connection)
        self._stream, self._has_task, self.started_at = None, False, time.monotonic()
        self._max_idle_check_count = liveness.MAX_IDLE_CHECK_COUNT

    @property
    def is_reusable(self) -> bool:
        return not self._has_task and not self._process.has_exited()

    def stop(self) -> None:
        self._process.send_signal(signal.SIGKILL)
        (self._stream or self._socket).close()

    async def _wait_for_stall(self) -> None:
        await liveness.wait_for_stall(self.pid, self._max_idle_check_count, self._process.is_reaped)

    async def _describe_exit(self) -> messages.WorkerCrashedError:
        return messages.WorkerStarvedError(f"forked worker process {self.pid} exited during a task")


async def start_forked_worker(run_fork_task: Callable[[str], Awaitable[bytes]]) -> ForkedWorker:
    """`run_fork_task` takes a socket path, and runs `ForkReader`. Raise OSError if no child starts."""
    loop = asyncio.get_running_loop()
    # Only this user can enter the directory.
    with (
        tempfile.TemporaryDirectory(prefix="fedcausal-") as directory,
        socket.create_server(path := f"{directory}/reader", family=socket.AF_UNIX) as listener,
    ):
        listener.setblocking(False)
        pid = int(await run_fork_task(path))
        connection, _ = listener.accept()
    connection.setblocking(False)
    worker = ForkedWorker(pid, connection)
    try:
        # The child ends the task too, with an empty result.
        expected = messages.encode_frame_head(messages.Success(), 0)
        async with asyncio.timeout(_START_TIMEOUT):
            if await loop.sock_recv(connection, len(expected)) != expected:
                raise ConnectionError(f"forked worker process {pid} exited at its start")
    except BaseException:
        worker.stop()
        raise
    return worker
