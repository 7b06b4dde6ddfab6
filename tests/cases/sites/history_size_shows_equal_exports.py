"""The size of the sealed history shows whether two unreleased exports are equal.

Both sites freeze the same file, the operator adds a variable, and both freeze again. No site is approved.
Trigger: one patient's value differs in south's second file. Control: it does not.
The checkpoint holds the sealed history that the command uploads.
"""

import json

from site_harness import DICTIONARY, IS_CONTROL, Cluster, run_scenario


def check_sizes():
    with Cluster() as cluster:
        cluster.deploy_replicas()
        cluster.write_export("first", 20_000)
        records = cluster.read_records("first")
        cluster.write_records("north", records)
        records.loc[0, "stroke"] ^= 0 if IS_CONTROL else 1
        cluster.write_records("south", records)

        def freeze_first_export(name):
            cluster.run_command(
                f"site enrol {name} cluster/credentials/{name}.json --checkpoint backup/{name}.json"
            )
            cluster.run_command(f"site snapshot {name} first.csv")

        cluster.run_for_sites(freeze_first_export)
        (cluster.root / "next.csv").write_text(DICTIONARY + "urea,continuous,,\n")
        cluster.run_command("cluster set-dictionary next.csv")
        cluster.run_for_sites(lambda name: cluster.run_command(f"site snapshot {name} {name}.csv"))
        checkpoints = (
            json.loads((cluster.root / f"backup/{name}.json").read_text()) for name in cluster.site_names
        )
        sizes = [len(checkpoint["history"]["content"]) for checkpoint in checkpoints]
        return sizes[0] != sizes[1], f"the sealed histories have {sizes} characters"


run_scenario(check_sizes)
