"""Reads and decodes requests: query strings, whole bodies and bodies that arrive in chunks."""

import asyncio
from collections.abc import AsyncIterator
from typing import Any

import msgspec
from starlette.requests import ClientDisconnect, Request

from fedcausal.api import site_messages
from fedcausal.api.endpoints import Endpoint
from fedcausal.coordinator.sites.service import SiteService
from fedcausal.coordinator.sites.uploads import Upload
from fedcausal.protocol.errors import InputError, UnavailableError

_BODY_IDLE_TIMEOUT = 30.0
# A body is read at once up to this size, and from there on in turn with the others.
_UNPACED_BYTES = 32 << 10


class BodyTooLargeError(InputError):
    def __init__(self, max_bytes: int) -> None:
        super().__init__(f"the request body exceeds the limit of {max_bytes} bytes")


def decode_query(request: Request, query_type: Any) -> Any:
    try:
        return msgspec.convert(dict(request.query_params), query_type, strict=False)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InputError(f"malformed {query_type.__name__}: {str(error)[:500]}") from error


def decode_body(endpoint: Endpoint[Any, Any], body: bytes) -> Any:
    if endpoint.role == "site":
        return site_messages.decode_message(body, endpoint.request_type)
    if not body and endpoint.method == "DELETE":
        return endpoint.request_type()
    try:
        return msgspec.json.decode(body, type=endpoint.request_type)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InputError(f"malformed {endpoint.request_type.__name__}: {str(error)[:500]}") from error


async def read_body(request: Request, max_bytes: int, slots: asyncio.Semaphore) -> bytes:
    return b"".join([data async for data in stream_body(request, max_bytes, slots)])


async def receive_chunk(
    request: Request, max_bytes: int, slots: asyncio.Semaphore, service: SiteService, site: str
) -> Upload:
    """Add the request's body to its upload. What has arrived is kept even if the request breaks off."""
    chunk: site_messages.UploadChunk = decode_query(request, site_messages.UploadChunk)
    if chunk.size > max_bytes:
        raise BodyTooLargeError(max_bytes)
    upload = service.uploads.open_upload(site, request.url.path, chunk, service.clock.get_time())
    offset = chunk.offset
    async for data in stream_body(request, max_bytes, slots):
        if upload.write_bytes(offset, data, now := service.clock.get_time()):
            service.queues[site].record_upload_progress(now)
        offset += len(data)
    return upload


async def stream_body(request: Request, max_bytes: int, slots: asyncio.Semaphore) -> AsyncIterator[bytes]:
    """`slots` bounds the chunks of all requests in one iteration of the loop, which consensus shares."""
    if int(request.headers.get("Content-Length", 0)) > max_bytes:
        raise BodyTooLargeError(max_bytes)
    stream, byte_count = request.stream(), 0
    while True:
        try:
            async with asyncio.timeout(_BODY_IDLE_TIMEOUT):
                data = await anext(stream, None)
        except (TimeoutError, ClientDisconnect):
            raise UnavailableError("the request body did not arrive completely") from None
        if data is None:
            return
        byte_count += len(data)
        if byte_count > max_bytes:
            raise BodyTooLargeError(max_bytes)
        if data and byte_count > _UNPACED_BYTES:
            # No slot is held during a read, so a slow sender delays nobody else.
            async with slots:
                await asyncio.sleep(0)
        yield data
