"""A season whose phase is opposite at half of the sites, over several draws."""

import pytest

from testbed.accuracy_harness import find_errors, search_case
from tests.accuracy.test_date_shapes import compute_season, create_case, draw_days

SEEDS = range(1, 7)


def find_seed_errors(is_date, seed):
    case = create_case(
        lambda rng, count, index: draw_days(rng, count, 4),
        lambda days, index: compute_season(days, index) * (-1) ** index,
        is_date,
    )
    return find_errors(case, search_case(case, (150_000,) * 6, seed).graph)


@pytest.mark.parametrize("is_date", [True, False])
def test_opposite_seasons_give_no_false_edge(is_date):
    errors = [find_seed_errors(is_date, seed) for seed in SEEDS]
    assert all(item.keys() <= {"unresolved"} for item in errors), errors
