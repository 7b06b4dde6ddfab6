"""A variable that exists only in a subgroup, and acts as the amount 0 outside it."""

import numpy as np
import pytest

from fedcausal.protocol.dictionary import Subgroup
from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, find_errors, search_case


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
