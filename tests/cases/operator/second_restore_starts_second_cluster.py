"""A restore is refused while the replicas of an earlier restore run at other addresses (O2).

The operator repeats the documented command with the same cluster directory, and other machines.
The control stops the first restored cluster before.
"""

from tool_harness import OPTIONS, Cluster, run_scenario


def check_restore():
    with Cluster() as cluster:
        cluster.deploy_nodes(has_sites=False)
        cluster.run_command("cluster", "backup", "backup")
        cluster.stop_replicas()
        cluster.ports.clear()
        cluster.restore_backup("backup")
        if OPTIONS.control:
            cluster.stop_replicas()
        cluster.ports.clear()
        arguments = "backup", "cluster", "-o", "again", *cluster.list_replica_options()
        exit_code = cluster.log_command("cluster", "restore", *arguments).returncode
        return exit_code != (0 if OPTIONS.control else 2), f"the second restore exits with {exit_code}"


run_scenario(check_restore)
