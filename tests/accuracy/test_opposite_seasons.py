"""A season whose phase is opposite at half of the sites, over several draws."""

from functools import cache

import pytest

from testbed.accuracy_harness import find_errors, search_case
from tests.accuracy.test_date_shapes import compute_season, create_case, draw_days
from tests.support.open_bugs import check_promise, mark_open_bug

SEEDS = range(1, 7)


@cache
def find_seed_errors(is_date, seed):
    case = create_case(
        lambda rng, count, index: draw_days(rng, count, 4),
        lambda days, index: compute_season(days, index) * (-1) ** index,
        is_date,
    )
    return find_errors(case, search_case(case, (150_000,) * 6, seed).graph)


@pytest.mark.parametrize("is_date", [True, False])
def test_opposite_seasons_give_at_most_one_false_edge_in_6_draws(is_date):
    errors = [find_seed_errors(is_date, seed) for seed in SEEDS]
    assert all(item.keys() <= {"unresolved", "false"} for item in errors), errors
    assert sum(len(item.get("false", ())) for item in errors) <= 1, errors


@mark_open_bug("about 1 in 10 draws gives two effects of the season an edge")
def test_opposite_seasons_give_no_false_edge():
    errors = [find_seed_errors(False, seed) for seed in SEEDS]
    check_promise(not any("false" in item for item in errors), str(errors))
