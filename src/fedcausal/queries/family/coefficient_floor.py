"""The part of the noise floor that depends on the coefficients, which a dishonest coordinator may choose.

A fitted value F(predictor) is a function of several variables at once. With steep coefficients it is the
indicator of one cell, and with mild ones many families together can average out that cell's count. So the
contrasts of `noise_floor.py` also move the sums through F, and through the variance function F'.

If variable a changes the predictor by at most d_a, a contrast over n variables changes F by at most the
product of their d_a and the largest n-th derivative of F. For each set W of regressors:

- With three variables, the derivative is the largest anywhere. That covers all cells of three or more
  variables, because the contrast may hold the further ones fixed.
- With fewer, the other variables follow their marginals, and the derivative is its mean over a normal
  predictor.

A spline can be constant on the real values, and then shifts the predictor as the intercept does. So each
term outside W adds its largest possible offset to the predictor.

Under the log link, the response has a weight that is a function of the predictor too, and the exposure
multiplies F. So each set is also measured together with each of these two variables, whose jump multiplies
the contrast of the weight or of F.

That mean, and the deviation that stands for a term outside W, are estimates rather than bounds.
`measurements/aimed_plans.py` checks the result against the real sums of plans that aim at a cell.
"""

import math
from collections.abc import Iterable, Sequence
from functools import cache, reduce
from itertools import combinations
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_kernel
from fedcausal.queries.family.features import FeatureTable, Floats
from fedcausal.queries.family.models import Model, get_largest_value
from fedcausal.queries.family.noise_floor import (
    ABSENT,
    CellLoads,
    Precisions,
    encode_sets,
    index_variables,
    split_precisions,
)

_SET_SIZE = 3
# Bit i of a mask selects member i of a set.
_FULL_MASK = 2**_SET_SIZE - 1
# The largest magnitudes of the logistic function's derivatives of order 0 to 4.
_LOGISTIC_DERIVATIVES = np.array([1.0, 0.25, 0.0963, 0.125, 0.128])
# Likewise of 1 / sqrt(1 + exp(2 z)) up to order 3. The log link's weight is that function, and its fitted
# value the mirror image. From order 1, they are also at most the tail factors times exp(2 z).
_WEIGHT_DERIVATIVES = np.array([1.0, 0.385, 0.277, 0.533])
_WEIGHT_TAIL_FACTORS = np.array([1.0, 2.0, 4.0])
_LEVEL_STEP_COUNT = 12
# The classes of sums that are limited separately. The last has the intercept and terms that may act like it.
_SCORES, _INFORMATION, _SQUARES, _UNCENTERED_SCORES = range(4)
# By class: the relative cap, at most 1, on a load in a full cell.
_PRIORITIES = np.array([1.0, 0.5, 0.05, 0.5])


class _Loads(NamedTuple):
    """The precision that one model's fitted values give the cells of each set of its regressors."""

    # For each set.
    keys: NDArray[np.int64]
    # For each set and term: the members that the term has.
    masks: NDArray[np.uint8]
    # For each set and term: whether its score has a load. For each term: the class of that load.
    is_loaded: NDArray[np.bool_]
    score_classes: NDArray[np.intp]
    # With the axes (class, mask of the term, set).
    values: Floats


