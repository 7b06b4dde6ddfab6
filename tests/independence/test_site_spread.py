"""The interval of a moment test where the sites' effects differ."""

import numpy as np
import pytest

from testbed.moment_studies import Study


def summarize_sites(seed, deviation):
    rng, sites = np.random.default_rng(seed), []
    for correlation in rng.normal(0.3, deviation, 6):
        x, noise = rng.normal(size=(2, 20_000))
        sites.append({"x": x, "y": correlation * x + np.sqrt(1 - correlation**2) * noise})
    return Study(sites, noise_seed=seed).summarize_test("x", "y")


@pytest.mark.parametrize(("deviation", "max_width"), [(0.1, 0.4), (0.0, 0.05)])
def test_moment_interval_covers_the_mean_of_differing_site_effects(deviation, max_width):
    summaries = [summarize_sites(seed, deviation) for seed in range(20)]
    assert sum(item.effect_lower <= 0.3 <= item.effect_upper for item in summaries) >= 19
    assert np.median([item.effect_upper - item.effect_lower for item in summaries]) < max_width
