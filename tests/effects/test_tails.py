"""Each source of an effect, where the marginals show a tail that the values lack, or omit one."""

import math
from dataclasses import replace

import numpy as np
import pytest

from fedcausal.effects.results import EffectRefusedError
from fedcausal.effects.tails import remove_false_tails
from fedcausal.protocol.dictionary import Variable
from fedcausal.queries.marginal.answer import Marginal
from tests.support.effect_studies import check_effect, check_estimate, create_study

NORMAL_QUANTILES = np.array([-3.09, -2.33, -1.64, -0.99, -0.52, 0, 0.52, 0.99, 1.64, 2.33, 3.09])
NORMAL = Marginal(Variable("lab", "continuous"), 60_000, 0, np.empty(0, np.int64), 0, NORMAL_QUANTILES)


@pytest.mark.parametrize("index", [0, -1])
@pytest.mark.parametrize(
    ("far_count", "count_noise", "is_removed"), [(1, 20.0, True), (2, 20.0, False), (1, 2.0, False)]
)
def test_far_quantile_stays_if_it_exceeds_the_noise_or_recurs(index, far_count, count_noise, is_removed):
    far = replace(NORMAL, quantiles=NORMAL_QUANTILES.copy())
    far.quantiles[index] *= 10
    marginals = remove_false_tails([far] * far_count + [NORMAL] * 4, [count_noise] * (far_count + 4))
    assert marginals[0].quantiles == pytest.approx((NORMAL if is_removed else far).quantiles, abs=0.05)
    assert (marginals[-1].quantiles == NORMAL_QUANTILES).all()


def test_heavy_tail_of_one_cohort_stays():
    heavy = replace(NORMAL, quantiles=np.exp(2 * NORMAL_QUANTILES))
    assert (remove_false_tails([heavy], [20.0])[0].quantiles == heavy.quantiles).all()


def check_free_effect(study, exposure, outcome, given, expected):
    try:
        [effect] = study.read_effects(exposure, outcome, given)
    except EffectRefusedError as error:
        assert "`effect --fit`" in str(error)
    else:
        assert effect.combined.lower < expected < effect.combined.upper


@pytest.mark.parametrize("seed", [1, 2])
def test_fit_estimates_a_difference_above_a_detection_limit(seed):
    def draw_columns(rng):
        drug = rng.random(150_000) < 0.5
        troponin, frail = rng.lognormal(0.5 * drug), rng.random(len(drug)) < 0.5
        others = {f"lab_{index}": rng.normal(size=len(drug)) for index in range(60)}
        return {"drug": drug, "frail": frail, "troponin": np.maximum(troponin, 8), **others}

    [effect] = create_study(draw_columns, seed=seed).fit_effects("drug", "troponin")
    check_estimate(effect, 0.226, max_error=0.05, max_margin=0.12)


def test_adjusted_difference_allows_for_far_suppressed_levels():
    def draw_columns(rng):
        frail, male = rng.random((2, 15_000)) < [[0.2], [0.5]]
        is_tail = rng.random(len(frail)) < 0.01 * (1 + 2 * frail)
        days = rng.binomial(4, 0.3 + 0.1 * frail + 0.1 * male)
        return {"frail": frail, "male": male, "days": np.where(is_tail, rng.integers(6, 31, len(days)), days)}

    study, expected = create_study(draw_columns, discrete_type="ordinal"), 0.97 * 1.8 - 0.99 * 1.4 + 0.02 * 18
    [effect] = study.fit_effects("frail", "days", ["male"])
    assert effect.combined.lower < expected < effect.combined.upper < math.inf
    assert "counts each rare level of days as the nearest common one" in effect.sentence
    check_free_effect(study, "frail", "days", ["male"], expected)


_WIDTH_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a free trend allows for any outcome on the suppressed levels"
)


@pytest.mark.parametrize(
    ("max_effective_days", "max_margin"), [(30, 0.6), (4, 0.6), pytest.param(30, 0.2, marks=_WIDTH_XFAIL)]
)
def test_slope_of_an_exposure_allows_for_far_suppressed_levels(max_effective_days, max_margin):
    """A cost that levels off gives nearly the same answers, and half of the slope."""
    sites = []

    def draw_columns(rng):
        days = np.where(
            rng.random(100_000) < 0.003, rng.integers(6, 31, 100_000), rng.binomial(4, 0.4, 100_000)
        )
        sites.append((days, cost := rng.normal(0.5 * days.clip(0, max_effective_days), 3)))
        return {"days": days, "cost": cost}

    study = create_study(draw_columns, discrete_type="ordinal")
    free, pooled_slope = study.estimate_effects("days", "cost")[-1], np.polyfit(*np.hstack(sites), 1)[0]
    assert free.combined.lower < pooled_slope < free.combined.upper
    check_effect(free, 0.5, max_error=0.06, max_margin=max_margin)
    check_estimate(study.fit_effects("days", "cost")[0], 0.5, max_error=0.02, max_margin=0.04)


def test_suppressed_neighbouring_level_hardly_widens_a_difference():
    def draw_columns(rng):
        frail = rng.random(100_000) < 0.3
        return {"frail": frail, "stage": rng.binomial(5, 0.15 + 0.1 * frail)}

    study = create_study(draw_columns, discrete_type="ordinal")
    assert not study.estimator.consortium.cohorts[0].get_marginal("stage").level_counts[5]
    for effect in (study.estimate_effects("frail", "stage")[-1], *study.fit_effects("frail", "stage")):
        check_estimate(effect, 0.5, max_error=0.02, max_margin=0.04)
