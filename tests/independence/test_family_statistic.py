"""The error model of the family test."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.discovery.planning import build_round
from fedcausal.independence.engine import TestEngine
from fedcausal.independence.family.design import Regression
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.plans import start_plan
from fedcausal.protocol.test_keys import build_batch
from fedcausal.protocol.tester import Method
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
    roster, causes, effects = sites.build_summary_roster(), frozenset({0, 1}), range(2, 2 + len(NAMES))
    regressions = [Regression(y, causes, frozenset(range(2, y)), causes, 0.001) for y in effects[1:]]
    roster = replace(roster, plan=start_plan(roster.dictionary, roster.sites))
    content = build_round(TestEngine(roster, sites, thread_count=1), regressions, None)
    engine = TestEngine(sites.commit_round(roster, content), sites, thread_count=1)
    keys = [
        TestKey(NAMES[x - 2], NAMES[item.child - 2], ("a", "b"), (), "family", index)
        for index, item in enumerate(regressions)
        for x in item.tested
    ]
    records = engine.compute_records(build_batch(keys, roster.dictionary, Method.FAMILY))
    return np.where(records["is_negative"], -records["z_score"], records["z_score"])


@pytest.mark.parametrize("draw_effect", [add_noise, draw_binary], ids=["linear", "logistic"])
def test_z_scores_of_independent_pairs_are_about_standard_normal(draw_effect):
    z_scores = np.concatenate([measure_z_scores(draw_effect, seed) for seed in (1, 2)])

    assert abs(z_scores.mean()) < 0.4
    assert 0.7 < z_scores.std() < 1.15
