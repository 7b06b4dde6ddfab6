"""A valid refresh with one other slope makes true edges `unresolved` that a new plan confirms.

Each of seven measurements depends linearly on all earlier ones. One of five sites refreshes a year later, and
its slope of the last measurement on the first is then 0.7, not 0.2. In the control, that slope stays.
"""

from itertools import combinations

from nightly_harness import (
    IS_CONTROL,
    Cluster,
    create_generator,
    define_variable,
    generate_background,
    run_scenario,
)

ROW_COUNT = 150_000
NAMES = [f"measurement_{index}" for index in range(7)]
OWN_CAUSES = {name: f"{name}_cause" for name in NAMES[2:]}
VARIABLES = list(map(define_variable, [*NAMES, *OWN_CAUSES.values()]))
TRUE_EDGES = [*combinations(NAMES, 2), *((cause, effect) for effect, cause in OWN_CAUSES.items())]


def generate_export(label, slope_change=0.0):
    generator, records = create_generator(label), {}
    for index, name in enumerate(NAMES):
        records[name] = 0.2 * sum(records[item] for item in NAMES[:index]) + generator.normal(size=ROW_COUNT)
        if cause := OWN_CAUSES.get(name):
            records[cause] = generator.normal(size=ROW_COUNT)
            records[name] += 0.5 * records[cause]
    records[NAMES[-1]] += slope_change * records[NAMES[0]]
    return records | generate_background(generator, ROW_COUNT)


def check_scenario():
    with Cluster(VARIABLES, "2027-01-20") as cluster:
        cluster.deploy_nodes({f"site_{number}": generate_export(number) for number in range(1, 6)})
        cluster.assess_search(TRUE_EDGES)
        cluster.set_date("2028-01-20")
        cluster.freeze_export("site_1", generate_export("refresh", 0.0 if IS_CONTROL else 0.5))
        count = cluster.assess_search(TRUE_EDGES).confirmed_count
        expected = cluster.assess_fresh_run(TRUE_EDGES).confirmed_count
        return count < 0.95 * expected, f"{count} true adjacent edges, and {expected} in a fresh run"


run_scenario(check_scenario)
