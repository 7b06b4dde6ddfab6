"""Records one process's audit entries. One thread does all work on the disk.

A served request waits until its entry is staged, in one transaction with those of concurrent requests. A
periodic flush replaces the staged entries, also those that a crashed process has left, by compressed blocks.
"""

import asyncio
import logging
import secrets
import time
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import takewhile
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from fedcausal.api.audit import (
    AuditBlock,
    AuditCategory,
    AuditEntry,
    BlockPage,
    BlockRequest,
    CopyRequest,
    StoredBlock,
    compress_entries,
)
from fedcausal.coordinator.audit.database import AuditDatabase
from fedcausal.coordinator.audit.limiter import RefusalLimiter
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import UnavailableError

logger = logging.getLogger(__name__)
_Result = TypeVar("_Result")

FLUSH_INTERVAL = 0.5
# A replica with a stalled disk must keep serving, so no request waits for a transaction older than this.
STAGING_TIMEOUT = 0.5
# Seconds between the entries that count refusals: within their quota, and over it.
_COUNT_INTERVAL, _OVER_QUOTA_COUNT_INTERVAL = 60.0, 3600.0
_QUOTA_CHECK_INTERVAL = 10.0
_SCRUB_PAGE_INTERVAL, _SCRUB_INTERVAL = 0.25, 86400.0
# Of the volume's size. Changes have no quota.
_VOLUME_SHARES: dict[AuditCategory, float] = {"access": 0.1, "refusal": 0.02}
# What waits for a failing disk. Beyond it the oldest blocks are dropped, which leaves a gap in their chains.
_MAX_UNSAVED_BYTES = 64 << 20
# Seconds for which a handover refuses requests. A replica whose removal has failed then serves them again.
_HANDOVER_DURATION = 10.0
_COPY_CHECK_INTERVAL = 0.05
# At least one for each peer.
_PEER_CURSOR_COUNT = 8


class ChainWriter:
    def __init__(self, replica_id: str, category: AuditCategory) -> None:
        self._last_block = AuditBlock(replica_id, secrets.token_hex(8), category, -1, "", 0.0, 0.0, b"")
        self.last_digest = ""

    def seal_block(self, entries: list[AuditEntry]) -> StoredBlock:
        last = self._last_block
        self._last_block = msgspec.structs.replace(
            last,
            index=last.index + 1,
            previous_digest=self.last_digest,
            previous_sealed_at=last.sealed_at,
            sealed_at=max(last.sealed_at, *(entry.time for entry in entries)),
            compressed_entries=compress_entries(entries),
        )
        content = msgspec.msgpack.encode(self._last_block)
        self.last_digest = compute_digest(content)
        return StoredBlock(self.last_digest, content)


