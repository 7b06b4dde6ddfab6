"""The running site: three threads that poll for work, compute and charge answers, and upload them."""

import logging
import queue
import secrets
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from fedcausal.api.site_messages import (
    MAX_REFUSAL_DETAIL_LENGTH,
    POLL_DURATION,
    TARGET_PAGE_BYTES,
    ChargedAnswer,
    Offer,
    Refusal,
    Submission,
    WorkBatch,
    WorkPoll,
    compute_dictionary_digest,
)
from fedcausal.protocol.errors import (
    AuthorizationError,
    FedcausalError,
    InputError,
    NotFoundError,
    UnavailableError,
)
from fedcausal.site.publication.offer import OfferedSnapshot, RefusalError, SnapshotLoader
from fedcausal.site.publication.release import ComputedBatch, Releaser
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.service.held_batches import HeldBatches
from fedcausal.site.service.replicated_history import ReplicatedHistory
from fedcausal.site.service.replicated_ledger import ReplicatedLedger

_RETRY_DELAY = 0.2
_REJECTION_DELAY = 2.0
_RETRIED_ERRORS = (UnavailableError, AuthorizationError, NotFoundError)
# The offer is also repeated unasked, in case a clone of the site has replaced it.
_OFFER_INTERVAL = 30.0
_STUDY_CHECK_INTERVAL = 600.0
# Bounds the memory of answers that wait for a slow upload.
_MAX_PENDING_UPLOAD_COUNT = 4
# What an answer's key, signature and salt add to its body, at most.
_ANSWER_OVERHEAD_BYTES = 512

_Result = TypeVar("_Result")
_SIGNAL_CHECK_INTERVAL = 0.5

_logger = logging.getLogger(__name__)


class _RejectedCountError(InputError):
    """The charge for a count that the offer depends on was refused, as over the storage quota."""


class _StoppedError(Exception):
    """Unwinds a thread once the agent is stopping."""


