"""A follower derives the leader's plan round too, and commits its own copy after a failover."""

import asyncio

from fedcausal.api import endpoints as api
from fedcausal.coordinator.searches.plan_standby import follow_derivations
from fedcausal.coordinator.workers import messages
from fedcausal.protocol.settings import Quorum
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY, ScriptedSite, compute_reference, create_table


def test_new_leader_derives_no_round_twice(tmp_path, monkeypatch):
    versions_by_replica = {}

    def record_derivations(name, node):
        run_task, versions = node.services.compute_pool.run_task, versions_by_replica.setdefault(name, [])

        async def record_task(task, handle_call):
            if isinstance(task, messages.DeriveRound):
                versions.append(task.sources.version)
                if name == leader_id:
                    await asyncio.Event().wait()
            return await run_task(task, handle_call)

        async def start_following():
            return asyncio.create_task(
                follow_derivations(node.services, lambda: name != leader_id and not node.is_leading)
            )

        monkeypatch.setattr(node.services.compute_pool, "run_task", record_task)
        return cluster.run_coroutine(start_following())

    with Cluster(tmp_path, DICTIONARY, replica_count=3) as cluster:
        wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
        leader_id = cluster.find_leader_id()
        tasks = [record_derivations(name, node) for name, node in cluster.nodes.items()]
        sites = [ScriptedSite(cluster.invite(f"site_{index}"), create_table(index)) for index in range(2)]
        sites[1].choose_action = lambda batch: "site_error"
        try:
            for site in sites:
                site.start()
            search_id = cluster.submit_search(max_depth=1, quorum=Quorum(0.5, 0.1))
            wait_until(lambda: all(versions_by_replica.values()))
            cluster.stop_replica(leader_id)
            graph = cluster.wait_for_graph(search_id)
        finally:
            for site in sites:
                site.stop()
                site.connection.close()
            for task in tasks:
                task.get_loop().call_soon_threadsafe(task.cancel)
    assert graph == compute_reference(sites[:1], graph)
    (first_version,) = versions_by_replica[leader_id]
    assert all(versions.count(first_version) == 1 for versions in versions_by_replica.values())
