"""Fits that cannot converge or lack records, and fits of sites whose units differ."""

import math

import numpy as np
import pytest

from fedcausal.effects.fit import run_fit
from fedcausal.effects.fit_records import decode_fit, encode_fit
from fedcausal.effects.results import EffectRefusedError
from fedcausal.evidence.verification.fit_checks import check_fits
from tests.support.effect_studies import create_study
from tests.support.open_bugs import check_promise, mark_open_bug


@pytest.mark.parametrize(("x_scale", "y_scale"), [(1, 8), (1 / 8, 1), (8, 1)])
def test_fitted_interval_covers_the_mean_of_sites_whose_units_differ(x_scale, y_scale):
    def draw_columns(rng):
        (z, x_noise, y_noise), scale = rng.normal(size=(3, 20_000)), next(remaining_scales)
        x = 0.5 * z + x_noise
        return {"x": scale[0] * x, "y": scale[1] * (0.5 * x + 0.5 * z + y_noise), "z": z}

    remaining_scales = iter(scales := [(1, 1)] * 48 + [(x_scale, y_scale)] * 12)
    study = create_study(draw_columns, site_count=len(scales))
    fit = run_fit(study.plan_fits("x", "y", ("z",))[0], study.sites)
    [effect] = fit.result.effects
    assert effect.combined.lower < 0.5 * np.mean([y / x for x, y in scales]) < effect.combined.upper
    assert "has its own limits" in effect.sentence
    assert not check_fits([encode_fit(decode_fit(encode_fit(fit)))], study.roster, study.sites, ()).problems


@pytest.mark.parametrize(
    ("unit", "spread", "slope"), [(18, 1, 0.3), (88, 1, 1.2), (1 / 18, 1, 0.3), (1, 0.2, 1.2), (1, 3, 1.2)]
)
def test_odds_ratio_converges_if_one_site_has_another_unit_or_range(unit, spread, slope):
    def draw_columns(rng):
        (z, x), (own_unit, own_spread) = rng.normal(size=(2, 100_000)), next(remaining_scales)
        y = rng.logistic(size=len(x)) < -1.5 + slope * own_spread * x + 0.5 * z
        return {"x": own_unit * (6 + own_spread * x), "y": y, "z": z}

    remaining_scales = iter([(unit, spread), *[(1, 1)] * 3])
    study = create_study(draw_columns)
    fit = run_fit(study.plan_fits("x", "y", ("z",))[0], study.sites)
    assert not fit.result.refusal
    slopes = np.log([site.estimate for site in fit.result.effects[0].sites]) * [unit, 1, 1, 1]
    assert (np.abs(slopes - slope) * [min(spread, 1), 1, 1, 1]).max() < 0.06
    assert not check_fits([encode_fit(decode_fit(encode_fit(fit)))], study.roster, study.sites, ()).problems


def test_sites_with_one_unit_share_the_limits_of_uniform_and_skewed_variables():
    study = create_study(lambda rng: {"x": rng.random(50_000), "y": rng.lognormal(size=50_000)}, site_count=8)
    assert not any(cohort.lines for cohort in study.plan_fits("x", "y")[0].cohorts)


@pytest.mark.parametrize(("slope", "intercept"), [(30, 0), (30, -54), (10, -18), (5, -9.5)])
def test_fit_of_a_nearly_separated_outcome_has_an_interval_that_covers(slope, intercept):
    def draw_columns(rng):
        z, x = rng.normal(size=(2, 50_000))
        return {"x": x, "y": rng.logistic(size=50_000) < slope * x + z + intercept, "z": z}

    (effect,) = create_study(draw_columns).fit_effects("x", "y", ("z",))
    assert math.exp(1) < effect.combined.lower < math.exp(slope) < effect.combined.upper


def draw_incomplete_columns(rng, names):
    """Each record lacks one of `names`."""
    lacking_indices = rng.integers(len(names), size=100_000)
    columns = {name: rng.normal(size=len(lacking_indices)) for name in "xyz"}
    return columns | {
        name: np.ma.array(columns[name], mask=lacking_indices == index) for index, name in enumerate(names)
    }


@pytest.mark.parametrize(
    "names",
    ["xy", "xz", pytest.param("xyz", marks=mark_open_bug("the moments count only the records of pairs"))],
)
def test_fit_without_complete_cases_is_refused_before_its_charge(names):
    study = create_study(lambda rng: draw_incomplete_columns(rng, names))
    try:
        study.plan_fits("x", "y", ("z",))
    except EffectRefusedError as error:
        assert "nothing was charged" in str(error)
    else:
        check_promise(False, "the fit is admitted")


def test_fit_allows_for_a_threshold_that_no_cubic_term_shows():
    def draw_columns(rng):
        z = rng.normal(size=100_000)
        x = rng.logistic(size=len(z)) < -1.5 + 1.6 * (z < 1)
        return {"x": x, "y": rng.logistic(size=len(z)) < -2.4 + 1.1 * (z < 1), "z": z}

    effects = [
        create_study(draw_columns, seed=seed, site_count=6).fit_effects("x", "y", ["z"])[0]
        for seed in range(10)
    ]
    assert sum(effect.combined.lower < 1 for effect in effects) >= 9
