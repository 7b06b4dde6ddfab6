"""`cluster archive` must work when a replica's volume is 93% full, since it is the way to free space (O10).

The replica's directory is a tmpfs of 1 GiB in a private mount namespace, so the script needs root.
72 MiB stay free,
which is many times the bundle. With --control, the volume is not filled.
"""

import os
import shutil
import subprocess
import sys
import time

from limits_harness import IS_CONTROL, Cluster, log_event, run_scenario

FREE_BYTES = 72 << 20


def check_archive():
    with Cluster(replica_count=1) as cluster:
        cluster.simulate_study(site_count=2, row_count=40_000, variable_count=10)
        cluster.deploy_nodes()
        directory = cluster.get_replica_directory("replica-1")
        cluster.stop_node("replica-1")
        directory.rename(original := cluster.root / "original")
        directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "tmpfs", directory], check=True)
        try:
            shutil.copytree(original, directory, dirs_exist_ok=True)
            cluster.start_node("replica-1")
            cluster.publish_search("first")
            cluster.publish_search("second")
            cluster.run_command("graph", "download", "-o", "results")
            if not IS_CONTROL:
                with open(directory / "filler", "wb") as file:
                    os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - FREE_BYTES)
            time.sleep(3)
            log_event(
                "free MiB:",
                shutil.disk_usage(directory).free >> 20,
                "bundle bytes:",
                (cluster.root / "results" / "evidence.zip").stat().st_size,
            )
            result = cluster.run_command(
                "cluster", "archive", "archive", "--before", "2999-01-01", check=False, timeout=700
            )
            status, _ = cluster.call_api("GET", "/v1/searches/first")
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)
        return bool(result.returncode) or status != 404, (
            f"archive exited with {result.returncode}, and its search returns {status}: "
            f"{result.stdout} {result.stderr[-400:]}"
        )


if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        os.environ | {"HAS_MOUNT_NAMESPACE": "1"},
    )
run_scenario(check_archive)
