"""One-way message streams between replicas, over mutual TLS.

Each replica dials one connection per channel to each peer, so that segment data never delays a heartbeat.
"""

import asyncio
import contextlib
import logging
import socket
import ssl
import time
from collections import Counter
from collections.abc import Mapping
from typing import Protocol

from fedcausal.protocol.errors import InputError
from fedcausal.replication import frames
from fedcausal.replication.certificates import CertificateFiles
from fedcausal.replication.frames import (
    Channel,
    ChosenPrefix,
    FrameError,
    Hello,
    HelloReply,
    Message,
    Receipt,
)
from fedcausal.replication.interface import ReplicaConfig
from fedcausal.transport.credentials import REPLICA_DNS_NAME

_HANDSHAKE_TIMEOUT_SECONDS = 5.0
_CONNECT_TIMEOUT_SECONDS = 1.5
# Allows for one name server that does not answer.
_RESOLVE_TIMEOUT_SECONDS = 5.0
_RECONNECT_SECONDS = 0.1
_MAX_RECONNECT_SECONDS = 1.0
_UNACKNOWLEDGED_TIMEOUT_SECONDS = 5
_MAX_BUFFERED_BYTES = 32 << 20
_STREAM_BUFFER_BYTES = 1 << 20
_CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError, FrameError)

DIVERGENCE_REFUSAL = (
    "the two logs have diverged, as after a rollback; start the replica whose writes you discard with an "
    "empty data directory"
)

_logger = logging.getLogger(__name__)


class PeerHandler(Protocol):
    def is_refused(self, peer_id: str) -> bool: ...

    def get_incarnation_id(self) -> int | None: ...

    def list_receipts(self, peer_id: str) -> tuple[Receipt, ...] | None: ...

    def check_receipts(self, peer_id: str, receipts: tuple[Receipt, ...] | None) -> None:
        """Called in each handshake, before the connection carries any message."""

    def get_chosen_prefix(self) -> ChosenPrefix | None: ...

    def has_diverged_from(self, prefix: ChosenPrefix | None) -> bool:
        """Only the replica with the longer log can tell, so both sides of each handshake ask."""

    async def receive_message(self, peer_id: str, message: Message) -> None: ...

    def handle_disconnect(self, peer_id: str) -> None:
        """Messages to or from the peer may have been lost."""


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise InputError(f"replica address {address!r} is not host:port")
    return host.strip("[]"), int(port)


def _get_peer_id(writer: asyncio.StreamWriter) -> str:
    certificate = writer.get_extra_info("peercert") or {}
    names = [value for part in certificate.get("subject", ()) for key, value in part if key == "commonName"]
    if len(names) != 1 or ("DNS", REPLICA_DNS_NAME) not in certificate.get("subjectAltName", ()):
        raise FrameError("the peer's certificate is not a replica certificate")
    return str(names[0])


def _limit_retransmission(writer: asyncio.StreamWriter) -> None:
    """Redial after a partition, instead of waiting for TCP's exponential backoff."""
    connection = writer.get_extra_info("socket")
    if connection is not None and hasattr(socket, "TCP_USER_TIMEOUT"):
        connection.setsockopt(
            socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_TIMEOUT_SECONDS * 1000
        )
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)


