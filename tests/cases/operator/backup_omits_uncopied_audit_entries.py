"""A backup that succeeds has the audit entries that its cluster has stored (O1, A7).

The first replica's audit database reaches the process's limit on file sizes, as on a full volume, while its
smaller log does not. The other replicas serve and store 60 reads. The operator takes a backup and restores
it. The control sets no limit.
"""

import json
import resource
import time

from tool_harness import OPTIONS, Cluster, run_scenario


def check_backup():
    with Cluster() as cluster:
        cluster.deploy_nodes(has_sites=False)
        path = cluster.get_replica_directory("replica-1") / "audit/trail.sqlite3-wal"
        while not path.exists() or path.stat().st_size < 2 << 20:
            cluster.send_request("replica-1", "GET", "/v1/searches")
            time.sleep(0.1)
        if not OPTIONS.control:
            limit = path.stat().st_size
            resource.prlimit(cluster.processes["replica-1"].pid, resource.RLIMIT_FSIZE, (limit, limit))
        for _ in range(60):
            assert cluster.send_request("replica-2", "GET", "/v1/schedules")[0] == 200
        time.sleep(5)
        if cluster.log_command("cluster", "backup", "backup").returncode:
            return False, "the backup fails"
        cluster.restore_backup("backup")
        output = cluster.run_command("cluster", "audit", "--json", "--path", "/v1/schedules").stdout
        read_count = len(json.loads(output)["records"])
        return read_count != 60, f"the restored trail has {read_count} of 60 reads"


run_scenario(check_backup)
