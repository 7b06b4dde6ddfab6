"""A steward allows the evidence again after an upgrade. The earlier graph's archive must verify (E5, O10).

Pass release 0.10.0 as --earlier. The graph is published while one site has `--no-evidence`. In the control,
that site withholds its evidence only after the graph's explanations are stored.
"""

from tool_harness import OPTIONS, Cluster, run_scenario


def check_archive():
    assert OPTIONS.earlier, "pass --earlier with the executable of release 0.10.0"
    with Cluster(executable=OPTIONS.earlier) as cluster:
        cluster.deploy_nodes()
        if not OPTIONS.control:
            cluster.run_command("site", "approve", "site_01", "--no-evidence", "--yes")
        cluster.publish_search("earlier")
        cluster.download_bundle("earlier")
        cluster.run_command("site", "approve", "site_01", "--no-evidence", "--yes")
        cluster.upgrade_nodes()
        assert cluster.wait_for_sites(), "not every site is online after the upgrade"
        cluster.run_command("site", "approve", "site_01", "--evidence", "--yes")
        cluster.publish_search("later")
        if cluster.log_command("cluster", "archive", "archive", "--before", "2100-01-01").returncode:
            return False, "the search stays in the cluster"
        cluster.log_command("verify", "archive/earlier")
        edge = cluster.get_resource("/v1/graphs/later/edges")["edges"][0]
        cluster.log_command("effect", edge["source"], edge["target"], "-g", "archive/earlier")
        exit_code = cluster.log_command("verify", "archive/earlier", executable=OPTIONS.earlier).returncode
        return exit_code == 1, f"the graph's own release verifies its archive with exit code {exit_code}"


run_scenario(check_archive)
