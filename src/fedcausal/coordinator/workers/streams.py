"""The replica's side of the protocol in `messages`, on any asyncio stream."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.messages import HEADER, Call, Failure, Message, Reply, Success, Task
from fedcausal.protocol.errors import FedcausalError

# Receives a call and its attachment, and returns the reply's values. An exception aborts the task.
CallHandler = Callable[[Call, bytes], Awaitable[list[str]]]

BUFFER_BYTES = 4 << 20
WORKER_DECODER: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(Call | Success | Failure)
REPLICA_DECODER: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(Task | Reply)


class FrameStream:
    """Its methods raise `EOFError` or `OSError` once the connection has ended.

    With `idle_timeout`, a read raises `TimeoutError` after that many seconds without a byte.
    """

    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, idle_timeout: float | None = None
    ) -> None:
        self._reader, self._writer, self._idle_timeout = reader, writer, idle_timeout

    def send_keepalive(self) -> None:
        """Send an empty frame, which the peer skips."""
        if not self._writer.is_closing():
            self._writer.write(HEADER.pack(0, 0))

    async def send_frame(self, message: Message, attachment: bytes = b"") -> None:
        self._writer.write(messages.encode_frame_head(message, len(attachment)))
        if attachment:
            self._writer.write(attachment)
        await self._writer.drain()

    async def receive_frame(self, decoder: msgspec.msgpack.Decoder[Any]) -> tuple[Any, bytes]:
        message_size = attachment_size = 0
        while not (message_size or attachment_size):
            message_size, attachment_size = HEADER.unpack(await self._read_bytes(HEADER.size))
        message = decoder.decode(await self._read_bytes(message_size))
        return message, await self._read_bytes(attachment_size)

    async def _read_bytes(self, byte_count: int) -> bytes:
        if self._idle_timeout is None:
            return await self._reader.readexactly(byte_count)
        chunks = []
        while byte_count:
            async with asyncio.timeout(self._idle_timeout):
                chunks.append(await self._reader.read(byte_count))
            if not chunks[-1]:
                raise EOFError("the connection has ended")
            byte_count -= len(chunks[-1])
        return b"".join(chunks)

    async def exchange_frames(self, message: Message) -> tuple[Any, bytes]:
        """Send a task or a reply, and return the worker's next message."""
        await self.send_frame(message)
        return await self.receive_frame(WORKER_DECODER)

    def close(self) -> None:
        self._writer.close()

    def abort(self) -> None:
        """Close without waiting for the peer."""
        self._writer.transport.abort()


class TaskOutcome(msgspec.Struct, frozen=True):
    result: bytes
    worker_error: FedcausalError | None
    # Why the replica aborted the task.
    handler_error: Exception | None

    def get_result(self) -> bytes:
        if error := self.handler_error or self.worker_error:
            raise error
        return self.result


async def drive_task(
    task: Task, handle_call: CallHandler, exchange_frames: Callable[[Message], Awaitable[tuple[Any, bytes]]]
) -> TaskOutcome:
    """Send `task` to a worker, and serve its calls until it ends."""
    handler_error: Exception | None = None
    message, attachment = await exchange_frames(task)
    while not isinstance(message, Success | Failure):
        try:
            reply = Reply(await handle_call(message, attachment))
        except Exception as call_error:
            handler_error, reply = call_error, Reply(is_aborted=True)
        message, attachment = await exchange_frames(reply)
    worker_error = messages.decode_failure(message) if isinstance(message, Failure) else None
    return TaskOutcome(attachment, worker_error, handler_error)
