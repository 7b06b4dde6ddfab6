"""Clinical data on which a covariance alone gives a wrong effect. Each case knows its true coefficient."""

import math
import re
from statistics import NormalDist

import numpy as np
import pytest
import statsmodels.api as sm
from msgspec.structs import astuple

from fedcausal.effects.estimator import EffectEstimator
from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.dictionary import Subgroup, Variable, build_dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import NoisePlan
from fedcausal.simulation.reference import PooledSites

ROW_COUNT = 250_000


def create_estimator(draw_columns, subgroups=(), seed=1, discrete_type="categorical", min_record_count=10):
    """A boolean column is binary, and an integer one has `discrete_type`. Masked values are missing."""
    tables = {}
    for site in range(4):
        columns = draw_columns(np.random.default_rng([seed, site]))
        tables[str(site)] = MemoryTable(
            {
                name: np.ma.filled(values.astype(np.float32), np.nan)
                if values.dtype == float
                else np.ma.filled(values.astype(np.uint8), MISSING_CODE)
                for name, values in columns.items()
            }
        )
    variables = [
        Variable(name, "continuous")
        if values.dtype == float
        else Variable(
            name,
            "binary" if values.dtype == bool else discrete_type,
            tuple(map(str, range(values.max() + 1))),
        )
        for name, values in columns.items()
    ]
    noise_plan = NoisePlan(min_record_count=min_record_count)
    sites = PooledSites(
        build_dictionary(variables, subgroups=subgroups), tables, seed, noise_plan, thread_count=1
    )
    return EffectEstimator(sites.build_roster()[0], sites)


def draw_binary(rng, log_odds):
    return rng.logistic(size=ROW_COUNT) < log_odds


def check_effect(effect, expected, max_error, max_margin):
    convert = math.log if effect.measure == "odds_ratio" else float
    estimate, lower, upper = map(convert, astuple(effect.combined))
    assert lower < expected < upper
    assert abs(estimate - expected) < max_error and (upper - lower) / 2 < max_margin


@pytest.mark.parametrize("log_odds_ratio", [0.0, 0.2, -0.4])
def test_treatment_of_one_sex_whose_confounders_pull_in_opposite_directions(log_odds_ratio):
    def draw_columns(rng):
        age, male = rng.normal(size=ROW_COUNT), draw_binary(rng, 0)
        drug = draw_binary(rng, -1.5 + 0.7 * age) & male
        fracture = draw_binary(rng, -1.8 - 1.4 * male + 0.9 * age + log_odds_ratio * drug)
        return {"age": 70 + 9 * age, "male": male, "drug": drug, "fracture": fracture}

    effect = create_estimator(draw_columns).estimate_effects("drug", "fracture", ["age", "male"])[-1]
    check_effect(effect, log_odds_ratio, max_error=0.05, max_margin=0.35)


def test_confounding_by_indication():
    def draw_columns(rng):
        severity, age = rng.normal(size=(2, ROW_COUNT))
        drug = draw_binary(rng, -2.5 + 1.3 * severity + 0.5 * age)
        death = draw_binary(rng, -4 + 1.3 * severity + 0.8 * age - 0.5 * drug)
        return {"severity": severity, "age": age, "drug": drug, "death": death}

    effect = create_estimator(draw_columns).estimate_effects("drug", "death", ["age", "severity"])[-1]
    check_effect(effect, -0.5, max_error=0.07, max_margin=0.45)


def test_outcome_that_a_covariate_rules_out():
    def draw_columns(rng):
        male, diagnosis = draw_binary(rng, 0), draw_binary(rng, -2.5)
        return {"male": male, "diagnosis": diagnosis, "drug": draw_binary(rng, -2 + 3 * diagnosis) & male}

    effect = create_estimator(draw_columns).estimate_effects("diagnosis", "drug", ["male"])[-1]
    check_effect(effect, 3.0, max_error=0.1, max_margin=0.5)


def test_categorical_exposure_and_outcome_under_strong_confounding():
    def draw_columns(rng):
        age = rng.normal(size=ROW_COUNT)
        ward = (np.c_[0 * age, age - 1, 1.5 * age - 2.5] + rng.gumbel(size=(ROW_COUNT, 3))).argmax(axis=1)
        logits = np.c_[0 * age, 0.5 * age - 1, 1.4 * age - 3 - 0.5 * (ward == 2)]
        return {"age": age, "ward": ward, "exit": (logits + rng.gumbel(size=(ROW_COUNT, 3))).argmax(axis=1)}

    effect = create_estimator(draw_columns).estimate_effects("ward", "exit", ["age"])[-1]
    assert effect.title == "Odds ratio of exit = 2 (versus 0) for ward = 2 (versus 0)"
    check_effect(effect, -0.5, max_error=0.07, max_margin=0.45)


