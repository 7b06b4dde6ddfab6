"""A measurement error at the two sites with a further level gives a false edge.

The true graph is severity -> creatinine -> potassium. Two of six sites measure creatinine with an error, and
only they have the highest severity. In the variant `period`, a date replaces severity, and only they have its
first half. In the control, all sites have the same range.
"""

from nightly_harness import ARGUMENTS, IS_CONTROL, Cluster, create_generator, define_variable, run_scenario

ROW_COUNT = 40_000
HAS_DATE = ARGUMENTS.variant == "period"
CAUSE = define_variable("day", "date") if HAS_DATE else define_variable("severity", "ordinal", "0123")
VARIABLES = [CAUSE, define_variable("creatinine"), define_variable("potassium")]
TRUE_EDGES = [(CAUSE["name"], "creatinine"), ("creatinine", "potassium")]


def generate_export(number):
    generator, has_error = create_generator(number), number <= 2
    has_full_range = has_error or IS_CONTROL
    if HAS_DATE:
        cause = generator.integers(15_000 if has_full_range else 16_500, 18_000, ROW_COUNT)
        mean = cause / 900
    else:
        cause = generator.integers(0, 4 if has_full_range else 3, ROW_COUNT)
        mean = 0.7 * cause
    creatinine = mean + generator.normal(size=ROW_COUNT)
    return {
        CAUSE["name"]: cause,
        "creatinine": creatinine + 0.7 * has_error * generator.normal(size=ROW_COUNT),
        "potassium": 0.7 * creatinine + generator.normal(size=ROW_COUNT),
    }


def check_scenario():
    with Cluster(VARIABLES, "2027-01-20") as cluster:
        cluster.deploy_nodes({f"site_{number}": generate_export(number) for number in range(1, 7)})
        official = cluster.assess_search(TRUE_EDGES)
        return bool(official.false_edges), f"the official graph has {official.format_counts()}"


run_scenario(check_scenario)
