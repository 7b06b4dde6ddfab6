"""The leader's side of the site protocol: offers, work, answers and refusals."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from msgspec.structs import replace

from fedcausal.api.site_messages import (
    MAX_HISTORY_BYTES,
    ChargedAnswer,
    EndorsedLedgerEntry,
    HistoryUpdate,
    Offer,
    OrderedOffer,
    PaidAnswer,
    PaidAnswerRequest,
    Requester,
    Submission,
    WorkPoll,
    WorkUpdate,
    compute_answer_commitment,
    encode_message,
    encode_signed_history,
)
from fedcausal.coordinator.sites.dispatch import (
    OFFLINE_TIMEOUT,
    Batch,
    EncodedQueries,
    SiteQueue,
    choose_poll_duration,
    split_queries,
)
from fedcausal.coordinator.sites.ledgers import Ledgers
from fedcausal.coordinator.sites.running_clock import RunningClock
from fedcausal.coordinator.sites.storage_quota import QuotaError, StorageQuota
from fedcausal.coordinator.sites.uploads import Uploads
from fedcausal.coordinator.state.commands.sites import (
    PinSiteKey,
    RecordAnswers,
    RecordHistory,
    RecordOffer,
    RecordTooFewRecords,
    get_cohort,
)
from fedcausal.coordinator.state.site_records import HistoryState, OfferState, SiteState
from fedcausal.coordinator.state.store import ChangeSignal, Writer
from fedcausal.coordinator.storage.answer_index import AnswerIndex
from fedcausal.coordinator.storage.answer_segments import decode_answer_bodies, encode_answer_segment
from fedcausal.coordinator.storage.cache import AsyncCache
from fedcausal.protocol.answers import ANSWER_FORMAT_VERSION, SignedAnswer, encode_signed_content
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import check_format_version, compute_digest, decode_arrays, encode_canonical
from fedcausal.protocol.errors import AuthorizationError, InputError
from fedcausal.protocol.queries import COUNT_QUERY_ID, compute_query_id
from fedcausal.replication.interface import MAX_SEGMENT_BYTES, NotLeaderError
from fedcausal.transport.credentials import verify_signature

_MAX_RECORD_COUNT = 10**11
# No quota applies to an offer of this size without cohorts, so that a steward can always withdraw.
_MAX_EXEMPT_OFFER_BYTES = 1024
# A new leader derives the batches of unfinished searches by replay. Meanwhile, for at most this many
# seconds, sites keep the work that they hold.
_REPLAY_GRACE_PERIOD = 60.0
# A poll can list a batch whose refusal the new leader missed. That batch is issued again only in the
# site's next poll, so polls are short at the start of a term.
_SHORT_POLL_PERIOD = 3.0
_SHORT_POLL_DURATION = 0.2
# Seconds that a site which was online at the previous leader may take to connect, beyond OFFLINE_TIMEOUT.
_RECONNECTION_DURATION = 2.0
# Every poll and every check of a site needs the number of sites, which is cached for this many seconds.
_SITE_COUNT_INTERVAL = 1.0
# Apart from the default executor, so that signature checks never delay the log's disk writes.
_VERIFICATION_EXECUTOR = ThreadPoolExecutor(max_workers=8, thread_name_prefix="verification")


@dataclass
class _VerifiedAnswers:
    """By query id."""

    answers: dict[str, SignedAnswer] = field(default_factory=dict)
    commitments: dict[str, bytes] = field(default_factory=dict)


class SiteService:
    def __init__(
        self, writer: Writer, ledgers: Ledgers, answer_index: AnswerIndex, quota: StorageQuota
    ) -> None:
        self.clock = RunningClock()
        self.queues: dict[str, SiteQueue] = defaultdict(lambda: SiteQueue(self.clock.get_time()))
        self.queues.update(
            (name, _inherit_queue(site, self.clock.get_time()))
            for name, site in writer.store.state.sites.items()
        )
        self.uploads = Uploads()
        # The searches and fits that wait for their next check of the sites, by whether they are official.
        self.waiting_counts: Counter[bool] = Counter()
        self._quota = quota
        self._writer, self._store = writer, writer.store
        self._ledgers = ledgers
        self._answer_index = answer_index
        self._new_work: dict[str, ChangeSignal] = defaultdict(ChangeSignal)
        self._offer_locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._is_stopped = False
        self._site_count, self._counted_at = 0, float("-inf")
        self._started_at = self.clock.get_time()
        self._inherited_searches = list(self._store.state.iterate_active_searches())
        # A site that times out sends its answers again. The repeat joins the first attempt.
        self._recorded: AsyncCache[tuple[str, int, str], None] = AsyncCache(capacity=1000)

    def stop(self) -> None:
        self._is_stopped = True
        for signal in self._new_work.values():
            signal.notify()

    def get_poll_duration(self) -> float:
        """Revoked sites cannot poll, so they do not count."""
        state, now = self._store.state, time.monotonic()
        if now >= self._counted_at + _SITE_COUNT_INTERVAL:
            self._site_count, self._counted_at = sum(not state.is_revoked(name) for name in state.sites), now
        return choose_poll_duration(self._site_count)

    async def discard_idle_uploads(self) -> None:
        self.uploads.discard_idle_uploads(self.clock.get_time())

    async def request_answers(
        self, site: str, cohort_id: str, queries: EncodedQueries, requester: Requester | None = None
    ) -> list[Batch]:
        """Queue the queries that have no stored answer. The caller must release each batch."""
        _, missing = await self._answer_index.find_answers(site, cohort_id, queries)
        if not missing:
            return []
        self._new_work[site].notify()
        return [
            self.queues[site].add_batch(
                Batch(
                    batch_id, cohort_id, {key: queries[key] for key in query_ids if key in missing}, requester
                )
            )
            for batch_id, query_ids in split_queries(cohort_id, queries)
        ]

    @asynccontextmanager
    async def lock_offers(self, sites: Iterable[str]) -> AsyncIterator[None]:
        """No other task commits an offer of `sites` during the block."""
        async with AsyncExitStack() as stack:
            for site in sorted(sites):
                await stack.enter_async_context(self._offer_locks[site])
            yield

    async def record_offer(self, site: str, token_hash: str, request: OrderedOffer) -> None:
        """Sites repeat their offer often. A repeat costs no log entry."""
        if request.only_pins_key and self._store.state.is_upgraded:
            if self._store.state.sites[site].public_key != request.public_key:
                await self._writer.commit(PinSiteKey(site, token_hash, request.public_key))
            return
        offer, now = request.get_offer(), self.clock.get_time()
        may_be_polling = self.queues[site].is_online(now) or now < self._started_at + OFFLINE_TIMEOUT
        if offer.recovery_reason == "missing_records" and may_be_polling:
            return
        content = encode_canonical(offer)
        digest, state = compute_digest(content), self._store.state
        previous = state.sites[site]
        is_repeat = previous.offer and (previous.offer.digest, previous.public_key) == (
            digest,
            offer.public_key,
        )
        head_digest = request.ledger_head_digest
        confirms_ledger = previous.is_ledger_unconfirmed and head_digest == previous.ledger_head_digest
        is_repeat = is_repeat and (request.history_digest or "") == previous.history_digest
        if is_repeat and request.is_repeat and not (previous.is_offer_unconfirmed or confirms_ledger):
            await self._store.log.read_barrier()
            return
        _check_offer(offer)
        summary = OfferState(digest, offer.status, offer.answerable_ids)
        if offer.answerable_ids or len(content) > _MAX_EXEMPT_OFFER_BYTES:
            is_replacement = previous.cohorts.keys() >= set(summary.cohort_ids)
            try:
                self._reserve_bytes(site, len(content), is_replacement)
            except QuotaError:
                if previous.offer and _is_restricted(
                    offer, await self._store.read_offer(previous.offer.digest)
                ):
                    await self.record_offer(site, token_hash, _remove_approval(request))
                raise
        command = RecordOffer(
            site,
            token_hash,
            offer.public_key,
            summary,
            request.expected_tag,
            head_digest,
            request.history_digest,
        )
        async with self.lock_offers([site]):
            await self._writer.commit(command, content, digest)
        self.queues[site].record_new_offer(self.clock.get_time())
        self._new_work[site].notify()

    async def record_history(self, site: str, token_hash: str, update: HistoryUpdate) -> None:
        sealed = update.history
        if not verify_signature(sealed.public_key, sealed.signature, encode_signed_history(sealed.content)):
            raise InputError(f"the history of site {site!r} has an invalid signature")
        content, history = encode_message(sealed), HistoryState(sealed.digest, sealed.public_key)
        self._reserve_bytes(site, len(content), is_replacement=True)
        command = RecordHistory(site, token_hash, history, update.expected_digest)
        await self._writer.commit(command, content, history.digest)

    async def append_ledger_entry(self, site: str, entry: EndorsedLedgerEntry) -> None:
        self.queues[site].record_contact(self.clock.get_time())
        self._reserve_bytes(site, len(entry.content))
        await self._ledgers.append_entry(self._writer, site, entry)

    async def poll_work(self, site: str, poll: WorkPoll) -> WorkUpdate:
        if self._store.state.sites[site].public_key is None:
            raise AuthorizationError(
                f"site {site!r} must send an offer under its current token before it polls"
            )
        self.queues[site].record_contact(self.clock.get_time())
        if poll.is_heartbeat:
            return WorkUpdate()
        if self._is_behind_history(site, poll):
            return WorkUpdate(needs_offer=True)
        now = self.clock.get_time()
        may_be_stale = poll.held_batch_ids and now < self._started_at + _SHORT_POLL_PERIOD
        duration = self.get_poll_duration()
        deadline = time.monotonic() + (_SHORT_POLL_DURATION if may_be_stale else min(duration, poll.duration))
        self.queues[site].record_poll(poll, now)
        while True:
            # The queues empty when the term ends. Reporting that would make sites drop work that is due.
            if self._is_stopped:
                raise NotLeaderError(f"term {self._writer.term} ended during the poll")
            if self._is_behind_history(site, poll):
                return WorkUpdate(needs_offer=True)
            offer, now = self._store.state.sites[site].offer, self.clock.get_time()
            update = self.queues[site].build_update(poll, set(offer.cohort_ids if offer else ()), now)
            if now < self._started_at + _REPLAY_GRACE_PERIOD and any(
                search.is_active for search in self._inherited_searches
            ):
                update = WorkUpdate(update.batches)
            if update.batches or update.dropped_batch_ids or time.monotonic() >= deadline:
                return replace(update, needs_offer=await self._needs_offer(site), poll_duration=duration)
            await self._new_work[site].wait(deadline - time.monotonic())

    def _is_behind_history(self, site: str, poll: WorkPoll) -> bool:
        """Such a process has yet to see a command, and may be an outdated copy of the site."""
        return self._store.state.sites[site].history_digest not in ("", poll.history_digest)

    async def _needs_offer(self, name: str) -> bool:
        site = self._store.state.sites[name]
        if site.offer is None or site.is_offer_unconfirmed:
            return True
        offer = await self._store.read_offer(site.offer.digest)
        return bool(offer.release_mismatch) or offer.recovery_reason == "missing_records"

    async def record_submission(self, site: str, submission: Submission) -> None:
        by_cohort: dict[str, list[ChargedAnswer]] = defaultdict(list)
        for charged in submission.answers:
            if charged.answer.key.site != site:
                raise AuthorizationError(f"site {site!r} cannot submit another site's answer")
            by_cohort[charged.answer.key.cohort_id].append(charged)
        queue = self.queues[site]
        queue.record_contact(self.clock.get_time())
        for cohort_id, answers in by_cohort.items():
            signatures = b"".join(item.answer.signature for item in answers)
            try:
                # A cohort that expired and is offered again has a new number, and no stored answers.
                number = get_cohort(self._store.state.sites[site], cohort_id).number
                key = site, number, compute_digest(signatures)
                await self._recorded.get_value(key, partial(self._record_answers, site, cohort_id, answers))
            except InputError as error:
                queue.record_invalid_answer(cohort_id, str(error), self.clock.get_time())
                raise
        for refusal in submission.refusals:
            refused_cohort_id = queue.get_cohort_id(refusal.batch_id)
            if refusal.reason == "too_few_records" and refused_cohort_id:
                await self._writer.commit(RecordTooFewRecords(site, refused_cohort_id))
            queue.record_refusal(refusal.batch_id, refusal.reason, refusal.detail, self.clock.get_time())

    async def read_paid_answer(self, site: str, request: PaidAnswerRequest) -> PaidAnswer:
        key = request.cohort_id, request.query_id
        if request.cohort_id not in self._store.state.sites[site].cohorts:
            return PaidAnswer()
        digests, missing = await self._answer_index.find_answers(site, request.cohort_id, [request.query_id])
        if missing:
            return PaidAnswer()
        body = decode_answer_bodies(await self._store.log.read_segment(digests[0]))[request.query_id].body
        commitment = (await self._ledgers.find_commitments(site, [key])).get(key)
        if len(body) > MAX_HISTORY_BYTES or commitment != compute_answer_commitment(request.salt, body):
            return PaidAnswer()
        return PaidAnswer(body)

    async def _record_answers(self, site: str, cohort_id: str, answers: Sequence[ChargedAnswer]) -> None:
        public_key = get_cohort(self._store.state.sites[site], cohort_id).public_key
        loop = asyncio.get_running_loop()
        verified = await loop.run_in_executor(_VERIFICATION_EXECUTOR, _verify_answers, answers, public_key)
        charged = await self._ledgers.find_commitments(site, [(cohort_id, key) for key in verified.answers])
        for query_id, commitment in verified.commitments.items():
            if charged.get((cohort_id, query_id)) != commitment:
                raise InputError(f"the answer to query {query_id} has no matching charge in the ledger")
        _, new_ids = await self._answer_index.find_answers(site, cohort_id, verified.answers)
        if new := {query_id: answer for query_id, answer in verified.answers.items() if query_id in new_ids}:
            record_count = _read_record_count(new[COUNT_QUERY_ID]) if COUNT_QUERY_ID in new else None
            segment, digest = await loop.run_in_executor(_VERIFICATION_EXECUTOR, _encode_answers, new)
            self._reserve_bytes(site, len(segment))
            self._answer_index.add_segment(digest, new)
            command = RecordAnswers(site, cohort_id, digest, record_count, len(segment))
            await self._writer.commit(command, segment, digest)
        self.queues[site].record_answers(cohort_id, verified.answers.keys(), self.clock.get_time())

    def _reserve_bytes(self, site: str, byte_count: int, is_replacement: bool = False) -> None:
        state = None if is_replacement else self._store.state.sites[site]
        try:
            self._quota.reserve_bytes(site, state, byte_count, time.monotonic())
        except QuotaError as error:
            self.queues[site].record_exceeded_quota(str(error), self.clock.get_time())
            raise


def _inherit_queue(site: SiteState, now: float) -> SiteQueue:
    """The log has the time at which an earlier leader found the site offline, so its silence continues."""
    if site.is_online or site.presence_changed_at is None:
        return SiteQueue(now, now + _RECONNECTION_DURATION)
    return SiteQueue(now, now - OFFLINE_TIMEOUT - max(time.time() - site.presence_changed_at, 0))


def _is_restricted(offer: Offer, stored: Offer) -> bool:
    """Return whether `offer` withholds evidence, a variable or a population that `stored` allows."""
    names, stored_names = (
        {name for cohort in item.cohorts for name in cohort.variable_names} for item in (offer, stored)
    )
    populations, stored_populations = (
        {item.name for item in source.populations} for source in (offer, stored)
    )
    return bool(offer.cohorts) and (
        stored.allows_evidence_bundles > offer.allows_evidence_bundles
        or not (names >= stored_names and populations >= stored_populations)
    )


def _remove_approval(request: OrderedOffer) -> OrderedOffer:
    """The result is exempt from the storage quota."""
    return replace(
        request,
        status="not_approved",
        cohorts=(),
        definitions=Dictionary(()),
        previous_export=None,
        populations=(),
        dictionary_digests=(),
        cohort_signatures={},
        noisy_record_count=0,
    )


def _check_offer(offer: Offer) -> None:
    if offer.status != "approved" and offer.answerable_ids:
        raise InputError(f"an offer with status {offer.status!r} cannot have cohorts")
    cohorts = offer.answerable_cohorts
    if len({cohort.cohort_id for cohort in cohorts}) != len(cohorts):
        raise InputError("the offer repeats a cohort id")
    for cohort in cohorts:
        if not 1 <= len(cohort.cohort_id) <= 128:
            raise InputError("a cohort id must have 1 to 128 characters")
        if list(cohort.variable_names) != sorted(set(cohort.variable_names)):
            raise InputError(f"the variables of cohort {cohort.cohort_id!r} must be distinct and ascending")
        price, min_record_count = cohort.noise_plan.price, cohort.noise_plan.min_record_count
        if not all(0 < value < 1e9 for value in (price.rho, price.floor_share, min_record_count)):
            raise InputError(f"cohort {cohort.cohort_id!r} has an invalid noise plan: {cohort.noise_plan}")
    for export in (*offer.exports, *(item.export for item in offer.populations)):
        names = {name for cohort in export.cohorts for name in cohort.variable_names}
        if unknown := names - {variable.name for variable in export.variables}:
            raise InputError(f"variable {min(unknown)[:100]!r} is not among the variables of its export")
    # The log stores the offer as JSON, in which a number that is not finite cannot be decoded again.
    for name, price in (("fit_allowance", offer.fit_allowance), ("fit_remaining", offer.fit_remaining)):
        if not all(0 <= value < 1e9 for value in (price.rho, price.floor_share)):
            raise InputError(f"{name} needs a rho and a floor_share from 0 to 1e9, not {price}")


def _verify_answers(answers: Sequence[ChargedAnswer], public_key: bytes) -> _VerifiedAnswers:
    verified = _VerifiedAnswers()
    for charged in answers:
        answer = charged.answer
        check_format_version("answer", answer.format_version, ANSWER_FORMAT_VERSION)
        query_id = compute_query_id(answer.key.query)
        if not verify_signature(public_key, answer.signature, encode_signed_content(answer.key, answer.body)):
            raise InputError(f"the answer to query {query_id} has an invalid signature")
        verified.answers[query_id] = answer
        verified.commitments[query_id] = compute_answer_commitment(charged.salt, answer.body)
    return verified


def _encode_answers(answers: dict[str, SignedAnswer]) -> tuple[bytes, str]:
    segment = encode_answer_segment(answers)
    if len(segment) > MAX_SEGMENT_BYTES:
        raise InputError(f"one cohort's answers have {len(segment)} bytes; the limit is {MAX_SEGMENT_BYTES}")
    return segment, compute_digest(segment)


def _read_record_count(answer: SignedAnswer) -> int:
    counts = decode_arrays(answer.body).get("record_count")
    if (
        counts is None
        or counts.dtype != np.int64
        or counts.shape != (1,)
        or not 0 < counts[0] < _MAX_RECORD_COUNT
    ):
        raise InputError(f"the count answer must be one int64 'record_count' in 1..{_MAX_RECORD_COUNT}")
    return int(counts[0])
