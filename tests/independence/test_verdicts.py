"""Verdicts at default privacy, under differences between sites and between shapes of data."""

import numpy as np
import pytest
from scipy import stats

from fedcausal.independence.engine import TestEngine
from fedcausal.independence.records import RECORD_DTYPE
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.queries import MomentQuery
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.tester import Verdict, create_batch
from testbed.moment_studies import Study, declare_discrete, sample_fork
from testbed.search.cases import pad_sets


def test_differences_between_sites_create_no_dependence():
    rng = np.random.default_rng(1)
    sites = []
    for index in range(6):
        columns = sample_fork(rng, 40_000, slope=0.2 + 0.2 * index)
        sites.append({name: 3.0**index * values + 50 * index for name, values in columns.items()})
    study = Study(sites)

    assert study.summarize_test("x", "y").verdict == "dependent"
    assert study.summarize_test("x", "y", "z").verdict == "independent"


def test_effects_of_opposite_sign_are_kept_and_flagged():
    rng = np.random.default_rng(2)
    study = Study([sample_fork(rng, 20_000, effect=0.15 * sign) for sign in (1, -1, 1, -1)])

    summary = study.summarize_test("x", "y", "z")

    assert (summary.verdict, summary.flags) == ("dependent", ("heterogeneous",))
    assert summary.effect == pytest.approx(0.15, abs=0.02)
    assert all(site.effect_lower_without_site > 0.1 for site in study.engine.describe_test(summary.key).sites)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a dependence needs 5 standard errors, also among few pairs"
)
def test_weak_effect_that_no_site_sees_alone_is_found():
    rng = np.random.default_rng(3)
    sites = [sample_fork(rng, 10_000, effect=0.02) for _ in range(30)]

    assert Study(sites[:1]).summarize_test("x", "y", "z").verdict != "dependent"
    assert Study(sites).summarize_test("x", "y", "z").verdict == "dependent"


@pytest.mark.parametrize("cohort_count", [1, 3])
def test_dependence_at_one_site_is_site_specific(cohort_count):
    rng = np.random.default_rng(4)
    sites = [
        sample_fork(rng, 30_000, effect=0.3 * (index < cohort_count)) for index in range(cohort_count + 4)
    ]
    study = Study(sites, site_indices=[0] * cohort_count + [1, 2, 3, 4])

    summary = study.summarize_test("x", "y", "z")

    assert (summary.verdict, summary.site_count) == ("independent", 5)
    assert "site_specific" in summary.flags


def test_dependence_at_two_sites_is_shared_though_the_largest_has_none():
    rng = np.random.default_rng(6)
    sizes_and_effects = [(30_000, 0.3), (400_000, 0.0), (10_000, 0.07)]
    study = Study([sample_fork(rng, row_count, effect=effect) for row_count, effect in sizes_and_effects])

    summary = study.summarize_test("x", "y", "z")

    assert summary.verdict == "dependent"
    assert "site_specific" not in summary.flags


def test_sites_without_power_do_not_contradict_a_large_site():
    rng = np.random.default_rng(5)
    study = Study([sample_fork(rng, row_count, effect=0.02) for row_count in (300_000, 2000, 2000, 2000)])

    assert study.summarize_test("x", "y", "z").verdict == "dependent"


def test_effect_of_a_level_that_only_one_site_has_is_kept():
    rng = np.random.default_rng(6)
    sites = []
    for level_count in (3, 2, 2, 2, 2):
        level = 2 - rng.integers(level_count, size=20_000)
        sites.append({"level": level, "y": (level == 0) + rng.normal(size=20_000)})

    assert Study(sites, [declare_discrete("level", 3)]).summarize_test("level", "y").verdict == "dependent"


def test_noisy_sites_do_not_weaken_a_result():
    rng = np.random.default_rng(7)
    large = [sample_fork(rng, 100_000, effect=0.02) for _ in range(2)]
    small = [sample_fork(rng, 500, effect=0.02) for _ in range(40)]

    alone, together = (Study(sites).compute_record("x", "y", "z") for sites in (large, large + small))

    assert together["site_count"] > 20
    assert together["standard_error"] <= alone["standard_error"]
    assert together["z_score"] > 0.95 * alone["z_score"]


SHAPES = {
    "saturating": lambda values: np.tanh(2 * values),
    "step": lambda values: (values > 0.3) * 1.0,
    "u_shaped": lambda values: 0.5 * values**2,
}
DISTRIBUTIONS = {
    "normal": lambda rng, size: rng.normal(size=size),
    "heavy_tailed": lambda rng, size: rng.standard_t(4, size) / 1.4,
    "skewed": lambda rng, size: rng.exponential(size=size) - 1,
}


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
@pytest.mark.parametrize("shape", SHAPES)
def test_nonlinear_common_cause_is_found_and_removed(shape, distribution):
    rng = np.random.default_rng(8)
    sites = []
    for _ in range(2):
        z, x_noise, y_noise = DISTRIBUTIONS[distribution](rng, (3, 60_000))
        signal = 0.5 * SHAPES[shape](z).clip(max=6)
        sites.append({"x": signal + x_noise, "y": signal + y_noise, "z": z})
    study = Study(sites)

    assert study.summarize_test("x", "z", "y").verdict == "dependent"
    assert study.summarize_test("x", "y").verdict == "dependent"
    assert study.summarize_test("x", "y", "z").verdict != "dependent"


