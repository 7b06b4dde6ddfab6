"""Effects whose variables have suppressed levels, or missing values that the count gate hides."""

import math
from functools import cache

import numpy as np
import pandas as pd
import pytest
import statsmodels.formula.api as smf
from msgspec import UNSET
from msgspec.structs import replace

from fedcausal.effects.estimator import EffectEstimator
from fedcausal.effects.fit import run_fit
from fedcausal.effects.planning import prepare_fits
from fedcausal.effects.results import EffectQuestion, EffectRefusedError
from fedcausal.effects.stored_effects import FittedEffects
from fedcausal.protocol.dictionary import Subgroup, Tier
from tests.support.effect_studies import create_study
from tests.support.seeds import list_failures

ROW_COUNT = 100_000


def draw_binary(rng, log_odds):
    return rng.logistic(size=ROW_COUNT) < log_odds


def draw_columns(rng):
    """The drug affects only `ldl`, and the two common agents have equal risks."""
    age, (is_rare, is_third) = rng.normal(size=ROW_COUNT), rng.random((2, ROW_COUNT)) < 250 / ROW_COUNT
    drug = draw_binary(rng, -3.0 + 4 * is_rare)
    return {
        "age": age,
        "haemophilia": is_rare,
        "diagnosis": np.where(is_rare, 3, rng.choice(3, ROW_COUNT, p=[0.6, 0.3, 0.1])),
        "drug": drug,
        "agent": np.where(is_third, 2, rng.random(ROW_COUNT) < 0.4),
        "bleed": draw_binary(rng, -2.6 + 3.5 * is_rare + 0.3 * age),
        "stroke": draw_binary(rng, np.where(is_third, 2.0, -4.8)),
    }


@cache
def get_study(seed=1):
    return create_study(draw_columns, seed=seed, site_count=6)


def assert_covers(effect, expected):
    assert effect.combined.lower < expected < effect.combined.upper, effect.combined


@pytest.mark.parametrize("covariate", ["haemophilia", "diagnosis"])
def test_fit_leaves_out_the_suppressed_level_of_a_confounder(covariate):
    effects = [get_study(seed).fit_effects("drug", "bleed", ("age", covariate))[0] for seed in range(1, 13)]
    intervals = [effect.combined for effect in effects]
    # Of 60 seeds, only 1 and 3 miss with the binary confounder.
    assert sum(item.lower < 1 < item.upper for item in intervals) >= 10, intervals
    assert np.median([item.upper for item in intervals]) < 1.35, intervals
    assert all(f"levels of {covariate} that are too rare" in effect.sentence for effect in effects)


def test_suppressed_level_of_the_exposure_does_not_join_the_reference():
    [fitted], [free] = (
        get_study().fit_effects("agent", "stroke"),
        get_study().estimate_effects("agent", "stroke"),
    )
    assert_covers(fitted, 1)
    assert_covers(free, 1)
    assert "rare levels of agent" in free.sentence


def draw_uneven_columns(rng):
    """Level 2 of `ward` is common at about half of the sites, and a suppressed confounder at the others."""
    is_rare = rng.random(ROW_COUNT) < rng.choice([0.003, 0.1])
    return {
        "ward": np.where(is_rare, 2, rng.random(ROW_COUNT) < 0.4),
        "drug": (drug := draw_binary(rng, -3.5 + 4 * is_rare)),
        "score": 3.0 * is_rare + 0.2 * drug + rng.normal(size=ROW_COUNT),
    }


def test_each_site_filters_only_its_own_suppressed_levels():
    study = create_study(draw_uneven_columns, site_count=6)
    [plan] = study.plan_fits("drug", "score", ["ward"])
    assert {tuple(item.values for item in cohort.filters) for cohort in plan.cohorts} == {(), ((1, 1, 0),)}
    assert_covers(run_fit(plan, study.sites).result.effects[0], 0.2)


