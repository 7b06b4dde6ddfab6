"""Every published graph is compared with the pooled reference over the roster that it carries."""

import asyncio
import os
import signal
import time
from concurrent import futures
from contextlib import contextmanager
from threading import Event
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.api.site_messages import CONSENT_PATH, Consent, decode_message
from fedcausal.coordinator.searches.attempt import SearchAttempt
from fedcausal.coordinator.searches.run import SearchRun
from fedcausal.coordinator.workers import messages, pool
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.encoding import encode_arrays
from fedcausal.protocol.errors import NotFoundError
from fedcausal.protocol.queries import CountQuery, MomentQuery
from fedcausal.protocol.settings import Quorum, Thresholds
from testbed.coordinator_cluster import wait_until
from testbed.scripted_site import (
    DICTIONARY,
    compute_reference,
    compute_roster_reference,
    create_table,
    is_plan_batch,
)

# Longer than a poll, so that a healthy site never times out.
SITE_TIMEOUT = 3.0


def start_sites(sites):
    for site in sites:
        site.start()


def script_plan_work(site, action):
    site.choose_action = lambda batch: action if is_plan_batch(batch) else "answer"


def wait_for_plan_work(site):
    wait_until(lambda: any(map(is_plan_batch, list(site.held_batches.values()))))


def read_roster(cluster, graph):
    return api.GET_ROSTER.call(cluster.analyst, roster_version=graph.roster_version)


def check_graph(cluster, search_id, sites, expected_exclusions):
    graph = cluster.wait_for_graph(search_id)
    exclusions = {site.name: site.reason for site in graph.excluded_sites}
    assert exclusions == cluster.list_revoked_sites() | expected_exclusions
    assert set(graph.sites) == {site.name for site in sites} - set(expected_exclusions)
    assert graph == compute_roster_reference(sites, graph, read_roster(cluster, graph))
    status = cluster.get_status(search_id)
    assert graph.roster_version == status.roster_version
    assert (graph.test_count, len(graph.edges)) == (status.progress.test_count, status.progress.edge_count)
    assert all(count == 1 for site in sites for count in site.charge_counts.values())
    return graph


def test_repeated_search_needs_no_site_and_no_new_test(cluster, sites):
    start_sites(sites)
    graph = check_graph(cluster, cluster.submit_search(), sites, {})
    assert graph == compute_reference(sites, graph)
    test_count = api.LIST_TESTS.call(cluster.analyst, roster_version=graph.roster_version).total_count
    for site in sites:
        site.stop()
    assert cluster.wait_for_graph(cluster.submit_search()) == graph
    assert api.LIST_TESTS.call(cluster.analyst, roster_version=graph.roster_version).total_count == test_count


def test_invited_site_that_never_connects_is_named(cluster, sites):
    start_sites(sites[1:])
    check_graph(cluster, cluster.submit_search(site_timeout=SITE_TIMEOUT), sites, {sites[0].name: "timeout"})


def test_site_that_times_out_charges_no_other_site_and_later_answers_the_committed_plan(cluster, sites):
    script_plan_work(sites[0], "hold")
    start_sites(sites)
    search_id = cluster.submit_search(site_timeout=SITE_TIMEOUT)
    wait_until(lambda: cluster.get_status(search_id).progress.pending_sites == (sites[0].name,))
    first = check_graph(cluster, search_id, sites, {sites[0].name: "timeout"})
    assert first.outside_contributors == (sites[0].name,)
    charge_counts = [site.charge_counts.copy() for site in sites[1:]]
    script_plan_work(sites[0], "answer")
    second = check_graph(cluster, cluster.submit_search(), sites, {})
    assert second.outside_contributors == () and charge_counts == [site.charge_counts for site in sites[1:]]
    assert read_roster(cluster, second).plan == read_roster(cluster, first).plan


def test_slow_site_is_awaited_and_delays_no_other_site(cluster, sites):
    sites[0].choose_action = lambda batch: "compute"
    start_sites(sites)
    search_id = cluster.submit_search(site_timeout=SITE_TIMEOUT)
    wait_until(
        lambda: all(any(name == "moments" for _, name in list(site.charge_counts)) for site in sites[1:])
    )
    time.sleep(SITE_TIMEOUT + 1)
    assert cluster.get_status(search_id).progress.pending_sites == (sites[0].name,)
    sites[0].choose_action = lambda batch: "answer"
    check_graph(cluster, search_id, sites, {})


