"""Marginal and moment answers: exactness, sensitivity, gates and scales."""

import math

import numpy as np
import pytest

from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.encoding import encode_arrays
from fedcausal.protocol.queries import MarginalQuery, MomentQuery
from fedcausal.queries import features
from fedcausal.queries.count import TooFewRecordsError
from fedcausal.queries.features import FEATURE_UNIT, NO_MASK, OBSERVED_MASK, FeatureMap, build_feature_maps
from fedcausal.queries.marginal.answer import NoiseScales, decode_marginals, encode_marginals
from fedcausal.queries.moment.gram import FeatureReader
from fedcausal.queries.moment.norm_bound import NormBound
from fedcausal.queries.moment.run_plan import plan_runs
from testbed.moment_studies import (
    answer_queries,
    build_table,
    declare_discrete,
    infer_dictionary,
    sample_fork,
)

DECLARED = (declare_discrete("level", 6), declare_discrete("stage", 4, "ordinal"))
# Its scales permit the largest basis.
PRECISE_ANSWER = encode_marginals([], NoiseScales(0.0, 1e-6, 1e-6))


def sample_columns(row_count):
    rng = np.random.default_rng(1)
    columns = sample_fork(rng, row_count)
    columns["x"][rng.random(row_count) < 0.3] = np.nan
    columns["y"] = np.exp(columns["y"])
    columns["rare"] = rng.random(row_count) < 0.02
    columns["level"] = rng.choice([0, 1, 2, 4, MISSING_CODE], row_count)
    columns["stage"] = rng.integers(4, size=row_count)
    return columns


def compute_marginals(columns, declared=(), noise_seed=0):
    dictionary = infer_dictionary([columns], declared)
    _, answers = answer_queries(build_table(columns, dictionary), dictionary, noise_seed)
    return decode_marginals(dictionary.variables, answers[MarginalQuery()])


def scale_records(features, bound):
    records = np.vstack([np.full(features[0].shape[1], FEATURE_UNIT), *features])
    squared_norms = (records**2).sum(axis=0)
    factors = np.where(squared_norms > bound.threshold, np.sqrt(bound.squared_norm / squared_norms), 1)
    return np.trunc(records * factors).astype(np.int64)


def test_answers_do_not_depend_on_row_order_blocks_or_threads():
    columns = sample_columns(30_000)
    dictionary = infer_dictionary([columns], DECLARED)
    order = np.lexsort((columns["z"], columns["rare"]))
    sorted_table = build_table({name: values[order] for name, values in columns.items()}, dictionary, 777)

    _, expected = answer_queries(build_table(columns, dictionary, 65_536), dictionary)
    _, actual = answer_queries(sorted_table, dictionary, thread_count=3)

    assert list(map(encode_arrays, actual.values())) == list(map(encode_arrays, expected.values()))


@pytest.mark.parametrize(
    "bound", [NormBound(10**9, 10**9), NormBound(10**6, 10**6), NormBound(10**6, 2 * 10**6)]
)
@pytest.mark.parametrize("feature_count", [3, 14, 19])
def test_gram_equals_integer_arithmetic_with_large_features(bound, feature_count):
    rng = np.random.default_rng(2)
    codes = {name: rng.integers(256, size=10_001).astype(np.uint8) for name in "ab"}
    tables = rng.integers(-1200, 1200, (2, feature_count, 256)).astype(np.int16)
    reader = FeatureReader(
        MemoryTable(codes),
        [declare_discrete(name, 200) for name in codes],
        [FeatureMap(None, table, np.arange(feature_count)) for table in tables],
    )
    records = scale_records([tables[0][:, codes["a"]], tables[1][:, codes["b"]]], bound)
    is_observed = np.array([column != MISSING_CODE for column in codes.values()], np.int64)

    gram, pair_counts = reader.compute_sums(bound, thread_count=1)

    assert (records**2).sum(axis=0).max() <= bound.squared_norm
    np.testing.assert_array_equal(gram, (records @ records.T)[np.tril_indices(1 + 2 * feature_count)])
    np.testing.assert_array_equal(pair_counts, (is_observed @ is_observed.T)[np.tril_indices(2)])


