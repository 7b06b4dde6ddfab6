"""The running site: threads that poll for work, compute and charge answers, and upload them."""

import logging
import queue
import secrets
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from fedcausal.api.site_messages import (
    MAX_REFUSAL_DETAIL_LENGTH,
    POLL_DURATION,
    TARGET_PAGE_BYTES,
    ChargedAnswer,
    Refusal,
    Submission,
    WorkBatch,
    WorkPoll,
)
from fedcausal.protocol.errors import (
    AuthorizationError,
    FedcausalError,
    InputError,
    NotFoundError,
    UnavailableError,
)
from fedcausal.site.publication.authorization import RefusalError
from fedcausal.site.publication.computation import AnswerComputer
from fedcausal.site.publication.loader import AuthorityLoader
from fedcausal.site.publication.release import ComputedBatch, Releaser
from fedcausal.site.publication.timing import ActivityMonitor
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.service.held_batches import HeldBatches
from fedcausal.site.service.offer_publisher import OfferPublisher

_RETRY_DELAY = 0.2
# A heartbeat follows the last poll or heartbeat by this many seconds.
_HEARTBEAT_INTERVAL = 2.5
# For each further second of a poll. The longest poll then ends 1 s before a heartbeat is due.
_HEARTBEAT_EXTENSION = 2 / 3
_HEARTBEAT_CHECK_INTERVAL = 0.25
_REJECTION_DELAY = 2.0
_RETRIED_ERRORS = (UnavailableError, AuthorizationError, NotFoundError)
# Without a batch, the computing thread looks for a new cohort to prepare at this interval, in seconds.
_PREPARATION_INTERVAL = 1.0
# Bounds the memory of answers that wait for a slow upload.
_MAX_PENDING_UPLOAD_COUNT = 4
# What an answer's key, signature and salt add to its body, at most.
_ANSWER_OVERHEAD_BYTES = 512

_Result = TypeVar("_Result")
_SIGNAL_CHECK_INTERVAL = 0.5

_logger = logging.getLogger(__name__)


class _StoppedError(Exception):
    """Unwinds a thread once the agent is stopping."""