@pytest.mark.parametrize("is_declared", [False, True])
def test_outcome_that_is_recorded_for_part_of_the_range_of_age(is_declared):
    def draw_columns(rng):
        student = draw_binary(rng, -1)
        age = np.where(student, rng.uniform(5, 30, ROW_COUNT), rng.uniform(18, 95, ROW_COUNT))
        dose = 0.05 * age + rng.normal(size=ROW_COUNT)
        height = 80 + 6 * age + 2 * dose + rng.normal(0, 20, ROW_COUNT)
        fever = draw_binary(rng, 1.5 - 0.15 * age)
        outcomes = {"height": np.ma.array(height, mask=~student), "fever": np.ma.array(fever, mask=~student)}
        return {"age": age, "student": student, "dose": dose, **outcomes}

    subgroups = [Subgroup(name, "student", ("1",)) for name in ("height", "fever") if is_declared]
    estimator = create_estimator(draw_columns, subgroups)
    check_effect(estimator.estimate_effects("age", "height", ["dose"])[-1], 60, max_error=6, max_margin=40)
    check_effect(estimator.estimate_effects("age", "fever")[-1], -1.5, max_error=0.25, max_margin=1)
    check_effect(estimator.estimate_effects("dose", "height", ["age"])[-1], 2, max_error=0.8, max_margin=5)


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
    estimator = create_estimator(draw_drinkers, [Subgroup("drinks", "drinker", ("1",))])
    check_effect(estimator.estimate_effects("pressure", "enzyme", given)[-1], 1.0, 0.1, max_margin=0.9)


@pytest.mark.parametrize("question", [("drinker", "enzyme", ["drinks"]), ("drinker", "drinks", [])])
def test_selector_has_no_effect_at_a_fixed_value_of_its_subgroup_variable(question):
    estimator = create_estimator(draw_drinkers, [Subgroup("drinks", "drinker", ("1",))])
    with pytest.raises(InputError, match="drinks exists only where drinker is 1"):
        estimator.estimate_effects(*question)


@pytest.mark.parametrize(("log_ratio", "is_estimated"), [(0.4, True), (3.0, False)])
def test_difference_that_comes_from_clipped_values_is_left_out(log_ratio, is_estimated):
    def draw_columns(rng):
        pancreatitis = draw_binary(rng, -4.5)
        lipase = np.exp(3 + 0.4 * rng.normal(size=ROW_COUNT) + log_ratio * pancreatitis)
        return {"pancreatitis": pancreatitis, "lipase": lipase}

    effects = create_estimator(draw_columns).estimate_effects("pancreatitis", "lipase")
    if is_estimated:
        check_effect(effects[-1], math.exp(3.08) * math.expm1(log_ratio), max_error=0.5, max_margin=2)
    else:
        assert [effect.measure for effect in effects] == ["correlation"]
        assert "extreme values of lipase" in effects[0].sentence


def test_exposure_with_more_levels_than_are_reported():
    def draw_columns(rng):
        weights = np.r_[np.full(25, 3.0), np.full(12, 2.0)]
        weights[:2] = 8, 5
        ward, male = rng.choice(37, ROW_COUNT, p=weights / weights.sum()), draw_binary(rng, 0)
        death = draw_binary(rng, -2 + 0.8 * (ward > 0) - 2.5 * (ward >= 25) + 0.5 * male)
        return {"ward": ward, "male": male, "death": death}

    effects = create_estimator(draw_columns).estimate_effects("ward", "death", ["male"])
    assert len(effects) == 24
    check_effect(effects[0], 0.8, max_error=0.1, max_margin=0.3)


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
    effect = create_estimator(draw_columns, subgroups).estimate_effects("weight", "glucose", ["years"])[-1]
    check_effect(effect, 0.3, max_error=0.02, max_margin=0.1)


def test_selector_that_the_outcome_fixes_is_no_covariate():
    def draw_columns(rng):
        age, *errors = rng.normal(size=(4, ROW_COUNT))
        operated, dose = draw_binary(rng, -1.5 - age), 0.6 * age + errors[0]
        duration = 0.3 * age + errors[1]
        inside = {"duration": duration, "pain": 0.3 * dose + 0.4 * duration + 0.2 * age + errors[2]}
        columns = {name: np.ma.array(values, mask=~operated) for name, values in inside.items()}
        return {"age": age, "operated": operated, "dose": dose, **columns}

    estimator = create_estimator(
        draw_columns, [Subgroup(n, "operated", ("1",)) for n in ("duration", "pain")]
    )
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

    effect = create_estimator(draw_columns, seed=seed).estimate_effects("group", "cancer", ["age"])[-1]
    assert "group = 2" in effect.title
    assert all(-8 < math.log(row.estimate) < 0 for row in (effect.combined, *effect.sites))


@pytest.mark.parametrize("missing_share", [0, 0.7])
def test_selector_stays_a_covariate_if_the_export_has_values_outside_the_subgroup(missing_share):
    def draw_columns(rng):
        drinker = draw_binary(rng, -0.5)
        drinks = np.ma.array(
            drinker * rng.uniform(1, 9, ROW_COUNT), mask=rng.random(ROW_COUNT) < missing_share
        )
        return {"drinker": drinker, "drinks": drinks, "enzyme": drinker + rng.normal(size=ROW_COUNT)}

    estimator = create_estimator(draw_columns, [Subgroup("drinks", "drinker", ("1",))])
    check_effect(estimator.estimate_effects("drinks", "enzyme", ["drinker"])[-1], 0, 0.01, max_margin=0.05)


