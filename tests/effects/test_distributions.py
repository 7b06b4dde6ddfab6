"""Effects of and on variables whose distribution the released answers describe poorly."""

import numpy as np
import pytest

from tests.support.effect_studies import check_effect, create_study, with_and_without_limits


def create_score_study(sign):
    def draw_columns(rng):
        fibrillation = rng.random(15_000) < 0.2
        score = np.minimum(rng.geometric(1 / (5 + 4 * fibrillation)) - 1, 42)
        return {
            "fibrillation": fibrillation,
            "score": score if sign > 0 else 42 - score,
            "stay": rng.normal(0.5 * score, 3),
            "death": rng.logistic(3 - 0.12 * score) < 0,
            **{f"other_{index}": rng.random(len(score)) < 0.5 for index in range(20)},
        }

    return create_study(draw_columns, discrete_type="ordinal")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a free trend allows for any outcome on the suppressed levels"
)
def test_odds_ratio_of_a_score_whose_tail_is_suppressed_is_narrow():
    for sign in (1, -1):
        ratio = create_score_study(sign).estimate_effects("score", "death")[-1]
        check_effect(ratio, sign * 0.12, max_error=0.02, max_margin=0.08)


@pytest.mark.parametrize("sign", [1, -1])
@with_and_without_limits
def test_ordinal_score_whose_tail_is_suppressed_is_covered(sign, has_limits):
    estimator = create_score_study(sign)
    check_effect(
        estimator.estimate_effects("score", "stay")[-1],
        sign * 0.5,
        max_error=0.04,
        max_margin=0.25,
        has_limits=has_limits,
    )
    ratio = estimator.estimate_effects("score", "death")[-1]
    check_effect(ratio, sign * 0.12, max_error=0.02, max_margin=0.08 if has_limits else 0.15)
    effect = estimator.estimate_effects("fibrillation", "score")[-1]
    if effect.measure == "correlation" and not has_limits:
        assert "extreme values of score" in effect.sentence
    else:
        check_effect(effect, sign * 3.95, max_error=1, max_margin=1.6)
    effect = estimator.estimate_effects("fibrillation", "stay", ["score"])[-1]
    check_effect(effect, 0, max_error=0.6, max_margin=0.8, has_limits=has_limits)


def test_odds_ratio_of_a_dose_with_four_values_is_covered():
    def draw_columns(rng):
        dose = rng.choice([1.0, 2, 4, 8], 250_000, p=[0.31, 0.38, 0.24, 0.07])
        return {"dose": dose, "myopathy": rng.logistic(4.5 - 0.4 * dose) < 0}

    effect = create_study(draw_columns).estimate_effects("dose", "myopathy")[-1]
    check_effect(effect, 0.4, max_error=0.015, max_margin=0.04)


def test_confounding_by_an_interaction_of_two_covariates_is_covered():
    def draw_columns(rng):
        age, female = rng.normal(size=250_000), rng.random(250_000) < 0.5
        risk = (age + 0.5) * female
        treatment = rng.logistic(1 - 1.2 * risk) < 0
        return {
            "age": age,
            "female": female,
            "treatment": treatment,
            "density": rng.normal(treatment - 8 * risk, 8),
        }

    effect = create_study(draw_columns).estimate_effects("treatment", "density", ["age", "female"])[-1]
    assert effect.combined.lower < 1 < effect.combined.upper


@with_and_without_limits
def test_high_count_gate_does_not_flatten_a_decaying_tail(has_limits):
    def draw_columns(rng):
        score = np.minimum(rng.geometric(0.3, 20_000) - 1, 42)
        score[0] = 42
        return {"score": score, "stay": rng.normal(0.5 * score, 3)}

    estimator = create_study(draw_columns, discrete_type="ordinal", min_record_count=100)
    check_effect(
        estimator.estimate_effects("score", "stay")[-1],
        0.5,
        max_error=0.1,
        max_margin=0.4,
        has_limits=has_limits,
    )


def estimate_flat_tail_effect(tail_share, tail_length):
    """The exposure triples the share of a flat tail. Return the effect, and the true difference."""

    def draw_columns(rng):
        frail = rng.random(15_000) < 0.2
        is_tail = rng.random(len(frail)) < tail_share * (1 + 2 * frail)
        days = np.where(
            is_tail, 6 + rng.integers(0, tail_length, len(frail)), rng.binomial(5, 0.4, len(frail))
        )
        return {"frail": frail, "days": days} | {
            f"other_{i}": rng.random(len(frail)) < 0.5 for i in range(20)
        }

    effect = create_study(draw_columns, discrete_type="ordinal").estimate_effects("frail", "days")[-1]
    return effect, 2 * tail_share * (3.5 + tail_length / 2)


def test_ordinal_outcome_whose_variance_is_mostly_suppressed_has_no_difference():
    effect, _ = estimate_flat_tail_effect(0.1, 25)
    assert effect.measure == "correlation" and "extreme values of days" in effect.sentence


def test_difference_that_comes_from_a_few_far_suppressed_levels_is_covered():
    effect, expected = estimate_flat_tail_effect(0.01, 25)
    assert effect.measure == "correlation" or effect.combined.lower < expected < effect.combined.upper
