"""After the withdrawal of a site with a wrong export, the other sites' graph keeps the wrong export's
false edges.

The first export of the largest site has the columns `age` and `urate` swapped, and its steward withdraws
after the
first search. In the control, that export is right.
"""

from nightly_harness import Cluster, compare_with_fresh_run, require_condition, run_scenario
from product_study import TRUE_EDGES, VARIABLES, create_wrong_export, generate_export

ROW_COUNTS = {"site_1": 600_000} | {f"site_{number}": 30_000 for number in range(2, 7)}


def check_scenario():
    with Cluster(VARIABLES, "2027-01-20") as cluster:
        records = {name: generate_export(name, row_count) for name, row_count in ROW_COUNTS.items()}
        cluster.deploy_nodes(records | {"site_1": create_wrong_export(records["site_1"])})
        cluster.assess_search(TRUE_EDGES)
        cluster.set_date("2027-01-21")
        cluster.run_command("site", "withdraw", "site_1")
        official = cluster.assess_search(TRUE_EDGES)
        require_condition(len(official.graph["sites"]) == 5, "the second graph has 5 sites")
        return compare_with_fresh_run(cluster, official, TRUE_EDGES)


run_scenario(check_scenario)
