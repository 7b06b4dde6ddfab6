"""The error model of the family test."""

import numpy as np
import pytest
from experiments.family_queries.pooled import collect_family_sums

from experiments.family_method import tester, verdicts
from fedcausal.discovery.skeleton.plan import Regression
from fedcausal.independence.moment.summary import build_summary
from fedcausal.simulation.reference import PooledSites
from testbed.accuracy_cases import add_noise, draw_binary, hide_values
from testbed.accuracy_harness import Case, build_study

NAMES = [f"y{index:02}" for index in range(16)]


def measure_z_scores(draw_effect, seed):
    """Return the z-score of each pair of effects given their causes, whose slopes differ by site."""

    def generate_columns(rng, row_count, site_index):
        a, b = rng.normal(size=(2, row_count))
        slope = 0.3 + 0.15 * site_index
        effects = {name: draw_effect(rng, slope * (a + b) + 0.3 * site_index - 2) for name in NAMES}
        return effects | {"a": a, "b": hide_values(b, draw_binary(rng, a + b - 1))}

    sites = PooledSites(
        *build_study(Case(generate_columns, ""), (60_000, 100_000, 40_000, 80_000), seed),
        seed,
        thread_count=1,
    )
    engine = tester.TestEngine(sites.build_roster()[0], sites, thread_count=1)
    own_tester = tester.Tester(
        engine,
        build_summary(engine, {}),
        lambda query, rho: list(collect_family_sums(sites, query, rho, 0.4).values()),
    )
    causes, effects = frozenset({0, 1}), range(2, 2 + len(NAMES))
    regressions = [Regression(y, causes, frozenset(range(2, y)), causes, 0.001) for y in effects[1:]]
    indices = own_tester.ask_round(regressions, 0.045)
    keys = [
        verdicts.TestKey(x, item.child, causes, index)
        for index, item in zip(indices, regressions, strict=True)
        for x in item.tested
    ]
    return np.array([test.effect / test.error for test in own_tester.run_tests(keys)])


@pytest.mark.parametrize("draw_effect", [add_noise, draw_binary], ids=["linear", "logistic"])
def test_z_scores_of_independent_pairs_are_about_standard_normal(draw_effect):
    z_scores = np.concatenate([measure_z_scores(draw_effect, seed) for seed in (1, 2)])

    assert abs(z_scores.mean()) < 0.4
    assert 0.7 < z_scores.std() < 1.15
