"""Ordinal and categorical outcomes, against the proportional-odds and multinomial models of statsmodels."""

import math
import re
from functools import cache

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import astuple, replace

from benchmarks.fitted_effects.levels import fit_level_effects
from benchmarks.fitted_effects.studies import Case
from fedcausal.effects.fit import run_fit
from fedcausal.effects.fit_records import decode_fit, encode_fit
from fedcausal.effects.stored_effects import list_stored_effects
from fedcausal.evidence.verification.fit_checks import check_fits
from tests.support.effect_studies import ROW_COUNT, check_estimate, create_study, draw_binary


def get_margin(interval):
    return math.log(interval.upper / interval.lower) / 2


def get_p_value(effect):
    return float(re.search(r"Test of that equality: p [<=] ([\d.]*\d)", effect.sentence)[1])


@cache
def fit_cuts(site_effects=(0.5,) * 4, top_effect=0.0, top_thresholds=(1.5,) * 4):
    """`top_effect` adds to the log odds ratio of the highest cut."""
    parameters = iter(zip(site_effects, top_thresholds, strict=True))

    def draw_columns(rng):
        effect, top_threshold = next(parameters)
        frail = draw_binary(rng, -0.5)
        drug = draw_binary(rng, frail - 1)
        latent = rng.logistic(size=ROW_COUNT) + frail + effect * drug
        stage = np.digitize(latent, [-1, 0.3]) + (latent + top_effect * drug > top_threshold)
        return {"frail": frail, "drug": drug, "stage": stage}

    study = create_study(draw_columns, discrete_type="ordinal")
    plans = study.plan_fits("drug", "stage", ["frail"], measure="odds_ratio")
    return study, [run_fit(plan, study.sites) for plan in plans]


@pytest.mark.parametrize(("link", "share", "count"), [("ordinal", 0.25, 1), ("multinomial", 0.15, 2)])
def test_intervals_cover_the_coefficients_of_statsmodels(link, share, count):
    effects, expected = fit_level_effects(
        Case(1, "interaction", link, share, site_count=4, row_count=200_000)
    )
    assert len(effects) == len(expected) == count
    for effect, coefficient in zip(effects, expected, strict=True):
        check_estimate(effect, coefficient, max_error=0.05, max_margin=0.1)


def test_combining_cuts_does_not_shrink_the_variance_between_sites():
    *cuts, common = list_stored_effects(fit_cuts(site_effects=(0.1, 0.4, 0.6, 0.9))[1])
    assert get_margin(common.combined) == pytest.approx(get_margin(cuts[1].combined), rel=0.1)
    assert get_margin(common.sites[0]) < min(get_margin(cut.sites[0]) for cut in cuts)


def test_sentence_has_a_test_of_proportional_odds():
    assert get_p_value(list_stored_effects(fit_cuts()[1])[-1]) > 0.05
    *cuts, common = list_stored_effects(fit_cuts(top_effect=0.4)[1])
    assert get_p_value(common) < 0.001
    assert cuts[0].combined.upper < common.combined.estimate < cuts[-1].combined.lower


def test_site_without_the_highest_level_gives_the_mean_of_its_other_cuts():
    study, fits = fit_cuts(top_thresholds=(1.5, 1.5, 12.0, 1.5))
    *cuts, common = list_stored_effects(fits)
    assert [len(effect.sites) for effect in (*cuts, common)] == [4, 4, 3, 4] and not common.absent_sites
    check_estimate(common, 0.5, max_error=0.02, max_margin=0.04)
    members = [encode_fit(decode_fit(encode_fit(fit))) for fit in fits]
    assert not check_fits(members, study.roster, study.sites, ()).problems


def test_stored_fits_without_cut_estimates_keep_their_common_odds_ratio():
    fits = fit_cuts()[1]
    stored = [replace(fit, result=replace(fit.result, cut_estimates=UNSET)) for fit in fits]
    new, old = (list_stored_effects(items)[-1] for items in (fits, stored))
    assert astuple(old.combined) == pytest.approx(astuple(new.combined), rel=0.01)
    assert get_margin(old.sites[0]) >= get_margin(new.sites[0])
