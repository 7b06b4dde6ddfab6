"""A rolling upgrade with a fit in flight, with clients of both releases.

Usage: python SCRIPT FEDCAUSAL --earlier FEDCAUSAL_0_10_0
"""

import signal
import sys
import time

from effect_harness import log_event, require_condition, run_scenario, wait_until
from fit_study_data import DICTIONARY, generate_site, list_fit_charges

EARLIER = sys.argv[sys.argv.index("--earlier") + 1]


def build_arguments(outcome, share, given="age"):
    return "effect", "drug", outcome, "--given", given, "--fit", "--share", share


def check_upgrade(cluster):
    current, violations = cluster.executable, []

    def run_client(executable, *arguments, expected_status=0):
        cluster.executable = executable
        result = cluster.run_command(*arguments, check=False, timeout=120)
        name = "0.10.0" if executable == EARLIER else "new"
        log_event(name, arguments, result.returncode, result.stdout[-900:], result.stderr[-500:])
        if result.returncode != expected_status:
            violations.append(f"{name} client, {arguments}: exit {result.returncode}")

    cluster.executable = EARLIER
    cluster.deploy_nodes(DICTIONARY, {f"site_{index}": generate_site(index, 100_000) for index in range(3)})
    cluster.run_search("first")
    # The graph's explanations are published some seconds after it.
    time.sleep(20)
    run_client(current, *build_arguments("stroke", 0.2))
    cluster.executable = EARLIER
    cluster.processes["site_2"].send_signal(signal.SIGSTOP)
    process = cluster.start_command("fit", *build_arguments("bleed", 0.3))
    require_condition(wait_until(lambda: len(cluster.read_json("fits")) == 2, 60), "the fit is listed")
    cluster.executable = current
    for name in (*cluster.replicas, "site_2"):
        cluster.stop_process(name)
        cluster.start_node(name)
        wait_until(lambda: not cluster.run_command("fits", check=False).returncode, 30)
    wait_until(lambda: process.poll() is not None, 45)
    log_event("the fit in flight exits with", process.poll(), cluster.read_log("fit"))
    violations += ["the fit in flight has no readable result"] * (process.poll() != 0)
    cluster.run_search("second")
    charges = list_fit_charges(cluster, "site_0")
    run_client(current, *build_arguments("bleed", 0.3))
    run_client(EARLIER, *build_arguments("bleed", 0.3))
    violations += ["a repeat is charged"] * (charges != list_fit_charges(cluster, "site_0"))
    run_client(EARLIER, "describe", "--by", "drug")
    run_client(EARLIER, *build_arguments("stroke", 0.2, "age,female"))
    cluster.processes["site_2"].send_signal(signal.SIGSTOP)
    process = cluster.start_command("failing", *build_arguments("bleed", 0.3, "age,female"))
    require_condition(wait_until(lambda: len(cluster.read_json("fits")) == 4, 60), "the fit is listed")
    cluster.run_command("site", "withdraw", "site_0")
    cluster.processes["site_2"].send_signal(signal.SIGCONT)
    has_ended = wait_until(lambda: process.poll() is not None, 40)
    log_event("0.10.0 client of a failing fit:", has_ended, process.poll(), cluster.read_log("failing"))
    run_client(current, "fits")
    run_client(EARLIER, "fits")
    return violations


run_scenario(check_upgrade)
