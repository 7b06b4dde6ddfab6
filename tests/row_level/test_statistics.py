"""Row-level tests give the statistics of standard models, and stay valid where moments do not."""

import numpy as np
import pytest
from scipy.stats import chi2_contingency

from fedcausal.independence.row_level.correlations import compute_table_correlations
from fedcausal.protocol.dictionary import build_dictionary
from fedcausal.protocol.queries import CountQuery, MarginalQuery
from fedcausal.protocol.roster import Cohort, NoisePlan
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.queries.executor import compute_answers
from testbed import statsmodels_comparison as comparison
from testbed.row_level_harness import (
    LEVEL_COUNTS,
    PAIR_QUERY,
    create_mechanism_factory,
    create_table,
    create_variable,
    run_test,
    simulate_pair,
)

CONTINUOUS, BINARY = ("continuous", "continuous"), ("binary", "binary")


def assert_agreement(rows, tolerance):
    for name, actual, expected in rows:
        assert actual == pytest.approx(expected, rel=tolerance), name


def is_dependent(record):
    return record["effect"] * (1 - 4.5 / max(record["z_score"], 4.5)) > record["misfit"]


@pytest.mark.parametrize("response_type", LEVEL_COUNTS)
def test_effect_matches_the_likelihood_ratio_of_statsmodels(response_type):
    assert_agreement(comparison.compare_test_statistic(1, response_type, 15_000), 0.05)


def test_table_statistic_matches_mantel_haenszel():
    assert_agreement(comparison.compare_stratified_table(4, 50_000), 0.01)


def test_stratified_cells_sum_to_pearsons_chi_square():
    counts = np.random.default_rng(5).integers(50, 500, (3, 4, 5))
    result = compute_table_correlations(counts[None].astype(float), np.zeros(1), is_pooled=False)
    expected = sum(chi2_contingency(counts[:, :, stratum]).statistic for stratum in range(5))
    assert (result.effects**2 / result.sampling_variances).sum() == pytest.approx(expected)


@pytest.mark.parametrize(
    ("types", "shape"),
    [
        *(
            (CONTINUOUS, shape)
            for shape in ("interaction", "threshold", "skewed", "heteroscedastic", "missing")
        ),
        (("binary", "continuous"), "interaction"),
        (BINARY, "interaction"),
        (("ordinal", "categorical"), "interaction"),
        (("ordinal", "categorical"), "discrete"),
    ],
)
def test_noisy_test_separates_a_null_from_a_dependence(types, shape):
    null, alternative = (
        run_test(*simulate_pair(6, types, shape, 3, 200_000, slope), PAIR_QUERY, noise_seed=6)
        for slope in (0, 0.3)
    )
    assert null["site_count"] == 3 and not is_dependent(null)
    assert is_dependent(alternative)


def test_logistic_fit_of_rare_outcomes_with_strong_risk_factors_converges():
    generator = np.random.default_rng(7)
    z1, z2 = generator.normal(size=(2, 600_000))
    x, y = (1.5 * z1 + z2 + 0.5 * z1 * z2 + generator.logistic(size=len(z1)) > 6.5 for _ in range(2))
    dictionary, _ = simulate_pair(0, BINARY, "linear", 0, 0)
    record = run_test(dictionary, [{"x": x, "y": y, "z1": z1, "z2": z2}], PAIR_QUERY)
    assert x.mean() < 0.02 and np.corrcoef(x, y)[0, 1] > 0.15
    assert record["site_count"] == 1 and record["z_score"] < 3


@pytest.mark.parametrize(
    ("types", "shape"),
    [(CONTINUOUS, "linear"), (("binary", "continuous"), "linear"), (BINARY, "linear"), (BINARY, "discrete")],
)
def test_intervals_cover_the_noise(types, shape):
    """Noisy coefficients weaken an effect by up to 4% at such small sites, which the misfit must cover."""
    dictionary, sites = simulate_pair(8, types, shape, 8, 30_000, slope=0.4)
    exact = run_test(dictionary, sites, PAIR_QUERY)
    noisy = np.array([run_test(dictionary, sites, PAIR_QUERY, noise_seed=seed) for seed in range(1, 31)])
    differences = noisy["effect"] - exact["effect"]
    errors = (
        np.sign(differences) * np.maximum(np.abs(differences) - noisy["misfit"], 0) / noisy["standard_error"]
    )
    assert len(set(differences)) == 30
    assert abs(errors.mean()) < 0.75 and np.sqrt(np.mean(errors**2)) < 1.3