def test_search_pauses_without_a_quorum_and_resumes_with_every_returned_site(cluster, sites):
    for site in sites[:2]:
        script_plan_work(site, "hold")
    start_sites(sites)
    search_id = cluster.submit_search(site_timeout=SITE_TIMEOUT)
    status = cluster.wait_for_state(search_id, "paused")
    assert "3 of 5 sites" in status.pause_reason
    assert [site.name for site in status.excluded_sites] == [site.name for site in sites[:2]]
    with pytest.raises(NotFoundError, match="paused"):
        api.GET_GRAPH.call(cluster.analyst, search_id=search_id)
    for site in sites[:2]:
        script_plan_work(site, "answer")
    check_graph(cluster, search_id, sites, {})
    assert len(cluster.get_status(search_id).roster_versions) == 1


def test_quorum_is_measured_against_the_roster_as_submitted(cluster, sites):
    sites[0].choose_action = lambda batch: "over_budget"
    script_plan_work(sites[1], "over_budget")
    start_sites(sites)
    # Three sites are 75% of the plan's sources, but only 60% of the submitted one.
    status = cluster.wait_for_state(cluster.submit_search(quorum=Quorum(0.7, 0.1)), "paused")
    assert "3 of 5 sites" in status.pause_reason


def test_loss_of_the_largest_site_pauses_the_search(cluster, create_site):
    sites = [
        create_site(create_table(0, 40_000)),
        *(create_site(create_table(index, 5_000)) for index in range(1, 5)),
    ]
    sites[0].choose_action = lambda batch: "answer" if batch.queries == (CountQuery(),) else "site_error"
    start_sites(sites)
    assert "of the records" in cluster.wait_for_state(cluster.submit_search(), "paused").pause_reason


def test_loss_of_a_variable_pauses_only_searches_that_use_it(cluster, create_site):
    shared_names, lost_name = DICTIONARY.names[:-1], DICTIONARY.names[-1]
    sites = [
        create_site(),
        *(create_site(create_table(index, 11_000, shared_names)) for index in range(1, 5)),
    ]
    sites[0].choose_action = lambda batch: "over_budget"
    start_sites(sites)
    quorum, exclusions = Quorum(required_variables=(lost_name,)), {sites[0].name: "over_budget"}
    assert lost_name in cluster.wait_for_state(cluster.submit_search(quorum=quorum), "paused").pause_reason
    graph = check_graph(
        cluster, cluster.submit_search(variables=shared_names, quorum=quorum), sites, exclusions
    )
    assert not any(site.lost_variables for site in graph.excluded_sites)

    search_id = cluster.submit_search(quorum=Quorum(required_variables=shared_names))
    graph = check_graph(cluster, search_id, sites, exclusions)
    assert {site.name: site.lost_variables for site in graph.excluded_sites}[sites[0].name] == (lost_name,)
    assert any(f"lost {lost_name!r}" in note and sites[0].name in note for note in graph.notes)


def test_small_sites_do_not_count_against_the_quorum(cluster, create_site):
    sites = [create_site(), *(create_site(create_table(index, 5)) for index in range(1, 4))]
    start_sites(sites)
    check_graph(cluster, cluster.submit_search(), sites, {site.name: "too_few_records" for site in sites[1:]})


def test_small_cohort_is_left_out_and_its_site_stays(cluster, create_site):
    site = create_site(create_table(0), create_table(1, 5), create_table(2)).start()
    graph = cluster.wait_for_graph(cluster.submit_search())
    roster = api.GET_ROSTER.call(cluster.analyst, roster_version=graph.roster_version)
    assert [cohort.cohort_id for cohort in roster.sites[0].cohorts] == list(site.answerers)[::2]


@pytest.mark.parametrize("reason", ["withdrawn", "revoked"])
def test_site_that_leaves_is_dropped_although_it_has_answered(cluster, sites, reason):
    script_plan_work(sites[1], "hold")
    start_sites(sites)
    search_id = cluster.submit_search(quorum=Quorum(0.8, 0.7))
    wait_for_plan_work(sites[1])
    wait_until(lambda: cluster.get_status(search_id).progress.pending_sites == (sites[1].name,))
    if reason == "withdrawn":
        sites[0].send_offer("withdrawn")
    else:
        api.REVOKE_IDENTITY.call(cluster.admin, name=sites[0].name)
    script_plan_work(sites[1], "answer")
    check_graph(cluster, search_id, sites, {sites[0].name: reason})


