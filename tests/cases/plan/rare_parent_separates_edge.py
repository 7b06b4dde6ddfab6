"""An effect that five of eight sites show is `separated` by the three other sites.

Dose raises potassium at five sites. The other three have no such effect, and only they record diet, another
cause of potassium. The slopes of a chain of other variables differ between the sites. In the control, all
sites record diet.
"""

from itertools import pairwise

from nightly_harness import IS_CONTROL, Cluster, create_generator, define_variable, run_scenario

ROW_COUNT = 40_000
CHAIN_NAMES = [f"marker_{number}" for number in range(5)]
VARIABLES = list(map(define_variable, ["diet", "dose", "potassium", *CHAIN_NAMES]))
TRUE_EDGES = [("diet", "potassium"), ("dose", "potassium"), *pairwise(CHAIN_NAMES)]


def generate_export(number):
    generator, has_effect = create_generator(number), number > 3
    diet, dose, noise, marker = generator.normal(size=(4, ROW_COUNT))
    records = {"dose": dose, "potassium": 0.3 * has_effect * dose + 0.5 * diet + noise, "marker_0": marker}
    for cause, effect in pairwise(CHAIN_NAMES):
        records[effect] = generator.uniform(0.2, 0.8) * records[cause] + generator.normal(size=ROW_COUNT)
    return records | ({"diet": diet} if IS_CONTROL or not has_effect else {})


def check_scenario():
    with Cluster(VARIABLES, "2027-01-20") as cluster:
        cluster.deploy_nodes({f"site_{number}": generate_export(number) for number in range(1, 9)})
        official = cluster.assess_search(TRUE_EDGES)
        return bool(official.separated_edges), f"the official graph has {official.format_counts()}"


run_scenario(check_scenario)
