"""The generators, scores and cache that the accuracy benchmarks rest on."""

from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks import answer_cache
from benchmarks.dense_graphs import LinearModel
from benchmarks.real_surveys import PooledEffects, summarize_marks
from benchmarks.scoring import build_dag_truth, compute_stated_share
from benchmarks.support_calibration import list_claims, print_reliability
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.graph_document import Edge
from fedcausal.simulation.reference import PooledSites, run_reference


def test_linear_rows_have_the_population_correlation():
    model = LinearModel(20, 6, seed=1)
    table = model.create_tables(60_000, 1)["site0"]
    covariance = np.cov(table.read_block(0, model.names))
    np.testing.assert_allclose(covariance, model.correlation, atol=0.025)
    np.testing.assert_allclose(np.diag(model.correlation), 1)


def test_true_edges_are_the_pairs_with_a_population_effect():
    model = LinearModel(20, 4, seed=2, latent_share=0.2, latent_child_count=3)
    truth = build_dag_truth(model.parents, model.names, model.create_tables(1, 1), 2)
    pairs = [(x, y) for x in truth.variables for y in truth.variables if x < y]
    expected = {
        pair for pair, effect in zip(pairs, model.compute_effects(pairs), strict=True) if effect > 1e-10
    }
    assert {tuple(sorted((edge.source, edge.target))) for edge in truth.edges} == expected


def test_stated_share_counts_only_the_marks_of_the_true_pag():
    table = MemoryTable({name: np.zeros(1, np.float32) for name in "abcd"})
    truth = build_dag_truth([[], [], [0, 1], [2]], list("abcd"), {"site": table}, 0)
    edges = [Edge("a", "c", "tail", "arrow", "adjacent"), Edge("c", "d", "arrow", "arrow", "adjacent")]
    # The true PAG is a o-> c <-o b and c --> d.
    assert compute_stated_share(edges, truth) == pytest.approx(2 / 4)


def test_cached_search_gives_the_reference_graph_without_the_rows(tmp_path, monkeypatch):
    model = LinearModel(6, 2, seed=3)
    tables = model.create_tables(40_000, 2)
    expected = run_reference(PooledSites(model.dictionary, tables, 3, thread_count=1)).graph
    assert answer_cache.search_tables(model.dictionary, tables, 3, 1, tmp_path).graph == expected
    other_graph = answer_cache.search_tables(model.dictionary, tables, 4, 1, tmp_path).graph
    assert other_graph.roster_version != expected.roster_version
    monkeypatch.delattr(answer_cache, "PooledSites")
    assert answer_cache.search_tables(model.dictionary, tables, 3, 1, tmp_path).graph == expected


def test_pooled_effect_is_the_partial_correlation_within_sites():
    rng, tables = np.random.default_rng(0), {}
    for site_index in range(2):
        z, x_noise, y_noise = rng.standard_normal((3, 20_000), np.float32)
        x = (1 - 2 * site_index) * z + x_noise + 5 * site_index
        y = (z + 0.6 * x_noise + 0.8 * y_noise + 5 * site_index) * (1 + 9 * site_index)
        y[::3] = np.nan
        tables[site_index] = MemoryTable({"x": x, "y": y, "z": z})
    dictionary = build_dictionary(Variable(name, "continuous") for name in "xyz")
    for is_additive in (False, True):
        effects = PooledEffects(dictionary, tables, is_additive)
        assert effects.compute_effect("x", "y", ("z",)) == pytest.approx(0.6, abs=0.02)


def test_mark_summary_finds_reversals_causes_of_roots_and_recurring_marks():
    forward = SimpleNamespace(edges=[Edge("Age", "b", "tail", "arrow", "adjacent")])
    backward = SimpleNamespace(edges=[Edge("b", "Age", "tail", "circle", "adjacent")])
    assert summarize_marks([forward] * 4 + [backward], ["age"]) == ([("Age", "b")], [("b", "Age")], 2, 3)


def test_reliability_compares_each_support_with_the_truth(capsys):
    table = MemoryTable({name: np.zeros(1, np.float32) for name in "abc"})
    truth = build_dag_truth([[], [0], []], list("abc"), {"site": table}, 0)
    leanings = {
        "source_leaning": "arrow",
        "source_support": 0.6,
        "target_leaning": "arrow",
        "target_support": 1,
    }
    edges = [
        Edge("a", "b", "circle", "arrow", "adjacent", support=0.9, **leanings),
        Edge("a", "c", "circle", "circle", "unresolved", support=0.9, grade="possible"),
    ]
    print_reliability(list_claims(edges, truth))
    assert capsys.readouterr().out.splitlines()[2:] == [
        "| adjacent | | 1 | | 1.000 |",
        "| arrow | 0.5 | 1 | 0.600 | 0.000 |",
        "| arrow | 0.99 | 1 | 1.000 | 1.000 |",
        "| edge | 0.9 | 2 | 0.900 | 0.500 |",
        "| unresolved possible | | 1 | | 0.000 |",
        "Calibration error of arrow support: 0.300",
        "Calibration error of edge support: 0.400",
    ]
