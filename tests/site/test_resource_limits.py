"""A coordinator cannot make a site use memory, threads or disk without bound."""

import gc
import sqlite3
import threading
from contextlib import closing

import httpx
import pytest

from fedcausal.api import site_messages as messages
from fedcausal.privacy.ledger import LedgerChain, LedgerError
from fedcausal.privacy.reservations import Charge
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import Curve, Family, build_family_query
from fedcausal.protocol.queries import CountQuery
from fedcausal.protocol.roster import ANSWER_CODE_VERSION
from fedcausal.site.publication.release import MAX_DISTINCT_QUERY_COUNT, Releaser
from fedcausal.site.service.leader_connection import LeaderConnection
from fedcausal.site.storage import answer_store
from fedcausal.transport.connection import Connection, Request, Route
from tests.support.fake_coordinator import WAIT_TIMEOUT, get_refusal_reason
from tests.support.site_harness import FIT_QUERIES, SCREENING_QUERIES

# About 1 KB each, when encoded.
LARGE_QUERY = build_family_query([Family(Curve("w" * 225), tuple((Curve(name * 225),) for name in "xyz"))])


@pytest.mark.parametrize("is_dropped", [False, True])
def test_batches_that_wait_for_a_long_pass_take_bounded_memory(network, coordinator, monkeypatch, is_dropped):
    resume_event, compute_batch = threading.Event(), Releaser.compute_batch
    monkeypatch.setattr(
        Releaser,
        "compute_batch",
        lambda *arguments: resume_event.wait(WAIT_TIMEOUT) and compute_batch(*arguments),
    )
    monkeypatch.setattr(
        coordinator,
        "_poll_work",
        lambda poll: messages.encode_message(updates.pop() if updates else messages.WorkUpdate()),
    )
    updates = [
        messages.WorkUpdate(
            (messages.WorkBatch(str(index), "cohort", (LARGE_QUERY,) * 2000, ANSWER_CODE_VERSION),),
            (str(index + 1),) * is_dropped,
        )
        for index in range(20)
    ]
    # Reference cycles of an earlier test can still hold batches.
    gc.collect()
    network.create_site().start()
    coordinator.wait_until(lambda: not updates)
    held_count = sum(
        type(item) is messages.WorkBatch and item.cohort_id == "cohort" for item in gc.get_objects()
    )
    resume_event.set()
    monkeypatch.undo()
    assert 0 < held_count <= 10
    assert len(coordinator.request_answers([CountQuery()])) == 1


def test_batch_is_deferred_or_refused_by_its_size(network, coordinator):
    site = network.create_site().start()
    cohort_id = coordinator.wait_for_offer().cohorts[0].cohort_id
    assert "bytes" in coordinator.request_answers([LARGE_QUERY] * 9000).detail
    site.stop()
    batch_ids = [coordinator.issue_batch([LARGE_QUERY] * count, cohort_id) for count in (6000, 6000, 6000)]
    site.start()
    details = [getattr(coordinator.wait_for_outcome(batch_id), "detail", "") for batch_id in batch_ids]
    assert not any("bytes" in detail for detail in details)


def test_batch_with_too_many_distinct_queries_is_refused(network, coordinator):
    network.create_site().start()
    assert (
        "distinct queries" in coordinator.request_answers(FIT_QUERIES[: MAX_DISTINCT_QUERY_COUNT + 1]).detail
    )
    assert not coordinator.charges


def test_rejected_charges_do_not_fill_the_answer_store(network, coordinator, monkeypatch):
    monkeypatch.setattr(answer_store, "MAX_UNPAID_COUNT", 8, raising=False)
    site = network.create_site().start()
    coordinator.request_answers(FIT_QUERIES[:20])
    monkeypatch.setattr(coordinator, "_append_entry", lambda entry: (400, b'{"detail": "rejected"}'))
    for start in range(20, 80, 4):
        assert get_refusal_reason(coordinator.request_answers(FIT_QUERIES[start : start + 4]))
    with closing(sqlite3.connect(site.directory.answers_path)) as database:
        (answer_count,) = database.execute("SELECT COUNT(*) FROM answers").fetchone()
    assert 0 <= answer_count - 20 - len(SCREENING_QUERIES) <= 20


def test_forged_ledger_entries_are_bounded():
    chain, forged_chain = LedgerChain("north", b"k" * 32), LedgerChain("north", b"x" * 32)
    charges = [Charge(0, "cohort", "query", "count", Price(0.0, 0.0))] * messages.MAX_ENTRY_CHARGE_COUNT
    with pytest.raises(LedgerError, match="other keys"):
        for _ in range(70):
            signed_entry = forged_chain.build_entry(charges, {})
            chain.add_entry(signed_entry, chain.verify_successor(signed_entry))
            forged_chain._digests.append(signed_entry.digest)


def test_abandoned_requests_are_bounded(coordinator, monkeypatch):
    resume_event, routes = threading.Event(), []

    def announce_leader_and_hang(connection, route, request):
        routes.append(route)
        with connection._condition:
            connection._announced_route = Route("https://other")
            connection._condition.notify_all()
        resume_event.wait(WAIT_TIMEOUT)

    monkeypatch.setattr(Connection, "_send_attempt", announce_leader_and_hang)
    with closing(LeaderConnection(coordinator.invitation, 1, 1000)) as connection:
        for _ in range(100):
            with pytest.raises(httpx.TransportError):
                connection._send_attempt(Route(connection.url), Request("GET", messages.STUDY_PATH, 1))
    resume_event.set()
    assert len(routes) <= 16
