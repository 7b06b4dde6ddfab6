"""Sends a large request body in chunks, and resumes after a failure where the leader's copy ends."""

import time
from collections.abc import Callable

import httpx

from fedcausal.api import site_messages as messages
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import UnavailableError
from fedcausal.transport.connection import Connection

# A body of at most this size is sent whole.
MAX_WHOLE_BODY_BYTES = 64 << 10
_MIN_CHUNK_BYTES = 8 << 10
_MAX_CHUNK_BYTES = 8 << 20
# Chunks are sized to take this long. That bounds the queue on a slow or shared link, which polls wait in.
_TARGET_CHUNK_DURATION = 2.0
_MAX_GROWTH_FACTOR = 8
# Generous, because a change of leader ends an attempt at once.
_CHUNK_TIMEOUT = 20.0
# The slowest expected rate at which the replicas commit a request body.
_COMMIT_BYTES_PER_SECOND = 2e6


class Uploader:
    """For one path, and one thread at a time."""

    def __init__(self, method: str, path: str) -> None:
        # Of the last chunk of the upload in progress, in seconds.
        self.chunk_duration = 0.0
        self._method, self._path = method, path
        self._chunk_size = MAX_WHOLE_BODY_BYTES

    def send_body(
        self, connection: Connection, body: bytes, check_consent: Callable[[], object]
    ) -> httpx.Response:
        """Return the response to the whole body. `check_consent` precedes each chunk, and may raise."""
        digest, offset = compute_digest(body), 0
        try:
            while True:
                check_consent()
                chunk, started_at = body[offset : offset + self._chunk_size], time.monotonic()
                # A large chunk is never repeated: the receipt of a small one shows how much of it arrived.
                is_minimal = self._chunk_size == _MIN_CHUNK_BYTES
                try:
                    response = connection.send_request(
                        self._method,
                        self._path,
                        content=chunk,
                        content_type=messages.CONTENT_TYPE,
                        params={"digest": digest, "size": len(body), "offset": offset},
                        response_timeout=_CHUNK_TIMEOUT + len(body) / _COMMIT_BYTES_PER_SECOND,
                        should_retry=is_minimal,
                    )
                except UnavailableError:
                    if is_minimal:
                        raise
                    self._chunk_size = _MIN_CHUNK_BYTES
                    continue
                if response.status_code != 202:
                    return response
                offset = messages.decode_message(response.content, messages.UploadReceipt).received_byte_count
                self._adapt_chunk_size(time.monotonic() - started_at)
        finally:
            self.chunk_duration = 0.0

    def _adapt_chunk_size(self, duration: float) -> None:
        self.chunk_duration = duration
        factor = _TARGET_CHUNK_DURATION / max(duration, _TARGET_CHUNK_DURATION / _MAX_GROWTH_FACTOR)
        self._chunk_size = min(max(int(factor * self._chunk_size), _MIN_CHUNK_BYTES), _MAX_CHUNK_BYTES)
