"""A population keeps its first plan, although every site refreshes within the first 14 days of each year.

Four measurements follow one annual cosine of a `date`. Three of six stewards refresh on 5 January and three
on 8 January, and the population is searched on both nights. The official graph gets a new plan. In the
control, the population is searched only on 8 January.
"""

import nightly_harness
import numpy as np
from nightly_harness import (
    IS_CONTROL,
    Cluster,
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
VARIABLES = [define_variable("admitted", "date", tier=0), define_variable("adult", "binary", tier=0)]
VARIABLES += [define_variable(name, tier=1) for name in EFFECTS]
TRUE_EDGES, ROW_COUNT = list_edges(["admitted"], EFFECTS), 600_000


def generate_export(name, year):
    """The export has the patients of the six years before `year`."""
    generator = create_generator(name, year)
    days = generator.integers(convert_day(f"{year - 6}-01-01"), convert_day(f"{year}-01-01"), ROW_COUNT)
    season = 0.7 * np.cos(2 * np.pi * days / 365.25)
    effects = {effect: season + generator.normal(size=ROW_COUNT) for effect in EFFECTS}
    causes = {"admitted": days, "adult": generator.random(ROW_COUNT) < 0.8}
    return causes | effects | generate_background(generator, ROW_COUNT)


def check_scenario():
    with Cluster(VARIABLES, "2027-01-20") as cluster:

        def approve_population(name):
            cluster.run_command("site", "approve", name, "--yes", "--population", "adults")

        def refresh_export(name):
            cluster.freeze_export(name, generate_export(name, 2029))

        def search_population():
            assessment = cluster.assess_search(TRUE_EDGES, population="adults")
            require_condition(assessment.graph["sites"] == SITES, "the population's graph has every site")
            return assessment

        cluster.deploy_nodes({name: generate_export(name, 2027) for name in SITES})
        cluster.run_command("population", "define", "adults", "--where", "adult = 1")
        cluster.run_for_sites(approve_population, SITES)
        cluster.assess_search(TRUE_EDGES)
        require_condition(not search_population().wrong_claim_count, "the first graph has no wrong claim")
        first_plan_id = cluster.get_plan_id()
        for today, names in (("2029-01-05", SITES[:3]), ("2029-01-08", SITES[3:])):
            cluster.set_date(today)
            cluster.run_for_sites(refresh_export, names)
            official = cluster.assess_search(TRUE_EDGES)
            if not IS_CONTROL or names == SITES[3:]:
                assessment = search_population()
        require_condition(not official.wrong_claim_count, "the official graph has no wrong claim")
        is_old_plan = cluster.get_plan_id() == first_plan_id
        log_event(f"{cluster.count_current_sources()} sources of the population's plan are in service")
        finding = f"the population keeps its plan of 2027: {is_old_plan}; {assessment.format_counts()}"
        return is_old_plan or bool(assessment.wrong_claim_count), finding


use_reserved_ports(nightly_harness)
run_scenario(check_scenario)
