"""Rules that depend on which official graph a cluster has, if any."""

import pytest

from fedcausal.api import endpoints as api
from fedcausal.coordinator.state.commands.searches import DeleteSearch
from fedcausal.protocol.settings import Thresholds
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY
from tests.coordinator.test_roster_life_cycle import hold_publication


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, DICTIONARY) as running_cluster:
        yield running_cluster


def submit_search(cluster, min_effect):
    return cluster.submit_search(max_depth=0, thresholds=Thresholds(min_effect=min_effect))


def wait_for_roster(cluster, search_id):
    """Return whether the search got one."""
    wait_until(lambda: (status := cluster.get_status(search_id)).roster_versions or status.error)
    return bool(cluster.get_status(search_id).roster_versions)


@pytest.mark.parametrize("is_archived", [False, True])
def test_cancellation_permits_no_further_thresholds_for_withheld_evidence(cluster, create_site, is_archived):
    create_site().start().send_offer(allows_evidence_bundles=False)
    with hold_publication():
        search_id = submit_search(cluster, 0.21)
        assert wait_for_roster(cluster, search_id)
        api.CANCEL_SEARCH.call(cluster.analyst, search_id=search_id)
    if is_archived:
        cluster.commit(DeleteSearch(search_id))
    assert not wait_for_roster(cluster, submit_search(cluster, 0.22))
    cluster.wait_for_graph(submit_search(cluster, 0.21))


def test_simultaneous_searches_get_one_choice_of_thresholds_for_withheld_evidence(cluster, create_site):
    create_site().start().send_offer(allows_evidence_bundles=False)
    cluster.wait_for_graph(cluster.submit_search(kind="exploratory", max_depth=0))
    absent_site = create_site()
    search_ids = [submit_search(cluster, 0.211 + index / 1000) for index in range(12)]
    api.REVOKE_IDENTITY.call(cluster.admin, name=absent_site.name)
    assert sum(wait_for_roster(cluster, search_id) for search_id in search_ids) == 1


def test_search_without_a_submitted_site_needs_a_quorum_of_the_official_graph(cluster, create_site):
    sites = [create_site().start() for _ in range(2)]
    expected_sites = cluster.wait_for_graph(cluster.submit_search(max_depth=0)).sites
    for site in sites:
        site.send_offer("withdrawn")
    cluster.wait_for_state(search_id := cluster.submit_search(max_depth=0), "paused")
    sites[0].send_offer()
    wait_until(lambda: "no site is available" not in cluster.get_status(search_id).pause_reason)
    assert "1 of 2 sites" in cluster.get_status(search_id).pause_reason
    sites[1].send_offer()
    assert cluster.wait_for_graph(search_id).sites == expected_sites
