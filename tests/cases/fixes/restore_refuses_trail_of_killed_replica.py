"""The restore calls a killed replica's intact audit trail damaged, although its own error proposes that
trail.

The operator replaces the backup's audit/ with that of a replica. With --control, the replicas stop on
SIGTERM.
"""

import shutil
import signal
import sqlite3
import time
from contextlib import closing

from operator_harness import OPTIONS, Cluster, log_event, run_scenario


def check_restore():
    with Cluster() as cluster:
        cluster.deploy_nodes(has_sites=False)
        cluster.run_command("cluster", "backup", "backup")
        time.sleep(2)
        cluster.stop_replicas(signal.SIGTERM if OPTIONS.control else signal.SIGKILL)
        shutil.rmtree(cluster.root / "backup/audit")
        trail_directory = cluster.get_replica_directory("replica-1") / "audit"
        shutil.copytree(trail_directory, cluster.root / "backup/audit")
        with closing(sqlite3.connect(trail_directory / "trail.sqlite3")) as connection:
            [[integrity]] = connection.execute("PRAGMA integrity_check")
            log_event("integrity:", integrity, "blocks:", *connection.execute("SELECT count(*) FROM blocks"))
        arguments = ["backup", cluster.cluster_directory, "-o", "restored", *cluster.list_replica_options()]
        result = cluster.run_command("cluster", "restore", *arguments, check=False)
        return bool(result.returncode), f"the restore exits with {result.returncode}: {result.stderr.strip()}"


run_scenario(check_restore)
