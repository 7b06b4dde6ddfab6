import numpy as np
import pytest

from experiments.family_queries.measurements.aimed_plans import (
    PLANS,
    REQUIRED_DEVIATION,
    draw_plan,
    measure_deviation,
)
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import Curve, Family, Levels, Spline
from fedcausal.queries.family.allocation import Tuning
from fedcausal.queries.family.release import remove_clipping
from tests.queries.family.cohorts import (
    MAX_CELL_PRECISION,
    RHO,
    Site,
    compute_sums,
    create_table,
    get_default_site,
)

# The kernel rounds the sums from which the deviation is measured.
MIN_DEVIATION = 0.995 * REQUIRED_DEVIATION


@pytest.mark.parametrize("name", PLANS)
def test_plan_that_aims_at_a_cell_keeps_the_floor(name):
    assert measure_deviation(PLANS[name], Tuning()) >= MIN_DEVIATION
    if PLANS[name].coefficient:
        assert measure_deviation(PLANS[name], Tuning(fitted_value_share=None)) < MIN_DEVIATION / 2


def test_random_aimed_plans_keep_the_floor():
    generator = np.random.default_rng(1)
    assert min(measure_deviation(draw_plan(generator), Tuning()) for _ in range(40)) >= MIN_DEVIATION


@pytest.mark.parametrize("includes_response", [False, True])
def test_random_plans_with_the_log_link_keep_the_floor(includes_response):
    generator = np.random.default_rng(2)
    plans = [draw_plan(generator)._replace(is_logistic=True, has_log_link=True) for _ in range(40)]
    assert min(measure_deviation(plan, Tuning(), includes_response) for plan in plans) >= MIN_DEVIATION


def test_cell_of_a_filter_that_is_also_a_regressor_keeps_the_floor():
    """The record enters the filter, so it moves the sums with and without that regressor."""
    terms, site = ((Levels("region", (0, 0, 1)),),), get_default_site()
    family = Family(Levels("drug"), terms, filters=(Levels("region", (1, 0, 1)),), weight=100.0)
    design = site.build_design([family], rho=100.0)
    [noisy] = compute_sums(site.table, design, DiscreteGaussianMechanism(bytes(32), Price(100.0, 1.0), 10))
    tables = [create_table({"region": np.full(10, 2), "drug": np.full(10, level)}) for level in (0, 1)]
    first, second = (compute_sums(table, remove_clipping(design))[0].scores / 10 for table in tables)
    assert 0.2 < np.square((first - second) / noisy.score_deviations).sum() / MAX_CELL_PRECISION <= 1


def test_noise_falls_with_the_root_of_the_price():
    site, deviations = get_default_site(), []
    for rho in (0.003, 0.048):
        family = Family(Levels("event"), ((Curve("age"),), (Levels("drug"),)), "logit", (-0.3, 0.7, 0.9))
        design = site.build_design([family], rho, 0.05 * rho)
        [sums] = compute_sums(site.table, design, DiscreteGaussianMechanism(bytes(32), Price(rho, 1.0), 10))
        deviations.append(sums.score_deviations)
    assert deviations[0] / deviations[1] == pytest.approx(4, rel=0.01)


@pytest.mark.parametrize("seed", [None, 1])
@pytest.mark.parametrize(
    ("values", "shares"),
    [
        ((3.0, 7.0), (0.5, 0.5)),
        ((3.0, 7.0), (0.97, 0.03)),
        ((0.0, 5.0), (0.95, 0.05)),
        ((1.0, 2.0, 3.0), (0.33, 0.34, 0.33)),
        ((3.0, 9.0, 1.0, 2.0), (0.34, 0.02, 0.32, 0.32)),
    ],
)
def test_continuous_variable_with_few_values_keeps_the_floor(values, shares, seed):
    """The contrast is between the first two of `values`, which are neighbors."""
    generator = np.random.default_rng(0)
    site = Site(
        {"lab": generator.choice(values, 100_000, p=shares), "event": generator.random(100_000) < 0.02},
        seed=seed,
    )
    features = [
        *(Curve("lab", (0.0,) * index + (1.0,)) for index in range(8)),
        Spline("lab", (0.0, 9.0), (0.0, 1.0)),
    ]
    for chosen in (features[:1], features[:-1], features[-1:]):
        design = site.build_design([Family(Levels("event"), tuple((item,) for item in chosen), "logit")])
        [noisy] = compute_sums(site.table, design, DiscreteGaussianMechanism(bytes(32), Price(RHO, 1.0), 10))
        tables = [
            create_table({"lab": np.repeat(values[:2], 10), "event": np.repeat(flags, 10)})
            for flags in ([0, 1], [1, 0])
        ]
        first, second = (compute_sums(table, remove_clipping(design))[0].scores / 10 for table in tables)
        terms = noisy.is_released
        assert np.square((first - second)[terms] / noisy.score_deviations[terms]).sum() <= MAX_CELL_PRECISION
