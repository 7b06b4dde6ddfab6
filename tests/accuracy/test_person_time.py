"""Events and counts with unequal follow-up, and dates."""

from dataclasses import replace

import numpy as np
import pytest

from fedcausal.protocol.dictionary import FollowUp
from testbed.accuracy_cases import add_noise, draw_binary
from testbed.accuracy_harness import Case, find_errors, search_case


def generate_new_users(rng, row_count, site_index):
    """The use of the drug rises during the accrual, so its users have a shorter follow-up."""
    age, entry = rng.normal(size=row_count), rng.random(row_count)
    smoker, diabetes = draw_binary(rng, -1.2 - 0.3 * age), draw_binary(rng, -1.4 + 0.4 * age)
    drug = draw_binary(rng, -1.8 + 0.7 * diabetes + 2 * entry)
    years = np.minimum((1, 3, 8)[site_index] * (1.02 - entry), rng.exponential(10, row_count))
    columns = {"age": age, "smoker": smoker, "diabetes": diabetes, "drug": drug, "years": years}
    for name, rates in (
        ("stroke", 0.04 * np.exp(0.5 * (age + smoker + diabetes) + np.log(0.75) * drug)),
        ("cancer", 0.03 * np.exp(0.5 * age + 0.6 * smoker)),
    ):
        times = rng.exponential(1 / rates)
        columns |= {name: times < years, f"{name}_years": np.minimum(times, years)}
    for name, log_rates in (("visits", 0.4 * diabetes + np.log(0.7) * drug), ("falls", 0.5 * smoker - 1)):
        means = years * rng.gamma(1.5, 1 / 1.5, row_count) * np.exp(log_rates + 0.2 * age)
        columns[name] = rng.poisson(means).astype(float)
    return columns


NEW_USERS = Case(
    generate_new_users,
    "age>smoker age>diabetes diabetes>drug age>stroke smoker>stroke diabetes>stroke drug>stroke age>cancer "
    "smoker>cancer age>visits diabetes>visits drug>visits age>falls smoker>falls",
    follow_ups=(
        FollowUp("cancer", "cancer_years", 8.0),
        FollowUp("falls", "years", 8.0),
        FollowUp("stroke", "stroke_years", 8.0),
        FollowUp("visits", "years", 8.0),
    ),
)


@pytest.mark.parametrize("seed", [1, 2])
def test_unequal_follow_up_joins_no_drug_to_an_outcome_that_it_does_not_affect(seed):
    errors = find_errors(NEW_USERS, search_case(NEW_USERS, (500_000, 300_000, 200_000), seed).graph)
    assert errors == {}


def create_date_case(year_count):
    def generate_columns(rng, row_count, site_index):
        days = np.floor(rng.uniform(19_000 - 365.2425 * year_count, 19_000, row_count))
        season = 0.3 * np.cos(2 * np.pi * days / 365.2425)
        return {"day": days} | {name: add_noise(rng, season) for name in "xy"}

    return Case(generate_columns, "day>x day>y", dates=("day",))


@pytest.mark.parametrize("year_count", [3, 20, 32, 45, 50, 60, 100])
def test_season_of_a_date_gives_no_false_claim(year_count):
    case = create_date_case(year_count)
    assert find_errors(case, search_case(case, (100_000,) * 3).graph).keys() <= {"unresolved"}


def test_season_of_a_long_date_is_adjacent_to_its_effects():
    case = create_date_case(80)
    errors = find_errors(case, search_case(case, (100_000,) * 3).graph)
    assert errors in ({}, {"unresolved": ["x-y (no edge)"]})


def test_cycle_with_38_periods_of_a_variable_that_is_no_date_gives_no_error():
    case = replace(create_date_case(38), dates=())
    assert find_errors(case, search_case(case, (100_000,) * 3).graph) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the period is unknown, and beyond the profile")
def test_cycle_with_60_periods_of_a_variable_that_is_no_date_gives_no_false_edge():
    case = replace(create_date_case(60), dates=())
    assert "false" not in find_errors(case, search_case(case, (100_000,) * 3).graph)