def test_odds_ratio_does_not_depend_on_the_exposures_unit():
    def draw_columns(rng):
        age, error = rng.normal(size=(2, ROW_COUNT))
        score = age + 0.5 * error
        return {"age": age, "ratio": 1 + 0.002 * score, "death": draw_binary(rng, -3 + 0.4 * score + 2 * age)}

    effect = create_estimator(draw_columns).estimate_effects("ratio", "death", ["age"])[-1]
    assert effect.title == "Odds ratio of death per 0.001 units of ratio"
    check_effect(effect, 0.2, max_error=0.04, max_margin=0.25)


def test_differences_between_200_levels_are_covered():
    def draw_columns(rng):
        shares = 1 / np.arange(1, 201)
        ward, age = rng.choice(200, ROW_COUNT, p=shares / shares.sum()), rng.normal(size=ROW_COUNT)
        return {"ward": ward, "age": age, "stay": 0.5 * (ward > 0) + age + rng.normal(size=ROW_COUNT)}

    effects = create_estimator(draw_columns).estimate_effects("ward", "stay", ["age"])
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

    effects = create_estimator(draw_columns).estimate_effects("ward", "stay")
    expected = [1.5 * ((a > 0) - (b > 0)) for a, b in map(parse_ward_contrast, effects)]
    assert len(effects) > 5 and measure_coverage(effects, expected) > 0.85


def test_interval_covers_the_confounding_by_suppressed_levels():
    ward_effects = np.random.default_rng(0).normal(0, 0.5, 200)

    def draw_columns(rng):
        ward = draw_wards(rng, 200, 20_000)
        age = rng.normal(ward_effects[ward])
        return {"ward": ward, "age": age, "stay": rng.normal(age + 2 * ward_effects[ward])}

    effect = create_estimator(draw_columns).estimate_effects("age", "stay", ["ward"])[-1]
    check_effect(effect, 1.0, max_error=0.3, max_margin=0.5)


def test_odds_ratios_of_30_confounded_levels_are_covered():
    ward_effects, age_shifts = np.random.default_rng(5001).normal(0, 0.5, (2, 30))

    def draw_columns(rng):
        ward = draw_wards(rng, 30, ROW_COUNT)
        age = rng.normal(age_shifts[ward])
        return {"ward": ward, "age": age, "death": draw_binary(rng, ward_effects[ward] + 0.5 * age - 1)}

    effects = create_estimator(draw_columns).estimate_effects("ward", "death", ["age"])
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
    estimator = create_estimator(lambda rng: draw_lactate_study(rng, lambda columns: columns[selector]))
    effect = estimator.estimate_effects("drug", "death", ["lactate"])[-1]
    check_effect(effect, 0.1, max_error=0.06, max_margin=0.35)


def test_two_confounders_that_are_recorded_selectively_are_refused():
    def draw_columns(rng):
        columns = draw_lactate_study(rng, lambda columns: columns["drug"])
        is_missing = rng.random(ROW_COUNT) < np.where(columns["death"], 0.02, 0.7)
        return columns | {"troponin": np.ma.array(rng.normal(size=ROW_COUNT), mask=is_missing)}

    with pytest.raises(InputError, match="the records that have lactate differ from the others"):
        create_estimator(draw_columns).estimate_effects("drug", "death", ["lactate", "troponin"])


def test_confounder_whose_extreme_values_are_missing():
    estimator = create_estimator(
        lambda rng: draw_lactate_study(rng, lambda columns: abs(columns["lactate"]) < 1)
    )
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

    estimator = create_estimator(draw_columns)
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

    effect = create_estimator(draw_columns).estimate_effects("dose", "stay", ["diabetes"])[-1]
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

    estimator = create_estimator(draw_columns)
    effect = estimator.estimate_effects("dose", "stay", ["age", "lactate", "urea"])[-1]
    check_effect(effect, 0.4, max_error=0.04, max_margin=0.35)
    with pytest.raises(InputError, match=r"if a variable such as age decides what is recorded, add it"):
        estimator.estimate_effects("dose", "stay", ["lactate", "urea"])


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_estimate_allows_for_the_suppressed_levels_of_a_confounder(seed):
    severities = np.random.default_rng(seed).normal(size=200)

    def draw_columns(rng):
        ward = draw_wards(rng, 200, ROW_COUNT)
        drug = draw_binary(rng, severities[ward])
        others = {f"lab_{index}": rng.normal(size=ROW_COUNT) for index in range(40)}
        return {"ward": ward, "drug": drug, "stay": rng.normal(severities[ward] - 0.1 * drug), **others}

    effect = create_estimator(draw_columns, seed=seed).estimate_effects("drug", "stay", ["ward"])[-1]
    check_effect(effect, -0.1, max_error=0.09, max_margin=0.5)


def test_difference_for_a_rare_exposure_that_holds_the_highest_values():
    def draw_columns(rng):
        leukaemia = rng.random(ROW_COUNT) < 0.005
        logarithms = rng.normal(0.6 * leukaemia, np.where(leukaemia, 0.8, 0.4))
        return {"leukaemia": leukaemia, "leukocytes": np.exp(logarithms)}

    effect = create_estimator(draw_columns).estimate_effects("leukaemia", "leukocytes")[-1]
    check_effect(effect, math.exp(0.92) - math.exp(0.08), max_error=0.5, max_margin=0.8)


