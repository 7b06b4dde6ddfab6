"""The backup from before an upgrade leads back to `--earlier`, without a second charge (O7, S2, S8).

The sites and replicas are upgraded, and run a search in a population and a fit. The operator restores the
backup with the earlier release, and the stewards install that release again.
"""

from tool_harness import OPTIONS, Cluster, log_event, run_scenario


def run_return():
    def restart_sites():
        for name in cluster.sites:
            cluster.stop_node(name)
            cluster.start_node(name)

    def get_spending():
        return {site["name"]: site["spent_rho"] for site in cluster.get_resource("/v1/sites")}

    with Cluster(site_count=2, variable_count=7, row_count=90_000, executable=OPTIONS.earlier) as cluster:
        cluster.deploy_nodes()
        x, y = "age", "lab_3"
        cluster.run_command("population", "define", "group", "--where", "condition_2 = 1")
        cluster.run_for_sites(
            lambda name: cluster.run_command("site", "approve", name, "--yes", "--population", "group")
        )
        cluster.publish_search("first")
        cluster.run_command("cluster", "backup", "backup")
        log_event(get_spending())
        cluster.upgrade_nodes()
        cluster.publish_search("upgraded", population="group")
        cluster.publish_search("upgraded-official")
        cluster.log_command("effect", x, y, "--fit", "--share", 0.3)
        log_event(expected := get_spending())
        cluster.executable = OPTIONS.earlier
        cluster.restore_backup("backup")
        cluster.run_command("cluster", "reinstate", *cluster.sites)
        cluster.wait_for_sites(30)
        cluster.log_command("cluster", "status")
        restart_sites()
        cluster.wait_for_sites(30)
        cluster.log_command("cluster", "status")
        for search_id, settings in ("returned", {}), ("returned-group", {"population": "group"}):
            cluster.submit_search(search_id, **settings)
            if cluster.wait_for_search(search_id, 40)["state"] == "published":
                (cluster.root / f"{search_id}.zip").write_bytes(cluster.download_bundle(search_id))
                cluster.log_command("verify", f"{search_id}.zip")
        for name in cluster.sites:
            log_event(cluster.read_log_tail(name))
            cluster.log_command("site", "status", name)
        log_event(actual := get_spending())
        cluster.upgrade_nodes()
        cluster.submit_search("again", population="group")
        cluster.wait_for_search("again", 60)
        (cluster.root / "again.zip").write_bytes(cluster.download_bundle("again"))
        cluster.log_command("verify", "again.zip")
        log_event(get_spending())
        return actual != expected, f"the spending was {expected}, and is {actual}"


run_scenario(run_return)
