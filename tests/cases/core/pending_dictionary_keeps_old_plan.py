"""A dictionary that only two of six stewards have approved spends every refreshed export on the old plan.

Four measurements follow one annual cosine of a `date`. Two years later five of six sites refresh, which is
over the 80% that start a new plan. The operator has proposed a dictionary with one more variable, which no
site holds. One refreshed site and the sixth site have approved it, so it is not in service. In the control,
the dictionary is proposed too, and no steward has approved it. In both, one site answers 4 s late.
With `--variant prompt` none is late. A new plan is then derived, and only the approving site misses it.
"""

import signal
import time

import nightly_harness
import numpy as np
from nightly_harness import (
    ARGUMENTS,
    IS_CONTROL,
    Cluster,
    assess_graph,
    compare_with_fresh_run,
    convert_day,
    create_generator,
    define_variable,
    generate_background,
    list_edges,
    log_event,
    require_condition,
    run_scenario,
)
from reserved_ports import use_reserved_ports

SITES = [f"site_{number}" for number in range(1, 7)]
EFFECTS = ("vitamin_d", "systolic_pressure", "potassium", "cholesterol")
VARIABLES = [define_variable("admitted", "date", tier=0)]
VARIABLES += [define_variable(name, tier=1) for name in EFFECTS]
TRUE_EDGES, ROW_COUNT = list_edges(["admitted"], EFFECTS), 150_000


def generate_export(name, year):
    """The export has the patients of the six years before `year`."""
    generator = create_generator(name, year)
    days = generator.integers(convert_day(f"{year - 6}-01-01"), convert_day(f"{year}-01-01"), ROW_COUNT)
    season = 0.7 * np.cos(2 * np.pi * days / 365.25)
    effects = {effect: season + generator.normal(size=ROW_COUNT) for effect in EFFECTS}
    return {"admitted": days} | effects | generate_background(generator, ROW_COUNT)


def check_scenario():
    with Cluster(VARIABLES, "2027-01-20") as cluster:
        cluster.deploy_nodes({name: generate_export(name, 2027) for name in SITES})
        first = cluster.assess_search(TRUE_EDGES)
        require_condition(not first.wrong_claim_count, "the first graph has no wrong claim")
        first_plan_id = cluster.get_plan_id()
        cluster.set_date("2029-01-20")
        cluster.run_for_sites(
            lambda name: cluster.freeze_export(name, generate_export(name, 2029)), SITES[:5]
        )
        result = cluster.set_dictionary([*VARIABLES, define_variable("ferritin", tier=1)])
        require_condition(result.returncode == 0, f"set-dictionary exits with 0: {result.output}")
        for name in () if IS_CONTROL else (SITES[0], SITES[5]):
            cluster.run_command("site", "approve", name, "--yes")
        # Every service sends its new offer within one poll.
        cluster.set_date(cluster.today, delay=8)
        late_process = cluster.processes[SITES[4]]
        if ARGUMENTS.variant != "prompt":
            late_process.send_signal(signal.SIGSTOP)
        search_id = cluster.submit_search()
        time.sleep(4)
        late_process.send_signal(signal.SIGCONT)
        official = assess_graph("second graph", cluster.wait_for_graph(search_id), TRUE_EDGES)
        log_event(f"the plan was {first_plan_id}, and is {cluster.get_plan_id()}")
        require_condition(official.graph["sites"] == SITES, "the second graph has every site")
        require_condition(
            "ferritin" not in official.graph["variables"], "the new dictionary is not in service"
        )
        old_plan_sites = [
            site["name"]
            for site in cluster.roster["sites"][:5]
            if site["cohorts"][0]["query_ids"][0].startswith(first_plan_id)
        ]
        log_event("refreshed exports that answered the old plan:", old_plan_sites)
        cluster.variables = VARIABLES
        is_wrong, finding = compare_with_fresh_run(cluster, official, TRUE_EDGES)
        summary = f"{len(old_plan_sites)} of 5 refreshed exports answered the old plan; {finding}"
        return is_wrong or bool(old_plan_sites), summary


use_reserved_ports(nightly_harness)
run_scenario(check_scenario)
