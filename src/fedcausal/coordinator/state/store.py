"""Typed access to the replicated state and its segments."""

import asyncio
import copy
import time
from collections.abc import Callable, Sequence
from contextlib import nullcontext, suppress
from functools import partial
from typing import Any, TypeVar

import msgspec

from fedcausal.api.audit import AuditEntry
from fedcausal.api.site_messages import Offer, compute_dictionary_digest
from fedcausal.coordinator.state.commands.administration import UpgradeFormat
from fedcausal.coordinator.state.commands.base import Command
from fedcausal.coordinator.state.commands.searches import DecideTests
from fedcausal.coordinator.state.log_history import check_no_rollback
from fedcausal.coordinator.state.machine import CoordinatorStateMachine, encode_entry
from fedcausal.coordinator.state.records import STATE_FORMAT_VERSION, State
from fedcausal.coordinator.state.write_order import WriteRequest
from fedcausal.coordinator.storage.cache import AsyncCache
from fedcausal.coordinator.storage.segment_packs import unpack_document
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.protocol.population_definition import apply_population
from fedcausal.protocol.roster import Plan, Roster
from fedcausal.protocol.study_names import DEFAULT_STUDY
from fedcausal.replication.interface import MAX_PAYLOAD_BYTES, ReplicatedLog, StateMachine

_Document = TypeVar("_Document")
# A larger segment reaches a majority before its entry takes a position in the log.
MAX_UNSTAGED_BYTES = 4 << 20


class ChangeSignal:
    """Wakes every task that is waiting at the time of `notify`."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def wait(self, timeout: float | None = None) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self._event.wait()

    async def wait_until(self, predicate: Callable[[], object], timeout: float | None = None) -> None:
        """Return when `predicate` holds, or after `timeout` seconds."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while not predicate():
                    await self._event.wait()


def _count_names(offer: Offer) -> int:
    return 1 + sum(len(cohort.variable_names) for cohort in offer.answerable_cohorts)


class Store:
    def __init__(self, create_log: Callable[[StateMachine], ReplicatedLog]) -> None:
        self.study_name = DEFAULT_STUDY
        self.changes = ChangeSignal()
        self._machine = CoordinatorStateMachine(self.changes.notify)
        self.log = create_log(self._machine)
        self._offers: AsyncCache[str, Offer] = AsyncCache(capacity=5_000_000, get_size=_count_names)
        self._dictionaries: AsyncCache[str, Dictionary] = AsyncCache(capacity=32)
        self._approval_digests: AsyncCache[str, str] = AsyncCache(capacity=32)
        self._rosters: AsyncCache[str, Roster] = AsyncCache(capacity=4)
        self._plans: AsyncCache[str, tuple[Plan, ...]] = AsyncCache(capacity=16)
        self._graphs: AsyncCache[tuple[str, bool], bytes] = AsyncCache(capacity=128 << 20, get_size=len)

    @property
    def state(self) -> State:
        """Do not keep the result across an await: a follower's state can be replaced by a snapshot."""
        return self._machine.state.select_study(self.study_name)

    @property
    def cluster_state(self) -> State:
        return self._machine.state

    def select_study(self, name: str) -> "Store":
        """Return a store with the same log and caches, whose state and commands are those of the study."""
        store = copy.copy(self)
        store.study_name = name
        return store

    def get_member_urls(self) -> dict[str, str]:
        """Return the base URL of each current member, by replica id."""
        members = self.log.list_members()
        return {name: url for name, url in sorted(self.state.replica_urls.items()) if name in members}

    async def read_offer(self, digest: str, population_name: str = "") -> Offer:
        async def load_offer() -> Offer:
            return msgspec.json.decode(await self._read_unpacked(digest), type=Offer)

        return (await self._offers.get_value(digest, load_offer)).select_population(population_name)

    def find_loaded_offer(self, digest: str) -> Offer | None:
        return self._offers.find_value(digest)

    async def read_dictionary(self, digest: str) -> Dictionary:
        return await self._dictionaries.get_value(digest, lambda: self._read_document(digest, Dictionary))

    async def read_search_dictionary(self, population_name: str) -> Dictionary:
        """Return the newest dictionary, restricted to the population, or raise InputError."""
        return self.restrict_dictionary(
            await self.read_dictionary(self.state.dictionary_digest), population_name
        )

    def restrict_dictionary(self, dictionary: Dictionary, population_name: str) -> Dictionary:
        if not population_name:
            return dictionary
        return apply_population(dictionary, self.state.get_population(population_name).population)

    async def has_approved(self, offer: Offer, dictionary_digest: str) -> bool:
        """Return whether the offer is for the variables of the dictionary segment `dictionary_digest`."""

        async def compute_approval_digest() -> str:
            return compute_dictionary_digest(await self.read_dictionary(dictionary_digest))

        expected = await self._approval_digests.get_value(dictionary_digest, compute_approval_digest)
        return expected in (offer.dictionary_digests or (offer.dictionary_digest,))

    async def read_roster(self, roster_version: str) -> Roster:
        digest = self.state.get_roster(roster_version).digest
        return await self._rosters.get_value(digest, lambda: self._read_document(digest, Roster))

    async def read_plans(self, digest: str) -> tuple[Plan, ...]:
        """`digest` is that of a `PlanState`."""
        if not digest:
            return ()
        return await self._plans.get_value(digest, lambda: self._read_document(digest, tuple[Plan, ...]))

    async def read_graph(self, digest: str, local_only: bool = False) -> bytes:
        load = partial(self._read_unpacked, digest, local_only=local_only)
        return await self._graphs.get_value((digest, local_only), load)

    async def _read_document(self, digest: str, document_type: type[_Document]) -> _Document:
        return msgspec.json.decode(await self._read_unpacked(digest), type=document_type)

    async def _read_unpacked(self, digest: str, local_only: bool = False) -> bytes:
        return await asyncio.to_thread(
            unpack_document, await self.log.read_segment(digest, local_only=local_only)
        )


