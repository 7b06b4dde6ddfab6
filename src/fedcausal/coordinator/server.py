"""Runs one replica until it is stopped."""

import asyncio
import contextlib
import logging
import signal
import socket
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any

import httpx
import msgspec
import uvicorn
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from fedcausal.api.endpoints import GET_HEALTH
from fedcausal.coordinator.api_monitor import monitor_own_listener, monitor_peer_apis
from fedcausal.coordinator.audit.copying import copy_peer_trails, hand_over_trail
from fedcausal.coordinator.duties import repeat_duty
from fedcausal.coordinator.http.app import create_app
from fedcausal.coordinator.listener import accept_connections
from fedcausal.coordinator.node import Node
from fedcausal.coordinator.search_preparation import prepare_searches
from fedcausal.coordinator.web_listener import WebListener
from fedcausal.coordinator.workers.remote.credential import POOL_DIRECTORY_NAME
from fedcausal.protocol.errors import FedcausalError, InputError
from fedcausal.replication.certificates import REFRESH_SECONDS, CertificateFiles

logger = logging.getLogger(__name__)

# Longer than the idle timeout of clients, so that the server never closes a connection that is being reused.
_KEEP_ALIVE_TIMEOUT = 30
# Seconds for which a client may accept no byte of a response.
_SEND_TIMEOUT = 60
_MAX_HEADER_BYTES = 16 << 10
_BACKLOG = 2048
_WEB_URL_INTERVAL = 2.0
# In seconds, and below TimeoutStopSec of the systemd unit.
_STOP_TIMEOUT = 600.0


class _HttpProtocol(HttpToolsProtocol):
    """Closes a connection whose request headers stall or never end, which uvicorn would keep."""

    # Received since the parser last produced anything but a header or trailer.
    _header_byte_count = 0

    def __init__(self, node: Node, **arguments: Any) -> None:
        super().__init__(**arguments)
        self._node = node
        self._record_write_number()

    def on_response_complete(self) -> None:
        self._record_write_number()
        super().on_response_complete()

    def _record_write_number(self) -> None:
        """A client sends a request only after the TLS handshake, and after the previous response."""
        self.app_state = {**self.app_state, "preceding_write_number": self._node.get_write_number()}

    def data_received(self, data: bytes | memoryview) -> None:
        self._header_byte_count += len(data)
        super().data_received(data)
        if self._header_byte_count > _MAX_HEADER_BYTES and not self.transport.is_closing():
            self.send_400_response(f"the request headers exceed the limit of {_MAX_HEADER_BYTES} bytes")

    def on_headers_complete(self) -> None:
        self._header_byte_count = 0
        self._node.api_load.record_request(time.monotonic())
        super().on_headers_complete()

    def on_body(self, body: bytes) -> None:
        self._header_byte_count = 0
        super().on_body(body)

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self._node.api_load.record_connection(time.monotonic())
        self._close_if_stalled(object())

    def is_closed(self) -> bool:
        return self.transport.is_closing()

    def close_if_idle(self) -> bool:
        # A large response stays in the write buffer until a slow client has read it.
        if is_idle := not self._has_request() and not self.transport.get_write_buffer_size():
            self.transport.abort()
        return is_idle

    def _has_request(self) -> bool:
        return self.cycle is not None and not self.cycle.response_complete

    def _close_if_stalled(self, previous_cycle: object) -> None:
        if self not in self.connections or self.transport.is_closing():
            return
        if self.cycle is not previous_cycle or not self.close_if_idle():
            cycle = object() if self._has_request() else self.cycle
            self.loop.call_later(self.timeout_keep_alive, self._close_if_stalled, cycle)


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """`serve_replica` handles signals, so that the log and the workers stop too."""
        yield


async def serve_replica(
    directory: Path, thread_count: int, bind_host: str | None = None, web_listener: WebListener | None = None
) -> None:
    """Return after SIGINT or SIGTERM. Raise if the replica cannot start or its log fails.

    `Node.prepare_stop` and the handover of the audit trail come first. A second signal ends them.
    """

    async def wait_for_signal() -> None:
        await stop_requested.wait()
        stop_requested.clear()

    async def finish_duties() -> None:
        await node.prepare_stop()
        await hand_over_trail(node)

    async def prepare_stop() -> None:
        await wait_for_signal()
        steps = [asyncio.create_task(step) for step in (finish_duties(), wait_for_signal())]
        await asyncio.wait(steps, timeout=_STOP_TIMEOUT, return_when=asyncio.FIRST_COMPLETED)
        for step in steps:
            step.cancel()

    stop_requested = asyncio.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
    async with run_node(directory, thread_count, bind_host, web_listener) as node:
        tasks = [
            asyncio.create_task(step)
            for step in (
                prepare_stop(),
                node.store.log.wait_until_stopped(),
                repeat_duty(node.services.keep_spare_worker),
                repeat_duty(_keep_gateway, node, directory, bind_host),
                repeat_duty(prepare_searches, node),
                repeat_duty(node.services.preload_official_graph, node.has_own_host),
            )
        ]
        try:
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
        finally:
            for task in tasks:
                task.cancel()