def test_regression_of_the_search_allows_for_a_level_that_only_some_sites_release():
    """Six intervals of 95% all cover in about 3 of 4 draws."""

    def draw_binary_ward(rng):
        columns = draw_uneven_columns(rng)
        return columns | {"ward": columns["ward"] == 2}

    def check_seed(seed):
        tiers = [Tier(name, rank) for rank, name in enumerate(["ward", "drug", "score"])]
        study = create_study(draw_binary_ward, seed=seed, site_count=6, tiers=tiers)
        [effect] = study.read_effects("drug", "score", ["ward"])
        assert effect.source == "family" and len(effect.sites) == 6
        assert all(row.lower < 0.2 < row.upper for row in effect.sites), effect.sites

    failures = list_failures(check_seed, range(1, 7))
    assert len(failures) <= 2, failures


@pytest.mark.parametrize(
    ("discrete_type", "level_shares"),
    [("categorical", [0.6, 0.399, 0.001]), ("ordinal", [0.6, 0.399, 0.001]), ("categorical", [1 / 14] * 14)],
)
def test_levels_of_a_covariate_with_a_subgroup_do_not_restrict_a_fit_to_it(discrete_type, level_shares):
    def draw_stages(rng):
        cancer, drug = rng.random((2, ROW_COUNT)) < 0.25
        stage = np.ma.array(rng.choice(len(level_shares), ROW_COUNT, p=level_shares), mask=~cancer)
        return {"cancer": cancer, "stage": stage, "drug": drug, "score": rng.normal(1.0 * drug * ~cancer)}

    study = create_study(draw_stages, [Subgroup("stage", "cancer", ("1",))], discrete_type=discrete_type)
    [effect] = study.fit_effects("drug", "score", ["stage"])
    assert all(row.record_count > 0.9 * ROW_COUNT for row in effect.sites)
    assert_covers(effect, 0.75)
    assert effect.combined.lower > 0.5


@pytest.mark.parametrize(("outcome", "null_value"), [("bleed", 1), ("days", 0)])
def test_fit_allows_for_the_suppressed_level_of_a_confounder_with_a_subgroup(outcome, null_value):
    def draw_stages(rng):
        cancer = rng.random(ROW_COUNT) < 0.25
        is_rare = cancer & (rng.random(ROW_COUNT) < 0.01)
        return {
            "cancer": cancer,
            "stage": np.ma.array(np.where(is_rare, 2, rng.random(ROW_COUNT) < 0.4), mask=~cancer),
            "drug": draw_binary(rng, -3.0 + 4 * is_rare),
            "bleed": draw_binary(rng, -2.6 + 3.5 * is_rare),
            "days": rng.normal(100 + 25.0 * is_rare, 10),
        }

    study = create_study(draw_stages, [Subgroup("stage", "cancer", ("1",))], site_count=6)
    [effect] = study.fit_effects("drug", outcome, ["stage"])
    assert_covers(effect, null_value)
    assert "rare levels of stage as a common level" in effect.sentence


def test_regression_of_the_search_allows_for_the_suppressed_level_of_an_ordinal_confounder():
    def draw_severities(rng):
        severity = rng.choice(4, ROW_COUNT, p=[0.5, 0.3, 0.1972, 0.0028])
        is_rare = severity == 3
        return {
            "severity": severity,
            "drug": draw_binary(rng, -3.0 + 0.3 * severity + 4 * is_rare),
            "days": rng.normal(0.3 * severity + 2.5 * is_rare),
        }

    tiers = [Tier(name, rank) for rank, name in enumerate(["severity", "drug", "days"])]
    study = create_study(draw_severities, discrete_type="ordinal", site_count=6, tiers=tiers)
    [effect] = study.read_effects("drug", "days", ["severity"])
    assert effect.source == "family"
    assert_covers(effect, 0)


def test_free_trend_allows_for_the_suppressed_level_of_an_ordinal_exposure():
    def draw_severities(rng):
        severity = rng.choice(4, ROW_COUNT, p=[0.7, 0.25, 0.0472, 0.0028])
        return {"severity": severity, "days": rng.normal(2.5 * (severity == 3))}

    study = create_study(draw_severities, discrete_type="ordinal", site_count=8)
    assert_covers(study.estimate_effects("severity", "days")[-1], 0.0526)


