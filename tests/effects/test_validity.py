"""Clinical data on which a covariance alone gives a wrong effect. Each case knows its true coefficient."""

import math
import re
from statistics import NormalDist

import numpy as np
import pytest
import statsmodels.api as sm

from fedcausal.protocol.dictionary import Subgroup
from fedcausal.protocol.errors import InputError
from tests.support.effect_studies import (
    NOISE_XFAIL,
    ROW_COUNT,
    check_effect,
    create_study,
    draw_binary,
    with_and_without_limits,
)
from tests.support.seeds import list_failures


@pytest.mark.parametrize("log_odds_ratio", [0.0, 0.2, -0.4])
def test_treatment_of_one_sex_whose_confounders_pull_in_opposite_directions(log_odds_ratio):
    def draw_columns(rng):
        age, male = rng.normal(size=ROW_COUNT), draw_binary(rng, 0)
        drug = draw_binary(rng, -1.5 + 0.7 * age) & male
        fracture = draw_binary(rng, -1.8 - 1.4 * male + 0.9 * age + log_odds_ratio * drug)
        return {"age": 70 + 9 * age, "male": male, "drug": drug, "fracture": fracture}

    effect = create_study(draw_columns).estimate_effects("drug", "fracture", ["age", "male"])[-1]
    check_effect(effect, log_odds_ratio, max_error=0.05, max_margin=0.35)


def test_confounding_by_indication():
    def draw_columns(rng):
        severity, age = rng.normal(size=(2, ROW_COUNT))
        drug = draw_binary(rng, -2.5 + 1.3 * severity + 0.5 * age)
        death = draw_binary(rng, -4 + 1.3 * severity + 0.8 * age - 0.5 * drug)
        return {"severity": severity, "age": age, "drug": drug, "death": death}

    effect = create_study(draw_columns).estimate_effects("drug", "death", ["age", "severity"])[-1]
    check_effect(effect, -0.5, max_error=0.07, max_margin=0.45)


def test_outcome_that_a_covariate_rules_out():
    def draw_columns(rng):
        male, diagnosis = draw_binary(rng, 0), draw_binary(rng, -2.5)
        return {"male": male, "diagnosis": diagnosis, "drug": draw_binary(rng, -2 + 3 * diagnosis) & male}

    effect = create_study(draw_columns).estimate_effects("diagnosis", "drug", ["male"])[-1]
    check_effect(effect, 3.0, max_error=0.1, max_margin=0.5)


def test_categorical_exposure_and_outcome_under_strong_confounding():
    def draw_columns(rng):
        age = rng.normal(size=ROW_COUNT)
        ward = (np.c_[0 * age, age - 1, 1.5 * age - 2.5] + rng.gumbel(size=(ROW_COUNT, 3))).argmax(axis=1)
        logits = np.c_[0 * age, 0.5 * age - 1, 1.4 * age - 3 - 0.5 * (ward == 2)]
        return {"age": age, "ward": ward, "exit": (logits + rng.gumbel(size=(ROW_COUNT, 3))).argmax(axis=1)}

    effect = create_study(draw_columns).estimate_effects("ward", "exit", ["age"])[-1]
    assert effect.title == "Odds ratio of exit = 2 (versus 0) for ward = 2 (versus 0)"
    check_effect(effect, -0.5, max_error=0.07, max_margin=0.45)


@pytest.mark.parametrize(
    ("is_declared", "max_dose_error"),
    [(False, math.inf), (True, 0.8), pytest.param(False, 0.8, marks=NOISE_XFAIL)],
)
def test_outcome_that_is_recorded_for_part_of_the_range_of_age(is_declared, max_dose_error):
    """The noise decides each width, so the limits apply to the medians over the seeds."""

    def draw_columns(rng):
        student = draw_binary(rng, -1)
        age = np.where(student, rng.uniform(5, 30, ROW_COUNT), rng.uniform(18, 95, ROW_COUNT))
        dose = 0.05 * age + rng.normal(size=ROW_COUNT)
        height = 80 + 6 * age + 2 * dose + rng.normal(0, 20, ROW_COUNT)
        fever = draw_binary(rng, 1.5 - 0.15 * age)
        outcomes = {"height": np.ma.array(height, mask=~student), "fever": np.ma.array(fever, mask=~student)}
        return {"age": age, "student": student, "dose": dose, **outcomes}

    subgroups = [Subgroup(name, "student", ("1",)) for name in ("height", "fever") if is_declared]
    # The question, its true effect, and the limits on the error and on the margin.
    cases = [
        (("age", "height", ["dose"]), 60, 6, 40),
        (("age", "fever"), -1.5, 0.25, 1),
        (("dose", "height", ["age"]), 2, max_dose_error, 5),
    ]
    studies = [create_study(draw_columns, subgroups, seed=seed) for seed in range(1, 8)]
    for question, expected, max_error, max_margin in cases:
        effects = [study.estimate_effects(*question)[-1] for study in studies]
        intervals = np.array(
            [(item.combined.estimate, item.combined.lower, item.combined.upper) for item in effects]
        )
        estimates, lowers, uppers = (np.log(intervals) if effects[0].is_ratio else intervals).T
        assert ((lowers < expected) & (expected < uppers)).sum() >= 6, intervals
        assert np.median(np.abs(estimates - expected)) < max_error, intervals
        assert np.median(uppers - lowers) / 2 < max_margin, intervals


