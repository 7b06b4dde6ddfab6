"""After `revoke` and `rotate`, a further study's graph uses a site that has withdrawn from it (S12, A11).

The operator revokes a site, and its steward withdraws from a further study, which the coordinator cannot
confirm. The operator readmits the site, and the steward installs the invitation while a search of that study
waits. The outcome depends on the order of two retry timers, so the script makes several attempts.
In the control the withdrawal precedes the revocation.
"""

import time

from tool_harness import OPTIONS, Cluster, log_event, run_scenario, wait_until

STUDY = "renal"
SITE = "site_03"
ATTEMPT_COUNT = 12


def run_attempt(cluster, search_id):
    """Return the status of a search that is submitted after the withdrawal and before the new invitation."""
    withdrawal = ("site", "withdraw", SITE, "--study", STUDY)
    if OPTIONS.control:
        cluster.run_command(*withdrawal)
    cluster.run_command("cluster", "revoke", SITE)
    exit_code = cluster.run_command(*withdrawal, check=False).returncode
    assert exit_code == 4, f"`site withdraw` with a revoked token exited with {exit_code}"
    cluster.run_command("cluster", "rotate", SITE, "-o", "invitation.json")
    cluster.submit_search(search_id, STUDY, quorum={"site_fraction": 0.5, "record_fraction": 0.5})
    cluster.run_command("site", "enrol", SITE, "invitation.json")
    status = cluster.wait_for_search(search_id, study=STUDY)

    def is_withdrawn():
        sites = cluster.get_resource("/v1/sites", STUDY)
        return {site["name"]: site["state"] for site in sites}[SITE] == "withdrawn"

    assert wait_until(is_withdrawn, 60), "the service has not delivered the withdrawal after 60 s"
    return status


def check_withdrawal():
    with Cluster(row_count=150_000) as cluster:
        cluster.deploy_nodes()
        cluster.create_study(STUDY)
        quorum = {"site_fraction": 0.5, "record_fraction": 0.5}
        assert SITE in cluster.publish_search("first", STUDY, quorum=quorum)["sites"]
        for attempt in range(1, ATTEMPT_COUNT + 1):
            status = run_attempt(cluster, f"attempt-{attempt}")
            log_event(f"attempt {attempt}: sites={status['sites']} is_official={status['is_official']}")
            if status["state"] == "published" and SITE in status["sites"]:
                return True, f"in attempt {attempt}, the official graph of {STUDY!r} has {status['sites']}"
            cluster.run_command("site", "approve", SITE, "--yes", "--study", STUDY)
            assert cluster.wait_for_sites(study=STUDY), "not every site is online after the new approval"
            time.sleep(attempt % 8 / 4)
        return False, f"no graph has {SITE} after its withdrawal, in {ATTEMPT_COUNT} attempts"


run_scenario(check_withdrawal)
