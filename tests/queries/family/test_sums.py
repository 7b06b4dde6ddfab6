"""Noise-free family sums against statsmodels and NumPy."""

import numpy as np
import pytest
import statsmodels.api as sm
from msgspec.structs import replace

from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.encoding import encode_arrays
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import Curve, Family, Levels, Missing, Spline
from fedcausal.queries.family.release import compute_family_answer
from tests.queries.family.cohorts import (
    RHO,
    Site,
    create_binary_dictionary,
    generate_columns,
    get_default_site,
)

AGE, LAB = Spline("age", (0.0, 120.0), (0.0, 10.0)), Spline("lab", (-2.0, 12.0), (-2.0, 12.0))
DAYS = Spline("days", (0.0, 1825.0), (0.0, 1825.0))
TERMS = ((AGE,), (Levels("drug"),))


def fit_family(site, family):
    coefficients = np.zeros(family.size)
    for _ in range(8):
        [sums] = site.compute_exact_sums(replace(family, coefficients=tuple(coefficients.tolist())))
        coefficients += np.linalg.solve(sums.information, sums.scores).clip(-1, 1)
    return coefficients, sums


@pytest.mark.parametrize(
    ("family", "distribution"),
    [
        (Family(LAB, TERMS), sm.families.Gaussian()),
        (Family(Levels("event"), TERMS), sm.families.Gaussian()),
        (Family(Levels("event"), TERMS, "logit"), sm.families.Binomial()),
        (Family(Levels("stroke"), TERMS, "log", exposure=DAYS), sm.families.Poisson()),
        (Family(Spline("visits", (0.0, 8.0), (0.0, 8.0)), TERMS, "log"), sm.families.Poisson()),
    ],
)
def test_newton_steps_reach_the_fit_of_statsmodels(family, distribution):
    site, columns = get_default_site(), generate_columns()
    design = sm.add_constant(np.column_stack([columns["age"] / 12, columns["drug"]]))
    response, exposure = (
        columns[family.response.variable].astype(float),
        columns["days"] if family.exposure else None,
    )
    expected = sm.GLM(response, design, distribution, exposure=exposure, missing="drop").fit()
    weights = 1.0
    if family.link == "log":
        # The weights of `Link`, at the fitted count over the longest exposure.
        fitted = np.exp(design @ expected.params) * (max(DAYS.values) if family.exposure else 1)
        weights = 1 / np.hypot(1, 2 * fitted / max(family.response.values))
        expected = sm.GLM(response, design, distribution, exposure=exposure, var_weights=weights).fit()
    coefficients, sums = fit_family(site, family)
    assert sums.record_count == expected.nobs
    assert np.abs((coefficients - expected.params) / expected.bse)[1:].max() < 0.1
    assert sums.residual_square_sum == pytest.approx(
        np.square(weights * expected.resid_response).sum(), rel=0.02
    )
    errors = np.sqrt(expected.scale * np.linalg.inv(sums.information).diagonal())
    assert errors[1:] == pytest.approx(expected.bse[1:], rel=0.01)


@pytest.mark.parametrize(
    ("name", "values"), [("male", (0, 1)), ("region", (1, 0, 1)), ("pregnant", (1, 1)), ("drug", (1, 0))]
)
def test_filter_gives_the_fit_of_the_records_that_it_keeps(name, values):
    columns = generate_columns()
    is_kept = np.isin(columns[name], np.flatnonzero(values)) & ((name != "pregnant") | (columns["male"] == 0))
    terms = TERMS[: 1 + (name != "drug")]
    design = sm.add_constant(np.column_stack([columns["age"] / 12, columns["drug"]][: len(terms)]))
    expected = sm.GLM(1.0 * columns["event"][is_kept], design[is_kept], sm.families.Binomial()).fit()
    family = Family(Levels("event"), terms, "logit", filters=(Levels(name, values),))
    coefficients, sums = fit_family(get_default_site(), family)
    assert sums.record_count == is_kept.sum()
    assert np.abs((coefficients - expected.params) / expected.bse)[1:].max() < 0.1


def test_filter_on_the_response_compares_two_of_its_levels():
    columns = generate_columns()
    is_kept = columns["region"] != 1
    family = Family(Levels("region", (0, 0, 1)), TERMS, "logit", filters=(Levels("region", (1, 0, 1)),))
    design = sm.add_constant(np.column_stack([columns["age"] / 12, columns["drug"]]))[is_kept]
    expected = sm.GLM(columns["region"][is_kept] / 2, design, sm.families.Binomial()).fit()
    coefficients, _ = fit_family(get_default_site(), family)
    assert np.abs((coefficients - expected.params) / expected.bse)[1:].max() < 0.1
    # The offset is the log odds within the filter.
    assert abs(coefficients[0]) < 0.01


def test_term_that_a_filter_makes_constant_is_not_released():
    family = Family(Levels("event"), TERMS, "logit", filters=(Levels("drug"),))
    [sums] = get_default_site().compute_exact_sums(family)
    assert sums.is_released.tolist() == [True, True, False]