def draw_drinkers(rng):
    drinker = draw_binary(rng, -1.2)
    drinks = drinker * rng.gamma(4, 3, ROW_COUNT)
    pressure = 120 + 0.9 * drinks + rng.normal(0, 10, ROW_COUNT)
    enzyme = 20 + 0.1 * pressure + drinks + rng.normal(0, 8, ROW_COUNT)
    return {
        "drinker": drinker,
        "drinks": np.ma.array(drinks, mask=~drinker),
        "pressure": pressure,
        "enzyme": enzyme,
    }


@pytest.mark.parametrize("given", [["drinks"], ["drinker", "drinks"]])
def test_covariate_that_exists_only_in_a_subgroup(given):
    estimator = create_study(draw_drinkers, [Subgroup("drinks", "drinker", ("1",))])
    check_effect(estimator.estimate_effects("pressure", "enzyme", given)[-1], 1.0, 0.1, max_margin=0.9)


@pytest.mark.parametrize("question", [("drinker", "enzyme", ["drinks"]), ("drinker", "drinks", [])])
def test_selector_has_no_effect_at_a_fixed_value_of_its_subgroup_variable(question):
    estimator = create_study(draw_drinkers, [Subgroup("drinks", "drinker", ("1",))])
    with pytest.raises(InputError, match="drinks exists only where drinker is 1"):
        estimator.estimate_effects(*question)


@pytest.mark.parametrize(("log_ratio", "is_estimated"), [(0.4, True), (3.0, False)])
def test_difference_that_comes_from_clipped_values_is_left_out(log_ratio, is_estimated):
    def draw_columns(rng):
        pancreatitis = draw_binary(rng, -4.5)
        lipase = np.exp(3 + 0.4 * rng.normal(size=ROW_COUNT) + log_ratio * pancreatitis)
        return {"pancreatitis": pancreatitis, "lipase": lipase}

    effects = create_study(draw_columns).estimate_effects("pancreatitis", "lipase")
    if is_estimated:
        check_effect(effects[-1], math.exp(3.08) * math.expm1(log_ratio), max_error=0.5, max_margin=2)
    else:
        assert [effect.measure for effect in effects] == ["correlation"]
        assert "extreme values of lipase" in effects[0].sentence


@with_and_without_limits
def test_exposure_with_more_levels_than_are_reported(has_limits):
    def draw_columns(rng):
        weights = np.r_[np.full(25, 3.0), np.full(12, 2.0)]
        weights[:2] = 8, 5
        ward, male = rng.choice(37, ROW_COUNT, p=weights / weights.sum()), draw_binary(rng, 0)
        death = draw_binary(rng, -2 + 0.8 * (ward > 0) - 2.5 * (ward >= 25) + 0.5 * male)
        return {"ward": ward, "male": male, "death": death}

    effects = create_study(draw_columns).estimate_effects("ward", "death", ["male"])
    assert len(effects) == 24
    check_effect(effects[0], 0.8, max_error=0.1, max_margin=0.3, has_limits=has_limits)


