"""Searches while a dictionary with a new variable is proposed, and has no official graph yet."""

import pytest

from fedcausal.api import endpoints as api
from fedcausal.api.site_messages import compute_dictionary_digest
from fedcausal.protocol.dictionary import Dictionary
from testbed.coordinator_cluster import wait_until
from testbed.scripted_site import DICTIONARY, create_table
from tests.coordinator.test_roster_life_cycle import read_roster, script_plan_work, start_sites

REDUCED_DICTIONARY = Dictionary(DICTIONARY.variables[1:])


def create_reduced_table(index, row_count=10_000):
    return create_table(index, row_count, REDUCED_DICTIONARY.names)


def approve_dictionary(sites):
    for site in sites:
        site.dictionary_digests[compute_dictionary_digest(DICTIONARY)] = None
        site.send_offer()


@pytest.fixture
def sites(cluster, create_site):
    """Five running sites that have approved only `REDUCED_DICTIONARY`."""
    sites = [create_site(create_reduced_table(index)) for index in range(5)]
    for site in sites:
        site.dictionary_digests.clear()
        site.set_tables(*site.tables, dictionary=REDUCED_DICTIONARY)
    start_sites(sites)
    return sites


@pytest.fixture
def first_roster(cluster, sites):
    api.SET_DICTIONARY.call(cluster.admin, REDUCED_DICTIONARY)
    roster = read_roster(cluster, cluster.wait_for_graph(cluster.submit_search()))
    api.SET_DICTIONARY.call(cluster.admin, DICTIONARY)
    return roster


def test_dictionary_without_a_quorum_does_not_prevent_a_new_plan(cluster, sites, first_roster):
    for index, site in enumerate(sites[:4]):
        site.refresh_tables(create_reduced_table(index, 9000), dictionary=REDUCED_DICTIONARY)
        site.send_offer()
    approve_dictionary([sites[0], sites[4]])
    sites[3].choose_action = lambda batch: "compute"
    search_id = cluster.submit_search()
    wait_until(lambda: cluster.get_status(search_id).progress.pending_sites == (sites[3].name,))
    sites[3].choose_action = lambda batch: "answer"
    roster = read_roster(cluster, graph := cluster.wait_for_graph(search_id))
    assert any("has a newer dictionary" in note for note in graph.notes)
    old_ids = set(first_roster.plan_rounds)
    assert [site.name for site in roster.sites[:4] if old_ids & set(site.cohorts[0].query_ids)] == []


def test_return_to_the_dictionary_in_service_keeps_the_paid_answers(cluster, sites, first_roster):
    sites[0].refresh_tables(create_table(0))
    approve_dictionary(sites[:4])
    cluster.wait_for_graph(cluster.submit_search(kind="exploratory"))
    sites[3].send_offer("withdrawn")
    roster = read_roster(cluster, cluster.wait_for_graph(cluster.submit_search()))
    assert [len(site.cohorts[0].query_ids) for site in roster.sites] == [2] * 4


def test_search_ends_if_the_only_holder_of_the_new_variable_fails(cluster, sites, first_roster):
    sites[1].set_tables(*sites[1].tables, create_reduced_table(5, 5000), dictionary=REDUCED_DICTIONARY)
    sites[0].refresh_tables(create_table(0))
    script_plan_work(sites[0], "site_error")
    approve_dictionary(sites[:4])
    assert len(cluster.wait_for_graph(cluster.submit_search()).sites) == 5


def test_site_that_joins_under_the_proposal_is_not_in_the_earlier_quorum(
    cluster, create_site, sites, first_roster
):
    start_sites(joiners := [create_site(create_table(index)) for index in range(2)])
    status = wait_for_outcome(cluster)
    reasons = {site.name: site.reason for site in status.excluded_sites}
    assert len(status.sites) == 5 and [reasons[site.name] for site in joiners] == ["not_approved"] * 2


def move_without_previous_export(sites):
    for index, site in enumerate(sites):
        site.dictionary_digests[compute_dictionary_digest(REDUCED_DICTIONARY)] = None
        site.set_tables(create_table(index, 9000))
        site.send_offer()


def wait_for_outcome(cluster):
    search_id = cluster.submit_search()
    wait_until(lambda: cluster.get_status(search_id).state in ("paused", "published"))
    return cluster.get_status(search_id)


def test_new_site_that_has_moved_before_its_first_answer_is_not_in_the_earlier_quorum(
    cluster, create_site, sites, first_roster
):
    start_sites(joiners := [create_site(create_table(index)) for index in range(2)])
    move_without_previous_export(joiners)
    status = wait_for_outcome(cluster)
    assert (status.state, len(status.sites)) == ("published", 5)


@pytest.mark.parametrize(("has_withdrawn", "expected"), [(True, "published"), (False, "paused")])
def test_site_that_has_moved_leaves_the_earlier_quorum_only_if_it_rejoins(
    cluster, sites, first_roster, has_withdrawn, expected
):
    for site in sites[:2] if has_withdrawn else ():
        site.send_offer("withdrawn")
    cluster.wait_for_graph(cluster.submit_search())
    move_without_previous_export(sites[:2])
    assert wait_for_outcome(cluster).state == expected


def test_site_of_the_official_graph_counts_without_its_earlier_approval(cluster, sites, first_roster):
    for site in sites[:2]:
        site.dictionary_digests.clear()
    approve_dictionary(sites[:2])
    assert "3 of 5 sites" in cluster.wait_for_state(cluster.submit_search(), "paused").pause_reason


def test_stored_only_graph_notes_the_proposal(cluster, sites, first_roster):
    graph = cluster.wait_for_graph(cluster.submit_search(kind="stored_only"))
    assert any("has a newer dictionary" in note for note in graph.notes)
