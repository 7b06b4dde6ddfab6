"""The audit trail keeps the entries of a replica that the operator removes or replaces (A6, A7).

Readers use replica-1, a follower. MODE=remove removes it while it runs, with a credential that lists it
first. MODE=replace stops it with SIGTERM and replaces it. The control ends the reads 3 s earlier, and sends
the removal to another replica.
"""

import itertools
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tool_harness import OPTIONS, Cluster, log_event, run_scenario, wait_until

REMOVED_ID = "replica-1"


def run_removal():
    def read_searches():
        while not is_stopped.is_set():
            query = f"offset={next(offsets)}"
            if cluster.send_request(REMOVED_ID, "GET", f"/v1/searches?{query}", timeout=5)[0] == 200:
                served_queries.add(query)
            else:
                time.sleep(0.1)

    is_replacement = os.environ.get("MODE", "remove") == "replace"
    served_queries, offsets, is_stopped = set(), itertools.count(1), threading.Event()
    with Cluster(site_count=1, variable_count=4, row_count=2000) as cluster, ThreadPoolExecutor() as pool:
        cluster.deploy_nodes(has_sites=False)
        if cluster.get_leader_status()["replica_id"] == REMOVED_ID:
            cluster.stop_node(REMOVED_ID)
            assert wait_until(cluster.get_leader_status, 60), "no leader 60 s after the stop"
            cluster.start_node(REMOVED_ID)
            assert cluster.wait_for_health(60), "the cluster is not healthy 60 s after the restart"
        address = cluster.format_address("replica-4")
        if is_replacement:
            cluster.run_command("cluster", "create-replica", "cluster", "replica-4", address)
            cluster.start_node("replica-4")
        readers = [pool.submit(read_searches) for _ in range(2)]
        try:
            time.sleep(4)
            if OPTIONS.control:
                is_stopped.set()
                time.sleep(3)
                credential = json.loads(cluster.admin_path.read_text())
                cluster.admin_path.write_text(json.dumps(credential | {"urls": credential["urls"][1:]}))
            if is_replacement:
                cluster.stop_node(REMOVED_ID)
                cluster.run_command("cluster", "replace-replica", "cluster", REMOVED_ID, "replica-4")
            else:
                cluster.run_command("cluster", "remove-replica", REMOVED_ID)
            time.sleep(5)
        finally:
            is_stopped.set()
        for reader in readers:
            reader.result()
        result = cluster.run_command("cluster", "audit", "--json", check=False)
        records = json.loads(result.stdout)["records"]
        missing = served_queries - {record["detail"] for record in records}
        changes = [record for record in records if record["path"].startswith("/v1/cluster/members/")]
        log_event("membership records:", changes)
        return bool(missing or not changes), (
            f"`cluster audit` exits with {result.returncode}, lacks {len(missing)} of {len(served_queries)} "
            f"served reads, and has {len(changes)} records of the membership change"
        )


run_scenario(run_removal)
