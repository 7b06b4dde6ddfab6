"""A replica's child process that connects it to a compute pool.

Usage: python -m ... POOL_DIRECTORY SOCKET_PATH BIND_HOST ADVERTISED_HOST

To the replica, each connection to SOCKET_PATH is a worker for one task. Dask and the encryption of segments
thus stay off the event loop that runs consensus. Any failure of the scheduler ends this process.
"""

import asyncio
import os
import secrets
import signal
import ssl
import sys
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import distributed
import msgspec

from fedcausal.coordinator.workers import liveness, messages
from fedcausal.coordinator.workers.main import exit_with_parent
from fedcausal.coordinator.workers.remote import session
from fedcausal.coordinator.workers.remote.credential import PoolCredential, read_pool_credential
from fedcausal.coordinator.workers.remote.machine import run_session
from fedcausal.coordinator.workers.remote.session import PoolStatus, SessionStart
from fedcausal.coordinator.workers.streams import BUFFER_BYTES, REPLICA_DECODER, WORKER_DECODER, FrameStream
from fedcausal.protocol.encoding import compute_digest

_POLL_INTERVAL = 0.25
_SCHEDULER_TIMEOUT = 5.0
# Seconds without tasks after a machine's failure. Each consecutive one doubles it.
_MIN_BACKOFF, _MAX_BACKOFF = 10.0, 3600.0
_START_DECODER = msgspec.msgpack.Decoder(SessionStart)


class _SessionError(Exception):
    pass


@dataclass
class _Machine:
    name: str
    slot_count: int
    # Empty while the machine is usable, or has yet to answer its first probe.
    fault: str = ""
    is_usable: bool = False
    failure_count: int = 0
    probe_time: float = 0.0
    probe: asyncio.Task[None] | None = None
    streams: set[FrameStream] = field(default_factory=set)

    def record_failure(self, fault: str) -> None:
        self.fault, self.is_usable = fault, False
        self.probe_time = time.monotonic() + min(_MIN_BACKOFF * 2**self.failure_count, _MAX_BACKOFF)
        self.failure_count = min(self.failure_count + 1, 16)


