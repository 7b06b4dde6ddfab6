"""`cluster accept-rollback` makes the caller's expiring admin token permanent (A2, O5).

An admin whose token expires after 45 s accepts a rollback. In the control the permanent admin accepts it.
"""

import time

from tool_harness import OPTIONS, Cluster, run_scenario

LIFETIME = 45


def check_expiry():
    with Cluster() as cluster:
        cluster.deploy_nodes(has_sites=False)
        invitation = ("cluster", "invite", "contractor", "--role", "admin", "-o", "contractor.json")
        cluster.run_command(*invitation, "--expires", f"{LIFETIME}s")
        expiry_time = time.monotonic() + LIFETIME
        cluster.copy_disks()
        cluster.run_command("search", "schedule", "nightly", "--at", "02:00")
        cluster.roll_back_disks()
        credential_path = cluster.admin_path if OPTIONS.control else "contractor.json"
        acceptance = ("cluster", "accept-rollback", "--cluster-directory", "cluster", "--keep-tokens")
        assert cluster.log_command(*acceptance, "-c", credential_path).returncode == 0
        cluster.log_command("cluster", "identities")
        time.sleep(max(expiry_time - time.monotonic(), 0) + 5)
        exit_code = cluster.log_command("cluster", "revoke", "analyst", "-c", "contractor.json").returncode
        if exit_code == 4:
            return False, "the token is refused after its expiry"
        return True, f"5 s after its expiry, `cluster revoke` with the token exits with {exit_code}"


run_scenario(check_expiry)
