"""Routes this process's connections to replicas through relays that delay them and cap their rate."""

import asyncio
import contextlib
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Mapping
from functools import partial
from typing import Any

from checker.injection import ImpairmentMonitor

Endpoint = tuple[str, int]

# A small window and an Ethernet segment size keep loopback buffers from absorbing whole transfers.
_RECEIVE_BUFFER_BYTES = 32 << 10
_SEGMENT_BYTES = 1460
_MAX_QUEUED_CHUNK_COUNT = 256
_PARTITION_POLL_INTERVAL = 0.05


def install_link_relays(monitor: ImpairmentMonitor, replica_ids: Mapping[Endpoint, str]) -> None:
    """A connection has the impairments of both ends. Each process caps its own connections, together."""
    listeners = {endpoint: _create_listener() for endpoint in replica_ids}
    relay = _Relay(monitor, replica_ids)
    thread = threading.Thread(target=lambda: asyncio.run(relay.serve_listeners(listeners)), daemon=True)
    connect_socket = socket.socket.connect

    def connect_to_relay(self: socket.socket, address: Any) -> None:
        if address in listeners and threading.current_thread() is not thread:
            address = listeners[address].getsockname()
        connect_socket(self, address)

    socket.socket.connect = connect_to_relay  # type: ignore[method-assign, assignment]
    thread.start()


def _create_listener() -> socket.socket:
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, _SEGMENT_BYTES)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return listener


class _Relay:
    def __init__(self, monitor: ImpairmentMonitor, replica_ids: Mapping[Endpoint, str]) -> None:
        self._monitor, self._replica_ids = monitor, replica_ids
        # By impaired node and direction: the monotonic time at which its link is next free.
        self._free_times: dict[tuple[str, bool], float] = defaultdict(float)
        self._tasks: set[asyncio.Task[None]] = set()

    async def serve_listeners(self, listeners: Mapping[Endpoint, socket.socket]) -> None:
        servers = [
            await asyncio.start_server(
                partial(self._accept_connection, endpoint), sock=listener, limit=_RECEIVE_BUFFER_BYTES
            )
            for endpoint, listener in listeners.items()
        ]
        await asyncio.gather(*(server.serve_forever() for server in servers))

    def _accept_connection(
        self, endpoint: Endpoint, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        task = asyncio.create_task(self._relay_connection(endpoint, reader, writer))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _relay_connection(
        self, endpoint: Endpoint, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        names = self._monitor.name, self._replica_ids[endpoint]
        with contextlib.closing(writer), contextlib.suppress(OSError):
            remote_reader, remote_writer = await asyncio.open_connection(*endpoint)
            with contextlib.closing(remote_writer):
                await asyncio.gather(
                    self._copy_stream(reader, remote_writer, names, True),
                    self._copy_stream(remote_reader, writer, names, False),
                )

    async def _copy_stream(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        names: tuple[str, str],
        is_outbound: bool,
    ) -> None:
        # Each chunk with the monotonic time of its arrival. An empty chunk ends the stream.
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(_MAX_QUEUED_CHUNK_COUNT)
        get_impairment = self._monitor.get_impairment
        is_between_replicas = names[0] in self._replica_ids.values()

        def is_blocked() -> bool:
            if is_between_replicas:
                return any(get_impairment(name).is_partitioned for name in names)
            return get_impairment(names[0]).is_partitioned or get_impairment(names[1]).is_cut_off_from_sites

        async def read_chunks() -> None:
            with contextlib.suppress(OSError):
                while True:
                    is_capped = any(get_impairment(name).link_bytes_per_second for name in names)
                    if not (chunk := await reader.read(_SEGMENT_BYTES if is_capped else 1 << 16)):
                        break
                    for name in names:
                        if rate := get_impairment(name).link_bytes_per_second:
                            start = max(time.monotonic(), self._free_times[name, is_outbound])
                            self._free_times[name, is_outbound] = end = start + len(chunk) / rate
                            await asyncio.sleep(end - time.monotonic())
                    delay = sum(get_impairment(name).link_delay for name in names)
                    await chunks.put((time.monotonic() + delay, chunk))
            await chunks.put((0.0, b""))

        reading = asyncio.create_task(read_chunks())
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while (item := await chunks.get())[1]:
                if (delay := item[0] - time.monotonic()) > 0:
                    await asyncio.sleep(delay)
                while is_blocked():
                    await asyncio.sleep(_PARTITION_POLL_INTERVAL)
                writer.write(item[1])
                await writer.drain()
        reading.cancel()
