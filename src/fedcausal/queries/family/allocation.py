"""Divides a family query's rho among its sums, from the query and the released marginals alone.

Noise of variance 1 on a vector of squared sensitivity 2 rho costs rho. So a sum's precision (inverse noise
variance) is also the weight of its square in a record's squared norm, and all chains' bounds add up to 2 rho.
Privacy depends only on that total. Everything else here trades noise against clipping.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedcausal.queries.family.coefficient_floor import limit_fitted_values
from fedcausal.queries.family.features import Floats, sum_in_order
from fedcausal.queries.family.models import Model
from fedcausal.queries.family.noise_floor import CellPrecision, Precisions

_BISECTION_STEP_COUNT = 10
# The search for the common level ends at this multiple of the level that ignores the noise floor.
_MAX_LEVEL_RATIO = 256.0


@dataclass(frozen=True)
class Tuning:
    """journal/family-queries.md has the measurement behind each default."""

    # The precision of a standardized information entry, relative to that of a standardized score.
    information_ratio: float = 0.03
    # A chain's norm bound, relative to the expected squared norm of a record.
    headroom: float = 3.0
    # The most of a record's remaining bound that its worst case in one family may take.
    max_spending_share: float = 0.8
    # The most of a chain's bound that an average record's worst case in one family may take.
    max_family_share: float = 0.4
    # A term is standardized by its deviation, or by its jump divided by this, whichever is larger.
    max_score_jump: float = math.inf
    max_information_jump: float = 4.0
    # The most of a cell's permitted precision that may come through fitted values; under 1. None omits that
    # limit, which lowers the noise but lets a plan's coefficients evade the floor. It is for measurements
    # only.
    fitted_value_share: float | None = 0.65


@dataclass(frozen=True)
class Allocation:
    precisions: Precisions
    # For each model.
    chains: NDArray[np.int64]
    # For each model: what it adds to a record's remaining squared norm. A chain's first has its bound.
    allowances: Floats
    max_spending_share: float
    # The answer's contribution to the noise floor.
    max_cell_precision: float
    # If False, every weight is 1 and the sensitivity is infinite, which only the reference accepts.
    is_clipped: bool = True


def allocate_noise(
    models: Sequence[Model], chains: Sequence[int], rho: float, max_cell_precision: float, tuning: Tuning
) -> Allocation:
    """Give every standardized effect the same noise, except where the floor or a short chain needs more."""
    cells, norms = CellPrecision(models), _ExpectedNorms(models)
    chain_indices, base = np.array(chains, np.int64), _compute_base_precisions(models, tuning)

    target = 2 * rho / tuning.headroom

    def compute_precisions(level: float) -> Precisions:
        return cells.limit_precisions(
            norms.scale_models(base, np.full(len(models), level)), max_cell_precision
        )

    lower = target / sum_in_order(norms.compute_means(base))
    upper = lower * _MAX_LEVEL_RATIO
    for _ in range(_BISECTION_STEP_COUNT):
        middle = math.sqrt(lower * upper)
        is_affordable = sum_in_order(norms.compute_means(compute_precisions(middle))) <= target
        lower, upper = (middle, upper) if is_affordable else (lower, middle)
    precisions = compute_precisions(lower)
    if tuning.fitted_value_share:
        precisions, loads = limit_fitted_values(
            models, precisions, tuning.fitted_value_share * max_cell_precision
        )
        precisions = cells.limit_precisions(precisions, max_cell_precision, loads)
    means = norms.compute_means(precisions)
    shares = means * (2 * rho / sum_in_order(means))
    chain_bounds = np.bincount(chain_indices, shares)
    factors = tuning.max_family_share * chain_bounds[chain_indices] / norms.compute_worst_cases(precisions)
    precisions = norms.scale_models(precisions, np.minimum(factors, 1.0))
    allowances = np.zeros(len(models))
    allowances[np.unique(chain_indices, return_index=True)[1]] = chain_bounds
    return Allocation(
        precisions, chain_indices, allowances, tuning.max_spending_share, cells.compute_maximum(precisions)
    )


def _compute_base_precisions(models: Sequence[Model], tuning: Tuning) -> Precisions:
    scores, information, residual_squares, record_counts = [], [], [], []
    for model in models:
        # An incomplete family then adds as much to the expected squared norm as a complete one.
        level = model.family.weight * model.family.weight / model.complete_share
        residual_scale = max(model.residual_deviation, model.response.jump / tuning.max_score_jump)
        information_level = math.sqrt(level * tuning.information_ratio) / model.mean_variance
        for term in model.terms:
            factor = term.weight / (residual_scale * max(term.deviation, term.jump / tuning.max_score_jump))
            scores.append(level * factor * factor / term.observed_share)
            factor = term.weight / max(term.deviation, term.jump / tuning.max_information_jump)
            information.append(information_level * factor * factor)
        square_scale = residual_scale * model.typical_max_residual
        residual_squares.append(level / (square_scale * square_scale) / 2)
        record_counts.append(level * tuning.information_ratio)
    return Precisions(*map(np.array, (scores, information, residual_squares, record_counts)))


class _ExpectedNorms:
    """Estimates what a record adds to its squared norm in each model, as if the terms were independent."""

    def __init__(self, models: Sequence[Model]) -> None:
        terms = [term for model in models for term in model.terms]
        self._owners = np.repeat(np.arange(len(models)), [len(model.terms) for model in models])
        self._term_variances = np.array(
            [term.deviation * term.deviation * term.observed_share for term in terms]
        )
        self._squared_jumps = np.square([term.jump for term in terms])
        self._complete_shares = np.array([model.complete_share for model in models])
        self._mean_variances = np.array([model.mean_variance for model in models])
        self._residual_variances = np.square([model.residual_deviation for model in models])
        self._max_squares = np.square([model.typical_max_residual for model in models])
        self._response_jumps = np.square([model.response.jump for model in models])

    def scale_models(self, precisions: Precisions, factors: Floats) -> Precisions:
        return Precisions(
            precisions.scores * factors[self._owners],
            precisions.information * np.sqrt(factors)[self._owners],
            precisions.residual_squares * factors,
            precisions.record_counts * factors,
        )

    def compute_means(self, precisions: Precisions) -> Floats:
        tail_squares = np.minimum(
            np.maximum(3 * self._residual_variances, self._response_jumps), self._max_squares
        )
        norms = self._compute_norms(
            precisions, self._residual_variances, self._residual_variances * tail_squares
        )
        return self._complete_shares * norms

    def compute_worst_cases(self, precisions: Precisions) -> Floats:
        """Return the squared norms of a complete record with average terms and the largest residual."""
        return self._compute_norms(precisions, self._max_squares, self._max_squares * self._max_squares)

    def _compute_norms(self, precisions: Precisions, squares: Floats, fourth_powers: Floats) -> Floats:
        diagonal = precisions.information * self._term_variances
        traces = np.bincount(self._owners, diagonal)
        trace_variances = np.bincount(self._owners, diagonal * precisions.information * self._squared_jumps)
        return (
            np.bincount(self._owners, precisions.scores * self._term_variances) * squares
            + (traces * traces + trace_variances) * self._mean_variances * self._mean_variances / 2
            + precisions.residual_squares * fourth_powers
            + precisions.record_counts
        )
