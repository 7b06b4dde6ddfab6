"""Selects each variable's parents under an order, and moves one variable within it.

The parents are those that a grow-shrink search selects among the earlier features. A move refits only the two
variables of each swap, as in best order score search (Andrews et al., NeurIPS 2023).
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.order.stepwise import PARENT, USEFUL, Fits, Model, create_fits, fit_feature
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
def _list_features(starts: Indices, variable: int) -> range:
    """An unsigned index saves numba's check for a negative one, which doubles the time of a swap."""
    return range(np.uint64(starts[np.uint64(variable)]), np.uint64(starts[np.uint64(variable + 1)]))


@compile_subroutine
def _refit_variable(
    model: Model, variable: int, other: int, is_added: bool, fits: Fits, is_trial: bool
) -> float:
    """Refit `variable` after `other` became or ceased to be a candidate. Return the change in cost.

    `fits.is_candidate` has the variables before both.
    """
    starts, change = model.starts, 0.0
    role, sign = (USEFUL, 1.0) if is_added else (PARENT, -1.0)
    for feature in _list_features(starts, variable):
        is_affected = False
        for index in _list_features(starts, other):
            is_affected |= fits.roles[feature, index] == role
        if is_affected:
            _set_candidate(starts, other, fits.is_candidate, is_added)
            for index in _list_features(starts, variable):
                fits.is_candidate[index] = index < feature
            change += fit_feature(model, np.int64(feature), fits.is_candidate, fits, is_trial)
            _set_candidate(starts, other, fits.is_candidate, False)
            _set_candidate(starts, variable, fits.is_candidate, False)
        else:
            for index in _list_features(starts, other):
                cost = fits.pair_costs[feature, index] * sign
                change += cost
                if not is_trial:
                    fits.costs[feature] += cost
    return change


@compile_subroutine
def _set_candidate(starts: Indices, variable: int, is_candidate: NDArray[np.bool_], value: bool) -> None:
    """A plain loop would become a call of memset, and most variables have one feature."""
    first = np.uint64(starts[np.uint64(variable)])
    is_candidate[first] = value
    for feature in range(first + np.uint64(1), np.uint64(starts[np.uint64(variable + 1)])):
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
) -> None:
    """Swap the variable at `position` towards `stop`. `changes` receives the cost change of each position.

    A trial changes neither `order` nor the other variables' fits.
    """
    model, order, is_ordered, fits, changes = borrow_arrays((model, order, is_ordered, fits, changes))
    starts, variable, step = model.starts, order[position], 1 if stop > position else -1
    for index, other in enumerate(order):
        _set_candidate(starts, other, fits.is_candidate, index < position)
    best_change, change, is_fixed = 0.0, 0.0, is_ordered[variable]
    for index in range(position + step, stop + step, step):
        other = order[index]
        if is_fixed[other] or change > best_change + barrier:
            break
        _set_candidate(starts, other, fits.is_candidate, False)
        change += _refit_variable(model, other, variable, step < 0, fits, is_trial)
        change += _refit_variable(model, variable, other, step > 0, fits, False)
        _set_candidate(starts, other, fits.is_candidate, step > 0)
        changes[index], best_change = change, min(best_change, change)
        if not is_trial:
            order[index - step], order[index] = other, variable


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
