"""After the withdrawal of a site with a wrong export, the other sites' graph keeps the wrong export's
false edges.

The first export of the largest site has the columns `age` and `urate` swapped, and its steward withdraws
after the
first search. In the control, that export is right.
"""

from nightly_harness import (
    IS_CONTROL,
    Cluster,
    compare_with_fresh_run,
    create_generator,
    define_variable,
    generate_background,
    list_edges,
    require_condition,
    run_scenario,
)

ROW_COUNTS = {"site_1": 600_000} | {f"site_{number}": 30_000 for number in range(2, 7)}
OWN_CAUSES = {
    "haemoglobin": "iron_intake",
    "bone_density": "calcium_intake",
    "urate": "purine_intake",
    "vitamin_d": "sun_exposure",
}
VARIABLES = [
    define_variable("age"),
    define_variable("female", "binary"),
    *map(define_variable, [*OWN_CAUSES.values(), *OWN_CAUSES]),
]
TRUE_EDGES = list_edges(["age", "female"], OWN_CAUSES) + [
    (cause, effect) for effect, cause in OWN_CAUSES.items()
]


def generate_export(name):
    generator, row_count = create_generator(name), ROW_COUNTS[name]
    age, female = generator.normal(size=row_count), generator.integers(0, 2, row_count)
    records = {"age": age, "female": female}
    for effect, cause in OWN_CAUSES.items():
        records[cause] = generator.normal(size=row_count)
        records[effect] = (
            0.4 * age
            + 0.3 * female
            + 0.6 * age * female
            + 0.5 * records[cause]
            + generator.normal(size=row_count)
        )
    return records | generate_background(generator, row_count)


def create_wrong_export(records):
    if IS_CONTROL:
        return records
    return records | {"age": records["urate"], "urate": records["age"]}


def check_scenario():
    with Cluster(VARIABLES, "2027-01-20") as cluster:
        records = {name: generate_export(name) for name in ROW_COUNTS}
        cluster.deploy_nodes(records | {"site_1": create_wrong_export(records["site_1"])})
        cluster.assess_search(TRUE_EDGES)
        cluster.set_date("2027-01-21")
        cluster.run_command("site", "withdraw", "site_1")
        official = cluster.assess_search(TRUE_EDGES)
        require_condition(len(official.graph["sites"]) == 5, "the second graph has 5 sites")
        return compare_with_fresh_run(cluster, official, TRUE_EDGES)


run_scenario(check_scenario)
