"""Fits whose Newton steps cannot reach the solution, and fits of sites that differ widely."""

import math

import numpy as np
import pytest

from fedcausal.effects.meta_analysis import Estimates, combine_sites
from tests.support.effect_studies import create_study


def test_fitted_interval_covers_the_mean_of_sites_whose_units_differ():
    def draw_columns(rng):
        z, x_noise, y_noise = rng.normal(size=(3, 20_000))
        x = 0.5 * z + x_noise
        return {"x": x, "y": next(remaining_scales) * (0.5 * x + 0.5 * z + y_noise), "z": z}

    remaining_scales = iter(scales := [1] * 48 + [8] * 12)
    (effect,) = create_study(draw_columns, site_count=len(scales)).fit_effects("x", "y", ("z",))
    assert effect.combined.lower < 0.5 * np.mean(scales) < effect.combined.upper


def test_sites_that_differ_only_by_chance_keep_their_precision_weights():
    sites = Estimates(np.array([0.0, 0.25, 3.0]), np.array([0.01, 0.01, 9.0]), np.zeros(3))
    assert combine_sites(sites).mean == pytest.approx(0.13, abs=0.01)


@pytest.mark.parametrize(("slope", "intercept"), [(30, 0), (30, -54), (10, -18), (5, -9.5)])
def test_fit_of_a_nearly_separated_outcome_has_an_interval_that_covers(slope, intercept):
    def draw_columns(rng):
        z, x = rng.normal(size=(2, 50_000))
        return {"x": x, "y": rng.logistic(size=50_000) < slope * x + z + intercept, "z": z}

    (effect,) = create_study(draw_columns).fit_effects("x", "y", ("z",))
    assert math.exp(1) < effect.combined.lower < math.exp(slope) < effect.combined.upper
