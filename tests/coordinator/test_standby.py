"""A follower replays the running search, and continues it after a failover."""

import asyncio

import pytest

from fedcausal.api import endpoints as api
from fedcausal.coordinator.workers import messages
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import (
    DICTIONARY,
    ScriptedSite,
    compute_reference,
    create_table,
)
from tests.coordinator.test_replicas import list_tests
from tests.coordinator.test_roster_life_cycle import hold_searches


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, DICTIONARY, replica_count=3) as running_cluster:
        yield running_cluster


def start_following(cluster, node, monkeypatch):
    """Return the list that receives each of the replica's searches, with its worker's calls."""
    searches, run_task = [], node.services.compute_pool.run_task

    async def record_task(task, handle_call):
        async def record_call(call, attachment):
            calls.append(call)
            return await handle_call(call, attachment)

        searches.append((task, calls := []))
        return await run_task(task, record_call)

    async def start_task():
        return asyncio.create_task(node.services.follow_searches(lambda: node.get_leader_url() is not None))

    monkeypatch.setattr(node.services.compute_pool, "run_task", record_task)
    return searches, cluster.run_coroutine(start_task())


def wait_for_standby(searches, max_depth):
    def is_waiting_for_tests():
        task, calls = searches[-1] if searches else (None, [])
        return calls and task.settings.max_depth == max_depth and isinstance(calls[-1], messages.FollowTests)

    wait_until(is_waiting_for_tests)


def test_new_leader_continues_from_its_standby(cluster, monkeypatch):
    wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
    leader_id = cluster.find_leader_id()
    followers = {
        name: start_following(cluster, node, monkeypatch)
        for name, node in cluster.nodes.items()
        if name != leader_id
    }
    assert not any(node.has_remote_leader() for node in cluster.nodes.values())
    site = ScriptedSite(cluster.invite("site"), create_table(0))
    site.start()
    try:
        with hold_searches():
            cancelled_id, search_id = cluster.submit_search(max_depth=4), cluster.submit_search(max_depth=5)
            for searches, _ in followers.values():
                wait_for_standby(searches, max_depth=4)
            api.CANCEL_SEARCH.call(cluster.analyst, search_id=cancelled_id)
            for searches, _ in followers.values():
                wait_for_standby(searches, max_depth=5)
                assert not any(
                    isinstance(call, messages.CommitTests) for _, calls in searches for call in calls
                )
            task_counts = {name: len(searches) for name, (searches, _) in followers.items()}
            roster_version = cluster.get_status(search_id).roster_version
            decided_before = list_tests(cluster.analyst, roster_version)
            cluster.stop_replica(leader_id)
        successor_id = cluster.find_leader_id()
        graph = cluster.wait_for_graph(search_id)
    finally:
        site.stop()
        for _, task in followers.values():
            task.get_loop().call_soon_threadsafe(task.cancel)

    assert graph == compute_reference([site], graph)
    assert (
        decided_before
        and list_tests(cluster.analyst, roster_version)[: len(decided_before)] == decided_before
    )
    assert set(site.charge_counts.values()) == {1}
    searches = followers[successor_id][0]
    assert len(searches) == task_counts[successor_id], "the search was not replayed"
    assert any(isinstance(call, messages.CommitTests) for call in searches[-1][1])
