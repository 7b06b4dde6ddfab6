"""The truth format, the scorer and the development generator of the clinical benchmark."""

import numpy as np
import pytest

from benchmarks.clinical.development_generator import Registry, write_study
from benchmarks.clinical.scorer import format_table, score_pairs
from benchmarks.clinical.truth import EdgeStrength, Node, Sample, Truth, build_truth
from fedcausal.ingest.table import MISSING_CODE, load_table
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables

TRUTH = Truth(
    nodes=(
        Node("age", "continuous"),
        Node("frailty", "continuous", is_hidden=True),
        Node("decade", "continuous", ("age",), is_derived=True),
        Node("gout", "binary", ("age", "frailty"), tier=1),
        Node("fall", "binary", ("frailty",), tier=1),
        Node("drug", "binary", ("age", "gout"), tier=1),
    ),
    strengths=(
        EdgeStrength("age", "gout", 0.2, 2.0, 1e6),
        EdgeStrength("age", "drug", 0.02, 1.1, 1e6),
        EdgeStrength("gout", "drug", 0.02, 3.0, 1e6),
    ),
)


def test_score_lists_the_pairs_of_each_column():
    pairs = [
        ("gout", "age", "adjacent", "arrow", "circle"),
        ("gout", "fall", "adjacent", "tail", "arrow"),
        ("decade", "age", "adjacent", "tail", "arrow"),
        ("age", "fall"),
        ("fall", "drug", "unresolved"),
    ]
    score = score_pairs(TRUTH, pairs)
    assert len(score.true_edges) == 4 and len(score.adjacent) == 3
    assert score.clear_adjacent == score.clear_directed == [("age", "gout")]
    assert score.clear_separated == [("gout", "drug")]
    assert (score.false_adjacent, score.false_unresolved) == ([("age", "fall")], [("fall", "drug")])
    assert (score.wrong_marks, score.right_marks_beyond_tiers) == ([("fall", "gout")], [("gout", "fall")])
    assert format_table({"study": [score, score]}).endswith("| 1 (25.00%) | 2 | 1 | 1 (33.33%) |")


def test_never_observed_pair_is_not_separated():
    assert score_pairs(TRUTH, [], [("drug", "gout")]).clear_separated == [("age", "gout")]


@pytest.mark.parametrize(
    "pairs", [[("age", "frailty")], [("age", "gout"), ("gout", "age")], [("age", "gout", "edge")]]
)
def test_invalid_pair_is_refused(pairs):
    with pytest.raises(ValueError, match="age"):
        score_pairs(TRUTH, pairs)


def test_strengths_are_those_of_the_model_within_sites():
    rng, row_count = np.random.default_rng(1), 200_000
    site_indices, age = rng.integers(2, size=row_count), rng.normal(size=row_count)
    drug = rng.logistic(size=row_count) < site_indices - 1 + 0.5 * age
    values = {
        "age": age,
        "drug": drug,
        "stroke": rng.logistic(size=row_count) < age + 0.7 * drug - 3,
        "sodium": rng.normal(0.3 * np.abs(age) + 5 * site_indices),
    }
    nodes = [Node("age", "continuous"), Node("drug", "binary", ("age",))]
    nodes += [Node("stroke", "binary", ("age", "drug")), Node("sodium", "continuous", ("age", "drug"))]
    is_recorded = {name: (site_indices == 0) | (name != "sodium") for name in values}
    truth = build_truth(nodes, Sample(values, is_recorded, site_indices), 1_000_000)
    edges = {(edge.cause, edge.effect): edge for edge in truth.strengths}
    assert edges["drug", "stroke"].odds_ratio == pytest.approx(np.exp(0.7), rel=0.05)
    assert edges["age", "stroke"].odds_ratio == pytest.approx(np.exp(1), rel=0.05)
    assert edges["age", "sodium"].partial_correlation == pytest.approx(0.175, abs=0.01)
    assert edges["age", "sodium"].joint_row_count == pytest.approx(500_000, rel=0.01)
    assert [pair for pair, edge in edges.items() if not edge.is_clear] == [("drug", "sodium")]


def test_site_that_is_written_by_itself_is_a_valid_export_of_its_table(tmp_path):
    size = 60, 4, 150_000
    write_study(tmp_path, 1, *size, site_names=["site_02"])
    study, registry = open_study(tmp_path), Registry(1, *size)
    assert study.dictionary == registry.dictionary and len(study.dictionary.names) == 60
    assert sum(table.row_count for table in registry.tables.values()) == 150_000
    tables = open_tables(study)
    assert len(PooledSites(study.dictionary, tables, thread_count=1).build_roster()[0].sites) == 1
    columns = load_table(tables["site_02"]).columns
    np.testing.assert_equal(columns, load_table(registry.tables["site_02"]).columns)
    assert np.isnan(columns["bmi"]).any() and (columns["smoking"] == MISSING_CODE).any()
