import threading
from unittest import mock

import pytest

from fedcausal.api import site_messages as messages
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.errors import AuthorizationError, InputError
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery
from fedcausal.queries import executor
from fedcausal.site.lifecycle.enrolment import enrol_site, withdraw_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory
from fedcausal.site.publication.computation import AnswerComputer
from tests.support.fake_coordinator import WAIT_TIMEOUT, DroppedConnectionError, get_refusal_reason
from tests.support.site_harness import (
    DICTIONARY,
    FIT_QUERIES,
    PLAN_QUERIES,
    SCREENING_QUERIES,
    SECRET,
    generate_table,
)


class PausedExecutor:
    """Holds a request's first pass over the records until `resume` is set."""

    def __init__(self, monkeypatch):
        self.entered, self.resume, self.call_count = threading.Event(), threading.Event(), 0
        compute_answers = executor.compute_answers

        def compute_after_pause(*arguments, **options):
            self.call_count += 1
            self.entered.set()
            assert self.resume.wait(WAIT_TIMEOUT)
            return compute_answers(*arguments, **options)

        monkeypatch.setattr(executor, "compute_answers", compute_after_pause)
        monkeypatch.setattr(AnswerComputer, "prepare_summaries", lambda *arguments: False)


def test_site_releases_the_same_bytes_as_the_pooled_reference(network, coordinator):
    network.create_site().start()
    queries = [*SCREENING_QUERIES, *PLAN_QUERIES, FIT_QUERIES[0]]
    table, keys, (cohort,) = generate_table(), SiteKeys(SECRET), coordinator.wait_for_offer().cohorts
    expected = CohortAnswerer(table, DICTIONARY, cohort, create_keyed_factory(keys), 2).compute_bodies(
        queries, {}
    )
    assert coordinator.request_answers(queries) == expected
    assert cohort.variable_names == table.variable_names


def test_prerequisites_are_charged_with_the_answer_they_shape(network, coordinator):
    site = network.create_site().start()
    assert list(coordinator.request_answers([MomentQuery()])) == [MomentQuery()]
    charges = messages.verify_ledger_entry(coordinator.entries[-1]).charges
    assert [charge.purpose for charge in charges] == ["count", "marginals", "moments"]
    coordinator.request_answers([CountQuery(), MarginalQuery(), MomentQuery()])
    assert coordinator.charges == list(charges)
    assert (
        site.get_spending().rho
        == coordinator.spent_rho
        == pytest.approx(sum(c.rho for c in coordinator.all_charges))
    )


def test_stored_answers_need_no_second_pass_after_a_restart(network, coordinator, monkeypatch):
    site = network.create_site().start()
    expected = coordinator.request_answers(SCREENING_QUERIES)
    site.stop()
    monkeypatch.delattr(executor, "compute_answers")
    site.start()
    assert coordinator.request_answers(SCREENING_QUERIES) == expected


@pytest.mark.parametrize("row_count", [0, 9, 60])
def test_cohort_with_too_few_records_releases_nothing(network, coordinator, row_count):
    network.create_site(generate_table(row_count=row_count)).start()
    for queries in ([CountQuery()], [MomentQuery()], FIT_QUERIES[:3]):
        assert coordinator.request_answers(queries) == messages.Refusal(mock.ANY, "too_few_records")
    assert not coordinator.released_bodies
    assert len(coordinator.charges) == 1


def test_withdrawal_and_approval_apply_to_a_running_site(network, coordinator):
    site = network.create_site().start()
    expected = coordinator.request_answers([CountQuery()])
    cohort_id = coordinator.offer.cohorts[0].cohort_id
    withdraw_site(site.path)
    assert get_refusal_reason(coordinator.request_answers([CountQuery()], cohort_id)) == "withdrawn"
    assert coordinator.wait_for_offer(lambda offer: offer.status == "withdrawn").cohorts == ()
    site.approve()
    assert coordinator.request_answers([CountQuery()]) == expected


