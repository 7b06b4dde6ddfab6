"""Odds ratios whose smallest cell is empty, or no larger than its privacy noise."""

import math
from functools import cache
from itertools import product

import msgspec
import numpy as np
import pytest
from scipy.special import expit, logit
from statsmodels.stats.proportion import confint_proportions_2indep

from fedcausal.effects.covariance_curves import MAX_LOG_ODDS_RATIO, predict_table_covariances
from fedcausal.effects.meta_analysis import NORMAL_QUANTILE, Estimates, compute_wald_intervals
from fedcausal.effects.results import Effect, EffectRefusedError
from fedcausal.effects.score_intervals import EffectCurve, compute_score_intervals, invert_tests
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.web.plot_axis import Axis
from tests.support.effect_studies import NOISE_XFAIL, EffectStudy, with_and_without_limits

PAIR_INDICES = range(8)


def create_study(site_count, row_count, drug_prevalence, compute_risks, age_slope=0.0):
    """Each event depends on age, and on the drug of its own index by `compute_risks(drug)`."""
    tables = {}
    for site in range(site_count):
        rng = np.random.default_rng([1, site])
        columns = {"age": (age := rng.standard_normal(row_count, np.float32))}
        for index in PAIR_INDICES:
            drug = rng.random(row_count) < expit(logit(drug_prevalence) + age_slope * age)
            event = rng.random(row_count) < expit(logit(compute_risks(drug)) + age_slope * age)
            columns |= {f"drug{index}": drug.astype(np.uint8), f"event{index}": event.astype(np.uint8)}
        tables[str(site)] = MemoryTable(columns | {"elderly": (age > 1).astype(np.uint8)})
    flags = [Variable(name, "binary", ("0", "1")) for name in tables["0"].variable_names if name != "age"]
    return EffectStudy(build_dictionary([Variable("age", "continuous"), *flags]), tables, 1)


def measure_coverage(intervals, expected):
    return np.mean([interval.lower <= expected <= interval.upper for interval in intervals])


@cache
def estimate_rare_effects(*given):
    """Return the effects of all pairs, by their true log odds ratio."""
    estimator = create_study(24, 50_000, 0.03, lambda drug: expit(-4.6 - drug), 0.5 * len(given))
    effects = {0: [], -1: []}
    for drug, event in product(PAIR_INDICES, repeat=2):
        effects[-(drug == event)].append(
            estimator.estimate_effects(f"drug{drug}", f"event{event}", given)[-1]
        )
    return effects


_REFUSAL_XFAIL = pytest.mark.xfail(
    strict=True, raises=EffectRefusedError, reason="a year's allowance does not buy these fits"
)


@pytest.mark.parametrize("given", [[], pytest.param(["age"], marks=_REFUSAL_XFAIL)])
def test_cells_within_the_noise_do_not_bias_the_combined_odds_ratio(given):
    for expected, items in estimate_rare_effects(*given).items():
        assert measure_coverage([item.combined for item in items], math.exp(expected)) > 0.87
        assert measure_coverage([row for item in items for row in item.sites], math.exp(expected)) > 0.93
        assert np.mean([math.log(item.combined.estimate) for item in items]) == pytest.approx(
            expected, abs=0.2
        )


@pytest.mark.xfail(strict=True, raises=EffectRefusedError, reason="a level needs about 400 records at a site")
def test_outcome_with_250_records_at_each_site_has_an_unadjusted_effect():
    study = create_study(4, 50_000, 0.05, lambda drug: np.full(len(drug), 0.005))
    for index in PAIR_INDICES:
        assert study.estimate_effects(f"drug{index}", f"event{index}", [])[-1].combined


@NOISE_XFAIL
def test_cells_within_the_noise_give_narrow_intervals_over_many_sites():
    assert np.median([item.combined.lower / item.combined.upper for item in estimate_rare_effects()[0]]) > 0.4


