"""In the first 14 days of January, the correction of a retracted export answers the plan that the wrong
one shaped.

The first export of the largest site has the columns `age` and `urate` swapped. Its steward retracts and
corrects it on
5 January, when the other sites are due to refresh. In the control, that happens on 20 January.
With `--variant join`, the wrong export has `age` and `female` of other patients.
"""

from nightly_harness import (
    ARGUMENTS,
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
    if ARGUMENTS.variant == "join":
        return records | {"age": records["age"][::-1], "female": records["female"][::-1]}
    return records | {"age": records["urate"], "urate": records["age"]}


def check_scenario():
    with Cluster(VARIABLES, "2027-12-20") as cluster:
        records = {name: generate_export(name) for name in ROW_COUNTS}
        cluster.deploy_nodes(records | {"site_1": create_wrong_export(records["site_1"])})
        cluster.assess_search(TRUE_EDGES)
        first_plan_id = cluster.get_plan_id()
        cluster.set_date("2028-01-20" if IS_CONTROL else "2028-01-05")
        print(
            cluster.run_command("site", "retract", "site_1", cluster.export_paths["site_1"], "--yes").output
        )
        cluster.freeze_export("site_1", records["site_1"])
        cluster.run_command("site", "replace", "site_1", "--yes", check=False)
        official = cluster.assess_search(TRUE_EDGES)
        require_condition(len(official.graph["sites"]) == 6, "the second graph has all 6 sites")
        is_wrong, finding = compare_with_fresh_run(cluster, official, TRUE_EDGES)
        is_kept = cluster.get_plan_id() == first_plan_id
        return (
            is_wrong or is_kept,
            f"the retracted export's plan is {'kept' if is_kept else 'renewed'}; {finding}",
        )


run_scenario(check_scenario)
