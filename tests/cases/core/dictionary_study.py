"""Five sites with a season and a product, and a proposed dictionary with one further variable."""

import nightly_harness
import numpy as np
from nightly_harness import (
    convert_day,
    create_generator,
    define_variable,
    generate_background,
    list_edges,
    require_condition,
    wait_until,
)
from reserved_ports import use_reserved_ports

use_reserved_ports(nightly_harness)

SITES = [f"site_{number}" for number in range(1, 6)]
CAUSES = {"age": "continuous", "female": "binary", "admitted": "date"}
EFFECTS = ("vitamin_d", "systolic_pressure", "potassium")
VARIABLES = [define_variable(name, variable_type, tier=0) for name, variable_type in CAUSES.items()]
VARIABLES += [define_variable(name, tier=1) for name in EFFECTS]
TRUE_EDGES, ROW_COUNT = list_edges(CAUSES, EFFECTS), 200_000


def generate_records(*labels, row_count=ROW_COUNT):
    generator = create_generator(*labels)
    days = generator.integers(convert_day("2017-01-01"), convert_day("2027-01-01"), row_count)
    age, female = generator.normal(size=row_count), generator.integers(0, 2, row_count)
    mean = 0.5 * np.cos(2 * np.pi * days / 365.25) + 0.4 * age + 0.3 * female + 0.45 * age * female
    effects = {effect: mean + generator.normal(size=row_count) for effect in EFFECTS}
    causes = {"age": 55 + 10 * age, "female": female, "admitted": days}
    return causes | effects | generate_background(generator, row_count)


def count_plan_answers(roster):
    return {site["name"]: len(site["cohorts"][0].get("query_ids", ())) for site in roster["sites"]}


def propose_dictionary(cluster):
    """Four of five stewards approve it, and the first site's new export has the new variable."""
    result = cluster.set_dictionary([*VARIABLES, define_variable("ferritin", tier=1)])
    require_condition(result.returncode == 0, f"set-dictionary exits with 0: {result.output}")
    values = create_generator("ferritin").normal(size=ROW_COUNT)
    cluster.freeze_export(SITES[0], generate_records(SITES[0], "refresh") | {"ferritin": values})
    cluster.run_command("site", "approve", SITES[0], "--yes", "--variables", "all")
    cluster.run_for_sites(lambda name: cluster.run_command("site", "approve", name, "--yes"), SITES[1:4])
    cluster.wait_for_sites(SITES[:4])


def submit_search_with_crash(cluster, batch_count):
    """Kill the first site once it has released `batch_count` batches: count, summaries, families."""

    def count_batches():
        return (cluster.root / f"{SITES[0]}.log").read_text().count("answers_released")

    expected_count, search_id = count_batches() + batch_count, cluster.submit_search()
    has_released = wait_until(lambda: count_batches() >= expected_count, 120, 0.005)
    require_condition(has_released, f"{SITES[0]} releases {batch_count} batches")
    cluster.stop_process(SITES[0])
    return search_id