def test_withdrawal_during_a_pass_stops_its_charge_and_release(network, coordinator, monkeypatch):
    paused = PausedExecutor(monkeypatch)
    site = network.create_site().start()
    batch_id = coordinator.issue_batch(SCREENING_QUERIES)
    assert paused.entered.wait(WAIT_TIMEOUT)
    withdraw_site(site.path)
    paused.resume.set()
    assert get_refusal_reason(coordinator.wait_for_outcome(batch_id)) == "withdrawn"
    assert not coordinator.charges and not coordinator.released_bodies


def test_refresh_during_a_pass_refuses_the_replaced_cohort(network, coordinator, monkeypatch):
    paused = PausedExecutor(monkeypatch)
    site = network.create_site().start()
    batch_id = coordinator.issue_batch(SCREENING_QUERIES)
    assert paused.entered.wait(WAIT_TIMEOUT)
    take_snapshot(site.path, generate_table(seed=1), DICTIONARY)
    coordinator.wait_for_offer(
        lambda offer: coordinator.batches[batch_id].cohort_id not in offer.answerable_ids
    )
    paused.resume.set()
    assert get_refusal_reason(coordinator.wait_for_outcome(batch_id)) == "unknown_cohort"
    assert not coordinator.charges


def test_work_for_a_cancelled_run_is_dropped_and_polls_continue_during_a_pass(
    network, coordinator, monkeypatch
):
    paused = PausedExecutor(monkeypatch)
    network.create_site().start()
    coordinator.issue_batch(SCREENING_QUERIES)
    assert paused.entered.wait(WAIT_TIMEOUT)
    with coordinator.condition:
        coordinator.batches.clear()
        request_count = len(coordinator.requests)
    coordinator.wait_until(lambda: len(coordinator.requests) > request_count + 2)
    paused.resume.set()
    coordinator.request_answers([CountQuery()])
    assert len(coordinator.charges) == len(coordinator.released_bodies) == 1
    coordinator.wait_until(lambda: len(coordinator.progress_counts) > 1)


@pytest.mark.parametrize("stage", ["before", "after"])
def test_every_request_survives_a_dropped_connection(network, coordinator, stage):
    dropped = set()

    def drop_once(hook_stage, method, path):
        if hook_stage == stage and (method, path) not in dropped:
            dropped.add((method, path))
            raise DroppedConnectionError

    coordinator.hook = drop_once
    network.create_site().start()
    assert len(coordinator.request_answers(SCREENING_QUERIES)) == len(SCREENING_QUERIES)
    coordinator.wait_until(lambda: len(dropped) == 8)
    assert len(coordinator.charges) == len(SCREENING_QUERIES)


def test_rejected_charge_releases_nothing_and_the_site_keeps_serving(network, coordinator, monkeypatch):
    network.create_site().start()
    coordinator.wait_for_offer()
    with monkeypatch.context() as patch:
        patch.setattr(coordinator, "_append_entry", lambda entry: (400, b'{"detail": "over quota"}'))
        assert coordinator.request_answers(SCREENING_QUERIES).reason == "site_error"
    assert not coordinator.released_bodies
    assert len(coordinator.request_answers(SCREENING_QUERIES)) == len(SCREENING_QUERIES)


def test_new_invitation_applies_to_a_running_site(network, coordinator):
    site = network.create_site().start()
    expected = coordinator.request_answers([CountQuery()])
    coordinator.token = "token-2"
    enrol_site(site.path, coordinator.invitation)
    assert coordinator.request_answers([CountQuery()]) == expected
    assert len(coordinator.charges) == 1


def test_revoked_token_stops_the_boot(network, coordinator):
    site = network.create_site()
    coordinator.token = "token-2"
    assert isinstance(site.start().wait_for_exit(), AuthorizationError)


def test_second_process_in_one_directory_is_refused(network, coordinator):
    site = network.create_site().start()
    coordinator.wait_for_offer()
    error = type(site)(site.path).start().wait_for_exit()
    assert isinstance(error, InputError) and "is running" in str(error)