@pytest.mark.parametrize("threshold", [50, 65, 80])
def test_confounding_by_a_threshold_of_age_is_covered(threshold):
    def draw_columns(rng):
        age = rng.normal(60, 15, ROW_COUNT)
        drug = draw_binary(rng, -1 + 2 * (age > threshold))
        mean = 0.1 * drug + (age > threshold)
        return {"age": age, "drug": drug, "stay": rng.normal(mean), "death": draw_binary(rng, mean - 2)}

    estimator = create_estimator(draw_columns, seed=7)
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
    effect = create_estimator(draw_columns, seed=seed).estimate_effects("drug", "troponin")[-1]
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


def create_dose_estimator(filled_site_count):
    """The first `filled_site_count` sites export the dose of an untreated patient as 0."""
    site_indices = iter(range(4))

    def draw_columns(rng):
        severity = rng.normal(size=ROW_COUNT)
        treated = draw_binary(rng, 0.3 * severity - 1)
        dose = rng.normal(50 + 5 * severity, 9)
        pressure = rng.normal(treated * (-2 + 0.02 * (dose - 50)))
        is_missing = ~treated & (next(site_indices) >= filled_site_count)
        return {
            "severity": severity,
            "treated": treated,
            "dose": np.ma.array(dose * treated, mask=is_missing),
            "pressure": pressure,
            "nausea": np.ma.array(draw_binary(rng, 0.5 * severity - 1) & treated, mask=is_missing),
        }

    return create_estimator(draw_columns, [Subgroup(name, "treated", ("1",)) for name in ("dose", "nausea")])


@pytest.mark.parametrize("filled_site_count", [0, 2, 4])
def test_zeros_outside_a_subgroup_do_not_count_as_exposures_or_binary_outcomes(filled_site_count):
    estimator = create_dose_estimator(filled_site_count)
    pressure = estimator.estimate_effects("dose", "pressure")[-1]
    nausea = estimator.estimate_effects("severity", "nausea", ["treated"] * (filled_site_count == 4))[-1]
    assert all(effect.title.endswith(", where treated is 1") for effect in (pressure, nausea))
    assert "per 10 units" in pressure.title and len(pressure.sites) == len(nausea.sites) == 4
    check_effect(pressure, 0.2, max_error=0.04, max_margin=0.3)
    check_effect(nausea, 0.5, max_error=0.04, max_margin=0.15)


def test_default_effect_on_an_outcome_that_every_site_fills_covers_all_records():
    rng = np.random.default_rng(0)
    severity = rng.normal(size=1_000_000)
    probabilities = 1 / (1 + np.exp(1 - 0.3 * severity)) / (1 + np.exp(1 - 0.5 * severity))
    expected = sm.Logit(probabilities, sm.add_constant(severity)).fit(disp=False).params[1]
    effect = create_dose_estimator(4).estimate_effects("severity", "nausea")[-1]
    assert "where" not in effect.title and len(effect.sites) == 4
    check_effect(effect, expected, max_error=0.04, max_margin=0.15)


@pytest.mark.parametrize("given", [[], ["treated"]])
def test_zeros_outside_a_subgroup_do_not_count_as_numeric_outcomes(given):
    effect = create_dose_estimator(2).estimate_effects("severity", "dose", given)[-1]
    check_effect(effect, 5, max_error=0.15, max_margin=1)
    assert [(site.site, site.description) for site in effect.absent_sites] == [
        (site, "has values of dose outside its subgroup") for site in "01"
    ]
    with pytest.raises(InputError, match="dose exists only where treated is 1, but the sites' exports"):
        create_dose_estimator(4).estimate_effects("severity", "dose", given)


@pytest.mark.parametrize("zero_share", [0, 0.3])
def test_slope_of_a_log_normal_exposure_is_covered(zero_share):
    samples = []

    def draw_columns(rng):
        crp = rng.lognormal(1, 1.3, ROW_COUNT) * (rng.random(ROW_COUNT) >= zero_share)
        samples.append((crp, rng.normal(0.4 * np.log1p(crp))))
        return dict(zip(("crp", "stay"), samples[-1], strict=True))

    effect = create_estimator(draw_columns).estimate_effects("crp", "stay")[-1]
    expected = np.polyfit(*np.hstack(samples), 1)[0] * (10 if "per 10 units" in effect.title else 1)
    check_effect(effect, expected, max_error=0.4 * expected, max_margin=0.6 * expected)


def test_exposure_that_is_mostly_at_a_limit_is_refused_for_its_clipping():
    def draw_columns(rng):
        crp = np.maximum(rng.lognormal(math.log(3), 1.3, 200_000), 5)
        others = {f"lab_{index}": rng.normal(size=len(crp)) for index in range(32)}
        return {"crp": crp, "stay": rng.normal(0.3 * crp / crp.std()), **others}

    [effect] = create_estimator(draw_columns).estimate_effects("crp", "stay")
    assert len(effect.sites) == 4 and effect.combined.lower > 0 and "extreme values of crp" in effect.sentence


def test_exposure_that_the_covariates_fix_is_refused_with_that_cause():
    def draw_columns(rng):
        total, hdl = rng.normal(size=(2, ROW_COUNT))
        return {"total": total, "hdl": hdl, "non_hdl": total - hdl, "plaque": rng.normal(total)}

    with pytest.raises(InputError, match="the covariates leave too little of the variance of non_hdl"):
        create_estimator(draw_columns).estimate_effects("non_hdl", "plaque", ["hdl", "total"])