@pytest.mark.parametrize(
    "change", ["excluded_variable", "replacement", "not_approved", "no_export", "refresh"]
)
def test_answers_that_a_site_retracts_before_the_publication_are_not_used(cluster, sites, change):
    start_sites(sites)
    first = cluster.wait_for_graph(cluster.submit_search())
    # Every answer of the next search is stored, so it asks no site.
    with hold_publication() as is_computed:
        search_id = cluster.submit_search(quorum=Quorum(0.8, 0.7))
        wait_until(is_computed.is_set)
        names = DICTIONARY.names[1:] if change == "excluded_variable" else DICTIONARY.names
        change_tables = sites[0].refresh_tables if change == "refresh" else sites[0].set_tables
        change_tables(create_table(5, variable_names=names))
        is_empty = change in ("not_approved", "no_export")
        sites[0].send_offer(change if is_empty else "approved")
    graph = check_graph(cluster, search_id, sites, {sites[0].name: change} if is_empty else {})
    if change == "refresh":
        assert graph.roster_version == first.roster_version
    elif not is_empty:
        assert [cohort.cohort_id for cohort in read_roster(cluster, graph).sites[0].cohorts] == list(
            sites[0].answerers
        )


def test_exclusion_is_not_confirmed_between_the_last_check_and_the_publication(cluster, sites, monkeypatch):
    is_checked, is_released, publish_graph = Event(), Event(), SearchRun._publish_graph

    async def wait_and_publish(*arguments):
        is_checked.set()
        await asyncio.to_thread(is_released.wait)
        await publish_graph(*arguments)

    def exclude_variable():
        sites[0].set_tables(create_table(7, variable_names=DICTIONARY.names[1:]))
        sites[0].send_offer()
        return cluster.get_status(search_id).state

    monkeypatch.setattr(SearchRun, "_publish_graph", wait_and_publish)
    start_sites(sites)
    search_id = cluster.submit_search(max_depth=0)
    wait_until(is_checked.is_set)
    with futures.ThreadPoolExecutor(1) as executor:
        state_at_confirmation = executor.submit(exclude_variable)
        futures.wait([state_at_confirmation], timeout=2)
        is_released.set()
    graph = cluster.wait_for_graph(search_id)
    assert state_at_confirmation.result() == "published" or sites[0].name not in graph.sites


@contextmanager
def hold_searches():
    """Yield an event that is set once a search has decided some tests. No search ends within the block."""
    is_held, is_released, handle_call = Event(), Event(), SearchAttempt._handle_call

    async def handle_and_wait(attempt, call, attachment):
        reply = await handle_call(attempt, call, attachment)
        if isinstance(call, messages.CommitTests):
            await attempt._wait_for_commits()
            is_held.set()
            while not is_released.is_set():
                await asyncio.sleep(0.02)
        return reply

    with mock.patch.object(SearchAttempt, "_handle_call", handle_and_wait):
        try:
            yield is_held
        finally:
            is_released.set()


@contextmanager
def hold_publication():
    """Yield an event that is set once a graph is computed. Its search continues after the block."""
    is_computed, is_released, compute_graph = Event(), Event(), SearchAttempt.compute_graph

    async def compute_and_wait(attempt):
        if (graph := await compute_graph(attempt)) is not None:
            is_computed.set()
            await asyncio.to_thread(is_released.wait)
        return graph

    with mock.patch.object(SearchAttempt, "compute_graph", compute_and_wait):
        try:
            yield is_computed
        finally:
            is_released.set()


def test_site_that_replaces_its_export_while_it_owes_answers_takes_part_with_the_new_one(cluster, sites):
    script_plan_work(sites[0], "hold")
    start_sites(sites)
    search_id = cluster.submit_search(quorum=Quorum(0.8, 0.7))
    wait_for_plan_work(sites[0])
    (replaced_id,) = sites[0].answerers
    sites[0].choose_action = lambda batch: "hold" if batch.cohort_id == replaced_id else "answer"
    sites[0].set_tables(create_table(5))
    sites[0].send_offer()
    graph = check_graph(cluster, search_id, sites, {})
    assert [cohort.cohort_id for cohort in read_roster(cluster, graph).sites[0].cohorts] == list(
        sites[0].answerers
    )
    wait_until(lambda: not sites[0].held_batches)


def test_site_that_joins_is_part_of_the_next_search(cluster, create_site):
    sites = [create_site().start()]
    first = check_graph(cluster, cluster.submit_search(), sites, {})
    sites.append(create_site().start())
    assert check_graph(cluster, cluster.submit_search(), sites, {}).roster_version != first.roster_version


def test_new_offer_resumes_a_search_that_a_refusal_paused(cluster, create_site):
    site = create_site()
    site.choose_action = lambda batch: "over_budget"
    site.start()
    search_id = cluster.submit_search()
    assert "over_budget" in cluster.wait_for_state(search_id, "paused").pause_reason
    site.choose_action = lambda batch: "answer"
    site.send_message("PUT", "/v1/site/offer", replace(site.build_offer(), lifetime_rho=2.0))
    check_graph(cluster, search_id, [site], {})


