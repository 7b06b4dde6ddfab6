"""The precision of a count, against generalized least squares on the joint table."""

import itertools

import numpy as np
import pytest

from fedcausal.privacy.count_precision import CountPrecision, NoisyTable, select_excess_tables

LEVEL_COUNTS = {name: np.full(size, 1000) for name, size in zip("abcd", (2, 3, 2, 4), strict=True)}
NAME_SETS = [names for size in (2, 3, 4) for names in itertools.combinations("abcd", size)]


def build_margin_matrix(names):
    matrix = np.ones((1, 1))
    for name, counts in LEVEL_COUNTS.items():
        matrix = np.kron(matrix, np.eye(len(counts)) if name in names else np.ones((1, len(counts))))
    return matrix


def build_design_matrix(tables):
    """The number of records is known almost exactly."""
    tables = [*tables, NoisyTable((), 1e7)]
    return np.vstack([build_margin_matrix(item.variable_names) * item.precision**0.5 for item in tables])


def compute_least_squares_precision(tables):
    inverse = np.linalg.pinv(build_design_matrix(tables), rcond=1e-10)
    covariance = inverse @ inverse.T
    estimable = [names for names in NAME_SETS if any({*names} <= {*item.variable_names} for item in tables)]
    cells = np.vstack(list(map(build_margin_matrix, estimable)))
    return 1 / np.diag(cells @ covariance @ cells.T).min()


@pytest.mark.parametrize("seed", range(10))
def test_precision_is_that_of_least_squares_and_unknown_tables_never_lower_it(seed):
    generator = np.random.default_rng(seed)
    tables = [NoisyTable(NAME_SETS[index], generator.uniform(0.1, 1)) for index in generator.choice(11, 6)]
    computed = CountPrecision(tables, LEVEL_COUNTS).compute_max_precision(np.ones(6, np.bool_))
    assert computed == pytest.approx(compute_least_squares_precision(tables))
    tables.append(NoisyTable(NAME_SETS[-1], 0.1))
    bound = CountPrecision(tables, LEVEL_COUNTS, 0.5).compute_max_precision(np.ones(7, np.bool_))
    assert bound >= max(compute_least_squares_precision([*tables, NoisyTable(key, 0.5)]) for key in NAME_SETS)


def compute_cramer_rao_precision(tables, level_counts, names):
    """Of the first cell of `names`, if changed records have the other variables in their marginal shares."""
    changes = np.ones((1, 1))
    for name, counts in level_counts.items():
        changes = np.kron(changes, np.eye(len(counts)) if name in names else counts[:, None] / counts.sum())
    design = build_design_matrix(tables) @ changes
    return 1 / np.linalg.inv(design.T @ design)[0, 0]


@pytest.mark.parametrize("seed", range(10))
def test_precision_with_rare_levels_is_the_cramer_rao_bound(seed):
    generator = np.random.default_rng(seed)
    level_counts = {name: 10 ** generator.integers(2, 5, len(item)) for name, item in LEVEL_COUNTS.items()}
    tables = [NoisyTable(NAME_SETS[index], generator.uniform(0.1, 1)) for index in generator.choice(11, 8)]
    estimable = [names for names in NAME_SETS if any({*names} <= {*item.variable_names} for item in tables)]
    expected = max(compute_cramer_rao_precision(tables, level_counts, names) for names in estimable)
    computed = CountPrecision(tables, level_counts).compute_max_precision(np.ones(8, np.bool_))
    assert computed == pytest.approx(expected)


def test_refused_tables_leave_room_for_tables_of_other_variables():
    level_counts = {name: np.array([9900, 100]) for name in "abcdef"}
    name_sets = [("a", "c"), ("b", "d")] * 10 + [("a", "b")] * 200 + [("a", "e"), ("b", "f"), ("e", "f")] * 2
    tables = [NoisyTable(names, 1.0) for names in name_sets]
    excess = select_excess_tables(CountPrecision(tables, level_counts), len(tables), 0, 100.0)
    assert {name_sets[index] for index in excess} == {("a", "b")}


def test_cell_that_is_already_over_the_limit_excludes_only_tables_with_its_variables():
    tables = [NoisyTable(names, 1.0) for names in [("a", "b")] * 9 + [("c", "d"), ("a", "c")]]
    assert select_excess_tables(CountPrecision(tables, LEVEL_COUNTS), 11, 9, 4.8) == [10]


def test_excess_table_does_not_exclude_later_ones():
    tables = [NoisyTable(names, 1.0) for names in [("a", "b")] * 4 + [("c", "d"), ("a", "b")]]
    assert select_excess_tables(CountPrecision(tables, LEVEL_COUNTS), 6, 1, 4.8) == [3, 5]
