"""The attempts of one request. At most one is in flight, and a download resumes after a failed one."""

import atexit
import math
import os
import re
import socket
import threading
import time
from contextlib import suppress
from contextvars import ContextVar
from typing import IO

import httpx

from fedcausal.protocol.errors import UnavailableError

# A response that has started counts as arriving until this many seconds pass without a byte. On a full link,
# TCP's retransmissions cause gaps of a second or two.
_MAX_RECEIVE_GAP = 3.0
_CONTENT_RANGE_PATTERN = re.compile(r"bytes ([0-9]{1,18})-[0-9]+/[0-9]+")
_EXIT_TIMEOUT = 2.0

# Those with a socket.
_connected_attempts: set["Attempt"] = set()
_is_exiting = threading.Event()
# True for the program's remaining `atexit` handlers and their background calls, which the exit waits for.
_is_exit_handler = ContextVar("is_exit_handler", default=False)
os.register_at_fork(after_in_child=_connected_attempts.clear)


@atexit.register
def _end_attempts() -> None:
    """The process can abort if the interpreter exits while a daemon thread is in OpenSSL or cryptography."""
    _is_exiting.set()
    _is_exit_handler.set(True)
    for attempt in list(_connected_attempts):
        attempt.abort()
    deadline = time.monotonic() + _EXIT_TIMEOUT
    while _connected_attempts and time.monotonic() < deadline:
        time.sleep(0.001)


class Attempt:
    """Any thread may abort it."""

    def __init__(self, route: object = None) -> None:
        self.route = route
        self.received_at = -math.inf
        self.is_aborted = False
        # Whether it was aborted in order to be sent again, which is no failure of its replica.
        self.is_restarted = False
        self.lock = threading.Lock()
        self._socket: socket.socket | None = None

    @property
    def silent_seconds(self) -> float:
        """Since the last byte of the response. Infinite before the first."""
        return time.monotonic() - self.received_at

    @property
    def is_receiving(self) -> bool:
        return self.silent_seconds < _MAX_RECEIVE_GAP

    def require_active(self) -> None:
        if self.is_aborted or (_is_exiting.is_set() and not _is_exit_handler.get()):
            raise httpx.ReadError("the attempt was aborted")

    def attach_socket(self, source: socket.socket) -> None:
        """Keep a duplicate, since httpx may close `source` at any time, and its descriptor be reused."""
        with self.lock:
            _connected_attempts.add(self)
            self.require_active()
            try:
                self._socket = self._socket or socket.fromfd(source.fileno(), source.family, source.type)
            except OSError as error:
                raise httpx.ConnectError(str(error)) from error

    def detach_socket(self) -> None:
        with self.lock:
            if self._socket:
                self._socket.close()
            self._socket = None
            _connected_attempts.discard(self)

    def abort(self) -> None:
        """End the attempt's blocking call. One that is still connecting sends no request."""
        with self.lock:
            self.is_aborted = True
            if self._socket:
                with suppress(OSError):
                    self._socket.shutdown(socket.SHUT_RDWR)

    def restart(self) -> None:
        """Abort the attempt, and let the request continue on the connection's current route."""
        self.is_restarted = True
        self.abort()


class Transfer:
    """With `output`, an empty file, the body of a successful response is written there as it arrives."""

    def __init__(self, output: IO[bytes] | None = None) -> None:
        self.output = output
        self.attempt = Attempt()
        # How often the request has left a replica that did not respond in time, or to a probe.
        self.abandoned_count = 0
        # The largest size that `output` has had. Bytes that arrive a second time are no progress.
        self.max_byte_count = 0
        self._byte_count = 0
        self._entity_tag = ""
        self._is_cancelled = False
        self._lock = threading.Lock()

    def start_attempt(self, route: object) -> Attempt:
        with self._lock:
            self.attempt.abort()
            if self._is_cancelled:
                raise UnavailableError("the request was cancelled")
            self.attempt = Attempt(route)
            return self.attempt

    def close(self) -> None:
        """Cancel the request, unless it has ended. Nothing is written to `output` afterwards."""
        with self._lock:
            self._is_cancelled = True
            self.attempt.restart()

    def build_range_headers(self) -> dict[str, str]:
        if not (self._byte_count and self._entity_tag.startswith('"')):
            return {}
        return {"Range": f"bytes={self._byte_count}-", "If-Range": self._entity_tag}

    def start_body(self, attempt: Attempt, response: httpx.Response) -> None:
        """A replica with other bytes sends them all, and any may start before the requested offset."""
        assert self.output is not None
        with attempt.lock:
            attempt.require_active()
            start = 0
            if response.status_code == httpx.codes.PARTIAL_CONTENT:
                content_range = response.headers.get("Content-Range", "")
                match = _CONTENT_RANGE_PATTERN.fullmatch(content_range)
                if not match or (start := int(match[1])) > self._byte_count:
                    self._entity_tag = ""
                    raise httpx.ReadError(f"Content-Range {content_range!r} does not continue the download")
            self._byte_count, self._entity_tag = start, response.headers.get("ETag", "")
            self.output.truncate(self.output.seek(start))

    def write_chunk(self, attempt: Attempt, chunk: bytes) -> None:
        assert self.output is not None
        with attempt.lock:
            attempt.require_active()
            self._byte_count += self.output.write(chunk)
            self.max_byte_count = max(self.max_byte_count, self._byte_count)
