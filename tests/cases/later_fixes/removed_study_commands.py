"""Site-wide commands while a study has removed the site. Usage: SCRIPT FEDCAUSAL MODE [--lost] [--stopped]"""

import sys
import time

from site_harness import Cluster, run_scenario

COMMANDS = {
    "retract": "site retract north north.csv --yes",
    "withdraw": "site withdraw north",
    "minimum": "site approve north --yes --min-record-count 50",
    "none": "site status north",
}


def check_command():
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
        if "--lost" in sys.argv:
            cluster.recover_lost_disk("north", "north.csv")
            cluster.start_site("north")
        if "--stopped" in sys.argv:
            cluster.stop_process("north")
        exit_status = cluster.run_command(COMMANDS[sys.argv[2]], check=False, is_logged=True).returncode
        cluster.run_command("study add renal north")
        time.sleep(15)
        records = cluster.run_search("renal", timeout=40)["records"]
        return exit_status == 0 and "north" in records, f"exit {exit_status}; renal's graph has {records}"


run_scenario(check_command)
