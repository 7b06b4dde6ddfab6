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


def compute_least_squares_precision(tables):
    design = np.vstack([build_margin_matrix(item.variable_names) * item.precision**0.5 for item in tables])
    covariance = np.linalg.pinv(design.T @ design, rcond=1e-10)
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


def test_excess_table_does_not_exclude_later_ones():
    tables = [NoisyTable(names, 1.0) for names in [("a", "b")] * 4 + [("c", "d"), ("a", "b")]]
    assert select_excess_tables(CountPrecision(tables, LEVEL_COUNTS), 6, 1, 3.5) == [3, 5]
