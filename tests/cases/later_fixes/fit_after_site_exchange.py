"""One of five sites is withdrawn at admission and returns. Another withdraws during the fit."""

import signal
import time

from effect_harness import log_event, require_condition, run_scenario, wait_until
from fit_study_data import DICTIONARY, generate_site, list_fit_charges

ARGUMENTS = "effect", "drug", "bleed", "--given", "age", "--fit", "--share", 0.6


def check_resumption(cluster):
    cluster.deploy_nodes(DICTIONARY, {f"site_{index}": generate_site(index, 60_000) for index in range(5)})
    cluster.run_search("first")
    cluster.run_command("site", "withdraw", "site_0")
    cluster.processes["site_4"].send_signal(signal.SIGSTOP)
    process = cluster.start_command("fit", *ARGUMENTS)
    require_condition(wait_until(lambda: list_fit_charges(cluster, "site_3"), 60), "site_3 answers round 1")
    cluster.run_command("site", "withdraw", "site_1")
    cluster.processes["site_4"].send_signal(signal.SIGCONT)
    log_event(process.wait(60), cluster.read_log("fit"))
    cluster.run_command("site", "approve", "site_0", "--yes")
    time.sleep(8)
    first = cluster.run_command(*ARGUMENTS, check=False)
    log_event("four of five are back:", first.returncode, first.stderr, first.stdout[:300])
    cluster.run_command("site", "approve", "site_1", "--yes")
    time.sleep(8)
    result = cluster.run_command(*ARGUMENTS, check=False)
    log_event("all are back:", result.returncode, result.stderr, result.stdout[:400])
    log_event({site: list_fit_charges(cluster, site) for site in cluster.sites})
    return [f"exit {first.returncode} with four of five sites"] * bool(first.returncode)


run_scenario(check_resumption)
