"""A graph that is published during a rolling upgrade never gets its explanations (E7, O6, O8).

Pass release 0.9.0 as --earlier. The operator upgrades the followers, lets a search finish, and then stops the
leader. The control waits 40 s before that stop.
"""

import time

from operator_harness import hash_bundle_members
from tool_harness import OPTIONS, Cluster, log_event, run_scenario, wait_until


def upgrade_replica(cluster, name):
    cluster.stop_node(name)
    cluster.start_node(name, OPTIONS.executable)

    def has_caught_up():
        status, health = cluster.send_request(name, "GET", "/health")
        return status == 200 and health["has_quorum"] and health["role"] in ("leader", "follower")

    assert wait_until(has_caught_up, 120), f"{name} has not caught up 120 s after its restart"


def check_explanations():
    assert OPTIONS.earlier, "pass --earlier with the executable of release 0.9.0"
    with Cluster(executable=OPTIONS.earlier) as cluster:
        cluster.deploy_nodes()
        leader_id = cluster.get_leader_status()["replica_id"]
        for name in cluster.replicas:
            if name != leader_id:
                upgrade_replica(cluster, name)
        assert cluster.get_leader_status()["replica_id"] == leader_id, "the leader has changed"
        cluster.publish_search("nightly")
        assert cluster.wait_for_health(), "the cluster is not healthy before the last restart"
        if OPTIONS.control:
            time.sleep(40)
        upgrade_replica(cluster, leader_id)
        cluster.executable = OPTIONS.executable
        assert cluster.wait_for_health(120), "the cluster is not healthy 120 s after the upgrade"
        time.sleep(15)
        edge = cluster.get_resource("/v1/graphs/nightly/edges")["edges"][0]
        cluster.log_command("explain", edge["source"], edge["target"])
        exit_code = cluster.log_command("effect", edge["source"], edge["target"]).returncode
        log_event("members:", members := sorted(hash_bundle_members(cluster.download_bundle("nightly"))))
        if "explanations.msgpack" in members:
            return False, "the graph has its published explanations"
        return True, f"the official graph has no published explanations, and `effect` exits with {exit_code}"


run_scenario(check_explanations)