def limit_fitted_values(
    models: Sequence[Model], precisions: Precisions, limit: float
) -> tuple[Precisions, CellLoads]:
    """Lower the precision of the sums through which the fitted values take a cell above `limit`."""
    indices = index_variables(models)
    parts = [
        _measure_model(model, own, indices)
        for model, own in zip(models, split_precisions(models, precisions), strict=True)
    ]
    keys, first_sets, cells = np.unique(
        np.concatenate([part.keys for part in parts]), return_index=True, return_inverse=True
    )
    loads = np.concatenate([part.values for part in parts], axis=2).reshape(-1, len(cells))

    def sum_cells(rows: Iterable[Floats]) -> Floats:
        return np.bincount(cells, reduce(np.add, rows)).astype(np.float64)[cells]

    # Each load of a full cell is capped at a common level, so the small ones stay. The total is concave in
    # the level, so scaling a level by the room that it leaves never overshoots.
    totals = sum_cells(loads)
    is_full = totals > limit
    caps = np.full(len(cells), np.inf)
    loads, cells = loads.compress(is_full, axis=1), cells[is_full]
    levels = limit / sum_cells((row > 0).astype(np.float64) for row in loads)
    for _ in range(_LEVEL_STEP_COUNT):
        class_caps = levels * _PRIORITIES[:, None]
        levels *= limit / sum_cells(
            np.minimum(row, class_caps[index // (_FULL_MASK + 1)]) for index, row in enumerate(loads)
        )
    caps[is_full] = levels
    factors, square_factors = [], []
    for part, own_caps in zip(
        parts, np.split(caps, np.cumsum([len(part.keys) for part in parts])[:-1]), strict=True
    ):
        sets = np.flatnonzero(own_caps < np.inf)
        excess = part.values[:, :, sets] / (_PRIORITIES[:, None, None] * own_caps[sets])
        masks, positions = part.masks[sets], np.arange(len(sets))[:, None]
        by_term = [
            excess[part.score_classes, masks, positions] * part.is_loaded[sets],
            excess[_INFORMATION, masks, positions],
        ]
        factors.append(1 / np.max(by_term, axis=1, initial=1.0))
        square_factors.append(1 / excess[_SQUARES].max(initial=1.0))
    score_factors, entry_factors = np.concatenate(factors, axis=1)
    limited = Precisions(
        precisions.scores * score_factors,
        precisions.information * np.sqrt(entry_factors),
        precisions.residual_squares * square_factors,
        precisions.record_counts,
    )
    return limited, CellLoads(keys, np.minimum(totals, limit)[first_sets])


@cache
def _list_sets(variable_count: int) -> NDArray[np.intp]:
    """Return the sets of up to three of the variables 1 to `variable_count`, padded with 0."""
    variables = range(1, variable_count + 1)
    return np.array(
        [
            (*members, 0, 0, 0)[:_SET_SIZE]
            for size in range(_SET_SIZE + 1)
            for members in combinations(variables, size)
        ]
    )


def _measure_model(model: Model, own: Precisions, indices: dict[str, int]) -> _Loads:
    loads = _measure_sets(model, own, indices, None)
    if model.family.link != "log":
        return loads
    outcomes = filter(None, (model.response, model.exposure))
    parts = [loads, *(_measure_sets(model, own, indices, outcome) for outcome in outcomes)]
    return _Loads(
        np.concatenate([part.keys for part in parts]),
        np.concatenate([part.masks for part in parts]),
        np.concatenate([part.is_loaded for part in parts]),
        loads.score_classes,
        np.concatenate([part.values for part in parts], axis=2),
    )


def _measure_sets(
    model: Model, own: Precisions, indices: dict[str, int], outcome: FeatureTable | None
) -> _Loads:
    """The cell of each set also has the variable of `outcome`, which is the response or the exposure."""
    names = sorted({factor.variable for term in model.terms for factor in term.factors})
    positions = {name: position for position, name in enumerate(names, 1)}
    variables = np.array(
        [[*(positions[item.variable] for item in term.factors), 0, 0][:2] for term in model.terms]
    )
    jumps, deviations, coefficients = np.array(
        [(term.jump, term.deviation, abs(term.coefficient)) for term in model.terms]
    ).T
    # Entry (a, b) bounds the predictor's contrast over a and b, and entry (a, 0) that of a's main effects.
    changes = np.zeros((len(names) + 1, len(names) + 1))
    for first, second in (variables.T, variables.T[::-1]):
        np.add.at(changes, (first, second), coefficients * jumps * (first > 0))
    for name, limit in _measure_main_ranges(model).items():
        changes[positions[name], 0] = min(changes[positions[name], 0], limit)
    sets = _list_sets(len(names))
    padding = ((sets == 0) << np.arange(_SET_SIZE)).sum(axis=1)

    has_variable = (variables.T[:, None] == np.arange(len(names) + 1)[:, None]).any(axis=0).astype(np.uint8)
    has_variable[0] = 0
    masks = has_variable[sets[:, 0]] | has_variable[sets[:, 1]] << 1 | has_variable[sets[:, 2]] << 2
    is_inside = np.bitwise_count(masks) == np.count_nonzero(variables, axis=1)
    offsets = jumps * [
        max((item.max_offset / item.jump for item in term.factors), default=0.0) for term in model.terms
    ]
    shifts = np.zeros(len(sets))
    for index in np.flatnonzero(coefficients * offsets).tolist():
        shifts += coefficients[index] * offsets[index] * (masks[:, index] == 0)
    fitted_contrasts, variance_contrasts = _bound_contrasts(model, sets, changes, shifts, outcome)
    masks |= padding.astype(np.uint8)[:, None]

    def sum_by_mask(weights: Floats, free_values: Floats) -> Floats:
        sums = np.zeros((_FULL_MASK + 1, len(sets)))
        _add_by_mask(masks, is_inside, weights * jumps * jumps, weights * free_values * free_values, sums)
        return sums

    # A centered term outside the set correlates with a contrast of F only through its own coefficient.
    correlations = np.minimum(coefficients * deviations, 1.0) * (model.family.link != "identity")
    means = jumps * [
        max((item.max_mean / item.jump for item in term.factors), default=1.0) for term in model.terms
    ]
    free_values = np.maximum(deviations * correlations, means)
    score_classes = np.where(means > 0, _UNCENTERED_SCORES, _SCORES)
    information = sum_by_mask(own.information, np.maximum(deviations, offsets))
    loads = np.zeros((len(_PRIORITIES), *information.shape))
    squared_fits, squared_contrasts = np.square(fitted_contrasts), np.square(variance_contrasts)
    if outcome is None:
        # If the terms have every member, `noise_floor.py` counts a change u of the same sum, and this module
        # a change v. Together they have the square u**2 + v**2 + 2 u v.
        squared_fits[0] += 2 * model.response.max_mean * fitted_contrasts[0]
        squared_contrasts[0] += 2 * model.mean_variance * variance_contrasts[0]
    for score_class in (_SCORES, _UNCENTERED_SCORES):
        # Reversing the masks complements them: the fitted value supplies the members that the terms lack.
        loads[score_class] = (
            sum_by_mask(own.scores * (score_classes == score_class), free_values) * squared_fits[::-1]
        )
    squared_contrasts, all_masks = squared_contrasts[::-1] / 2, np.arange(_FULL_MASK + 1)
    for mask in all_masks:
        loads[_INFORMATION] += information * information[mask] * squared_contrasts[all_masks | mask]
    # The product rule gives the contrast of the squared residual, whose level includes the response's jump.
    fitted_contrasts[0] += model.response.jump
    complements = np.take_along_axis(fitted_contrasts, (_FULL_MASK ^ padding) & ~all_masks[:, None], axis=0)
    loads[_SQUARES, 0] = own.residual_squares * np.square(reduce(np.add, fitted_contrasts * complements))
    members = np.array([ABSENT, *(indices[name] for name in names)], np.int64)[sets]
    if outcome:
        members = np.pad(members, ((0, 0), (0, 1)), constant_values=indices[outcome.variable])
    if outcome is model.response:
        # `noise_floor.py` has the response's own cell.
        loads[:, :, 0] = 0
    return _Loads(encode_sets(members), masks, is_inside | (free_values > 0), score_classes, loads)


@compile_kernel
def _add_by_mask(
    masks: NDArray[np.uint8],
    is_inside: NDArray[np.bool_],
    inside_values: Floats,
    outside_values: Floats,
    sums: Floats,
) -> None:
    """For each set, add each term's value to the row of its mask."""
    for index in range(len(masks)):
        for term in range(masks.shape[1]):
            inside_value, outside_value = inside_values[term], outside_values[term]
            sums[masks[index, term], index] += inside_value if is_inside[index, term] else outside_value


def _bound_derivatives(
    model: Model, total_step: Floats, is_triple: NDArray[np.bool_], outcome: FeatureTable | None
) -> Floats:
    """Return bounds with the axes (residual or variance function, order from 0 to 3, set).

    The residual's entry of order 0 is its mean, and the variance function's its excess over `mean_variance`.
    """
    intercept, link, mean = model.terms[0].coefficient, model.family.link, model.response.mean
    spread = model.predictor_deviation * model.predictor_deviation / 2
    derivatives = np.zeros((2, 4, len(total_step)))
    if link == "identity":
        derivatives[0, :2] = abs(intercept) + total_step, np.ones(len(total_step))
        return derivatives

    def limit_derivatives(largest: Floats, typical: Floats) -> Floats:
        return np.where(is_triple, largest[:, None], np.minimum(largest[:, None], typical))

    if link == "logit":
        # The first derivative bounds the others. It is concave in the odds of the rarer outcome up to 1, so
        # its value at their mean bounds its mean.
        rare_odds = np.minimum(_exponentiate(total_step + spread - abs(intercept)), 1.0)
        values = limit_derivatives(_LOGISTIC_DERIVATIVES, rare_odds / ((1 + rare_odds) * (1 + rare_odds)))
        derivatives[:] = values[:-1], values[1:]
        # The mean fitted value lies between these two.
        odds = _exponentiate(intercept / np.sqrt([1.0, 1 + math.pi / 4 * spread]))
        fitted, max_misfit = odds / (1 + odds), 1.0
    else:
        limit = model.max_variance
        ratios = _exponentiate(total_step + 2 * spread + intercept) / limit
        weights = limit_derivatives(
            _WEIGHT_DERIVATIVES[1:], _WEIGHT_TAIL_FACTORS[:, None] * (ratios * ratios)
        )
        if outcome is model.response:
            derivatives[0, 1:] = model.response.jump * weights
            return derivatives
        derivatives[:] = limit_derivatives(
            limit * _WEIGHT_DERIVATIVES, _exponentiate(total_step + spread + intercept)
        )
        if outcome:
            return derivatives * (outcome.jump / get_largest_value(outcome))
        derivatives[0, 1:] += (mean + model.response.max_offset) * weights
        fitted, max_misfit = _exponentiate(intercept + np.array([0.0, spread])), max(limit, mean)
        if model.exposure:
            # The exposure can lower the fitted value to 0.
            fitted = np.append(fitted, 0.0)
    misfit = np.abs(fitted - mean).max() + derivatives[0, 1] * total_step
    derivatives[0, 0] = np.where(is_triple, max_misfit, np.minimum(misfit, max_misfit))
    derivatives[1, 0] = np.maximum(derivatives[1, 0] - model.mean_variance, 0.0)
    return derivatives


def _measure_main_ranges(model: Model) -> dict[str, float]:
    """Return the range of the sum of each variable's main effects, which no change of the variable exceeds.

    For the indicators of many levels it is far below the sum of their coefficients. Like a jump, it is
    larger if the variable has copies.
    """
    sums: dict[tuple[str, float], Floats] = {}
    for term in model.terms:
        if len(term.factors) == 1 and term.coefficient:
            [table] = term.factors
            # Features with different periods have different codes.
            key = table.variable, table.period
            sums[key] = sums.get(key, 0.0) + term.coefficient * term.unit * table.copy_factor * table.integers
    ranges: dict[str, float] = {}
    for (name, _), values in sums.items():
        ranges[name] = ranges.get(name, 0.0) + float(np.ptp(values))
    return ranges


def _bound_contrasts(
    model: Model, sets: NDArray[np.intp], changes: Floats, shifts: Floats, outcome: FeatureTable | None
) -> tuple[Floats, Floats]:
    """Return the contrasts of F and of F' over each mask of each set. Mask 0 has their mean error.

    `shifts` bounds the offset that the terms outside each set add to the predictor.
    """
    steps = np.cumsum(changes, axis=1)[:, -1][sets].T
    derivatives = _bound_derivatives(model, steps[0] + steps[1] + steps[2] + shifts, sets[:, -1] > 0, outcome)
    if model.family.link == "logit":
        # The logistic function saturates: 4 tanh(d / 4) is at most this.
        steps = steps / np.sqrt(1 + steps * steps / 24)
    contrasts = np.zeros((2, _FULL_MASK + 1, len(sets)))
    contrasts[:, 0] = derivatives[:, 0]
    # The chain rule: one summand for each partition of the members into single variables and products.
    for index in range(_SET_SIZE):
        first, second = (other for other in range(_SET_SIZE) if other != index)
        joint_step = changes[sets[:, first], sets[:, second]] * (sets[:, second] > 0)
        contrasts[:, 1 << index] = derivatives[:, 1] * steps[index]
        contrasts[:, _FULL_MASK ^ (1 << index)] = (
            derivatives[:, 2] * (steps[first] * steps[second]) + derivatives[:, 1] * joint_step
        )
        contrasts[:, _FULL_MASK] += derivatives[:, 2] * (joint_step * steps[index])
    contrasts[:, _FULL_MASK] += derivatives[:, 3] * math.prod(steps)
    return contrasts[0], contrasts[1]


def _exponentiate(values: Floats) -> Floats:
    """Return at least exp(values) up to 32, from basic operations: `np.exp` may differ between CPUs."""
    result = 1 / (1 - np.minimum(values, 32.0) / 256)
    for _ in range(8):
        result *= result
    return result
