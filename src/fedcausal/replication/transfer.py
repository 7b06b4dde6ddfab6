"""Copies segments between replicas. Replication, catch-up and repair all fetch by digest."""

import asyncio
import contextlib
import itertools
import logging
import secrets
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

import msgspec

from fedcausal.protocol.encoding import compute_digest
from fedcausal.replication.cold_segments import ColdSegments
from fedcausal.replication.frames import (
    MAX_PUSH_BYTES,
    PROBE_SECONDS,
    FetchRequest,
    FrameError,
    LinkProbe,
    RepairReply,
    RepairRequest,
    SegmentChunk,
    SegmentPush,
    TransferMessage,
)
from fedcausal.replication.segments import SegmentStore
from fedcausal.replication.tasks import TaskSet
from fedcausal.replication.transport import Transport

_CHUNK_BYTES = 256 << 10
_FILLER_CHUNK = SegmentChunk(0, 0, bytes(64 << 10))
_MAX_CONCURRENT_FETCHES = 64
_MAX_CONCURRENT_UPLOADS = 4
_MAX_PENDING_PUSHES = 1024
_MAX_UNWRITTEN_BYTES = 512 << 20
_MAX_DOWNLOAD_BYTES = 4 << 30
_IDLE_TIMEOUT_SECONDS = 5.0
_REPAIR_BATCH_SIZE = 1024
_WRITE_RETRY_SECONDS = 3.0
_REPAIR_CONCURRENCY = 16
# A peer drops a reply while its own connection to the requester is not up yet.
REPAIR_RESEND_SECONDS = 2.0

_logger = logging.getLogger(__name__)
_Outcome = frozenset[str] | None


@dataclass
class _Request:
    peer_id: str
    result: asyncio.Future[bytes | bool]
    """The segment, or whether the peer has the requested segments."""
    download_time: float | None = None
    """When the segment was requested."""
    chunks: list[bytes] = field(default_factory=list)
    received_bytes: int = 0


