"""After an accepted rollback, backups and archives work, although the lost writes deleted objects (O1, O5).

An earlier graph is in the object store when the disks are copied. The operator archives it, the replicas
delete its objects, and all disks return to the copy. The control archives nothing.
"""

import time

from store_harness import StoreCluster
from tool_harness import OPTIONS, log_event, run_scenario


def run_rollback():
    with StoreCluster(site_count=2, variable_count=5, row_count=30_000) as cluster:
        cluster.deploy_nodes()
        for search_id, depth in ("first", 1), ("second", 2):
            cluster.publish_search(search_id, kind="exploratory", max_depth=depth)
            cluster.download_bundle(search_id)
        cluster.publish_search("official")
        cluster.stop_replicas()
        cluster.set_clock_offset(-800)
        cluster.start_replicas()
        objects = cluster.offload_segments()
        cluster.copy_disks()
        if OPTIONS.control:
            cluster.publish_search("later")
        else:
            cluster.log_command("cluster", "archive", "archive", "--before", "2100-01-01")
        for _ in range(4):
            cluster.advance_clocks(301)
            time.sleep(6)
        log_event(f"{len(objects - cluster.list_objects())} of {len(objects)} objects were deleted")
        cluster.roll_back_disks()
        cluster.log_command("cluster", "accept-rollback", "--keep-tokens", "--cluster-directory", "cluster")
        cluster.wait_for_sites()
        cluster.log_command("cluster", "status")
        archive = cluster.log_command("cluster", "archive", "archive", "--before", "2100-01-01")
        backup = cluster.log_command("cluster", "backup", "backup")
        cluster.log_command("cluster", "status")
        return bool(
            backup.returncode
        ), f"archive exits with {archive.returncode}, backup with {backup.returncode}"


run_scenario(run_rollback)
