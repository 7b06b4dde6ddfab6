"""Accepts the API's connections, and keeps idle ones from using up the process's file descriptors."""

import asyncio
import itertools
import logging
import resource
import select
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol

from fedcausal.coordinator.event_loop import get_replica_loop

logger = logging.getLogger(__name__)

_HANDSHAKE_TIMEOUT = 30.0
_ACCEPT_RETRY_DELAY = 1.0
# Of the event loop. Under load one takes 20 ms, and a failed replica's clients all connect at once.
_MAX_ACCEPTS_PER_ITERATION = 8
# Each connection has a TLS buffer of 256 kB.
_MAX_CONNECTION_COUNT = 4096


class ClosableProtocol(Protocol):
    def is_closed(self) -> bool: ...

    def close_if_idle(self) -> bool:
        """Return whether the connection was closed."""


def raise_descriptor_limit() -> None:
    """Each site keeps two connections, and many systems start a process with a soft limit of 1,024."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = 2 * _MAX_CONNECTION_COUNT if hard_limit < 0 else min(2 * _MAX_CONNECTION_COUNT, hard_limit)
    if 0 <= soft_limit < limit:
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))


def compute_connection_limit() -> int:
    """The other half of the descriptors is for the log, the peers and the workers."""
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return (
        _MAX_CONNECTION_COUNT if descriptor_limit < 0 else min(descriptor_limit // 2, _MAX_CONNECTION_COUNT)
    )


def _is_abandoned(connection: socket.socket) -> bool:
    """Return whether the client gave up while it waited in the listen backlog.

    Its handshake would delay the waiting clients until they give up too. Only Linux has POLLRDHUP.
    """
    poller = select.poll()
    poller.register(connection, getattr(select, "POLLRDHUP", 0))
    return bool(poller.poll(0))


async def _wait_until_readable(listener: socket.socket) -> None:
    """`loop.sock_accept` logs an error and leaks a connection that arrives while it is cancelled."""
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(listener, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(listener)


async def accept_connections(
    listener: socket.socket,
    create_protocol: Callable[[], ClosableProtocol],
    context: ssl.SSLContext,
    listener_count: int = 1,
) -> None:
    """At the limit, drop the oldest handshake or idle connection, whichever kind is more numerous.

    The process's `listener_count` listeners share the limit equally.
    """
    loop = get_replica_loop()
    handshakes: dict[asyncio.Task[None], None] = {}
    protocols: list[ClosableProtocol] = []
    pruned_count = 0

    async def start_connection(connection: socket.socket) -> None:
        protocol = create_protocol()
        loop.add_client_socket(connection)
        with suppress(OSError):
            await loop.connect_accepted_socket(
                lambda: protocol,  # type: ignore[type-var]
                connection,
                ssl=context,
                ssl_handshake_timeout=_HANDSHAKE_TIMEOUT,
            )
            protocols.append(protocol)

    def release_connection() -> bool:
        if len(handshakes) < len(protocols) and any(protocol.close_if_idle() for protocol in protocols):
            return True
        if not handshakes:
            return False
        del handshakes[oldest := next(iter(handshakes))]
        oldest.cancel()
        return True

    listener.setblocking(False)
    try:
        for attempt_number in itertools.count(1):
            try:
                connection, _ = listener.accept()
            except BlockingIOError:
                await _wait_until_readable(listener)
                continue
            except ConnectionError:
                continue
            except OSError as error:
                logger.warning("cannot accept a connection", extra={"error": str(error)})
                release_connection()
                await asyncio.sleep(_ACCEPT_RETRY_DELAY)
                continue
            connection_limit = compute_connection_limit() // listener_count
            # A scan of 1,000 connections takes as long as a handshake.
            if len(protocols) >= min(pruned_count * 9 // 8, connection_limit - len(handshakes)):
                protocols[:] = [protocol for protocol in protocols if not protocol.is_closed()]
                pruned_count = len(protocols)
            is_full = len(handshakes) + len(protocols) >= connection_limit
            if _is_abandoned(connection) or (is_full and not release_connection()):
                connection.close()
            else:
                handshake = asyncio.create_task(start_connection(connection))
                handshakes[handshake] = None
                handshake.add_done_callback(lambda task: handshakes.pop(task, None))
            # Other tasks must run while connections keep arriving.
            if not attempt_number % _MAX_ACCEPTS_PER_ITERATION:
                await asyncio.sleep(0)
    finally:
        for handshake in handshakes:
            handshake.cancel()
