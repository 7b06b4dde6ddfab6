"""Runs one replica until it is stopped."""

import asyncio
import contextlib
import logging
import signal
import socket
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import uvicorn

from fedcausal.coordinator.http.app import create_app
from fedcausal.coordinator.node import Node
from fedcausal.protocol.errors import InputError

logger = logging.getLogger(__name__)

# Longer than the idle timeout of clients, so that the server never closes a connection that is being reused.
_KEEP_ALIVE_TIMEOUT = 30
_SPARE_CHECK_INTERVAL = 1.0


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """`serve_replica` handles signals, so that the log and the workers stop too."""
        yield


async def serve_replica(directory: Path, thread_count: int, bind_host: str | None = None) -> None:
    """Return after SIGINT or SIGTERM. Raise if the replica cannot start or its log fails."""
    stop_requested = asyncio.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
    async with run_node(directory, thread_count, bind_host) as node:
        tasks = [
            asyncio.create_task(step)
            for step in (stop_requested.wait(), node.store.log.wait_until_stopped(), _keep_spare_worker(node))
        ]
        try:
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
        finally:
            for task in tasks:
                task.cancel()


@contextlib.asynccontextmanager
async def run_node(directory: Path, thread_count: int, bind_host: str | None = None) -> AsyncIterator[Node]:
    """Run the replica's log and its HTTPS server."""
    node = Node(directory, thread_count, bind_host)
    config = uvicorn.Config(
        create_app(node),
        ssl_certfile=node.log_config.certificate_path,
        ssl_keyfile=node.log_config.key_path,
        # Unlike httptools, h11 limits the size of request headers.
        http="h11",
        ws="none",
        lifespan="off",
        log_config=None,
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_keep_alive=_KEEP_ALIVE_TIMEOUT,
    )
    server = _Server(config)
    await node.start()
    try:
        listener = _open_listener(bind_host or node.settings.address.host, node.settings.address.api_port)
        serving = asyncio.create_task(server.serve([listener]))
        logger.info(
            "replica started",
            extra={"replica_id": node.settings.replica_id, "url": node.settings.address.url},
        )
        try:
            yield node
        finally:
            # Clients repeat their requests on another replica, so nothing is gained by draining.
            server.should_exit = server.force_exit = True
            for connection in list(server.server_state.connections):
                connection.transport.abort()
            for task in server.server_state.tasks:
                task.cancel()
            await serving
    finally:
        await node.stop()


def _open_listener(host: str, port: int) -> socket.socket:
    try:
        listener = socket.create_server(
            (host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET
        )
    except OSError as error:
        raise InputError(f"cannot listen on {host} port {port}: {error}") from error
    # Accepted sockets inherit this. Without it, a response's body waits 40 ms for a delayed acknowledgement.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return listener


async def _keep_spare_worker(node: Node) -> None:
    """Followers keep one too, so that a search continues at once after a failover."""
    while True:
        node.services.compute_pool.start_spare()
        await asyncio.sleep(_SPARE_CHECK_INTERVAL)