def test_swapping_x_and_y_gives_the_same_test():
    dictionary, sites = simulate_pair(9, ("ordinal", "continuous"), "linear", 2, 40_000, slope=0.2)
    swapped_dictionary, _ = simulate_pair(9, ("continuous", "ordinal"), "linear", 0, 0)
    swapped_sites = [columns | {"x": columns["y"], "y": columns["x"]} for columns in sites]
    record, swapped = (
        run_test(dictionary, sites, PAIR_QUERY),
        run_test(swapped_dictionary, swapped_sites, PAIR_QUERY),
    )
    assert record["effect"] > 0.1
    assert swapped.tolist() == pytest.approx(record.tolist(), rel=1e-5)


def test_u_shaped_effect_is_found():
    dictionary, sites = simulate_pair(10, CONTINUOUS, "linear", 2, 50_000)
    for columns in sites:
        columns["x"] = np.random.default_rng(len(sites)).normal(size=50_000)
        columns["y"] += 0.2 * columns["x"] ** 2
    record = run_test(dictionary, sites, PAIR_QUERY, noise_seed=10)
    assert is_dependent(record) and record["effect"] > 0.15


def test_effect_that_cancels_between_strata_is_found():
    generator = np.random.default_rng(11)
    x, z, flip = generator.random((3, 100_000)) < [[0.5], [0.5], [0.3]]
    dictionary = build_dictionary(create_variable(name, "binary") for name in "xyz")
    record = run_test(dictionary, [{"x": x, "y": x ^ z ^ flip, "z": z}], RowLevelQuery("x", "y", ("z",)), 11)
    assert record["effect"] == pytest.approx(0.4, abs=0.02)


@pytest.mark.parametrize("x_type", ["binary", "continuous"])
@pytest.mark.parametrize("noise_seed", [None, 12])
def test_variable_that_the_conditioner_fixes_is_untestable(x_type, noise_seed):
    z, y = np.random.default_rng(12).integers(0, 2, (2, 200_000))
    dictionary = build_dictionary(map(create_variable, "xyz", (x_type, "binary", "binary")))
    record = run_test(dictionary, [{"x": z, "y": y, "z": z}], RowLevelQuery("x", "y", ("z",)), noise_seed)
    assert record["site_count"] == 0


def test_site_that_is_mostly_noise_does_not_widen_the_interval():
    dictionary, (large_site,) = simulate_pair(13, CONTINUOUS, "linear", 1, 300_000)
    _, small_sites = simulate_pair(14, CONTINUOUS, "linear", 6, 6_000)
    alone, together = (
        run_test(dictionary, sites, PAIR_QUERY, 13) for sites in ([large_site], [large_site, *small_sites])
    )
    assert together["standard_error"] <= alone["standard_error"] and not is_dependent(together)


def test_variables_with_dozens_of_levels():
    generator = np.random.default_rng(15)
    z = generator.integers(0, 40, 400_000)
    shift = generator.normal(size=40)[z]
    x = np.clip(15 + 4 * shift + 6 * generator.normal(size=len(z)), 0, 29).astype(int)
    y = shift + generator.normal(size=len(z))
    variables = (
        create_variable("x", "categorical", 30),
        create_variable("y", "continuous"),
        create_variable("z", "categorical", 40),
    )
    null, alternative = (
        run_test(
            build_dictionary(variables),
            [{"x": x, "y": y + slope * (x % 2), "z": z}],
            RowLevelQuery("x", "y", ("z",)),
            15,
        )
        for slope in (0, 0.3)
    )
    assert null["site_count"] == 1 and not is_dependent(null)
    assert is_dependent(alternative)


def test_noise_does_not_pull_the_outer_quantiles_inward():
    """They set the scale of the normal scores."""
    dictionary, generator = (
        build_dictionary(create_variable(name, "continuous") for name in "abcd"),
        np.random.default_rng(16),
    )
    table = create_table(dictionary, {name: generator.normal(size=30_000) for name in "abcd"})
    cohort, queries = Cohort("cohort", dictionary.names, NoisePlan()), [CountQuery(), MarginalQuery()]
    answers = [
        compute_answers(table, dictionary, cohort, queries, None, create_mechanism_factory(dictionary, seed))[
            1
        ]
        for seed in range(10)
    ]
    first, last = np.mean([answer["quantiles"][:, [1, -2]] for answer in answers], axis=(0, 1))
    assert (last - first) / 2 == pytest.approx(2.326, abs=0.06)
