"""A wrong export that is replaced without a retraction leaves false edges in the graph of the right records.

The first export of a site with 42% of the records has the columns `age` and `urate` swapped. Its next export
is right. In the control, both are right. With `--variant replace`, the steward corrects it on the next day.
"""

from nightly_harness import ARGUMENTS, Cluster, compare_with_fresh_run, require_condition, run_scenario
from product_study import TRUE_EDGES, VARIABLES, create_wrong_export, generate_export

ROW_COUNTS = {"site_1": 350_000} | {f"site_{number}": 70_000 for number in range(2, 9)}


def check_scenario():
    with Cluster(VARIABLES, "2027-01-20") as cluster:
        records = {name: generate_export(name, row_count) for name, row_count in ROW_COUNTS.items()}
        cluster.deploy_nodes(records | {"site_1": create_wrong_export(records["site_1"])})
        cluster.assess_search(TRUE_EDGES)
        cluster.set_date("2027-01-21" if ARGUMENTS.variant == "replace" else "2028-01-20")
        cluster.freeze_export("site_1", generate_export("site_1, corrected", ROW_COUNTS["site_1"]))
        if ARGUMENTS.variant == "replace":
            cluster.run_command("site", "replace", "site_1", "--yes")
        official = cluster.assess_search(TRUE_EDGES)
        require_condition(
            official.graph["outside_contributors"] == ["site_1"], "the new export is in service"
        )
        return compare_with_fresh_run(cluster, official, TRUE_EDGES)


run_scenario(check_scenario)
