"""Small networks with the two causes of false edges in munin1. See journal/bugs/nearly-determined-ends.md."""

import numpy as np
import pytest

from testbed.accuracy_harness import Case, find_errors, search_case

ROW_COUNTS = (100_000, 20_000, 50_000)
MISORDERED_CAUSE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the order puts the dominant cause after both of its effects"
)


def generate_graded_cause(rng, row_count, site_index):
    cause = rng.choice(5, row_count, p=[0.85, 0.06, 0.04, 0.03, 0.02])
    return {
        "cause": cause,
        "grade": np.array([0, 0, 1, 2, 2])[cause],
        "symptom": rng.random(row_count) < np.array([0.05, 0.05, 0.5, 0.9, 0.9])[cause],
    }


@pytest.mark.parametrize("seed", [2, 3, 6])
def test_function_of_a_cause_is_not_adjacent_to_its_other_effect(seed):
    level_counts = {"cause": ("categorical", 5), "grade": ("categorical", 3)}
    case = Case(generate_graded_cause, "cause>grade cause>symptom", level_counts)
    assert find_errors(case, search_case(case, ROW_COUNTS, seed).graph).keys() <= {"unresolved"}


def generate_modified_effects(rng, row_count, site_index):
    """`pathology` acts only where `severity` is above 0. `unrelated` prevents tables."""
    severity = rng.choice(3, row_count, p=[0.95, 0.03, 0.02])
    pathology = rng.choice(3, row_count, p=[0.6, 0.3, 0.1])
    columns = {"severity": severity, "pathology": pathology, "unrelated": rng.integers(12, size=row_count)}
    for name in ("block", "slowing"):
        is_random = rng.random(row_count) < 0.03
        level = np.where(severity > 0, (severity + pathology) % 3, 0)
        columns[name] = np.where(is_random, rng.integers(3, size=row_count), level)
    return columns


@pytest.mark.parametrize("seed", [1, pytest.param(2, marks=MISORDERED_CAUSE), 3])
def test_effects_of_one_rare_interaction_are_not_adjacent(seed):
    level_counts = dict.fromkeys(("severity", "pathology", "block", "slowing"), ("categorical", 3))
    case = Case(
        generate_modified_effects,
        "severity>block pathology>block severity>slowing pathology>slowing",
        level_counts | {"unrelated": ("categorical", 12)},
    )
    assert "false" not in find_errors(case, search_case(case, ROW_COUNTS, seed).graph)
