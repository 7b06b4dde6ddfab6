"""The rejected common splines, against site-specific curves."""

import numpy as np

from experiments.family_queries.measurements.feature_designs import draw_ages, measure_misfit


def test_common_splines_fit_a_hub_whose_distribution_differs_between_sites():
    ages = draw_ages(0.3)
    effects = [np.square(values - 50) for values in ages]
    assert measure_misfit(ages, effects, 8, uses_splines=True) < 0.001
    assert measure_misfit(ages, effects, 8, uses_splines=False) > 0.02


def test_hub_in_other_units_at_one_site_keeps_its_curves():
    ages = draw_ages(0.0)
    assert measure_misfit([*ages[:-1], 12 * ages[-1]], ages, 5, uses_splines=True) < 0.001
