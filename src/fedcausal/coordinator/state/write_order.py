"""Keeps a delayed or repeated request from overwriting a write that was applied after it was sent.

The state numbers the writes of analysts and admins. A request carries the number of a write that was
applied before it was sent, which needs no clock and holds across a change of leader.
"""

from collections.abc import Sequence

import msgspec

from fedcausal.coordinator.state.records import LastWrite, WriteHistory
from fedcausal.protocol.errors import UnavailableError

MAX_PATH_COUNT = 2000
MAX_REQUEST_KEY_COUNT = 2000


class StaleWriteError(UnavailableError):
    """The request had no effect. A client that still waits for it can send it again at once."""


class WriteRequest(msgspec.Struct, frozen=True, array_like=True):
    """The HTTP request that a command comes from."""

    path: str
    # Of the method, the path and the body.
    digest: str
    # The request was sent after the write with this number was applied.
    preceding_write_number: int
    # Equal in all attempts of one request. Empty if the client sent no idempotency key.
    key: str = ""


def check_write_order(history: WriteHistory, request: WriteRequest, paths: Sequence[str]) -> None:
    """Raise StaleWriteError if a different request may have written one of `paths` since this was sent."""
    forgotten = LastWrite(history.forgotten_number, "")
    for path in paths:
        last = history.last_writes.get(path, forgotten)
        if last.number > request.preceding_write_number and last.request_digest != request.digest:
            raise StaleWriteError(
                f"another request wrote {path}, possibly after this one was sent; "
                "this request had no effect, and can be sent again"
            )


def check_not_refused(history: WriteHistory, request: WriteRequest) -> None:
    """Raise StaleWriteError if an equal request may have been refused since this one was sent."""
    refusal = history.last_writes.get(_build_refusal_path(request.digest))
    if (refusal.number if refusal else history.forgotten_number) > request.preceding_write_number:
        raise StaleWriteError(
            "an equal request may have been refused after this one was sent; "
            "this request had no effect, and can be sent again"
        )


def record_refusal(history: WriteHistory, request_digest: str) -> None:
    path = _build_refusal_path(request_digest)
    record_write(history, WriteRequest(path, request_digest, history.last_number), [path])


def _build_refusal_path(request_digest: str) -> str:
    return f"refused:{request_digest}"


def record_write(history: WriteHistory, request: WriteRequest, paths: Sequence[str]) -> None:
    history.last_number += 1
    for path in paths:
        history.last_writes.pop(path, None)
        history.last_writes[path] = LastWrite(history.last_number, request.digest)
    while len(history.last_writes) > MAX_PATH_COUNT:
        history.forgotten_number = history.last_writes.pop(next(iter(history.last_writes))).number
    if request.key:
        history.request_keys.append(request.key)
        del history.request_keys[:-MAX_REQUEST_KEY_COUNT]
