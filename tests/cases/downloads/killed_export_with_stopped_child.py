"""R10: an export's process that is killed while one of its children is stopped must be replaced.

The child has inherited the connection to the replica, so the replica receives no end of file. With --control,
the process is killed and no child is stopped.
"""

import contextlib
import subprocess
import time

import psutil
from limits_harness import IS_CONTROL, Cluster, log_event, require_condition, run_scenario, wait_until

DOWNLOAD_TIMEOUT = 120


def find_export_child(cluster):
    """Return a child of a fork of the search's worker. A reader has the niceness of the replica."""
    replica = psutil.Process(cluster.processes["replica-1"].pid)
    with contextlib.suppress(psutil.Error):
        forks = [fork for worker in replica.children() for fork in worker.children()]
        return next((c for fork in forks if fork.nice() > replica.nice() + 2 for c in fork.children()), None)


def check_export():
    with Cluster(replica_count=1, thread_count=3) as cluster:
        cluster.simulate_study(site_count=3, row_count=150_000, variable_count=80, scenario="consortium")
        cluster.deploy_nodes()
        cluster.submit_search("first")
        child = require_condition(
            wait_until(lambda: find_export_child(cluster), 240, 0.005), "an export starts a child"
        )
        export = child.parent()
        try:
            if not IS_CONTROL:
                child.suspend()
            export.kill()
            log_event(f"killed process {export.pid}")
            started_at = time.monotonic()
            try:
                state = cluster.wait_for_search("first", DOWNLOAD_TIMEOUT)["state"]
                if state != "published":
                    return True, f"the search is {state} {DOWNLOAD_TIMEOUT} s after the kill"
                cluster.run_command("graph", "download", "-o", "results", timeout=DOWNLOAD_TIMEOUT)
            except subprocess.TimeoutExpired:
                return True, f"the download did not end within {DOWNLOAD_TIMEOUT} s"
            return False, f"the download ended {time.monotonic() - started_at:.0f} s after the kill"
        finally:
            with contextlib.suppress(psutil.Error):
                child.kill()


run_scenario(check_export)
