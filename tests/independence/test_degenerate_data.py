"""Inputs on which tests of other tools are undefined or wrong."""

import numpy as np
import pytest

from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.graph_document import TestKey
from testbed.moment_studies import Study, declare_discrete, sample_fork
from testbed.search.cases import count_notes

pytestmark = pytest.mark.parametrize("noise_seed", [None, 0], ids=["exact", "noisy"])
ROW_COUNT = 50_000


def list_edges(study):
    return {(edge.source, edge.target) for edge in study.search_graph().edges}


def test_copy_of_a_variable_is_named_and_loses_no_edge(noise_seed):
    columns = sample_fork(np.random.default_rng(1), ROW_COUNT)
    study = Study([{**columns, "z_copy": 1.8 * columns["z"] + 32}], noise_seed=noise_seed)

    assert study.summarize_test("x", "z", "z_copy").verdict in ("untestable", "inconclusive")
    assert study.summarize_test("x", "y", "z", "z_copy").verdict == "independent"
    assert {("x", "z"), ("y", "z")} <= list_edges(study)
    assert ("x", "y") not in list_edges(study)
    assert count_notes(study.search_graph(), ("z", "z_copy")) == 1


def test_indicators_that_sum_to_one_are_named_and_lose_no_edge(noise_seed):
    rng = np.random.default_rng(2)
    level = rng.integers(3, size=ROW_COUNT)
    columns = {name: level == index for index, name in enumerate("abc")}
    columns.update(x=level + rng.normal(size=ROW_COUNT), y=level + rng.normal(size=ROW_COUNT))
    study = Study([columns], noise_seed=noise_seed)

    assert study.summarize_test("a", "x", "b", "c").verdict in ("untestable", "inconclusive")
    assert study.summarize_test("x", "y", "a", "b", "c").verdict == "independent"
    assert count_notes(study.search_graph(), "abc") == 1


def test_constant_columns_add_no_evidence(noise_seed):
    rng = np.random.default_rng(3)
    sites = [sample_fork(rng, ROW_COUNT) for _ in range(2)]
    for columns in sites:
        columns.update(never=np.zeros(ROW_COUNT, bool), null=np.full(ROW_COUNT, np.nan))
        columns.update(year=np.full(ROW_COUNT, 2020.0), zero=np.zeros(ROW_COUNT))
    sites[0]["flag"], sites[1]["flag"] = (
        np.ones(ROW_COUNT, bool),
        sites[1]["z"] + rng.normal(size=ROW_COUNT) > 0,
    )
    study = Study(sites, [Variable("absent", "continuous")], noise_seed)

    assert list_edges(study) == {("flag", "z"), ("x", "z"), ("y", "z")}
    assert study.summarize_test("flag", "z").site_count == 1
    for name in ("absent", "never", "null", "year", "zero"):
        assert study.summarize_test(name, "x").verdict == "untestable"
        assert study.engine.describe_test(TestKey(name, "x")).sites == ()
        assert [note for note in study.engine.notes if repr(name) in note]


def test_study_without_a_usable_variable_says_so(noise_seed):
    study = Study([{"x": np.zeros(5000), "y": np.zeros(5000, bool)}], noise_seed=noise_seed)

    assert study.summarize_test("x", "y").verdict == "untestable"
    assert "says nothing" in study.engine.notes[-1]


def test_variable_that_is_fixed_within_levels_is_untestable(noise_seed):
    rng = np.random.default_rng(4)
    # No record has level 1 or 4.
    level = rng.choice([0, 2, 3], ROW_COUNT)
    columns = {"level": level, "x": level == 2, "y": level + rng.normal(size=ROW_COUNT)}
    study = Study([columns], [declare_discrete("level", 5)], noise_seed)

    summary = study.summarize_test("x", "y", "level")

    assert summary.verdict == "untestable"
    assert np.isfinite([summary.effect, summary.effect_lower, summary.effect_upper, summary.log_p]).all()
    assert study.summarize_test("level", "y").verdict == "dependent"


@pytest.mark.parametrize(("overlap", "expected"), [(6, "untestable"), (5000, "dependent")])
def test_columns_that_are_rarely_filled_together(noise_seed, overlap, expected):
    columns = sample_fork(np.random.default_rng(5), ROW_COUNT)
    columns["x"][ROW_COUNT // 2 + overlap :] = np.nan
    columns["y"][: ROW_COUNT // 2] = np.nan

    summary = Study([columns], noise_seed=noise_seed).summarize_test("x", "y")

    assert summary.verdict == expected
    assert summary.record_count == pytest.approx(overlap if expected == "dependent" else 0, rel=0.05)


def test_small_correlation_keeps_its_log_p(noise_seed):
    columns = sample_fork(np.random.default_rng(6), 100_000, slope=0.6, effect=0.03)
    study = Study([columns], noise_seed=noise_seed)

    weak, strong = study.summarize_test("x", "y", "z"), study.summarize_test("x", "z")

    assert weak.effect == pytest.approx(0.03, abs=0.008)
    assert -80 < weak.log_p < -20
    assert -1e5 < strong.log_p < -5000


def test_outliers_and_mostly_zero_values_keep_their_edges(noise_seed):
    rng = np.random.default_rng(7)
    columns = sample_fork(rng, ROW_COUNT)
    columns["x"][:200], columns["x"][200:210] = 9999, -3e38
    columns["y"] = np.where(columns["y"] > 1.3, np.exp(columns["y"]), 0)

    assert list_edges(Study([columns], noise_seed=noise_seed)) == {("x", "z"), ("y", "z")}


def test_dozens_of_levels_are_conditioned_on(noise_seed):
    rng = np.random.default_rng(8)
    level = rng.integers(40, size=4 * ROW_COUNT)
    x, y = 0.6 * rng.normal(size=40)[level] + rng.normal(size=(2, len(level)))

    study = Study([{"level": level, "x": x, "y": y}], [declare_discrete("level", 40)], noise_seed)

    assert list_edges(study) == {("level", "x"), ("level", "y")}
