"""S13: against 0.10.0 replicas, repeating an undelivered `site retract` reports success and sends nothing.

Control: the replicas are upgraded too.
"""

from site_harness import (
    EXECUTABLE,
    IS_CONTROL,
    Cluster,
    require_condition,
    run_scenario,
)


def check_retraction():
    with Cluster(is_earlier=not IS_CONTROL) as cluster:
        cluster.deploy_nodes()
        cluster.publish_graph()
        for name in ("north", *cluster.replica_ports):
            cluster.stop_process(name)
        cluster.executable = EXECUTABLE
        command = "site retract north north.csv --yes"
        require_condition(cluster.run_command(command, check=False, is_logged=True).returncode == 3, "exit 3")
        for name in cluster.replica_ports:
            cluster.start_replica(name)
        cluster.call_api("GET", "/v1/sites")
        exit_status = cluster.run_command(command, check=False, is_logged=True).returncode
        records = cluster.run_search()["records"]
        return (
            exit_status == 0 and "north" in records,
            f"`retract` exits {exit_status}; the graph has {records}",
        )


run_scenario(check_retraction)
