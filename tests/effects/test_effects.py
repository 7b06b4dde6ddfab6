import math
from functools import cache

import numpy as np
import pytest
from scipy import stats
from statsmodels.stats.meta_analysis import combine_effects

from fedcausal.effects.meta_analysis import (
    Estimates,
    combine_sites,
    compute_t_quantile,
    pool_cohorts,
)
from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.errors import InputError
from testbed.effect_reference import fit_reference, read_columns
from tests.support.effect_studies import EffectStudy

DICTIONARY = build_dictionary(
    [
        *(Variable(name, "continuous") for name in ("age", "crp", "egfr", "panel")),
        *(Variable(name, "binary", ("0", "1")) for name in ("smoking", "stroke")),
        Variable("sex", "categorical", ("female", "male")),
        Variable("region", "categorical", ("east", "north", "west")),
        Variable("stage", "ordinal", ("1", "2", "3", "4")),
    ]
)


def sample_site(rng, row_count, omitted=(), egfr_slope=-0.8):
    def draw_binary(log_odds):
        return rng.logistic(size=row_count) < log_odds

    age, sex, region = (
        rng.normal(55, 15, row_count),
        draw_binary(0),
        rng.choice(3, row_count, p=[0.2, 0.5, 0.3]),
    )
    smoking = draw_binary(-1 + 0.6 * sex - 0.02 * (age - 55))
    columns = {
        "age": age,
        "sex": sex,
        "region": region,
        "smoking": smoking,
        "egfr": 90
        + egfr_slope * (age - 55)
        - 5 * smoking
        + 4 * sex
        + 3 * region
        + rng.normal(0, 20, row_count),
        "crp": np.exp(0.3 * smoking + rng.normal(0, 0.5, row_count)),
        "stage": np.digitize(0.03 * (age - 55) + rng.normal(size=row_count), [-1, 0, 1]),
        "stroke": draw_binary(-2.8 + 0.04 * (age - 55) + 0.7 * smoking - 0.4 * sex + 0.3 * region),
        "panel": np.where(draw_binary(-1.5 + 2 * smoking), 2 * smoking + rng.normal(size=row_count), np.nan),
    }
    columns["region"] = np.where(rng.random(row_count) < 0.05, MISSING_CODE, region)
    return MemoryTable(
        {
            name: values.astype(np.uint8 if DICTIONARY.get_variable(name).is_discrete else np.float32)
            for name, values in columns.items()
            if name not in omitted
        }
    )


@cache
def create_exact_study():
    table = sample_site(np.random.default_rng(1), 100_000)
    return EffectStudy(DICTIONARY, {"site": table}, None), read_columns(table)


@pytest.mark.parametrize(
    ("exposure", "outcome", "given", "title"),
    [
        ("age", "egfr", ["sex", "smoking"], "Difference in egfr per 10 units of age"),
        ("smoking", "egfr", ["age", "region"], "Difference in egfr for smoking"),
        ("sex", "egfr", ["smoking"], "Difference in egfr for sex = male (versus female)"),
        ("region", "egfr", ["age"], "Difference in egfr for region = east (versus north)"),
        ("smoking", "crp", [], "Difference in crp for smoking"),
        ("smoking", "panel", ["age"], "Difference in panel for smoking"),
        ("stage", "egfr", ["sex"], "Difference in egfr per level of stage"),
        ("age", "stroke", ["sex", "smoking"], "Odds ratio of stroke per 10 units of age"),
        ("smoking", "stroke", ["age", "sex"], "Odds ratio of stroke for smoking"),
        ("region", "stroke", ["age"], "Odds ratio of stroke for region = east (versus north)"),
        ("egfr", "region", ["age"], "Odds ratio of region = east (versus north) per 10 units of egfr"),
    ],
)
def test_exact_answers_give_the_fit_of_statsmodels(exposure, outcome, given, title):
    estimator, columns = create_exact_study()
    effects = estimator.estimate_effects(exposure, outcome, given)
    assert title in [effect.title for effect in effects]
    for effect in effects:
        convert = math.log if effect.measure == "odds_ratio" else float
        expected = fit_reference(effect, DICTIONARY, columns)
        assert convert(effect.combined.estimate) == pytest.approx(expected, rel=0.06)
        assert convert(effect.combined.lower) < expected < convert(effect.combined.upper)


