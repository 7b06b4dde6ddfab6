"""Sites whose variables cover different levels, periods or sides of a threshold."""

import numpy as np
import pytest

from fedcausal.evidence.wording import describe_absent_sites
from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, find_errors, search_case
from tests.support.open_bugs import check_promise, mark_open_bug

ABSENT_PERIOD_MARK = mark_open_bug("sites that lack a period count against its effect")


def create_step_case(mean_gap, threshold_gap, step=1.5):
    def generate_columns(rng, row_count, site_index):
        z = rng.normal(mean_gap * (site_index - 3.5), 1, row_count)
        steps = step * (z > threshold_gap * (site_index - 3.5))
        return {name: add_noise(rng, steps) for name in "xy"} | {"z": 10 + z}

    return Case(generate_columns, "z>x z>y")


@pytest.mark.parametrize("row_count", [25_000, 80_000])
@pytest.mark.parametrize(("mean_gap", "threshold_gap"), [(0, 0), (1 / 3, 0), (0, 1 / 3)])
def test_effects_of_a_threshold_get_no_edge(mean_gap, threshold_gap, row_count):
    """Sites of 25,000 records release no polynomial above the fourth degree."""
    case = create_step_case(mean_gap, threshold_gap)

    assert find_errors(case, search_case(case, (row_count,) * 8).graph) == {"unresolved": ["x-y (no edge)"]}


def create_curve_case(compute_curve, direct_slope=0):
    def generate_columns(rng, row_count, site_index):
        z = rng.normal(size=row_count)
        x = add_noise(rng, compute_curve(z))
        return {"x": x, "y": add_noise(rng, compute_curve(z) + direct_slope * x), "z": 10 + z}

    return Case(generate_columns, "z>x z>y" + " x>y" * bool(direct_slope))


@pytest.mark.parametrize(
    ("compute_curve", "row_count"),
    [
        pytest.param(lambda z: 3.0 * (z > 0), 10_000, id="step"),
        pytest.param(lambda z: 2.0 * (z > 1), 10_000, id="step_in_tail"),
        pytest.param(lambda z: np.cos(2 * z), 10_000, id="wave"),
        pytest.param(lambda z: 3.0 * (abs(z) < 0.6), 30_000, id="window"),
        pytest.param(lambda z: 1.5 * (abs(z) < 0.6), 100_000, id="window_at_large_sites"),
    ],
)
def test_effects_of_a_steep_cause_get_no_false_claim(compute_curve, row_count):
    case = create_curve_case(compute_curve)

    for seed in range(1, 5):
        assert find_errors(case, search_case(case, (row_count,) * 8, seed).graph).keys() <= {"unresolved"}


@mark_open_bug("sites of 3,000 records release no cubic, and a step has no quadratic")
def test_effects_of_a_large_step_at_very_small_sites_get_no_edge():
    case = create_step_case(0, 0, step=3)

    errors = [find_errors(case, search_case(case, (3000,) * 8, seed).graph) for seed in range(1, 5)]

    check_promise(not any("false" in item for item in errors), str(errors))


def test_edge_that_passes_on_a_step_is_adjacent():
    def generate_columns(rng, row_count, site_index):
        z = rng.normal(size=row_count)
        x = add_noise(rng, 2.0 * (z > 0))
        return {"x": x, "y": add_noise(rng, 0.4 * x), "z": z}

    case = Case(generate_columns, "z>x x>y")

    edges = search_case(case, (30_000,) * 8).graph.edges

    assert {("x", "y"), ("x", "z")} == {(e.source, e.target) for e in edges if e.status == "adjacent"}


def test_edge_beside_a_smooth_curve_is_adjacent():
    case = create_curve_case(lambda z: 0.5 * z * z, direct_slope=0.2)

    assert find_errors(case, search_case(case, (100_000,) * 8).graph) == {}


@mark_open_bug("the quadratic is among the last polynomials of a small site, so it counts as a steep curve")
def test_edge_beside_a_parabola_at_small_sites_is_adjacent():
    case = create_curve_case(lambda z: 0.5 * z * z, direct_slope=0.25)

    errors = find_errors(case, search_case(case, (15_000,) * 6).graph)

    check_promise(not errors, str(errors))


def create_level_case(variable_type, level, holder_sites, effect_sites):
    def generate_columns(rng, row_count, site_index):
        levels = [item for item in range(4) if item != level or site_index in holder_sites]
        wards = rng.choice(levels, row_count)
        return {"ward": wards, "y": add_noise(rng, 0.6 * (wards == level) * (site_index in effect_sites))}

    return Case(generate_columns, "ward>y", {"ward": (variable_type, 4)})