@pytest.mark.parametrize("is_tail_high", [False, True])
def test_free_odds_ratio_and_correlation_allow_for_the_suppressed_level_of_an_ordinal_exposure(is_tail_high):
    def draw_severities(rng):
        severity = rng.choice(4, ROW_COUNT, p=[0.0028, 0.0472, 0.25, 0.7][:: -1 if is_tail_high else 1])
        return {"severity": severity, "died": draw_binary(rng, -3.0 + 5 * (severity == 3 * is_tail_high))}

    study = create_study(draw_severities, discrete_type="ordinal", site_count=8)
    rows = pd.concat(pd.DataFrame(draw_severities(np.random.default_rng([1, site]))) for site in range(8))
    correlation, ratio = study.estimate_effects("severity", "died")
    assert_covers(correlation, rows.corr().died.severity)
    assert_covers(ratio, math.exp(smf.logit("I(1 * died) ~ severity", rows).fit(disp=0).params.severity))
    assert "rare levels of severity" in ratio.sentence


def test_regression_of_the_search_allows_for_the_suppressed_level_of_an_ordinal_exposure():
    def draw_severities(rng):
        severity, age = rng.choice(4, ROW_COUNT, p=[0.4, 0.3, 0.2972, 0.0028]), rng.normal(size=ROW_COUNT)
        days = rng.normal(0.05 * severity + 0.3 * age + 2.8 * (severity == 3))
        return {"age": age, "severity": severity, "days": days}

    tiers = [Tier(name, rank) for rank, name in enumerate(["age", "severity", "days"])]
    study = create_study(draw_severities, discrete_type="ordinal", site_count=12, tiers=tiers)
    [effect] = study.read_effects("severity", "days", ["age"])
    assert effect.source == "family" and "rare levels of severity" in effect.sentence
    assert_covers(effect, 0.05 + 2.8 * 0.0028 * 2.1 / 0.7)


def test_site_without_the_reference_level_gets_no_estimate():
    probabilities = iter([[0.6, 0.2, 0.2]] * 3 + [[0.0, 0.5, 0.5]])

    def draw_agents(rng):
        return {"agent": rng.choice(3, ROW_COUNT, p=next(probabilities)), "score": rng.normal(size=ROW_COUNT)}

    for effect in create_study(draw_agents).fit_effects("agent", "score"):
        assert [row.site for row in effect.sites] == ["0", "1", "2"]


@pytest.mark.parametrize(("min_record_count", "missing_count"), [(10, 160), (10, 220), (25, 100)])
def test_few_missing_values_among_the_exposed_do_not_shrink_a_free_effect(min_record_count, missing_count):
    """At the higher minimum, the sites have no mask."""

    def draw_lipids(rng):
        drug, age = rng.random(ROW_COUNT) < 0.01, rng.normal(size=ROW_COUNT)
        ldl = rng.normal(150 - 30 * drug, 25)
        is_missing = drug & (rng.random(ROW_COUNT) < missing_count / drug.sum())
        return {"age": age, "drug": drug, "ldl": np.ma.array(ldl, mask=is_missing)}

    effect = create_study(draw_lipids, min_record_count=min_record_count, site_count=16).estimate_effects(
        "drug", "ldl"
    )[-1]
    assert_covers(effect, -30)
    assert effect.combined.upper < -20


def test_negative_noisy_total_of_one_cohort_leaves_the_effects_of_the_others():
    def draw_labs(rng):
        first = rng.normal(size=ROW_COUNT)
        return {
            "first": first,
            "second": np.ma.array(first + rng.normal(size=ROW_COUNT), mask=rng.random(ROW_COUNT) < 0.3),
            "ward": rng.choice(3, ROW_COUNT),
        }

    estimator = create_study(draw_labs, site_count=3).estimator
    answers = estimator.moments.load_answers().answers
    answers[0] = {**answers[0], "gram": np.append(-1000, answers[0]["gram"][1:])}
    with np.errstate(invalid="raise"):
        slope = estimator.estimate_effects(EffectQuestion("first", "second"))[-1]
        differences = estimator.estimate_effects(EffectQuestion("ward", "second"))
    assert abs(slope.combined.estimate - 1) < 0.05
    assert {row.site for effect in (slope, *differences) for row in effect.sites} == {"1", "2"}


