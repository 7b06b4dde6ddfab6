"""S13: after a lost disk, `site retract` misses a study from which the site is removed at the time.

The same file serves both studies. Control: the disk is not lost.
"""

from site_harness import IS_CONTROL, Cluster, run_scenario, wait_until


def check_retraction():
    with Cluster() as cluster:
        cluster.deploy_nodes()
        cluster.run_command("study create renal variables.csv")
        cluster.run_command("study add renal north south")

        def join_study(name):
            cluster.run_command(f"site snapshot {name} {name}.csv --study renal")
            cluster.run_command(f"site approve {name} --yes --study renal")

        cluster.run_for_sites(join_study)
        cluster.publish_graph("renal")
        cluster.run_command("study remove renal north")
        if not IS_CONTROL:
            cluster.recover_lost_disk("north")
            cluster.start_site("north")
        exit_status = cluster.run_command(
            "site retract north north.csv --yes", check=False, is_logged=True
        ).returncode
        cluster.run_command("study add renal north")
        wait_until(lambda: False, 15)
        records = cluster.run_search("renal")["records"]
        return (
            exit_status == 0 and "north" in records,
            f"`retract` exits {exit_status}; renal's graph has {records}",
        )


run_scenario(check_retraction)
