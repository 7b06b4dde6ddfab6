"""Fits one effect in a fixed number of family queries, whose prices add up to a fixed price."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from experiments.fitted_effects.newton_step import SITE_DEVIATION, compute_site_steps, pool_estimates
from experiments.fitted_effects.sites import FitSite, RoundAnswer
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import Curve, Family, Term
from fedcausal.queries.family.allocation import Tuning
from fedcausal.queries.family.answer import Floats

_MIN_SITE_COUNT = 2
# Newton's method overshoots for a rare outcome: from 0, it takes an odds ratio of 5 to a logarithm of 4.
_MAX_STEP = 1.0
_MAX_LOCAL_OFFSET = 0.5
_MIN_RESIDUAL_DEVIATION = 0.1


class FitRefusedError(Exception):
    """The answers give no valid interval."""


@dataclass(frozen=True)
class FitSettings:
    """journal/fitted-effects.md has the measurement behind each default."""

    # Each round's part of the price. The last round gives the estimate, and the others its starting point.
    round_shares: tuple[float, ...] = (0.05, 0.05, 0.1, 0.8)
    # One Newton step errs by about half its squared size. This limits that error, relative to the margin.
    max_step_error: float = 0.5
    # Whether each site starts the last round from its own shrunken coefficients, instead of the pooled ones.
    has_local_start: bool = True
    site_deviation: float = SITE_DEVIATION
    tuning: Tuning = Tuning()  # noqa: RUF009 (frozen)


class FittedEffect(NamedTuple):
    estimate: float
    # Half the width of the 95% confidence interval.
    margin: float
    site_count: int
    # The root mean square of the last pooled step's change to the linear predictor, without the intercept.
    last_step_size: float


def fit_effect(
    sites: Sequence[FitSite],
    family: Family,
    price: Price,
    settings: FitSettings = FitSettings(),
) -> FittedEffect:
    """Return the sites' mean coefficient of the first of `family.terms`. Each site pays `price`."""
    starts = np.zeros((len(sites), family.size)) + (family.coefficients or 0.0)
    for round_number, share in enumerate(settings.round_shares, 1):
        indices, answers = _collect_round(sites, family, starts, price.scale_by(share), settings.tuning)
        scales, dispersion = np.array([item.scales for item in answers]), 1.0
        if family.link == "identity":
            dispersion, residual_deviation = _estimate_dispersion(answers)
            family = replace(family, residual_deviation=residual_deviation)
        result = compute_site_steps(
            [item.sums for item in answers], scales, dispersion, settings.site_deviation
        )
        values = starts[indices] + result.steps
        means, margins, between_variances = np.transpose(
            list(map(pool_estimates, values.T, result.variances.T, result.predicted_variances.T))
        )
        step = means - starts.mean(axis=0)
        if family.link != "identity" and not starts.any():
            step[1:] *= [_is_main_effect(term) for term in family.terms]
        step_size = float(np.linalg.norm((step * (scales / scales[:, :1]).mean(axis=0))[1:]))
        if family.link != "identity":
            step /= max(1.0, step_size / _MAX_STEP, np.abs(step).max() / _MAX_STEP)
        starts += step
        if settings.has_local_start and round_number == len(settings.round_shares) - 1:
            offsets = between_variances / (between_variances + result.variances) * (values - means)
            starts[indices] += offsets.clip(-_MAX_LOCAL_OFFSET, _MAX_LOCAL_OFFSET)
    if family.link != "identity" and step_size**2 / 2 > settings.max_step_error * margins[1]:
        raise FitRefusedError(
            f"the fit did not converge: its last step changes the linear predictor by {step_size:.2g}, "
            f"which is too much for a margin of {margins[1]:.2g}"
        )
    return FittedEffect(float(means[1]), float(margins[1]), len(answers), step_size)


def _collect_round(
    sites: Sequence[FitSite], family: Family, starts: Floats, price: Price, tuning: Tuning
) -> tuple[list[int], list[RoundAnswer]]:
    """Return the indices of the sites that release the round, and their answers."""
    answers = [
        site.answer_round(replace(family, coefficients=tuple(start)), price, tuning)
        for site, start in zip(sites, starts.tolist(), strict=True)
    ]
    indices = [index for index, answer in enumerate(answers) if answer]
    if len(indices) < _MIN_SITE_COUNT:
        raise FitRefusedError(f"{len(indices)} sites released every sum; a fit needs {_MIN_SITE_COUNT}")
    return indices, [answer for answer in answers if answer]


def _is_main_effect(term: Term) -> bool:
    """The first step omits curves and products: from 0, they approximate the link instead of the data."""
    return len(term) == 1 and not (isinstance(term[0], Curve) and any(term[0].loadings[1:]))


def _estimate_dispersion(answers: Sequence[RoundAnswer]) -> tuple[float, float]:
    """Return the pooled residual variance, and the residual's deviation relative to the response's."""
    record_counts = np.square([item.scales[0] for item in answers])
    total = record_counts @ np.square([item.response_deviation for item in answers])
    share = sum(item.sums.residual_square_sum for item in answers) / total
    share = min(max(share, _MIN_RESIDUAL_DEVIATION**2), 1.0)
    return float(share * total / record_counts.sum()), math.sqrt(share)
