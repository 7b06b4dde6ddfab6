"""Each measure of a fit, subgroups with `by`, and the sensitivity analyses."""

import math
from functools import cache

import numpy as np
import pytest
import statsmodels.api as sm
from msgspec.structs import astuple, replace

from fedcausal.effects.estimator import EffectEstimator
from fedcausal.effects.fit import run_fit
from fedcausal.effects.fit_messages import build_effect_request
from fedcausal.effects.planning import prepare_fits
from fedcausal.effects.results import Interval
from fedcausal.effects.sensitivity import calibrate_effect, compute_e_value
from fedcausal.protocol.dictionary import FollowUp
from fedcausal.protocol.errors import InputError
from tests.support.effect_studies import ROW_COUNT, check_estimate, create_study, draw_binary
from tests.support.seeds import list_failures

FOLLOW_UPS = [FollowUp("stroke", "stroke_years", 5.0), FollowUp("visits", "years", 5.0)]


def create_follow_up_study(shape=1.0):
    """Treated patients are followed for half as long. `shape` is that of a Weibull time to the stroke."""
    samples = []

    def draw_columns(rng):
        age = rng.normal(size=ROW_COUNT)
        drug = draw_binary(rng, 0.6 * age - 0.5)
        years = rng.uniform(0, 6 / (1 + drug))
        stroke_years = (rng.exponential(12 / np.exp(0.5 * age + math.log(0.75) * drug))) ** (1 / shape)
        rates = rng.gamma(1.5, 1 / 1.5, ROW_COUNT) * np.exp(0.2 * age + math.log(0.7) * drug - 0.5)
        columns = {"age": age, "drug": drug, "years": years, "visits": 1.0 * rng.poisson(years * rates)}
        samples.append(
            columns | {"stroke": stroke_years < years, "stroke_years": np.minimum(stroke_years, years)}
        )
        return samples[-1]

    return create_study(draw_columns, follow_ups=FOLLOW_UPS, counts=["visits"]), samples


def test_hazard_and_rate_ratios_allow_for_unequal_follow_up():
    study, samples = create_follow_up_study()
    [hazard], [rate] = (study.fit_effects("drug", name, ["age"]) for name in ("stroke", "visits"))
    assert (hazard.title, rate.title) == ("Hazard ratio of stroke for drug", "Rate ratio of visits for drug")
    check_estimate(hazard, math.log(0.75), max_error=0.03, max_margin=0.06)
    check_estimate(rate, math.log(0.7), max_error=0.03, max_margin=0.06)
    for row, sample in zip(hazard.sites, samples, strict=True):
        assert row.event_count == pytest.approx(
            (sample["stroke"] & (sample["stroke_years"] < 5)).sum(), rel=0.03
        )
        assert row.person_time == pytest.approx(sample["stroke_years"].clip(0, 5).sum(), rel=0.03)
    assert list(hazard.to_frame().site.fillna("")) == ["0", "1", "2", "3", ""]
    with pytest.raises(InputError, match=r"lack the follow-up time of stroke; `effect --fit`"):
        study.estimate_effects("drug", "stroke")
    with pytest.raises(InputError, match="stroke has follow-up time"):
        study.fit_effects("drug", "stroke", measure="risk_ratio")


def test_hazard_ratio_allows_for_a_baseline_hazard_that_falls():
    [effect] = create_follow_up_study(shape=0.6)[0].fit_effects("drug", "stroke", ["age"])
    check_estimate(effect, math.log(0.75), max_error=0.05, max_margin=0.15)


@cache
def create_risk_study(seed=1):
    def draw_columns(rng):
        frail, region = draw_binary(rng, -0.5), rng.choice(3, ROW_COUNT, p=[0.5, 0.3, 0.2])
        drug = draw_binary(rng, frail - 2)
        latent = rng.logistic(0.8 * frail - 0.5 * drug)
        return {
            "frail": frail,
            "region": region,
            "drug": drug,
            "added": rng.random(ROW_COUNT) < 0.03 + 0.04 * frail + 0.12 * drug,
            "multiplied": rng.random(ROW_COUNT) < 0.2 * np.where(frail, 1.5, 1) * np.where(drug, 1.8, 1),
            "modified": draw_binary(rng, frail + np.take([0.6, 0, -0.6], region) * drug - 1),
            "unmodified": draw_binary(rng, frail + 0.3 * region + 0.4 * drug - 1),
            "stage": np.digitize(latent, [-0.5, 1.5]),
        }

    return create_study(draw_columns, seed=seed, discrete_type="ordinal")


def test_risk_difference_and_risk_ratio():
    study = create_risk_study()
    [difference] = study.fit_effects("drug", "added", ["frail"], measure="risk_difference")
    [ratio] = study.fit_effects("drug", "multiplied", ["frail"], measure="risk_ratio")
    assert difference.title == "Risk difference of added for drug" and difference.e_value is None
    check_estimate(difference, 0.12, max_error=0.004, max_margin=0.008)
    check_estimate(ratio, math.log(1.8), max_error=0.02, max_margin=0.04)


def test_risk_difference_allows_for_the_larger_variance_among_the_exposed():
    def draw_columns(rng):
        samples.append((drug := draw_binary(rng, -3), rng.random(ROW_COUNT) < 0.02 + 0.4 * drug))
        return dict(zip(("drug", "rash"), samples[-1], strict=True))

    samples = []
    study = create_study(draw_columns, site_count=1)
    [effect], (drug, rash) = study.fit_effects("drug", "rash", measure="risk_difference"), samples[0]
    expected = sm.OLS(1.0 * rash, sm.add_constant(1.0 * drug)).fit(cov_type="HC0").bse[1]
    assert effect.combined.upper - effect.combined.estimate > 1.96 * expected


