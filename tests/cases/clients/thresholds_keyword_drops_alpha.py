"""`submit_search(alpha=0.001, thresholds=...)` runs with the default alpha. The control swaps the two."""

import subprocess
from pathlib import Path

from harness import ENVIRONMENT, EXECUTABLE, IS_CONTROL, Cluster, run_scenario

KEYWORDS = ["alpha=0.001", "thresholds={'min_effect': 0.01}"][:: -1 if IS_CONTROL else 1]
PROGRAM = (
    f"import fedcausal, sys; fedcausal.Client(sys.argv[1]).submit_search(None, 'a', {', '.join(KEYWORDS)})"
)


def check_settings():
    with Cluster(site_count=1, row_count=1000) as cluster:
        cluster.deploy_replicas()
        command = [Path(EXECUTABLE).with_name("python"), "-c", PROGRAM, cluster.get_credential_path("alice")]
        subprocess.run(command, env=ENVIRONMENT, check=True, timeout=60)
        alpha = cluster.get_json("/v1/searches/a")["settings"]["thresholds"]["alpha"]
        return alpha != 0.001, f"the search has alpha {alpha}"


run_scenario(check_settings)
