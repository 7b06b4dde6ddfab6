"""90 paused searches resume and publish with every site when their site returns, the official one
first (P5, C9)."""

import time

from limits_harness import (
    Cluster,
    log_event,
    require_condition,
    run_scenario,
    wait_until,
)

SEARCH_COUNT = 90


def check_resumption():
    with Cluster() as cluster:
        cluster.simulate_study(site_count=3, row_count=30_000, variable_count=8)
        cluster.deploy_nodes()
        cluster.stop_node(cluster.sites[0])
        for index in range(SEARCH_COUNT):
            cluster.submit_search(
                f"sweep-{index}",
                credential="analyst",
                kind="exploratory",
                thresholds={"alpha": 0.001 + 0.0001 * index},
            )
        cluster.submit_search("official")

        def list_searches():
            return cluster.get_json("/v1/searches?limit=1000")

        require_condition(
            wait_until(lambda: all(item["state"] == "paused" for item in list_searches()), 90, 1),
            "all searches pause",
        )
        cluster.stop_node(cluster.get_leader())
        cluster.start_node(cluster.sites[0])
        started_at = time.monotonic()
        cluster.wait_for_search("official", 120)
        log_event(f"the official search took {time.monotonic() - started_at:.0f} s")
        wait_until(lambda: all(item["state"] == "published" for item in list_searches()), 200, 2)
        failures = [
            item["search_id"]
            for item in list_searches()
            if item["state"] != "published" or item["excluded_sites"]
        ]
        return (
            bool(failures),
            f"{len(failures)} searches are unfinished or lack a site after "
            f"{time.monotonic() - started_at:.0f} s",
        )


run_scenario(check_resumption)
