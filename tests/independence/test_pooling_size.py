"""The pooled correlations take bounded memory, whatever the dictionary's levels."""

import tracemalloc

import numpy as np

from fedcausal.independence.moment import pooling
from testbed.moment_studies import Study, declare_discrete, sample_fork


def list_adjacent_pairs(study):
    return {(edge.source, edge.target) for edge in study.search_graph().edges if edge.status == "adjacent"}


def test_levels_that_no_site_holds_take_no_memory():
    columns = sample_fork(np.random.default_rng(0), 20_000)
    study = Study([columns], [declare_discrete(f"unused_{index}", 200) for index in range(25)])
    assert Study([columns]).engine.summary
    tracemalloc.start()
    try:
        assert study.engine.summary
        assert tracemalloc.get_traced_memory()[1] < 200 << 20
    finally:
        tracemalloc.stop()
    assert list_adjacent_pairs(study) == list_adjacent_pairs(Study([columns]))


def test_held_levels_beyond_the_limit_are_left_out_of_proposals_only(monkeypatch):
    rng = np.random.default_rng(1)
    level = rng.choice([3, 40, 41, 90, 150, 199], 50_000)
    columns = {"level": level} | {name: rng.normal(size=len(level)) + (level == 40) for name in "xy"}
    monkeypatch.setattr(pooling, "_MAX_SLOT_COUNT", 7)
    study = Study([columns], [declare_discrete("level", 200)])
    assert len(study.engine.summary.order_correlations.matrix) <= 7
    assert list_adjacent_pairs(study) == {("level", "x"), ("level", "y")}
