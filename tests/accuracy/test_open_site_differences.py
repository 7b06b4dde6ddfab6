"""Differences between sites that still change the status of a pair. Each case has a control without them."""

import pytest

from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, find_errors, search_case
from tests.support.open_bugs import check_promise, mark_open_bug

ROW_COUNTS = (80_000,) * 8
FORK = "z>x z>y"


def check_no_false_edge(case):
    errors = find_errors(case, search_case(case, ROW_COUNTS).graph)
    check_promise("false" not in errors, str(errors))


@pytest.mark.parametrize(
    ("mean_gap", "threshold_gap"),
    [
        (0, 0),
        pytest.param(1 / 3, 0, marks=mark_open_bug("a step under differing case mix leaves a bias")),
        pytest.param(0, 1 / 3, marks=mark_open_bug("a step at differing values leaves a bias")),
    ],
)
def test_effects_of_a_threshold_get_no_edge(mean_gap, threshold_gap):
    def generate_columns(rng, row_count, site_index):
        z = rng.normal(mean_gap * (site_index - 3.5), 1, row_count)
        steps = 1.5 * (z > threshold_gap * (site_index - 3.5))
        return {name: add_noise(rng, steps) for name in "xy"} | {"z": 10 + z}

    check_no_false_edge(Case(generate_columns, FORK))


@pytest.mark.parametrize(
    "lacking_site_count",
    [0, pytest.param(4, marks=mark_open_bug("a site without the level counts as a site without the effect"))],
)
def test_effect_of_a_level_that_half_of_the_sites_lack_is_adjacent(lacking_site_count):
    def generate_columns(rng, row_count, site_index):
        wards = rng.integers(0, 3 if site_index < lacking_site_count else 4, row_count)
        return {"ward": wards, "y": add_noise(rng, 0.6 * (wards == 3))}

    case = Case(generate_columns, "ward>y", {"ward": ("categorical", 4)})

    [edge] = search_case(case, ROW_COUNTS).graph.edges

    check_promise(edge.status == "adjacent", edge.status_reason)


@pytest.mark.parametrize(
    "short_site_count",
    [0, pytest.param(4, marks=mark_open_bug("a site whose dates end earlier counts against the effect"))],
)
def test_effect_of_a_period_that_half_of_the_sites_lack_is_adjacent(short_site_count):
    def generate_columns(rng, row_count, site_index):
        days = rng.uniform(0, 1000 if site_index < short_site_count else 3000, row_count)
        return {"day": days, "y": add_noise(rng, 1.0 * (abs(days - 1500) < 400))}

    [edge] = search_case(Case(generate_columns, "day>y", dates=("day",)), (40_000,) * 8).graph.edges

    check_promise(edge.status == "adjacent", edge.status_reason)
