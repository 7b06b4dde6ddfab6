import numpy as np
import pytest

from experiments.family_queries.allocation import Tuning
from experiments.family_queries.measurements.aimed_plans import (
    PLANS,
    REQUIRED_DEVIATION,
    draw_plan,
    measure_deviation,
)
from experiments.family_queries.records import Curve, Family, Levels
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from tests.experiments.family_queries.cohorts import compute_sums, get_default_site

# The kernel rounds the sums from which the deviation is measured.
MIN_DEVIATION = 0.995 * REQUIRED_DEVIATION


@pytest.mark.parametrize("name", [name for name, plan in PLANS.items() if plan.predictor_degree == 1])
def test_plan_that_aims_at_a_cell_keeps_the_floor(name):
    assert measure_deviation(PLANS[name], Tuning()) >= MIN_DEVIATION
    if PLANS[name].coefficient:
        assert measure_deviation(PLANS[name], Tuning(fitted_value_share=None)) < MIN_DEVIATION / 2


def test_random_aimed_plans_keep_the_floor():
    generator = np.random.default_rng(1)
    assert min(measure_deviation(draw_plan(generator), Tuning()) for _ in range(40)) >= MIN_DEVIATION


@pytest.mark.xfail(strict=True, reason="the floor treats the powers of the predictor as constants")
def test_powers_of_the_predictor_keep_the_floor():
    assert measure_deviation(PLANS["a triple through the predictor's powers"], Tuning()) >= MIN_DEVIATION


def test_noise_falls_with_the_root_of_the_price():
    site, deviations = get_default_site(), []
    for rho in (0.003, 0.048):
        family = Family(Levels("event"), ((Curve("age"),), (Levels("drug"),)), "logit", (-0.3, 0.7, 0.9))
        design = site.build_design([family], rho, 0.05 * rho)
        [sums] = compute_sums(site.table, design, DiscreteGaussianMechanism(bytes(32), rho, 10))
        deviations.append(sums.score_deviations)
    assert deviations[0] / deviations[1] == pytest.approx(4, rel=0.01)