class Transport:
    def __init__(
        self, config: ReplicaConfig, handler: PeerHandler, channels: tuple[Channel, ...] = ("control", "bulk")
    ) -> None:
        self.refusals: dict[str, HelloReply] = {}
        """The peers that refused the latest connection attempt."""
        self.removed_dial_times: dict[str, float] = {}
        """When each removed replica last tried to connect, by the monotonic clock."""
        self.received_byte_counts: Counter[str] = Counter()
        """By peer, on the bulk channel."""
        self.bulk_sent_counts: Counter[str] = Counter()
        self.bulk_received_counts: Counter[str] = Counter()
        """Both are by peer, and in bytes since the bulk connection was opened."""
        self.incarnation_ids: dict[tuple[str, Channel], int | None] = {}
        """By peer and channel: the incarnation that opened the latest inbound connection."""
        self._config = config
        self._handler = handler
        self._channels = channels
        self._is_stopped = False
        self.certificates = CertificateFiles(config)
        self._server_context = self.certificates.create_peer_context(ssl.PROTOCOL_TLS_SERVER)
        self._client_context = self.certificates.create_peer_context(ssl.PROTOCOL_TLS_CLIENT)
        self._origin = ""
        self._server: asyncio.Server | None = None
        self._logged_addresses: Mapping[str, str] = {}
        self._announced_addresses: dict[str, str] = {}
        self._dialers: dict[tuple[str, Channel], asyncio.Task[None]] = {}
        self._outbound: dict[tuple[str, Channel], asyncio.StreamWriter] = {}
        self._inbound: dict[tuple[str, Channel], asyncio.StreamWriter] = {}
        self._receivers: set[asyncio.Task[None]] = set()
        self._redial_events: dict[tuple[str, Channel], asyncio.Event] = {}

    async def listen(self) -> None:
        host, port = parse_address(self._config.bind_address)
        try:
            self._server = await asyncio.start_server(
                self._accept_connection,
                host,
                port,
                ssl=self._server_context,
                ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_SECONDS,
                limit=_STREAM_BUFFER_BYTES,
            )
        except OSError as error:
            raise InputError(f"cannot listen on bind_address {self._config.bind_address}: {error}") from error

    async def stop(self) -> None:
        self._is_stopped = True
        if self._server is not None:
            self._server.close()
        tasks = [*self._dialers.values(), *self._receivers]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def set_origin(self, origin: str) -> None:
        """Repeat every handshake when an empty log receives its first snapshot."""
        if origin and origin != self._origin:
            self._origin = origin
            for writer in (*self._outbound.values(), *self._inbound.values()):
                writer.transport.abort()

    def update_peers(self, logged_addresses: Mapping[str, str]) -> None:
        """Stay connected to these replicas and to those that dialled in, unless they are refused."""
        self.certificates.refresh_contexts()
        self._logged_addresses = logged_addresses
        peer_ids = {*logged_addresses, *self._announced_addresses} - {self._config.replica_id}
        peer_ids = {peer_id for peer_id in peer_ids if not self._handler.is_refused(peer_id)}
        for key in [key for key in self._dialers if key[0] not in peer_ids]:
            self._dialers.pop(key).cancel()
            self.refusals.pop(key[0], None)
        for key, writer in list(self._inbound.items()):
            if self._handler.is_refused(key[0]):
                writer.transport.abort()
        for key in [(peer_id, channel) for peer_id in peer_ids for channel in self._channels]:
            if key not in self._dialers and not self._is_stopped:
                self._redial_events[key] = asyncio.Event()
                self._dialers[key] = asyncio.create_task(self._keep_connected(*key))

    def list_connected_peers(self) -> list[str]:
        """Return the peers to which a request can be sent and from which segment data can arrive."""
        peer_ids = [peer_id for peer_id, channel in self._outbound if channel == "control"]
        return [peer_id for peer_id in peer_ids if (peer_id, "bulk") in self._inbound]

    def is_idle(self, peer_id: str, channel: Channel) -> bool:
        writer = self._outbound.get((peer_id, channel))
        return writer is not None and not writer.is_closing() and not writer.transport.get_write_buffer_size()

    def send(self, peer_id: str, message: Message, channel: Channel = "control") -> None:
        """Queue a message. It is dropped if the peer is disconnected or does not read."""
        writer = self._outbound.get((peer_id, channel))
        if writer is None or writer.is_closing():
            return
        if writer.transport.get_write_buffer_size() > _MAX_BUFFERED_BYTES:
            writer.transport.abort()
        else:
            self._write_frame(peer_id, channel, message)

    def _write_frame(self, peer_id: str, channel: Channel, message: Message) -> None:
        self._outbound[peer_id, channel].write(frame := frames.encode_frame(message))
        if channel == "bulk":
            self.bulk_sent_counts[peer_id] += len(frame) - frames.LENGTH_BYTES

    async def send_bulk(self, peer_id: str, message: Message) -> None:
        """Send with flow control. Raises `OSError` if the peer is disconnected."""
        writer = self._outbound.get((peer_id, "bulk"))
        if writer is None or writer.is_closing():
            raise ConnectionError(f"replica {peer_id!r} is not connected")
        self._write_frame(peer_id, "bulk", message)
        await writer.drain()

    def _get_address(self, replica_id: str) -> str:
        addresses = {**self._announced_addresses, **self._logged_addresses, **self._config.addresses}
        return addresses.get(replica_id, self._config.bind_address)

    async def _keep_connected(self, peer_id: str, channel: Channel) -> None:
        delay, redial_event = _RECONNECT_SECONDS, self._redial_events[peer_id, channel]
        while True:
            redial_event.clear()
            try:
                await self._run_outbound(peer_id, channel)
                delay = _RECONNECT_SECONDS
            except (*_CONNECTION_ERRORS, InputError) as error:
                is_misconfigured = isinstance(error, FrameError | InputError | ssl.SSLCertVerificationError)
                is_reported = is_misconfigured and channel == "control" and delay < _MAX_RECONNECT_SECONDS
                level = logging.WARNING if is_reported else logging.DEBUG
                _logger.log(level, "cannot connect to replica %r: %r", peer_id, error)
                delay = min(2 * delay, _MAX_RECONNECT_SECONDS)
            await asyncio.sleep(_RECONNECT_SECONDS / 5)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay):
                    await redial_event.wait()

    async def _run_outbound(self, peer_id: str, channel: Channel) -> None:
        config = self._config
        host, port = parse_address(self._get_address(peer_id))
        is_host_name = ":" not in host and not host.replace(".", "").isdecimal()
        async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS + is_host_name * _RESOLVE_TIMEOUT_SECONDS):
            reader, writer = await asyncio.open_connection(host, port)
        try:
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT_SECONDS):
                await writer.start_tls(self._client_context, server_hostname=REPLICA_DNS_NAME)
                if (actual_id := _get_peer_id(writer)) != peer_id:
                    raise FrameError(f"its address presents the certificate of replica {actual_id!r}")
                address, origin = self._get_address(config.replica_id), self._origin
                receipts, own_id = self._handler.list_receipts(peer_id), self._handler.get_incarnation_id()
                hello = Hello(
                    frames.PROTOCOL_VERSION,
                    config.cluster_id,
                    origin,
                    channel,
                    address,
                    receipts,
                    own_id,
                    self._handler.get_chosen_prefix(),
                )
                writer.write(frames.encode_frame(hello))
                reply = await frames.read_frame(reader, frames.MAX_HANDSHAKE_BYTES)
            if not isinstance(reply, HelloReply):
                raise FrameError(f"expected HelloReply, received {type(reply).__name__}")
            if self._handler.has_diverged_from(reply.prefix):
                reply = HelloReply(DIVERGENCE_REFUSAL)
            if reply.refusal is not None:
                self.refusals[peer_id] = reply
                raise FrameError(reply.refusal)
            self.refusals.pop(peer_id, None)
            self._handler.check_receipts(peer_id, reply.receipts)
            if origin != self._origin:
                return
            _limit_retransmission(writer)
            self._outbound[peer_id, channel] = writer
            if channel == "bulk":
                self.bulk_sent_counts[peer_id] = 0
            with contextlib.suppress(OSError):
                await reader.read(1)
        finally:
            writer.transport.abort()
            if self._outbound.pop((peer_id, channel), None) is not None:
                self._handler.handle_disconnect(peer_id)

    def _accept_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        task = asyncio.create_task(self._run_inbound(reader, writer))
        self._receivers.add(task)
        task.add_done_callback(self._receivers.discard)
        task.add_done_callback(lambda _: writer.transport.abort())
        if self._is_stopped:
            task.cancel()

    def _check_hello(self, peer_id: str, hello: Hello) -> HelloReply:
        config = self._config
        if hello.protocol_version != frames.PROTOCOL_VERSION:
            return HelloReply(f"protocol version {hello.protocol_version} is not {frames.PROTOCOL_VERSION}")
        if hello.cluster_id != config.cluster_id:
            return HelloReply(f"cluster id {hello.cluster_id[:80]!r} is not {config.cluster_id!r}")
        if hello.origin and self._origin and hello.origin != self._origin:
            return HelloReply(
                "the two replicas were initialized or restored from different states; "
                "to make one join the other's cluster, start it with an empty data directory"
            )
        if peer_id == config.replica_id:
            return HelloReply(f"both replicas have the id {peer_id!r}")
        if self._handler.is_refused(peer_id):
            self.removed_dial_times[peer_id] = time.monotonic()
            return HelloReply(f"replica {peer_id!r} was removed from the cluster", is_removed=True)
        self._handler.check_receipts(peer_id, hello.receipts)
        if self._handler.has_diverged_from(hello.prefix):
            return HelloReply(DIVERGENCE_REFUSAL)
        # A peer that sends no prefix compares none.
        prefix = self._handler.get_chosen_prefix() if hello.prefix else None
        return HelloReply(None, receipts=self._handler.list_receipts(peer_id), prefix=prefix)

    async def _run_inbound(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            peer_id = _get_peer_id(writer)
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT_SECONDS):
                hello = await frames.read_frame(reader, frames.MAX_HANDSHAKE_BYTES)
                if not isinstance(hello, Hello):
                    raise FrameError(f"expected Hello, received {type(hello).__name__}")
                reply = self._check_hello(peer_id, hello)
                writer.write(frames.encode_frame(reply))
                if reply.refusal is not None:
                    await reader.read(1)
                    return
            _limit_retransmission(writer)
            self._register_inbound(peer_id, hello, writer)

            def count_bytes(byte_count: int) -> None:
                if hello.channel == "bulk" and not writer.is_closing():
                    self.received_byte_counts[peer_id] += byte_count
                    self.bulk_received_counts[peer_id] += byte_count

            try:
                while True:
                    message = await frames.read_frame(reader, count_bytes=count_bytes)
                    if writer.is_closing():
                        return
                    await self._handler.receive_message(peer_id, message)
            finally:
                if self._inbound.get((peer_id, hello.channel)) is writer:
                    del self._inbound[peer_id, hello.channel]
                    self._handler.handle_disconnect(peer_id)
        except _CONNECTION_ERRORS as error:
            level = logging.WARNING if isinstance(error, FrameError) else logging.DEBUG
            _logger.log(level, "closed the connection from %s: %r", writer.get_extra_info("peername"), error)

    def _register_inbound(self, peer_id: str, hello: Hello, writer: asyncio.StreamWriter) -> None:
        key = (peer_id, hello.channel)
        if key in self._inbound:
            self._inbound[key].transport.abort()
            self._handler.handle_disconnect(peer_id)
        self._inbound[key], self.incarnation_ids[key] = writer, hello.incarnation_id
        if hello.channel == "bulk":
            self.bulk_received_counts[peer_id] = 0
        self._announced_addresses[peer_id] = hello.address
        self.update_peers(self._logged_addresses)
        if key in self._redial_events:
            self._redial_events[key].set()
