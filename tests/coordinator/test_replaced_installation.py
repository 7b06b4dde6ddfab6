"""A worker of another release than its replica reports a fault that pauses the search."""

import asyncio
import socket
import subprocess
import sys
from types import SimpleNamespace

import msgspec
import pytest

from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.pool import WorkerPool
from fedcausal.coordinator.workers.tasks import TaskRunner
from fedcausal.protocol.settings import SearchSettings


def test_search_of_another_test_code_version_is_no_input_error(monkeypatch):
    runner = TaskRunner(SimpleNamespace(finish_task=lambda: None), 1)
    monkeypatch.setattr(runner, "_read_roster", lambda _: SimpleNamespace(version="a", test_code_version=0))
    with pytest.raises(messages.WorkerStarvedError, match="restart the replica"):
        runner.run_task(messages.RunSearch(messages.RosterView("digest", ()), (), SearchSettings()))


def test_task_of_another_release_is_no_crash():
    task = msgspec.to_builtins(messages.RunSearch(messages.RosterView("digest", ()), (), SearchSettings()))
    content = msgspec.msgpack.encode(task | {"roster": {"search_id": "official"}})
    replica_socket, worker_socket = socket.socketpair()
    descriptor = worker_socket.fileno()
    command = [sys.executable, "-m", "fedcausal.coordinator.workers.main", str(descriptor), "1", "0"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=[descriptor]), replica_socket:
        worker_socket.close()
        replica_socket.sendall(messages.HEADER.pack(len(content), 0) + content)
        with replica_socket.makefile("rb") as reader:
            reply = reader.read()
    assert b"WorkerStarvedError" in reply and b"restart the replica" in reply


def test_task_that_its_own_release_cannot_decode_is_a_crash(caplog):
    async def run_invalid_task():
        pool = WorkerPool(thread_count=1, niceness=0)
        try:
            await pool.run_task(messages.RunSearch(messages.RosterView(None, ()), (), SearchSettings()), None)
        finally:
            pool.stop()

    with pytest.raises(messages.WorkerCrashedError, match="invalid task") as raised:
        asyncio.run(run_invalid_task())
    assert not isinstance(raised.value, messages.WorkerStarvedError)
    caplog.clear()
