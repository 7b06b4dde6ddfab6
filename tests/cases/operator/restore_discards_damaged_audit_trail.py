"""`cluster restore` accepts a backup with a damaged audit trail, and the loss goes unreported (O1, A8).

The backup's `audit/trail.sqlite3` is cut to half its size, as by an interrupted copy to another volume.
The control leaves it intact.
"""

import json
import os

from tool_harness import OPTIONS, Cluster, run_scenario

READ_COUNT = 60


def count_reads(cluster):
    result = cluster.run_command("cluster", "audit", "--path", "/v1/dictionary", "--json", check=False)
    return result.returncode, len(json.loads(result.stdout)["records"])


def check_trail():
    with Cluster() as cluster:
        cluster.deploy_nodes(has_sites=False)
        for _ in range(READ_COUNT):
            cluster.get_resource("/v1/dictionary")
        assert count_reads(cluster) == (0, READ_COUNT), "the trail lacks reads before the backup"
        cluster.run_command("cluster", "backup", "backup")
        if not OPTIONS.control:
            trail_path = cluster.root / "backup/audit/trail.sqlite3"
            os.truncate(trail_path, trail_path.stat().st_size // 2)
        cluster.stop_replicas()
        arguments = "backup", "cluster", "-o", "trial", *cluster.list_replica_options()
        result = cluster.log_command("cluster", "restore", *arguments)
        if result.returncode or "audit" in (result.stdout + result.stderr).replace(cluster.root.name, ""):
            return False, "the restore reports the damaged trail"
        cluster.restore_backup("backup")
        cluster.log_command("cluster", "audit")
        exit_code, read_count = count_reads(cluster)
        finding = f"`cluster audit` exits with {exit_code}, and has {read_count} of {READ_COUNT} reads"
        return exit_code == 0 and read_count < READ_COUNT, f"the restore exits with 0, {finding}"


run_scenario(check_trail)
