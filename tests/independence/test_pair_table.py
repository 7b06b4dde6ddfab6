"""The array form of tests holds exactly the values of the tests."""

import numpy as np
import pytest

from fedcausal.independence.family import verdicts
from fedcausal.independence.family.columns import PairTable, stack_tests
from fedcausal.protocol.tester import NO_VARIABLE, Verdict

ORDER = [3, 0, 4, 1, 2]
PAIRS = [(x, y) for index, y in enumerate(ORDER) for x in ORDER[:index]]


def draw_test(generator, x, y):
    """Every field gets a random value of its default's type, so a field that the table lacks fails."""
    given = frozenset(item for item in ORDER if item not in (x, y) and generator.random() < 0.5)
    key = verdicts.TestKey(x, y, given, [None, 0, 7][generator.integers(3)])
    draws = {
        float: lambda: generator.random() / 10,
        bool: lambda: bool(generator.integers(2)),
        tuple: lambda: tuple(generator.integers(256, size=2).tolist()),
    }
    fields = {name: draws[type(default)]() for name, default in verdicts.Test._field_defaults.items()}
    fields["effect"] = generator.normal(0, 0.1)
    return verdicts.Test(key, Verdict(generator.integers(4)), **fields)


@pytest.fixture
def expected():
    generator = np.random.default_rng(0)
    return {pair: draw_test(generator, *pair) for pair in PAIRS}


@pytest.fixture
def table(expected):
    return PairTable(ORDER, stack_tests(list(expected.values())))


def test_table_returns_its_tests_in_order(table, expected):
    assert list(table.items()) == list(expected.items())
    assert table.table.columns.uppers.tolist() == [test.upper for test in expected.values()]
    assert table.find_rows(*np.transpose(PAIRS)).tolist() == list(range(len(PAIRS)))


@pytest.mark.parametrize("pair", [(0, 3), (4, 4)])
def test_pair_against_the_order_is_absent(table, pair):
    assert pair not in table and table.get(pair) is None


def test_selection_has_the_tests_with_the_verdict(table, expected):
    dependent = {pair: test for pair, test in expected.items() if test.verdict == Verdict.DEPENDENT}
    assert table.dependent_tests == dependent != {}


def test_replacement_leaves_the_original_and_keeps_a_reversed_key(table, expected):
    changes = {(0, 1): draw_test(np.random.default_rng(1), 1, 0)}
    replaced = table.replace_tests(changes)
    assert dict(replaced) == expected | changes and dict(table) == expected
    assert dict(table.replace_tests({})) == expected


def test_stacked_sets_are_sorted_and_padded(table, expected):
    rows = table.table.select_rows(np.array([7, 2, 7])).stack_sets(2 * np.arange(len(ORDER))).tolist()
    for row, index in zip(rows, (7, 2, 7), strict=True):
        members = sorted(2 * item for item in expected[PAIRS[index]].key.given)
        assert row == members + [NO_VARIABLE] * (len(row) - len(members))
