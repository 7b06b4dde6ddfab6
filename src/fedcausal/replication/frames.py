"""The wire format between replicas: a 4-byte length and a MessagePack message."""

import asyncio
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from fedcausal.replication.records import CoreMessage, Counter, Digest

PROTOCOL_VERSION = 1
MAX_HANDSHAKE_BYTES = 4096
MAX_FRAME_BYTES = 64 << 20
MAX_PUSH_BYTES = 64 << 10

Channel = Literal["control", "bulk", "keepalive"]


class Hello(Struct, frozen=True, tag=True, array_like=True):
    protocol_version: int
    cluster_id: str
    origin: str
    """See `Membership.origin`; empty while the sender's log is empty."""
    channel: Channel
    address: str
    """Where the sender listens, for a recipient whose log does not name it yet."""


class HelloReply(Struct, frozen=True, tag=True, array_like=True):
    refusal: str | None
    is_removed: bool = False


class Presence(Struct, frozen=True, tag=True, array_like=True):
    """Sent to every member periodically, for status reports."""

    is_voter: bool
    missing_segment_count: Counter


class Keepalive(Struct, frozen=True, tag=True, array_like=True):
    """The sender is running, but its event loop is busy."""

    leader_ballot: Counter | None
    """Set if the sender leads."""


class FetchRequest(Struct, frozen=True, tag=True, array_like=True):
    request_id: Counter
    digest: Digest


class SegmentChunk(Struct, frozen=True, tag=True, array_like=True):
    request_id: Counter
    segment_size: Counter | None
    """None if the sender has no intact copy."""
    content: bytes


class SegmentPush(Struct, frozen=True, tag=True, array_like=True):
    """A small segment, sent ahead of its entry to save the round trip of a fetch."""

    content: Annotated[bytes, Meta(max_length=MAX_PUSH_BYTES)]


class RepairRequest(Struct, frozen=True, tag=True, array_like=True):
    """Asks the recipient to verify the segments, and to fetch those that it lacks."""

    request_id: Counter
    digests: tuple[Digest, ...]


class RepairReply(Struct, frozen=True, tag=True, array_like=True):
    request_id: Counter
    is_complete: bool


TransferMessage = FetchRequest | SegmentChunk | SegmentPush | RepairRequest | RepairReply
Message = CoreMessage | TransferMessage | Presence | Keepalive | Hello | HelloReply

_decoder = msgspec.msgpack.Decoder(Message)


class FrameError(Exception):
    """The peer sent an oversized, malformed or unexpected frame. The connection is closed."""


def encode_frame(message: Message) -> bytes:
    body = msgspec.msgpack.encode(message)
    return len(body).to_bytes(4, "big") + body


async def read_frame(reader: asyncio.StreamReader, max_bytes: int = MAX_FRAME_BYTES) -> Message:
    """Raises `FrameError`, or `asyncio.IncompleteReadError` at the end of the stream."""
    size = int.from_bytes(await reader.readexactly(4), "big")
    if size > max_bytes:
        raise FrameError(f"frame of {size} bytes exceeds the limit of {max_bytes}")
    try:
        message: Message = _decoder.decode(await reader.readexactly(size))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FrameError(f"malformed frame: {error}") from error
    return message
