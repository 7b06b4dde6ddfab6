"""A backup that succeeds has the audit entries that its cluster has stored (O1, A7).

The first replica cannot write its audit trail, because another process holds the database's lock. The other
replicas serve and store 60 reads. The operator takes a backup and restores it. The control holds no lock.
"""

import json
import sqlite3
import time
from contextlib import closing

from tool_harness import OPTIONS, Cluster, run_scenario


def check_backup():
    with Cluster() as cluster:
        cluster.deploy_nodes(has_sites=False)
        cluster.run_command("cluster", "audit")
        path = cluster.get_replica_directory("replica-1") / "audit/trail.sqlite3"
        with closing(sqlite3.connect(path, 30)) as database:
            if not OPTIONS.control:
                database.execute("BEGIN IMMEDIATE")
            for _ in range(60):
                assert cluster.send_request("replica-2", "GET", "/v1/schedules")[0] == 200
            time.sleep(5)
            if cluster.log_command("cluster", "backup", "backup").returncode:
                return False, "the backup fails"
            cluster.stop_replicas()
        cluster.restore_backup("backup")
        output = cluster.run_command("cluster", "audit", "--json", "--path", "/v1/schedules").stdout
        read_count = len(json.loads(output)["records"])
        return read_count != 60, f"the restored trail has {read_count} of 60 reads"


run_scenario(check_backup)
