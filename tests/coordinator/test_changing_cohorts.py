"""A site that keeps offering new cohorts does not hold a search."""

import asyncio
from itertools import count

from fedcausal.coordinator.searches.collection import AnswerCollector
from fedcausal.coordinator.sites.dispatch import SiteQueue
from fedcausal.coordinator.workers import messages
from fedcausal.protocol.settings import Quorum
from testbed.coordinator_cluster import Cluster
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table
from tests.coordinator.test_roster_life_cycle import check_graph, start_sites


def test_site_that_answers_only_the_counts_of_new_cohorts_is_excluded(tmp_path, monkeypatch):
    # Each answer renews the timeout. It could expire only on a stalled machine, and give another reason.
    monkeypatch.setattr(SiteQueue, "check_overdue", lambda *arguments: False)
    row_counts = count(1001)

    def replace_cohort(batch):
        if len(batch.queries) == 1 and batch.cohort_id in changing.answerers:
            return "answer"
        if batch.cohort_id in changing.answerers:
            changing.set_tables(create_table(1, next(row_counts)))
            changing.send_offer()
        return "hold"

    with Cluster(tmp_path, DICTIONARY) as cluster:
        honest = ScriptedSite(cluster.invite("honest"), create_table(0)).start()
        changing = ScriptedSite(cluster.invite("changing"), create_table(1, 1000))
        changing.choose_action = replace_cohort
        changing.start()
        try:
            search_id = cluster.submit_search(max_depth=0, site_timeout=2, quorum=Quorum(0.5, 0.5))
            graph = cluster.wait_for_graph(search_id)
        finally:
            honest.stop()
            changing.stop()
    assert [(site.name, site.reason) for site in graph.excluded_sites] == [("changing", "snapshot_changed")]


def test_offer_that_arrives_while_its_site_is_assessed_excludes_no_site(cluster, create_site, monkeypatch):
    sites = [create_site(create_table(seed, 5000)).start() for seed in range(2)]
    settings = {"max_depth": 0, "quorum": Quorum(0.5, 0.1)}
    cluster.wait_for_graph(cluster.submit_search(**settings))
    site, request_answers = sites[0], AnswerCollector.request_answers
    site.set_tables(create_table(2, 5000))
    site.send_offer()
    (replaced_id,) = site.answerers
    site.choose_action = lambda batch: "hold" if batch.cohort_id == replaced_id else "answer"

    async def replace_offer_during_request(collector, name, cohort_id, queries):
        key = await request_answers(collector, name, cohort_id, queries)
        if cohort_id == replaced_id:
            site.set_tables(create_table(3, 5000))
            await asyncio.to_thread(site.send_offer)
        return key

    monkeypatch.setattr(AnswerCollector, "request_answers", replace_offer_during_request)
    check_graph(cluster, cluster.submit_search(**settings), sites, {})


def test_site_that_replaces_its_export_during_every_derivation_is_excluded(cluster, sites, monkeypatch):
    pool, row_counts = cluster.nodes["replica-1"].services.compute_pool, count(9000)
    run_task = pool.run_task

    async def replace_export_and_run(task, handle_call):
        if isinstance(task, messages.DeriveRound):
            sites[0].set_tables(create_table(0, next(row_counts)))
            await asyncio.to_thread(sites[0].send_offer)
        return await run_task(task, handle_call)

    monkeypatch.setattr(pool, "run_task", replace_export_and_run)
    start_sites(sites)
    search_id = cluster.submit_search(max_depth=0, quorum=Quorum(0.8, 0.7))
    graph = check_graph(cluster, search_id, sites, {sites[0].name: "snapshot_changed"})
    assert graph.outside_contributors == ()
