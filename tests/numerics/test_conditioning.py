import numpy as np
import pytest

from fedcausal.numerics.conditioning import condition_features, condition_subsets, measure_shifts

MATRIX = np.corrcoef(np.random.default_rng(0).normal(size=(9, 14)))


def condition_exactly(rows, given):
    cross = MATRIX[np.ix_(given, rows)]
    return MATRIX[np.ix_(rows, rows)] - cross.T @ np.linalg.solve(MATRIX[np.ix_(given, given)], cross)


@pytest.mark.parametrize("given", [[], [4], [6, 0, 3]])
def test_conditioned_features_are_the_schur_complement(given):
    result = condition_features(MATRIX, np.array([*given, 2, 8]), len(given))

    np.testing.assert_allclose(result, condition_exactly([2, 8], given), atol=1e-12)


def test_each_bit_of_a_subset_toggles_all_features_of_one_variable():
    features, is_member = [[0], [1, 2, 3], [4, 5], [6]], np.array([False, True, False, True])

    results = condition_subsets(MATRIX, np.array(list(map(len, features))), is_member)

    for subset, result in enumerate(results.T):
        given = [
            row for bit, rows in enumerate(features) if is_member[bit] != subset >> bit & 1 for row in rows
        ]
        expected = condition_exactly([7, 8], given)
        np.testing.assert_allclose(result, [expected[0, 1], *expected.diagonal()], atol=1e-12)


def test_shift_is_the_change_of_the_covariance_if_a_variable_joins_or_leaves():
    given, base = {1, 4}, condition_exactly([7, 8], [1, 4])

    shifts = measure_shifts(MATRIX, np.arange(10), np.array([1, 4, 7, 8]), np.arange(9))

    expected = [condition_exactly([7, 8], sorted(given ^ {item}))[0, 1] - base[0, 1] for item in range(7)]
    np.testing.assert_allclose(shifts[:7] * np.sqrt(base.diagonal().prod()), expected, atol=1e-12)