@pytest.mark.parametrize(("level_count", "max_margin"), [(4, 0.1), (5, 0.1), (7, 0.3)])
def test_ordinal_confounder_whose_polynomials_span_its_levels_is_subtracted_once(level_count, max_margin):
    def draw_columns(rng):
        stage = rng.integers(level_count, size=ROW_COUNT)
        is_advanced = stage >= level_count // 2
        drug = draw_binary(rng, 3.5 * is_advanced - 2)
        return {"stage": stage, "drug": drug, "fatigue": rng.normal(is_advanced + 0.2 * drug)}

    estimator = create_estimator(draw_columns, discrete_type="ordinal")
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

    effect = create_estimator(draw_columns).estimate_effects("dose", "pain", ["severity"])[-1]
    check_effect(effect, -0.5, max_error=0.2, max_margin=0.5 if omission != "central_values" else 1.1)


@pytest.mark.parametrize("is_logarithmic", [False, True])
def test_odds_ratio_per_unit_of_a_log_normal_exposure_is_covered(is_logarithmic):
    samples = []

    def draw_columns(rng):
        crp = rng.lognormal(0, 1.3, ROW_COUNT)
        samples.append((crp, draw_binary(rng, (0.6 * np.log(crp) if is_logarithmic else 0.08 * crp) - 3)))
        return dict(zip(("crp", "death"), samples[-1], strict=True))

    effect = create_estimator(draw_columns).estimate_effects("crp", "death")[-1]
    crp, death = np.hstack(samples)
    expected = sm.Logit(death, sm.add_constant(crp)).fit(disp=False).params[1]
    assert "per unit" in effect.title
    check_effect(effect, expected, max_error=0.25 * expected, max_margin=1.1 * expected)
    assert effect.combined.lower > 1 or not is_logarithmic


def test_noise_of_many_covariates_does_not_inflate_a_slope():
    names = [f"lab_{index:02}" for index in range(45)]

    def draw_columns(rng):
        labs = rng.normal(size=(len(names), 50_000))
        dose = rng.normal(0.5 * labs[0])
        return dict(zip(names, labs, strict=True)) | {
            "dose": dose,
            "pressure": rng.normal(labs[0] - 2 * dose),
        }

    effect = create_estimator(draw_columns).estimate_effects("dose", "pressure", names[:30])[-1]
    check_effect(effect, -2, max_error=0.05, max_margin=0.25)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no polynomial shows 20 periods")
def test_confounding_by_a_season_is_covered():
    def draw_columns(rng):
        time = rng.uniform(2004, 2024, ROW_COUNT)
        season = 0.3 * np.cos(2 * np.pi * time)
        dose = rng.normal(season)
        return {"time": time, "dose": dose, "stay": rng.normal(season + 0.1 * dose)}

    effect = create_estimator(draw_columns).estimate_effects("dose", "stay", ["time"])[-1]
    assert effect.combined.lower < 0.1 < effect.combined.upper


def create_delivery_estimator(mean_weeks, is_filled=True):
    """The export has 0 for the birth weight outside the subgroup, and with `is_filled` for the weeks too."""

    def draw_columns(rng):
        delivered, excess = draw_binary(rng, -0.8), rng.normal(0, 2, ROW_COUNT)
        return {
            "delivered": delivered,
            "weeks": np.ma.array((mean_weeks + excess) * delivered, mask=~delivered & (not is_filled)),
            "weight": rng.normal(3 + 0.25 * excess) * delivered,
            "pressure": rng.normal(-0.2 * excess * delivered),
        }

    return create_estimator(
        draw_columns, [Subgroup(name, "delivered", ("1",)) for name in ("weeks", "weight")]
    )


@pytest.mark.parametrize("is_filled", [False, True])
def test_zeros_of_an_outcome_are_harmless_if_the_exposure_has_the_same_subgroup(is_filled):
    effect = create_delivery_estimator(6, is_filled).estimate_effects("weeks", "weight")[-1]
    assert "per unit" in effect.title
    check_effect(effect, 0.25, max_error=0.03, max_margin=0.15)


def test_exposure_whose_zeros_lie_far_from_its_values_is_refused():
    with pytest.raises(InputError, match="delivered explains nearly all variance of weeks"):
        create_delivery_estimator(38).estimate_effects("weeks", "pressure")
    effect = create_delivery_estimator(38, is_filled=False).estimate_effects("weeks", "pressure")[-1]
    check_effect(effect, -0.2, max_error=0.01, max_margin=0.05)


