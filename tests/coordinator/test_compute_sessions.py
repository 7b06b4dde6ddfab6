"""A compute machine ends the task of a replica that has stopped, and only that."""

import asyncio
import socket
from types import SimpleNamespace

import pytest

from fedcausal.coordinator.workers import liveness, messages
from fedcausal.coordinator.workers.streams import WORKER_DECODER, FrameStream
from testbed.coordinator_cluster import TIMEOUT

pytest.importorskip("distributed")

from fedcausal.coordinator.workers.remote import gateway, machine, session

TASK = messages.ListTests(messages.RosterView("digest", ()), messages.TestPageRequest())


@pytest.fixture
def run_session(tmp_path, monkeypatch):
    """Connect an agent to `serve_gateway`. Return whether its task of `duration` seconds finished."""
    monkeypatch.setattr(session, "IDLE_TIMEOUT", 0.5)
    monkeypatch.setattr(session, "KEEPALIVE_INTERVAL", 0.01)

    async def run_both(serve_gateway, duration):
        finished, ends = [], socket.socketpair()
        machine_streams, gateway_streams = [await asyncio.open_connection(sock=end) for end in ends]

        async def run_task(task, handle_call):
            await asyncio.sleep(duration)
            finished.append(task)
            return b"result"

        async def open_connection(*arguments, **options):
            return machine_streams

        monkeypatch.setattr(asyncio, "open_connection", open_connection)
        agent = machine.Agent(SimpleNamespace(create_tls_context=lambda protocol: None), tmp_path, 1, 1)
        agent._pool = SimpleNamespace(run_task=run_task)
        monkeypatch.setattr(machine.Agent, "current", agent, raising=False)
        stream = FrameStream(*gateway_streams)
        async with asyncio.timeout(TIMEOUT), asyncio.TaskGroup() as group:
            group.create_task(machine.run_session("host", 0, "token"))
            await stream.receive_frame(gateway._START_DECODER)
            await stream.send_frame(TASK)
            await serve_gateway(stream)
        stream.abort()
        return bool(finished)

    return lambda serve_gateway, duration: asyncio.run(run_both(serve_gateway, duration))


def test_task_of_a_silent_gateway_is_cancelled(run_session):
    assert not run_session(lambda stream: asyncio.sleep(0), 3600)


def test_task_of_a_stopped_replica_is_cancelled_although_its_gateway_runs(run_session, monkeypatch):
    monkeypatch.setattr(liveness, "CHECK_INTERVAL", 0.01)
    monkeypatch.setattr(liveness, "read_activity", lambda pid: ("constant",))
    assert not run_session(gateway._send_keepalives, 3600)


def test_task_outlasts_the_idle_timeout_while_its_replica_runs(run_session, monkeypatch):
    monkeypatch.setattr(session, "IDLE_TIMEOUT", 2)
    monkeypatch.setattr(liveness, "read_activity", lambda pid: None)

    async def receive_result(stream):
        keepalives = asyncio.create_task(gateway._send_keepalives(stream))
        assert await stream.receive_frame(WORKER_DECODER) == (messages.Success(), b"result")
        keepalives.cancel()
        stream.abort()

    assert run_session(receive_result, 3)
