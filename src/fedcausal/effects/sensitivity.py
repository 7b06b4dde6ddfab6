"""How much hidden confounding would explain an effect, and how much its negative controls show."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import astuple, replace

from fedcausal.effects import wording
from fedcausal.effects.meta_analysis import NORMAL_QUANTILE, estimate_between_variance
from fedcausal.effects.results import Effect, EValue, Interval, Measure, is_ratio

# For a rarer outcome, an odds ratio or a hazard ratio stands for the risk ratio.
_MAX_RARE_SHARE = 0.15
_MAX_RATIO = 1e100


def compute_e_value(measure: Measure, interval: Interval, outcome_share: float) -> EValue | None:
    """As in VanderWeele and Ding, Annals of Internal Medicine 2017, with their approximations."""
    if not is_ratio(measure):
        return None

    def convert_ratio(ratio: float) -> float:
        ratio = min(max(ratio, 1 / max(ratio, 1 / _MAX_RATIO)), _MAX_RATIO)
        if outcome_share > _MAX_RARE_SHARE and measure == "odds_ratio":
            ratio = math.sqrt(ratio)
        elif outcome_share > _MAX_RARE_SHARE and measure == "hazard_ratio":
            ratio = (1 - 0.5 ** math.sqrt(ratio)) / max(1 - 0.5 ** math.sqrt(1 / ratio), 1 / _MAX_RATIO)
        return float(f"{ratio + math.sqrt(ratio * max(ratio - 1, 0)):.3g}")

    return EValue(
        convert_ratio(interval.estimate), convert_ratio(min(max(1, interval.lower), interval.upper))
    )


def calibrate_effect(effect: Effect, controls: Sequence[Effect]) -> Effect:
    """Subtract the bias that the exposure shows on outcomes which it cannot affect.

    The logarithms of the controls' ratios are draws of a normal systematic error, as in Schuemie and others,
    Statistics in Medicine 2014. The effect has one more draw, whose variance widens the interval.
    """
    comparable = [item for item in controls if item.contrast == effect.contrast and _is_bounded_ratio(item)]
    if not comparable or not _is_bounded_ratio(effect):
        return effect
    values, variances = np.transpose([_convert_to_logarithm(item.combined) for item in comparable])
    between_variance = estimate_between_variance(values, variances)
    weights = 1 / (variances + between_variance)
    value, variance = _convert_to_logarithm(effect.combined)
    value -= float(weights @ values / weights.sum())
    margin = NORMAL_QUANTILE * math.sqrt(variance + 1 / weights.sum() + between_variance)
    calibrated = Interval(*(float(f"{math.exp(value + sign * margin):.5g}") for sign in (0, -1, 1)))
    note = wording.describe_calibration(calibrated, sorted({item.outcome for item in comparable}))
    return replace(effect, calibrated=calibrated, sentence=f"{effect.sentence} {note}")


def _is_bounded_ratio(effect: Effect) -> bool:
    return effect.is_ratio and 1 / _MAX_RATIO < effect.combined.lower < effect.combined.upper < _MAX_RATIO


def _convert_to_logarithm(interval: Interval) -> tuple[float, float]:
    """Return the logarithm of the estimate, and its variance."""
    estimate, lower, upper = map(math.log, astuple(interval)[:3])
    return estimate, (max(upper - estimate, estimate - lower) / NORMAL_QUANTILE) ** 2
