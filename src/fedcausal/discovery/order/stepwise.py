"""Grow-shrink selection of each feature's parents, for the order search.

A fit keeps the inverse of its parents' covariances. So adding or removing one of k parents among n features
takes about k * n operations, where a new factorization would take k * k * n / 2. See journal/search-time.md.
"""

from typing import NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.numerics.arithmetic import compute_logarithm
from fedcausal.numerics.compilation import borrow_arrays, compile_shared_subroutine, compile_subroutine
from fedcausal.numerics.row_operations import ROW_ALIGNMENT, subtract_rows
from fedcausal.numerics.simd import allocate_aligned

# Bounds the time on cliques. Tests add any further parents.
_MAX_PARENT_COUNT = 160
# A useful feature would be added if it became a candidate.
USEFUL, PARENT = 1, 2
# Covers the rounding errors between a comparison of products and that of their quotients.
_ROUNDING_FACTOR = 1 + 1e-9


class Model(NamedTuple):
    starts: Indices
    matrix: Floats
    # The squared partial correlation that each pair of features needs for an edge.
    penalties: Floats
    # A residual variance below this is noise.
    floors: Floats
    # A partial covariance may be biased by this share of the covariance that the parents explain.
    bias_share: float = 0.0
    # The cost of a fit is the pairwise score of `sampling.py`, instead of the penalized log likelihood.
    is_pairwise: bool = False


class Fits(NamedTuple):
    """Each row is a regression: one for each feature, then spare ones for a variable, then one for trials."""

    counts: Indices
    costs: Floats
    # Shape (row, parent).
    parents: Indices
    slopes: Floats
    # Shape (row, parent, parent).
    precisions: Floats
    # Shape (row, feature): each feature's covariance with the target and its variance, given the parents.
    covariances: Floats
    variances: Floats
    roles: NDArray[np.int8]
    # The cost of each feature if it is a candidate and no parent. Only the pairwise score has any.
    pair_costs: Floats
    # Scratch space, by parent and by feature.
    weights: Floats
    update: Floats
    # One byte for each feature, and the same memory as words.
    flags: NDArray[np.bool_]
    flag_words: NDArray[np.uint64]
    is_candidate: NDArray[np.bool_]