@pytest.mark.parametrize(
    "is_altered",
    [
        lambda query: query == CountQuery(),
        lambda query: query == MomentQuery(),
        lambda query: getattr(query, "round", "") == "families",
        lambda query: getattr(query, "round", "") == "follow_up",
    ],
    ids=["count", "moment", "families", "follow_up"],
)
@pytest.mark.parametrize(
    "body", [b"\xc1", encode_arrays({"record_count": np.zeros(3)})], ids=["bytes", "arrays"]
)
def test_malformed_answer_excludes_its_site(cluster, sites, is_altered, body):
    sites[0].alter_body = lambda query, correct_body: body if is_altered(query) else correct_body
    start_sites(sites)
    check_graph(
        cluster, cluster.submit_search(quorum=Quorum(0.8, 0.7)), sites, {sites[0].name: "invalid_answer"}
    )


def test_cancellation_drops_the_work_of_sites(cluster, create_site):
    site = create_site()
    site.choose_action = lambda batch: "hold"
    site.start()
    search_id = cluster.submit_search()
    wait_until(lambda: site.held_batches)
    assert api.CANCEL_SEARCH.call(cluster.analyst, search_id=search_id).state == "cancelled"
    wait_until(lambda: not site.held_batches)
    assert not site.charge_counts


def test_concurrent_searches_share_answers_and_the_last_official_one_wins(cluster, create_site):
    sites = [create_site().start(), create_site().start()]
    search_ids = [
        cluster.submit_search(),
        cluster.submit_search(thresholds=Thresholds(alpha=0.001)),
        cluster.submit_search(kind="exploratory", max_depth=1),
    ]
    for search_id in search_ids:
        graph = cluster.wait_for_graph(search_id)
        assert graph == compute_reference(sites, graph)
    assert api.GET_GRAPH.call(cluster.analyst, search_id=api.LATEST).search_id == search_ids[1]


@pytest.mark.parametrize("task_type", [messages.DeriveRound, messages.RunSearch])
def test_crashed_worker_is_replaced(cluster, create_site, monkeypatch, task_type):
    site, killed_pids, run_task = create_site().start(), [], pool._Worker.run_task

    async def kill_first_worker(worker, task, *arguments):
        if isinstance(task, task_type) and not killed_pids:
            killed_pids.append(worker._process.pid)
            os.kill(worker._process.pid, signal.SIGKILL)
        return await run_task(worker, task, *arguments)

    monkeypatch.setattr(pool._Worker, "run_task", kill_first_worker)
    check_graph(cluster, cluster.submit_search(), [site], {})
    assert killed_pids


def test_dictionary_in_service_serves_until_a_quorum_has_approved_the_new_one(cluster, sites):
    start_sites(sites)
    first = cluster.wait_for_graph(cluster.submit_search())
    charge_counts = [site.charge_counts.copy() for site in sites]
    extended = build_dictionary([*DICTIONARY.variables, Variable("zinc", "continuous")])
    expected_records = tuple(
        replace(item, waiting=replace(item.waiting, has_waiting_dictionary=True))
        for item in first.site_records
    )
    api.SET_DICTIONARY.call(cluster.admin, extended)
    try:
        for site in sites[:4]:
            graph = cluster.wait_for_graph(cluster.submit_search())
            [note] = set(graph.notes) - set(first.notes)
            assert "has a newer dictionary" in note
            assert tuple(item for item in graph.notes if item != note) == first.notes
            assert graph == replace(first, notes=graph.notes, site_records=expected_records)
            site.set_tables(*site.tables, dictionary=extended)
            site.send_offer()
        graph = check_graph(cluster, cluster.submit_search(), sites, {sites[4].name: "not_approved"})
        assert read_roster(cluster, graph).dictionary == extended
        assert "current dictionary" in graph.excluded_sites[-1].detail
        assert charge_counts == [site.charge_counts for site in sites]
    finally:
        api.SET_DICTIONARY.call(cluster.admin, DICTIONARY)


def test_site_reads_what_its_stored_offer_permits(create_site):
    def read_consent():
        return decode_message(site.connection.send_request("GET", CONSENT_PATH).content, Consent)

    site = create_site(create_table(0, variable_names=DICTIONARY.names[1:]))
    nothing = Consent((), False, cohort_ids=(), study_names=("default",))
    assert read_consent() == nothing
    site.send_offer()
    names, cohort_ids = tuple(sorted(DICTIONARY.names[1:])), tuple(site.answerers)
    assert read_consent() == Consent(names, True, cohort_ids=cohort_ids, study_names=("default",))
    site.send_offer("not_approved", allows_evidence_bundles=False)
    assert read_consent() == nothing