class SegmentTransfer:
    def __init__(
        self,
        store: SegmentStore,
        cold_segments: ColdSegments,
        transport: Transport,
        tasks: TaskSet,
        list_sources: Callable[[], list[str]],
        wait_for_durable_slot: Callable[[int], Awaitable[None]],
    ) -> None:
        self.write_error: OSError | None = None
        """Set while the latest write of a fetched segment failed."""
        self._store, self._cold_segments = store, cold_segments
        self._transport = transport
        self._tasks = tasks
        self._list_sources = list_sources
        self._wait_for_durable_slot = wait_for_durable_slot
        self._request_ids = itertools.count(1 + secrets.randbits(60))
        self._requests: dict[int, _Request] = {}
        self._fetches: dict[str, asyncio.Task[_Outcome]] = {}
        self._fetch_semaphore = asyncio.Semaphore(_MAX_CONCURRENT_FETCHES)
        self._upload_semaphores: dict[tuple[str, bool], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(_MAX_CONCURRENT_UPLOADS)
        )
        self._unwritten_bytes = 0
        self._failed_byte_count = 0
        self._served_repair_ids: set[int] = set()

    async def receive_message(self, peer_id: str, message: TransferMessage) -> None:
        match message:
            case FetchRequest():
                self._tasks.start_task(self._upload_segment(peer_id, message))
            case LinkProbe():
                self._tasks.start_task(self._send_filler(peer_id, message.byte_count))
            case RepairRequest() if message.request_id not in self._served_repair_ids:
                self._served_repair_ids.add(message.request_id)
                self._tasks.start_task(self._serve_repair(peer_id, message))
            case RepairReply() if (request := self._get_request(peer_id, message.request_id)) is not None:
                request.result.set_result(message.is_complete)
            case SegmentPush() if len(self._fetches) < _MAX_PENDING_PUSHES:
                digest = compute_digest(message.content)
                self._start_fetch(digest, lambda: self._store_push(digest, message.content))
            case SegmentChunk():
                self._receive_chunk(peer_id, message)
                while self._unwritten_bytes > _MAX_UNWRITTEN_BYTES:
                    await asyncio.sleep(0.01)

    def get_download_seconds(self, peer_id: str) -> float:
        """Return the age of the oldest unfinished download from the peer."""
        now = time.monotonic()
        requests = [request for request in self._requests.values() if request.peer_id == peer_id]
        return now - min((request.download_time or now for request in requests), default=now)

    def abort_requests(self, peer_id: str) -> None:
        for request in self._requests.values():
            if request.peer_id == peer_id and not request.result.done():
                request.result.set_exception(ConnectionError(f"lost the connection to replica {peer_id!r}"))

    def _get_request(self, peer_id: str, request_id: int) -> _Request | None:
        request = self._requests.get(request_id)
        return request if request and request.peer_id == peer_id and not request.result.done() else None

    def _receive_chunk(self, peer_id: str, chunk: SegmentChunk) -> None:
        request = self._get_request(peer_id, chunk.request_id)
        if request is None:
            return
        if chunk.segment_size is None:
            request.result.set_result(False)
            return
        if chunk.segment_size > _MAX_DOWNLOAD_BYTES:
            raise FrameError(
                f"segment of {chunk.segment_size} bytes exceeds the limit of {_MAX_DOWNLOAD_BYTES}"
            )
        request.chunks.append(chunk.content)
        request.received_bytes += len(chunk.content)
        if request.received_bytes >= chunk.segment_size:
            request.result.set_result(b"".join(request.chunks))

    async def _upload_segment(self, peer_id: str, request: FetchRequest) -> None:
        with contextlib.suppress(OSError):
            # A slow object store must not hold up the segments of new entries.
            is_local = request.digest in self._store.digests or request.digest in self._store.pending_writes
            async with self._upload_semaphores[peer_id, is_local]:
                content = await self._read_reply(request)
                if content is None:
                    await self._transport.send_bulk(peer_id, SegmentChunk(request.request_id, None, b""))
                    return
                for offset in range(0, max(len(content), 1), _CHUNK_BYTES):
                    chunk = SegmentChunk(
                        request.request_id, len(content), content[offset : offset + _CHUNK_BYTES]
                    )
                    await self._transport.send_bulk(peer_id, chunk)
                    await asyncio.sleep(0)

    async def _read_reply(self, request: FetchRequest) -> bytes | None:
        """An outage gives empty content. Its hash differs, so the peer sees neither a copy nor a loss."""
        if request.batch_digests:
            return msgspec.msgpack.encode(await self._store.read_batch(request.batch_digests, MAX_PUSH_BYTES))
        content = await self._store.read(request.digest)
        try:
            return await self._cold_segments.read(request.digest) if content is None else content
        except OSError:
            return b""

    async def _send_filler(self, peer_id: str, byte_count: int) -> None:
        with contextlib.suppress(OSError):
            async with asyncio.timeout(PROBE_SECONDS):
                for _ in range(0, byte_count, len(_FILLER_CHUNK.content)):
                    await self._transport.send_bulk(peer_id, _FILLER_CHUNK)
                    await asyncio.sleep(0)

    async def _serve_repair(self, peer_id: str, request: RepairRequest) -> None:
        try:
            is_complete = await self.repair_through_slot(request.digests, request.chosen_slot)
            self._transport.send(peer_id, RepairReply(request.request_id, is_complete))
        finally:
            self._served_repair_ids.remove(request.request_id)

    @contextlib.contextmanager
    def _open_request(self, peer_id: str) -> Iterator[tuple[int, asyncio.Future[bytes | bool]]]:
        if peer_id not in self._transport.list_connected_peers():
            raise ConnectionError(f"replica {peer_id!r} is not connected")
        request_id = next(self._request_ids)
        request = self._requests[request_id] = _Request(peer_id, asyncio.get_running_loop().create_future())
        try:
            yield request_id, request.result
        finally:
            del self._requests[request_id]
            if request.result.done() and not request.result.cancelled():
                request.result.exception()

    async def _download_segment(
        self, peer_id: str, digest: str, batch_digests: tuple[str, ...] = ()
    ) -> bytes | None:
        """Return None if the peer has no intact copy. Raises `OSError` if it is disconnected or silent."""
        with self._open_request(peer_id) as (request_id, result):
            self._transport.send(peer_id, FetchRequest(request_id, digest, batch_digests))
            self._requests[request_id].download_time = time.monotonic()
            idle_seconds, byte_counts = 0, self._transport.received_byte_counts
            while not result.done():
                byte_count = byte_counts[peer_id]
                await asyncio.wait([result], timeout=1)
                is_idle = byte_count == byte_counts[peer_id] and self._unwritten_bytes <= _MAX_UNWRITTEN_BYTES
                idle_seconds = idle_seconds + 1 if is_idle else 0
                is_silent = idle_seconds >= _IDLE_TIMEOUT_SECONDS or peer_id not in self._list_sources()
                if is_silent and idle_seconds and not result.done():
                    raise TimeoutError(f"replica {peer_id!r} sent no segment data for {idle_seconds} s")
            content = result.result()
        return content if isinstance(content, bytes) else None

    async def fetch(self, digest: str, spares_leader: bool = False) -> _Outcome:
        """Store the segment and return None, or return the peers that answered that they lack it."""
        task = self._start_fetch(digest, lambda: self._fetch_once(digest, spares_leader))
        await asyncio.wait([task])
        return frozenset() if task.cancelled() else task.result()

    async def fetch_batch(self, digests: Sequence[str]) -> None:
        """Ask one peer for the small segments among `digests`, sparing the leader. Failures are ignored."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            for peer_id in self._list_sources()[:2][-1:]:
                reply = await self._download_segment(peer_id, digests[0], tuple(digests))
                contents = msgspec.msgpack.decode(reply or b"", type=list[bytes])
                received = {compute_digest(content): content for content in contents}
                await self._store.write_batch({key: received[key] for key in received.keys() & digests})

    def _start_fetch(
        self, digest: str, run: Callable[[], Coroutine[None, None, _Outcome]]
    ) -> asyncio.Task[_Outcome]:
        if digest not in self._fetches:
            self._fetches[digest] = self._tasks.start_task(run())
            self._fetches[digest].add_done_callback(lambda _: self._fetches.pop(digest))
        return self._fetches[digest]

    def push(self, content: bytes) -> None:
        """Send a small segment to the peers that keep up. The others fetch it when its entry arrives."""
        if len(content) <= MAX_PUSH_BYTES:
            for peer_id in self._list_sources():
                if self._transport.is_idle(peer_id, "bulk"):
                    self._transport.send(peer_id, SegmentPush(content), "bulk")

    async def _store_push(self, digest: str, content: bytes) -> _Outcome:
        await self._store_download(digest, content)
        return None if digest in self._store.digests else frozenset()

    async def _fetch_once(self, digest: str, spares_leader: bool) -> _Outcome:
        lacking_peers = set()
        with contextlib.suppress(OSError):
            if (own_content := await self._cold_segments.read(digest)) is not None:
                await self._store_download(digest, own_content)
        async with self._fetch_semaphore:
            sources = self._list_sources()
            for peer_id in sources[1:] + sources[:1] if spares_leader else sources:
                if digest in self._store.digests:
                    break
                try:
                    content = await self._download_segment(peer_id, digest)
                except OSError:
                    continue
                if content is None:
                    lacking_peers.add(peer_id)
                else:
                    await self._store_download(digest, content)
        return None if digest in self._store.digests else frozenset(lacking_peers)

    async def _store_download(self, digest: str, content: bytes) -> None:
        self._unwritten_bytes += len(content)
        try:
            if await self._store.compute_digest(content) == digest:
                await self._store.write(digest, content)
                self.write_error = None
        except OSError as error:
            if self.write_error is None:
                _logger.error("cannot store segment %s: %s", digest, error)
            self.write_error, self._failed_byte_count = error, len(content)
        finally:
            self._unwritten_bytes -= len(content)

    async def run_write_retries(self) -> None:
        """Clear `write_error` once the disk takes writes again. A leader downloads nothing that would."""
        while True:
            await asyncio.sleep(_WRITE_RETRY_SECONDS)
            if self.write_error is not None:
                with contextlib.suppress(OSError):
                    await self._store.check_free_space(self._failed_byte_count)
                    self.write_error = None

    async def repair(
        self, digests: Iterable[str], fetch_segment: Callable[[str], Awaitable[bool]] | None = None
    ) -> bool:
        """Verify the local copies, fetch the absent or corrupt ones, and return whether all succeeded."""
        remaining = iter(digests)
        fetch_segment = fetch_segment or self._try_fetch

        async def repair_remaining() -> bool:
            is_complete = True
            for digest in remaining:
                try:
                    is_complete &= await self._store.verify(digest) or await fetch_segment(digest)
                except OSError:
                    is_complete = False
            return is_complete

        return all(await asyncio.gather(*(repair_remaining() for _ in range(_REPAIR_CONCURRENCY))))

    async def _try_fetch(self, digest: str) -> bool:
        return await self.fetch(digest) is None

    async def repair_through_slot(self, digests: Iterable[str], chosen_slot: int) -> bool:
        """Like `repair`. Success also waits until the disk records that `chosen_slot` is chosen."""
        if is_complete := await self.repair(digests):
            await self._wait_for_durable_slot(chosen_slot)
        return is_complete

    async def repair_on_peer(self, peer_id: str, digests: Collection[str], chosen_slot: int) -> bool:
        """Like `repair_through_slot`, on another replica. The caller sets the timeout."""
        ordered = tuple(digests)
        try:
            for start in range(0, max(len(ordered), 1), _REPAIR_BATCH_SIZE):
                with self._open_request(peer_id) as (request_id, result):
                    batch = ordered[start : start + _REPAIR_BATCH_SIZE]
                    delay = REPAIR_RESEND_SECONDS
                    while not result.done():
                        self._transport.send(peer_id, RepairRequest(request_id, batch, chosen_slot))
                        await asyncio.wait([result], timeout=delay)
                        # A request has up to 66 kB, which must not fill a slow link.
                        delay *= 2
                    if result.result() is not True:
                        return False
        except OSError:
            return False
        return True
