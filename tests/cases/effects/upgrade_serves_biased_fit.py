"""After an upgrade, a fit of 0.10.0 that ignored a suppressed level is still shown as adjusted for it.

Usage: SCRIPT FEDCAUSAL --earlier FEDCAUSAL_0_10_0. The sites keep the earlier release, so the last fit also
shows that they answer this release's queries for a hazard ratio.
"""

import sys

import numpy as np
import pandas as pd
from effect_harness import draw_binary, format_interval, is_covered, log_event, run_scenario, wait_until

DICTIONARY = """name,type,tier,time,horizon
male,binary,0,,
haemophilia,binary,0,,
drug,binary,1,,
bleed,binary,2,,
death,event,2,death_years,5
"""


def generate_site(seed, row_count=100_000):
    generator = np.random.default_rng(seed)
    is_rare = generator.random(row_count) < 250 / row_count
    years = np.ceil(generator.exponential(20, row_count))
    return pd.DataFrame(
        {
            "male": draw_binary(generator, np.zeros(row_count)),
            "haemophilia": is_rare.astype(np.int8),
            "drug": draw_binary(generator, -3.0 + 4.0 * is_rare),
            "bleed": draw_binary(generator, -2.6 + 3.5 * is_rare),
            "death": (years <= 5).astype(np.int8),
            "death_years": years.clip(0, 5),
        }
    )


def check_upgrade(cluster):
    current, cluster.executable = cluster.executable, sys.argv[sys.argv.index("--earlier") + 1]
    biased, unbiased = (("effect", "drug", "bleed", "--given", name) for name in ("haemophilia", "male"))
    cluster.deploy_nodes(DICTIONARY, {f"site_{index}": generate_site(index) for index in range(5)})
    cluster.run_search("first")
    log_event(cluster.run_command(*biased, "--fit", "--share", 0.3).stdout)
    [stored] = cluster.read_json(*unbiased, "--fit", "--share", 0.1)
    cluster.executable, violations = current, []
    for name in cluster.replicas:
        cluster.stop_process(name)
        cluster.start_node(name)
    wait_until(lambda: not cluster.run_command("cluster", "status", check=False).returncode, 60)
    cluster.run_search("second")
    for graph in ("first", "second"):
        result = cluster.run_command(*biased, "--graph", graph, check=False)
        log_event(graph, result.returncode, result.stdout, result.stderr)
        violations += [f"graph {graph} shows the biased fit"] * ("From a fitted model" in result.stdout)
        [effect] = cluster.read_json(*unbiased, "--graph", graph, *["--fit"] * (graph == "second"))
        violations += [f"graph {graph} lacks the other fit"] * (effect["combined"] != stored["combined"])
    for arguments in (biased, ("effect", "male", "death")):
        interval = cluster.read_json(*arguments, "--fit", "--share", 0.3)[0]["combined"]
        log_event(arguments, format_interval(interval))
        violations += [f"{arguments}: {format_interval(interval)}"] * (not is_covered(interval, 1.0))
    return violations


run_scenario(check_upgrade)
