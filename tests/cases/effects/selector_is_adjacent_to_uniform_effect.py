"""Sex is `adjacent` to a uniformly distributed effect of a diagnosis that applies only to women.

--control gives that effect a normal distribution.
"""

import numpy as np
import pandas as pd
from effect_harness import IS_CONTROL, draw_binary, run_scenario

DICTIONARY = (
    "name,type,applies_if\nfemale,binary,\nage,continuous,\ndiagnosis,binary,female=1\nlab,continuous,\n"
)


def generate_site(index, row_count=100_000):
    generator = np.random.default_rng([1701, index])
    female, age = generator.integers(2, size=row_count), generator.uniform(-1.7, 1.7, row_count)
    diagnosis = female * draw_binary(generator, 0.4 * age - 1.5)
    noise = generator.normal(size=row_count) if IS_CONTROL else generator.uniform(-1.7, 1.7, row_count)
    recorded = pd.Series(diagnosis, dtype="Int8").where(female == 1)
    return pd.DataFrame({"female": female, "age": age, "diagnosis": recorded, "lab": 0.5 * diagnosis + noise})


def check_selector(cluster):
    cluster.deploy_nodes(DICTIONARY, {f"site_{index}": generate_site(index) for index in range(4)})
    cluster.run_search("first")
    print("female and lab:", status := cluster.read_json("explain", "female", "lab")["status"])
    return ["female and lab are adjacent"] * (status == "adjacent")


run_scenario(check_selector)
