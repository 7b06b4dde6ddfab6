"""The wire format between replicas: a 4-byte length and a MessagePack message.

Releases share `PROTOCOL_VERSION` as long as they only append fields with defaults, which an older
decoder skips, and send a new message type only to a peer that announced it.
"""

import asyncio
from collections.abc import Callable
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from fedcausal.replication.records import CoreMessage, Counter, Digest

PROTOCOL_VERSION = 1
LENGTH_BYTES = 4
MAX_HANDSHAKE_BYTES = 4096
MAX_FRAME_BYTES = 64 << 20
MAX_PUSH_BYTES = 64 << 10
MAX_BATCH_SIZE = 64
MAX_PROBE_BYTES = 32 << 20
PROBE_SECONDS = 1.0

Channel = Literal["control", "bulk", "keepalive"]


class Receipt(Struct, frozen=True, array_like=True):
    """States that one incarnation of a replica received a `Presence` of another. See `rollback`."""

    issuer_id: Counter
    sender_id: Counter
    send_time: float


class ChosenPrefix(Struct, frozen=True, array_like=True):
    """Identifies the entries that a replica knows to be chosen."""

    ballot: Counter
    slot: Counter
    history_mark: bytes
    """From the state machine. Unlike the ballot, it can be compared with entries that were compacted."""


class Hello(Struct, frozen=True, tag=True, array_like=True):
    protocol_version: int
    cluster_id: str
    origin: str
    """See `Membership.origin`; empty while the sender's log is empty."""
    channel: Channel
    address: str
    """Where the sender listens, for a recipient whose log does not name it yet."""
    receipts: tuple[Receipt, ...] | None = None
    """The last one from each recent incarnation of the recipient. Releases up to 0.4.0 send None."""
    incarnation_id: Counter | None = None
    """Of the sender. Releases up to 0.5.0 send None."""
    prefix: ChosenPrefix | None = None
    """Releases up to 0.6.0 send None."""


class HelloReply(Struct, frozen=True, tag=True, array_like=True):
    refusal: str | None
    is_removed: bool = False
    receipts: tuple[Receipt, ...] | None = None
    """As in `Hello`."""
    prefix: ChosenPrefix | None = None


class SlowLink(Struct, frozen=True, array_like=True):
    peer_id: str
    measurement: str
    is_blocking: bool
    """Writes would stall if that peer led."""


class Presence(Struct, frozen=True, tag=True, array_like=True):
    """Sent to every member periodically, for status reports and the choice of a leader."""

    is_voter: bool
    missing_segment_count: Counter
    disk_seconds: float = 0.0
    """The duration of an fsync if the sender's disk is slow, or else 0."""
    slow_links: tuple[SlowLink, ...] = ()
    send_time: float | None = None
    """By the sender's monotonic clock. A sender that sets it also answers `LinkProbe`."""
    echo_time: float | None = None
    """The recipient's latest `send_time`, plus the time since it arrived."""
    certificate_error: str | None = None
    state_format_version: Counter = 0
    """See `ReplicaConfig`. Releases before 0.4.0 send none."""
    incarnation_id: Counter | None = None
    receipt: Receipt | None = None
    """For the recipient's latest report."""
    prefix: ChosenPrefix | None = None
    object_store_error: str | None = None
    is_api_busy: bool = False
    """See `ReplicatedLog.report_api_load`."""
    bulk_byte_count: Counter | None = None
    """Written to the current bulk connection to the recipient, without the frames' lengths."""
    is_api_backlogged: bool = False
    """See `ReplicatedLog.report_api_load`."""


class Keepalive(Struct, frozen=True, tag=True, array_like=True):
    """The sender is running, but its event loop is busy."""

    leader_ballot: Counter | None
    """Set if the sender leads."""


class FetchRequest(Struct, frozen=True, tag=True, array_like=True):
    request_id: Counter
    digest: Digest
    batch_digests: Annotated[tuple[Digest, ...], Meta(max_length=MAX_BATCH_SIZE)] = ()
    """If set, the reply is a MessagePack array of the small segments among these that the recipient has.

    Releases up to 0.9.0 ignore it, and send the segment of `digest`.
    """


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
    chosen_slot: Counter = 0
    """The reply also waits until the recipient's disk records that this slot is chosen."""


class RepairReply(Struct, frozen=True, tag=True, array_like=True):
    request_id: Counter
    is_complete: bool


class LinkProbe(Struct, frozen=True, tag=True, array_like=True):
    """Asks for filler on the bulk channel, for at most `PROBE_SECONDS`."""

    byte_count: Annotated[int, Meta(ge=0, le=MAX_PROBE_BYTES)]


TransferMessage = LinkProbe | FetchRequest | SegmentChunk | SegmentPush | RepairRequest | RepairReply
Message = CoreMessage | TransferMessage | Presence | Keepalive | Hello | HelloReply

_decoder = msgspec.msgpack.Decoder(Message)


class FrameError(Exception):
    """The peer sent an oversized, malformed or unexpected frame. The connection is closed."""


def encode_frame(message: Message) -> bytes:
    body = msgspec.msgpack.encode(message)
    return len(body).to_bytes(LENGTH_BYTES, "big") + body


async def read_frame(
    reader: asyncio.StreamReader,
    max_bytes: int = MAX_FRAME_BYTES,
    count_bytes: Callable[[int], None] = lambda _: None,
) -> Message:
    """Raises `FrameError`, or `asyncio.IncompleteReadError` at the end of the stream.

    `count_bytes` gets the size of each part that arrives, since one frame can take seconds on a slow link.
    """
    size = int.from_bytes(await reader.readexactly(LENGTH_BYTES), "big")
    if size > max_bytes:
        raise FrameError(f"frame of {size} bytes exceeds the limit of {max_bytes}")
    parts: list[bytes] = []
    remaining_size = size
    while remaining_size:
        if not (part := await reader.read(remaining_size)):
            raise asyncio.IncompleteReadError(b"".join(parts), size)
        parts.append(part)
        remaining_size -= len(part)
        count_bytes(len(part))
    try:
        message: Message = _decoder.decode(b"".join(parts))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FrameError(f"malformed frame: {error}") from error
    return message
