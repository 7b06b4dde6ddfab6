"""No search waits for a cause that has ended, or for another search's site."""

import os
import signal
import time
from itertools import count

import pytest

from fedcausal.api import endpoints as api
from fedcausal.api.site_messages import WORK_PATH, WorkPoll
from fedcausal.coordinator import retries
from fedcausal.coordinator.sites import dispatch
from fedcausal.coordinator.workers import pool
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.settings import Quorum
from testbed.coordinator_cluster import wait_until
from testbed.scripted_site import DICTIONARY, create_table
from tests.coordinator.test_dispatch import add_batch
from tests.coordinator.test_roster_life_cycle import (
    SITE_TIMEOUT,
    check_graph,
    script_plan_work,
    start_sites,
    wait_for_plan_work,
)


def test_variable_that_the_dictionary_dropped_is_no_loss(cluster, create_site):
    site, dictionary = create_site().start(), Dictionary(DICTIONARY.variables[1:])
    api.SET_DICTIONARY.call(cluster.admin, dictionary)
    try:
        search_id = cluster.submit_search()
        cluster.wait_for_state(search_id, "paused")
        site.set_tables(create_table(0, variable_names=dictionary.names), dictionary=dictionary)
        site.send_offer()
        assert cluster.wait_for_graph(search_id).sites == (site.name,)
    finally:
        api.SET_DICTIONARY.call(cluster.admin, DICTIONARY)


def test_searches_that_wait_for_a_site_do_not_block_another(cluster, sites):
    script_plan_work(sites[0], "hold")
    start_sites(sites)
    waiting_ids = [cluster.submit_search(site_timeout=86400) for _ in range(2)]

    def is_waiting(search_id):
        progress = cluster.get_status(search_id).progress
        return (progress.phase, progress.pending_sites) == ("site_answers", (sites[0].name,))

    wait_until(lambda: all(map(is_waiting, waiting_ids)))
    graph = cluster.wait_for_graph(cluster.submit_search(site_timeout=SITE_TIMEOUT))
    assert [site.name for site in graph.excluded_sites] == sorted(
        {*cluster.list_revoked_sites(), sites[0].name}
    )
    script_plan_work(sites[0], "answer")
    for search_id in waiting_ids:
        check_graph(cluster, search_id, sites, {})


def test_site_that_keeps_offering_new_cohorts_times_out(cluster, sites):
    start_sites(sites[1:])
    row_counts = count(9000, -1)

    def offer_new_cohort():
        sites[0].set_tables(create_table(0, next(row_counts)))
        sites[0].send_offer()
        sites[0].send_message("POST", WORK_PATH, WorkPoll((), 0))
        return cluster.get_status(search_id).roster_version

    search_id = cluster.submit_search(site_timeout=SITE_TIMEOUT, max_depth=0)
    wait_until(offer_new_cohort)
    check_graph(cluster, search_id, sites, {sites[0].name: "timeout"})


def test_site_that_returned_after_a_timeout_gets_a_new_one_in_the_next_enrolment(cluster, create_site):
    failing, steady, late, unapproved = sites = [create_site(create_table(seed)) for seed in range(4)]
    late.choose_action = lambda batch: "hold"
    for site in (failing, steady):
        script_plan_work(site, "compute")
    start_sites(sites)
    unapproved.send_offer("not_approved")
    search_id = cluster.submit_search(site_timeout=SITE_TIMEOUT, quorum=Quorum(0.5, 0.1))
    wait_for_plan_work(failing)
    wait_until(lambda: cluster.get_status(search_id).progress.pending_sites == (failing.name, steady.name))
    late.choose_action = lambda batch: "answer"
    unapproved.send_offer()
    wait_until(lambda: not late.held_batches)
    time.sleep(SITE_TIMEOUT + 1)
    script_plan_work(failing, "site_error")
    script_plan_work(steady, "answer")
    assert cluster.wait_for_graph(search_id).sites == (steady.name, late.name, unapproved.name)


def test_killed_workers_pause_a_search_and_never_fail_it(cluster, create_site, monkeypatch):
    site, killed_pids, run_task = create_site().start(), [], pool._Worker.run_task

    async def kill_worker(worker, *arguments):
        killed_pids.append(worker._process.pid)
        os.kill(worker._process.pid, signal.SIGKILL)
        return await run_task(worker, *arguments)

    monkeypatch.setattr(retries, "_STARVATION_PAUSE", 0.2)
    with monkeypatch.context() as patch:
        patch.setattr(pool._Worker, "run_task", kill_worker)
        search_id = cluster.submit_search()
        assert "may lack memory" in cluster.wait_for_state(search_id, "paused").pause_reason
        wait_until(lambda: len(killed_pids) > retries._MAX_CRASH_COUNT)
    check_graph(cluster, search_id, [site], {})


def test_site_that_keeps_reading_outlasts_any_number_of_link_outages():
    queue = dispatch.SiteQueue(now=0)
    add_batch(queue, "batch")
    for now in range(300):
        if now % 10 < 4:
            queue.record_poll(WorkPoll(("batch",), now), now)
        assert not queue.check_overdue(waiting_since=0, timeout=20, now=now)


@pytest.mark.parametrize(
    ("behaviour", "max_duration"),
    [
        ("unheld_progress", 30),
        ("offers", 30),
        ("silence", 60),
        ("progress", dispatch.MAX_PROGRESS_DURATION + 30),
    ],
)
def test_site_that_never_answers_times_out(behaviour, max_duration):
    queue = dispatch.SiteQueue(now=0)
    add_batch(queue, "batch")
    held_ids = () if behaviour == "unheld_progress" else ("batch",)
    for now in range(0, int(max_duration), 10 if behaviour == "silence" else 1):
        queue.record_poll(WorkPoll(held_ids, now if "progress" in behaviour else 0), now)
        if behaviour == "offers":
            queue.record_new_offer(now)
    assert queue.check_overdue(waiting_since=0, timeout=20, now=max_duration)


def test_pause_does_not_blame_a_site_that_withdrew_before_the_submission(cluster, create_site):
    withdrawn, failing = create_site(), create_site()
    withdrawn.send_offer("withdrawn")
    failing.choose_action = lambda batch: "site_error"
    failing.start()
    status = cluster.wait_for_state(cluster.submit_search(), "paused")
    assert [site.name for site in status.excluded_sites] == [failing.name]
