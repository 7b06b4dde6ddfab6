"""Clients' sockets take turns, and all other sockets are handled in every iteration."""

import asyncio
import contextlib
import math
import os
import socket
from types import SimpleNamespace

import pytest

from fedcausal.coordinator.event_loop import MAX_CLIENT_EVENTS_PER_ITERATION, ReplicaEventLoop
from fedcausal.coordinator.sites import running_clock

CLIENT_COUNT = 10 * MAX_CLIENT_EVENTS_PER_ITERATION


class ReadySockets:
    """Each socket stays readable, and logs its name whenever the loop handles it."""

    def __init__(self, stack):
        self.loop, self.names = stack.enter_context(contextlib.closing(ReplicaEventLoop())), []
        self._stack = stack

    def add_socket(self, name, is_client=True, descriptor=None):
        receiver, sender = map(self._stack.enter_context, socket.socketpair())
        if descriptor is not None:
            receiver = self._stack.enter_context(socket.socket(fileno=os.dup2(receiver.fileno(), descriptor)))
        sender.send(b"x")
        if is_client:
            self.loop.add_client_socket(receiver)
        self.loop.add_reader(receiver.fileno(), self.names.append, name)
        return receiver

    def run_iteration(self):
        self.names.clear()
        self.loop.stop()
        self.loop.run_forever()
        return list(self.names)


@pytest.fixture
def sockets():
    with contextlib.ExitStack() as stack:
        yield ReadySockets(stack)


def test_peer_is_handled_in_every_iteration_and_each_client_in_turn(sockets):
    for index in range(CLIENT_COUNT):
        sockets.add_socket(index)
    sockets.add_socket("peer", is_client=False)
    for _ in range(2):
        iterations = [sockets.run_iteration() for _ in range(10)]
        assert {names[0] for names in iterations} == {"peer"}
        assert {len(names) for names in iterations} == {1 + MAX_CLIENT_EVENTS_PER_ITERATION}
        assert sorted(name for names in iterations for name in names[1:]) == list(range(CLIENT_COUNT))
        assert sockets.loop.get_backlog_time() == math.inf


def test_descriptor_of_a_closed_client_can_become_a_peer(sockets):
    clients = [sockets.add_socket(index) for index in range(CLIENT_COUNT)]
    waiting = clients[min(set(range(CLIENT_COUNT)).difference(sockets.run_iteration()))]
    sockets.loop.remove_reader(waiting.fileno())
    # After `close`, the next socket would get any lower descriptor that an earlier test's object has freed.
    sockets.add_socket("peer", is_client=False, descriptor=waiting.detach())
    iterations = [sockets.run_iteration() for _ in range(20)]
    assert all(names.count("peer") == 1 and clients.index(waiting) not in names for names in iterations)


def run_clock_for_a_minute(loop, monkeypatch):
    """Return the seconds that the sites' clock has counted."""

    async def tick_clock():
        ticking = asyncio.create_task(clock.tick_continuously())
        for now in range(600):
            fake_time.monotonic = lambda now=now: now / 10
            await asyncio.sleep(0)
        ticking.cancel()
        await asyncio.wait([ticking])

    monkeypatch.setattr(running_clock, "time", fake_time := SimpleNamespace(monotonic=lambda: 0))
    monkeypatch.setattr(running_clock, "_TICK_INTERVAL", 0)
    clock = running_clock.RunningClock()
    loop.run_until_complete(tick_clock())
    return clock.get_time()


def test_time_in_the_backlog_is_no_silence_of_a_site(sockets, monkeypatch):
    monkeypatch.setattr(sockets.loop, "get_idle_time", lambda: math.inf)
    monkeypatch.setattr(sockets.loop, "get_backlog_time", lambda: 1)
    seconds = run_clock_for_a_minute(sockets.loop, monkeypatch)
    assert seconds == pytest.approx(1 + running_clock.MAX_STEP, abs=0.11)


def test_loop_that_is_never_idle_counts_a_sixth_of_the_time_as_silence(sockets, monkeypatch):
    """Its iterations are short, but a new connection's request can need a hundred of them."""
    assert run_clock_for_a_minute(sockets.loop, monkeypatch) == pytest.approx(10, abs=1)


def test_loop_is_idle_only_while_no_socket_is_ready(sockets):
    sockets.loop.run_until_complete(asyncio.sleep(1))
    idle_time = sockets.loop.get_idle_time()
    sockets.add_socket("client")
    sockets.loop.run_until_complete(asyncio.sleep(0.05))
    assert sockets.loop.get_idle_time() == idle_time > 0
