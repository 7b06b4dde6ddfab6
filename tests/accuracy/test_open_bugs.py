"""Open bugs of the method. Each has a file in journal/bugs/."""

from testbed.accuracy_cases import add_noise, hide_values
from testbed.accuracy_harness import Case, find_errors, search_case
from tests.support.open_bugs import check_promise, mark_open_bug


def check_no_false_edge(case):
    false_edges = find_errors(case, search_case(case, (50_000,) * 3).graph).get("false")
    check_promise(not false_edges, f"{false_edges} are adjacent")


@mark_open_bug("the complete cases are selected on both variables")
def test_completeness_that_depends_on_both_variables_gives_no_false_edge():
    def generate_columns(rng, row_count, site_index):
        x, y = rng.normal(size=(2, row_count))
        return {"x": x, "y": hide_values(y, x + y > 0.5)}

    check_no_false_edge(Case(generate_columns, ""))


@mark_open_bug("no term of a test is a product of three conditioners")
def test_shared_interaction_of_three_variables_gives_no_false_edge():
    def generate_columns(rng, row_count, site_index):
        a, b, c = rng.normal(size=(3, row_count))
        return {"a": a, "b": b, "c": c} | {name: add_noise(rng, a + b + c + a * b * c) for name in "xy"}

    check_no_false_edge(Case(generate_columns, "a>x b>x c>x a>y b>y c>y"))
