from itertools import count

import msgspec
import pytest

from fedcausal.api.site_messages import MAX_BATCH_QUERY_COUNT, WorkPoll
from fedcausal.coordinator.sites.dispatch import (
    MAX_RESTART_COUNT,
    REFUSAL_RETRY_INTERVAL,
    Batch,
    SiteQueue,
    split_queries,
)

QUERY = msgspec.Raw(b"\xc0")


def add_batch(queue, batch_id, query_ids=("a", "b")):
    return queue.add_batch(Batch(batch_id, "cohort", dict.fromkeys(query_ids, QUERY)))


def get_update(queue, held=(), now=0.0):
    update = queue.build_update(WorkPoll(held, 0), {"cohort"}, now)
    return [(batch.batch_id, len(batch.queries)) for batch in update.batches], update.dropped_batch_ids


def test_only_unanswered_queries_are_sent():
    queue = SiteQueue(now=0)
    add_batch(queue, "trial")
    add_batch(queue, "nightly", query_ids=("a", "c", "d"))
    queue.record_answers("cohort", {"a"}, 0.0)
    assert get_update(queue) == ([("trial", 1), ("nightly", 2)], ())
    queue.record_answers("cohort", {"b"}, 0.0)
    assert get_update(queue, held=("nightly", "trial")) == ([], ("trial",))


def test_shared_batch_is_dropped_with_its_last_search():
    queue = SiteQueue(now=0)
    first, second = add_batch(queue, "batch"), add_batch(queue, "batch")
    queue.release_batch(first)
    assert get_update(queue, held=("batch",)) == ([], ())
    queue.release_batch(second)
    assert get_update(queue, held=("batch",)) == ([], ("batch",))


def test_refused_batch_is_issued_again_later():
    queue = SiteQueue(now=0)
    add_batch(queue, "batch")
    queue.record_refusal("batch", "site_error", "", 0.0)
    assert get_update(queue, now=REFUSAL_RETRY_INTERVAL - 1) == ([], ())
    assert get_update(queue, now=REFUSAL_RETRY_INTERVAL) == ([("batch", 2)], ())


def test_site_that_crashes_in_every_pass_stops_counting_as_progressing():
    queue = SiteQueue(now=0)
    queue.record_poll(WorkPoll((), 0), 0.0)
    add_batch(queue, "batch")
    for now in range(1, 100):
        queue.record_poll(WorkPoll(("batch",), now % 10), now)
    assert queue.last_progress_at == 10 * MAX_RESTART_COUNT + 9
    queue.record_answers("cohort", {"a"}, 100)
    queue.record_poll(WorkPoll(("batch",), 50), 101)
    assert queue.last_progress_at == 101


@pytest.mark.parametrize(("has_restarts", "expected_time"), [(False, 99), (True, 10 * MAX_RESTART_COUNT + 9)])
def test_lower_progress_count_is_a_restart_only_under_another_boot_id(has_restarts, expected_time):
    queue = SiteQueue(now=0)
    add_batch(queue, "batch")
    for now in range(1, 100):
        boot_id = f"boot {now // 10 * has_restarts}"
        progress_count = now % 10 if has_restarts or now % 10 == 0 else now
        queue.record_poll(WorkPoll(("batch",), progress_count, boot_id), now)
    assert queue.last_progress_at == expected_time


def test_large_request_is_split_into_batches_with_distinct_ids():
    queries = dict.fromkeys(map(str, range(MAX_BATCH_QUERY_COUNT + 1)), QUERY)
    batches = dict(split_queries("cohort", queries))
    assert [len(query_ids) for query_ids in batches.values()] == [MAX_BATCH_QUERY_COUNT, 1]


def find_timeout_time(queue, waiting_since, timeout=300):
    return next(now for now in count(waiting_since) if queue.check_overdue(waiting_since, timeout, now))


def test_site_that_stays_silent_gets_no_second_full_timeout():
    queue = SiteQueue(now=1000)
    assert find_timeout_time(queue, waiting_since=1000) == 1300
    assert find_timeout_time(queue, waiting_since=1400) == 1405
    assert find_timeout_time(queue, waiting_since=1400, timeout=600) == 1600

    queue.record_poll(WorkPoll((), 0), now=2100)
    assert find_timeout_time(queue, waiting_since=2100) == 2400


@pytest.mark.parametrize(
    ("last_poll_at", "expected_time"), [(None, 1030), (100, 1030), (900, 1200), (999, 1299)]
)
def test_silence_before_a_wait_counts_but_leaves_time_to_start(last_poll_at, expected_time):
    queue = SiteQueue(now=0)
    if last_poll_at:
        queue.record_poll(WorkPoll((), 0), last_poll_at)
    assert find_timeout_time(queue, waiting_since=1000) == expected_time


def test_site_that_returns_within_the_grace_period_gets_the_full_timeout():
    queue = SiteQueue(now=0)
    assert not queue.check_overdue(waiting_since=1000, timeout=300, now=1020)
    queue.record_poll(WorkPoll((), 0), now=1020)
    assert find_timeout_time(queue, waiting_since=1000) == 1320