class Gateway:
    def __init__(self, client: distributed.Client, advertised_host: str) -> None:
        self._client, self._host, self._port = client, advertised_host, 0
        # By Dask address.
        self._machines: dict[str, _Machine] = {}
        # By the token of a ticket that no machine has presented yet.
        self._arrivals: dict[str, asyncio.Future[tuple[str, FrameStream]]] = {}

    async def serve_replica(self, credential: PoolCredential, socket_path: str, bind_host: str) -> None:
        context = credential.create_tls_context(ssl.PROTOCOL_TLS_SERVER)
        server = await asyncio.start_server(
            self._accept_machine, bind_host, credential.settings.replica_port, ssl=context, limit=BUFFER_BYTES
        )
        self._port = server.sockets[0].getsockname()[1]
        await asyncio.start_unix_server(self._accept_task, socket_path, limit=BUFFER_BYTES)
        while self._client.status == "running":
            async with asyncio.timeout(_SCHEDULER_TIMEOUT):
                self._update_machines((await self._client.scheduler.identity(n_workers=-1))["workers"])
            _print_status(self._build_status())
            await asyncio.sleep(_POLL_INTERVAL)
        raise ConnectionError("the connection to the scheduler ended")

    def _build_status(self) -> PoolStatus:
        machines = self._machines.values()
        return PoolStatus(
            {machine.name: machine.slot_count for machine in machines if machine.is_usable},
            tuple(f"compute machine {machine.name} {machine.fault}" for machine in machines if machine.fault),
        )

    def _update_machines(self, workers: dict[str, dict[str, Any]]) -> None:
        for address in self._machines.keys() - workers.keys():
            for stream in self._machines.pop(address).streams:
                stream.abort()
        release = session.identify_release()
        for address, worker in workers.items():
            machine = self._machines.setdefault(address, _Machine(str(worker["name"]), worker["nthreads"]))
            if session.RELEASE_PREFIX + release not in worker["resources"]:
                announced = ", ".join(worker["resources"]) or "no release"
                machine.fault = f"is refused: it has {announced}, and this replica has {release}"
            elif not machine.is_usable and not machine.probe and time.monotonic() > machine.probe_time:
                machine.probe = asyncio.create_task(self._probe_machine(address, machine))

    async def _probe_machine(self, address: str, machine: _Machine) -> None:
        """A machine that reaches the scheduler but not this replica must get no task."""
        try:
            _, stream, _ = await self._open_session([address], priority=2)
            stream.close()
            machine.fault, machine.is_usable = "", True
        except _SessionError as error:
            machine.record_failure(f"is unused: {error}")
        finally:
            machine.probe = None

    async def _open_session(
        self, addresses: list[str], priority: int
    ) -> tuple[_Machine, FrameStream, distributed.Future]:
        """Wait until the scheduler has a free slot on one of the machines, and that machine connects."""
        token = secrets.token_hex(16)
        arrival = self._arrivals[token] = asyncio.get_running_loop().create_future()
        try:
            if not addresses:
                raise _SessionError("no compute machine is usable")
            key, arguments = f"session-{secrets.token_hex(16)}", (self._host, self._port, token)
            future = self._client.submit(
                run_session, *arguments, key=key, workers=addresses, priority=priority
            )
            while not (await asyncio.wait([arrival], timeout=_POLL_INTERVAL))[0]:
                if not self._machines.keys() & addresses:
                    raise _SessionError("the compute machines left the pool")
                if future.done():
                    for address in self._machines.keys() & addresses if len(addresses) > 1 else ():
                        # Probes find the machine that failed.
                        self._machines[address].is_usable = False
                    raise _SessionError(f"a machine cannot connect to {self._host} port {self._port}")
        finally:
            del self._arrivals[token]
        address, stream = arrival.result()
        if address not in addresses or address not in self._machines:
            stream.abort()
            raise _SessionError(f"compute machine {address} left the pool")
        return self._machines[address], stream, future

    async def _accept_machine(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        stream = FrameStream(reader, writer)
        with suppress(EOFError, OSError, msgspec.DecodeError):
            async with asyncio.timeout(session.CONNECT_TIMEOUT):
                start, _ = await stream.receive_frame(_START_DECODER)
            if (arrival := self._arrivals.get(start.token)) and not arrival.done():
                return arrival.set_result((start.address, stream))
        stream.close()

    async def _accept_task(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """The replica cancels a task by closing its connection."""
        replica, replies = FrameStream(reader, writer), asyncio.Queue[messages.Reply]()
        with suppress(EOFError, OSError):
            task, _ = await replica.receive_frame(REPLICA_DECODER)
            relay = asyncio.create_task(self._run_task(task, replica, replies))
            relay.add_done_callback(lambda _: replica.close())
            try:
                while True:
                    replies.put_nowait((await replica.receive_frame(REPLICA_DECODER))[0])
            finally:
                relay.cancel()
        replica.close()

    async def _run_task(
        self, task: messages.Task, replica: FrameStream, replies: asyncio.Queue[messages.Reply]
    ) -> None:
        try:
            outcome = await self._run_on_machine(task, replica, replies)
        except _SessionError as error:
            outcome = messages.encode_failure(messages.WorkerStarvedError(str(error))), b""
        with suppress(OSError):
            await replica.send_frame(*outcome)

    async def _run_on_machine(
        self, task: messages.Task, replica: FrameStream, replies: asyncio.Queue[messages.Reply]
    ) -> tuple[messages.Message, bytes]:
        addresses = [address for address, machine in self._machines.items() if machine.is_usable]
        # Somebody may be waiting for an explanation, while searches queue for minutes.
        priority = 0 if isinstance(task, messages.RunSearch) else 1
        machine, stream, future = await self._open_session(addresses, priority)
        machine.streams.add(stream)
        keepalives = asyncio.create_task(_send_keepalives(stream))
        try:
            message, result = await _relay_calls(task, stream, replica, replies)
        except (EOFError, OSError, msgspec.DecodeError, _SessionError) as error:
            description = f"its connection failed ({type(error).__name__}: {error})"
            message, result = messages.encode_failure(messages.WorkerStarvedError(description)), b""
        finally:
            keepalives.cancel()
            machine.streams.remove(stream)
            stream.abort()
        if isinstance(message, messages.Failure):
            failure = messages.decode_failure(message)
            if isinstance(failure, messages.WorkerCrashedError):
                machine.record_failure(f"is unused after a failure: {failure}")
                _print_status(self._build_status())
                return messages.encode_failure(
                    type(failure)(f"compute machine {machine.name}: {failure}")
                ), b""
            return message, result
        machine.failure_count = 0
        # The scheduler must know that the slot is free before the replica sends its next task.
        with suppress(TimeoutError):
            await distributed.wait(future, timeout=_POLL_INTERVAL)
        return message, result


async def _send_keepalives(machine: FrameStream) -> None:
    """End the session if the replica, which is the parent process, stops while this one runs."""
    stall = asyncio.create_task(liveness.wait_for_stall(os.getppid(), liveness.MAX_IDLE_CHECK_COUNT))
    try:
        while not (await asyncio.wait([stall], timeout=session.KEEPALIVE_INTERVAL))[0]:
            machine.send_keepalive()
    finally:
        stall.cancel()
    machine.abort()


async def _relay_calls(
    task: messages.Task, machine: FrameStream, replica: FrameStream, replies: asyncio.Queue[messages.Reply]
) -> tuple[messages.Success | messages.Failure, bytes]:
    """Return the task's outcome and result."""
    await machine.send_frame(task)
    while True:
        message, attachment = await machine.receive_frame(WORKER_DECODER)
        if isinstance(message, messages.Success | messages.Failure):
            return message, attachment
        if isinstance(message, messages.CommitTests) and compute_digest(attachment) != message.digest:
            raise _SessionError(f"test segment {message.digest[:80]} has another digest")
        await replica.send_frame(message, attachment)
        reply = await replies.get()
        if isinstance(message, messages.LocateSegments) and not reply.is_aborted:
            await machine.send_frame(messages.Reply())
            for path in reply.values:
                await machine.send_frame(messages.Reply(), await asyncio.to_thread(Path(path).read_bytes))
        else:
            await machine.send_frame(reply)


def refuse_pickled_objects(event: str, arguments: tuple[Any, ...]) -> None:
    """An audit hook. Dask unpickles what its peers send, and this process can read the replica's key."""
    if event == "pickle.find_class":
        raise RuntimeError(f"the gateway does not unpickle {'.'.join(arguments)}")


def _print_status(status: PoolStatus) -> None:
    print(msgspec.json.encode(status).decode(), flush=True)


async def _run_gateway(pool_directory: str, socket_path: str, bind_host: str, advertised_host: str) -> None:
    credential = read_pool_credential(Path(pool_directory))
    security = credential.create_dask_security()
    sys.addaudithook(refuse_pickled_objects)
    try:
        client = await distributed.Client(
            credential.scheduler_address, timeout=_SCHEDULER_TIMEOUT, security=security, asynchronous=True
        )
        await Gateway(client, advertised_host).serve_replica(credential, socket_path, bind_host)
    except Exception as error:
        cause = f"{type(error).__name__}: {error}"
        _print_status(PoolStatus(faults=(f"compute pool {credential.scheduler_address} is unused: {cause}",)))
        # An orderly shutdown would wait for the scheduler.
        os._exit(1)


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()
    session.configure_dask()
    asyncio.run(_run_gateway(*sys.argv[1:]))


if __name__ == "__main__":
    main()
