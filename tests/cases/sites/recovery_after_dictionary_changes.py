"""S18: additions under four dictionaries return after a lost disk, with the same roster and no charge."""

from site_harness import DICTIONARY, Cluster, log_event, run_scenario

DICTIONARIES = [
    DICTIONARY.replace("crp,continuous,,\n", ""),
    DICTIONARY.replace("female,binary,,", "female,categorical,1|0,"),
    DICTIONARY.replace("bmi,continuous,,\n", "").replace("stroke,binary,,", "stroke,categorical,1|0,"),
]


def check_recovery():
    with Cluster() as cluster:
        cluster.deploy_nodes()
        cluster.publish_graph()
        for index, dictionary in enumerate(DICTIONARIES):
            (cluster.root / "next.csv").write_text(dictionary)
            cluster.run_command("cluster set-dictionary next.csv")
            if cluster.run_command("site snapshot north north.csv", check=False, is_logged=True).returncode:
                cluster.run_command("site snapshot north north.csv --replace", is_logged=True)
            cluster.run_command("site approve north --yes")
            for name, row_count in ((f"large-{index}", 6000), (f"small-{index}", 1200)):
                cluster.run_command(
                    f"site snapshot north {cluster.write_export(name, row_count)} --add", is_logged=True
                )
        cluster.set_date("2027-04-21")
        expected, faults = cluster.publish_graph(), []
        ledger = cluster.read_ledger("north")
        for step in ("waiting export", "first dictionary again"):
            if cluster.recover_lost_disk("north").returncode:
                faults.append(f"{step}: recover")
            cluster.start_site("north")
            result = cluster.publish_graph()
            is_equal = result["graph"]["roster_version"] == expected["graph"]["roster_version"]
            if not is_equal or cluster.read_ledger("north") != ledger:
                faults.append(step)
            (cluster.root / "next.csv").write_text(DICTIONARY)
            cluster.run_command("cluster set-dictionary next.csv")
            cluster.run_command("site snapshot north north.csv", check=False, is_logged=True)
            log_event(cluster.run_command("site status north", check=False).output)
        return bool(faults), f"faults: {faults}"


run_scenario(check_recovery)
