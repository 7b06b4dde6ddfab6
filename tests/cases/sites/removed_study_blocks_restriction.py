"""S11, A11: the site is removed from one study, and raises its minimum without the service.

The replicas run 0.10.0. Control: the site is not removed.
"""

from site_harness import EXECUTABLE, IS_CONTROL, Cluster, run_scenario


def check_restriction():
    with Cluster(is_earlier=True) as cluster:
        cluster.deploy_nodes()
        for study in ("cardiac", "renal"):
            cluster.deploy_study(study)
            cluster.publish_graph(study)
        if not IS_CONTROL:
            cluster.run_command("study remove cardiac north")
        cluster.stop_process("north")
        cluster.executable = EXECUTABLE
        command = "site approve north --yes --min-record-count 50"
        exit_statuses = [
            cluster.run_command(command, check=False, is_logged=True).returncode for _ in range(2)
        ]
        records = cluster.run_search("renal")["records"]
        return "north" in records, f"`approve` exits {exit_statuses}; renal's graph has {records}"


run_scenario(check_restriction)
