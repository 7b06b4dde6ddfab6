"""After a second restore of one backup, the scheduled search that fell due fails and is not repeated (R17).

A daily search falls due after the backup. The first restored cluster publishes it late, and is lost too.
With --control, the operator takes a new backup before the second loss.
"""

import datetime
import time

from operator_harness import (
    OPTIONS,
    Cluster,
    compute_hash,
    log_event,
    run_scenario,
    wait_until,
)

QUORUM = {"site_fraction": 0.5, "record_fraction": 0.5}


def read_scheduled_graphs(cluster):
    """Return the hash and the sites of each published graph of the schedule, by search id."""
    searches = cluster.get_resource("/v1/searches")
    search_ids = [
        item["search_id"]
        for item in searches
        if item["state"] == "published" and item["search_id"] != "first"
    ]
    graphs = {key: cluster.get_resource(f"/v1/graphs/{key}")["graph"] for key in search_ids}
    return {key: (compute_hash(graph), graph["sites"]) for key, graph in graphs.items()}


def restore_cluster(cluster, output_name):
    cluster.restore_backup("backup", output_name)
    for name in cluster.sites:
        cluster.run_command("cluster", "reinstate", name)
    graphs = wait_until(lambda: read_scheduled_graphs(cluster), 30, 1) or {}
    log_event(f"{output_name} has published {graphs}")
    return graphs


def check_schedule():
    with Cluster() as cluster:
        cluster.deploy_nodes()
        cluster.publish_search("first", quorum=QUORUM)
        due = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=70)).replace(
            second=0, microsecond=0
        )
        schedule = {"utc_time": f"{due:%H:%M}", "settings": {"quorum": QUORUM}}
        status, content = cluster.call_api("PUT", "/v1/schedules/nightly", schedule)
        assert status < 300, content
        cluster.run_command("cluster", "backup", "backup")
        cluster.stop_replicas()
        time.sleep(max(due.timestamp() + 1 - time.time(), 0))

        assert restore_cluster(cluster, "restored-1"), "the first restored cluster publishes no late search"
        if OPTIONS.control:
            cluster.run_command("cluster", "backup", "backup")
        if restore_cluster(cluster, "restored-2"):
            return False, "the second restored cluster has the day's graph"
        searches = [
            (item["search_id"], item["state"], item["error"]) for item in cluster.get_resource("/v1/searches")
        ]
        return True, f"the second restored cluster has no graph for the day: {searches}"


run_scenario(check_schedule)
