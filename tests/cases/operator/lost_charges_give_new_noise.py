"""An unchanged export keeps its noise when the site's disk and the cluster's later writes are lost (S2, S8).

The cluster's backup precedes the first search. The steward recovers with the current checkpoint, and confirms
the spending. In the control the disk is not lost.
"""

import shutil

from tool_harness import OPTIONS, Cluster, log_event, run_scenario


def read_cohort(cluster, search_id):
    cluster.publish_search(search_id)
    [cohort] = cluster.get_resource(f"/v1/graphs/{search_id}/roster")["sites"][0]["cohorts"]
    log_event(cohort["cohort_id"], cohort["noise_plan"], cohort["noisy_record_count"])
    return cohort["cohort_id"], cohort["noisy_record_count"]


def check_noise():
    with Cluster(replica_count=1) as cluster:
        cluster.deploy_nodes()
        cluster.run_command("cluster", "backup", "backup")
        expected = read_cohort(cluster, "before")
        cluster.stop_node("site_01")
        cluster.restore_backup("backup")
        cluster.run_command("cluster", "reinstate", *cluster.sites)
        if not OPTIONS.control:
            shutil.copy(cluster.root / "site_01/secret", cluster.root / "secret")
            shutil.rmtree(cluster.root / "site_01")
            options = ["--invitation", "cluster/credentials/site_01.json", "--secret", "secret"]
            cluster.log_command("site", "recover", "site_01", *options, "--checkpoint", "site_01.checkpoint")
        cluster.log_command("site", "confirm-spending", "site_01", "--yes").check_returncode()
        cluster.start_node("site_01")
        assert cluster.wait_for_sites(), "not every site is online after the recovery"
        actual = read_cohort(cluster, "after")
        return actual != expected, f"the cohort and its noisy count were {expected}, and are {actual}"


run_scenario(check_noise)
