"""The correction for values that are missing depending on other variables."""

import numpy as np
import pytest

from fedcausal.numerics.matrices import compute_whitening, invert_covariance, multiply_matrices
from testbed.moment_studies import Study

ROW_COUNT = 400_000


def sample_patients(rng):
    age, sex = rng.uniform(-1.7, 1.7, ROW_COUNT), rng.random(ROW_COUNT) < 0.5
    noises = rng.normal(size=(3, ROW_COUNT))
    first = 0.6 * age + 0.8 * sex + noises[0]
    return {
        "age": age,
        "sex": sex,
        "first": first,
        "second": 0.5 * first + noises[1],
        "third": 0.6 * age + noises[2],
        "condition": first + rng.logistic(size=ROW_COUNT) > 1,
    }


def remove_values(columns, names, is_observed):
    return {**columns, **{name: np.where(is_observed, columns[name], np.nan) for name in names}}


@pytest.fixture(scope="module")
def complete_columns():
    return sample_patients(np.random.default_rng(1))


@pytest.fixture(scope="module")
def panel_columns(complete_columns):
    """One panel of two variables and one of a single variable, each ordered by age and sex."""
    age, sex = complete_columns["age"], complete_columns["sex"]
    noises = np.random.default_rng(2).logistic(size=(2, ROW_COUNT))
    columns = remove_values(complete_columns, ("first", "second"), age + 2 * sex + noises[0] > 2)
    return remove_values(columns, ("third",), 0.8 * age + sex + noises[1] > 1)


@pytest.fixture(scope="module")
def complete_study(complete_columns):
    return Study([complete_columns])


@pytest.fixture(scope="module")
def panel_study(panel_columns):
    return Study([panel_columns])


@pytest.mark.parametrize("pair", [("age", "first"), ("first", "sex"), ("first", "third"), ("age", "third")])
def test_effect_is_that_among_all_records(panel_columns, complete_study, panel_study, pair):
    values = np.array([panel_columns[name] for name in pair], float)
    pairwise_effect = np.corrcoef(values[:, np.isfinite(values).all(axis=0)])[0, 1]
    expected = complete_study.compute_record(*pair)["effect"]

    error = panel_study.compute_record(*pair)["effect"] - expected

    assert abs(error) < 0.4 * abs(pairwise_effect - expected)


@pytest.mark.parametrize(
    "key",
    [
        ("sex", "third"),
        ("first", "third", "age"),
        ("age", "condition", "first"),
        ("condition", "sex", "first"),
        ("second", "sex", "first"),
    ],
)
def test_selection_creates_no_dependence(panel_study, key):
    assert panel_study.summarize_test(*key).verdict == "independent"


@pytest.mark.parametrize("key", [("first", "sex", "age"), ("first", "second", "age", "sex")])
def test_direct_effect_is_kept(panel_study, key):
    assert panel_study.summarize_test(*key).verdict == "dependent"


def test_values_missing_completely_at_random_add_no_misfit(complete_columns):
    is_observed = np.random.default_rng(3).random(ROW_COUNT) < 0.3

    study = Study([remove_values(complete_columns, ("first",), is_observed)])

    assert study.compute_record("age", "first")["misfit"] == 0


def test_copy_of_a_cause_of_missingness_changes_no_effect(panel_columns, panel_study):
    study = Study([{**panel_columns, "age_in_months": 12 * panel_columns["age"]}])

    assert study.compute_record("age", "first")["effect"] == pytest.approx(
        panel_study.compute_record("age", "first")["effect"], abs=0.02
    )


def test_variable_that_one_sex_lacks_keeps_its_other_verdicts(complete_columns):
    study = Study([remove_values(complete_columns, ("third",), complete_columns["sex"])])

    assert study.summarize_test("age", "third").verdict == "dependent"
    assert study.summarize_test("first", "third", "age").verdict == "independent"
    # No record shows what the variable would be in the other sex.
    assert study.summarize_test("sex", "third").verdict == "inconclusive"


def test_variable_recorded_above_an_age_keeps_its_edge_with_age(complete_columns):
    """The selection is too extreme to correct, and its bias bound exceeds the effect that it leaves."""
    study = Study([remove_values(complete_columns, ("third",), complete_columns["age"] > 0.8)])

    assert study.summarize_test("age", "third").verdict in ("dependent", "inconclusive")
    assert ("age", "third") in {(edge.source, edge.target) for edge in study.search_graph().edges}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the bias bound of an extreme selection exceeds the effect"
)
def test_variable_recorded_above_an_age_keeps_its_dependence_on_age(complete_columns):
    study = Study([remove_values(complete_columns, ("third",), complete_columns["age"] > 0.8)])

    assert study.summarize_test("age", "third").verdict == "dependent"


def test_variable_that_few_records_have_is_not_a_function_of_noisy_polynomials():
    rng = np.random.default_rng(5)
    z, *noises = rng.normal(size=(14, 200_000))
    columns = {f"child_{index:02d}": z + noise for index, noise in enumerate(noises)}
    study = Study([remove_values({**columns, "z": z}, ("child_00",), rng.random(len(z)) < 0.042)])

    assert study.compute_record("child_00", "child_01", "z")["site_count"] == 1


def test_matrix_operations_match_numpy():
    values = np.random.default_rng(4).normal(size=(7, 50))
    covariance = np.cov(values)

    assert multiply_matrices(values.T, covariance, values) == pytest.approx(values.T @ covariance @ values)
    assert invert_covariance(covariance) == pytest.approx(np.linalg.inv(covariance))
    assert compute_whitening(covariance) == pytest.approx(np.linalg.inv(np.linalg.cholesky(covariance)))


def test_singular_covariance_has_a_finite_whitening():
    assert np.isfinite(compute_whitening(np.ones((3, 3)))).all()


def test_pair_in_a_sparse_panel_has_less_noise_than_its_count_alone_would_give():
    rng = np.random.default_rng(7)
    columns = {f"v{index:02}": rng.normal(size=100_000) for index in range(40)}
    study = Study([remove_values(columns, ("v00", "v01"), rng.random(100_000) < 0.1)])

    sparse, complete = (study.compute_record(*pair) for pair in (("v00", "v01"), ("v02", "v03")))

    sparse_noise, complete_noise = (
        record["standard_error"] * np.sqrt(record["noise_share"]) for record in (sparse, complete)
    )
    assert sparse_noise < 2 * complete_noise and sparse["effect"] < 3 * sparse["standard_error"]
