"""Hazard ratios whose times are tied at any spacing, or only at some sites."""

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from fedcausal.effects.estimator import EffectEstimator
from fedcausal.effects.fit import run_fit
from fedcausal.effects.planning import prepare_fits
from fedcausal.effects.results import EffectRefusedError
from fedcausal.effects.stored_effects import FittedEffects
from fedcausal.protocol.dictionary import FollowUp
from tests.support.effect_studies import ROW_COUNT, check_estimate, create_study, draw_binary
from tests.support.open_bugs import check_promise, mark_open_bug


@pytest.mark.parametrize(
    ("horizon", "units"),
    [
        (30, (7, 7, 7, 7)),
        (180, (7, 7, 7, 7)),
        (5, (1, 1, 1, 0)),
        (5, (1, 0, 0, 0)),
        (60, (7, 7, 7, 7)),
        (180, (14, 45, 14, 45)),
    ],
)
def test_shorter_follow_up_with_tied_times_gives_no_effect(horizon, units):
    """`units` has each site's unit, or 0 for continuous times."""
    remaining_units = iter(units)

    def draw_columns(rng):
        drug = draw_binary(rng, -0.6)
        times = rng.exponential(6 * horizon, ROW_COUNT)
        ends = rng.uniform(0.05, np.where(drug, 0.9, 2.2)) * horizon
        if unit := next(remaining_units):
            times, ends = unit * np.ceil(times / unit), unit * np.ceil(ends / unit)
        ends = ends.clip(0, horizon)
        return {"drug": drug, "death": times <= ends, "death_days": np.minimum(times, ends)}

    study = create_study(draw_columns, follow_ups=[FollowUp("death", "death_days", float(horizon))])
    fit = run_fit(study.plan_fits("drug", "death")[0], study.sites)
    check_estimate(fit.result.effects[0], 0.0, max_error=0.03, max_margin=0.06)
    assert all(abs(np.log(row.estimate)) < 0.06 for row in fit.result.effects[0].sites)
    assert [len(item.tied_times) > 1 for item in fit.rounds[-1].baselines] == list(map(bool, units))


@pytest.mark.parametrize("is_censoring_tied", [True, False])
def test_events_at_irregular_visits_give_no_effect(is_censoring_tied):
    visits = np.array([30.0, 90.0, 180.0, 365.0, 1e6])

    def draw_columns(rng):
        drug = draw_binary(rng, -0.6)
        times = visits[visits.searchsorted(rng.exponential(2000, ROW_COUNT))]
        ends = rng.uniform(20, np.where(drug, 330, 800))
        ends = (visits[visits.searchsorted(ends)] if is_censoring_tied else ends).clip(0, 365)
        return {"drug": drug, "death": times <= ends, "death_days": np.minimum(times, ends)}

    study = create_study(draw_columns, follow_ups=[FollowUp("death", "death_days", 365.0)])
    fit = run_fit(study.plan_fits("drug", "death")[0], study.sites)
    check_estimate(fit.result.effects[0], 0.0, max_error=0.04, max_margin=0.08)
    for baseline in fit.rounds[-1].baselines:
        assert np.abs(np.subtract.outer(visits[:-1], baseline.tied_times)).min(axis=1).max() < 1
        assert len(baseline.tied_times) == len(visits) or not is_censoring_tied


def test_small_sites_with_whole_years_have_an_interval_that_covers():
    def draw_columns(rng):
        drug = rng.random(15_000) < 0.35
        times = np.floor(rng.exponential(35, len(drug)))
        ends = np.floor(rng.uniform(0.25, np.where(drug, 4.5, 11))).clip(0, 5)
        return {"drug": drug, "death": times <= ends, "years": np.minimum(times, ends)}

    def is_covered(seed):
        follow_ups = [FollowUp("death", "years", 5.0)]
        study = create_study(draw_columns, seed=seed, site_count=6, follow_ups=follow_ups)
        effects = run_fit(study.plan_fits("drug", "death")[0], study.sites).result.effects
        return any(item.combined.lower < 1 < item.combined.upper for item in effects)

    covered_count = sum(map(is_covered, range(20)))
    assert covered_count >= 18


def fit_null_effect(draw_times):
    """Return the fit of a drug that has no effect, but shortens the follow-up of 1,825 days."""

    def draw_columns(rng):
        drug = rng.random(150_000) < 0.4
        times, ends = draw_times(rng, len(drug)), rng.uniform(0, np.where(drug, 1460, 4560)).clip(0, 1825)
        return {"drug": drug, "death": times <= ends, "days": np.minimum(times, ends)}

    study = create_study(draw_columns, follow_ups=[FollowUp("death", "days", 1825.0)])
    return run_fit(study.plan_fits("drug", "death")[0], study.sites)


