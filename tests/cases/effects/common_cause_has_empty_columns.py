"""Two effects of a condition are `adjacent` if their sites have a column for it without usable records.

The condition has a prevalence of 2% at site_0, and of 10% at the sites that record its effects. Their column
for it is empty, or with --sparse has values in 1% of the rows. With --control, they have no such column.
"""

import sys

import numpy as np
import pandas as pd
from effect_harness import IS_CONTROL, draw_binary, run_scenario

DICTIONARY = "name,type\ncondition,binary\nother,continuous\nx,binary\ny,binary\n"
RECORDED_SHARE = 0.01 if "--sparse" in sys.argv else 0.0


def generate_site(index, row_count=100_000):
    generator = np.random.default_rng([1701, index])
    condition = (generator.random(row_count) < (0.1 if index else 0.02)).astype(np.int8)
    columns = {"other": generator.normal(size=row_count)}
    if not index:
        return pd.DataFrame(columns | {"condition": condition})
    columns |= {name: draw_binary(generator, 3 * condition - 1.2) for name in "xy"}
    if not IS_CONTROL:
        is_missing = generator.random(row_count) >= RECORDED_SHARE
        columns["condition"] = pd.arrays.IntegerArray(condition, is_missing)
    return pd.DataFrame(columns)


def check_effects(cluster):
    cluster.deploy_nodes(DICTIONARY, {f"site_{index}": generate_site(index) for index in range(3)})
    cluster.run_search("first")
    print(cluster.run_command("explain", "x", "y").stdout)
    return ["x and y are adjacent"] * (cluster.read_json("explain", "x", "y")["status"] == "adjacent")


run_scenario(check_effects)
