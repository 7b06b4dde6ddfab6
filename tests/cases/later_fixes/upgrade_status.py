"""Fits on the graphs before and after an upgrade from 0.10.0."""

import os
import time
import zipfile

from effect_harness import log_event, run_scenario, wait_until
from fit_study_data import DICTIONARY, generate_site, list_fit_charges

EARLIER = os.environ["FEDCAUSAL_EARLIER"]


def check_upgrade(cluster):
    current = cluster.executable

    def run_client(executable, text):
        cluster.executable = executable
        result = cluster.run_command(*text.split(), check=False, timeout=120)
        cluster.executable = current
        log_event(
            "OLD" if executable == EARLIER else "NEW",
            text,
            "->",
            result.returncode,
            "\n",
            result.stdout[-700:],
            result.stderr[-500:],
        )

    def read_members(name):
        with zipfile.ZipFile(cluster.root / name / "evidence.zip") as archive:
            return {item: archive.read(item) for item in archive.namelist()}

    cluster.executable = EARLIER
    cluster.deploy_nodes(DICTIONARY, {f"site_{index}": generate_site(index, 100_000) for index in range(3)})
    cluster.run_search("first")
    run_client(EARLIER, "effect drug stroke --given age --fit --share 0.2")
    time.sleep(10)
    run_client(EARLIER, "graph download first -o before")
    for name in (*cluster.replicas, *cluster.sites):
        cluster.stop_process(name)
        cluster.start_node(name)
    wait_until(lambda: not cluster.run_command("cluster", "status", check=False).returncode, 40)
    log_event("status", cluster.run_command("cluster", "status", check=False).returncode)
    run_client(current, "effect drug bleed --given age --fit --share 0.2")
    log_event(list_fit_charges(cluster, "site_0"))
    run_client(current, "effect drug stroke --given age --fit")
    cluster.run_search("second")
    for _ in range(8):
        result = cluster.run_command("cluster", "status", check=False)
        log_event(
            "later status", result.returncode, (result.stdout + result.stderr) * bool(result.returncode)
        )
    return []


run_scenario(check_upgrade)
