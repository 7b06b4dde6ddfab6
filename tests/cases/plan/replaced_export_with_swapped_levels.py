"""A replaced export in which two levels of a categorical variable were swapped leaves false edges.

The site has 44% of the records, and its next export is right. In the control, both are right.
"""

import numpy as np
from nightly_harness import (
    IS_CONTROL,
    Cluster,
    compare_with_fresh_run,
    create_generator,
    define_variable,
    generate_background,
    list_edges,
    run_scenario,
)
from product_study import OWN_CAUSES

ROW_COUNTS = {"site_1": 300_000} | {f"site_{number}": 95_000 for number in range(2, 6)}
VARIABLES = [
    define_variable("age"),
    define_variable("genotype", "categorical", ("normal", "rapid", "poor")),
    *map(define_variable, [*OWN_CAUSES.values(), *OWN_CAUSES]),
]
TRUE_EDGES = list_edges(["age", "genotype"], OWN_CAUSES) + [(x, y) for y, x in OWN_CAUSES.items()]


def generate_export(name, row_count):
    generator = create_generator(name)
    age, genotype = generator.normal(size=row_count), generator.choice(3, row_count, p=[0.4, 0.35, 0.25])
    records, activity = {"age": age, "genotype": genotype}, np.array([0, 0.7, -0.7])[genotype]
    for effect, cause in OWN_CAUSES.items():
        records[cause], noise = generator.normal(size=(2, row_count))
        records[effect] = 0.4 * age + 0.3 * activity + 0.6 * age * activity + 0.5 * records[cause] + noise
    return records | generate_background(generator, row_count)


def check_scenario():
    with Cluster(VARIABLES, "2027-01-20") as cluster:
        records = {name: generate_export(name, row_count) for name, row_count in ROW_COUNTS.items()}
        if not IS_CONTROL:
            records["site_1"]["genotype"] = np.array([0, 2, 1])[records["site_1"]["genotype"]]
        cluster.deploy_nodes(records)
        cluster.assess_search(TRUE_EDGES)
        cluster.set_date("2028-01-20")
        cluster.freeze_export("site_1", generate_export("site_1, corrected", ROW_COUNTS["site_1"]))
        return compare_with_fresh_run(cluster, cluster.assess_search(TRUE_EDGES), TRUE_EDGES)


run_scenario(check_scenario)
