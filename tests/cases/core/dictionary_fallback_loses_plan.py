"""A search that returns to the dictionary in service takes every site out of all family tests.

Four of five stewards approve a dictionary with one more variable, which the first site's new export has. An
exploratory search extends the plan for it. One approving site then withdraws, so the official search uses the
earlier dictionary. The control has no exploratory search. With `--variant crash` there is neither: the first
site is killed between the extension's two rounds. In that variant's control it is killed before the search.
"""

from dictionary_study import (
    SITES,
    TRUE_EDGES,
    VARIABLES,
    count_plan_answers,
    generate_records,
    propose_dictionary,
    submit_search_with_crash,
)
from nightly_harness import (
    ARGUMENTS,
    IS_CONTROL,
    Cluster,
    assess_graph,
    require_condition,
    run_scenario,
)


def check_scenario():
    with Cluster(VARIABLES, "2027-02-10") as cluster:
        cluster.deploy_nodes({name: generate_records(name) for name in SITES})
        cluster.assess_search(TRUE_EDGES)
        # With unchanged sources, the lost plan would be derived again.
        cluster.add_patients(SITES[1], generate_records("addition", row_count=40_000))
        cluster.set_date("2028-02-10")
        before = cluster.assess_search(TRUE_EDGES)
        require_condition(not before.wrong_claim_count, "the graph before the change has no wrong claim")
        propose_dictionary(cluster)
        if ARGUMENTS.variant == "crash":
            search_id = submit_search_with_crash(cluster, 0 if IS_CONTROL else 3)
        else:
            if not IS_CONTROL:
                cluster.assess_search(TRUE_EDGES, kind="exploratory")
            cluster.run_command("site", "withdraw", SITES[3])
            search_id = cluster.submit_search()
        official = assess_graph("official graph", cluster.wait_for_graph(search_id), TRUE_EDGES)
        answer_counts = count_plan_answers(cluster.roster)
        finding = f"paid plan rounds in the official graph: {answer_counts}; {official.format_counts()}"
        return min(answer_counts.values()) < 2 or bool(official.wrong_claim_count), finding


run_scenario(check_scenario)