def test_effect_on_a_zero_filled_outcome_includes_the_path_through_its_selector():
    samples = []

    def draw_columns(rng):
        drug, severity = draw_binary(rng, 0), rng.normal(size=ROW_COUNT)
        icu = draw_binary(rng, 1.5 * severity - 1.2 * drug - 1)
        samples.append((drug, icu, icu & draw_binary(rng, 1.5 * severity - 1.5)))
        return dict(zip(("drug", "icu", "ventilated"), samples[-1], strict=True))

    estimator = create_estimator(draw_columns, [Subgroup("ventilated", "icu", ("1",))])
    drug, icu, ventilated = np.hstack(samples)
    for given, rows, suffix in (([], slice(None), "for drug"), (["icu"], icu, "for drug, where icu is 1")):
        effect = estimator.estimate_effects("drug", "ventilated", given)[-1]
        expected = sm.Logit(ventilated[rows], sm.add_constant(1.0 * drug[rows])).fit(disp=False).params[1]
        assert effect.title.endswith(suffix)
        check_effect(effect, expected, max_error=0.05, max_margin=0.2)


def create_icu_estimator(filled_names, filled_sites=range(4), selector_sites=range(4), missing_share=0.0):
    """`filled_sites` export `filled_names` as 0 outside the subgroup. Only `selector_sites` have `icu`."""
    site_indices = iter(range(4))

    def draw_columns(rng):
        site, severity, icu = next(site_indices), rng.normal(size=ROW_COUNT), draw_binary(rng, -0.85)
        steroid = draw_binary(rng, 1.2 * severity)
        inside = {
            "steroid": steroid,
            "days": rng.normal(4 + 0.7 * severity - 0.15 * steroid),
            "delirium": draw_binary(rng, severity - 0.4 * steroid - 1),
            "score": severity,
        }
        is_missing = icu & (rng.random(ROW_COUNT) < missing_share)
        columns = {"severity": severity, "icu": np.ma.array(icu, mask=site not in selector_sites)}
        # `create_estimator` reads the levels from the unmasked values.
        columns["icu"][0] = True
        for name, values in inside.items():
            is_filled = name in filled_names and site in filled_sites
            columns[name] = np.ma.array(values * icu, mask=is_missing | ~(icu | is_filled))
        return columns

    names = "steroid", "days", "delirium", "score"
    return create_estimator(draw_columns, [Subgroup(name, "icu", ("1",)) for name in names])


@pytest.mark.parametrize(
    ("filled_names", "outcome", "covariate", "expected"),
    [
        (["steroid", "days"], "days", "severity", -0.15),
        (["steroid"], "days", "severity", -0.15),
        (["days"], "days", "severity", -0.15),
        (["delirium"], "delirium", "severity", -0.4),
        (["steroid", "delirium"], "delirium", "score", -0.4),
    ],
)
def test_zero_filled_end_is_not_adjusted_for_a_further_covariate(filled_names, outcome, covariate, expected):
    question = "steroid", outcome, [covariate]
    effect = create_icu_estimator(filled_names, filled_sites=[0]).estimate_effects(*question)[-1]
    check_effect(effect, expected, max_error=0.04, max_margin=0.25)
    assert [(site.site, site.description) for site in effect.absent_sites] == [
        ("0", f"has values of {filled_names[0]} outside its subgroup")
    ]
    with pytest.raises(InputError, match=f"{filled_names[0]} exists only where icu is 1, but the sites'"):
        create_icu_estimator(filled_names).estimate_effects(*question)


@pytest.mark.parametrize("missing_share", [0, 0.5])
@pytest.mark.parametrize("name", ["steroid", "days"])
def test_site_without_the_selector_is_left_out_only_if_it_fills_an_end(name, missing_share):
    estimator = create_icu_estimator([name], [0], selector_sites=[3], missing_share=missing_share)
    effect = estimator.estimate_effects("steroid", "days", ["severity"])[-1]
    check_effect(effect, -0.15, max_error=0.03, max_margin=0.1)
    assert effect.title.endswith("where icu is 1")
    assert [(site.site, site.reason) for site in effect.absent_sites] == [("0", "lacks_pair")]


def test_zeros_are_refused_if_no_site_has_the_selector():
    question = "steroid", "days", ["severity"]
    with pytest.raises(InputError, match="days exists only where icu is 1, but the sites'"):
        create_icu_estimator(["days"], selector_sites=[], missing_share=0.5).estimate_effects(*question)
    effect = create_icu_estimator([], selector_sites=[]).estimate_effects(*question)[-1]
    check_effect(effect, -0.15, max_error=0.03, max_margin=0.1)
    assert "where" not in effect.title