@pytest.mark.parametrize(("risks", "expected"), [((0.05, 0), 0), ((0, 0.1), math.inf)])
@with_and_without_limits
def test_empty_cell_gives_an_interval_that_is_bounded_on_one_side(risks, expected, has_limits):
    estimator = create_study(4, 50_000, 0.3, lambda drug: np.take(risks, drug))
    effects = [estimator.estimate_effects(f"drug{index}", f"event{index}")[1] for index in PAIR_INDICES]
    assert measure_coverage([effect.combined for effect in effects], expected) > 0.87
    effect = next(effect for effect in effects if "unbounded" in effect.sentence)
    lower, upper = (50, 0.05) if has_limits else (1, 1)
    assert effect.combined.lower > lower if expected else effect.combined.upper < upper
    assert ("to infinity)" if expected else "interval 0 to") in effect.sentence
    assert msgspec.json.decode(msgspec.json.encode(effect), type=Effect) == effect
    axis = Axis([*effect.sites, effect.combined], is_ratio=True)
    assert 1e-5 < axis.low < effect.combined.estimate < axis.high < 1e5


def test_outcome_that_a_threshold_of_the_exposure_fixes_has_no_upper_bound():
    effect = create_study(6, 30_000, 0.3, lambda drug: 0.5).estimate_effects("age", "elderly")[-1]
    assert effect.combined.lower > 100 and effect.combined.upper == math.inf


def test_adjusted_odds_ratio_of_an_empty_cell_has_no_upper_bound():
    estimator = create_study(2, 200_000, 0.3, lambda drug: 0.5 * drug, age_slope=0.5)
    [effect] = estimator.estimate_effects("drug0", "event0", ["age"])
    # With two sites, the t quantile decides the combined lower bound.
    assert effect.combined.lower > 1 and all(row.lower > 10 for row in effect.sites)
    assert effect.combined.upper == math.inf and "unbounded" in effect.sentence


@pytest.mark.parametrize("counts", [[[900, 30], [67, 3]], [[5, 400], [60, 20]], [[2, 9], [1, 700]]])
@pytest.mark.filterwarnings("ignore::RuntimeWarning:statsmodels")
def test_interval_of_one_table_is_the_score_interval_of_statsmodels(counts):
    def run_tests(log_odds_ratios):
        residuals, derivatives, _ = predict_table_covariances(np.array([counts], float), log_odds_ratios)
        return residuals / derivatives, NORMAL_QUANTILE / np.sqrt(derivatives)

    unexposed, exposed = ((row[1], sum(row)) for row in counts)
    expected = confint_proportions_2indep(
        *exposed, *unexposed, method="score", compare="odds-ratio", correction=False
    )
    assert np.exp(invert_tests(run_tests, 1, MAX_LOG_ODDS_RATIO)[1:, 0]) == pytest.approx(expected, rel=0.01)


def test_score_intervals_of_straight_lines_are_the_wald_intervals():
    cohorts = Estimates(
        np.array([0.1, 0.5, 0, -0.2, 0.9]), np.array([1, 2, np.inf, 4, 3]) / 100, np.full(5, 0.1)
    )
    site_indices = np.array([0, 0, 1, 2, 3])
    curve = EffectCurve(lambda effects: Estimates(*np.broadcast_arrays(effects, *cohorts)[1:]), 25.0)
    expected = compute_wald_intervals(cohorts, site_indices)
    for part, expected_part in zip(compute_score_intervals(curve, site_indices), expected, strict=True):
        assert part == pytest.approx(expected_part, abs=0.01)


def test_noisy_variances_at_many_small_sites_do_not_shrink_a_slope():
    tables = {}
    for site in range(60):
        rng = np.random.default_rng([1, site])
        doses = rng.standard_normal((28, 3000), np.float32)
        responses = doses + rng.standard_normal(doses.shape, np.float32)
        tables[str(site)] = MemoryTable({f"lab{i}": values for i, values in enumerate([*doses, *responses])})
    dictionary = build_dictionary(Variable(name, "continuous") for name in tables["0"].variable_names)
    estimator = EffectStudy(dictionary, tables, 1)
    effects = [estimator.estimate_effects(f"lab{index}", f"lab{index + 28}") for index in range(28)]
    correlation, slope = np.mean([[item.combined.estimate for item in pair] for pair in effects], axis=0)
    assert slope == pytest.approx(1, abs=0.012) and correlation == pytest.approx(0.5**0.5, abs=0.009)
