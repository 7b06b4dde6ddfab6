"""O7, S18: a 0.10.0 site with additions and a retraction is upgraded, and loses its disk."""

from site_harness import EXECUTABLE, Cluster, log_event, run_scenario


def check_upgrade():
    with Cluster(is_earlier=True, today="2027-12-20") as cluster:
        cluster.deploy_nodes()
        cluster.deploy_study("renal")
        for name, row_count in (("large", 5000), ("wrong", 6000), ("small", 30)):
            cluster.run_command(f"site snapshot north {cluster.write_export(name, row_count)} --add")
        cluster.run_command("site retract north wrong.csv --yes")
        (cluster.root / "wrong.csv").unlink()
        studies, faults = (None, "renal"), []
        expected = [cluster.publish_graph(study)["graph"]["roster_version"] for study in studies]
        ledger = cluster.read_ledger("north")

        def compare_state(step, keeps_roster=True):
            versions = [cluster.publish_graph(study)["graph"]["roster_version"] for study in studies]
            status = cluster.run_command("site status north", check=False).returncode
            log_event(step, versions == expected, cluster.read_ledger("north") == ledger, status)
            if (keeps_roster and versions != expected) or status or cluster.read_ledger("north") != ledger:
                faults.append(step)

        # Only the version 5 history remains of south.
        cluster.executable = EXECUTABLE
        cluster.recover_lost_disk("south")
        cluster.start_site("south")
        cluster.upgrade_site("north")
        compare_state("upgraded sites")
        cluster.recover_lost_disk("north")
        cluster.start_site("north")
        compare_state("lost disk")
        cluster.upgrade_replicas()
        # The roster version covers the replicas' test code version.
        compare_state("upgraded replicas", keeps_roster=False)
        cluster.run_command(
            f"site snapshot north {cluster.write_export('later', 5000)} --add", is_logged=True
        )
        if abs(cluster.publish_graph()["records"]["north"] - 30_000) > 1000:
            faults.append("later addition")
        return bool(faults), f"steps that changed the roster or status: {faults}"


run_scenario(check_upgrade)
