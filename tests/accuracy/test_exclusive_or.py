"""The first round screens the triples in which an exclusive or can hide a cause."""

import pytest

from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, find_errors, search_case

ROW_COUNTS = (100_000, 20_000, 50_000)


def create_case(first_prevalence, is_binary, other_count, other_prevalence):
    def generate_columns(rng, row_count, site_index):
        a, b = rng.random(row_count) < first_prevalence, rng.random(row_count) < 0.5
        y = a ^ b ^ (rng.random(row_count) < 0.2) if is_binary else add_noise(rng, 1.0 * (a ^ b))
        others = {f"v{index:02}": rng.random(row_count) < other_prevalence for index in range(other_count)}
        return {"a": a, "b": b, "y": y} | others

    return Case(generate_columns, "a>y b>y")


@pytest.mark.parametrize(
    "options",
    [(0.5, False, 0, 0.5), (0.3, True, 0, 0.5), (0.5, True, 7, 0.5), (0.5, True, 40, 0.2)],
    ids=["continuous_effect", "one_balanced_input", "10_balanced_variables", "43_variables"],
)
def test_only_the_three_variables_of_an_exclusive_or_are_joined(options):
    case = create_case(*options)
    graph = search_case(case, ROW_COUNTS).graph

    assert find_errors(case, graph).keys() <= {"unresolved"}
    assert {name for edge in graph.edges for name in (edge.source, edge.target)} == {"a", "b", "y"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the plan screens 120 of the 2,024 triples")
def test_exclusive_or_among_24_balanced_variables_is_not_separated():
    case = create_case(0.5, True, 21, 0.5)
    assert "missed" not in find_errors(case, search_case(case, ROW_COUNTS).graph)
