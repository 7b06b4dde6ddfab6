"""Objects under one prefix of an S3-compatible bucket."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

import msgspec

from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.errors import InputError
from fedcausal.replication.interface import MAX_SEGMENT_BYTES, ReplicaConfig

# Seconds without progress. An upload also gets the time that it takes at the lowest rate.
REQUEST_TIMEOUT = 5.0
_MIN_BYTES_PER_SECOND = 500_000
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")

_Text = Annotated[str, msgspec.Meta(min_length=1)]


class ObjectStoreError(OSError):
    """The store failed or did not respond. That says nothing about whether it has an object."""


class ObjectStoreSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    endpoint: _Text
    bucket: _Text
    # Both are required, so that the library never asks an instance metadata service for others.
    access_key_id: _Text
    secret_access_key: _Text
    region: _Text = "us-east-1"
    # How long a cold segment stays on the local disk after its last use.
    local_days: Annotated[float, msgspec.Meta(ge=0.01)] = 7.0


def read_settings(path: Path) -> ObjectStoreSettings:
    try:
        if path.stat().st_mode & 0o007:
            raise ValueError("other users can access it; run chmod 600 on it")
        settings = msgspec.json.decode(path.read_bytes(), type=ObjectStoreSettings)
        url = urlsplit(settings.endpoint)
        is_secure = url.scheme == "https" or (url.scheme == "http" and url.hostname in _LOOPBACK_HOSTS)
        if not is_secure or not url.hostname or "@" in url.netloc or url.query:
            raise ValueError("endpoint must be https://HOST[:PORT], or http:// on localhost")
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InputError(f"cannot use {path}: {error}") from None
    return settings


class ObjectStore:
    """Every method raises `ObjectStoreError`, whose message has no credential."""

    def __init__(self, settings: ObjectStoreSettings, prefix: str) -> None:
        try:
            from obstore.store import S3Store
        except ImportError:
            raise InputError("an object store needs obstore; install fedcausal with its `s3` extra") from None
        self.settings = settings
        self.location_id = compute_digest(encode_canonical([settings.endpoint, settings.bucket, prefix]))[:16]
        transfer_timeout = REQUEST_TIMEOUT + MAX_SEGMENT_BYTES / _MIN_BYTES_PER_SECOND
        self._bucket = S3Store(
            settings.bucket,
            prefix=prefix,
            endpoint=settings.endpoint,
            region=settings.region,
            access_key_id=settings.access_key_id,
            secret_access_key=settings.secret_access_key,
            client_options={"allow_http": True, "timeout": f"{transfer_timeout:.0f}s"},
            retry_config={"max_retries": 1},
        )

    @contextlib.asynccontextmanager
    async def _limit_request(self, action: str, byte_count: int = 0) -> AsyncIterator[asyncio.Timeout]:
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT + byte_count / _MIN_BYTES_PER_SECOND) as timeout:
                yield timeout
        except Exception as error:
            # A server's error document can quote the request's key id and signature.
            cause = str(error).partition("<")[0].partition("\n")[0][:300] or type(error).__name__
            for secret in (self.settings.access_key_id, self.settings.secret_access_key):
                cause = cause.replace(secret, "***")
            raise ObjectStoreError(f"cannot {action} at {self.settings.endpoint}: {cause}") from None

    async def write_object(self, name: str, content: bytes) -> None:
        async with self._limit_request("write an object", len(content)):
            await self._bucket.put_async(name, content, use_multipart=False)

    async def read_object(self, name: str) -> bytes | None:
        """Return None if the store answers that it has no such object."""
        async with self._limit_request("read an object") as timeout:
            with contextlib.suppress(FileNotFoundError):
                response, chunks = await self._bucket.get_async(name), []
                if response.meta["size"] > MAX_SEGMENT_BYTES:
                    return None
                async for chunk in response.stream(min_chunk_size=256 << 10):
                    chunks.append(chunk)
                    _extend_timeout(timeout)
                return b"".join(chunks)
        return None

    async def delete_object(self, name: str) -> None:
        async with self._limit_request("delete an object"):
            with contextlib.suppress(FileNotFoundError):
                await self._bucket.delete_async(name)

    async def list_names(self) -> set[str]:
        names: set[str] = set()
        async with self._limit_request("list the objects") as timeout:
            async for page in self._bucket.list(chunk_size=1000):
                names.update(item["path"] for item in page)
                _extend_timeout(timeout)
        return names


def open_object_store(config: ReplicaConfig, generation: int) -> ObjectStore | None:
    """No two replicas share a prefix, so none deletes an object that another counts as its copy."""
    if config.object_store_path is None or not config.object_store_path.exists():
        return None
    prefix = f"{config.cluster_id}/{generation}/{config.replica_id}"
    return ObjectStore(read_settings(config.object_store_path), prefix)


def _extend_timeout(timeout: asyncio.Timeout) -> None:
    timeout.reschedule(asyncio.get_running_loop().time() + REQUEST_TIMEOUT)
