"""Running sites stop a rolled-back cluster before a script can publish a second graph under a lost id (P11).

The script sends no position, and submits a search of stored answers as soon as any replica accepts it.
All replicas start from their old disks in each of 5 trials. The control starts them from the newest ones.
"""

import shutil
import time

from tool_harness import OPTIONS, Cluster, log_event, run_scenario


def run_trial(cluster):
    """Return whether a second graph was served under the id."""
    cluster.stop_replicas()
    shutil.rmtree(directory := cluster.cluster_directory / "replicas")
    shutil.copytree(cluster.root / ("new-disks" if OPTIONS.control else "old-disks"), directory)
    time.sleep(5)
    cluster.start_replicas()
    statuses, deadline = [], time.monotonic() + 30
    while time.monotonic() < deadline and not (statuses[-1:] == [503] and cluster.get_rollback_id()):
        statuses.append(cluster.send_request("replica-1", "PUT", "/v1/searches/lost", {"max_depth": 0})[0])
        if statuses[-1] == 200 and cluster.send_request("replica-1", "GET", "/v1/graphs/lost")[0] == 200:
            return True
    log_event(f"{statuses.count(200)} of {len(statuses)} submissions were accepted")
    return False


def check_race():
    with Cluster() as cluster:
        cluster.deploy_nodes()
        cluster.publish_search("first")
        cluster.copy_disks()
        cluster.publish_search("lost")
        # The sites' next polls give them the newest position.
        time.sleep(35)
        cluster.stop_replicas()
        shutil.copytree(cluster.cluster_directory / "replicas", cluster.root / "new-disks")
        graph_count = sum(run_trial(cluster) for _ in range(5))
        return graph_count > 0, f"{graph_count} of 5 trials served a second graph"


run_scenario(check_race)