class SiteAgent:
    def __init__(
        self,
        link: CoordinatorLink,
        loader: SnapshotLoader,
        ledger: ReplicatedLedger,
        history: ReplicatedHistory,
        recover_cohorts: Callable[[], bool],
        releaser: Releaser,
        stop_event: threading.Event,
    ) -> None:
        self._link = link
        self._loader = loader
        self._ledger = ledger
        self._history = history
        self._recover_cohorts = recover_cohorts
        self._releaser = releaser
        self._stop_event = stop_event
        self._held_batches = HeldBatches()
        self._upload_queue: queue.Queue[tuple[WorkBatch, list[ChargedAnswer] | RefusalError] | None] = (
            queue.Queue()
        )
        self._upload_slots = threading.Semaphore(_MAX_PENDING_UPLOAD_COUNT)
        self._sent_offer: Offer | None = None
        # Unlike `_sent_offer`, it outlasts a failed request.
        self._last_committed_offer: Offer | None = None
        self._progress_count = 0
        self._boot_id = secrets.token_hex(8)
        self._next_offer_time = 0.0
        self._next_study_check = 0.0
        self._failure: BaseException | None = None

    def run(self, stop_timeout: float) -> None:
        """Serve until the stop event is set, or raise the error that ended a thread.

        A thread still busy after `stop_timeout` seconds is abandoned, which is as safe as a crash.
        """
        loops = (self._poll_continuously, self._compute_continuously, self._upload_continuously)
        threads = [threading.Thread(target=self._run_loop, args=(loop,), daemon=True) for loop in loops]
        for thread in threads:
            thread.start()
        try:
            # Python runs a signal's handler only when this thread wakes, whichever thread received it.
            while not self._stop_event.wait(_SIGNAL_CHECK_INTERVAL):
                pass
            if self._failure:
                raise self._failure
        finally:
            self._stop_event.set()
            self._held_batches.close()
            self._upload_queue.put(None)
            self._upload_slots.release()
            deadline = time.monotonic() + stop_timeout
            for thread in threads:
                thread.join(max(deadline - time.monotonic(), 0))
            if self._failure:
                self._retract_outdated_offer()

    def _retract_outdated_offer(self) -> None:
        """The failure, such as a full checkpoint disk, may have kept a restriction from the coordinator."""
        with suppress(FedcausalError):
            if self._last_committed_offer and self._loader.is_outdated_consent(self._last_committed_offer):
                self._history.put_offer(self._loader.build_empty_offer)

    def _run_loop(self, loop: Callable[[], None]) -> None:
        try:
            loop()
        except _StoppedError:
            pass
        except BaseException as error:
            self._failure = self._failure or error
            self._stop_event.set()

    def _retry_request(self, send_request: Callable[[], _Result]) -> _Result:
        """Outlast any outage, and a revoked token until the steward installs a new invitation."""
        while not self._stop_event.is_set():
            try:
                return send_request()
            except _RETRIED_ERRORS as error:
                self._prepare_retry(error)
        raise _StoppedError

    def _prepare_retry(self, error: FedcausalError) -> None:
        if isinstance(error, UnavailableError):
            _logger.warning("coordinator_unavailable", extra={"cause": str(error)})
            self._stop_event.wait(_RETRY_DELAY)
        else:
            _logger.error("credential_rejected", extra={"cause": str(error)})
            self._stop_event.wait(_REJECTION_DELAY)
        self._next_offer_time = 0.0
        self._link.reload_credential()

    def _poll_continuously(self) -> None:
        while True:
            self._retry_request(self._poll_once)

    def _poll_once(self) -> None:
        snapshot = self._loader.get_snapshot()
        if self._loader.activity.is_set():
            self._loader.activity.clear()
            self._progress_count += 1
        try:
            if snapshot.offer.recovery_reason == "missing_records":
                return self._handle_missing_records(snapshot)
            self._publish_offer(snapshot)
            poll = WorkPoll(
                self._held_batches.list_ids(),
                self._progress_count,
                self._boot_id,
                self._history.included_digest,
            )
            update, refusals = self._link.poll_work(poll)
        except InputError as error:
            _logger.error("message_rejected", extra={"cause": str(error)})
            self._stop_event.wait(_REJECTION_DELAY)
            return
        if update.needs_offer:
            self._next_offer_time = 0.0
        for batch_id in update.dropped_batch_ids:
            self._held_batches.drop_batch(batch_id)
        if not all(map(self._held_batches.add_batch, update.batches)):
            # The next poll returns the other batches again, without waiting.
            self._stop_event.wait(_RETRY_DELAY)
        for refusal in refusals:
            self._upload_refusal(refusal)

    def _handle_missing_records(self, snapshot: OfferedSnapshot) -> None:
        """Take no work. Repeat the offer, which the leader ignores while another copy of the site polls."""
        if self._recover_cohorts():
            self._loader.discard_snapshot()
            return
        self._next_offer_time = 0.0
        self._publish_offer(snapshot)
        self._stop_event.wait(POLL_DURATION)

    def _publish_offer(self, snapshot: OfferedSnapshot) -> None:
        if self._loader.take_offer_request():
            self._sent_offer = None
        offer, previous_offer = snapshot.offer, self._sent_offer
        if offer != previous_offer or time.monotonic() >= self._next_offer_time:
            # After a failure, the coordinator may hold either offer.
            self._sent_offer = None
            try:
                self._sent_offer = offer = self._send_ledger_and_offer(offer, previous_offer)
            except _RejectedCountError:
                # The stored offer may be wider than the steward's approval.
                build_offer = self._loader.build_empty_offer
                self._sent_offer = self._history.put_offer(build_offer, repeated_offer=previous_offer)
                raise
            self._last_committed_offer = offer
            self._next_offer_time = time.monotonic() + _OFFER_INTERVAL
        if offer != previous_offer:
            _logger.info(
                "offer_published", extra={"status": offer.status, "cohort_count": len(offer.cohorts)}
            )
        if offer.cohorts and time.monotonic() >= self._next_study_check:
            if compute_dictionary_digest(self._link.get_study().dictionary) != offer.dictionary_digest:
                _logger.warning("dictionary_changed", extra={"action": "run `fedcausal site snapshot` again"})
            self._next_study_check = time.monotonic() + _STUDY_CHECK_INTERVAL

    def _prepare_offer(self) -> Offer:
        """Return the offer of the current site.json, once the counts that it depends on are charged."""
        while not self._stop_event.is_set():
            snapshot = self._loader.get_snapshot()
            try:
                if not snapshot.offer.cohorts or self._releaser.charge_counts(snapshot):
                    return snapshot.offer
            except RefusalError as refusal:
                if refusal.reason == "spending_unconfirmed":
                    return replace(self._loader.build_empty_offer(), recovery_reason=refusal.reason)
                # A clone has spent the budget since the plan was made.
                self._loader.discard_snapshot()
                raise UnavailableError(f"the additions cannot be counted: {refusal.detail}") from None
            except InputError as error:
                raise _RejectedCountError(str(error)) from error
        raise _StoppedError

    def _send_ledger_and_offer(self, offer: Offer, repeated_offer: Offer | None) -> Offer:
        """The ledger comes first, because a restored coordinator takes an approved offer as confirming it."""
        put_offer = partial(
            self._history.put_offer, self._prepare_offer, check_ledger=self._ledger.check_replicas
        )
        if offer.status == "approved":
            # Under a new token, entries are accepted only once an offer has pinned the key.
            with suppress(AuthorizationError):
                self._ledger.repair_replicas()
                return put_offer(repeated_offer=repeated_offer)
        try:
            offer = put_offer(
                repeated_offer=repeated_offer,
                ledger_head_digest=self._ledger.chain.head_digest,
            )
        except AuthorizationError:
            # The offer depends on counts, whose charges need a pinned key too.
            self._history.put_offer(self._loader.build_empty_offer)
            self._ledger.repair_replicas()
            return put_offer()
        self._ledger.repair_replicas()
        return offer

    def _is_held(self, batch: WorkBatch) -> bool:
        return self._held_batches.contains_batch(batch)

    def _compute_continuously(self) -> None:
        """A batch whose charge fails is retried between the other batches, so that it blocks none."""
        uncharged: list[ComputedBatch] = []
        while not self._stop_event.is_set():
            if self._upload_slots.acquire(blocking=not uncharged):
                batch = self._held_batches.take_batch(blocking=not uncharged)
                if batch is None or self._stop_event.is_set():
                    self._upload_slots.release()
                else:
                    # A pass runs to its end even if the batch is dropped: a new leader usually repeats it.
                    try:
                        uncharged.append(self._compute_batch(batch))
                    except RefusalError as refusal:
                        self._queue_upload(batch, refusal.with_traceback(None))
            uncharged = [computed for computed in uncharged if not self._try_release_batch(computed)]

    def _try_release_batch(self, computed: ComputedBatch) -> bool:
        """Queue the batch's answers or its refusal. Return False if the charge must be sent again."""
        batch = computed.batch
        try:
            self._queue_upload(batch, self._releaser.release_batch(computed) if self._is_held(batch) else [])
        except RefusalError as refusal:
            self._queue_upload(batch, refusal.with_traceback(None))
        except _RETRIED_ERRORS as error:
            self._prepare_retry(error)
            return False
        except InputError as error:
            _logger.error("charges_rejected", extra={"batch_id": batch.batch_id, "cause": str(error)})
            self._queue_upload(batch, RefusalError("site_error", "the coordinator rejected the charges"))
        return True

    def _queue_upload(self, batch: WorkBatch, outcome: list[ChargedAnswer] | RefusalError) -> None:
        self._upload_queue.put((batch, outcome))
        self._loader.activity.set()

    def _compute_batch(self, batch: WorkBatch) -> ComputedBatch:
        try:
            return self._releaser.compute_batch(batch)
        except RefusalError:
            raise
        except Exception as error:
            # A refresh may have deleted the cohort during the pass.
            self._loader.get_snapshot().get_answerer(batch.cohort_id)
            _logger.error("computation_failed", extra=_describe_failure(error))
            raise RefusalError("site_error", "the computation failed; see the site's log") from None

    def _upload_continuously(self) -> None:
        while (item := self._upload_queue.get()) is not None:
            batch, outcome = item
            try:
                if isinstance(outcome, RefusalError):
                    raise outcome
                self._upload_answers(batch, outcome)
            except RefusalError as error:
                self._upload_refusal(Refusal(batch.batch_id, error.reason, error.detail, error.query_ids))
            if self._is_held(batch):
                self._held_batches.drop_batch(batch.batch_id)
            self._upload_slots.release()
            self._loader.activity.set()

    def _upload_answers(self, batch: WorkBatch, answers: list[ChargedAnswer]) -> None:
        def check_consent() -> None:
            if self._stop_event.is_set():
                raise _StoppedError
            # A withdrawal also stops answers that are already charged.
            self._loader.get_snapshot().get_answerer(batch.cohort_id)

        def send_page(page: tuple[ChargedAnswer, ...]) -> None:
            try:
                self._link.post_submission(Submission(answers=page), check_consent)
            except InputError as error:
                _logger.error("answers_rejected", extra={"batch_id": batch.batch_id, "cause": str(error)})
                raise RefusalError("site_error", "the coordinator rejected the answers") from None

        for page in _split_pages(answers):
            self._retry_request(partial(send_page, page))
            self._loader.activity.set()
        if answers:
            _logger.info("answers_released", extra={"batch_id": batch.batch_id, "answer_count": len(answers)})

    def _upload_refusal(self, refusal: Refusal) -> None:
        refusal = replace(refusal, detail=refusal.detail[:MAX_REFUSAL_DETAIL_LENGTH])
        _logger.warning(
            "batch_refused",
            extra={"batch_id": refusal.batch_id, "reason": refusal.reason, "detail": refusal.detail},
        )
        try:
            self._retry_request(lambda: self._link.post_submission(Submission(refusals=(refusal,))))
        except InputError as rejection:
            _logger.error("message_rejected", extra={"cause": str(rejection)})


def _split_pages(answers: Sequence[ChargedAnswer]) -> Iterator[tuple[ChargedAnswer, ...]]:
    start = byte_count = 0
    for end, charged in enumerate(answers, 1):
        byte_count += len(charged.answer.body) + _ANSWER_OVERHEAD_BYTES
        if byte_count >= TARGET_PAGE_BYTES or end == len(answers):
            yield tuple(answers[start:end])
            start, byte_count = end, 0


def _describe_failure(error: Exception) -> dict[str, str]:
    """An arbitrary exception's message may quote a record, so only its type and location are logged."""
    frame = traceback.extract_tb(error.__traceback__)[-1]
    cause = getattr(error, "public_message", None) or getattr(error, "strerror", None) or ""
    return {
        "error_type": type(error).__name__,
        "location": f"{frame.filename}:{frame.lineno}",
        "cause": cause,
    }
