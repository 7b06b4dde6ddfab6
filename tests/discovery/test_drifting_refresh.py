"""The graph after a valid refresh of one site, whose records have one other slope."""

from datetime import date
from functools import partial
from itertools import combinations

import pytest

from testbed.accuracy_harness import Case, build_study, find_errors
from testbed.plan_history import PlanHistory
from tests.support.open_bugs import check_promise, mark_open_bug

NAMES = [f"v{index}" for index in range(6)]
EDGES = " ".join([*map(">".join, combinations(NAMES, 2)), *(f"{name}_cause>{name}" for name in NAMES[2:])])
ROW_COUNT = 150_000


def generate_columns(slope_change, rng, row_count, site_index):
    columns = {}
    for index, name in enumerate(NAMES):
        columns[name] = 0.25 * sum(columns[item] for item in NAMES[:index]) + rng.normal(size=row_count)
        if index > 1:
            columns[f"{name}_cause"] = rng.normal(size=row_count)
            columns[name] += 0.5 * columns[f"{name}_cause"]
    columns[NAMES[-1]] += slope_change * columns[NAMES[0]]
    return columns


def find_errors_after_refresh(slope_change):
    case, refreshed_case = (Case(partial(generate_columns, item), EDGES) for item in (0.0, slope_change))
    history = PlanHistory(*build_study(case, [ROW_COUNT] * 5, 1))
    plan, history.today = history.collect_roster().plan, date(2028, 1, 20)
    history.refresh_export("site00", build_study(refreshed_case, [ROW_COUNT], 2)[1]["site00"])
    errors = find_errors(case, history.search_graph())
    assert history.roster.plan == plan
    return errors


@pytest.mark.parametrize("slope_change", [0.0, 0.5])
def test_valid_refresh_loses_no_edge(slope_change):
    assert find_errors_after_refresh(slope_change) == {}


@mark_open_bug("a slope that changes by over 40% outdates the families of its two variables")
def test_valid_refresh_with_a_large_slope_change_loses_no_other_edge():
    for slope_change in (-0.8, -1.5, 3.0):
        errors = find_errors_after_refresh(slope_change)
        assert errors.keys() <= {"unresolved"}
        # The slope of v5 on v0 differs between the sites.
        other_pairs = set(errors.get("unresolved", ())) - {"v0-v5"}
        check_promise(not other_pairs, f"slope_change={slope_change} leaves {other_pairs} unresolved")