def test_pair_counts_are_exact_with_few_and_with_many_missing_values():
    rng, missing_shares = np.random.default_rng(3), [0.001, 0.3, 0.0, 0.0005, 0.3, 0.001]
    is_missing = rng.random(20_001) < np.array(missing_shares)[:, None]
    is_missing[[0, 3, 5], -1] = True
    codes = {f"x{index}": np.uint8(MISSING_CODE) * flags for index, flags in enumerate(is_missing)}
    maps = [FeatureMap(None, np.ones((1, 256), np.int16), np.arange(1))] * len(codes)
    reader = FeatureReader(MemoryTable(codes), [declare_discrete(name, 3) for name in codes], maps)

    _, pair_counts = reader.compute_sums(NormBound(10**9, 10**9), thread_count=1)

    is_observed = 1 - is_missing
    np.testing.assert_array_equal(pair_counts, (is_observed @ is_observed.T)[np.tril_indices(len(codes))])


@pytest.mark.parametrize("dense_count", [0, 2])
def test_gram_of_mostly_missing_panels_equals_integer_arithmetic(dense_count):
    rng = np.random.default_rng(9)
    is_measured = [rng.random(9001) < share for share in (0.3, 0.05, 0.0)] * 5 + [True] * dense_count
    # The variables of a panel are not adjacent, and each lacks some of the panel's records.
    codes = np.array(
        [
            np.where(rows & (rng.random(9001) < 0.9), rng.integers(200, size=9001), MISSING_CODE)
            for rows in is_measured
        ],
        np.uint8,
    )
    # The last panel occurs only after the sample from which the pass is planned.
    codes[2, 5000::7] = 3
    tables = rng.integers(-600, 600, (len(codes), 9, 256)).astype(np.int16)
    tables[:, :, MISSING_CODE] = 0
    names, bound = [f"v{index:02d}" for index in range(len(codes))], NormBound(6 * 10**6, 7 * 10**6)
    reader = FeatureReader(
        MemoryTable(dict(zip(names, codes, strict=True)), 5000),
        [declare_discrete(name, 200) for name in names],
        [FeatureMap(None, table, np.arange(9)) for table in tables],
    )
    records = scale_records([table[:, row] for table, row in zip(tables, codes, strict=True)], bound)

    gram, _ = reader.compute_sums(bound, thread_count=2)

    assert plan_runs(list(tables), codes[:, :5000].astype(np.uint16))
    np.testing.assert_array_equal(gram, (records @ records.T)[np.tril_indices(len(records))])


def unpack_gram(answer):
    size = math.isqrt(2 * answer["gram"].size)
    gram = np.zeros((size, size))
    gram[np.tril_indices(size)] = answer["gram"]
    return gram + np.tril(gram, -1).T


def remove_gram_noise(mechanism):
    """Keep the noisy marginals and bound, so that only their bias remains in the Gram matrix."""
    add_noise = mechanism.add_noise

    def add_noise_except_to_gram(label, exact_sums, **options):
        noisy_sums, deviation = add_noise(label, exact_sums, **options)
        return exact_sums if label == "gram" else noisy_sums, deviation

    mechanism.add_noise = add_noise_except_to_gram
    return mechanism


def compute_primary_covariance(columns, noise_seed):
    dictionary = infer_dictionary([columns])
    table = build_table(columns, dictionary)
    answer = answer_queries(table, dictionary, noise_seed, wrap_mechanism=remove_gram_noise)[1][MomentQuery()]
    gram, counts = unpack_gram(answer), answer["feature_counts"].astype(int)
    primary = 1 + np.cumsum(counts) - counts
    return (gram - np.outer(gram[0], gram[0]) / gram[0, 0])[np.ix_(primary, primary)]


def compute_partial_correlation(covariance, indices):
    precision = np.linalg.inv(covariance[np.ix_(indices, indices)])
    return -precision[0, 1] / math.sqrt(precision[0, 0] * precision[1, 1])


