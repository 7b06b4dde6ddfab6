"""A read that a follower forwards has one audit record (A6). The control sends it to the leader."""

import json

from tool_harness import OPTIONS, Cluster, run_scenario


def run_read():
    with Cluster(site_count=1, variable_count=4, row_count=2000) as cluster:
        cluster.deploy_nodes(has_sites=False)
        leader_id = cluster.get_leader_status()["replica_id"]
        name = next(name for name in cluster.replicas if (name == leader_id) == OPTIONS.control)
        assert cluster.send_request(name, "GET", "/v1/webhook")[0] == 404, "a webhook is set"
        result = cluster.run_command("cluster", "audit", "--json", "--path", "/v1/webhook")
        replica_ids = [record["replica_id"] for record in json.loads(result.stdout)["records"]]
        return replica_ids != [name], f"one request to {name} has records of {replica_ids}"


run_scenario(run_read)