def test_effect_over_all_records_is_not_pooled_with_subgroups_of_sites_without_the_selector():
    estimator = create_icu_estimator(["delirium"], filled_sites=[2, 3], selector_sites=[2, 3])
    effect, expected = (
        item.estimate_effects("severity", "delirium")[-1] for item in (estimator, create_icu_estimator([]))
    )
    assert effect.title == expected.title
    check_effect(effect, math.log(expected.combined.estimate), max_error=0.05, max_margin=0.2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no moment is a product of three variables")
def test_confounder_that_acts_on_the_outcome_only_in_the_exposures_subgroup_is_covered():
    def draw_columns(rng):
        severity, icu = rng.normal(size=ROW_COUNT), draw_binary(rng, -0.85)
        steroid = draw_binary(rng, 1.2 * severity)
        stay = rng.normal(icu * (0.7 * severity - 0.15 * steroid))
        return {"severity": severity, "icu": icu, "steroid": np.ma.array(steroid, mask=~icu), "stay": stay}

    estimator = create_estimator(draw_columns, [Subgroup("steroid", "icu", ("1",))])
    effect = estimator.estimate_effects("steroid", "stay", ["severity"])[-1]
    assert effect.combined.lower < -0.15 < effect.combined.upper


def create_partial_selector_estimator(kind, filled_sites):
    """`icu` is empty in some records outside the subgroup, where `filled_sites` export both ends as 0."""
    site_indices = iter(range(4))

    def draw_columns(rng):
        site, severity = next(site_indices), rng.normal(size=ROW_COUNT)
        admitted = draw_binary(rng, 1.6 if kind == "nested_checkbox" else 0)
        icu, steroid = admitted & draw_binary(rng, 0.4), draw_binary(rng, 1.2 * severity)
        death = draw_binary(rng, 0.8 * severity - 0.4 * steroid)
        is_empty = {
            "checkbox": ~icu,
            "nested": ~admitted,
            "nested_checkbox": ~admitted,
            "random": draw_binary(rng, 0),
            "few_zeros": ~icu & draw_binary(rng, 4.5),
        }[kind]
        mask = ~(icu | (is_empty & (site in filled_sites)))
        return {
            "severity": severity,
            "admitted": np.ma.array(admitted, mask=~admitted & (kind == "nested_checkbox")),
            "icu": np.ma.array(icu, mask=is_empty),
            "steroid": np.ma.array(steroid & icu, mask=mask),
            "death": np.ma.array(death & icu, mask=mask),
        }

    subgroups = [Subgroup(name, "icu", ("1",)) for name in ("steroid", "death")]
    return create_estimator(
        draw_columns, subgroups + [Subgroup("icu", "admitted", ("1",))] * ("nested" in kind)
    )


@pytest.mark.parametrize("kind", ["checkbox", "nested", "nested_checkbox", "random", "few_zeros"])
def test_zeros_in_records_with_an_empty_selector_are_detected(kind):
    question = "steroid", "death", ["severity"]
    effect = create_partial_selector_estimator(kind, [0]).estimate_effects(*question)[-1]
    check_effect(effect, -0.4, max_error=0.05, max_margin=0.25)
    assert [site.site for site in effect.absent_sites] == ["0"]
    with pytest.raises(InputError, match="steroid exists only where icu is 1"):
        create_partial_selector_estimator(kind, range(4)).estimate_effects(*question)


def test_missing_outcomes_at_one_site_with_a_checkbox_do_not_restrict_the_effect():
    site_indices = iter(range(4))

    def draw_columns(rng):
        site, smoker = next(site_indices), draw_binary(rng, 0)
        icu = draw_binary(rng, 2 * smoker - 0.5)
        death = np.ma.array(icu & draw_binary(rng, -0.3 * smoker), mask=draw_binary(rng, -0.6) & (site == 0))
        return {"smoker": smoker, "icu": np.ma.array(icu, mask=~icu), "death": death}

    estimator = create_estimator(draw_columns, [Subgroup("death", "icu", ("1",))])
    effect = estimator.estimate_effects("smoker", "death")[-1]
    risks = 1 / (1 + np.exp([0.5, -1.5])) / (1 + np.exp([0, 0.3]))
    assert "where" not in effect.title and len(effect.sites) == 4
    check_effect(effect, np.diff(np.log(risks / (1 - risks)))[0], max_error=0.05, max_margin=0.2)


def estimate_checkbox_effect(
    filled_sites, missing_shares=(0,) * 4, unchecked_share=0.0, icu_shares=(0.2, 0.6)
):
    """`icu` is 1 or empty. Return the effect, and the log odds ratio in the records that its title names."""
    site_indices = iter(range(4))

    def draw_columns(rng):
        site, smoker = next(site_indices), draw_binary(rng, 0)
        icu = rng.random(ROW_COUNT) < np.take(icu_shares, smoker)
        is_missing = (rng.random(ROW_COUNT) < missing_shares[site]) | ~(icu | (site in filled_sites))
        return {
            "smoker": smoker,
            "icu": np.ma.array(icu, mask=~icu | (rng.random(ROW_COUNT) < unchecked_share)),
            "death": np.ma.array(icu & draw_binary(rng, -0.5 * smoker), mask=is_missing),
        }

    estimator = create_estimator(draw_columns, [Subgroup("death", "icu", ("1",))])
    effect = estimator.estimate_effects("smoker", "death")[-1]
    risks = icu_shares / (1 + np.exp([0, 0.5]))
    return effect, -0.5 if "where icu is 1" in effect.title else np.diff(np.log(risks / (1 - risks)))[0]


@pytest.mark.parametrize("icu_shares", [(0.2, 0.6), (0.86, 0.98)])
@pytest.mark.parametrize(("filled_count", "missing_share"), [(0, 0), (0, 0.2), (1, 0), (1, 0.03), (3, 0)])
def test_outcome_that_is_empty_outside_a_checkbox_gives_the_effect_in_the_subgroup(
    filled_count, missing_share, icu_shares
):
    effect, _ = estimate_checkbox_effect(range(filled_count), [missing_share] * 4, icu_shares=icu_shares)
    assert effect.title.endswith("where icu is 1") and len(effect.absent_sites) == filled_count
    check_effect(effect, -0.5, max_error=0.05, max_margin=0.15)


def test_outcome_that_is_filled_outside_a_common_checkbox_gives_the_effect_over_all_records():
    effect, expected = estimate_checkbox_effect(range(4), icu_shares=(0.86, 0.98))
    assert "where" not in effect.title and len(effect.sites) == 4
    check_effect(effect, expected, max_error=0.05, max_margin=0.15)


@pytest.mark.parametrize(
    ("filled_count", "missing_shares", "unchecked_share"),
    [(4, [0.55] * 4, 0), (0, [0] * 4, 0.11), (4, [0.7, 0, 0, 0], 0)],
)
def test_outcome_whose_count_fits_both_readings_of_a_checkbox_is_refused(
    filled_count, missing_shares, unchecked_share
):
    with pytest.raises(InputError, match="death exists only where icu is 1"):
        estimate_checkbox_effect(range(filled_count), missing_shares, unchecked_share)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no answer counts the records that have a checkbox and a value"
)
def test_zeros_that_missing_values_hide_at_every_site_with_a_checkbox_are_detected():
    effect, expected = estimate_checkbox_effect(range(4), [0.7] * 4)
    check_effect(effect, expected, max_error=0.05, max_margin=0.15)


