"""A fitted odds ratio is charged without a result if one site records the exposure in another unit.

One of four sites has glucose in mg/dL, and the others in mmol/L. --control has mmol/L at all sites.
"""

import numpy as np
import pandas as pd
from effect_harness import IS_CONTROL, draw_binary, format_interval, log_event, run_scenario

DICTIONARY = """name,type,tier
age,continuous,0
glucose,continuous,1
stroke,binary,2
"""


def generate_site(index, row_count=100_000):
    generator = np.random.default_rng([78, index])
    age, glucose = generator.normal(size=(2, row_count))
    stroke = draw_binary(generator, -1.5 + 0.3 * glucose + 0.5 * age)
    factor = 1 if IS_CONTROL or index else 18
    return pd.DataFrame({"age": age, "glucose": factor * (6 + glucose), "stroke": stroke.astype(np.int8)})


def check_fit(cluster):
    cluster.deploy_nodes(DICTIONARY, {f"site_{index}": generate_site(index) for index in range(4)})
    cluster.run_search("first")
    arguments = "effect", "glucose", "stroke", "--given", "age", "--fit", "--share", 0.9
    if (result := cluster.run_command(*arguments, check=False)).returncode:
        return [result.stderr[-300:].strip()]
    log_event(*map(format_interval, cluster.read_json(*arguments)[0]["sites"]))
    return []


run_scenario(check_fit)
