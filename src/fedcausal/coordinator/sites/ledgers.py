"""The replicated copy of each site's privacy ledger."""

import asyncio
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedcausal.api.site_messages import (
    TARGET_PAGE_BYTES,
    EndorsedLedgerEntry,
    LedgerEntry,
    LedgerPage,
    SignedLedgerEntry,
    decode_message,
    encode_endorsement,
    verify_ledger_entry,
)
from fedcausal.coordinator.state.commands.base import ConflictError
from fedcausal.coordinator.state.commands.sites import AppendLedgerEntry, MergeLedgerSegments
from fedcausal.coordinator.state.site_records import LedgerSegment
from fedcausal.coordinator.state.store import Store, Writer
from fedcausal.coordinator.storage.cache import AsyncCache
from fedcausal.privacy.ledger import convert_entry
from fedcausal.privacy.reservations import Charge
from fedcausal.protocol.encoding import check_format_version, compute_digest
from fedcausal.protocol.epochs import QUERY_ROUNDS
from fedcausal.protocol.errors import AuthorizationError
from fedcausal.transport.credentials import verify_signature

LEDGER_SEGMENT_FORMAT_VERSION = 1
# Each entry is its own segment at first. This many small segments at the end of a ledger are merged.
MERGE_SEGMENT_COUNT = 64
_MERGED_SEGMENT_BYTES = 4 << 20

# A cohort id, and a query id or a round.
ChargeKey = tuple[str, str]


class RequestedCharge(NamedTuple):
    charge: Charge
    # Of the search or fit. Empty if the entry names none.
    request_id: str


class _StoredEntries(msgspec.Struct, array_like=True):
    format_version: int
    entries: list[SignedLedgerEntry]


class Ledgers:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._commitments: AsyncCache[str, dict[ChargeKey, bytes]] = AsyncCache(
            500_000, get_size=lambda commitments: 1 + len(commitments)
        )
        self._round_charges: AsyncCache[str, dict[ChargeKey, str]] = AsyncCache(
            500_000, get_size=lambda ids: 1 + len(ids)
        )
        self._charges: AsyncCache[str, list[RequestedCharge]] = AsyncCache(
            500_000, get_size=lambda charges: 1 + len(charges)
        )

    async def append_entry(self, writer: Writer, site_name: str, request: EndorsedLedgerEntry) -> None:
        """Raise ConflictError unless the entry extends the chain or is already in it."""
        signed_entry = SignedLedgerEntry(request.content, request.public_key, request.signature)
        command, segment, commitments = await asyncio.to_thread(_prepare_entry, site_name, signed_entry)
        pinned_key, endorsed = self._store.state.sites[site_name].public_key, command.entry_digest
        if pinned_key and verify_signature(pinned_key, request.endorsement, encode_endorsement(endorsed)):
            command = replace(command, public_key=pinned_key)
        # The site's answers follow at once, and are checked against these.
        self._commitments.put_value(command.segment.digest, commitments)
        # A search reads these of every site in turn, so a load would delay all the others.
        self._round_charges.put_value(command.segment.digest, _index_round_charges([signed_entry]))
        try:
            await writer.commit(command, segment, command.segment.digest)
        except ConflictError:
            page = await self.read_page(site_name, command.segment.last_sequence_number - 1, max_bytes=0)
            if not page.entries or page.entries[0].content != signed_entry.content:
                raise

    async def read_page(self, site_name: str, after: int, max_bytes: int = TARGET_PAGE_BYTES) -> LedgerPage:
        """Return the entries from number `after` + 1, up to the first that passes `max_bytes`."""
        site = self._store.state.get_site(site_name)
        segments = list(site.ledger_segments)
        head = site.ledger_entry_count, site.ledger_head_digest, site.is_ledger_unconfirmed
        entries: list[SignedLedgerEntry] = []
        byte_count = 0
        for segment in segments[bisect_right(segments, after, key=lambda item: item.last_sequence_number) :]:
            stored = await self._read_entries(segment.digest)
            for entry in stored[max(0, len(stored) - (segment.last_sequence_number - after)) :]:
                entries.append(entry)
                byte_count += len(entry.content)
                if byte_count > max_bytes:
                    return LedgerPage(tuple(entries), *head)
        return LedgerPage(tuple(entries), *head)

    async def find_commitments(self, site_name: str, keys: Collection[ChargeKey]) -> dict[ChargeKey, bytes]:
        """Return the commitment of each key that is charged. The last segment usually has them all."""
        found: dict[ChargeKey, bytes] = {}
        missing = set(keys)
        for segment in self._store.state.sites[site_name].ledger_segments[::-1]:
            if not missing:
                break
            commitments = await self._get_commitments(segment.digest)
            found.update((key, commitments[key]) for key in missing & commitments.keys())
            missing -= found.keys()
        return found

    async def find_round_charges(self, site_name: str) -> dict[ChargeKey, str]:
        """Return the id of each charged query other than a fit, by cohort id and round."""
        query_ids: dict[ChargeKey, str] = {}
        for segment in list(self._store.state.sites[site_name].ledger_segments):
            query_ids |= await self._get_round_charges(segment.digest)
        return query_ids

    async def list_charges(self, site_name: str) -> list[RequestedCharge]:
        """Return the charges of all studies, oldest first."""
        charges: list[RequestedCharge] = []
        for segment in list(self._store.state.sites[site_name].ledger_segments):
            charges += await self._get_charges(segment.digest)
        return charges

    async def merge_segments(self, writer: Writer, site_name: str) -> None:
        """Keep the number of segments, and so the state, proportional to bytes instead of entries."""
        segments = self._store.state.sites[site_name].ledger_segments
        start_index = len(segments)
        while start_index and segments[start_index - 1].byte_count < _MERGED_SEGMENT_BYTES:
            start_index -= 1
        if len(segments) - start_index < MERGE_SEGMENT_COUNT:
            return
        replaced: list[LedgerSegment] = []
        byte_count = 0
        for segment in segments[start_index : start_index + 16 * MERGE_SEGMENT_COUNT]:
            # Headers make the merged segment slightly smaller than the sum of its parts.
            if byte_count >= 2 * _MERGED_SEGMENT_BYTES:
                break
            replaced.append(segment)
            byte_count += segment.byte_count
        entries = [entry for segment in replaced for entry in await self._read_entries(segment.digest)]
        merged, content = await asyncio.to_thread(_encode_entries, entries, replaced[-1].last_sequence_number)
        digests = tuple(segment.digest for segment in replaced)
        await writer.commit(
            MergeLedgerSegments(site_name, start_index, digests, merged), content, merged.digest
        )

    async def _read_entries(self, digest: str) -> list[SignedLedgerEntry]:
        stored = msgspec.msgpack.decode(await self._store.log.read_segment(digest), type=_StoredEntries)
        check_format_version("ledger segment", stored.format_version, LEDGER_SEGMENT_FORMAT_VERSION)
        return stored.entries

    async def _get_charges(self, digest: str) -> list[RequestedCharge]:
        async def load() -> list[RequestedCharge]:
            return await asyncio.to_thread(_convert_entries, await self._read_entries(digest))

        return await self._charges.get_value(digest, load)

    async def _get_round_charges(self, digest: str) -> dict[ChargeKey, str]:
        async def load() -> dict[ChargeKey, str]:
            return await asyncio.to_thread(_index_round_charges, await self._read_entries(digest))

        return await self._round_charges.get_value(digest, load)

    async def _get_commitments(self, digest: str) -> dict[ChargeKey, bytes]:
        async def load() -> dict[ChargeKey, bytes]:
            return await asyncio.to_thread(_index_commitments, await self._read_entries(digest))

        return await self._commitments.get_value(digest, load)


