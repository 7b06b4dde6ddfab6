"""A later release cannot compute a graph's explanations, so they must be complete before an upgrade."""

import pytest

from fedcausal.coordinator import consent, explanations
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.state import records
from fedcausal.coordinator.workers.remote.pool import may_run_remotely
from testbed.coordinator_cluster import wait_until
from tests.coordinator.test_explanations import download_bundle, list_entries, read_explanations


def test_graph_is_explained_again_when_the_consent_returns(cluster, create_site, monkeypatch):
    monkeypatch.setattr(explanations, "_BACKGROUND_DELAY", 3600)
    site = create_site().start()
    site.send_offer(allows_evidence_bundles=False)
    cluster.wait_for_state(search_id := cluster.submit_search(max_depth=0), "published")
    download_bundle(cluster.analyst, search_id)
    if [entry.withheld_sites for entry in list_entries(cluster, search_id)] != [(site.name,)]:
        pytest.fail("the first explanations do not conceal the site")
    site.send_offer()
    monkeypatch.setattr(explanations, "_BACKGROUND_DELAY", 0)
    wait_until(lambda: any(not entry.withheld_sites for entry in list_entries(cluster, search_id)))


def test_withheld_evidence_is_explained_too_but_not_served(cluster, create_site, monkeypatch):
    site, run_export_task, tasks = create_site().start(), Services.run_export_task, []

    async def record_task(services, task):
        tasks.append(task)
        return await run_export_task(services, task)

    monkeypatch.setattr(Services, "run_export_task", record_task)
    monkeypatch.setattr(explanations, "_BACKGROUND_DELAY", 0)
    site.send_offer(allows_evidence_bundles=False)
    cluster.wait_for_state(search_id := cluster.submit_search(max_depth=0), "published")
    wait_until(lambda: len(list_entries(cluster, search_id)) == 2)
    assert [entry.withheld_sites for entry in list_entries(cluster, search_id)] == [(), (site.name,)]
    assert not any(may_run_remotely(task) for task in tasks if task.graph.search_id == search_id)
    for module in (records, consent):
        monkeypatch.setattr(module, "TEST_CODE_VERSION", records.TEST_CODE_VERSION + 1)
    assert not any(item.effects for item in read_explanations(download_bundle(cluster.analyst, search_id)))
    site.send_offer()
    assert any(item.effects for item in read_explanations(download_bundle(cluster.analyst, search_id)))
