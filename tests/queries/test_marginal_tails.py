"""The outer quantiles of a noisy marginal."""

import pytest
from msgspec.structs import replace

from fedcausal.effects.cohorts import Consortium
from fedcausal.simulation.reference import PooledSites
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario


def compute_quantiles(model, site_name, variable_name, noise_seed):
    sites = PooledSites(model.dictionary, {site_name: model.get_table(site_name)}, noise_seed, thread_count=1)
    consortium = Consortium(sites.build_summary_roster(), sites)
    return consortium.get_distribution(consortium.cohorts[0], variable_name).quantiles


def test_noise_gives_no_false_tail():
    scenario = get_scenario("slope_shift", site_count=6, variable_count=12, total_row_count=360_000)
    model = generate_model(replace(scenario, sites=replace(scenario.sites, size_ratio=1.0)), 201)
    actual, expected = (compute_quantiles(model, "site_06", "lab_01", seed) for seed in (201, None))
    assert actual == pytest.approx(expected, rel=0.1)
