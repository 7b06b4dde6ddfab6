"""Sends large response bodies without starving consensus, which shares the event loop.

Writing a whole body to a connection encrypts and buffers all of it in one step of the loop. A burst of such
writes would delay heartbeats for seconds. See journal/bugs/reads-depose-leader.md.
"""

import asyncio
import gzip
from collections.abc import AsyncIterator
from functools import partial
from typing import NamedTuple

from starlette.requests import Request
from starlette.responses import Response, StreamingResponse

from fedcausal.coordinator.storage.cache import AsyncCache
from fedcausal.protocol.encoding import compute_digest

CHUNK_BYTES = 128 << 10
# Over all connections, in one iteration of the event loop.
MAX_CHUNKS_PER_ITERATION = 8
_CACHE_BYTES = 256 << 20
_COMPRESSION_LEVEL = 3
# TCP sends this much in the first round trip.
_MAX_PLAIN_SITE_BYTES = 14_000


class _EncodedBody(NamedTuple):
    # Of the original, which stays in memory as the cache's key.
    byte_count: int
    tag: str
    compressed: bytes


class LargeResponses:
    def __init__(self) -> None:
        self._chunk_slots = asyncio.Semaphore(MAX_CHUNKS_PER_ITERATION)
        self._encoded_bodies: AsyncCache[bytes, _EncodedBody] = AsyncCache(
            _CACHE_BYTES, get_size=lambda entry: entry.byte_count + len(entry.compressed)
        )

    async def convert_response(self, request: Request, response: Response, has_tag: bool = False) -> Response:
        """Return a large `response` as a stream, compressed once for all clients that accept gzip.

        With `has_tag`, add an ETag, and return 304 if the request has it. It is the hash of the body that
        this request would get, so it follows every new graph and every change of consent.
        """
        if isinstance(response, StreamingResponse):
            return response
        body, headers = bytes(response.body), response.headers
        is_large = len(body) > CHUNK_BYTES
        encoded = (
            await self._encoded_bodies.get_value(body, partial(_encode_body, body)) if is_large else None
        )
        if has_tag:
            headers["ETag"] = tag = encoded.tag if encoded else _compute_tag(body)
            if tag.removeprefix("W/") in request.headers.get("If-None-Match", ""):
                del headers["Content-Length"]
                return Response(status_code=304, headers=headers)
        if encoded is None:
            return response
        if _accepts_gzip(request):
            body = encoded.compressed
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


async def compress_site_response(request: Request, response: Response) -> Response:
    """A round's query shrinks to a fifth, and the leader's link carries it to all sites at once."""
    if len(response.body) > _MAX_PLAIN_SITE_BYTES and _accepts_gzip(request):
        response.body = await asyncio.to_thread(gzip.compress, response.body, _COMPRESSION_LEVEL, mtime=0)
        response.headers.update({"Content-Encoding": "gzip", "Content-Length": str(len(response.body))})
    return response


def _accepts_gzip(request: Request) -> bool:
    return "gzip" in request.headers.get("Accept-Encoding", "").replace(",", " ").split()


def _compute_tag(body: bytes) -> str:
    """It is weak, because the compressed body has the same one."""
    return f'W/"{compute_digest(body)[:32]}"'


async def _encode_body(body: bytes) -> _EncodedBody:
    compressed = await asyncio.to_thread(gzip.compress, body, _COMPRESSION_LEVEL, mtime=0)
    return _EncodedBody(len(body), await asyncio.to_thread(_compute_tag, body), compressed)
