"""The connections of a replica to its peers' API ports. See journal/many-connections.md.

Once httpx's own pool has more connections than `max_keepalive_connections`, it closes each one after its
response. Each forwarded poll of 500 sites would then cost the leader a TLS handshake. With a higher limit,
that pool's work for each request grows with the square of its size.
"""

import ssl
import time
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Callable

import httpx

# Below the replicas' 30 s.
_KEEP_ALIVE_TIMEOUT = 25.0


class _ReleasingStream(httpx.AsyncByteStream):
    def __init__(self, stream: httpx.AsyncByteStream, release_connection: Callable[[], None]) -> None:
        self._stream, self._release_connection = stream, release_connection

    def __aiter__(self) -> AsyncIterator[bytes]:
        return self._stream.__aiter__()

    async def aclose(self) -> None:
        try:
            await self._stream.aclose()
        finally:
            self._release_connection()


class PeerTransport(httpx.AsyncBaseTransport):
    """Each concurrent request has its own httpx pool, with one connection."""

    def __init__(self, context: ssl.SSLContext) -> None:
        self._context = context
        self._busy: set[httpx.AsyncHTTPTransport] = set()
        # By host and port, each with the monotonic time of its last use, oldest first.
        self._idle: dict[bytes, deque[tuple[float, httpx.AsyncHTTPTransport]]] = defaultdict(deque)

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        await self._close_idle_connections(time.monotonic() - _KEEP_ALIVE_TIMEOUT)
        idle, limits = self._idle[request.url.netloc], httpx.Limits(keepalive_expiry=_KEEP_ALIVE_TIMEOUT)
        transport = idle.pop()[1] if idle else httpx.AsyncHTTPTransport(self._context, limits=limits)

        def release_connection() -> None:
            self._busy.discard(transport)
            idle.append((time.monotonic(), transport))

        self._busy.add(transport)
        try:
            response = await transport.handle_async_request(request)
        except BaseException:
            release_connection()
            raise
        assert isinstance(response.stream, httpx.AsyncByteStream)
        response.stream = _ReleasingStream(response.stream, release_connection)
        return response

    async def aclose(self) -> None:
        while self._busy:
            await self._busy.pop().aclose()
        await self._close_idle_connections(time.monotonic())

    async def _close_idle_connections(self, last_used_at: float) -> None:
        for idle in list(self._idle.values()):
            while idle and idle[0][0] <= last_used_at:
                await idle.popleft()[1].aclose()
