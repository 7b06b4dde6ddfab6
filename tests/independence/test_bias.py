"""The bias bound covers what the regressions leave, and does not hide effects that they can show."""

import numpy as np
import pytest

from fedcausal.protocol.dictionary import Subgroup
from testbed.moment_studies import Study, declare_discrete


@pytest.fixture(scope="module")
def collinear_study():
    rng = np.random.default_rng(1)
    block = rng.normal(size=300_000) + 0.15 * rng.normal(size=(4, 300_000))
    columns = dict(zip("abcd", block, strict=True))
    logits = 3 * block[0] - 3 * block[1] + 3 * block[2] - 1.2 * block[3] - 2
    return Study([columns | {"y": logits + rng.logistic(size=300_000) > 0}], noise_seed=None)


def test_collinear_conditioners_do_not_excuse_a_direct_effect(collinear_study):
    assert collinear_study.summarize_test("d", "y", "a", "b", "c").verdict != "independent"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the lack of fit of near copies with large opposite slopes covers the effect",
)
def test_direct_effect_beside_collinear_conditioners_is_found(collinear_study):
    assert collinear_study.summarize_planned_test("d", "y", "a", "b", "c").verdict == "dependent"


def test_collinear_causes_are_not_separated_from_their_effect(collinear_study):
    assert collinear_study.run_planned_search().graph.separated == ()


@pytest.fixture(scope="module")
def sparse_study():
    rng = np.random.default_rng(2)
    code, noises = rng.integers(0, 100, 400_000), rng.normal(size=(3, 400_000))
    shared = rng.normal(size=100)[code]
    x, sparse = shared + noises[0], np.where(rng.random(400_000) < 0.03, noises[1], np.nan)
    columns = {"code": code, "sparse": sparse, "x": x, "y": shared + 0.3 * x + noises[2]}
    return Study([columns], [declare_discrete("code", 100)])


def test_sparse_conditioner_beside_many_levels_keeps_an_effect_visible(sparse_study):
    assert sparse_study.summarize_planned_test("x", "y", "code", "sparse").verdict == "dependent"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the noise of a sparse conditioner's covariances widens the interval",
)
def test_sparse_conditioner_costs_a_conditioner_with_many_levels_no_power(sparse_study):
    expected = sparse_study.summarize_test("x", "y", "code").effect_lower
    assert sparse_study.summarize_test("x", "y", "code", "sparse").effect_lower > 0.8 * expected


@pytest.mark.parametrize("missing_share", [0.0, 0.4])
def test_variable_of_a_subgroup_blocks_the_path_through_it(missing_share):
    rng = np.random.default_rng(3)
    sex, noises = rng.random(400_000) < 0.4, rng.normal(size=(5, 400_000))
    first, second = sex * noises[0], sex * (0.6 * noises[0] + noises[1])
    is_observed = sex & (rng.random((2, 400_000)) >= missing_share)
    columns = {
        "sex": sex,
        "first": np.where(is_observed[0], first, np.nan),
        "second": np.where(is_observed[1], second, np.nan),
        "x": first + 0.5 * sex + noises[2],
        "y": first + noises[3],
        "w": second + noises[4],
    }
    study = Study([columns], subgroups=[Subgroup(name, "sex", ("1",)) for name in ("first", "second")])

    for key in (("x", "y", "first", "sex"), ("first", "w", "second"), ("w", "y", "second")):
        assert study.summarize_test(*key).verdict == "independent", key
    expected = np.corrcoef(first[sex], columns["y"][sex])[0, 1]
    assert study.summarize_test("first", "y").effect == pytest.approx(expected, abs=0.02)


def test_levels_that_the_noise_hides_create_no_dependence():
    rng = np.random.default_rng(4)
    effects, frequencies = rng.normal(size=50), 1 / np.arange(2, 52)
    sites = []
    for row_count in (5_000, 8_000, 12_000):
        z = rng.choice(50, row_count, p=frequencies / frequencies.sum())
        sites.append({"z": z} | dict(zip("xy", effects[z] + rng.normal(size=(2, row_count)), strict=True)))

    summary = Study(sites, [declare_discrete("z", 50)]).summarize_test("x", "y", "z")

    assert summary.effect > 0.1 and summary.verdict == "inconclusive"
