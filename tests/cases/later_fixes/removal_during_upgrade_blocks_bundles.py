"""A published graph's bundle stays readable if a replica is removed during a rolling upgrade (O6).

It needs `--earlier`. The leader is upgraded, and both followers are not. The control removes neither.
"""

import time

from tool_harness import OPTIONS, Cluster, run_scenario, wait_until


def run_removal():
    def find_leader_id():
        return wait_until(cluster.get_leader_status, 60)["replica_id"]

    def restart_replica(name, executable):
        def has_caught_up():
            status, health = cluster.send_request(name, "GET", "/health")
            return status == 200 and health["has_quorum"] and health["role"] in ("leader", "follower")

        cluster.stop_node(name)
        cluster.start_node(name, executable)
        assert wait_until(has_caught_up, 90), f"{name} has not caught up 90 s after its restart"
        time.sleep(2)

    def download_bundles():
        path = "/v1/graphs/first/evidence.zip"
        return [cluster.send_request(name, "GET", path, timeout=90) for name in cluster.replicas]

    with Cluster(site_count=2, variable_count=5, row_count=20_000, executable=OPTIONS.earlier) as cluster:
        cluster.deploy_nodes()
        cluster.publish_search("first")
        cluster.download_bundle("first")
        restart_replica(upgraded_id := min(set(cluster.replicas) - {find_leader_id()}), OPTIONS.executable)
        for _ in range(20):
            if (leader_id := find_leader_id()) == upgraded_id:
                break
            restart_replica(leader_id, OPTIONS.earlier)
        assert leader_id == upgraded_id, "the upgraded replica has lost 20 elections"
        if not OPTIONS.control:
            cluster.run_command("cluster", "remove-replica", name := min(set(cluster.replicas) - {leader_id}))
            cluster.stop_node(name)
            cluster.replicas.remove(name)
        responses = download_bundles()
        assert all(process.poll() is None for process in cluster.processes.values()), "a process has exited"
        cluster.upgrade_nodes()
        responses += download_bundles()
        statuses = [status for status, _ in responses]
        return set(statuses) != {200}, f"the statuses during and after the upgrade are {statuses}"


run_scenario(run_removal)
