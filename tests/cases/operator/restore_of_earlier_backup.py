"""A backup of `--earlier` restores under this release, with its objects and its unfinished work (O1, O3, O7).

The backup has graphs in the object store, a further study and a waiting fit. The sites keep
running through the restore, and are upgraded afterwards. The control restores under the earlier release.
"""

import signal
import subprocess

from operator_harness import hash_bundle_members
from store_harness import StoreCluster
from tool_harness import OPTIONS, log_event, run_scenario, wait_until


def run_restore():
    def hash_bundles():
        return {key: hash_bundle_members(cluster.download_bundle(*key)) for key in published_keys}

    def list_fit_states():
        return [fit["state"] for fit in cluster.get_resource("/v1/fits")]

    published_keys = [("exploratory", None), ("official", None), ("official", "renal")]
    with StoreCluster(site_count=2, variable_count=7, executable=OPTIONS.earlier) as cluster:
        cluster.set_clock_offset(-400)
        cluster.deploy_nodes()
        cluster.create_study("renal")
        for search_id, study in published_keys:
            cluster.publish_search(
                search_id, study, kind=search_id, max_depth=1 if search_id == "exploratory" else None
            )
        expected = hash_bundles()
        cluster.offload_segments()
        cluster.processes["site_01"].send_signal(signal.SIGSTOP)
        try:
            cluster.run_command("effect", "age", "condition_2", "--fit", "--share", 0.5, timeout=15)
        except subprocess.TimeoutExpired:
            log_event("fits:", list_fit_states())
        cluster.run_command("cluster", "backup", "backup")
        cluster.processes["site_01"].send_signal(signal.SIGCONT)
        assert wait_until(lambda: list_fit_states() == ["finished"], 90), "the fit does not finish in 90 s"
        cluster.log_command("effect", "age", "condition_2")
        spending = [site["spent_rho"] for site in cluster.get_resource("/v1/sites")]

        cluster.executable = OPTIONS.earlier if OPTIONS.control else OPTIONS.executable
        cluster.restore_backup("backup")
        cluster.run_command("cluster", "reinstate", *cluster.sites)
        cluster.wait_for_sites(20)
        for name in cluster.sites:
            cluster.stop_node(name)
            cluster.start_node(name)
        assert cluster.wait_for_sites() and cluster.wait_for_sites(study="renal"), "a site is not online"
        wait_until(lambda: list_fit_states() in (["finished"], ["failed"]), 60)
        log_event(cluster.get_resource("/v1/fits"))
        changed = [key for key, members in hash_bundles().items() if expected[key].items() - members.items()]
        for study in None, "renal":
            cluster.publish_search("restored", study)
        archives = [
            cluster.log_command("cluster", "archive", study, "--before", "2100-01-01", "--study", study)
            for study in ("default", "renal")
        ]
        checks = [
            cluster.log_command("verify", path.parent, executable=OPTIONS.earlier)
            for path in cluster.root.glob("*/*/evidence.zip")
        ]
        later_spending = [site["spent_rho"] for site in cluster.get_resource("/v1/sites")]
        exit_codes = [result.returncode for result in (*archives, *checks)]
        return bool(changed or any(exit_codes) or later_spending != spending), (
            f"changed bundles: {changed}; exit codes: {exit_codes}; rho: {spending}, then {later_spending}"
        )


run_scenario(run_restore)