def _encode_entries(
    entries: list[SignedLedgerEntry], last_sequence_number: int
) -> tuple[LedgerSegment, bytes]:
    content = msgspec.msgpack.encode(_StoredEntries(LEDGER_SEGMENT_FORMAT_VERSION, entries))
    return LedgerSegment(compute_digest(content), last_sequence_number, len(content)), content


def _prepare_entry(
    site_name: str, signed_entry: SignedLedgerEntry
) -> tuple[AppendLedgerEntry, bytes, dict[ChargeKey, bytes]]:
    entry = verify_ledger_entry(signed_entry)
    if entry.site != site_name:
        raise AuthorizationError(f"site {site_name!r} cannot append to the ledger of site {entry.site!r}")
    cohort_charges: dict[str, float] = defaultdict(float)
    for charge in entry.charges:
        cohort_charges[charge.cohort_id] += charge.rho
    segment, content = _encode_entries([signed_entry], entry.sequence_number)
    command = AppendLedgerEntry(
        site=site_name,
        public_key=signed_entry.public_key,
        previous_digest=entry.previous_digest,
        entry_digest=signed_entry.digest,
        segment=segment,
        spent_rho=entry.spent_rho,
        cohort_charges=dict(cohort_charges),
    )
    return command, content, _index_commitments([signed_entry])


def _convert_entries(signed_entries: Iterable[SignedLedgerEntry]) -> list[RequestedCharge]:
    entries = (decode_message(item.content, LedgerEntry) for item in signed_entries)
    return [
        RequestedCharge(charge, entry.requester.request_id if entry.requester else "")
        for entry in entries
        for charge in convert_entry(entry)
    ]


def _index_round_charges(entries: Iterable[SignedLedgerEntry]) -> dict[ChargeKey, str]:
    return {
        (charge.cohort_id, charge.purpose): charge.query_id
        for entry in entries
        for charge in decode_message(entry.content, LedgerEntry).charges
        if charge.purpose in QUERY_ROUNDS
    }


def _index_commitments(entries: Iterable[SignedLedgerEntry]) -> dict[ChargeKey, bytes]:
    return {
        (charge.cohort_id, charge.query_id): charge.commitment
        for entry in entries
        for charge in decode_message(entry.content, LedgerEntry).charges
    }
