"""Rosters whose cohorts have answered different plans. Each graph equals its reference, and verifies."""

import pytest

from fedcausal.api import endpoints as api
from fedcausal.coordinator.state.commands.administration import ExpireUnusedData
from fedcausal.coordinator.state.commands.searches import DeleteSearch
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.settings import Quorum
from testbed.coordinator_cluster import wait_until
from testbed.scripted_site import DICTIONARY, create_table
from tests.coordinator.test_bundles import download_bundle
from tests.coordinator.test_roster_life_cycle import check_graph, read_roster, script_plan_work, start_sites


@pytest.fixture
def run_search(cluster, tmp_path):
    def run_checked_search(sites, expected_exclusions=None, **settings):
        search_id = cluster.submit_search(**settings)
        graph = check_graph(cluster, search_id, sites, expected_exclusions or {})
        path = download_bundle(cluster.analyst, search_id, tmp_path / "evidence.zip")
        assert verify_bundle(path).outcome == "consistent"
        return graph, read_roster(cluster, graph)

    return run_checked_search


def refresh_site(site, *arguments, **options):
    site.refresh_tables(*arguments, **options)
    site.send_offer()


def test_site_that_has_not_refreshed_keeps_its_answers_to_the_earlier_plan(sites, run_search):
    start_sites(sites)
    (_, first), charge_counts = run_search(sites), sites[4].charge_counts.copy()
    sites[4].stop()
    for index, site in enumerate(sites[:4]):
        refresh_site(site, create_table(index, 9000))
    _, second = run_search(sites)
    assert second.plan != first.plan and second.earlier_plans == (first.plan,)
    assert second.sites[4] == first.sites[4] and sites[4].charge_counts == charge_counts


def test_new_variable_extends_the_plan_and_gets_its_edges(cluster, create_site, run_search):
    reduced = Dictionary(DICTIONARY.variables[1:])
    sites = [create_site(create_table(index, 10_000, reduced.names)) for index in range(3)]
    for site in sites:
        site.set_tables(*site.tables, dictionary=reduced)
    api.SET_DICTIONARY.call(cluster.admin, reduced)
    start_sites(sites)
    _, first = run_search(sites)
    api.SET_DICTIONARY.call(cluster.admin, DICTIONARY)
    charge_counts = [site.charge_counts.copy() for site in sites[1:]]
    refresh_site(sites[0], create_table(3, 30_000))
    graph, second = run_search(sites)
    assert second.plan.base == first.plan and charge_counts == [site.charge_counts for site in sites[1:]]
    assert any(DICTIONARY.names[0] in (edge.source, edge.target) for edge in graph.edges)
    assert any(edge.weakest_test and edge.weakest_test.key.method == "family" for edge in graph.edges)


def test_exploratory_search_derives_no_plan_from_less_than_the_official_quorum(cluster, sites, run_search):
    for site in sites[:2]:
        site.choose_action = lambda batch: "site_error"
    start_sites(sites)
    cluster.wait_for_state(cluster.submit_search(), "paused")
    search_id = cluster.submit_search(kind="exploratory", quorum=Quorum(0.5, 0.1))
    assert "needs the official quorum, but 3 of 5" in cluster.wait_for_state(search_id, "paused").pause_reason
    assert not any(name == "families" for site in sites for _, name in site.charge_counts)


def test_answers_of_a_departed_source_outlast_its_searches(cluster, sites, run_search):
    start_sites(sites)
    cluster.wait_for_graph(first_id := cluster.submit_search(kind="exploratory", max_depth=0))
    sites[0].send_offer("withdrawn")
    cluster.commit(DeleteSearch(first_id))
    for _ in range(3):
        cluster.commit(ExpireUnusedData(1.0, 10.0))
    graph, _ = run_search(sites, {sites[0].name: "withdrawn"})
    assert graph.outside_contributors == (sites[0].name,)


def test_paused_search_runs_again_while_the_sites_answer_the_plan(cluster, create_site):
    site = create_site()
    site.choose_action = lambda batch: "site_error"
    site.start()
    cluster.wait_for_state(search_id := cluster.submit_search(), "paused")
    script_plan_work(site, "compute")
    site.lifetime_rho = 2.0
    site.send_offer()
    assert cluster.wait_for_state(search_id, "running").pause_reason == ""


def test_site_that_rejoins_after_two_new_plans_keeps_its_answers(sites, run_search):
    start_sites(sites)
    _, first = run_search(sites)
    sites[4].send_offer("withdrawn")
    for row_count in (9000, 8000):
        for index, site in enumerate(sites[:4]):
            refresh_site(site, create_table(index, row_count))
        run_search(sites, {sites[4].name: "withdrawn"})
    sites[4].send_offer()
    graph, last = run_search(sites)
    assert last.sites[4] == first.sites[4] and last.earlier_plans == (first.plan,)
    assert any(f"{sites[4].name!r} have answered an earlier query plan" in note for note in graph.notes)


def test_exploratory_search_derives_no_plan_without_a_site_that_the_official_one_awaits(cluster, sites):
    sites[0].choose_action = lambda batch: "hold"
    start_sites(sites)
    official_id = cluster.submit_search(site_timeout=600)
    wait_until(lambda: cluster.get_status(official_id).progress.pending_sites == (sites[0].name,))
    search_id = cluster.submit_search(kind="exploratory", site_timeout=0.5)

    def has_stopped_waiting():
        status = cluster.get_status(search_id)
        return status.state != "queued" and status.progress.phase and not status.progress.pending_sites

    wait_until(has_stopped_waiting)
    sites[0].choose_action = lambda batch: "answer"
    roster = read_roster(cluster, cluster.wait_for_graph(official_id))
    assert [len(item.sources) for item in roster.plan.rounds] == [5, 5]
    cluster.wait_for_graph(search_id)
