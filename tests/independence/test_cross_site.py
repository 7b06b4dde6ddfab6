"""The moment test of a pair and a set that no site holds together."""

from itertools import combinations

import numpy as np
import pytest

from benchmarks.dense_graphs import LinearModel
from fedcausal.evidence.wording import describe_test
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.settings import Thresholds
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.moment_studies import Study

ROW_COUNT = 100_000


def sample_sites(seed, effect=np.zeros_like, slopes=(0.6,)):
    """z causes x and y, and `effect` is that of x on y. For each slope, one site holds each pair."""
    rng, sites = np.random.default_rng(seed), []
    for slope in slopes:
        for names in combinations("xyz", 2):
            z = rng.normal(size=ROW_COUNT)
            x = slope * z + rng.normal(size=ROW_COUNT)
            columns = {"x": x, "y": 0.6 * z + effect(x) + rng.normal(size=ROW_COUNT), "z": z}
            sites.append({name: columns[name] for name in names})
    return sites


def test_common_cause_separates_a_pair_that_no_site_holds_it_with():
    summary = Study(sample_sites(1)).summarize_test("x", "y", "z")

    assert (summary.verdict, summary.flags, summary.site_count) == ("independent", ("cross_site",), 1)
    assert summary.effect_upper < 0.05
    assert "no site holds all its variables" in describe_test(summary, Thresholds())


@pytest.mark.parametrize("effect", [lambda x: 0.05 * x, lambda x: 0.05 * x**2], ids=["linear", "u_shaped"])
def test_edge_is_neither_separated_nor_confirmed(effect):
    assert Study(sample_sites(1, effect)).summarize_test("x", "y", "z").verdict == "untestable"


def test_standard_error_matches_the_spread_of_the_effect():
    records = [Study(sample_sites(seed), noise_seed=seed).compute_record("x", "y", "z") for seed in range(20)]

    assert 0.6 < np.sqrt(np.mean([record["z_score"] ** 2 for record in records])) < 1.4
    assert all(record["site_count"] == 1 for record in records)


def test_slopes_that_differ_between_sites_widen_the_bound():
    equal, different = (
        Study(sample_sites(1, slopes=slopes)).compute_record("x", "y", "z")
        for slopes in ((0.6, 0.6, 0.6), (0.5, 0.6, 0.7))
    )

    assert different["standard_error"] > 5 * equal["standard_error"] > 0


def test_record_ignores_a_site_with_one_of_its_variables():
    sites, rng = sample_sites(1), np.random.default_rng(2)
    other_site = {name: rng.normal(size=ROW_COUNT) for name in "wz"}

    record = Study([*sites, other_site]).compute_record("x", "y", "z")

    assert record.tobytes() == Study(sites).compute_record("x", "y", "z").tobytes()


def test_site_with_all_variables_decides_alone():
    sites = sample_sites(1)
    z = sites[1]["z"]
    sites[1]["y"] = 0.6 * z + np.random.default_rng(2).normal(size=ROW_COUNT)

    summary = Study(sites).summarize_test("x", "y", "z")

    assert (summary.verdict, summary.flags, summary.site_count) == ("independent", (), 1)


def test_separation_across_sites_is_testable_when_a_family_test_is_requested():
    model = LinearModel(30, 5, 2, latent_share=0.15)
    tables = model.create_tables(600_000, 6, held_shares=(0.5, 0.75))
    result = run_reference(PooledSites(model.dictionary, tables, 1, thread_count=1))
    keys = [
        TestKey(item.x, item.y, item.given, method="family")
        for item in result.graph.separated
        if not any({item.x, item.y, *item.given} <= set(table.variable_names) for table in tables.values())
    ]

    tests = result.inspector.decide_tests(keys, Thresholds())

    assert sum("cross_site" in test.summary.flags for test in tests) > 10
    assert all(test.summary.verdict != "untestable" for test in tests)
