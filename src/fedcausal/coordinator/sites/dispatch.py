"""One site's outstanding work. It lives on the leader only: a new leader derives it again by replay."""

from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from itertools import islice

import msgspec

from fedcausal.api.site_messages import (
    MAX_BATCH_BYTES,
    MAX_BATCH_QUERY_COUNT,
    MAX_EXTENDED_TIMEOUT,
    MAX_HELD_BATCH_COUNT,
    MAX_POLL_DURATION,
    POLL_DURATION,
    Requester,
    WorkBatch,
    WorkPoll,
    WorkUpdate,
    encode_message,
)
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.roster import ANSWER_CODE_VERSION

# A site that has not polled for this many seconds is offline.
OFFLINE_TIMEOUT = 5.0
# Without an explicit site_timeout, a site is lost after this many seconds without a connection.
RESTART_GRACE_PERIOD = 20.0
# Without an explicit site_timeout, a connected site gets this many seconds to make progress.
PROGRESS_TIMEOUT = 300.0
# With a site_timeout, a site that was already silent when a wait began gets at least this many seconds.
START_GRACE_PERIOD = 30.0
# A refused batch is issued again after this many seconds, or when the site's offer changes.
REFUSAL_RETRY_INTERVAL = 30.0
# A site that restarts more often than this without delivering an answer no longer counts as progressing.
MAX_RESTART_COUNT = 3
# Between two answers, this many returns from silence and new offers each restart the site's timeout.
MAX_RENEWAL_COUNT = 3
# Seconds for which reported progress extends a wait, counted from the last answer or renewal.
MAX_PROGRESS_DURATION = 4 * 3600.0
# A poll takes the leader's event loop over 1 ms.
_IDLE_POLLS_PER_SECOND = 150

# Query id to the query's MessagePack encoding, which the leader forwards without decoding.
EncodedQueries = Mapping[str, msgspec.Raw]


@dataclass(eq=False)
class Batch:
    batch_id: str
    cohort_id: str
    unanswered: dict[str, msgspec.Raw]
    requester: Requester | None = None
    # The number of searches that wait for the batch.
    reference_count: int = 0
    # The reason and detail of the last refusal.
    refusal: tuple[str, str] | None = None
    issue_at: float = 0.0


def choose_poll_duration(site_count: int) -> float:
    return min(max(site_count / _IDLE_POLLS_PER_SECOND, POLL_DURATION), MAX_POLL_DURATION)


def choose_grace_period(poll_duration: float) -> float:
    """A site that is asked for longer polls also extends its timeouts, which delays its return."""
    return RESTART_GRACE_PERIOD + (MAX_EXTENDED_TIMEOUT if poll_duration > POLL_DURATION else 0.0)


def split_queries(cohort_id: str, queries: EncodedQueries) -> Iterator[tuple[str, list[str]]]:
    """Yield each batch's id and query ids. They do not depend on which answers are stored."""
    query_ids = iter(queries)
    while part := list(islice(query_ids, MAX_BATCH_QUERY_COUNT)):
        yield compute_digest(encode_canonical([cohort_id, part])), part


