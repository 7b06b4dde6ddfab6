"""S13: the steward installs the release, and retracts while the 0.10.0 service still runs."""

from site_harness import EXECUTABLE, Cluster, log_event, run_scenario, wait_until


def check_retraction():
    with Cluster(is_earlier=True) as cluster:
        cluster.deploy_nodes()
        cluster.publish_graph()
        cluster.upgrade_replicas()
        cluster.executable = EXECUTABLE
        exit_status = cluster.run_command(
            "site retract north north.csv --yes", check=False, is_logged=True
        ).returncode
        wait_until(lambda: False, 10)
        records = cluster.run_search()["records"]
        log_event(cluster.read_log("north")[-600:])
        return (
            exit_status == 0 and "north" in records,
            f"`retract` exits {exit_status}; the graph has {records}",
        )


run_scenario(check_retraction)