@pytest.mark.parametrize(("row_count", "max_bias"), [(5000, 0.005), (50_000, 0.002)])
def test_norm_bound_does_not_correlate_the_causes_of_a_collider(row_count, max_bias):
    biases = []
    for seed in range(12):
        a, b, *errors = np.random.default_rng(seed).normal(size=(5, row_count))
        c = a + b + 0.5 * errors[0]
        columns = {"a": a, "b": b, "c": c, "d": c + 0.5 * errors[1], "e": c + 0.5 * errors[2]}
        actual = compute_partial_correlation(compute_primary_covariance(columns, seed), [0, 1])
        biases.append(actual - np.corrcoef(a, b)[0, 1])

    assert abs(np.mean(biases)) < max_bias


def test_features_leave_no_partial_correlation_given_a_nearly_deterministic_parent():
    z, *errors = np.random.default_rng(7).normal(size=(3, 500_000))
    columns = {"x": z + 0.1 * errors[0], "y": z + 0.1 * errors[1], "z": z}
    expected = compute_partial_correlation(np.cov(list(columns.values())), [0, 1, 2])

    actual = compute_partial_correlation(compute_primary_covariance(columns, 0), [0, 1, 2])

    assert abs(actual - expected) < 0.002


def test_missing_values_that_fail_the_gate_have_no_sum_of_their_own():
    rng = np.random.default_rng(8)
    columns = sample_fork(rng, 20_000)
    columns["x"][:150], columns["y"][100:250] = np.nan, np.nan
    dictionary = infer_dictionary([columns])

    _, answers = answer_queries(
        build_table(columns, dictionary), dictionary, wrap_mechanism=remove_gram_noise
    )

    answer = answers[MomentQuery()]
    assert answer["mask_kinds"].tolist() == [OBSERVED_MASK, OBSERVED_MASK, NO_MASK]
    rows = [0, *np.cumsum(answer["feature_counts"][:2].astype(int) + 1)]
    gram = unpack_gram(answer)
    expected = [[0, 150, 150], [150, 150, 250], [150, 250, 150]]
    np.testing.assert_allclose(gram[0, 0] - gram[np.ix_(rows, rows)], expected, atol=3)


@pytest.mark.parametrize("noise_seed", [None, 0])
def test_quantiles_never_cover_fewer_values_than_the_minimum(noise_seed):
    (marginal,) = compute_marginals({"dose": np.repeat([0.0, 17.0], [20_000, 9])}, noise_seed=noise_seed)

    assert (marginal.observed_count, marginal.quantiles.any()) == (0, False)


class StageRecorder:
    """Records each stage, and returns the noisy sums of `earlier_stages` if they are given."""

    def __init__(self, earlier_stages=None):
        self.stages, self._earlier_stages = {}, earlier_stages

    def wrap_mechanism(self, mechanism):
        self._mechanism, self.rho, self.min_record_count = (
            mechanism,
            mechanism.rho,
            mechanism.min_record_count,
        )
        self.floor_share, self.apply_count_gate = mechanism.floor_share, mechanism.apply_count_gate
        return self

    def add_noise(self, label, exact_sums, **options):
        result = self._mechanism.add_noise(label, exact_sums, **options)
        self.stages[label] = exact_sums.copy(), options["l2_sensitivity"], result
        return self._earlier_stages[label][2] if self._earlier_stages else result


@pytest.mark.parametrize("value", [3e38, -3e38, 0.0, np.nan, 2.5])
def test_one_record_changes_no_stage_by_more_than_its_sensitivity(value):
    columns = sample_columns(20_000)
    dictionary = infer_dictionary([columns], DECLARED)
    record = {"x": value, "y": value, "z": -value, "rare": True, "level": 5, "stage": 3}
    neighbour = {name: np.append(values, record[name]) for name, values in columns.items()}
    first = StageRecorder()
    _, expected = answer_queries(
        build_table(columns, dictionary), dictionary, wrap_mechanism=first.wrap_mechanism
    )
    second = StageRecorder(first.stages)

    _, actual = answer_queries(
        build_table(neighbour, dictionary), dictionary, wrap_mechanism=second.wrap_mechanism
    )

    assert list(map(encode_arrays, actual.values())) == list(map(encode_arrays, expected.values()))
    ratios = {
        label: np.linalg.norm(second.stages[label][0] - sums) / sensitivity
        for label, (sums, sensitivity, _) in first.stages.items()
    }
    assert max(ratios.values()) <= 1
    if abs(value) > 10:
        assert ratios["gram"] > 0.9


