"""Conditioning sets that no site holds, at sites whose populations differ."""

import numpy as np
import pytest

from testbed.accuracy_harness import Case, find_errors, search_case

VARIABLE_COUNT = 24


def create_overlap_case(seed):
    """Each site holds half to three quarters of a linear model, with its own slopes and scales."""
    model_rng, shape = np.random.default_rng([seed, 5]), (VARIABLE_COUNT, VARIABLE_COUNT)
    is_edge = np.triu(model_rng.random(shape) < 4 / VARIABLE_COUNT, 1)
    weights = is_edge * model_rng.uniform(0.1, 0.6, shape) * model_rng.choice([-1, 1], shape)

    def generate_columns(rng, row_count, site_index):
        site_rng = np.random.default_rng([seed, site_index, 7])
        held = site_rng.choice(VARIABLE_COUNT, int(VARIABLE_COUNT * site_rng.uniform(0.5, 0.75)), False)
        scales = np.exp(0.3 * site_rng.normal(size=VARIABLE_COUNT))
        slopes = weights * (1 + 0.3 * site_rng.normal(size=shape))
        intercepts = 0.6 * site_rng.normal(size=VARIABLE_COUNT)
        values = np.zeros((VARIABLE_COUNT, row_count))
        for index in range(VARIABLE_COUNT):
            errors = scales[index] * rng.normal(size=row_count)
            values[index] = slopes[:, index] @ values + intercepts[index] + errors
        return {f"v{index:02}": values[index] for index in held}

    return Case(generate_columns, " ".join(f"v{a:02}>v{b:02}" for a, b in np.argwhere(is_edge)))


def find_overlap_errors(seed):
    case = create_overlap_case(seed)
    return find_errors(case, search_case(case, (80_000,) * 6, seed).graph)


def test_mediator_whose_set_no_site_holds_gives_no_false_edge():
    """Only x and z together separate u from y. Every two variables share a site, but x, y and z do not."""

    def generate_columns(rng, row_count, site_index):
        u, v, z, x_errors, y_errors = rng.normal(size=(5, row_count))
        z *= (0.7, 1, 1)[site_index]
        x = 0.6 * z + 0.5 * u + x_errors
        columns = {"u": u, "v": v, "x": x, "y": 0.6 * z + 0.1 * x + 0.5 * v + y_errors, "z": z}
        del columns["zyx"[site_index]]
        return columns

    case = Case(generate_columns, "u>x v>y x>y z>x z>y")

    assert find_errors(case, search_case(case, (100_000,) * 3).graph).keys() <= {"unresolved"}


def test_parents_that_no_site_holds_together_give_no_false_edge():
    assert "false" not in find_overlap_errors(8)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="correlations from different populations cancel a weak edge"
)
def test_cross_site_test_separates_no_edge():
    assert "missed" not in find_overlap_errors(2)