def test_covariate_in_a_nested_subgroup():
    def draw_columns(rng):
        smoker = draw_binary(rng, 0)
        quitter = draw_binary(rng, -0.5) & smoker
        years = quitter * rng.normal(size=ROW_COUNT)
        weight = years + rng.normal(size=ROW_COUNT)
        return {
            "smoker": smoker,
            "quitter": np.ma.array(quitter, mask=~smoker),
            "years": np.ma.array(years, mask=~quitter),
            "weight": weight,
            "glucose": 0.3 * weight + years + rng.normal(size=ROW_COUNT),
        }

    subgroups = [Subgroup("quitter", "smoker", ("1",)), Subgroup("years", "quitter", ("1",))]
    effect = create_study(draw_columns, subgroups).estimate_effects("weight", "glucose", ["years"])[-1]
    check_effect(effect, 0.3, max_error=0.02, max_margin=0.1)


def test_selector_that_the_outcome_fixes_is_no_covariate():
    def draw_columns(rng):
        age, *errors = rng.normal(size=(4, ROW_COUNT))
        operated, dose = draw_binary(rng, -1.5 - age), 0.6 * age + errors[0]
        duration = 0.3 * age + errors[1]
        inside = {"duration": duration, "pain": 0.3 * dose + 0.4 * duration + 0.2 * age + errors[2]}
        columns = {name: np.ma.array(values, mask=~operated) for name, values in inside.items()}
        return {"age": age, "operated": operated, "dose": dose, **columns}

    estimator = create_study(draw_columns, [Subgroup(n, "operated", ("1",)) for n in ("duration", "pain")])
    expected = estimator.estimate_effects("dose", "pain", ["age", "duration"])[-1]
    check_effect(expected, 0.3, max_error=0.03, max_margin=0.15)
    assert (
        estimator.estimate_effects("dose", "pain", ["age", "duration", "operated"])[-1].sites
        == expected.sites
    )


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_rare_cell_that_noise_empties_gives_no_extreme_odds_ratio(seed):
    def draw_columns(rng):
        age, *errors = rng.normal(size=(30, 30_000))
        group = rng.choice(3, len(age), p=[0.9, 0.07, 0.03])
        cancer = rng.logistic(size=len(age)) < -2.3 + 0.5 * age - 4 * (group == 2)
        return {"age": age, "group": group, "cancer": cancer} | {f"lab_{i}": e for i, e in enumerate(errors)}

    effect = create_study(draw_columns, seed=seed).estimate_effects("group", "cancer", ["age"])[-1]
    assert "group = 2" in effect.title
    assert effect.combined.lower < math.exp(-4) < effect.combined.upper
    assert all(-8 < math.log(row.estimate) < 0 for row in (effect.combined, *effect.sites))


@pytest.mark.parametrize("missing_share", [0, 0.7])
def test_selector_stays_a_covariate_if_the_export_has_values_outside_the_subgroup(missing_share):
    def draw_columns(rng):
        drinker = draw_binary(rng, -0.5)
        drinks = np.ma.array(
            drinker * rng.uniform(1, 9, ROW_COUNT), mask=rng.random(ROW_COUNT) < missing_share
        )
        return {"drinker": drinker, "drinks": drinks, "enzyme": drinker + rng.normal(size=ROW_COUNT)}

    estimator = create_study(draw_columns, [Subgroup("drinks", "drinker", ("1",))])
    check_effect(estimator.estimate_effects("drinks", "enzyme", ["drinker"])[-1], 0, 0.01, max_margin=0.05)


def test_odds_ratio_does_not_depend_on_the_exposures_unit():
    def draw_columns(rng):
        age, error = rng.normal(size=(2, ROW_COUNT))
        score = age + 0.5 * error
        return {"age": age, "ratio": 1 + 0.002 * score, "death": draw_binary(rng, -3 + 0.4 * score + 2 * age)}

    effect = create_study(draw_columns).estimate_effects("ratio", "death", ["age"])[-1]
    assert effect.title == "Odds ratio of death per 0.001 units of ratio"
    check_effect(effect, 0.2, max_error=0.04, max_margin=0.25)


def test_differences_between_200_levels_are_covered():
    def draw_columns(rng):
        shares = 1 / np.arange(1, 201)
        ward, age = rng.choice(200, ROW_COUNT, p=shares / shares.sum()), rng.normal(size=ROW_COUNT)
        return {"ward": ward, "age": age, "stay": 0.5 * (ward > 0) + age + rng.normal(size=ROW_COUNT)}

    effects = create_study(draw_columns).estimate_effects("ward", "stay", ["age"])
    assert np.mean([effect.combined.lower < 0.5 < effect.combined.upper for effect in effects]) > 0.85