def test_ordinal_outcome_has_an_odds_ratio_for_each_cut():
    effects = create_risk_study().fit_effects("drug", "stage", ["frail"], measure="odds_ratio")
    assert [effect.title for effect in effects] == [
        "Odds ratio of stage = 1 or higher for drug",
        "Odds ratio of stage = 2 for drug",
    ]
    for effect in effects:
        check_estimate(effect, -0.5, max_error=0.04, max_margin=0.08)


def test_cuts_of_an_ordinal_outcome_give_the_proportional_odds_ratio():
    study = create_risk_study()
    plans = study.plan_fits("drug", "stage", ["frail"], measure="odds_ratio")
    estimator = EffectEstimator(
        study.roster, study.sites, fits=[run_fit(plan, study.sites) for plan in plans]
    )
    *cuts, common = estimator.estimate_effects(plans[0].estimand.question)
    assert len(cuts) == 2 and common.title == "Common odds ratio of higher stage for drug"
    assert len(common.sites) == 4 and estimator.fitted.list_pair_effects("stage", "drug") == [*cuts, common]
    widths = [math.log(effect.combined.upper / effect.combined.lower) for effect in cuts]
    check_estimate(common, -0.5, max_error=0.03, max_margin=max(widths) / 2)


def test_stored_fit_with_a_constant_baseline_gives_a_rate_ratio_until_it_is_replaced():
    study, _ = create_follow_up_study()
    [plan] = study.plan_fits("drug", "stroke")
    new, question = run_fit(plan, study.sites), plan.estimand.question
    old = replace(
        new, plan=replace(plan, family=replace(plan.family, terms=plan.family.terms[:1]), code_version=1)
    )
    for fits, measure in (([old], "rate_ratio"), ([new, old], "hazard_ratio")):
        [effect] = EffectEstimator(study.roster, study.sites, fits=fits).estimate_effects(question)
        assert effect.measure == measure and effect.title.lower().startswith(measure.replace("_", " "))
    [fit] = prepare_fits(study.estimator.consortium, [question], study.budgets, [old])
    assert fit.result is None


@pytest.mark.parametrize(("outcome", "expected"), [("modified", (0.6, 0, -0.6)), ("unmodified", (0.4,) * 3)])
def test_each_level_of_by_has_its_effect_and_a_test_of_interaction(outcome, expected):
    """Without an interaction, 1 in 20 p-values is under 0.05."""

    def check_seed(seed):
        effects = create_risk_study(seed).fit_effects("drug", outcome, ["frail"], by="region")
        for level, (effect, value) in enumerate(zip(effects, expected, strict=True)):
            assert effect.title.endswith(f"for drug, where region is {level}")
            check_estimate(effect, value, max_error=0.2, max_margin=0.4)
            assert (
                (effect.interaction_p_value < 0.01)
                if outcome == "modified"
                else (effect.interaction_p_value > 0.05)
            )

    failures = list_failures(check_seed, range(1, 5))
    assert len(failures) <= 1, failures


@pytest.mark.parametrize(
    ("measure", "interval", "share", "expected"),
    [
        # The worked example of VanderWeele and Ding, and its inverse.
        ("risk_ratio", (3.9, 1.8, 8.7), 0.5, (7.26, 3.0)),
        ("odds_ratio", (1 / 3.9, 1 / 8.7, 1 / 1.8), 0.01, (7.26, 3.0)),
        ("odds_ratio", (4, 0.9, math.inf), 0.4, (3.41, 1.0)),
        ("hazard_ratio", (2, 0, 3), 0.4, (2.61, 1.0)),
    ],
)
def test_e_value(measure, interval, share, expected):
    assert astuple(compute_e_value(measure, Interval(*interval), share)) == pytest.approx(expected, abs=0.01)


def test_negative_controls_remove_a_shared_bias():
    def draw_columns(rng):
        frailty = rng.normal(size=ROW_COUNT)
        vaccine = draw_binary(rng, -0.6 * frailty)
        controls = {name: draw_binary(rng, 0.7 * frailty - 3) for name in ("fracture", "fall")}
        return controls | {
            "vaccine": vaccine,
            "flu": draw_binary(rng, 0.7 * frailty + math.log(0.8) * vaccine - 3),
        }

    request = build_effect_request("vaccine", "flu", negative_controls=["fracture", "fall"])
    effects = create_study(draw_columns).estimator.answer_questions(request.list_questions())
    effect, *controls = (item for item in effects if item.is_ratio)
    assert effect.combined.upper < 0.65 and [item.outcome for item in controls] == ["fracture", "fall"]
    assert 0.7 < effect.calibrated.lower < 0.8 < effect.calibrated.upper < 0.9
    assert "Calibrated by fall and fracture: " in effect.sentence
    assert calibrate_effect(controls[0], [replace(controls[1], contrast="per unit")]) == controls[0]


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"measure": "hazard"}, "invalid request for an effect: Invalid enum value 'hazard'"),
        ({"negative_controls": "added"}, "cannot also be a negative control"),
        ({"by": "drug"}, "repeats a variable"),
        ({"by": "region"}, "show no subgroups; `effect --fit`"),
        ({"measure": "risk-ratio"}, "give no risk ratio of added; `effect --fit`"),
        ({"given": "frail", "negative_controls": "stage"}, "cannot adjust for covariates; `effect --fit`"),
    ],
)
def test_request_that_no_stored_answer_serves_names_the_cause(options, cause):
    with pytest.raises(InputError, match=cause):
        questions = build_effect_request("drug", "added", **options).list_questions()
        create_risk_study().estimator.answer_questions(questions)