def test_interaction_from_the_logistic_link_is_not_dependence():
    rng = np.random.default_rng(9)
    a, b = rng.normal(size=(2, 600_000))
    x, y = a + b + rng.logistic(size=(2, 600_000)) > 2.5
    study = Study([{"a": a, "b": b, "x": x, "y": y}])

    assert study.compute_record("x", "y", "a", "b")["z_score"] > 10
    assert study.summarize_test("x", "y", "a", "b").verdict != "dependent"
    assert study.summarize_test("x", "y", "a", "b").log_p > np.log(0.01)


def test_interaction_through_a_binary_mediator_is_not_dependence():
    rng = np.random.default_rng(13)
    a, b = rng.normal(size=(2, 2_000_000))
    mediator, y = a + b + rng.logistic(size=(2, len(a))) > 3
    study = Study([{"a": a, "b": b, "x": mediator + rng.normal(size=len(a)), "y": y}])

    assert study.compute_record("x", "y", "a", "b")["z_score"] > 8
    assert study.summarize_test("x", "y", "a", "b").verdict != "dependent"


def test_missingness_caused_by_a_skewed_variable_is_not_dependence():
    """The variance of x is far greater among the records that have y."""
    rng = np.random.default_rng(14)
    z = rng.normal(size=200_000)
    x, y = z + rng.logistic(size=len(z)) > 2, z + rng.normal(size=len(z))
    y[3 * x - z + rng.logistic(size=len(z)) < 1.5] = np.nan

    study = Study([{"x": x, "y": y, "z": z}])

    assert study.summarize_test("x", "y", "z").verdict != "dependent"
    assert study.summarize_planned_test("x", "y", "z").verdict == "independent"


def test_values_missing_at_random_leave_conditioning_complete():
    rng = np.random.default_rng(10)
    sites = [sample_fork(rng, 60_000) for _ in range(3)]
    for columns, share in zip(sites, (0.2, 0.5, 0.7), strict=True):
        columns["z"][rng.random(60_000) < share] = np.nan

    summary = Study(sites).summarize_test("x", "y", "z")

    assert summary.verdict == "independent"
    assert summary.record_count == pytest.approx(60_000 * (0.8 + 0.5 + 0.3), rel=0.02)


def test_rare_condition_is_found():
    rng = np.random.default_rng(11)
    z = rng.normal(size=1_000_000)

    study = Study([{"condition": z + rng.logistic(size=len(z)) > 7.4, "z": z}])

    assert study.summarize_test("condition", "z").verdict == "dependent"


def create_small_conditioner_study():
    """x has an effect of 0.02 on y, and only the site with 4,000 records holds z."""
    rng = np.random.default_rng(12)
    sites = [sample_fork(rng, row_count, slope=0.0, effect=0.02) for row_count in (300_000, 4000)]
    del sites[0]["z"]
    return Study(sites)


def test_conditioner_at_a_small_site_alone_is_inconclusive():
    study = create_small_conditioner_study()

    assert study.summarize_test("x", "y", "z").verdict == "inconclusive"
    assert study.summarize_planned_test("x", "y", "z").verdict == "inconclusive"


def test_conditioner_at_a_small_site_alone_separates_if_it_explains_the_dependence():
    rng = np.random.default_rng(12)
    sites = [sample_fork(rng, row_count) for row_count in (300_000, 8000)]
    del sites[0]["z"]

    assert Study(sites).summarize_test("x", "y", "z").verdict == "independent"


def test_conditioner_at_a_small_site_alone_removes_no_edge():
    study = create_small_conditioner_study()

    assert study.summarize_test("x", "y").verdict == "dependent"
    assert study.summarize_test("x", "y", "z").effect_upper > 0.02
    assert study.summarize_test("x", "y", restriction=("z",)).site_count == 1
    assert [(edge.source, edge.target) for edge in study.search_graph().edges] == [("x", "y")]


def test_test_that_noise_dominates_is_never_independent():
    rng = np.random.default_rng(13)
    study = Study([{f"v{index:02d}": rng.random(1500) < 0.5 for index in range(60)}])

    assert study.summarize_test("v00", "v01").verdict in ("inconclusive", "untestable")
    assert any("noise" in note for note in study.engine.notes)