class Writer:
    """Appends commands in one term of leadership."""

    def __init__(self, store: Store, term: int) -> None:
        self.store = store
        self.term = term
        self._test_order_lock = asyncio.Lock()

    async def commit(
        self,
        command: Command,
        segment: bytes | None = None,
        digest: str | None = None,
        request: WriteRequest | None = None,
        audit_entry: AuditEntry | None = None,
    ) -> None:
        """Return once the command is applied, or raise its refusal. `digest` saves hashing `segment`.

        The position in the log is taken before the first suspension, unless a segment is staged first.
        `DecideTests` commands keep their order among themselves even then.
        """
        async with self._test_order_lock if isinstance(command, DecideTests) else nullcontext():
            if segment is not None and len(segment) > MAX_UNSTAGED_BYTES and request is None:
                await self.store.log.stage_segment(segment, term=self.term)
            result = self._append_command(
                command, () if segment is None else (segment,), digest, request, audit_entry
            )
        if error := await result:
            raise error

    async def commit_segments(
        self,
        command: Command,
        segments: Sequence[bytes],
        request: WriteRequest | None = None,
        audit_entry: AuditEntry | None = None,
    ) -> None:
        """Like `commit`, for a command that names several new segments."""
        for segment in segments:
            if len(segment) > MAX_UNSTAGED_BYTES and request is None:
                await self.store.log.stage_segment(segment, term=self.term)
        if error := await self._append_command(command, segments, None, request, audit_entry):
            raise error

    def _append_command(
        self,
        command: Command,
        segments: Sequence[bytes],
        digest: str | None,
        request: WriteRequest | None,
        audit_entry: AuditEntry | None,
    ) -> asyncio.Future[Any]:
        digests = tuple(digest or compute_digest(content) for content in segments)
        state = self.store.state
        if not command.is_allowed_after_rollback:
            check_no_rollback(state)
        is_upgrade = isinstance(command, UpgradeFormat)
        if not state.is_upgraded and not command.fits_earlier_format(state.format_version):
            raise UnavailableError(
                "the replicas are being upgraded; repeat the request when all run one release"
            )
        format_version = STATE_FORMAT_VERSION if is_upgrade else state.format_version
        payload = encode_entry(
            command, time.time(), digests, format_version, request, audit_entry, state.study_name
        )
        if len(payload) > MAX_PAYLOAD_BYTES:
            raise InputError(
                f"{type(command).__name__} has {len(payload)} bytes; the limit is {MAX_PAYLOAD_BYTES}"
            )
        return self.store.log.append(payload, segments, term=self.term)
