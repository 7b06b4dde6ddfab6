"""A coordinator cannot make a site use memory, threads or disk without bound."""

import gc
import sqlite3
import threading
from contextlib import closing

import httpx
import pytest

from fedcausal.api import site_messages as messages
from fedcausal.privacy.ledger import LedgerChain, LedgerError
from fedcausal.protocol.queries import CountQuery
from fedcausal.protocol.roster import ANSWER_CODE_VERSION
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.site.publication.release import Releaser
from fedcausal.site.service.leader_connection import LeaderConnection
from fedcausal.site.storage import answer_store
from fedcausal.transport.connection import Connection, Request, Route
from tests.support.fake_coordinator import WAIT_TIMEOUT, get_refusal_reason
from tests.support.site_harness import ROW_LEVEL_QUERIES

# About 1 KB each, when encoded.
LARGE_QUERY = RowLevelQuery("w" * 250, "x" * 250, ("y" * 250, "z" * 250))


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
            (
                messages.WorkBatch(
                    str(index), "official", "cohort", (LARGE_QUERY,) * 2000, ANSWER_CODE_VERSION
                ),
            ),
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
    details = [coordinator.wait_for_outcome(batch_id).detail for batch_id in batch_ids]
    assert all("which the cohort lacks" in detail for detail in details)


def test_rejected_charges_do_not_fill_the_answer_store(network, coordinator, monkeypatch):
    monkeypatch.setattr(answer_store, "MAX_UNPAID_COUNT", 8, raising=False)
    site = network.create_site().start()
    coordinator.request_answers(ROW_LEVEL_QUERIES[:20])
    monkeypatch.setattr(coordinator, "_append_entry", lambda entry: (400, b'{"detail": "rejected"}'))
    for start in range(20, 80, 4):
        assert get_refusal_reason(coordinator.request_answers(ROW_LEVEL_QUERIES[start : start + 4]))
    with closing(sqlite3.connect(site.directory.answers_path)) as database:
        assert 22 <= database.execute("SELECT COUNT(*) FROM answers").fetchone()[0] <= 22 + 20


def test_forged_ledger_entries_are_bounded():
    chain, forged_chain = LedgerChain("north", b"k" * 32), LedgerChain("north", b"x" * 32)
    charges = [messages.Charge("cohort", "query", 0.0, 0.0, bytes(32))] * messages.MAX_ENTRY_CHARGE_COUNT
    with pytest.raises(LedgerError, match="other keys"):
        for _ in range(70):
            signed_entry = forged_chain.build_entry(0, "official", charges)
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