class SiteQueue:
    """No I/O. `now` is a monotonic time in seconds."""

    def __init__(self, now: float, silent_since: float | None = None) -> None:
        """`silent_since` applies until the site's first contact, and defaults to `now`."""
        self.last_poll_at = self._last_contact_at = float("-inf")
        self._silent_since = now if silent_since is None else silent_since
        self._first_silent_at = min(self._silent_since, now)
        self.last_progress_at = float("-inf")
        self._created_at = now
        # As the last poll states it.
        self.sends_heartbeats = True
        self._batches: dict[str, Batch] = {}
        self._progress_count, self._boot_id = 0, ""
        self._restart_count = self._renewal_count = 0
        self._renewed_at = float("-inf")
        # When a wait first timed out, if the site has not polled since.
        self._timed_out_at = float("inf")

    def check_overdue(self, waiting_since: float, timeout: float, now: float) -> bool:
        """Return whether a wait has timed out. Silence before the wait counts too."""
        start = waiting_since
        if not self.is_online(now):
            start = min(start, max(self.last_poll_at, self._first_silent_at))
        grace_period = OFFLINE_TIMEOUT if self._timed_out_at <= waiting_since else START_GRACE_PERIOD
        progress_at = min(self.last_progress_at, max(waiting_since, self._renewed_at) + MAX_PROGRESS_DURATION)
        if now < max(max(start, progress_at) + timeout, waiting_since + min(timeout, grace_period)):
            return False
        if not self.is_online(now):
            self._timed_out_at = min(self._timed_out_at, now)
        return True

    def is_online(self, now: float) -> bool:
        return now - self.last_poll_at < OFFLINE_TIMEOUT

    def is_connected(self, now: float) -> bool:
        """Unlike `is_online`, this holds also for a site that is too busy to poll, and sends heartbeats."""
        return now - self._last_contact_at < OFFLINE_TIMEOUT

    def is_disconnected(self, now: float) -> bool:
        """A site that has yet to find a new leader is neither connected nor disconnected."""
        return now - self._silent_since >= OFFLINE_TIMEOUT

    def is_lost(self, now: float, grace_period: float) -> bool:
        """A site may have restarted during the election, so it first gets time to find this leader."""
        return now - self._silent_since >= grace_period and now - self._created_at >= OFFLINE_TIMEOUT

    def record_contact(self, now: float) -> None:
        self._last_contact_at = self._silent_since = now

    def add_batch(self, batch: Batch) -> Batch:
        """Return the batch to wait for, which searches with the same queries share."""
        if batch.unanswered:
            batch = self._batches.setdefault(batch.batch_id, batch)
        batch.reference_count += 1
        return batch

    def release_batch(self, batch: Batch) -> None:
        batch.reference_count -= 1
        if batch.reference_count == 0 and self._batches.get(batch.batch_id) is batch:
            del self._batches[batch.batch_id]

    def record_poll(self, poll: WorkPoll, now: float) -> None:
        self.record_contact(now)
        if poll.boot_id and poll.boot_id == self._boot_id and poll.progress_count < self._progress_count:
            # The site abandoned this poll, and its successor has arrived first.
            return
        self._boot_id, self.sends_heartbeats = poll.boot_id, poll.sends_heartbeats
        has_restarted = poll.progress_count < self._progress_count
        self._restart_count += has_restarted
        if not self._batches:
            self._restart_count = self._renewal_count = 0
        if not self.is_online(now):
            self._renew_timeout(now)
        is_working = not self._batches.keys().isdisjoint(poll.held_batch_ids)
        is_progress = has_restarted or (is_working and poll.progress_count > self._progress_count)
        if is_progress and self._restart_count <= MAX_RESTART_COUNT:
            self.last_progress_at = now
        self._progress_count, self.last_poll_at = poll.progress_count, now
        self._timed_out_at = float("inf")

    def _renew_timeout(self, now: float) -> None:
        self._renewal_count += bool(self._batches)
        if self._renewal_count <= MAX_RENEWAL_COUNT:
            self.last_progress_at = self._renewed_at = now

    def record_upload_progress(self, now: float) -> None:
        """An upload can fill the link and delay the site's polls, so it counts as a poll too."""
        self.record_contact(now)
        self.last_progress_at = self.last_poll_at = now

    def record_answers(self, cohort_id: str, query_ids: Collection[str], now: float) -> None:
        for batch in list(self._batches.values()):
            if batch.cohort_id != cohort_id:
                continue
            for query_id in batch.unanswered.keys() & query_ids:
                del batch.unanswered[query_id]
                self.last_progress_at = self._renewed_at = now
                self._restart_count = self._renewal_count = 0
            if not batch.unanswered:
                del self._batches[batch.batch_id]

    def record_refusal(self, batch_id: str, reason: str, detail: str, now: float) -> None:
        if (batch := self._batches.get(batch_id)) and batch.issue_at <= now:
            batch.refusal, batch.issue_at = (reason, detail), now + REFUSAL_RETRY_INTERVAL

    def record_invalid_answer(self, cohort_id: str, detail: str, now: float) -> None:
        for batch in self._batches.values():
            if batch.cohort_id == cohort_id:
                self.record_refusal(batch.batch_id, "invalid_answer", detail, now)

    def record_exceeded_quota(self, detail: str, now: float) -> None:
        for batch_id in self._batches:
            self.record_refusal(batch_id, "over_quota", detail, now)

    def record_new_offer(self, now: float) -> None:
        """The steward may have removed the cause of a refusal, so the site gets a new timeout."""
        self._renew_timeout(now)
        for batch in self._batches.values():
            batch.refusal, batch.issue_at = None, 0.0

    def get_cohort_id(self, batch_id: str) -> str | None:
        batch = self._batches.get(batch_id)
        return batch.cohort_id if batch else None

    def build_update(self, poll: WorkPoll, offered_cohort_ids: Collection[str], now: float) -> WorkUpdate:
        due = {
            batch_id: batch
            for batch_id, batch in self._batches.items()
            if batch.issue_at <= now and batch.cohort_id in offered_cohort_ids
        }
        held = set(poll.held_batch_ids)
        new = [batch for batch_id, batch in due.items() if batch_id not in held]
        batches, byte_count = [], 0
        for batch in map(_build_work_batch, new[: MAX_HELD_BATCH_COUNT - len(held)]):
            batches.append(batch)
            if (byte_count := byte_count + len(encode_message(batch))) > MAX_BATCH_BYTES:
                break
        return WorkUpdate(tuple(batches), tuple(sorted(held - due.keys())))


def _build_work_batch(batch: Batch) -> WorkBatch:
    queries = tuple(batch.unanswered.values())
    return WorkBatch(
        batch.batch_id,
        batch.cohort_id,
        queries,  # type: ignore[arg-type]
        ANSWER_CODE_VERSION,
        batch.requester,
    )
