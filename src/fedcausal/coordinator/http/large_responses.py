"""Sends large response bodies without starving consensus, which shares the event loop.

Writing a whole body to a connection encrypts and buffers all of it in one step of the loop. A burst of such
writes would delay heartbeats for seconds. See journal/bugs/reads-depose-leader.md.
"""

import asyncio
import gzip
from collections.abc import AsyncIterator
from functools import partial

from starlette.requests import Request
from starlette.responses import Response, StreamingResponse

from fedcausal.coordinator.storage.cache import AsyncCache

CHUNK_BYTES = 128 << 10
# Over all connections, in one iteration of the event loop.
MAX_CHUNKS_PER_ITERATION = 8
_CACHE_BYTES = 256 << 20
_COMPRESSION_LEVEL = 3


class LargeResponses:
    def __init__(self) -> None:
        self._chunk_slots = asyncio.Semaphore(MAX_CHUNKS_PER_ITERATION)
        # By body: its length, which counts because the key stays in memory, and its compressed form.
        self._compressed_bodies: AsyncCache[bytes, tuple[int, bytes]] = AsyncCache(
            _CACHE_BYTES, get_size=lambda entry: entry[0] + len(entry[1])
        )

    async def convert_response(self, request: Request, response: Response) -> Response:
        """Return a large `response` as a stream, compressed once for all clients that accept gzip."""
        if isinstance(response, StreamingResponse) or len(response.body) <= CHUNK_BYTES:
            return response
        body, headers = bytes(response.body), response.headers
        if "gzip" in request.headers.get("Accept-Encoding", "").replace(",", " ").split():
            _, body = await self._compressed_bodies.get_value(body, partial(_compress_body, body))
            headers["Content-Encoding"] = "gzip"
            headers["Content-Length"] = str(len(body))
        headers.add_vary_header("Accept-Encoding")
        return StreamingResponse(self._iterate_chunks(body), response.status_code, headers)

    async def _iterate_chunks(self, body: bytes) -> AsyncIterator[bytes]:
        for start in range(0, len(body), CHUNK_BYTES):
            # The slot is released before the write, so a client that stops reading delays nobody else.
            async with self._chunk_slots:
                await asyncio.sleep(0)
            yield body[start : start + CHUNK_BYTES]


async def _compress_body(body: bytes) -> tuple[int, bytes]:
    return len(body), await asyncio.to_thread(gzip.compress, body, _COMPRESSION_LEVEL, mtime=0)
