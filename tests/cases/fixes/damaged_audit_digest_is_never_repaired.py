"""One flipped bit in an audit block's digest is never repaired, and the replica serves no trail (A8).

The highest bit of one character of the digest changes in one replica's audit/trail.sqlite3. Both peers have
intact copies. With --control, a bit of the block's content changes instead.
"""

import sqlite3
import time
from contextlib import closing

from operator_harness import OPTIONS, Cluster, run_scenario

DAMAGED_REPLICA = "replica-1"


def flip_bit(database_path):
    with closing(sqlite3.connect(database_path)) as connection:
        query = "SELECT digest, content FROM blocks WHERE category = 'access' ORDER BY number LIMIT 1"
        [[digest, block]] = connection.execute(query)
    content, row = bytearray(database_path.read_bytes()), digest.encode() + block
    assert content.count(row) == 1, "the row is not stored exactly once"
    content[content.index(row) + (len(row) - 20 if OPTIONS.control else 10)] ^= 0x80
    database_path.write_bytes(content)


def check_repair():
    with Cluster() as cluster:
        cluster.deploy_nodes(has_sites=False)
        for _ in range(20):
            assert cluster.send_request("replica-2", "GET", "/v1/schedules")[0] == 200
        time.sleep(4)
        cluster.stop_node(DAMAGED_REPLICA)
        flip_bit(cluster.get_replica_directory(DAMAGED_REPLICA) / "audit/trail.sqlite3")
        cluster.start_node(DAMAGED_REPLICA)
        assert cluster.wait_for_health(), "the cluster is not healthy after the restart"
        time.sleep(20)
        exit_code = cluster.log_command("cluster", "audit", "--path", "/v1/none").returncode
        status, content = cluster.send_request(DAMAGED_REPLICA, "GET", "/v1/audit/blocks")
        if status == 200:
            return False, "the replica has repaired its trail"
        return (
            True,
            f"the replica serves its trail with {status}: {str(content)[:250]}; `cluster audit` exits "
            f"with {exit_code}",
        )


run_scenario(check_repair)