class SiteAgent:
    def __init__(
        self,
        link: CoordinatorLink,
        loader: AuthorityLoader,
        publisher: OfferPublisher,
        computer: AnswerComputer,
        releaser: Releaser,
        activity: ActivityMonitor,
        stop_event: threading.Event,
        set_studies: Callable[[Sequence[str]], None],
    ) -> None:
        self._set_studies = set_studies
        self._link = link
        self._loader = loader
        self._publisher = publisher
        self._computer = computer
        self._releaser = releaser
        self._activity = activity
        self._stop_event = stop_event
        self._held_batches = HeldBatches()
        self._upload_queue: queue.Queue[tuple[WorkBatch, list[ChargedAnswer] | RefusalError] | None] = (
            queue.Queue()
        )
        self._upload_slots = threading.Semaphore(_MAX_PENDING_UPLOAD_COUNT)
        self._progress_count = 0
        self._polled_at = time.monotonic()
        self._poll_duration = POLL_DURATION
        self._boot_id = secrets.token_hex(8)
        self._failure: BaseException | None = None

    def run(self, stop_timeout: float) -> None:
        """Serve until the stop event is set, or raise the error that ended a thread.

        A thread still busy after `stop_timeout` seconds is abandoned, which is as safe as a crash.
        """
        loops = (
            self._poll_continuously,
            self._compute_continuously,
            self._upload_continuously,
            self._send_heartbeats,
        )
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
                self._publisher.retract_outdated_offer()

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
        self._publisher.request_offer()
        self._link.reload_credential()

    def _poll_continuously(self) -> None:
        while True:
            self._retry_request(self._poll_once)

    def _send_heartbeats(self) -> None:
        """Stay connected while the polling thread seals additions, or downloads a batch over a slow link."""
        while not self._stop_event.wait(_HEARTBEAT_CHECK_INTERVAL):
            extension = _HEARTBEAT_EXTENSION * (self._poll_duration - POLL_DURATION)
            if time.monotonic() - self._polled_at > _HEARTBEAT_INTERVAL + extension:
                self._polled_at = time.monotonic()
                self._link.send_heartbeat()

    def _poll_once(self) -> None:
        self._progress_count += self._activity.take_progress()
        try:
            if not self._publisher.publish_offer():
                # The leader ignores the offer of a site without its records while another copy polls.
                # The further studies have records of their own, and only a poll would otherwise list them.
                if study_names := self._link.get_consent().study_names:
                    self._set_studies(study_names)
                self._stop_event.wait(POLL_DURATION)
                return
            held_ids, history_digest = self._held_batches.list_ids(), self._publisher.history_digest
            poll = WorkPoll(
                held_ids,
                self._progress_count,
                self._boot_id,
                history_digest,
                sends_heartbeats=True,
                duration=self._poll_duration,
            )
            self._polled_at = time.monotonic()
            update, refusals = self._link.poll_work(poll)
        except InputError as error:
            _logger.error("message_rejected", extra={"cause": str(error)})
            self._stop_event.wait(_REJECTION_DELAY)
            return
        self._set_studies(update.study_names)
        self._poll_duration = update.poll_duration
        if update.needs_offer:
            self._publisher.request_offer()
        for batch_id in update.dropped_batch_ids:
            self._held_batches.drop_batch(batch_id)
        if not all(map(self._held_batches.add_batch, update.batches)):
            # The next poll returns the other batches again, without waiting.
            self._stop_event.wait(_RETRY_DELAY)
        for refusal in refusals:
            self._upload_refusal(refusal)

    def _is_held(self, batch: WorkBatch) -> bool:
        return self._held_batches.contains_batch(batch)

    def _compute_continuously(self) -> None:
        """A batch whose charge fails is retried between the other batches, so that it blocks none."""
        uncharged: list[ComputedBatch] = []
        while not self._stop_event.is_set():
            if self._upload_slots.acquire(blocking=not uncharged):
                batch = self._held_batches.take_batch(0) if uncharged else self._wait_for_batch()
                if batch is None or self._stop_event.is_set():
                    self._upload_slots.release()
                else:
                    # A pass runs to its end even if the batch is dropped: a new leader usually repeats it.
                    try:
                        uncharged.append(self._compute_batch(batch))
                    except RefusalError as refusal:
                        self._queue_upload(batch, refusal.with_traceback(None))
            uncharged = [computed for computed in uncharged if not self._try_release_batch(computed)]

    def _wait_for_batch(self) -> WorkBatch | None:
        """Compute the summaries of new cohorts until a batch arrives. Return None once the agent stops."""
        timeout = 0.0
        while not (batch := self._held_batches.take_batch(timeout)) and not self._stop_event.is_set():
            timeout = 0.0 if self._prepare_summaries() else _PREPARATION_INTERVAL
        return batch

    def _prepare_summaries(self) -> bool:
        """A failure is only logged, because a request for the summaries computes them again."""
        authority = self._loader.get_authority()
        try:
            return (
                self._computer.prepare_summaries(authority)
                or self._computer.prepare_sample(authority)
                or self._computer.prepare_kernel(authority)
            )
        except RefusalError:
            return False
        except Exception as error:
            _logger.warning("preparation_failed", extra=_describe_failure(error))
            return False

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
        self._activity.record_activity()

    def _compute_batch(self, batch: WorkBatch) -> ComputedBatch:
        try:
            computed = self._releaser.compute_batch(batch)
            restore_answers = partial(
                self._releaser.restore_earlier_answers, computed, self._link.fetch_paid_answer
            )
            return self._releaser.compute_batch(batch) if self._retry_request(restore_answers) else computed
        except (RefusalError, _StoppedError):
            raise
        except Exception as error:
            # A refresh may have deleted the cohort during the pass.
            authority = self._loader.get_authority()
            if authority.is_replaced(authority.get_cohort(batch.cohort_id)[0]):
                raise RefusalError("unknown_cohort", f"cohort {batch.cohort_id} was replaced") from None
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
                self._upload_refusal(Refusal(batch.batch_id, error.reason, error.detail))
            if self._is_held(batch):
                self._held_batches.drop_batch(batch.batch_id)
            self._upload_slots.release()
            self._activity.record_activity()

    def _upload_answers(self, batch: WorkBatch, answers: list[ChargedAnswer]) -> None:
        def check_consent() -> None:
            if self._stop_event.is_set():
                raise _StoppedError
            # A withdrawal also stops answers that are already charged.
            self._loader.get_authority().get_cohort(batch.cohort_id)

        def send_page(page: tuple[ChargedAnswer, ...]) -> None:
            try:
                self._link.post_submission(Submission(answers=page), check_consent)
            except InputError as error:
                _logger.error("answers_rejected", extra={"batch_id": batch.batch_id, "cause": str(error)})
                raise RefusalError("site_error", "the coordinator rejected the answers") from None

        for page in _split_pages(answers):
            self._retry_request(partial(send_page, page))
            self._activity.record_activity()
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
