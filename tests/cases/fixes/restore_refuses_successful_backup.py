"""`cluster backup` exits with 0 although its audit trail is damaged, and the restore then refuses it (O1).

The lowest bit of one character of a block's digest changes in the backup's own trail. The operator takes the
next backup into the same directory, and restores it. With --control, a bit of the block's content changes.
"""

import sqlite3
import time
from contextlib import closing

from operator_harness import OPTIONS, Cluster, run_scenario


def flip_bit(database_path):
    with closing(sqlite3.connect(database_path)) as connection:
        query = "SELECT digest, content FROM blocks WHERE category = 'access' ORDER BY number LIMIT 1"
        [[digest, block]] = connection.execute(query)
    content, row = bytearray(database_path.read_bytes()), digest.encode() + block
    assert content.count(row) == 1, "the row is not stored exactly once"
    content[content.index(row) + (len(row) - 20 if OPTIONS.control else 10)] ^= 1
    database_path.write_bytes(content)


def check_backup():
    with Cluster() as cluster:
        cluster.deploy_nodes(has_sites=False)
        for _ in range(20):
            assert cluster.send_request("replica-2", "GET", "/v1/schedules")[0] == 200
        time.sleep(4)
        cluster.run_command("cluster", "backup", "backup")
        flip_bit(cluster.root / "backup/audit/trail.sqlite3")
        if any(cluster.log_command("cluster", "backup", "backup").returncode for _ in range(2)):
            return False, "the backup reports the damage"
        cluster.stop_replicas()
        arguments = ["backup", cluster.cluster_directory, "-o", "restored", *cluster.list_replica_options()]
        if exit_code := cluster.log_command("cluster", "restore", *arguments).returncode:
            return True, f"two backups exited with 0, and the restore exits with {exit_code}"
        return False, "the backup repaired its trail, and the restore succeeds"


run_scenario(check_backup)
