"""Selects each variable's parents under an order, and moves one variable within it.

The parents are those that a grow-shrink search selects among the earlier features. A move refits only the two
variables of each swap, as in best order score search (Andrews et al., NeurIPS 2023).
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.order.stepwise import (
    PARENT,
    USEFUL,
    Fits,
    Model,
    compute_pair_cost,
    create_fits,
    fit_feature,
)
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import MIN_PROPOSED_EFFECT, MIN_RESIDUAL_VARIANCE, PROPOSAL_Z
from fedcausal.numerics.compilation import borrow_arrays, compile_shared_subroutine, compile_subroutine
from fedcausal.numerics.kernels import compile_cached
from fedcausal.protocol.tester import Correlations


class OrderFit(NamedTuple):
    # [effect, cause]
    is_parent: NDArray[np.bool_]
    # By variable.
    costs: Floats


def fit_parents(model: Model, order: Indices) -> OrderFit:
    """Select the parents of the variables that `order` lists."""
    size, fits = len(model.starts) - 1, create_fits(model)
    owners, is_parent = np.repeat(np.arange(size), np.diff(model.starts)), np.zeros((size, size), np.bool_)
    _fit_order(model, order.copy(), fits)
    features, parents = np.nonzero(fits.roles[: len(owners)] == PARENT)
    is_parent[owners[features], owners[parents]] = True
    np.fill_diagonal(is_parent, False)
    return OrderFit(is_parent, np.bincount(owners, fits.costs[: len(owners)], size).astype(np.float64))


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
def _fit_order(model: Model, order: Indices, fits: Fits) -> None:
    model, order, fits = borrow_arrays((model, order, fits))
    fit_order(model, order, fits)
