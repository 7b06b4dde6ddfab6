"""Two studies and a population fit on one allowance while a site is paused and the replicas are killed."""

import concurrent.futures
import signal

import numpy as np
import pandas as pd
import statsmodels.formula.api as smf
from effect_harness import format_interval, is_covered, log_event, require_condition, run_scenario, wait_until
from fit_study_data import DICTIONARY, generate_site, list_fit_charges

YEARLY_RHO = 0.02


def check_allowance(cluster):
    frames = {f"site_{index}": generate_site(index, 120_000) for index in range(3)}
    cluster.deploy_nodes(DICTIONARY, frames)
    cluster.run_command("study", "create", "renal", "variables.csv")
    cluster.run_command("study", "add", "renal", *frames)
    cluster.run_command("population", "define", "women", "--where", "female = 1")

    def join_study(site):
        cluster.freeze_export(site, frames[site], "--study", "renal")
        cluster.run_command("site", "approve", site, "--yes", "--study", "renal")
        cluster.run_command("site", "approve", site, "--yes", "--population", "women")

    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        list(executor.map(join_study, frames))
    targets = {"first": ("-g", "first"), "renal": ("--study", "renal"), "women": ("-g", "women")}
    cluster.run_search("first")
    cluster.run_search("renal-first", "--study", "renal")
    cluster.run_search("women", "--population", "women")

    def list_fits():
        return [fit for study in ("default", "renal") for fit in cluster.read_json("fits", "--study", study)]

    cluster.processes["site_2"].send_signal(signal.SIGSTOP)
    arguments, commands = ("effect", "drug", "bleed", "--given", "age", "--fit", "--share", 0.3), {}
    for name, options in targets.items():
        commands[name] = cluster.start_command(f"fit-{name}", *arguments, *options)
    require_condition(wait_until(lambda: len(list_fits()) == 3, 60), "three fits are admitted")
    violations = []
    for name, options in targets.items():
        result = cluster.run_command(
            "effect", "drug", "stroke", "--fit", "--share", 0.15, "--estimate", *options, check=False
        )
        log_event(name, result.returncode, result.stdout, result.stderr)
        violations += [f"a further 15% is admitted in {name}"] * (result.returncode != 2)
    cluster.stop_process("site_2")
    cluster.start_node("site_2")
    for name in (*cluster.replicas, "site_0"):
        cluster.stop_process(name)
        cluster.start_node(name)
        wait_until(lambda: not cluster.run_command("fits", check=False).returncode, 30)
    pooled = pd.concat(frames.values())
    for name, process in commands.items():
        log_event(name, process.wait(120), cluster.read_log(f"fit-{name}"))
        rows = pooled[pooled.female == 1] if name == "women" else pooled
        expected = np.exp(smf.logit("bleed ~ drug + age", rows).fit(disp=0).params["drug"])
        interval = cluster.read_json(*arguments, *targets[name])[0]["combined"]
        if process.returncode or not is_covered(interval, expected):
            violations.append(f"{name}: {format_interval(interval)}, pooled rows {expected:.3f}")
    for site in frames:
        log_event(site, rho := sum(list_fit_charges(cluster, site)))
        violations += [f"{site} paid {rho}"] * (abs(rho - 0.9 * YEARLY_RHO) > 1e-4)
    return violations


run_scenario(check_allowance)
