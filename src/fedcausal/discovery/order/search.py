"""Proposes a causal order and each variable's parents, by best order score search (BOSS).

The cost of an order sums, over the features, the logarithm of the residual variance given the parents that a
grow-shrink search selects among earlier features, plus a penalty for each parent. Each variable in turn moves
to its best position (Andrews et al., NeurIPS 2023). See journal/order-search.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.order.stepwise import (
    PARENT,
    USEFUL,
    Fits,
    Model,
    compute_pair_cost,
    copy_fit,
    create_fits,
    fit_feature,
)
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import MIN_PROPOSED_EFFECT, MIN_RESIDUAL_VARIANCE, PROPOSAL_Z
from fedcausal.numerics.compilation import borrow_arrays, compile_shared_subroutine, compile_subroutine
from fedcausal.numerics.kernels import compile_cached
from fedcausal.protocol.tester import Correlations

_MAX_SWEEP_COUNT = 30
# A move stops once it has cost this many times the penalties of the variable's edges.
_MAX_BARRIER = 3.0


class Proposal(NamedTuple):
    order: Indices
    # [effect, cause]
    is_parent: NDArray[np.bool_]


class Optimum(NamedTuple):
    """The result of one local search."""

    order: Indices
    # [effect, cause]
    is_parent: NDArray[np.bool_]
    # By variable.
    costs: Floats


def propose_order(
    correlations: Correlations, orders: Sequence[Indices], must_precede: NDArray[np.bool_], is_near_best: bool
) -> Proposal:
    """Improve each of `orders`, which list the variables and obey `must_precede`. Return the best."""
    best = list_optima(create_model(correlations), orders, must_precede, is_near_best)[0]
    return Proposal(best.order, best.is_parent)


def fit_parents(model: Model, order: Indices, must_precede: NDArray[np.bool_]) -> Optimum:
    """Select the parents without changing `order`."""
    return list_optima(model, [order], np.ones_like(must_precede), is_near_best=True)[0]


def create_model(
    correlations: Correlations, min_effect: float = MIN_PROPOSED_EFFECT, z_score: float = PROPOSAL_Z
) -> Model:
    starts, matrix, errors = correlations
    variances = np.where(errors < np.inf, errors, 1.0) ** 2
    # A ridge keeps noisy and nearly singular correlations positive definite on small sets.
    ridges = MIN_RESIDUAL_VARIANCE / 2 + 2 * np.sqrt(np.sort(variances, axis=1)[:, len(matrix) // 4])
    # Conditioning on a close correlate amplifies the errors of a feature.
    squares = (
        matrix
        * matrix
        / np.outer(matrix.diagonal(), matrix.diagonal())
        * ~np.eye(len(matrix), dtype=np.bool_)
    )
    gains = 1 / np.sqrt(np.maximum(1 - squares.max(axis=1), MIN_RESIDUAL_VARIANCE))
    penalties = min_effect**2 + z_score**2 * variances * np.outer(gains, gains)
    return Model(starts, matrix + np.diag(ridges), penalties, ridges / 2)


def list_optima(
    model: Model, orders: Sequence[Indices], must_precede: NDArray[np.bool_], is_near_best: bool
) -> list[Optimum]:
    """Like `propose_order`, with the result of every order. The best is first."""
    starts, matrix, penalties, *_ = model
    is_ordered = must_precede | must_precede.T
    owners = np.repeat(np.arange(len(starts) - 1), np.diff(starts))
    least_cost, optima = math.inf, list[Optimum]()
    for trial in map(np.copy, orders):
        # A poor order needs many weak edges. Strong ones alone come close to the best at a tenth of the cost.
        for factor in () if is_near_best else (4, 2):
            coarse = model._replace(penalties=penalties + (factor * MIN_PROPOSED_EFFECT) ** 2)
            _search_order(coarse, trial, is_ordered, owners, create_fits(model), 1)
        trial_fits = create_fits(model)
        _search_order(model, trial, is_ordered, owners, trial_fits, 1 if is_near_best else 3)
        is_parent = np.zeros_like(must_precede)
        features, parents = np.nonzero(trial_fits.roles[: len(matrix)] == PARENT)
        is_parent[owners[features], owners[parents]] = True
        np.fill_diagonal(is_parent, False)
        position = len(optima)
        if (cost := math.fsum(trial_fits.costs[: len(matrix)])) < least_cost - MIN_PROPOSED_EFFECT**2 / 4:
            least_cost, position = cost, 0
        costs = np.bincount(owners, trial_fits.costs[: len(matrix)], len(is_parent)).astype(np.float64)
        optima.insert(position, Optimum(trial, is_parent, costs))
    return optima


@compile_subroutine
def _refit_variable(
    model: Model, variable: int, other: int, is_candidate: NDArray[np.bool_], fits: Fits, is_trial: bool
) -> float:
    """Refit `variable` after `other` became or ceased to be a candidate. Return the change in cost."""
    starts, change = model.starts, 0.0
    role = USEFUL if is_candidate[starts[other]] else PARENT
    for feature in range(starts[variable], starts[variable + 1]):
        is_affected = False
        for index in range(starts[other], starts[other + 1]):
            is_affected |= fits.roles[feature, index] == role
        if is_affected:
            change += fit_feature(model, feature, is_candidate, fits, is_trial)
        elif model.is_pairwise:
            for index in range(starts[other], starts[other + 1]):
                cost = compute_pair_cost(model, fits, feature, feature, index) * (1 if role == USEFUL else -1)
                change += cost
                fits.costs[feature] += 0.0 if is_trial else cost
        is_candidate[feature] = True
    _set_candidate(starts, variable, is_candidate, False)
    return change


@compile_subroutine
def _set_candidate(starts: Indices, variable: int, is_candidate: NDArray[np.bool_], value: bool) -> None:
    for feature in range(starts[variable], starts[variable + 1]):
        is_candidate[feature] = value


@compile_shared_subroutine
def move_variable(
    model: Model,
    order: Indices,
    position: int,
    stop: int,
    barrier: float,
    is_ordered: NDArray[np.bool_],
    fits: Fits,
    is_trial: bool,
    changes: Floats,
) -> tuple[int, float]:
    """Swap the variable at `position` towards `stop`. Return the best position passed, and its cost change.

    A trial changes neither `order` nor the other variables' fits. `changes` receives the cost change of each
    position passed.
    """
    model, order, is_ordered, fits = borrow_arrays((model, order, is_ordered, fits))
    starts, variable, step = model.starts, order[position], 1 if stop > position else -1
    is_candidate = fits.is_candidate
    for index, other in enumerate(order):
        _set_candidate(starts, other, is_candidate, index < position)
    best_position, best_change, change = position, 0.0, 0.0
    for index in range(position + step, stop + step, step):
        other = order[index]
        if is_ordered[variable, other] or change > best_change + barrier:
            break
        _set_candidate(starts, other, is_candidate, False)
        _set_candidate(starts, variable, is_candidate, step < 0)
        change += _refit_variable(model, other, variable, is_candidate, fits, is_trial)
        _set_candidate(starts, variable, is_candidate, False)
        _set_candidate(starts, other, is_candidate, step > 0)
        change += _refit_variable(model, variable, other, is_candidate, fits, False)
        changes[index] = change
        if change < best_change + 1e-7:
            best_position, best_change = index, min(change, best_change)
        if not is_trial:
            order[index - step], order[index] = other, variable
    return best_position, best_change


@compile_subroutine
def fit_order(model: Model, order: Indices, fits: Fits) -> None:
    """Select the parents of every feature. `fits` must be new."""
    for variable in order:
        for feature in range(model.starts[variable], model.starts[variable + 1]):
            fit_feature(model, feature, fits.is_candidate, fits, False)
            fits.is_candidate[feature] = True


@compile_cached(error_model="numpy")
def _search_order(
    model: Model,
    order: Indices,
    is_ordered: NDArray[np.bool_],
    owners: Indices,
    fits: Fits,
    max_idle_count: int,
) -> None:
    """`is_ordered` marks the pairs that may not swap. `owners` has the variable of each feature."""
    model, order, is_ordered, fits = borrow_arrays((model, order, is_ordered, fits))
    starts, size = model.starts, len(model.matrix)
    fit_order(model, order, fits)
    least_gain, idle_count, changes = MIN_PROPOSED_EFFECT**2 / 4, 0, np.empty(len(order))
    for sweep in range(_MAX_SWEEP_COUNT):
        gain = 0.0
        # Without a gain, a variable drifts as far as it can at no cost, which unblocks the moves of others.
        for variable in (order[::-1] if sweep % 2 else order).copy():
            position, barrier, first = 0, 0.0, starts[variable]
            while order[position] != variable:
                position += 1
            for feature in range(first, starts[variable + 1]):
                for other in range(size):
                    if fits.roles[feature, other] == PARENT or (
                        fits.roles[other, feature] == PARENT and owners[other] != variable
                    ):
                        barrier += _MAX_BARRIER * model.penalties[feature, other]
                copy_fit(fits, feature, size + feature - first, True)
            best_position, best_change, best_rank = position, 0.0, np.inf
            for stop in (0, len(order) - 1):
                if stop != position:
                    found, change = move_variable(
                        model, order, position, stop, barrier, is_ordered, fits, True, changes
                    )
                    for feature in range(first, starts[variable + 1]):
                        copy_fit(fits, size + feature - first, feature, True)
                    rank = change - least_gain * ((stop == 0) == (sweep % 2 == 0))
                    if rank < best_rank:
                        best_position, best_change, best_rank = found, change, rank
            gain -= best_change
            if best_position != position:
                move_variable(model, order, position, best_position, np.inf, is_ordered, fits, False, changes)
        idle_count = 0 if gain > MIN_PROPOSED_EFFECT**2 else idle_count + 1
        if idle_count >= max_idle_count:
            break
