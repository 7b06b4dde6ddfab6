"""Under a new token, a site's offer in one study confirms its outdated offers in all others (S12, A11).

The operator revokes a site, and its steward withdraws from a further study, which the coordinator cannot
confirm. The operator readmits the site. With the service stopped, the steward installs the invitation and
restricts the approval of the default study. The control leaves that restriction out.
`readmission_races_with_withdrawal.py` shows the same fault with a running service and no further command.
"""

from tool_harness import OPTIONS, Cluster, run_scenario

STUDY = "renal"
SITE = "site_03"
SETTINGS = {"quorum": {"site_fraction": 0.5, "record_fraction": 0.5}, "site_timeout": 5}


def check_withdrawal():
    with Cluster(row_count=150_000) as cluster:
        cluster.deploy_nodes()
        cluster.create_study(STUDY)
        assert SITE in cluster.publish_search("first", STUDY, quorum=SETTINGS["quorum"])["sites"]
        cluster.stop_node(SITE)
        cluster.run_command("cluster", "revoke", SITE)
        assert cluster.log_command("site", "withdraw", SITE, "--study", STUDY).returncode == 4
        cluster.run_command("cluster", "rotate", SITE, "-o", "invitation.json")
        cluster.run_command("site", "enrol", SITE, "invitation.json")
        if not OPTIONS.control:
            cluster.run_command("site", "approve", SITE, "--no-evidence", "--yes")
        status = cluster.publish_search("second", STUDY, **SETTINGS)
        if SITE not in status["sites"]:
            return False, f"the graph omits {SITE}"
        return True, f"after the withdrawal of {SITE}, the official graph of {STUDY!r} has {status['sites']}"


run_scenario(check_withdrawal)