def test_noise_on_a_cross_count_is_at_least_the_minimum_record_count():
    rng = np.random.default_rng(3)
    columns = {"a": rng.random(20_000) < 0.03, "b": rng.random(20_000) < 0.5}
    dictionary = infer_dictionary([columns])
    _, answers = answer_queries(build_table(columns, dictionary), dictionary)
    marginal_answer = answers[MarginalQuery()]

    feature_maps = build_feature_maps(
        decode_marginals(dictionary.variables, marginal_answer), marginal_answer
    )

    jumps = [abs(int(item.table[0, 1]) - int(item.table[0, 0])) / FEATURE_UNIT for item in feature_maps]
    assert answers[MomentQuery()]["noise_deviation"][0] / (jumps[0] * jumps[1]) >= 10


@pytest.mark.parametrize(("row_count", "noise_seed"), [(0, 0), (9, None), (60, 0)])
def test_small_cohort_releases_nothing(row_count, noise_seed):
    with pytest.raises(TooFewRecordsError, match="min_record_count=10"):
        compute_marginals({"x": np.arange(row_count) * 1.0}, noise_seed=noise_seed)


@pytest.mark.parametrize("noise_seed", [None, 0])
@pytest.mark.parametrize("variable_type", ["categorical", "ordinal"])
def test_level_under_the_minimum_has_no_count_and_no_features_of_its_own(noise_seed, variable_type):
    levels = np.repeat([0, 1, 2, 3], [6000, 3000, 2000, 9])
    sparse = np.where(levels == 3, 1.5, np.nan)

    level, sparse = compute_marginals(
        {"level": levels, "sparse": sparse}, [declare_discrete("level", 4, variable_type)], noise_seed
    )

    table = build_feature_maps([level], PRECISE_ANSWER)[0].table
    assert (level.level_counts > 0).tolist() == [True, True, True, False]
    assert table[:, 3].tolist() == table[:, 0 if variable_type == "categorical" else 2].tolist()
    assert (sparse.observed_count, sparse.missing_count, sparse.quantiles.any()) == (0, 0, False)


@pytest.mark.parametrize("row_count", [4000, 100_000])
def test_scale_is_found_without_bounds(row_count):
    rng = np.random.default_rng(4)
    scales = {
        "ph": (7.4, 0.03),
        "year": (2015, 5),
        "epoch": (1.7e9, 3e7),
        "molar": (-2e-9, 5e-10),
        "centered": (0, 1e4),
    }
    columns = {name: rng.normal(mean, deviation, row_count) for name, (mean, deviation) in scales.items()}

    for marginal in compute_marginals(columns):
        mean, deviation = scales[marginal.variable.name]
        standardized = (marginal.get_quantiles(np.array([0.16, 0.5, 0.84])) - mean) / deviation
        np.testing.assert_allclose(standardized, [-1, 0, 1], atol=0.4 if row_count < 10_000 else 0.05)


def test_quantiles_of_mostly_zero_values_include_the_zeros():
    rng = np.random.default_rng(5)
    values = np.where(rng.random(100_000) < 0.8, 0, rng.uniform(10, 20, 100_000))

    (marginal,) = compute_marginals({"dose": values})

    np.testing.assert_allclose(marginal.get_quantiles(np.array([0.1, 0.7, 0.9])), [0, 0, 15], atol=0.2)


def test_feature_count_is_bounded(monkeypatch):
    rng = np.random.default_rng(6)
    columns = {"level": rng.integers(50, size=20_000), "x": rng.normal(size=20_000)}
    marginals = compute_marginals(columns, [declare_discrete("level", 50)], noise_seed=None)
    monkeypatch.setattr(features, "MAX_FEATURE_COUNT", 20)

    assert [len(item.table) for item in build_feature_maps(marginals, PRECISE_ANSWER)] == [9, 8]