def draw_wards(rng, level_count, row_count):
    """Level i has a share proportional to 1 / (i + 1). Every level occurs."""
    shares = 1 / np.arange(1, level_count + 1)
    return np.append(
        np.arange(level_count), rng.choice(level_count, row_count - level_count, p=shares / shares.sum())
    )


def measure_coverage(effects, expected):
    return np.mean(
        [e.combined.lower < value < e.combined.upper for e, value in zip(effects, expected, strict=True)]
    )


def parse_ward_contrast(effect):
    level, reference = re.findall(r"\d+", effect.title.partition("ward")[2])[:2]
    return int(level), int(reference)


def test_reference_level_excludes_suppressed_levels():
    def draw_columns(rng):
        ward = draw_wards(rng, 200, 20_000)
        return {"ward": ward, "stay": 1.5 * (ward > 0) + rng.normal(size=len(ward))}

    effects = create_study(draw_columns).estimate_effects("ward", "stay")
    expected = [1.5 * ((a > 0) - (b > 0)) for a, b in map(parse_ward_contrast, effects)]
    assert len(effects) > 5 and measure_coverage(effects, expected) > 0.85


def test_interval_covers_the_confounding_by_suppressed_levels():
    ward_effects = np.random.default_rng(0).normal(0, 0.5, 200)

    def draw_columns(rng):
        ward = draw_wards(rng, 200, 20_000)
        age = rng.normal(ward_effects[ward])
        return {"ward": ward, "age": age, "stay": rng.normal(age + 2 * ward_effects[ward])}

    effect = create_study(draw_columns).estimate_effects("age", "stay", ["ward"])[-1]
    check_effect(effect, 1.0, max_error=0.3, max_margin=0.5)


def test_odds_ratios_of_30_confounded_levels_are_covered():
    ward_effects, age_shifts = np.random.default_rng(5001).normal(0, 0.5, (2, 30))

    def draw_columns(rng):
        ward = draw_wards(rng, 30, ROW_COUNT)
        age = rng.normal(age_shifts[ward])
        return {"ward": ward, "age": age, "death": draw_binary(rng, ward_effects[ward] + 0.5 * age - 1)}

    effects = create_study(draw_columns).estimate_effects("ward", "death", ["age"])
    expected = [math.exp(ward_effects[a] - ward_effects[b]) for a, b in map(parse_ward_contrast, effects)]
    assert measure_coverage(effects, expected) > 0.85


def draw_lactate_study(rng, is_recorded_often):
    """`is_recorded_often(columns)` selects the records of which 95% have lactate. Half of the others do."""
    lactate = rng.normal(size=ROW_COUNT)
    drug = draw_binary(rng, 1.5 * lactate - 1)
    columns = {"lactate": lactate, "drug": drug, "death": draw_binary(rng, 1.2 * lactate + 0.1 * drug - 2)}
    is_missing = rng.random(ROW_COUNT) < np.where(is_recorded_often(columns), 0.05, 0.5)
    return columns | {"lactate": np.ma.array(lactate, mask=is_missing)}


@pytest.mark.parametrize("selector", ["drug", "death"])
def test_confounder_that_is_recorded_by_the_exposure_or_outcome(selector):
    estimator = create_study(lambda rng: draw_lactate_study(rng, lambda columns: columns[selector]))
    effect = estimator.estimate_effects("drug", "death", ["lactate"])[-1]
    check_effect(effect, 0.1, max_error=0.06, max_margin=0.35)


def test_two_confounders_that_are_recorded_selectively_give_the_complete_case_effect():
    def draw_columns(rng):
        columns = draw_lactate_study(rng, lambda columns: columns["drug"])
        is_missing = rng.random(ROW_COUNT) < np.where(columns["death"], 0.02, 0.7)
        return columns | {"troponin": np.ma.array(rng.normal(size=ROW_COUNT), mask=is_missing)}

    effect = create_study(draw_columns).estimate_effects("drug", "death", ["lactate", "troponin"])[-1]
    # Selection by the exposure and by the outcome, each alone, leaves the odds ratio as it is.
    check_effect(effect, 0.1, max_error=0.06, max_margin=0.1)


def test_confounder_whose_extreme_values_are_missing():
    estimator = create_study(lambda rng: draw_lactate_study(rng, lambda columns: abs(columns["lactate"]) < 1))
    effect = estimator.estimate_effects("drug", "death", ["lactate"])[-1]
    assert effect.combined.lower < math.exp(0.1) < effect.combined.upper


