"""A hazard fit is charged without a result if 4% have the event on day 0, and is biased if times are years.

--control has no such events, and unrounded times.
"""

import math

import numpy as np
import pandas as pd
from effect_harness import IS_CONTROL, format_interval, is_covered, log_event, run_scenario

DICTIONARY = """name,type,tier,time,horizon
drug,binary,0,,
death,event,1,death_days,365
relapse,event,1,relapse_years,5
"""
RATIO = 1.5


def generate_site(seed, row_count=150_000):
    generator = np.random.default_rng(seed)
    drug = generator.random(row_count) < 0.3
    columns, round_up = {"drug": drug.astype(np.int8)}, np.asarray if IS_CONTROL else np.ceil
    for name, time_name, horizon in (("death", "death_days", 365), ("relapse", "relapse_years", 5)):
        times = round_up(generator.exponential(12 * horizon / RATIO**drug))
        if name == "death" and not IS_CONTROL:
            times[generator.random(row_count) < 0.04 * RATIO**drug] = 0
        ends = round_up(generator.uniform(0.1, np.where(drug, 0.8, 2)) * horizon).clip(0, horizon)
        columns |= {name: (times <= ends).astype(np.int8), time_name: np.minimum(times, ends)}
    return pd.DataFrame(columns)


def check_fits(cluster):
    cluster.deploy_nodes(DICTIONARY, {f"site_{index}": generate_site(index) for index in range(4)})
    cluster.run_search("first")
    violations = []
    for outcome in ("death", "relapse"):
        arguments = "effect", "drug", outcome, "--fit", "--share", 0.5
        if (result := cluster.run_command(*arguments, check=False)).returncode:
            violations.append(f"{outcome}: {result.stderr[-200:].strip()}")
            continue
        interval = cluster.read_json(*arguments)[0]["combined"]
        log_event(outcome, format_interval(interval))
        if not is_covered(interval, RATIO) or math.log(interval["upper"] / interval["lower"]) > 0.35:
            violations.append(f"{outcome}: {format_interval(interval)} for a ratio of {RATIO}")
    return violations


run_scenario(check_fits)
