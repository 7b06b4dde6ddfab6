"""Two studies submit a fit at 70% of the one allowance at the same time, and both are admitted.

--control submits the second fit once the first is listed.
"""

import concurrent.futures

from effect_harness import IS_CONTROL, log_event, require_condition, run_scenario, wait_until
from fit_study_data import DICTIONARY, generate_site, list_fit_charges


def check_concurrent_fits(cluster):
    frames = {f"site_{index}": generate_site(index) for index in range(3)}
    cluster.deploy_nodes(DICTIONARY, frames)
    cluster.run_search("first")
    cluster.run_command("study", "create", "renal", "variables.csv")
    cluster.run_command("study", "add", "renal", *frames)

    def join_study(site):
        cluster.freeze_export(site, frames[site], "--study", "renal")
        cluster.run_command("site", "approve", site, "--yes", "--study", "renal")

    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        list(executor.map(join_study, frames))
    cluster.run_search("renal-first", "--study", "renal")
    studies, commands = {"bleed": "default", "stroke": "renal"}, {}
    for outcome, study in studies.items():
        options = "--given", "age", "--fit", "--share", 0.7, "--study", study
        commands[outcome] = cluster.start_command(outcome, "effect", "drug", outcome, *options)
        if IS_CONTROL:
            require_condition(wait_until(lambda: cluster.read_json("fits"), 60), "the first fit is listed")
    for outcome, process in commands.items():
        log_event(
            f"effect drug {outcome} --fit exited with {process.wait(120)}:\n{cluster.read_log(outcome)}"
        )
    fits = [fit for study in studies.values() for fit in cluster.read_json("fits", "--study", study)]
    log_event("fit charges of site_0:", list_fit_charges(cluster, "site_0"))
    if (total_share := sum(fit["share"] for fit in fits)) > 1.001:
        return [f"{total_share:.0%} of the allowance was admitted: {[fit['detail'] for fit in fits]}"]
    return []


run_scenario(check_concurrent_fits)
