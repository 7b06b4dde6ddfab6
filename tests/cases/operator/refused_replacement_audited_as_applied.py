"""The audit trail reports a refused `replace-replica` or `add-replica` as an applied write (A6).

The operator tries to replace the leader, and to add a replica that does not run. The cluster refuses both.
The control makes a refused `remove-replica` of the leader instead.
"""

import json

from tool_harness import OPTIONS, Cluster, log_event, run_scenario


def check_outcomes():
    with Cluster() as cluster:
        cluster.deploy_nodes(has_sites=False)
        leader_id = cluster.get_leader_status()["replica_id"]
        address = cluster.format_address("replica-4")
        cluster.run_command("cluster", "create-replica", "cluster", "replica-4", address)
        changes = [
            ("replace-replica", "cluster", leader_id, "replica-4"),
            ("add-replica", "cluster", "replica-4"),
        ]
        for arguments in [("remove-replica", leader_id)] if OPTIONS.control else changes:
            assert cluster.log_command("cluster", *arguments).returncode == 2, f"{arguments} was not refused"
        member_ids = [member["replica_id"] for member in cluster.get_leader_status()["members"]]
        assert member_ids == cluster.replicas, f"the members have changed to {member_ids}"
        report = json.loads(cluster.run_command("cluster", "audit", "--path", "members", "--json").stdout)
        outcomes = [(record["outcome"], record["status"], record["detail"]) for record in report["records"]]
        log_event(outcomes)
        assert outcomes, "the audit trail has no record of the requests"
        if all(outcome == "refused" for outcome, _, _ in outcomes):
            return False, "each refused change is audited as refused"
        return True, f"the members are unchanged, but the audit trail has {outcomes}"


run_scenario(check_outcomes)
