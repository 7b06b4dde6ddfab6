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
    log_event("status", cluster.run_command("cluster", "status", check=False).returncode)
    run_client(current, "effect drug bleed --given age --fit --share 0.2")
    run_client(current, "effect drug stroke --given age --fit --share 0.3")
    log_event(list_fit_charges(cluster, "site_0"))
    for graph in ("first", "second"):
        run_client(current, f"graph download {graph} -o {graph}-results")
        for text in (
            "explain drug bleed",
            "explain drug stroke",
            "effect drug bleed --given age",
            "effect drug stroke --given age",
            "effect drug bleed --given age --fit",
            "effect drug stroke --given age --fit",
        ):
            run_client(current, f"{text} {OPTION} {graph}")
    run_client(current, "fits")
    run_client(EARLIER, "verify first-results")
    run_client(current, "verify first-results")
    run_client(current, "verify second-results")
    log_event(list_fit_charges(cluster, "site_0"))
    before, after = read_members("before"), read_members("first-results")
    log_event([n for n in read_members("second-results") if n.startswith("fits/")])
    return [name for name in before | after if before.get(name) != after.get(name)]


OPTION = "--graph"
run_scenario(check_upgrade)
