"""A site that loses its disk after an upgrade returns to the searches and the fits (P5, F8).

Pass release 0.11.0 as --earlier. Its search is cancelled after the summaries, so the cohort still owes the
plan's rounds. In the control the disk is not lost.
"""

import shutil
import signal

from tool_harness import OPTIONS, Cluster, run_scenario, wait_until

QUORUM = {"site_fraction": 0.5, "record_fraction": 0.1}
FIT_ARGUMENTS = ("effect", "condition_4", "condition_6", "--given", "age,sex", "--fit", "--yes")
# Between the rho of the schedule round and that of all summaries.
MIN_SUMMARY_RHO = 0.05


def check_recovery():
    assert OPTIONS.earlier, "pass --earlier with the executable of release 0.11.0"
    with Cluster(replica_count=1, executable=OPTIONS.earlier, row_count=150_000) as cluster:
        cluster.deploy_nodes()
        cluster.processes["site_02"].send_signal(signal.SIGSTOP)
        cluster.submit_search("cancelled", site_timeout=600)
        assert wait_until(lambda: cluster.get_resource("/v1/sites")[0]["spent_rho"] > MIN_SUMMARY_RHO, 200)
        cluster.run_command("search", "cancel", "cancelled")
        cluster.processes["site_02"].send_signal(signal.SIGCONT)
        cluster.upgrade_nodes()
        if not OPTIONS.control:
            cluster.stop_node("site_01")
            shutil.copy(cluster.root / "site_01/secret", cluster.root / "secret")
            shutil.rmtree(cluster.root / "site_01")
            options = ["--invitation", "cluster/credentials/site_01.json", "--secret", "secret"]
            cluster.log_command("site", "recover", "site_01", *options, "--checkpoint", "site_01.checkpoint")
            cluster.start_node("site_01")
        assert cluster.wait_for_sites(), "not every site is online after the upgrade"
        excluded = cluster.publish_search("current", quorum=QUORUM)["excluded_sites"]
        exit_code = cluster.log_command("site", "status", "site_01").returncode
        if excluded:
            return True, f"`site status` exits with {exit_code}, and the graph excludes {excluded}"
        spent_rho = cluster.get_resource("/v1/sites")[0]["spent_rho"]
        cluster.log_command(*FIT_ARGUMENTS).check_returncode()
        has_answered = cluster.get_resource("/v1/sites")[0]["spent_rho"] > spent_rho
        return not has_answered, f"the graph has every site, and site_01 answers the fit: {has_answered}"


run_scenario(check_recovery)