@pytest.mark.parametrize("icu_share", [0.85, 0.93, 0.98])
def test_selector_of_a_large_subgroup_that_is_missing_at_random_is_no_checkbox(icu_share):
    def draw_columns(rng):
        smoker, icu = draw_binary(rng, 0), rng.random(ROW_COUNT) < icu_share
        return {
            "smoker": smoker,
            "icu": np.ma.array(icu, mask=rng.random(ROW_COUNT) < 0.25),
            "death": np.ma.array(draw_binary(rng, -0.5 * smoker), mask=~icu),
        }

    estimator = create_estimator(draw_columns, [Subgroup("death", "icu", ("1",))])
    effect = estimator.estimate_effects("smoker", "death")[-1]
    assert effect.title.endswith("where icu is 1") and len(effect.sites) == 4
    check_effect(effect, -0.5, max_error=0.03, max_margin=0.1)


@pytest.mark.parametrize("missing_shares", [(0.85, 0), (0.4, 0), (0, 0.4)])
def test_zeros_are_not_adjusted_by_a_selector_that_is_missing_by_its_value(missing_shares):
    site_indices = iter(range(4))

    def draw_columns(rng):
        site, icu, steroid = next(site_indices), draw_binary(rng, -0.85), draw_binary(rng, 0)
        is_missing = rng.random(ROW_COUNT) < np.take(missing_shares, icu) * (site > 0)
        return {
            "icu": np.ma.array(icu, mask=is_missing),
            "steroid": icu & steroid,
            "death": icu & draw_binary(rng, -0.4 * steroid),
        }

    estimator = create_estimator(
        draw_columns, [Subgroup(name, "icu", ("1",)) for name in ("steroid", "death")]
    )
    effect = estimator.estimate_effects("steroid", "death")[-1]
    check_effect(effect, -0.4, max_error=0.05, max_margin=0.5)
    assert len(effect.absent_sites) == 3


@pytest.mark.parametrize("kind", ["small_site", "common_checkbox"])
def test_cohort_with_few_records_outside_the_subgroup_does_not_restrict_the_effect(kind):
    row_counts = iter([600 if kind == "small_site" else ROW_COUNT, *[ROW_COUNT] * 3])

    def draw_columns(rng):
        row_count = next(row_counts)
        smoker = rng.random(row_count) < 0.15
        icu = rng.random(row_count) > np.where(smoker, 0.09, 0.004)
        return {
            "smoker": smoker,
            "icu": np.ma.array(icu, mask=~icu & (kind == "common_checkbox")),
            "death": icu & (rng.random(row_count) < 0.8),
        }

    effect = create_estimator(draw_columns, [Subgroup("death", "icu", ("1",))]).estimate_effects(
        "smoker", "death"
    )[-1]
    assert "where" not in effect.title and len(effect.sites) >= 3
    check_effect(effect, -0.382, max_error=0.04, max_margin=0.2)


@pytest.mark.parametrize(("large_site_count", "selector_missing_share"), [(0, 0), (3, 0.2)])
def test_missing_values_beside_a_suppressed_selector_level_do_not_restrict_the_effect(
    large_site_count, selector_missing_share
):
    row_counts = iter([ROW_COUNT] * large_site_count + [2000] * 4)

    def draw_columns(rng):
        smoker, icu, death, lacks_icu, lacks_death = (
            rng.random((5, next(row_counts))) < np.array([[0.5, 0.98, 0.5, selector_missing_share, 0.2]]).T
        )
        return {
            "smoker": smoker,
            "icu": np.ma.array(icu, mask=lacks_icu),
            "death": np.ma.array(icu & death, mask=lacks_death),
        }

    estimator = create_estimator(draw_columns, [Subgroup("death", "icu", ("1",))])
    assert "where" not in estimator.estimate_effects("smoker", "death")[-1].title


def test_odds_ratio_per_unit_of_a_zero_filled_exposure_is_refused():
    estimator = create_icu_estimator(["days", "delirium"])
    with pytest.raises(InputError, match="days exists only where icu is 1, but the sites'"):
        estimator.estimate_effects("days", "delirium")
