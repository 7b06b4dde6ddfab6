"""A later release cannot compute a graph's explanations, so they must be complete before an upgrade."""

import pytest

from fedcausal.api import endpoints as api
from fedcausal.coordinator import explanations
from testbed.coordinator_cluster import wait_until
from tests.coordinator.test_explanations import download_bundle, list_entries


def test_graph_is_explained_again_when_the_consent_returns(cluster, create_site, monkeypatch):
    monkeypatch.setattr(explanations, "_BACKGROUND_DELAY", 0)
    site = create_site().start()
    site.send_offer(allows_evidence_bundles=False)
    cluster.wait_for_state(search_id := cluster.submit_search(max_depth=0), "published")
    download_bundle(cluster.analyst, search_id)
    if [entry.withheld_sites for entry in list_entries(cluster, search_id)] != [(site.name,)]:
        pytest.fail("the first explanations do not conceal the site")
    site.send_offer()
    wait_until(lambda: any(not entry.withheld_sites for entry in list_entries(cluster, search_id)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the status ignores missing explanations")
def test_cluster_is_ready_for_a_restart_only_once_its_graphs_are_explained(cluster, create_site, monkeypatch):
    monkeypatch.setattr(explanations, "_BACKGROUND_DELAY", 3600)
    create_site().start()
    cluster.wait_for_state(search_id := cluster.submit_search(max_depth=0), "published")
    wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
    assert list_entries(cluster, search_id)
