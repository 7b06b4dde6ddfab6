"""A failed fit is not continued if one of its five sites stays away, although it may go without that site.

Two stewards withdraw in round 2, which fails the fit. One approves again. --control has both approve again.
"""

import signal

from effect_harness import IS_CONTROL, log_event, require_condition, run_scenario, wait_until
from fit_study_data import DICTIONARY, generate_site, list_fit_charges

ARGUMENTS = "effect", "drug", "bleed", "--given", "age", "--fit", "--share", 1


def check_resumption(cluster):
    cluster.deploy_nodes(DICTIONARY, {f"site_{index}": generate_site(index, 60_000) for index in range(5)})
    cluster.run_search("first")
    cluster.processes["site_4"].send_signal(signal.SIGSTOP)
    process = cluster.start_command("fit", *ARGUMENTS)
    require_condition(wait_until(lambda: list_fit_charges(cluster, "site_3"), 60), "site_3 answers round 1")
    for site in cluster.sites[:2]:
        cluster.run_command("site", "withdraw", site)
    cluster.processes["site_4"].send_signal(signal.SIGCONT)
    require_condition(process.wait(60) == 2, "the fit fails")
    print(cluster.read_log("fit"))
    for site in cluster.sites[: 2 if IS_CONTROL else 1]:
        cluster.run_command("site", "approve", site, "--yes")
    wait_until(lambda: not cluster.run_command(*ARGUMENTS, "--estimate", check=False).returncode, 10)
    result = cluster.run_command(*ARGUMENTS, check=False)
    print(result.stderr, result.stdout)
    log_event("fit charges:", {site: list_fit_charges(cluster, site) for site in cluster.sites})
    return [f"the repeated command exits with {result.returncode}: {result.stderr}"] * bool(result.returncode)


run_scenario(check_resumption)
