"""The processes of a compute pool: its scheduler, and the agent on each machine.

An agent runs tasks in a `WorkerPool`, as a replica does, and forwards the workers' calls to the replica.
"""

import asyncio
import logging
import os
import socket
import ssl
import time
from contextlib import suppress
from pathlib import Path

from distributed import Scheduler, Worker

from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.pool import WorkerPool
from fedcausal.coordinator.workers.remote import session
from fedcausal.coordinator.workers.remote.credential import PoolCredential
from fedcausal.coordinator.workers.remote.session import SessionStart, SessionTicket
from fedcausal.coordinator.workers.streams import BUFFER_BYTES, REPLICA_DECODER, FrameStream
from fedcausal.protocol.errors import FedcausalError, InputError, UnavailableError
from fedcausal.replication.segments import check_digest, verify_file

logger = logging.getLogger(__name__)

# Seconds for which a machine keeps a segment, or an idle worker with answers in its memory.
RETENTION = 900.0
_MAINTENANCE_INTERVAL = 1.0
_RECONNECT_DELAY = 1.0
_UNUSED_HTTP_ADDRESS = "127.0.0.1:0"


class SegmentCache:
    """Files named by their digests, as in a replica's directory. A worker checks each hash when it reads."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def get_path(self, digest: str) -> Path:
        check_digest(digest)
        return self._directory / digest

    def list_missing(self, digests: list[str]) -> list[str]:
        """Return those that are absent or corrupt, and renew the retention of the others."""
        missing = []
        for digest in dict.fromkeys(digests):
            if verify_file(path := self.get_path(digest)):
                os.utime(path)
            else:
                missing.append(digest)
        return missing

    def add_segment(self, digest: str, content: bytes) -> None:
        temporary_path = self._directory / os.urandom(8).hex()
        temporary_path.write_bytes(content)
        temporary_path.replace(self.get_path(digest))

    def delete_expired(self) -> None:
        for path in self._directory.iterdir():
            with suppress(FileNotFoundError):
                if abs(time.time() - path.stat().st_mtime) > RETENTION:
                    path.unlink()


class _Session:
    """One task of one replica."""

    def __init__(self, stream: FrameStream, cache: SegmentCache) -> None:
        self._stream, self._cache = stream, cache
        self._replies: asyncio.Queue[tuple[messages.Reply, bytes]] = asyncio.Queue(1)
        self._has_outcome = False

    async def serve_task(self, pool: WorkerPool) -> None:
        """The end of the connection cancels the task at once, which kills its worker."""
        task, _ = await self._stream.receive_frame(REPLICA_DECODER)
        async with asyncio.TaskGroup() as group:
            # It ends when the gateway has the outcome and closes the connection, or after the idle timeout.
            receiver = group.create_task(self._receive_replies())
            outcome: messages.Message
            try:
                outcome, result = messages.Success(), await pool.run_task(task, self._forward_call)
            except FedcausalError as error:
                outcome, result = messages.encode_failure(error), b""
            self._has_outcome = True
            # A call that failed can leave replies, which must not block the receiver.
            with suppress(asyncio.QueueEmpty):
                self._replies.get_nowait()
            sender = group.create_task(self._stream.send_frame(outcome, result))
            await receiver
            sender.cancel()

    async def _receive_replies(self) -> None:
        try:
            while True:
                reply = await self._stream.receive_frame(REPLICA_DECODER)
                if not self._has_outcome:
                    await self._replies.put(reply)
        except (EOFError, OSError):
            if not self._has_outcome:
                raise

    async def _call_replica(self, call: messages.Call, attachment: bytes = b"") -> list[str]:
        await self._stream.send_frame(call, attachment)
        reply, _ = await self._replies.get()
        if reply.is_aborted:
            raise UnavailableError("the replica aborted the task")
        return reply.values

    async def _forward_call(self, call: messages.Call, attachment: bytes) -> list[str]:
        if isinstance(call, messages.LocateSegments):
            if missing := await asyncio.to_thread(self._cache.list_missing, call.digests):
                await self._call_replica(messages.LocateSegments(missing))
                for digest in missing:
                    await asyncio.to_thread(self._cache.add_segment, digest, (await self._replies.get())[1])
            return [str(self._cache.get_path(digest)) for digest in call.digests]
        if isinstance(call, messages.CommitTests):
            await asyncio.to_thread(self._cache.add_segment, call.digest, attachment)
        return await self._call_replica(call, attachment)


class Agent:
    # Dask's tasks find it here. A process has one.
    current: "Agent"

    def __init__(
        self, credential: PoolCredential, cache_directory: Path, slot_count: int, thread_count: int
    ) -> None:
        self._credential, self._slot_count = credential, slot_count
        self._context = credential.create_tls_context(ssl.PROTOCOL_TLS_CLIENT)
        self._cache = SegmentCache(cache_directory)
        self._pool = WorkerPool(thread_count, niceness=5, max_idle_count=slot_count)
        self._address = ""
        self._last_task_time: float | None = None

    async def serve_pool(self, name: str) -> None:
        """Join the scheduler, and join it again whenever the connection ends."""
        Agent.current = self
        maintenance = asyncio.create_task(self._maintain_workers())
        try:
            while True:
                await self._join_scheduler(name)
                await asyncio.sleep(_RECONNECT_DELAY)
        finally:
            maintenance.cancel()
            self._pool.stop()

    async def _join_scheduler(self, name: str) -> None:
        worker = Worker(
            self._credential.scheduler_address,
            security=self._credential.create_dask_security(),
            name=name,
            protocol="tls",
            nthreads=self._slot_count,
            resources={session.RELEASE_PREFIX + session.identify_release(): 1},
            memory_limit=0,
            death_timeout=session.CONNECT_TIMEOUT,
            dashboard_address=_UNUSED_HTTP_ADDRESS,
        )
        try:
            await worker
            self._address = worker.address
            logger.info("joined the compute pool", extra={"release": session.identify_release()})
            await worker.finished()
        except (OSError, RuntimeError) as error:
            logger.warning("cannot join the scheduler", extra={"error": str(error.__cause__ or error)})
        finally:
            await worker.close()

    async def _maintain_workers(self) -> None:
        while True:
            if self._last_task_time and time.monotonic() - self._last_task_time > RETENTION:
                self._pool.stop_idle_workers()
                self._last_task_time = None
            # The next task reports a lack of processes, memory or disk.
            with suppress(OSError):
                self._pool.start_spare()
                await asyncio.to_thread(self._cache.delete_expired)
            await asyncio.sleep(_MAINTENANCE_INTERVAL)

    async def serve_session(self, ticket: SessionTicket) -> None:
        async with asyncio.timeout(session.CONNECT_TIMEOUT):
            streams = await asyncio.open_connection(
                ticket.host, ticket.port, ssl=self._context, limit=BUFFER_BYTES
            )
        stream = FrameStream(*streams, session.IDLE_TIMEOUT)
        try:
            await stream.send_frame(SessionStart(ticket.token, self._address))
            # The gateway closes a probe, and a repeated ticket, without a task.
            with suppress(EOFError):
                await _Session(stream, self._cache).serve_task(self._pool)
        finally:
            self._last_task_time = time.monotonic()
            stream.abort()


async def run_session(host: str, port: int, token: str) -> None:
    """The Dask task. It never raises, because a gateway does not unpickle exceptions."""
    try:
        await Agent.current.serve_session(SessionTicket(host, port, token))
    except Exception as error:
        logger.warning("session ended early", extra={"replica": f"{host}:{port}", "error": repr(error)})


def choose_machine_name() -> str:
    return f"{socket.gethostname()}-{os.getpid()}"


async def serve_scheduler(credential: PoolCredential, bind_host: str | None) -> None:
    host, port = bind_host or credential.settings.scheduler_host, credential.settings.scheduler_port
    scheduler = Scheduler(
        host=host,
        port=port,
        protocol="tls",
        security=credential.create_dask_security(),
        dashboard=False,
        dashboard_address=_UNUSED_HTTP_ADDRESS,
    )
    try:
        await scheduler
    except RuntimeError as error:
        raise InputError(f"cannot listen on {host} port {port}: {error.__cause__ or error}") from error
    try:
        await scheduler.finished()
    finally:
        await scheduler.close()