@pytest.mark.parametrize("untied_share", [0.15, 0.35])
def test_events_between_yearly_visits_give_no_effect(untied_share):
    def draw_times(rng, count):
        times = rng.exponential(11_000, count)
        return np.where(rng.random(count) < untied_share, times, 365 * np.ceil(times / 365))

    fit = fit_null_effect(draw_times)

    check_estimate(fit.result.effects[0], 0.0, max_error=0.05, max_margin=0.1)
    for baseline in fit.rounds[-1].baselines:
        assert baseline.untied_share == pytest.approx(untied_share, abs=0.1)


def test_late_monthly_visits_with_few_records_stay_tied():
    fit = fit_null_effect(lambda rng, count: 30 * np.ceil(rng.exponential(11_000, count) / 30))

    check_estimate(fit.result.effects[0], 0.0, max_error=0.05, max_margin=0.1)
    assert min(len(baseline.tied_times) for baseline in fit.rounds[-1].baselines) >= 60


def test_narrow_peak_of_exact_times_is_not_tied():
    def draw_times(rng, count):
        peak_times = np.where(rng.random(count) < 0.13, rng.normal(270, 3, count), np.inf)
        return np.minimum(peak_times, rng.exponential(23_000, count))

    fit = fit_null_effect(draw_times)

    interval = fit.result.effects[0].combined
    assert interval.lower < 1 < interval.upper
    assert all(len(baseline.tied_times) == 1 for baseline in fit.rounds[-1].baselines)


@pytest.mark.parametrize("risks_by_day", [{365: 0.2}, {90: 0.2}, {0: 0.05, 365: 0.1}])
def test_events_at_one_early_visit_give_no_effect(risks_by_day):
    days, risks = [*risks_by_day, np.inf], [*risks_by_day.values(), 1 - sum(risks_by_day.values())]

    fit = fit_null_effect(lambda rng, count: rng.choice(days, count, p=risks))

    check_estimate(fit.result.effects[0], 0.0, max_error=0.05, max_margin=0.1)


def test_few_events_beside_one_early_visit_give_no_effect():
    def draw_times(rng, count):
        return np.minimum(np.where(rng.random(count) < 0.16, 365.0, np.inf), rng.exponential(70_000, count))

    fit = fit_null_effect(draw_times)

    check_estimate(fit.result.effects[0], 0.0, max_error=0.04, max_margin=0.1)
    assert all(baseline.untied_share for baseline in fit.rounds[-1].baselines)


def test_events_at_a_visit_that_few_treated_patients_reach_have_an_interval_that_covers():
    fit = fit_null_effect(lambda rng, count: np.where(rng.random(count) < 0.2, 1350.0, np.inf))

    check_estimate(fit.result.effects[0], 0.0, max_error=0.3, max_margin=0.5)
    interval = fit.result.effects[0].combined
    assert interval.lower < 1 < interval.upper


@mark_open_bug("the spectrum takes the peak for a tie, and Breslow's rule then shrinks the ratio")
def test_strong_effect_on_a_peak_of_a_few_days_has_an_interval_that_covers():
    def draw_columns(rng):
        drug = rng.random(150_000) < 0.4
        # A hazard that is constant from day 398 to day 402, and 0 otherwise.
        times = 398 + rng.exponential(20, len(drug)) / np.where(drug, 2, 1)
        ends = rng.uniform(0, 4560, len(drug)).clip(0, 1825)
        is_event = times <= np.minimum(ends, 402)
        return {"drug": drug, "death": is_event, "days": np.where(is_event, times, ends)}

    study = create_study(draw_columns, follow_ups=[FollowUp("death", "days", 1825.0)])
    interval = study.fit_effects("drug", "death")[0].combined

    check_promise(interval.lower < 2 < interval.upper, str(interval))


def test_hazard_ratio_of_code_version_4_is_shown_only_on_an_earlier_graph():
    def draw_columns(rng):
        drug = draw_binary(rng, -0.6)
        times = np.ceil(rng.exponential(20, ROW_COUNT))
        ends = np.ceil(rng.uniform(0, np.where(drug, 4, 10))).clip(0, 5)
        return {"drug": drug, "death": times <= ends, "years": np.minimum(times, ends)}

    study = create_study(draw_columns, follow_ups=[FollowUp("death", "years", 5.0)])
    [plan] = study.plan_fits("drug", "death")
    cohorts = tuple(replace(cohort, first_time=UNSET) for cohort in plan.cohorts)
    fit = run_fit(replace(plan, code_version=4, cohorts=cohorts), study.sites)
    assert fit.result.effects[0].combined.lower > 1

    question = plan.estimand.question
    assert FittedEffects([fit], study.roster, ()).list_effects(question) == list(fit.result.effects)
    estimator = EffectEstimator(study.roster, study.sites, fits=[fit])
    with pytest.raises(EffectRefusedError, match=r"0\.11\.0 or earlier.*tied"):
        estimator.estimate_effects(question)
    [replacement] = prepare_fits(estimator.consortium, [question], study.budgets, estimator.fits)
    check_estimate(run_fit(replacement.plan, study.sites).result.effects[0], 0.0, 0.03, 0.06)
