"""A cluster that is upgraded while it has lost writes can finish neither the upgrade nor the acceptance (O5).

Pass release 0.9.0 as --earlier. Its replicas return to old disks, and a witness stops the cluster. The
operator upgrades the replicas, and then accepts the loss. The control accepts it before the upgrade.
"""

import time

from tool_harness import OPTIONS, Cluster, log_event, run_scenario, wait_until

ACCEPT_ARGUMENTS = ("cluster", "accept-rollback", "--cluster-directory", "cluster")


def restart_replicas(cluster, executable):
    cluster.executable = executable
    for name in cluster.replicas:
        cluster.stop_node(name)
        cluster.start_node(name)

        def has_caught_up(name=name):
            status, health = cluster.send_request(name, "GET", "/health")
            return status == 200 and health["role"] in ("leader", "follower")

        log_event(f"{name} has caught up:", bool(wait_until(has_caught_up, 20)))


def check_acceptance():
    with Cluster(executable=OPTIONS.earlier) as cluster:
        cluster.deploy_nodes()
        cluster.publish_search("first")
        cluster.copy_disks()
        cluster.publish_search("lost")
        cluster.roll_back_disks()
        if OPTIONS.control:
            cluster.log_command(*ACCEPT_ARGUMENTS)
        restart_replicas(cluster, OPTIONS.executable)
        time.sleep(15)
        cluster.log_command("cluster", "status")
        if not OPTIONS.control:
            cluster.log_command(*ACCEPT_ARGUMENTS)
        if cluster.wait_for_health(20):
            return False, "the upgraded cluster has accepted the rollback, and is healthy"
        return True, f"the cluster stays stopped: {cluster.get_leader_status()['detail'][:200]}"


run_scenario(check_acceptance)
