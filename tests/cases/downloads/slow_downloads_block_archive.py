"""Slow downloads of three bundles must not fail `cluster archive`, whose deletion is a write (C7, O10).

Three analysts read three bundles from the leader at 30 kB/s each. With --control, they read one and
the same bundle.
"""

import socket
import threading
import time

from limits_harness import (
    IS_CONTROL,
    Cluster,
    log_event,
    require_condition,
    run_scenario,
)


def read_slowly(response, is_stopped):
    while not is_stopped.wait(0.5) and response.read(15_000):
        pass


def check_archive():
    with Cluster() as cluster:
        cluster.simulate_study(site_count=6, row_count=300_000, variable_count=200, scenario="consortium")
        cluster.deploy_nodes()
        for search_id in ("old", "a", "b", "c"):
            cluster.publish_search(search_id)
        leader, is_stopped, connections = cluster.get_leader(), threading.Event(), []
        for search_id in "aaa" if IS_CONTROL else "abc":
            connections.append(connection := cluster.open_connection(leader, timeout=120))
            connection.connect()
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
            connection.request(
                "GET", f"/v1/graphs/{search_id}/evidence.zip", headers=cluster.build_headers("analyst")
            )
            response = connection.getresponse()
            require_condition(response.status == 200, f"the download of {search_id} starts")
            log_event(search_id, "bytes:", response.length)
            threading.Thread(target=read_slowly, args=(response, is_stopped), daemon=True).start()
        log_event(
            "a fourth bundle:",
            cluster.send_request(leader, "GET", "/v1/graphs/old/evidence.zip", timeout=60)[0],
        )
        started_at = time.monotonic()
        result = cluster.run_command(
            "cluster", "archive", "archive", "--before", "2999-01-01", check=False, timeout=700
        )
        is_stopped.set()
        return bool(result.returncode), (
            f"archive exited with {result.returncode} after {time.monotonic() - started_at:.0f} s: "
            f"{result.stdout} {result.stderr[-400:]}"
        )


run_scenario(check_archive)
