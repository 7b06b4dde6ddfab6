"""The audit trail calls a removal `applied` only if the replica was removed (A6).

The operator removes a paused follower, whose audit handover takes 5 s. The leader is killed in that time.
The control kills it after the response.
"""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from tool_harness import OPTIONS, Cluster, run_scenario


def run_removal():
    with Cluster(site_count=1, variable_count=4, row_count=2000) as cluster, ThreadPoolExecutor() as pool:
        cluster.deploy_nodes(has_sites=False)
        leader_id = cluster.get_leader_status()["replica_id"]
        follower_id = min(set(cluster.replicas) - {leader_id})
        path, follower = f"/v1/cluster/members/{follower_id}", cluster.processes[follower_id]
        follower.send_signal(signal.SIGSTOP)
        removal = pool.submit(cluster.send_request, leader_id, "DELETE", path)
        if OPTIONS.control:
            removal.result()
        time.sleep(2)
        cluster.stop_node(leader_id, signal.SIGKILL)
        follower.send_signal(signal.SIGCONT)
        cluster.start_node(leader_id)
        status = cluster.wait_for_health(60) and cluster.get_leader_status()
        assert status, "the cluster is not healthy 60 s after the leader's restart"
        is_member = follower_id in (member["replica_id"] for member in status["members"])
        records = json.loads(cluster.run_command("cluster", "audit", "--json").stdout)["records"]
        outcomes = [record["outcome"] for record in records if record["path"] == path]
        return is_member == ("applied" in outcomes), f"{is_member=}, and the removal's records are {outcomes}"


run_scenario(run_removal)