def test_negative_correlation_prints_as_negative():
    correlation, slope = create_exact_study()[0].estimate_effects("age", "egfr")
    assert correlation.sentence.startswith("-0.4") and slope.sentence.startswith("-7.")


def test_commonest_contrast_comes_first_and_omissions_are_stated():
    [effect] = create_exact_study()[0].estimate_effects("region", "egfr", max_count=1)
    assert "west (versus north)" in effect.title and "Only 1 of the 2 contrasts" in effect.sentence


def test_private_intervals_cover_when_sites_differ():
    rng, site_hits, combined_hits, expected_hits = np.random.default_rng(2), [], [], []
    for seed in range(36):
        slopes = rng.normal(-0.8, 0.2, 5)
        tables = {str(i): sample_site(rng, 8000, egfr_slope=slope) for i, slope in enumerate(slopes)}
        [effect] = EffectStudy(DICTIONARY, tables, seed).estimate_effects("age", "egfr", ["sex", "smoking"])
        site_hits += [row.lower < 10 * slopes[int(row.site)] < row.upper for row in effect.sites]
        combined_hits.append(effect.combined.lower < -8 < effect.combined.upper)
        # The exact 95% interval of someone who knows each site's true slope.
        expected_hits.append(stats.ttest_1samp(slopes, -0.8).pvalue > 0.05)
        assert (
            effect.prediction.upper - effect.prediction.lower > effect.combined.upper - effect.combined.lower
        )
    assert len(site_hits) == 180 and sum(site_hits) >= 159 and sum(combined_hits) >= sum(expected_hits) - 3


def test_every_site_has_a_row_or_a_reason():
    rng = np.random.default_rng(3)
    sizes = {
        "full": (20_000, ()),
        "no_age": (20_000, ["age"]),
        "no_egfr": (20_000, ["egfr"]),
        "tiny": (300, ()),
    }
    estimator = EffectStudy(DICTIONARY, {name: sample_site(rng, *size) for name, size in sizes.items()}, 1)
    [effect] = estimator.estimate_effects("smoking", "egfr", ["age"])
    assert [row.site for row in effect.sites] == [
        "full"
    ] and "does not allow for differences" in effect.sentence
    assert [site.reason for site in effect.absent_sites] == ["lacks_covariate", "lacks_pair", "too_noisy"]
    with pytest.raises(InputError, match="repeats a variable"):
        estimator.estimate_effects("smoking", "egfr", ["egfr"])


def test_random_effects_match_statsmodels():
    values, variances = np.array([0.1, 0.5, 0.3, -0.2, 0.9]), np.array([0.01, 0.02, 0.005, 0.04, 0.03])
    expected = combine_effects(values, variances, method_re="pm", use_t=True)
    mean, margin, _ = combine_sites(Estimates(values, variances, np.zeros(5)))
    assert [mean - margin, mean + margin] == pytest.approx(expected.conf_int(use_t=True)[3], rel=1e-3)
    for count in (1, 2, 5, 39, 199):
        assert compute_t_quantile(count) == pytest.approx(stats.t.ppf(0.975, count), rel=1e-4)


def test_cohorts_of_a_site_are_one_row():
    cohorts = Estimates(np.array([1.0, 4.0, 9.0, 7.0]), np.array([1.0, 2.0, np.inf, 1.0]), np.zeros(4))
    sites, pooled = pool_cohorts(cohorts, np.array([0, 0, 1, 2]))
    assert (sites.tolist(), pooled.values.tolist(), pooled.variances.tolist()) == ([0, 2], [2, 7], [2 / 3, 1])
