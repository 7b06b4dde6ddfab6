"""A hazard ratio is biased if whole weeks do not divide the horizon, or if only some sites round to years.

The true ratio is 1, and the treated have shorter follow-up. Events and censoring happen only at visits.
--control has continuous times.
"""

import numpy as np
import pandas as pd
from effect_harness import IS_CONTROL, format_interval, is_covered, log_event, run_scenario

DICTIONARY = """name,type,tier,time,horizon
drug,binary,0,,
death,event,1,death_days,30
relapse,event,1,relapse_years,5
"""


def generate_site(index, row_count=200_000):
    generator = np.random.default_rng([77, index])
    drug = generator.random(row_count) < 0.35
    columns = {"drug": drug.astype(np.int8)}
    for name, time_name, horizon, unit in (
        ("death", "death_days", 30, 7),
        ("relapse", "relapse_years", 5, index < 3),
    ):
        times = generator.exponential(6 * horizon, row_count)
        ends = generator.uniform(0.05, np.where(drug, 0.9, 2.2)) * horizon
        if unit and not IS_CONTROL:
            times, ends = unit * np.ceil(times / unit), unit * np.ceil(ends / unit)
        ends = ends.clip(0, horizon)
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
        [effect] = cluster.read_json(*arguments)
        intervals = [effect["combined"], *effect["sites"]]
        log_event(outcome, *map(format_interval, intervals))
        is_far = any(item["lower"] > 1.05 or item["upper"] < 0.95 for item in intervals)
        if is_far or not is_covered(intervals[0], 1):
            violations.append(f"{outcome}: {list(map(format_interval, intervals))} for a ratio of 1")
    return violations


run_scenario(check_fits)