def test_family_with_a_variable_outside_the_dictionary_is_absent_unless_it_is_optional():
    family = Family(Levels("event"), (*TERMS, (Levels("smoker"),)), "logit")
    required, optional = get_default_site().compute_exact_sums(family, replace(family, optional=("smoker",)))
    assert required is None and optional.is_released.tolist() == [True, True, True, False]


def test_odds_ratio_of_a_very_rare_outcome_is_not_rounded():
    exposed = np.arange(400_000) < 100_000
    event = np.isin(np.arange(400_000), [*range(75), *range(100_000, 100_090)])
    site = Site({"event": event, "exposed": exposed}, create_binary_dictionary(["event", "exposed"]))
    coefficients, _ = fit_family(site, Family(Levels("event"), ((Levels("exposed"),),), "logit"))
    assert np.exp(coefficients[1]) == pytest.approx(2.5, rel=0.02)


def test_products_and_optional_terms_equal_numpy():
    columns = generate_columns()
    age, drug, lab = (
        values - np.nanmean(values) for values in (columns["age"] / 12, 1.0 * columns["drug"], columns["lab"])
    )
    terms = (*TERMS, (AGE, Levels("drug")), (LAB,), (Missing("lab"),))
    family = Family(Levels("event"), terms, "logit", (-0.3, 0.7, 0.5, 0, 0, 0), ("lab",))
    [sums] = get_default_site().compute_exact_sums(family)

    predictor = 0.7 * age + 0.5 * drug
    is_missing = np.isnan(lab)
    design = np.array(
        [
            np.ones_like(age),
            age,
            drug,
            age * drug,
            np.nan_to_num(lab),
            is_missing - is_missing.mean(),
        ]
    )
    odds = np.exp(predictor - 0.3) * columns["event"].mean() / (1 - columns["event"].mean())
    fitted = odds / (1 + odds)
    information = design * (fitted * (1 - fitted)) @ design.T
    scales = np.sqrt(information.diagonal())
    # The site takes means and deviations from its released quantiles, which are within 3% of the exact ones.
    assert np.abs((sums.information - information) / np.outer(scales, scales)).max() < 0.1
    expected_step = np.linalg.solve(information, design @ (columns["event"] - fitted))
    errors = np.sqrt(np.linalg.inv(information).diagonal())
    assert np.abs((np.linalg.solve(sums.information, sums.scores) - expected_step) / errors)[1:].max() < 0.3
    assert sums.record_count == len(age)


def test_answer_does_not_depend_on_blocks_threads_or_the_order_of_records():
    site = get_default_site()
    design = site.build_design(
        [Family(LAB, TERMS), Family(Levels("event"), (*TERMS, (Curve("psa"),)), "logit")]
    )
    reversed_columns = {name: column[::-1] for name, column in site.table.columns.items()}
    bodies = {
        encode_arrays(
            compute_family_answer(
                table, design, DiscreteGaussianMechanism(bytes(32), Price(RHO, 1.0), 10), thread_count
            )
        )
        for table, thread_count in ((site.table, 1), (MemoryTable(reversed_columns, 1001), 3))
    }
    assert len(bodies) == 1


def test_site_omits_the_families_and_terms_whose_variables_it_lacks():
    site = Site({name: values for name, values in generate_columns(5000).items() if name != "lab"})
    family = Family(Levels("event"), (*TERMS, (LAB,)), "logit")
    as_response, as_required, as_optional = site.compute_exact_sums(
        Family(LAB, TERMS), family, replace(family, optional=("lab",))
    )
    assert as_response is None and as_required is None
    assert as_optional.is_released.tolist() == [True, True, True, False]
    assert site.compute_exact_sums(family) == [None]


def test_subgroup_restricts_a_response_but_not_a_regressor():
    male = generate_columns()["male"]
    response, regressor = get_default_site().compute_exact_sums(
        Family(Levels("pregnant"), TERMS, "logit"),
        Family(Levels("event"), ((Levels("pregnant"),), (Curve("psa"),))),
    )
    assert response.record_count == (male == 0).sum()
    assert regressor.record_count == (male != MISSING_CODE).sum()
    assert regressor.is_pair_released.all() and regressor.information[1, 2] == 0


def test_zeros_and_blanks_outside_a_subgroup_give_the_same_answers():
    with_zeros = generate_columns(20_000)
    with_blanks = with_zeros | {
        "pregnant": np.where(with_zeros["male"] == 0, with_zeros["pregnant"], MISSING_CODE),
        "psa": np.where(with_zeros["male"] == 1, with_zeros["psa"], np.nan),
    }
    families = [Family(Curve("psa"), TERMS), Family(Levels("event"), ((Levels("pregnant"),),), "logit")]
    bodies = set()
    for site in map(Site, (with_zeros, with_blanks)):
        mechanism = DiscreteGaussianMechanism(bytes(32), Price(RHO, 1.0), 10)
        answer = compute_family_answer(site.table, site.build_design(families), mechanism)
        bodies.add((encode_arrays(site.marginal_answer), encode_arrays(answer)))
    assert len(bodies) == 1 and answer["term_flags"].all()
