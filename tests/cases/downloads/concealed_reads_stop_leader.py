"""Simultaneous reads of concealed graphs stop no write for long, and cause no election.

Each has 6.9 MB; that of `registry` with 40 sites has 9.5 MB. With --control, no site withholds its evidence.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from limits_harness import IS_CONTROL, Cluster, log_event, run_scenario

GRAPH_COUNT = 16


def check_reads():
    def read_graph(search_id):
        with contextlib.closing(cluster.open_connection(leader, 120)) as connection:
            connection.request("GET", f"/v1/graphs/{search_id}", headers=cluster.build_headers())
            response = connection.getresponse()
            return response.status, len(response.read())

    with Cluster() as cluster:
        names, generator = [f"measurement_{index:03}" for index in range(550)], np.random.default_rng(1)
        tables = {
            site: dict(zip(names, generator.normal(size=(len(names), 40_000)), strict=True))
            for site in ("north", "south")
        }
        cluster.write_study([{"name": name, "type": "continuous"} for name in names], tables)
        cluster.deploy_nodes()
        search_ids = [f"night-{index}" for index in range(GRAPH_COUNT)]
        for search_id in search_ids:
            cluster.publish_search(search_id, max_depth=0)
        if not IS_CONTROL:
            cluster.run_command("site", "approve", cluster.sites[0], "--yes", "--no-evidence")
        time.sleep(5)
        leader, delays = cluster.get_leader(), []
        with ThreadPoolExecutor(GRAPH_COUNT) as executor:
            reads = [executor.submit(read_graph, search_id) for search_id in search_ids]
            while not all(read.done() for read in reads):
                started_at = time.monotonic()
                cluster.call_api("GET", "/v1/searches/night-0")
                delays.append(time.monotonic() - started_at)
                time.sleep(0.05)
        log_event("statuses and sizes:", [read.result() for read in reads])
        is_replaced = cluster.get_leader() != leader
        finding = f"the slowest quorum read took {max(delays):.1f} s; leader replaced: {is_replaced}"
        return is_replaced or max(delays) > 2, finding


run_scenario(check_reads)
