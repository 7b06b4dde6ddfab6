"""A common cause that the largest site codes differently, and whose product with age has several effects."""

from datetime import date
from functools import partial

import numpy as np
import pytest

from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, build_study, find_errors, search_case
from testbed.plan_history import PlanHistory
from tests.accuracy.test_clinical_shapes import draw_binary

ROW_COUNTS = (150_000, 90_000, 90_000, 60_000)
OWN_CAUSES = {f"effect_{index}": f"cause_{index}" for index in range(4)}
EDGES = " ".join(f"age>{y} group>{y} {x}>{y}" for y, x in OWN_CAUSES.items())
# By the type of `group`: the effect of each level.
ACTIVITIES = {"binary": (0, 1), "ordinal": (-0.8, -0.4, 0, 0.4, 0.8), "categorical": (-0.7, 0.2, 0.5, 0, 0.7)}


def generate_columns(variable_type, draw_effect, product_slope, edge_slope, rng, row_count, site_index):
    """The first site has the levels of `group` in reverse."""
    activities = np.array(ACTIVITIES[variable_type])
    age, levels = rng.normal(size=row_count), rng.integers(len(activities), size=row_count)
    codes = len(activities) - 1 - levels if site_index == 0 else levels
    columns = {"age": age, "group": codes.astype(np.bool_) if variable_type == "binary" else codes}
    for effect, cause in OWN_CAUSES.items():
        columns[cause] = rng.normal(size=row_count)
        means = 0.4 * age + (0.3 + product_slope * age) * activities[levels] + 0.5 * columns[cause]
        columns[effect] = draw_effect(
            rng, means + edge_slope * columns["effect_0"] if effect == "effect_1" else means
        )
    return columns


def create_case(variable_type, draw_effect=add_noise, product_slope=0.6, edge_slope=0.0):
    return Case(
        partial(generate_columns, variable_type, draw_effect, product_slope, edge_slope),
        EDGES + " effect_0>effect_1" * bool(edge_slope),
        {"group": (variable_type, len(ACTIVITIES[variable_type]))},
    )


@pytest.mark.parametrize("variable_type", ACTIVITIES)
@pytest.mark.parametrize(
    "draw_effect", [add_noise, lambda rng, means: draw_binary(rng, 1.5 * means)], ids=["continuous", "binary"]
)
def test_reversed_coding_at_a_large_site_gives_no_false_claim(variable_type, draw_effect):
    case = create_case(variable_type, draw_effect)

    assert find_errors(case, search_case(case, ROW_COUNTS).graph).keys() <= {"unresolved"}


@pytest.mark.parametrize("variable_type", ACTIVITIES)
def test_edge_between_the_effects_is_adjacent_without_a_product(variable_type):
    case = create_case(variable_type, product_slope=0.0, edge_slope=0.1)

    errors = find_errors(case, search_case(case, ROW_COUNTS).graph)

    assert errors.keys() <= {"unresolved"} and "effect_0-effect_1" not in errors.get("unresolved", ())


def test_refresh_that_reverses_the_coding_gives_no_false_claim():
    case = create_case("categorical")
    dictionary, tables = build_study(case, (*ROW_COUNTS, ROW_COUNTS[0]), 1)
    reversed_table, tables["site00"] = tables["site00"], tables.pop("site04")
    history = PlanHistory(dictionary, tables)
    plan, history.today = history.collect_roster().plan, date(2028, 1, 20)
    history.refresh_export("site00", reversed_table)

    errors = find_errors(case, history.search_graph())

    assert history.roster.plan == plan and errors.keys() <= {"unresolved"}