def test_thresholds_reuse_a_record_and_flag_a_verdict_near_them():
    study = Study([sample_fork(np.random.default_rng(14), 8000, effect=0.3)])
    clear = study.summarize_test("x", "y", "z")

    tests = (
        study.summarize_test("x", "y", "z", min_effect=value)
        for value in np.arange(clear.effect_lower, 0, -0.001)
    )
    near = next(test for test in tests if test.verdict == "dependent")
    above = study.summarize_test("x", "y", "z", min_effect=0.5)

    assert (clear.verdict, clear.flags) == ("dependent", ())
    assert (near.verdict, near.flags) == ("dependent", ("borderline",))
    assert (above.verdict, above.flags, above.effect) == ("independent", (), clear.effect)


def test_every_released_cohort_is_used_and_small_ones_change_no_verdict():
    rng = np.random.default_rng(15)
    study = Study(
        [sample_fork(rng, count) for count in (400_000, 300, 300, 20_000)], site_indices=[0, 0, 0, 0]
    )

    keys = study.requested_keys[0]

    assert {key.cohort_id for key in keys} == {"0", "1", "2", "3"}
    assert [study.summarize_test("x", "y", *given).verdict for given in ("", "z")] == [
        "dependent",
        "independent",
    ]
    assert [site.site for site in study.engine.describe_test(TestKey("x", "y")).sites] == ["site_000"]


@pytest.mark.parametrize("min_effect", [0.0, 0.002, 0.03, 0.045, 0.06, 0.2])
def test_log_p_and_interval_agree_with_the_verdict(min_effect):
    study = Study([sample_fork(np.random.default_rng(16), 50_000, effect=0.06)])
    pair_count = 3

    summary = study.summarize_test("x", "y", "z", min_effect=min_effect)

    # Between the two limits, a test is inconclusive.
    assert (summary.effect_lower > min_effect) == (summary.verdict != "independent")
    assert summary.log_p < np.log(0.01 / pair_count) or summary.verdict != "dependent"
    assert summary.log_p > stats.norm.logsf(6) or summary.verdict == "dependent"


@pytest.mark.parametrize("effect", [0.03, 0.1, 0.5])
def test_log_p_is_the_normal_tail_of_an_unconditional_test(effect):
    study = Study([sample_fork(np.random.default_rng(17), 50_000, slope=0.0, effect=effect)])
    expected = stats.norm.logsf(float(study.compute_record("x", "y")["z_score"])) + np.log(4)

    assert study.summarize_test("x", "y", min_effect=0.0).log_p == pytest.approx(expected, rel=1e-5)


def test_large_effect_is_not_excused_as_independence():
    """x and y are close copies of a score whose tail they clip, so the misfit is large."""
    rng = np.random.default_rng(18)
    z = 15.0 - (rng.random(100_000) < 0.1) * rng.integers(1, 13, 100_000)
    columns = {"x": z + rng.normal(size=len(z)), "y": z + rng.normal(size=len(z)), "z": z}

    for noise_seed in range(8):
        study = Study([columns], noise_seed=noise_seed)

        assert study.summarize_test("y", "z", "x").verdict != "independent"
        assert study.engine.marginal_answers[0]["quantiles"][2, 2] < 10


@pytest.mark.parametrize(("standard_error", "misfit"), [(0.5, 0.0), (0.001, 1.0), (0.05, 0.2)])
@pytest.mark.parametrize("pair_effect", [0.0, 0.9])
def test_wide_interval_is_never_independent(standard_error, misfit, pair_effect):
    def get_records(batch):
        records, is_conditional = np.zeros(len(batch), RECORD_DTYPE), (batch.z >= 0).any(axis=1)
        records["effect"] = np.where(is_conditional, 0, pair_effect)
        records["standard_error"], records["misfit"] = standard_error, misfit * is_conditional
        records["z_score"], records["site_count"] = records["effect"] / standard_error, 1
        return records

    outcomes = VerdictRule(3, get_records, Thresholds()).run_tests(create_batch([0], [1], pad_sets([[2]])))

    assert (outcomes.effect_lower[0], outcomes.verdict[0]) == (0, Verdict.INCONCLUSIVE)


@pytest.mark.parametrize("gated_pair", ["ab", "ac", "bc", "cd"])
def test_gated_pair_makes_every_test_with_both_variables_untestable(gated_pair):
    """The variables have no masks, so only the flag shows that the pair has too few records."""
    study = Study([dict(zip("abcd", np.random.default_rng(19).normal(size=(4, 20_000)), strict=True))])
    answer, (first, second) = study.answers[0][MomentQuery()], map("abcd".index, gated_pair)
    answer["gated_pairs"][second * (second + 1) // 2 + first] = 1
    study.engine = TestEngine(study.roster, study, thread_count=1)

    for key in ("ab", "abc", "abd", "abcd"):
        expected = "untestable" if set(gated_pair) <= set(key) else "independent"
        assert study.summarize_test(*key).verdict == expected