@pytest.mark.parametrize(
    "compute_missing_log_odds",
    [lambda z: 3 * np.abs(z) - 3, lambda z: 1.5 - 2 * np.abs(z), lambda z: 50 * (z - 0.8)],
    ids=["extreme_values", "central_values", "high_values"],
)
def test_confounder_that_is_missing_by_its_own_value(compute_missing_log_odds):
    def draw_columns(rng):
        lactate = rng.normal(size=ROW_COUNT)
        drug, dose = draw_binary(rng, 1.5 * lactate - 1), rng.normal(0.9 * lactate)
        return {
            "lactate": np.ma.array(lactate, mask=draw_binary(rng, compute_missing_log_odds(lactate))),
            "drug": drug,
            "dose": dose,
            "death": draw_binary(rng, 1.2 * lactate + 0.1 * drug - 2),
            "stay": rng.normal(0.7 * lactate + 0.1 * dose),
        }

    estimator = create_study(draw_columns)
    death, stay = (
        estimator.estimate_effects(*pair, ["lactate"])[-1].combined
        for pair in (("drug", "death"), ("dose", "stay"))
    )
    assert death.lower < math.exp(0.1) < death.upper and stay.lower < 0.1 < stay.upper


@pytest.mark.parametrize(("missing_shares", "max_margin"), [((0.5, 0.05), 0.2), ((0.3, 0.3), 0.04)])
def test_diagnosis_whose_absence_is_often_not_recorded(missing_shares, max_margin):
    def draw_columns(rng):
        diabetes = rng.random(ROW_COUNT) < 0.08
        dose, is_missing = (
            rng.normal(1.2 * diabetes),
            rng.random(ROW_COUNT) < np.take(missing_shares, diabetes),
        )
        stay = rng.normal(1.2 * diabetes + 0.1 * dose)
        return {"diabetes": np.ma.array(diabetes, mask=is_missing), "dose": dose, "stay": stay}

    effect = create_study(draw_columns).estimate_effects("dose", "stay", ["diabetes"])[-1]
    check_effect(effect, 0.1, max_error=0.06, max_margin=max_margin)


def test_two_covariates_that_are_recorded_by_age():
    def draw_columns(rng):
        age = rng.normal(size=ROW_COUNT)
        labs = dict(zip(("lactate", "urea"), 0.4 * age + rng.normal(size=(2, ROW_COUNT)), strict=True))
        severity = 0.6 * age + 0.3 * sum(labs.values())
        dose = rng.normal(severity)
        columns = {
            name: np.ma.array(values, mask=draw_binary(rng, -3 * age)) for name, values in labs.items()
        }
        return columns | {"age": age, "dose": dose, "stay": rng.normal(severity + 0.4 * dose)}

    estimator = create_study(draw_columns)
    effect = estimator.estimate_effects("dose", "stay", ["age", "lactate", "urea"])[-1]
    check_effect(effect, 0.4, max_error=0.04, max_margin=0.35)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_estimate_allows_for_the_suppressed_levels_of_a_confounder(seed):
    severities = np.random.default_rng(seed).normal(size=200)

    def draw_columns(rng):
        ward = draw_wards(rng, 200, ROW_COUNT)
        drug = draw_binary(rng, severities[ward])
        others = {f"lab_{index}": rng.normal(size=ROW_COUNT) for index in range(40)}
        return {"ward": ward, "drug": drug, "stay": rng.normal(severities[ward] - 0.1 * drug), **others}

    effect = create_study(draw_columns, seed=seed).estimate_effects("drug", "stay", ["ward"])[-1]
    check_effect(effect, -0.1, max_error=0.09, max_margin=0.5)


def test_difference_for_a_rare_exposure_that_holds_the_highest_values():
    def draw_columns(rng):
        leukaemia = rng.random(ROW_COUNT) < 0.005
        logarithms = rng.normal(0.6 * leukaemia, np.where(leukaemia, 0.8, 0.4))
        return {"leukaemia": leukaemia, "leukocytes": np.exp(logarithms)}

    effect = create_study(draw_columns).estimate_effects("leukaemia", "leukocytes")[-1]
    check_effect(effect, math.exp(0.92) - math.exp(0.08), max_error=0.5, max_margin=0.8)


