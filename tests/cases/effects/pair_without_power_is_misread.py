"""`explain`, `adjust` and `iod` misread a pair that is `never_observed` for lack of power.

Every record has `time` and `other0`, but a season could be within the noise of three small sites. `time`
causes `x` and `y`. --control has 20 times the records, and no season.
"""

import numpy as np
import pandas as pd
from effect_harness import IS_CONTROL, run_scenario

NAMES = ["time", "x", "y", *(f"other{index}" for index in range(8))]
DICTIONARY = "name,type\n" + "".join(f"{name},continuous\n" for name in NAMES)


def generate_site(seed, row_count=160_000 if IS_CONTROL else 8000):
    generator = np.random.default_rng([1701, seed])
    columns = {name: generator.normal(size=row_count) for name in NAMES}
    columns["time"] = generator.uniform(2021, 2024, row_count)
    for name, amplitude in () if IS_CONTROL else (("x", 0.5), ("y", 0.25)):
        values = columns[name] + amplitude * np.cos(2 * np.pi * columns["time"])
        columns[name] = np.where(generator.random(row_count) < 0.2, values, np.nan)
    return pd.DataFrame(columns)


def check_readers(cluster):
    cluster.deploy_nodes(DICTIONARY, {f"site_{index}": generate_site(index) for index in range(3)})
    cluster.run_search("first")
    cluster.run_search("exact", "--exploratory", "--algorithm", "iod", "--variables", "time,x,other0")
    violations = []
    for command, false_text in ("explain", "too few records"), ("adjust", "No test has"):
        print(output := cluster.run_command(command, "time", "other0", check=False).stdout)
        violations += [f"{command} says {false_text!r}"] * (false_text in output)
    print(cluster.run_command("test", "time", "other0").stdout)
    graph = cluster.read_json("graph", "show", "exact")
    print("never_observed:", graph["never_observed"])
    edges = [{edge["source"], edge["target"]} for edges in graph["consistent_graphs"] for edge in edges]
    return violations + [
        f"no consistent graph joins {pair}" for pair in graph["never_observed"] if set(pair) not in edges
    ]


run_scenario(check_readers)
