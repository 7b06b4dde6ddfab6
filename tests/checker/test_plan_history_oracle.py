"""The comparison of random histories with new plans."""

from collections import Counter

import pytest

from checker.plan_histories import compare_history, find_violations
from tests.support.open_bugs import check_promise, mark_open_bug


@pytest.mark.parametrize(
    ("own", "expected"),
    [
        (Counter(confirmed=95, separated=1), []),
        (
            Counter(confirmed=100, false_adjacent=2, wrong_marks=1),
            ["more wrong claims", "more false_adjacent", "more wrong_marks"],
        ),
        (Counter(confirmed=100, false_adjacent=1), ["more false_adjacent"]),
        (Counter(confirmed=89), ["confirmed edges"]),
    ],
)
def test_excess_of_wrong_claims_and_lack_of_edges_are_reported(own, expected):
    violations = find_violations([(own, Counter(confirmed=100, separated=1))] * 20, 3)

    assert len(violations) == len(expected) and all(map(str.__contains__, violations, expected))


@pytest.mark.parametrize(
    ("own", "expected"),
    [
        (Counter(confirmed=100, false_adjacent=4), "4 more false edges"),
        (Counter(confirmed=79), "confirms 79"),
    ],
)
def test_one_wrong_history_is_not_averaged_away(own, expected):
    new = Counter(confirmed=100)

    [violation] = find_violations([(new, new)] * 19 + [(own, new)], 3)

    assert "history 19" in violation and expected in violation


_DERIVED_XFAIL = mark_open_bug("a cause of weight is adjacent to bmi, which is derived from it")


@pytest.mark.parametrize(
    "seed", [1, pytest.param(3, marks=_DERIVED_XFAIL)], ids=["all_records", "population"]
)
def test_history_of_two_years_ends_without_more_false_edges_than_a_new_plan(seed):
    own, new = compare_history((40, 4, 120_000), "development", 1, seed)

    assert own["confirmed"] > new["confirmed"] / 2
    check_promise(own["false_adjacent"] <= new["false_adjacent"], f"{own}, against {new} with a new plan")
