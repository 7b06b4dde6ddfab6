"""A proxy on each direction between two replicas, with a rate limit and a delay."""

import asyncio
import contextlib
import itertools
import socket
import time
from dataclasses import replace

from fedcausal.replication.transport import parse_address
from testbed.replication.cluster import Cluster

_READ_BYTES = 8192


class Link:
    def __init__(self, target_address):
        self.bytes_per_second = None
        self.delay = 0.0
        self._target_address = target_address
        self._available_time = 0.0
        self._tasks = set()

    async def start(self):
        self._server = await asyncio.start_server(self._accept_connection, "127.0.0.1", 0, limit=_READ_BYTES)
        self._server.sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        self.address = f"127.0.0.1:{self._server.sockets[0].getsockname()[1]}"

    async def aclose(self):
        self._server.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _accept_connection(self, reader, writer):
        self._tasks.add(asyncio.create_task(self._serve_connection(reader, writer)))

    async def _serve_connection(self, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            target_reader, target_writer = await asyncio.open_connection(*parse_address(self._target_address))
            with contextlib.closing(target_writer):
                await asyncio.gather(
                    self._forward(reader, target_writer), self._forward(target_reader, writer)
                )

    async def _forward(self, reader, writer):
        queue = asyncio.Queue()

        async def write_delayed():
            while item := await queue.get():
                await asyncio.sleep(item[0] - time.monotonic())
                if not writer.is_closing():
                    writer.write(item[1])
            writer.close()

        self._tasks.add(asyncio.create_task(write_delayed()))
        with contextlib.suppress(OSError):
            while content := await reader.read(_READ_BYTES):
                if rate := self.bytes_per_second:
                    self._available_time = max(time.monotonic(), self._available_time) + len(content) / rate
                    await asyncio.sleep(self._available_time - time.monotonic())
                queue.put_nowait((time.monotonic() + self.delay, content))
        queue.put_nowait(None)


@contextlib.asynccontextmanager
async def run_linked_cluster(directory, member_ids="abc", schedule=None):
    """Yield the cluster, and the links by (sender, recipient)."""
    async with contextlib.AsyncExitStack() as stack:
        cluster = await stack.enter_async_context(
            contextlib.aclosing(Cluster(directory, member_ids, schedule))
        )
        links = {pair: Link(cluster.members[pair[1]]) for pair in itertools.permutations(member_ids, 2)}
        for link in links.values():
            await link.start()
            stack.push_async_callback(link.aclose)
        create_direct_config = cluster.create_config

        def create_config(replica_id):
            config = create_direct_config(replica_id)
            proxied = {pair[1]: link.address for pair, link in links.items() if pair[0] == replica_id}
            return replace(config, addresses={**config.addresses, **proxied})

        cluster.create_config = create_config
        cluster.initialize_members()
        await cluster.start_replicas(member_ids)
        await cluster.wait_until_healthy()
        yield cluster, links
