"""Hazard ratios where the baseline hazard changes with time, and the exposure shortens the follow-up."""

import math

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm

from benchmarks.fitted_effects.studies import ALLOWANCE, QUESTION, Case, generate_study, get_design
from benchmarks.hidden_records import fit_cox_model
from fedcausal.effects import equations
from fedcausal.effects.fit import run_fit
from fedcausal.effects.fit_records import FitBudget, decode_fit, encode_fit
from fedcausal.effects.planning import plan_fits
from fedcausal.evidence.verification.fit_checks import check_fits
from fedcausal.protocol.dictionary import FollowUp
from tests.support.effect_studies import ROW_COUNT, check_estimate, create_study, draw_binary

# Each inverts a cumulative baseline hazard.
BASELINES = {
    "constant": lambda hazards, rng: hazards,
    "rising": lambda hazards, rng: np.sqrt(5 * hazards),
    "high in the first month": lambda hazards, rng: np.interp(hazards, [0, 2, 5, 600], [0, 0.08, 5, 1000]),
    "different at each site": lambda hazards, rng: hazards ** (1 / rng.uniform(0.5, 1.5)),
}


def fit_baseline_study(name, **options):
    def draw_columns(rng):
        age = rng.normal(size=ROW_COUNT)
        drug = draw_binary(rng, 0.6 * age - 0.5)
        years = rng.uniform(0, 6 / (1 + 2 * drug))
        times = BASELINES[name](rng.exponential(12 / np.exp(0.5 * age + math.log(0.75) * drug)), rng)
        return {"age": age, "drug": drug, "stroke": times < years, "years": np.minimum(times, years)}

    study = create_study(draw_columns, follow_ups=[FollowUp("stroke", "years", 5.0)], **options)
    return study, run_fit(study.plan_fits("drug", "stroke", ["age"])[0], study.sites)


def test_rising_baseline_keeps_its_margin_at_4_sites():
    margins = []
    for seed in range(1, 6):
        [effect] = fit_baseline_study("rising", site_count=4, seed=seed)[1].result.effects
        check_estimate(effect, math.log(0.75), max_error=math.inf, max_margin=math.inf)
        margins.append(math.log(effect.combined.upper / effect.combined.lower) / 2)
    assert np.median(margins) < 0.15, margins


@pytest.mark.parametrize("name", BASELINES)
def test_hazard_ratio_does_not_depend_on_the_baseline(name):
    # A rising baseline has the fewest events. At 4 sites, `max_error` is only 1.5 deviations of its estimate.
    study, fit = fit_baseline_study(name, site_count=24 if name == "rising" else 4)
    check_estimate(fit.result.effects[0], math.log(0.75), max_error=0.05, max_margin=0.15)
    assert name != "constant" or fit.rounds[-1].baselines[0].degree == 2
    assert len(fit.rounds[-1].baselines[0].tied_times) == 1
    assert (stored := decode_fit(encode_fit(fit))) == fit
    assert not check_fits([encode_fit(stored)], study.roster, study.sites, ()).problems


# By name: the horizon in steps, the length of a step, the share of the untreated with an event at the first
# step, and that step.
TIED_TIMES = {
    "events on day 0": (365, 1, 0.04, 0),
    "events on day 1": (365, 1, 0.04, 1),
    "whole years": (5, 1, 0, 0),
    "whole months": (12, 1, 0, 0),
    "whole months from 0": (24, 1, 0.03, 0),
    "whole months in days": (12, 30, 0, 0),
    "whole years in days": (5, 365, 0, 0),
    "whole months in years": (12, 1 / 12, 0, 0),
    "visits every 50 days": (6, 50, 0, 0),
}


@pytest.mark.parametrize("name", TIED_TIMES)
def test_hazard_ratio_with_tied_times_is_that_of_the_cox_model(name):
    (horizon, step, first_share, first_time), frames = TIED_TIMES[name], []

    def draw_columns(rng):
        drug = draw_binary(rng, -0.8)
        times = np.ceil(rng.exponential(8 * horizon / 1.6**drug))
        times[rng.random(ROW_COUNT) < first_share * 1.6**drug] = first_time
        ends = np.ceil(rng.uniform(0.1, np.where(drug, 0.8, 2)) * horizon).clip(0, horizon)
        columns = {"drug": drug, "death": times <= ends, "death_days": np.minimum(times, ends)}
        frames.append(pd.DataFrame(columns))
        return columns | {"death_days": step * columns["death_days"]}

    study = create_study(draw_columns, follow_ups=[FollowUp("death", "death_days", float(step * horizon))])
    fit = run_fit(study.plan_fits("drug", "death")[0], study.sites)
    assert not fit.result.refusal
    check_estimate(fit.result.effects[0], fit_cox_model(pd.concat(frames), "drug"), 0.04, 0.07)
    assert not check_fits([encode_fit(decode_fit(encode_fit(fit)))], study.roster, study.sites, ()).problems


def test_censoring_at_a_whole_number_ties_no_continuous_times():
    def draw_columns(rng):
        drug = draw_binary(rng, -0.8)
        times, ends = rng.exponential(30 / 1.6**drug), np.where(drug, 1.0, 3.0)
        return {"drug": drug, "death": times < ends, "years": np.minimum(times, ends)}

    study = create_study(draw_columns, follow_ups=[FollowUp("death", "years", 5.0)])
    fit = run_fit(study.plan_fits("drug", "death")[0], study.sites)
    assert len(fit.rounds[-1].baselines[0].tied_times) == 1
    check_estimate(fit.result.effects[0], math.log(1.6), 0.06, 0.12)


@pytest.mark.parametrize(("treated_share", "effect"), [(0.05, -1.1), (0.05, 1.1), (0.9, 1.1)])
def test_mean_weight_is_that_of_the_exact_sandwich_variance(treated_share, effect, monkeypatch):
    case = Case(1, "plain", "log", 0.2, treated_share, effect, site_count=1, row_count=600_000)
    consortium, [totals] = generate_study(case)
    estimates, estimate_mean_weight = [], equations.estimate_mean_weight

    def record_mean_weight(*arguments):
        estimates.append(estimate_mean_weight(*arguments))
        return estimates[-1]

    monkeypatch.setattr(equations, "estimate_mean_weight", record_mean_weight)
    [plan] = plan_fits(consortium, [QUESTION], {"site_00": FitBudget(ALLOWANCE, ALLOWANCE)}, 1.0)
    run_fit(plan, consortium.source)

    is_used = totals.sizes > 0
    design, years, events = get_design(case)[is_used], totals.sizes[is_used], totals.outcomes[is_used]
    rates = sm.GLM(events / years, design, sm.families.Poisson(), var_weights=years).fit().fittedvalues
    # The log link's weights, at the longest follow-up of 5 years.
    weights = 1 / np.sqrt(1 + (2 * 5 * rates) ** 2)
    inverse = np.linalg.inv(design.T * (weights * rates * years) @ design)
    sandwich = inverse @ (design.T * (weights**2 * rates * years) @ design) @ inverse
    assert 0.9 < estimates[0] / (sandwich[0, 0] / inverse[0, 0]) < 1.35
