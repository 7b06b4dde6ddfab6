"""Two effects of a condition are `adjacent` if the only site that records it has fewer cases than the others.

The condition has a prevalence of 2% at site_0, and of 10% at the sites that record its effects. --control
records it at all sites.
"""

import numpy as np
import pandas as pd
from effect_harness import IS_CONTROL, draw_binary, run_scenario

DICTIONARY = "name,type\ncondition,binary\nother,continuous\nx,binary\ny,binary\n"


def generate_site(index, row_count=100_000):
    generator = np.random.default_rng([1701, index])
    condition = (generator.random(row_count) < (0.1 if index else 0.02)).astype(np.int8)
    columns = {"other": generator.normal(size=row_count)}
    if index:
        columns |= {name: draw_binary(generator, 3 * condition - 1.2) for name in "xy"}
    if IS_CONTROL or not index:
        columns["condition"] = condition
    return pd.DataFrame(columns)


def check_effects(cluster):
    cluster.deploy_nodes(DICTIONARY, {f"site_{index}": generate_site(index) for index in range(3)})
    cluster.run_search("first")
    print(cluster.run_command("explain", "x", "y").stdout)
    return ["x and y are adjacent"] * (cluster.read_json("explain", "x", "y")["status"] == "adjacent")


run_scenario(check_effects)
