"""No sum of a moment answer covers a pair of variables that too few records have."""

import numpy as np
import pytest

from fedcausal.protocol.queries import MomentQuery
from fedcausal.queries.features import MISSING_MASK, NO_MASK, OBSERVED_MASK
from testbed.moment_studies import answer_queries, build_table, infer_dictionary
from tests.queries.test_moment_answers import unpack_gram


def compute_answer(observed_ranges, row_count, noise_seed):
    """Each variable is observed on one range of rows. All have a common cause."""
    rng = np.random.default_rng(1)
    cause, columns = rng.normal(size=row_count), {}
    for name, (start, stop) in zip("abcdefgh", observed_ranges, strict=False):
        columns[name] = np.full(row_count, np.nan)
        columns[name][start:stop] = cause[start:stop] + rng.normal(size=stop - start)
    dictionary = infer_dictionary([columns])
    return answer_queries(build_table(columns, dictionary), dictionary, noise_seed)[1][MomentQuery()]


def list_gated_pairs(answer):
    first, second = np.tril_indices(len(answer["feature_counts"]))
    is_gated = answer["gated_pairs"] > 0
    return list(zip(second[is_gated].tolist(), first[is_gated].tolist(), strict=True))


def get_observed_basis(answer, variable):
    """Return the rows that map all features to the variable's own and to its indicator of observed values."""
    sizes = answer["feature_counts"].astype(int) + (answer["mask_kinds"] != NO_MASK)
    identity, stop = np.eye(1 + sizes.sum()), 1 + sizes[: variable + 1].sum()
    basis = identity[stop - sizes[variable] : stop].copy()
    if answer["mask_kinds"][variable] == MISSING_MASK:
        basis[-1] = identity[0] - basis[-1]
    return basis


@pytest.mark.parametrize("noise_seed", [None, 0, 1])
@pytest.mark.parametrize("common_count", [0, 5, 9])
@pytest.mark.parametrize("boundary", [10_000, 19_997, 30_000])
def test_pair_with_too_few_records_has_no_sums(boundary, common_count, noise_seed):
    ranges = [(0, boundary + common_count), (boundary, 40_000), (0, 40_000), (5000, 35_000)]

    answer = compute_answer(ranges, 40_000, noise_seed)

    assert list_gated_pairs(answer) == [(0, 1)]
    block = get_observed_basis(answer, 0) @ unpack_gram(answer) @ get_observed_basis(answer, 1).T
    np.testing.assert_allclose(block, 0, atol=0.01)


@pytest.mark.parametrize("noise_seed", [None, 0])
def test_pair_is_gated_where_a_variable_without_a_mask_is_missing(noise_seed):
    answer = compute_answer([(0, 900), (895, 2_000_000), (0, 2_000_000)], 2_000_000, noise_seed)

    assert answer["mask_kinds"].tolist() == [OBSERVED_MASK, NO_MASK, NO_MASK]
    assert (0, 1) in list_gated_pairs(answer)
    assert (1, 2) not in list_gated_pairs(answer)
    block = get_observed_basis(answer, 0) @ unpack_gram(answer) @ get_observed_basis(answer, 1).T
    assert not block.any()


@pytest.mark.parametrize(("common_count", "noise_seed"), [(10, None), (500, 0), (500, 1)])
def test_pair_with_enough_records_is_released(common_count, noise_seed):
    answer = compute_answer([(0, 10_000 + common_count), (10_000, 40_000), (0, 40_000)], 40_000, noise_seed)

    assert list_gated_pairs(answer) == []


def test_every_pair_of_a_suppressed_variable_is_gated():
    answer = compute_answer([(0, 5000), (0, 9), (0, 5000)], 5000, 0)

    assert list_gated_pairs(answer) == [(0, 1), (1, 1), (1, 2)]