@pytest.mark.parametrize("threshold", [50, 65, 80])
def test_confounding_by_a_threshold_of_age_is_covered(threshold):
    def draw_columns(rng):
        age = rng.normal(60, 15, ROW_COUNT)
        drug = draw_binary(rng, -1 + 2 * (age > threshold))
        mean = 0.1 * drug + (age > threshold)
        return {"age": age, "drug": drug, "stay": rng.normal(mean), "death": draw_binary(rng, mean - 2)}

    estimator = create_study(draw_columns, seed=7)
    for outcome in ("stay", "death"):
        effect = estimator.estimate_effects("drug", outcome, ["age"])[-1]
        check_effect(effect, 0.1, max_error=0.05, max_margin=0.3)


def estimate_troponin_effect(limit, seed):
    """Return the last effect of the drug, and the true difference."""

    def draw_columns(rng):
        drug = rng.random(150_000) < 0.5
        troponin = np.maximum(np.exp(rng.normal(0.5 * drug)), limit)
        others = {f"lab_{index}": rng.normal(size=len(drug)) for index in range(60)}
        return {"drug": drug, "troponin": troponin, **others}

    untreated, treated = (
        limit * NormalDist(mean).cdf(math.log(limit))
        + math.exp(mean + 0.5) * (1 - NormalDist(mean + 1).cdf(math.log(limit)))
        for mean in (0, 0.5)
    )
    effect = create_study(draw_columns, seed=seed).estimate_effects("drug", "troponin")[-1]
    assert len(effect.sites) == 4
    return effect, treated - untreated


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
@pytest.mark.parametrize("limit", [1.5, 3])
def test_outcome_whose_values_are_mostly_at_a_nonzero_detection_limit(limit, seed):
    effect, expected = estimate_troponin_effect(limit, seed)
    assert effect.measure == "slope" and effect.combined.lower > 0
    check_effect(effect, expected, max_error=0.15 * expected, max_margin=0.9 * expected)


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
@pytest.mark.parametrize("limit", [5, 8])
def test_outcome_whose_values_above_the_detection_limit_are_mostly_clipped(limit, seed):
    effect, expected = estimate_troponin_effect(limit, seed)
    if effect.measure == "slope":
        check_effect(effect, expected, max_error=0.05, max_margin=0.4)
    else:
        assert "extreme values of troponin" in effect.sentence and effect.combined.lower > 0


@pytest.mark.parametrize("limit", [5, 8])
def test_mostly_clipped_outcome_has_a_small_median_error_over_ten_seeds(limit):
    errors, margins = [], []
    for effect, expected in (estimate_troponin_effect(limit, seed) for seed in range(1, 11)):
        if effect.measure == "slope":
            errors.append(abs(effect.combined.estimate - expected))
            margins.append(effect.combined.upper - effect.combined.estimate)
        else:
            assert "extreme values of troponin" in effect.sentence and effect.combined.lower > 0
    assert np.greater(errors, margins).sum() <= 1
    assert not errors or (np.median(errors) < 0.05 and np.median(margins) < 0.4)


@pytest.mark.parametrize("zero_share", [0, 0.3])
def test_slope_of_a_log_normal_exposure_is_covered(zero_share):
    samples = []

    def draw_columns(rng):
        crp = rng.lognormal(1, 1.3, ROW_COUNT) * (rng.random(ROW_COUNT) >= zero_share)
        samples.append((crp, rng.normal(0.4 * np.log1p(crp))))
        return dict(zip(("crp", "stay"), samples[-1], strict=True))

    effect = create_study(draw_columns).estimate_effects("crp", "stay")[-1]
    expected = np.polyfit(*np.hstack(samples), 1)[0] * (10 if "per 10 units" in effect.title else 1)
    check_effect(effect, expected, max_error=0.4 * expected, max_margin=0.6 * expected)


def test_exposure_that_is_mostly_at_a_limit_is_refused_for_its_clipping():
    def draw_columns(rng):
        crp = np.maximum(rng.lognormal(math.log(3), 1.3, 200_000), 5)
        others = {f"lab_{index}": rng.normal(size=len(crp)) for index in range(32)}
        return {"crp": crp, "stay": rng.normal(0.3 * crp / crp.std()), **others}

    [effect] = create_study(draw_columns).estimate_effects("crp", "stay")
    assert len(effect.sites) == 4 and effect.combined.lower > 0 and "extreme values of crp" in effect.sentence


