"""A restore loses a fit in which one of five sites missed the first round, and repeating it is charged again.

Another site is paused during the repetition, for longer than the site timeout.
--control keeps every site running.
"""

import json
import signal

from effect_harness import IS_CONTROL, log_event, require_condition, run_scenario, wait_until
from fit_study_data import DICTIONARY, generate_site, list_fit_charges

ARGUMENTS = "effect", "drug", "bleed", "--given", "age", "--fit", "--share", 0.6, "--json"


def restore_backup(cluster):
    for name in cluster.replicas:
        cluster.stop_process(name)
    options = [item for address in cluster.addresses for item in ("--replica", address)]
    cluster.run_command("cluster", "restore", "backup", "cluster", "-o", "restored", *options)
    cluster.environment["FEDCAUSAL_CREDENTIAL"] = str(
        cluster.root / "restored/credentials/restore-admin.json"
    )
    for name in cluster.replicas:
        cluster.start_command(name, "coordinator", "serve", f"restored/replicas/{name}", "--threads", 2)
    is_healthy = wait_until(lambda: not cluster.run_command("cluster", "status", check=False).returncode, 120)
    require_condition(is_healthy, "the restored cluster is healthy")
    cluster.run_command("cluster", "reinstate", *cluster.sites)
    are_online = wait_until(
        lambda: all(site["state"] == "online" for site in cluster.read_json("cluster", "status")["sites"]),
        120,
    )
    require_condition(are_online, "the sites are online after the restore")


def check_repetition(cluster):
    cluster.deploy_nodes(DICTIONARY, {f"site_{index}": generate_site(index) for index in range(5)})
    cluster.run_search("first")
    cluster.run_command("search", "submit", "--id", "second", "--site-timeout", 20)
    cluster.run_command("cluster", "backup", "backup")
    if not IS_CONTROL:
        cluster.processes["site_4"].send_signal(signal.SIGSTOP)
    process = cluster.start_command("fit", *ARGUMENTS)
    has_advanced = wait_until(lambda: any(fit["round_count"] > 1 for fit in cluster.read_json("fits")), 200)
    require_condition(has_advanced, "the first round ends")
    cluster.processes["site_4"].send_signal(signal.SIGCONT)
    require_condition(process.wait(200) == 0, "the first fit has a result")
    [first] = cluster.read_json(*ARGUMENTS[:-1])
    log_event(charges := {site: list_fit_charges(cluster, site) for site in cluster.sites})
    require_condition(len(first["sites"]) == 5, "the paused site takes part in the last round")

    restore_backup(cluster)
    if not IS_CONTROL:
        cluster.processes["site_0"].send_signal(signal.SIGSTOP)
        cluster.start_command("repetition", *ARGUMENTS)
        has_timed_out = wait_until(
            lambda: any(
                fit["state"] != "running" or fit["round_count"] > 1 for fit in cluster.read_json("fits")
            ),
            200,
        )
        require_condition(has_timed_out, "the paused site times out")
        log_event(cluster.read_json("fits"))
        cluster.processes["site_0"].send_signal(signal.SIGCONT)
    result = cluster.run_command(*ARGUMENTS, check=False)
    log_event(later_charges := {site: list_fit_charges(cluster, site) for site in cluster.sites})
    if result.returncode:
        return [f"the repetition exits with {result.returncode}: {result.stderr[-300:]}"]
    violations = ["the repetition is charged"] * (later_charges != charges)
    return violations + ["the repetition has another effect"] * (json.loads(result.stdout) != [first])


run_scenario(check_repetition)