class AuditTrail:
    def __init__(
        self,
        directory: Path,
        replica_id: str,
        volume_bytes: int,
        list_applied_writes: Callable[[], Sequence[AuditEntry]],
    ) -> None:
        """`list_applied_writes` returns the replicated state's recent entries, oldest first."""
        self.quotas = {category: int(share * volume_bytes) for category, share in _VOLUME_SHARES.items()}
        self.stored_bytes: dict[AuditCategory, int] = {}
        # Why the last flush failed.
        self.error = ""
        self._replica_id = replica_id
        self._list_applied_writes = list_applied_writes
        self._database = AuditDatabase(directory)
        # Its own thread, so that a slow disk occupies none of those that the log uses.
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="audit")
        self._limiter = RefusalLimiter(time.monotonic())
        self._pending_entries: dict[AuditCategory, list[AuditEntry]] = defaultdict(list)
        self._unstaged_entries: list[AuditEntry] = []
        # Completes when `_unstaged_entries` are on disk.
        self._next_staging: asyncio.Future[None] | None = None
        self._staging_task: asyncio.Task[None] | None = None
        self._staging_deadline = 0.0
        self._writer_id = secrets.token_hex(8)
        self._last_write_id = ""
        self._counted_at, self._quotas_checked_at = time.monotonic(), -float("inf")
        self._handover_deadline = -float("inf")
        # Of the peers' latest requests. A peer presents a cursor once it has stored the blocks before it.
        self._peer_cursors: deque[str] = deque(maxlen=_PEER_CURSOR_COUNT)
        # Only the executor's thread uses these.
        self._chains: dict[AuditCategory, ChainWriter] = {}
        self._unsaved_blocks: deque[StoredBlock] = deque()
        # None until the staged entries of earlier processes are read.
        self._earlier_writer_ids: set[str] | None = None
        self._damaged_blocks: set[StoredBlock] = set()
        # The peers whose trails have been copied from the start since the last damaged block was found.
        self._rewound_ids: set[str] = set()

    @property
    def is_handing_over(self) -> bool:
        """If so, no peer may ever copy a further entry, so the replica must not serve its request."""
        return time.monotonic() < self._handover_deadline

    def record_entry(self, entry: AuditEntry) -> None:
        if entry.status < 400:
            self._pending_entries[_get_category(entry)].append(entry)
        elif self._limiter.admit_entry(entry, time.monotonic()):
            self._pending_entries["refusal"].append(entry)

    async def persist_entry(self, entry: AuditEntry) -> None:
        """Record `entry`. If its request succeeded, return once it is on disk, or the disk is failing."""
        self.record_entry(entry)
        if entry.status >= 400:
            return
        self._unstaged_entries.append(entry)
        if self._next_staging is None:
            self._next_staging = asyncio.get_running_loop().create_future()
        if self._staging_task is None or self._staging_task.done():
            self._staging_task = asyncio.create_task(self._stage_entries())
        elif 0 < self._staging_deadline < time.monotonic():
            return
        await asyncio.wait([self._next_staging], timeout=2 * STAGING_TIMEOUT)

    async def _stage_entries(self) -> None:
        while staging := self._next_staging:
            content = msgspec.msgpack.encode(self._unstaged_entries)
            self._unstaged_entries, self._next_staging = [], None
            self._staging_deadline = time.monotonic() + STAGING_TIMEOUT
            # The next flush reports the error.
            with suppress(UnavailableError):
                await self._run_in_thread(self._database.stage_entries, self._writer_id, content)
            self._staging_deadline = 0.0
            staging.set_result(None)

    async def flush_periodically(self) -> None:
        while True:
            await asyncio.sleep(FLUSH_INTERVAL)
            interval = _OVER_QUOTA_COUNT_INTERVAL if self._limiter.is_over_quota else _COUNT_INTERVAL
            await self.flush_entries(includes_counts=time.monotonic() - self._counted_at >= interval)
            if time.monotonic() - self._quotas_checked_at >= _QUOTA_CHECK_INTERVAL:
                await self.enforce_quotas()

    async def scrub_blocks(self) -> None:
        """Read every block once, so that damage is repaired while the peers' copies are intact."""
        page = await self.read_page(BlockRequest())
        while page.has_more:
            await asyncio.sleep(_SCRUB_PAGE_INTERVAL)
            page = await self.read_page(BlockRequest(page.cursor))
        await asyncio.sleep(_SCRUB_INTERVAL)

    async def flush_entries(self, includes_counts: bool = True) -> None:
        """If the disk fails, set `error` and keep the blocks for the next call."""
        if includes_counts:
            self._pending_entries["refusal"] += self._limiter.take_counts(time.time())
            self._counted_at = time.monotonic()
        entries, self._pending_entries = self._pending_entries, defaultdict(list)
        # The thread runs its calls in order, so their requests still wait for this flush.
        self._unstaged_entries = []
        applied_writes = reversed(self._list_applied_writes())
        writes = list(takewhile(lambda entry: entry.request_id != self._last_write_id, applied_writes))[::-1]
        if writes:
            self._last_write_id = writes[-1].request_id
        if not (writes or any(entries.values()) or self.error or self._earlier_writer_ids is None):
            return
        try:
            # The entries exist nowhere else, so a cancellation must not withdraw the call.
            await asyncio.shield(self._run_in_thread(self._save_entries, entries, writes))
            self.error = ""
        except UnavailableError as error:
            if not self.error:
                logger.warning("audit entries wait in memory", extra={"error": str(error)})
            self.error = str(error)

    async def enforce_quotas(self) -> None:
        self._quotas_checked_at = time.monotonic()
        self.stored_bytes = await self._run_in_thread(self._database.enforce_quotas, self.quotas)
        self._limiter.is_over_quota = self.stored_bytes["refusal"] > self.quotas["refusal"]

    async def read_page(self, request: BlockRequest) -> BlockPage:
        return await self._run_in_thread(self._read_page, request)

    async def serve_peer(self, request: CopyRequest) -> BlockPage:
        self._peer_cursors.append(request.cursor)
        if request.is_final:
            await self._start_handover()
        return await self.read_page(request)

    async def hand_over_blocks(self) -> None:
        """Start a handover, and return once a peer has copied the blocks. The caller sets the timeout."""
        await self._start_handover()
        digests = await self._run_in_thread(lambda: {chain.last_digest for chain in self._chains.values()})
        checked_cursors: set[str] = set()
        while True:
            for cursor in set(self._peer_cursors) - checked_cursors:
                checked_cursors.add(cursor)
                page = await self.read_page(BlockRequest(cursor))
                if not page.has_more and digests.isdisjoint(block.digest for block in page.blocks):
                    return
            await asyncio.sleep(_COPY_CHECK_INTERVAL)

    async def _start_handover(self) -> None:
        self._handover_deadline = time.monotonic() + _HANDOVER_DURATION
        await self.flush_entries()

    async def get_cursor(self, replica_id: str) -> str:
        return await self._run_in_thread(self._get_cursor, replica_id)

    async def add_page(self, replica_id: str, page: BlockPage) -> None:
        await self._run_in_thread(self._database.add_page, replica_id, page)

    async def close(self) -> None:
        if self._staging_task:
            self._staging_task.cancel()
        await self.flush_entries()
        await self._run_in_thread(self._database.close)
        self._executor.shutdown(wait=False)

    def _run_in_thread(self, function: Callable[..., _Result], *arguments: Any) -> asyncio.Future[_Result]:
        return asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)

    def _read_page(self, request: BlockRequest) -> BlockPage:
        page = self._database.read_page(request)
        for block in set(page.list_damaged_blocks()) - self._damaged_blocks:
            logger.warning(
                "an audit block is damaged; it will be copied from a peer", extra={"digest": block.digest}
            )
            self._damaged_blocks.add(block)
            self._rewound_ids.clear()
        return page

    def _get_cursor(self, replica_id: str) -> str:
        if self._damaged_blocks and replica_id not in self._rewound_ids:
            self._database.delete_cursor(replica_id)
            self._rewound_ids.add(replica_id)
        return self._database.get_cursor(replica_id)

    def _save_entries(self, entries: dict[AuditCategory, list[AuditEntry]], writes: list[AuditEntry]) -> None:
        """A restart replays applied writes. One that is recorded twice is harmless: readers join by id."""
        if self._earlier_writer_ids is None:
            with suppress(UnavailableError):
                for entry in reversed(self._recover_entries()):
                    entries[_get_category(entry)].insert(0, entry)
        request_ids = [entry.request_id for entry in writes]
        try:
            recorded_ids = self._database.find_recorded_writes(request_ids)
        except UnavailableError:
            recorded_ids = set()
        entries["change"] += [entry for entry in writes if entry.request_id not in recorded_ids]
        for category, category_entries in entries.items():
            if category_entries:
                if category not in self._chains:
                    self._chains[category] = ChainWriter(self._replica_id, category)
                self._unsaved_blocks.append(self._chains[category].seal_block(category_entries))
        byte_count = sum(len(block.content) for block in self._unsaved_blocks)
        while byte_count > _MAX_UNSAVED_BYTES:
            byte_count -= len(self._unsaved_blocks.popleft().content)
        writer_ids = self._writer_id, *(self._earlier_writer_ids or ())
        self._database.add_blocks(self._unsaved_blocks, request_ids, writer_ids)
        self._unsaved_blocks.clear()

    def _recover_entries(self) -> list[AuditEntry]:
        rows = [row for row in self._database.read_staged_entries() if row[0] != self._writer_id]
        self._earlier_writer_ids, entries = {writer_id for writer_id, _ in rows}, []
        for _, content in rows:
            try:
                entries += msgspec.msgpack.decode(content, type=list[AuditEntry])
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                logger.warning("staged audit entries are damaged", extra={"error": str(error)})
        return entries


def _get_category(served_entry: AuditEntry) -> AuditCategory:
    return "change" if served_entry.request_id else "access"