def test_exposure_that_the_covariates_fix_is_refused_with_that_cause():
    def draw_columns(rng):
        total, hdl = rng.normal(size=(2, ROW_COUNT))
        return {"total": total, "hdl": hdl, "non_hdl": total - hdl, "plaque": rng.normal(total)}

    with pytest.raises(InputError, match="the covariates leave too little of the variance of non_hdl"):
        create_study(draw_columns).estimate_effects("non_hdl", "plaque", ["hdl", "total"])


@pytest.mark.parametrize(("level_count", "max_margin"), [(4, 0.1), (5, 0.1), (7, 0.3)])
def test_ordinal_confounder_whose_polynomials_span_its_levels_is_subtracted_once(level_count, max_margin):
    def draw_columns(rng):
        stage = rng.integers(level_count, size=ROW_COUNT)
        is_advanced = stage >= level_count // 2
        drug = draw_binary(rng, 3.5 * is_advanced - 2)
        return {"stage": stage, "drug": drug, "fatigue": rng.normal(is_advanced + 0.2 * drug)}

    estimator = create_study(draw_columns, discrete_type="ordinal")
    effect = estimator.estimate_effects("drug", "fatigue", ["stage"])[-1]
    check_effect(effect, 0.2, max_error=0.02, max_margin=max_margin)


@pytest.mark.parametrize("omission", ["step", "extreme_values", "central_values"])
def test_treatment_that_cancels_the_effect_of_its_indication_is_covered(omission):
    def draw_columns(rng):
        severity = rng.normal(size=ROW_COUNT)
        indication = 2.0 * (severity > 0) if omission == "step" else severity
        dose = rng.normal(indication)
        missing_log_odds = {
            "extreme_values": 3 * abs(severity) - 3,
            "central_values": 1.5 - 2 * abs(severity),
        }
        is_missing = draw_binary(rng, missing_log_odds.get(omission, -np.inf))
        pain = rng.normal(0.5 * indication - 0.5 * dose)
        return {"severity": np.ma.array(severity, mask=is_missing), "dose": dose, "pain": pain}

    effect = create_study(draw_columns).estimate_effects("dose", "pain", ["severity"])[-1]
    check_effect(effect, -0.5, max_error=0.2, max_margin=0.5 if omission != "central_values" else 1.1)


@pytest.mark.parametrize("is_logarithmic", [False, True])
def test_odds_ratio_per_unit_of_a_log_normal_exposure_is_covered(is_logarithmic):
    samples = []

    def draw_columns(rng):
        crp = rng.lognormal(0, 1.3, ROW_COUNT)
        samples.append((crp, draw_binary(rng, (0.6 * np.log(crp) if is_logarithmic else 0.08 * crp) - 3)))
        return dict(zip(("crp", "death"), samples[-1], strict=True))

    effect = create_study(draw_columns).estimate_effects("crp", "death")[-1]
    crp, death = np.hstack(samples)
    expected = sm.Logit(death, sm.add_constant(crp)).fit(disp=False).params[1]
    assert "per unit" in effect.title
    check_effect(effect, expected, max_error=0.25 * expected, max_margin=1.1 * expected)
    assert effect.combined.lower > 1 or not is_logarithmic


def test_noise_of_many_covariates_does_not_inflate_a_slope():
    """The noise alone exceeds `max_error` in 1 or 2 of 10 draws."""

    names = [f"lab_{index:02}" for index in range(45)]

    def draw_columns(rng):
        labs = rng.normal(size=(len(names), 50_000))
        dose = rng.normal(0.5 * labs[0])
        return dict(zip(names, labs, strict=True)) | {
            "dose": dose,
            "pressure": rng.normal(labs[0] - 2 * dose),
        }

    def check_seed(seed):
        effect = create_study(draw_columns, seed=seed).estimate_effects("dose", "pressure", names[:30])[-1]
        check_effect(effect, -2, max_error=0.05, max_margin=0.25)

    failures = list_failures(check_seed, range(1, 5))
    assert len(failures) <= 1, failures


def test_confounding_by_a_season_is_removed():
    def draw_columns(rng):
        time = rng.uniform(34, 54, ROW_COUNT)
        season = 0.3 * np.cos(2 * np.pi * time)
        dose = rng.normal(season)
        return {"time": np.floor(365.2425 * time), "dose": dose, "stay": rng.normal(season + 0.1 * dose)}

    effect = create_study(draw_columns, dates=["time"]).estimate_effects("dose", "stay", ["time"])[-1]
    # Without the season's terms, the estimate is 0.143.
    assert effect.combined.estimate == pytest.approx(0.1, abs=0.006)
