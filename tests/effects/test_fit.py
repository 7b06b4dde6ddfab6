"""Fitted effects through the real family release and mechanism."""

import math
from dataclasses import replace
from functools import cache

import numpy as np
import pytest
from experiments.fitted_effects.fit import FitRefusedError, FitSettings, fit_effect
from experiments.fitted_effects.newton_step import compute_site_steps, pool_estimates
from experiments.fitted_effects.sites import FitSite
from experiments.fitted_effects.studies import Case, build_family, fit_exact_meta_analysis, generate_study

from fedcausal.effects.meta_analysis import Estimates, combine_sites
from fedcausal.protocol.epochs import Price
from fedcausal.queries.family.allocation import Tuning

PRICE = Price(0.02, 0.1)
CASE = Case(1, outcome_share=0.1, site_count=8, row_count=200_000)
get_study = cache(generate_study)


@pytest.mark.parametrize(
    ("link", "setting"),
    [
        *(
            ("logit", setting)
            for setting in ("null", "interaction", "subgroup", "missing", "site_confounding")
        ),
        ("identity", "interaction"),
        ("log", "null"),
    ],
)
def test_interval_covers_the_meta_analysis_of_statsmodels_fits(link, setting):
    case = replace(CASE, link=link, setting=setting)
    sites, totals = generate_study(case)
    effect, expected = fit_effect(sites, build_family(case), PRICE), fit_exact_meta_analysis(case, totals)
    assert abs(effect.estimate - expected.mean) < effect.margin
    assert effect.site_count == case.site_count
    assert link == "log" or effect.margin < 2.5 * expected.margin


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the coefficient floor assumes a fitted count of 4"
)
def test_rate_ratio_is_as_precise_as_an_odds_ratio():
    case = replace(CASE, link="log")
    sites, totals = generate_study(case)
    assert (
        fit_effect(sites, build_family(case), PRICE).margin
        < 2.5 * fit_exact_meta_analysis(case, totals).margin
    )


def test_rounds_cost_exactly_the_price_and_repeat_exactly(monkeypatch):
    sites, _ = get_study(CASE)
    expected, prices, answer_round = fit_effect(sites, build_family(CASE), PRICE), [], FitSite.answer_round

    def record_price(site, family, price, tuning):
        if site is sites[0]:
            prices.append((price.rho, price.floor_share))
        return answer_round(site, family, price, tuning)

    monkeypatch.setattr(FitSite, "answer_round", record_price)
    assert fit_effect(sites, build_family(CASE), PRICE) == expected
    assert len(prices) == 4
    assert np.sum(prices, axis=0) == pytest.approx([PRICE.rho, PRICE.floor_share])


def test_predicted_variance_ignores_the_noise_on_the_sites_own_sums():
    sites, _ = get_study(CASE)
    results = []
    for secret in (b"first", b"second"):
        own_sites = [replace(sites[0], secret=secret), *sites[1:]]
        answers = [site.answer_round(build_family(CASE), PRICE, Tuning()) for site in own_sites]
        scales = np.array([item.scales for item in answers])
        results.append(compute_site_steps([item.sums for item in answers], scales, 1.0))
    first, second = results
    assert (first.variances[0] != second.variances[0]).all()
    assert (first.predicted_variances[0] == second.predicted_variances[0]).all()


def test_pooling_equals_the_products_meta_analysis_if_the_prediction_is_exact():
    generator = np.random.default_rng(0)
    values, variances = generator.normal(size=9), generator.uniform(0.1, 0.5, 9)
    expected = combine_sites(Estimates(values, variances, np.zeros(9)))
    assert pool_estimates(values, variances, variances)[:2] == pytest.approx(expected[:2])


def test_fit_that_has_not_converged_is_refused():
    case = replace(CASE, effect=1.5)
    sites, _ = generate_study(case)
    unchecked = fit_effect(sites, build_family(case), PRICE, FitSettings((1.0,), max_step_error=math.inf))
    assert abs(unchecked.estimate - case.effect) > 2 * unchecked.margin
    with pytest.raises(FitRefusedError, match="did not converge"):
        fit_effect(sites, build_family(case), PRICE, FitSettings((1.0,)))


def test_outcome_under_the_count_gate_is_refused():
    case = replace(CASE, outcome_share=0.001, row_count=20_000)
    with pytest.raises(FitRefusedError, match="0 sites released"):
        fit_effect(generate_study(case)[0], build_family(case), PRICE)