@contextlib.asynccontextmanager
async def run_node(
    directory: Path, thread_count: int, bind_host: str | None = None, web_listener: WebListener | None = None
) -> AsyncIterator[Node]:
    """Run the replica's log and its HTTPS server, on a `ReplicaEventLoop`."""
    node = Node(directory, thread_count, bind_host, web_listener)
    config = uvicorn.Config(
        create_app(node),
        ssl_certfile=node.log_config.certificate_path,
        ssl_keyfile=node.log_config.key_path,
        ws="none",
        lifespan="off",
        log_config=None,
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_keep_alive=_KEEP_ALIVE_TIMEOUT,
    )
    config.load()
    logging.getLogger("uvicorn.error").addFilter(_should_log_record)
    assert config.ssl is not None
    node.certificates.add_context(config.ssl)
    server = _Server(config)
    await node.start()
    try:
        host, address = bind_host or node.settings.address.host, node.settings.address
        listeners = {_open_listener(host, address.api_port): config.ssl}
        if web_listener:
            listeners[_open_listener(host, web_listener.port)] = web_listener.context
        serving = asyncio.create_task(server.serve([]))

        def create_protocol() -> _HttpProtocol:
            node.api_load.record_connection(time.monotonic())
            return _HttpProtocol(node, config=config, server_state=server.server_state, app_state={})

        accepting = [
            asyncio.create_task(accept_connections(listener, create_protocol, context, len(listeners)))
            for listener, context in listeners.items()
        ]
        duties = [
            asyncio.create_task(duty)
            for duty in (
                repeat_duty(monitor_peer_apis, node),
                repeat_duty(monitor_own_listener, node, host, address.api_port),
                repeat_duty(_refresh_certificates, node.certificates),
                repeat_duty(node.rotate_bundle_key),
                repeat_duty(node.bundle_files.reclaim_space),
                repeat_duty(node.audit_trail.flush_periodically),
                repeat_duty(copy_peer_trails, node),
                repeat_duty(node.audit_trail.scrub_blocks),
            )
        ]
        if web_listener:
            duties.append(asyncio.create_task(repeat_duty(web_listener.refresh_certificate)))
            duties.append(asyncio.create_task(repeat_duty(_fetch_web_urls, node)))
        logger.info(
            "replica started",
            extra={"replica_id": node.settings.replica_id, "url": node.settings.address.url},
        )
        try:
            yield node
        finally:
            for background_task in (*duties, *accepting):
                background_task.cancel()
            await asyncio.wait(accepting)
            for listener in listeners:
                listener.close()
            # Clients repeat their requests on another replica, so nothing is gained by draining.
            server.should_exit = server.force_exit = True
            for connection in list(server.server_state.connections):
                connection.transport.abort()
            for task in server.server_state.tasks:
                task.cancel()
            await serving
    finally:
        await node.stop()


def _should_log_record(record: logging.LogRecord) -> bool:
    """uvicorn reports a request that a stop cancels as an exception of the application.

    An expected error reaches uvicorn only after the response has started. It then closes the connection, so
    the client sees an incomplete response and sends the request again.
    """
    error = record.exc_info[1] if record.exc_info else None
    if isinstance(error, FedcausalError):
        logger.info("response aborted", extra={"error": str(error)})
    return not isinstance(error, asyncio.CancelledError | FedcausalError)


async def _keep_gateway(node: Node, directory: Path, bind_host: str | None) -> None:
    host, pool_directory = node.settings.address.host, directory / POOL_DIRECTORY_NAME
    await node.services.compute_pool.keep_gateway(
        pool_directory, node.authority_pem, node.certificates.generation, bind_host or host, host
    )


async def _refresh_certificates(certificates: CertificateFiles) -> None:
    while True:
        await asyncio.sleep(REFRESH_SECONDS)
        certificates.refresh_contexts()


async def _fetch_web_urls(node: Node) -> None:
    """Learn where a page can continue if this replica fails."""

    async def fetch_web_url(peer_id: str, url: str) -> None:
        with contextlib.suppress(httpx.HTTPError, OSError, msgspec.DecodeError):
            response = await node.peer_client.get(url + GET_HEALTH.path, timeout=_WEB_URL_INTERVAL)
            node.web_urls[peer_id] = GET_HEALTH.decode_response(response).web_url

    urls = node.store.get_member_urls()
    urls.pop(node.settings.replica_id, None)
    await asyncio.gather(*(fetch_web_url(*item) for item in urls.items()))
    await asyncio.sleep(_WEB_URL_INTERVAL)


def _open_listener(host: str, port: int) -> socket.socket:
    try:
        listener = socket.create_server(
            (host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET, backlog=_BACKLOG
        )
    except OSError as error:
        is_privileged = isinstance(error, PermissionError) and port < 1024
        remedy = "; a port below 1024 needs CAP_NET_BIND_SERVICE" if is_privileged else ""
        raise InputError(f"cannot listen on {host} port {port}: {error}{remedy}") from error
    # Accepted sockets inherit this. Without it, a response's body waits 40 ms for a delayed acknowledgement.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # Only the kernel sees each acknowledgement, and so can tell a slow client from one that has stopped.
    if hasattr(socket, "TCP_USER_TIMEOUT"):
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _SEND_TIMEOUT * 1000)
    if hasattr(socket, "TCP_CONGESTION"):
        _yield_to_packet_loss(listener)
    return listener


def _yield_to_packet_loss(listener: socket.socket) -> None:
    """BBR ignores loss, so downloads would make a full link drop heartbeats. Any user may select Reno."""
    if listener.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr"):
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
