"""If a site's consent returns before an upgrade, an intact archived bundle fails `verify` (E1, E5, E7, O10).

Pass release 0.9.0 as --earlier. A graph is published while a site withholds its evidence. The steward then
allows it, and the cluster is upgraded later. In the control somebody downloads the bundle before the upgrade.
"""

import time

from tool_harness import OPTIONS, Cluster, run_scenario

SITE = "site_03"


def check_explanations():
    assert OPTIONS.earlier, "pass --earlier with the executable of release 0.9.0"
    with Cluster(executable=OPTIONS.earlier, row_count=150_000) as cluster:
        cluster.deploy_nodes()
        cluster.run_command("site", "approve", SITE, "--no-evidence", "--yes")
        cluster.publish_search("earlier")
        cluster.download_bundle("earlier")
        cluster.run_command("site", "approve", SITE, "--evidence", "--yes")
        time.sleep(25)
        if OPTIONS.control:
            cluster.download_bundle("earlier")
        cluster.upgrade_nodes()
        assert cluster.wait_for_sites(), "not every site is online after the upgrade"
        cluster.publish_search("current")
        cluster.log_command("effect", "condition_4", "condition_6", "-g", "earlier")
        archive_code = cluster.log_command(
            "cluster", "archive", "archive", "--before", "2100-01-01"
        ).returncode
        cluster.log_command("verify", "archive/earlier")
        result = cluster.log_command("verify", "archive/earlier", executable=OPTIONS.earlier)
        if result.returncode == 0:
            return False, "the graph's own release verifies the archived bundle"
        return (
            True,
            f"`cluster archive` exits with {archive_code}, and the graph's `verify` with {result.returncode}",
        )


run_scenario(check_explanations)
