"""`site status` exits with 1 if a further study's graph lacks the site, and names the right date (S23).

`site replace` starts a correction in the default study, which takes the rest of the quarter's noise floor.
The steward joins a further study before a search has asked for the correction's answers.
In the control a search comes first.
"""

import pandas
from tool_harness import OPTIONS, Cluster, run_scenario, wait_until

QUORUM = {"site_fraction": 0.5, "record_fraction": 0.1}


def check_status():
    with Cluster(replica_count=1) as cluster:
        cluster.deploy_nodes()
        cluster.publish_search("first")
        path = cluster.root / "study/sites/site_01.parquet"
        pandas.read_parquet(path).iloc[:-100].to_parquet(path, index=False)
        cluster.run_command("site", "snapshot", "site_01", path, "--one-row-per-patient")
        cluster.run_command("site", "replace", "site_01", "--yes")
        if OPTIONS.control:
            cluster.publish_search("second")
        cluster.run_command("study", "create", "renal", "study/variables.csv")
        cluster.run_command("study", "add", "renal", *cluster.sites)
        cluster.run_for_sites(lambda name: cluster.join_study(name, "renal"))
        wait_until(lambda: cluster.get_resource("/v1/sites", "renal")[-1]["state"] == "online", 60)
        exit_code = cluster.log_command("site", "status", "site_01").returncode
        excluded = cluster.publish_search("third", "renal", quorum=QUORUM)["excluded_sites"]
        is_bug_present = bool(excluded) and exit_code == 0
        return is_bug_present, f"`site status` exits with {exit_code}, and the graph excludes {excluded}"


run_scenario(check_status)