def pad_model(model: Model) -> Model:
    """Add columns of zeros, so that each row starts at a cache line and has whole vectors."""
    length = -(-len(model.matrix) // ROW_ALIGNMENT) * ROW_ALIGNMENT
    return model._replace(
        matrix=_pad_rows(model.matrix, length),
        penalties=_pad_rows(model.penalties, length),
        floors=_pad_rows(model.floors, length),
    )


def _pad_rows(values: Floats, length: int) -> Floats:
    padded = allocate_aligned((*values.shape[:-1], length), np.float64)
    padded[..., : values.shape[-1]] = values
    return padded


def create_fits(model: Model) -> Fits:
    """Return regressions without parents."""
    size, length = model.matrix.shape
    row_count, width = size + np.diff(model.starts).max() + 1, min(size, _MAX_PARENT_COUNT)
    flag_words = np.zeros(-(-length // 8), np.uint64)
    covariances, variances, pair_costs = allocate_aligned((3, row_count, length), np.float64)
    covariances[:size], variances[:size, :size] = model.matrix, model.matrix.diagonal()
    return Fits(
        counts=np.zeros(row_count, np.int64),
        costs=np.zeros(row_count),
        parents=np.empty((row_count, width), np.int64),
        slopes=np.empty((row_count, width)),
        # With the row as the second axis, the memory of the unused parents is contiguous and stays unmapped.
        precisions=np.empty((width, row_count, width)),
        covariances=covariances,
        variances=variances,
        roles=np.zeros((row_count, length), np.int8),
        pair_costs=pair_costs,
        weights=np.empty(width),
        update=allocate_aligned((length,), np.float64),
        flags=flag_words.view(np.bool_)[:length],
        flag_words=flag_words,
        is_candidate=np.zeros(length, np.bool_),
    )


@compile_shared_subroutine
def fit_feature(
    model: Model, target: int, is_candidate: NDArray[np.bool_], fits: Fits, is_trial: bool
) -> float:
    """Grow and shrink the parents of `target`. Return the change in cost.

    A trial shrinks only once, and works on a copy.
    """
    model, is_candidate, fits = borrow_arrays((model, is_candidate, fits))
    row, cost = len(fits.costs) - 1 if is_trial else target, fits.costs[target]
    if is_trial:
        copy_fit(fits, target, row, False)
    penalties, parents, slopes = model.penalties[target], fits.parents[row], fits.slopes[row]
    covariances, variances, roles = fits.covariances[row], fits.variances[row], fits.roles[row]
    for position in range(fits.counts[row] - 1, -1, -1):
        if not is_candidate[parents[position]]:
            _remove_parent(model, fits, row, position)
    for _ in range(1 if is_trial else 3):
        while fits.counts[row] < len(parents):
            best = _find_best_candidate(model, fits, row, target, is_candidate)
            if best < 0:
                break
            _add_parent(model, fits, row, target, best)
        grown_count = fits.counts[row]
        while True:
            least, least_excess = -1, 0.0
            for position in range(fits.counts[row]):
                precision = fits.precisions[position, row, position]
                bias = _compute_squared_bias(model, target, parents[position], slopes[position] / precision)
                loss = slopes[position] ** 2 / precision
                excess = loss - penalties[parents[position]] * covariances[target] - bias * precision
                if excess < least_excess:
                    least, least_excess = position, excess
            if least < 0:
                break
            _remove_parent(model, fits, row, least)
        if fits.counts[row] == grown_count:
            break
    residual = covariances[target]
    for index in range(0 if is_trial else len(roles)):
        limit = penalties[index] * residual * variances[index]
        bias = _compute_squared_bias(model, target, index, covariances[index])
        roles[index] = covariances[index] * covariances[index] > limit + bias
    if model.is_pairwise:
        fits.costs[row] = _sum_pair_costs(model, fits, row, target, is_candidate)
    else:
        fits.costs[row] = compute_logarithm(residual)
    for parent in parents[: fits.counts[row]]:
        fits.costs[row] += 1.0 if model.is_pairwise else penalties[parent]
        roles[parent] = PARENT
    return fits.costs[row] - cost


@compile_subroutine
def _find_best_candidate(
    model: Model, fits: Fits, row: int, target: int, is_candidate: NDArray[np.bool_]
) -> int:
    """Return the feature whose gain exceeds its penalty most, or -1.

    A vectorized loop without divisions first flags the few candidates whose excess can be positive.
    """
    penalties, covariances, variances = model.penalties[target], fits.covariances[row], fits.variances[row]
    residual, best, best_excess, flags = covariances[target], -1, 0.0, fits.flags
    for index in range(len(flags)):
        square = covariances[index] * covariances[index]
        limit = penalties[index] * residual * variances[index]
        bias = _compute_squared_bias(model, target, index, covariances[index])
        flags[index] = is_candidate[index] & (square > limit) & (square * _ROUNDING_FACTOR > limit + bias)
    for word_index, word in enumerate(fits.flag_words):
        while word:
            index = 8 * word_index + int(np.int64(trailing_zeros(word))) // 8
            word &= word - np.uint64(1)
            gain = covariances[index] * covariances[index] / variances[index]
            is_valid = (variances[index] > model.floors[index]) & (residual - gain > model.floors[target])
            bias = _compute_squared_bias(model, target, index, covariances[index])
            excess = gain - penalties[index] * residual - bias / variances[index]
            if is_valid & (excess > best_excess):
                best, best_excess = index, excess
    return best


@compile_subroutine
def _compute_squared_bias(model: Model, target: int, feature: int, partial_covariance: float) -> float:
    bias = model.bias_share * (model.matrix[target, feature] - partial_covariance)
    return bias * bias


@compile_subroutine
def _compute_pair_cost(model: Model, fits: Fits, row: int, target: int, feature: int) -> float:
    """Return the squared partial correlation over its threshold, capped at 1, the cost of an edge."""
    covariance, variance = fits.covariances[row, feature], fits.variances[row, feature]
    variance = variance if variance > model.floors[feature] else model.floors[feature]
    limit = model.penalties[target, feature] * fits.covariances[row, target] * variance
    ratio = covariance * covariance / (limit + _compute_squared_bias(model, target, feature, covariance))
    return ratio if ratio < 1.0 else 1.0


@compile_subroutine
def _sum_pair_costs(
    model: Model, fits: Fits, row: int, target: int, is_candidate: NDArray[np.bool_]
) -> float:
    """The loops are vectorized, which a running sum with a fixed order of additions would prevent."""
    pair_costs, costs, count = fits.pair_costs[row], fits.update, len(model.matrix)
    for feature in range(len(costs)):
        pair_costs[feature] = _compute_pair_cost(model, fits, row, target, feature)
    for feature in range(len(costs)):
        costs[feature] = pair_costs[feature] * is_candidate[feature]
    while count > 1:
        upper_half = costs[count - count // 2 : count]
        for index in range(len(upper_half)):
            costs[index] += upper_half[index]
        count -= len(upper_half)
    return costs[0]


@compile_subroutine
def _add_parent(model: Model, fits: Fits, row: int, target: int, feature: int) -> None:
    count, parents, weights, update = fits.counts[row], fits.parents[row], fits.weights, fits.update
    source = model.matrix[feature]
    # The slopes of `feature` on the parents, and its covariances given them.
    for position in range(count):
        weights[position] = 0.0
    for position in range(count):
        covariance, precisions = source[parents[position]], fits.precisions[position, row]
        for other in range(count):
            weights[other] += covariance * precisions[other]
    for index in range(len(update)):
        update[index] = source[index]
    subtract_rows(update, model.matrix, 0, parents, weights, count)
    parents[count], weights[count], fits.slopes[row, count], fits.counts[row] = feature, -1.0, 0.0, count + 1
    for position in range(count + 1):
        fits.precisions[position, row, count] = fits.precisions[count, row, position] = 0.0
    _update_fit(fits, row, 1 / update[feature], update[target] / update[feature])


@compile_shared_subroutine
def _remove_parent(model: Model, fits: Fits, row: int, position: int) -> None:
    """The last parent takes its position."""
    model, fits = borrow_arrays((model, fits))
    last, parents, slopes, precisions = (
        fits.counts[row] - 1,
        fits.parents[row],
        fits.slopes[row],
        fits.precisions,
    )
    for other in range(last + 1):
        fits.weights[other] = precisions[position, row, other]
    for index in range(len(fits.update)):
        fits.update[index] = 0.0
    subtract_rows(fits.update, model.matrix, 0, parents, fits.weights, last + 1)
    _update_fit(fits, row, -1 / fits.weights[position], slopes[position] / fits.weights[position])
    parents[position], slopes[position], fits.counts[row] = parents[last], slopes[last], last
    for other in range(last + 1):
        precisions[position, row, other] = precisions[last, row, other]
    for other in range(last):
        precisions[other, row, position] = precisions[other, row, last]


@compile_subroutine
def _update_fit(fits: Fits, row: int, scale: float, slope: float) -> None:
    """Apply the rank-one update that `fits.weights` and `fits.update` hold."""
    count, weights, update = fits.counts[row], fits.weights, fits.update
    covariances, variances = fits.covariances[row], fits.variances[row]
    for index in range(len(update)):
        covariances[index] -= slope * update[index]
        variances[index] -= scale * update[index] * update[index]
    for position in range(count):
        weight, precisions = weights[position], fits.precisions[position, row]
        fits.slopes[row, position] -= slope * weight
        for other in range(count):
            precisions[other] += weight * weights[other] * scale


@compile_shared_subroutine
def copy_fit(fits: Fits, source: int, row: int, has_roles: bool) -> None:
    fits, count = borrow_arrays(fits), fits.counts[source]
    fits.counts[row], fits.costs[row] = count, fits.costs[source]
    _copy_values(fits.parents[source], fits.parents[row, :count])
    _copy_values(fits.slopes[source], fits.slopes[row, :count])
    for position in range(count):
        _copy_values(fits.precisions[position, source], fits.precisions[position, row, :count])
    _copy_values(fits.covariances[source], fits.covariances[row])
    _copy_values(fits.variances[source], fits.variances[row])
    if has_roles:
        _copy_values(fits.roles[source], fits.roles[row])
        _copy_values(fits.pair_costs[source], fits.pair_costs[row])


@compile_subroutine
def _copy_values(source: NDArray[np.generic], destination: NDArray[np.generic]) -> None:
    """An assignment to a slice would take seconds to compile."""
    for index in range(len(destination)):
        destination[index] = source[index]
