"""A fit finishes without 2 of 6 sites, because admission and the rounds each permit a fifth.

One steward withdraws before the fit, and another site is down.
--control has both sites down, and the fit waits.
"""

from effect_harness import IS_CONTROL, log_event, run_scenario, wait_until
from fit_study_data import DICTIONARY, generate_site

ARGUMENTS = "effect", "drug", "bleed", "--given", "age", "--fit", "--share", 0.8, "--json"


def check_quorum(cluster):
    cluster.deploy_nodes(DICTIONARY, {f"site_{index}": generate_site(index, 50_000) for index in range(6)})
    cluster.run_search("first")
    cluster.run_command("search", "submit", "--id", "second", "--site-timeout", 8)
    if not IS_CONTROL:
        cluster.run_command("site", "withdraw", "site_0")
    for site in cluster.sites[:2]:
        cluster.stop_process(site)
    process = cluster.start_command("fit", *ARGUMENTS)
    wait_until(lambda: process.poll() is not None, 60)
    log_event(process.poll(), cluster.read_json("fits"))
    if process.poll() != 0:
        return []
    sites = cluster.read_json(*ARGUMENTS[:-1])[0]["sites"]
    return [f"the fit finished with {len(sites)} of 6 sites"] * (len(sites) < 5)


run_scenario(check_quorum)