def test_e_value_of_a_subgroup_uses_the_share_of_the_outcome_there():
    def draw_admissions(rng):
        dialysis, drug = draw_binary(rng, -2.0), draw_binary(rng, -0.3)
        admitted = draw_binary(rng, np.where(dialysis, -0.45, -3.6) + 1.1 * drug)
        return {"dialysis": dialysis, "drug": drug, "admitted": admitted}

    effects = create_study(draw_admissions).fit_effects("drug", "admitted", by="dialysis")
    ratios = effects[0].combined.estimate, math.sqrt(effects[1].combined.estimate)
    expected = [ratio + math.sqrt(ratio * (ratio - 1)) for ratio in ratios]
    assert [effect.e_value.estimate for effect in effects] == pytest.approx(expected, rel=0.01)


def test_stored_fit_lists_exactly_the_other_sites_of_the_graph():
    study, question = get_study(), EffectQuestion("drug", "bleed", ("age",))
    earlier = create_study(draw_columns, site_count=4)
    fit = run_fit(earlier.plan_fits("drug", "bleed", ["age"])[0], earlier.sites)
    roster = replace(study.roster, sites=(*earlier.roster.sites, study.roster.sites[5]))
    [effect] = EffectEstimator(roster, study.sites, fits=[fit]).fitted.list_effects(question)
    assert [item.site for item in effect.absent_sites] == ["5"]


def test_noisier_fit_does_not_displace_a_narrower_free_estimate():
    study, question = get_study(), EffectQuestion("age", "bleed")
    fit = run_fit(study.plan_fits("age", "bleed", share=0.03)[0], study.sites)
    estimator = EffectEstimator(study.roster, study.sites, fits=[fit])
    assert estimator.estimate_effects(question) == study.estimate_effects("age", "bleed")
    assert estimator.estimate_effects(question, prefers_fit=True) == list(fit.result.effects)


def run_version_3_fit(study, question):
    [plan] = study.plan_fits(question.exposure, question.outcome, question.given)
    plan = replace(plan, code_version=3, cohorts=tuple(replace(item, filters=UNSET) for item in plan.cohorts))
    return run_fit(plan, study.sites)


@pytest.mark.parametrize("covariate", ["haemophilia", "diagnosis"])
def test_fit_of_code_version_3_is_not_shown_as_adjusted_for_a_suppressed_level(covariate):
    study, question = get_study(), EffectQuestion("drug", "bleed", ("age", covariate))
    fits = [run_version_3_fit(study, question)]
    assert fits[0].result.effects[0].combined.lower > 1.1
    assert FittedEffects(fits, study.roster, ()).list_effects(question) == []
    estimator = EffectEstimator(study.roster, study.sites, fits=fits)
    with pytest.raises(EffectRefusedError, match=f"0.10.0 or earlier.*rare levels of {covariate}"):
        estimator.estimate_effects(question)
    [replacement] = prepare_fits(estimator.consortium, [question], study.budgets, estimator.fits)
    assert replacement.result is None


@pytest.mark.parametrize(("discrete_type", "is_proven_by_plan"), [("categorical", True), ("ordinal", False)])
def test_fit_of_code_version_3_without_a_suppressed_level_is_shown(discrete_type, is_proven_by_plan):
    def draw_wards(rng):
        ward, stage = rng.choice(3, (2, ROW_COUNT))
        return {"stage": stage, "ward": ward, "male": draw_binary(rng, 0), "bleed": draw_binary(rng, -2)}

    study = create_study(draw_wards, discrete_type=discrete_type)
    question = EffectQuestion("stage", "bleed", ("male", "ward"))
    fit = run_version_3_fit(study, question)
    effects = EffectEstimator(study.roster, study.sites, fits=[fit]).estimate_effects(question)
    assert effects == list(fit.result.effects)
    assert FittedEffects([fit], study.roster, ()).list_effects(question) == effects * is_proven_by_plan