@pytest.mark.parametrize("variable_type", ["categorical", "ordinal"])
@pytest.mark.parametrize(
    ("level", "holder_sites", "row_count"),
    [
        (3, range(8), 30_000),
        (3, range(4), 30_000),
        (1, range(2), 30_000),
        (3, range(8), 80_000),
        (3, range(4, 8), 80_000),
    ],
)
def test_effect_of_a_level_that_sites_lack_is_adjacent(variable_type, level, holder_sites, row_count):
    case = create_level_case(variable_type, level, holder_sites, range(8))

    assert find_errors(case, search_case(case, (row_count,) * 8).graph) == {}


@pytest.mark.parametrize("variable_type", ["categorical", "ordinal"])
def test_sites_with_the_level_still_refute_its_effect(variable_type):
    case = create_level_case(variable_type, 3, range(6), range(2))

    [edge] = search_case(case, (30_000,) * 8).graph.edges

    assert edge.status == "unresolved"


@pytest.mark.parametrize(
    ("long_site_count", "effect_site_count", "expected"),
    [
        (8, 8, "adjacent"),
        pytest.param(4, 8, "adjacent", marks=ABSENT_PERIOD_MARK),
        pytest.param(2, 8, "adjacent", marks=ABSENT_PERIOD_MARK),
        (6, 2, "unresolved"),
    ],
)
def test_only_the_sites_with_a_period_judge_its_effect(long_site_count, effect_site_count, expected):
    def generate_columns(rng, row_count, site_index):
        days = rng.uniform(0, 3000 if site_index < long_site_count else 1000, row_count)
        is_affected = (abs(days - 1500) < 400) & (site_index < effect_site_count)
        return {"day": days, "y": add_noise(rng, 1.0 * is_affected)}

    [edge] = search_case(Case(generate_columns, "day>y", dates=("day",)), (40_000,) * 8).graph.edges

    check_promise(edge.status == expected, edge.status)


@pytest.mark.parametrize("has_mediator", [True, False])
@pytest.mark.parametrize("variable_type", ["categorical", "ordinal", "date"])
def test_artefact_within_the_shared_range_gives_no_edge(variable_type, has_mediator):
    """Two sites have a wider range of `x`. They mismeasure the mediator, or their `y` drifts with `x`."""

    def generate_columns(rng, row_count, site_index):
        has_artefact = site_index < 2
        if variable_type == "date":
            x = rng.uniform(0 if has_artefact else 1500, 3000, row_count)
            means = x / 1000
        else:
            x = rng.integers(0, 4 if has_artefact else 3, row_count)
            means = 0.7 * np.minimum(x, 2)
        if not has_mediator:
            return {"x": x, "y": add_noise(rng, 0.3 * has_artefact * means)}
        z = add_noise(rng, means)
        return {
            "x": x,
            "y": add_noise(rng, 0.7 * z),
            "z": z + 0.7 * has_artefact * rng.normal(size=row_count),
        }

    options = {"dates": ("x",)} if variable_type == "date" else {"level_counts": {"x": (variable_type, 4)}}
    case = Case(generate_columns, "x>z z>y" * has_mediator, **options)

    assert find_errors(case, search_case(case, (40_000,) * 8).graph) == {"unresolved": ["x-y (no edge)"]}


@pytest.mark.parametrize("dates", [("day",), ()])
def test_temporary_offset_at_three_sites_gives_no_edge(dates):
    def generate_columns(rng, row_count, site_index):
        has_offset = site_index < 3
        days = rng.uniform(0, 3000 if has_offset else 1352, row_count)
        return {"day": days, "y": add_noise(rng, 0.373 * has_offset * (abs(days - 1141.8) < 125))}

    case = Case(generate_columns, "", dates=dates)

    for seed in range(1604, 1616):
        assert "false" not in find_errors(case, search_case(case, (60_000,) * 8, seed).graph)


def test_family_replicates_a_window_whose_polynomials_few_sites_keep():
    def generate_columns(rng, row_count, site_index):
        days = rng.uniform(0, 3000, row_count)
        return {"day": days, "y": add_noise(rng, 0.5 * (abs(days - 1150) < 130))}

    case = Case(generate_columns, "day>y", dates=("day",))

    assert find_errors(case, search_case(case, (200_000,) * 3 + (8000,) * 5).graph) == {}


def test_explanation_allows_that_omitted_sites_lack_a_level():
    case = create_level_case("ordinal", 3, range(4), range(8))
    [edge] = search_case(case, (30_000,) * 8).graph.edges

    sentence = describe_absent_sites(edge.weakest_test, 8, [])

    assert "lack a level" in sentence
