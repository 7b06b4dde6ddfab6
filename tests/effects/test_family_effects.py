"""Free adjusted effects, from the regressions that the sites answered for the search."""

import math
from functools import cache

import numpy as np
import pytest

from benchmarks.effect_coverage import compare_scenario
from fedcausal.effects.estimator import EffectEstimator
from fedcausal.effects.fit import run_fit
from fedcausal.effects.results import EffectQuestion, EffectRefusedError
from fedcausal.protocol.dictionary import FollowUp, Subgroup
from testbed.effect_reference import fit_reference, read_columns
from tests.effects.test_effects import DICTIONARY, sample_site
from tests.support.effect_studies import ROW_COUNT, EffectStudy, check_estimate, create_study, draw_binary


@cache
def create_clinical_study():
    table = sample_site(np.random.default_rng(1), 300_000)
    return EffectStudy(DICTIONARY, {"site": table}, 1), read_columns(table)


@pytest.mark.parametrize(
    ("exposure", "outcome", "given"),
    [
        ("age", "egfr", ["region", "sex", "smoking"]),
        ("region", "egfr", ["age", "sex", "smoking"]),
        ("smoking", "egfr", ["age"]),
        ("smoking", "stroke", ["age", "region", "sex"]),
        ("age", "stroke", ["sex", "smoking"]),
    ],
)
def test_family_of_the_outcome_gives_the_fit_of_statsmodels(exposure, outcome, given):
    study, columns = create_clinical_study()
    for effect in study.read_effects(exposure, outcome, given):
        assert effect.source == "family" and "From a regression of the search." in effect.sentence
        expected = fit_reference(effect, DICTIONARY, columns)
        check_estimate(effect, expected, max_error=0.15 * abs(expected), max_margin=0.35 * abs(expected))


def test_stored_fit_precedes_the_family_and_a_withheld_site_conceals_both():
    study = create_study(draw_interaction)
    question = EffectQuestion("treatment", "density", ("age", "female"))
    fit, roster = (
        run_fit(study.plan_fits(*question.names[:2], question.given)[0], study.sites),
        study.sites.build_roster()[0],
    )
    assert EffectEstimator(roster, study.sites, fits=[fit]).estimate_effects(question) == [
        *fit.result.effects
    ]
    assert study.read_effects(*question.names[:2], question.given)[0].source == "family"
    with pytest.raises(EffectRefusedError, match="`effect --fit`"):
        EffectEstimator(roster, study.sites, ["0"], [fit]).estimate_effects(question)


def draw_interaction(rng):
    age, female = rng.normal(size=ROW_COUNT), draw_binary(rng, 0)
    risk = (age + 0.5) * female
    treatment = draw_binary(rng, 1.2 * risk - 1)
    columns = {"age": age, "female": female, "treatment": treatment, "height": rng.normal(female)}
    return columns | {"density": rng.normal(treatment - 8 * risk, 8), "pain": rng.normal(treatment)}


def read_or_refuse(study, *question):
    """A refusal is right too, if it names the remedy."""
    try:
        return study.read_effects(*question)
    except EffectRefusedError as error:
        assert "`effect --fit`" in str(error)
        return []


def test_interaction_of_two_covariates_leaves_no_confounding():
    [effect] = create_study(draw_interaction).read_effects("treatment", "density", ["age", "female"])
    check_estimate(effect, 1, max_error=0.15, max_margin=0.4)


def test_set_that_no_family_has_is_refused_with_a_free_one():
    with pytest.raises(EffectRefusedError, match=r"`effect --fit` .* The effect given .* is free"):
        create_clinical_study()[0].read_effects("smoking", "egfr", ["age", "panel", "crp", "stage"])


@pytest.mark.parametrize("threshold", [50, 65])
def test_confounding_by_a_threshold_is_covered(threshold):
    def draw_columns(rng):
        age = rng.normal(60, 15, ROW_COUNT)
        drug = draw_binary(rng, -1 + 2 * (age > threshold))
        return {"age": age, "drug": drug, "stay": rng.normal(0.3 * drug + (age > threshold))}

    for effect in read_or_refuse(create_study(draw_columns, seed=7), "drug", "stay", ["age"]):
        check_estimate(effect, 0.3, max_error=0.1, max_margin=0.3)


@pytest.mark.parametrize("selector", ["drug", "death"])
def test_confounder_that_is_recorded_selectively_is_covered(selector):
    def draw_columns(rng):
        lactate = rng.normal(size=ROW_COUNT)
        drug = draw_binary(rng, 1.5 * lactate - 1)
        columns = {"drug": drug, "death": draw_binary(rng, 1.2 * lactate + 0.4 * drug - 2)}
        is_missing = rng.random(ROW_COUNT) < np.where(columns[selector], 0.05, 0.5)
        return columns | {"lactate": np.ma.array(lactate, mask=is_missing)}

    for effect in read_or_refuse(create_study(draw_columns), "drug", "death", ["lactate"]):
        check_estimate(effect, 0.4, max_error=0.06, max_margin=0.2)


def test_exposure_with_its_own_subgroup_needs_a_fit():
    def draw_columns(rng):
        severity, icu = rng.normal(size=ROW_COUNT), draw_binary(rng, -0.85)
        steroid = draw_binary(rng, 1.2 * severity)
        stay = rng.normal(icu * (0.7 * severity - 0.15 * steroid))
        return {"severity": severity, "icu": icu, "steroid": np.ma.array(steroid, mask=~icu), "stay": stay}

    study = create_study(draw_columns, [Subgroup("steroid", "icu", ("1",))])
    assert not read_or_refuse(study, "steroid", "stay", ["severity"])
    check_estimate(
        study.fit_effects("steroid", "stay", ["severity"])[0], -0.15, max_error=0.02, max_margin=0.04
    )


def test_event_gets_a_rate_ratio_from_its_family():
    def draw_columns(rng):
        age = rng.normal(size=ROW_COUNT)
        drug = draw_binary(rng, 0.6 * age - 0.5)
        years = rng.uniform(0, 5 / (1 + drug))
        stroke_years = rng.exponential(12 / np.exp(0.5 * age + math.log(0.75) * drug))
        return {
            "age": age,
            "drug": drug,
            "stroke": stroke_years < years,
            "years": np.minimum(stroke_years, years),
        }

    study = create_study(draw_columns, follow_ups=[FollowUp("stroke", "years", 5.0)])
    [effect] = study.read_effects("drug", "stroke", ["age"])
    assert effect.measure == "rate_ratio" and effect.sites[0].event_count
    assert effect.title == "Rate ratio of stroke for drug" and "`effect --fit` gives" in effect.sentence
    check_estimate(effect, math.log(0.75), max_error=0.04, max_margin=0.1)


@pytest.mark.parametrize(("scenario", "seed"), [("rare_conditions", 201), ("skew", 2), ("slope_shift", 201)])
def test_intervals_allow_for_record_weights_and_for_a_sites_own_step(scenario, seed):
    """The studies have a strong removed regressor, a curved effect, and slopes that differ by site."""
    rows = [row for row in compare_scenario(scenario, 60_000, seed, False) if row and row[0][0] == "family"]
    for (*_, is_combined), estimate, lower, upper, expected in rows:
        assert abs(estimate - expected) < (1 if is_combined else 2) * (upper - lower) / 2
    assert len(rows) > 40
