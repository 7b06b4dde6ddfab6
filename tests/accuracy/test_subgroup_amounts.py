"""A variable that exists only in a subgroup, and acts as the amount 0 outside it."""

import numpy as np
import pytest

from fedcausal.protocol.dictionary import Subgroup
from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, find_errors, search_case
from tests.support.open_bugs import check_promise, mark_open_bug


def create_case(log_deviation, selector_slope):
    def generate_columns(rng, row_count, site_index):
        is_male, amounts = rng.random(row_count) < 0.5, rng.lognormal(0, log_deviation, row_count)
        means = is_male * (0.4 * amounts / amounts.std() + selector_slope)
        return {"male": is_male, "psa": np.where(is_male, amounts, np.nan), "y": add_noise(rng, means)}

    edges = "male>psa psa>y" + " male>y" * bool(selector_slope)
    return Case(generate_columns, edges, subgroups=(Subgroup("psa", "male", ("1",)),))


@pytest.mark.parametrize("log_deviation", [0.15, 0.3, 0.45])
def test_selector_gets_no_edge_from_an_amount_that_is_far_from_zero(log_deviation):
    case = create_case(log_deviation, 0)

    assert "false" not in find_errors(case, search_case(case, (100_000, 20_000, 50_000)).graph)


def test_selector_whose_effect_exceeds_that_of_the_amount_keeps_its_edge():
    case = create_case(0.8, 1.5)

    assert find_errors(case, search_case(case, (100_000, 20_000, 50_000)).graph) == {}


def find_amount_errors(draw_amounts, compute_means, edges, level_counts):
    def generate_columns(rng, row_count, site_index):
        is_treated, amounts = rng.random(row_count) < 0.4, draw_amounts(rng, row_count)
        outcomes = add_noise(rng, is_treated * compute_means(amounts))
        return {"treated": is_treated, "dose": np.where(is_treated, amounts, np.nan), "y": outcomes}

    case = Case(generate_columns, edges, level_counts, subgroups=(Subgroup("dose", "treated", ("1",)),))
    return find_errors(case, search_case(case, (50_000,) * 3).graph)


@pytest.mark.parametrize(
    ("draw_amounts", "level_counts"),
    [
        pytest.param(lambda rng, count: rng.binomial(9, 0.7, count), {"dose": ("ordinal", 10)}, id="ordinal"),
        pytest.param(lambda rng, count: rng.normal(20, 1, count), {}, id="distant"),
    ],
)
def test_selector_gets_no_edge_from_an_ordinal_or_distant_amount(draw_amounts, level_counts):
    errors = find_amount_errors(draw_amounts, lambda doses: 0.07 * doses, "treated>dose dose>y", level_counts)

    assert "false" not in errors


@mark_open_bug("so large a step misleads the order, and hides the amount's own slope")
def test_selector_gets_no_edge_from_a_distant_amount_that_moves_its_effect_by_9_deviations():
    errors = find_amount_errors(
        lambda rng, count: rng.normal(30, 1, count), lambda doses: 0.3 * doses, "treated>dose dose>y", {}
    )

    check_promise("false" not in errors, str(errors))


def test_selector_keeps_an_edge_whose_sign_no_amount_of_zero_gives():
    errors = find_amount_errors(
        lambda rng, count: rng.normal(5, 1, count),
        lambda doses: 0.2 * (doses - 5) - 0.8,
        "treated>dose dose>y treated>y",
        {},
    )

    assert errors == {}


@mark_open_bug("the selector's margin covers the effect that an amount of 0 outside the subgroup would give")
def test_selector_keeps_an_edge_with_the_sign_that_an_amount_of_zero_gives():
    errors = find_amount_errors(
        lambda rng, count: rng.normal(5, 1, count),
        lambda doses: 0.2 * (doses - 5) + 0.5,
        "treated>dose dose>y treated>y",
        {},
    )

    assert errors.keys() <= {"unresolved"}
    check_promise(not errors, str(errors))
