"""Least squares on a noisy information matrix, and the bias that their damping leaves.

A matrix of weights has one column for each term. Its row 0 has the plan's coefficients less those of the null
fit, and each further row has the residual of one tested term.
"""

import math
from typing import NamedTuple

import numpy as np

from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.numerics.compilation import borrow_arrays, compile_kernel, compile_shared_subroutine
from fedcausal.numerics.row_operations import ROW_ALIGNMENT, align_length, allocate_rows, subtract_rows

# A feature with a smaller share of its variance left is a function of the conditioners.
MIN_RESIDUAL_SHARE = 0.01
# A damped fit has left a score from this z-score on.
_MIN_REMAINING_Z = 3.0


class Pool(NamedTuple):
    """The weighted sums of some sites."""

    information: Floats
    scores: Floats
    # The noise on entry (i, j) of `information` has about the deviation `factors[i] * factors[j]`.
    factors: Floats
    score_variances: Floats
    # The diagonal of `information`. Where that is mostly noise, it is the value for a variance of 1.
    diagonal: Floats


@compile_shared_subroutine
def sum_products(first: Floats, second: Floats) -> float:
    total = 0.0
    for index in range(len(first)):
        total += first[index] * second[index]
    return total


@compile_shared_subroutine
def sum_squared_products(first: Floats, second: Floats) -> float:
    total = 0.0
    for index in range(len(first)):
        total += (first[index] * second[index]) * (first[index] * second[index])
    return total


@compile_shared_subroutine
def apply_information(information: Floats, weights: Floats) -> Floats:
    """Return the product of `weights` and the symmetric matrix `information`."""
    products = np.empty(weights.shape)
    for row in range(len(weights)):
        for column in range(len(information)):
            products[row, column] = 0.0
        for term in range(len(information)):
            weight = weights[row, term]
            for column in range(len(information) if weight else 0):
                products[row, column] += weight * information[term, column]
    return products


@compile_kernel
def solve_filtered(
    information: Floats, factors: Floats, damping: float, indices: Indices, targets: Floats
) -> None:
    """Solve the noisy system of the terms at `indices` by Tikhonov's method, which damps the eigenvalues
    within `damping` times the noise. The solutions replace those columns of `targets`.
    """
    information, factors, indices, targets = borrow_arrays((information, factors, indices, targets))
    size, middle = len(indices), align_length(len(indices))
    width = middle + align_length(len(targets))
    matrices, scales, rows = allocate_rows(2 * size + 1, width), np.empty(size), np.empty(size, np.int64)
    scaled, system, multiples = matrices[:size], matrices[size : 2 * size], matrices[-1]
    for row in range(size):
        scales[row], rows[row] = 1 / (damping * factors[indices[row]]), row
    for row in range(size):
        for column in range(width):
            scaled[row, column] = system[row, column] = 0.0
        for column in range(size):
            scaled[row, column] = information[indices[row], indices[column]] * (scales[row] * scales[column])
        for column in range(len(targets)):
            scaled[row, middle + column] = targets[column, indices[row]] * scales[row]
    # `system` is the upper triangle of the negated normal equations, after symmetric elimination.
    for row in range(size):
        start = row - row % ROW_ALIGNMENT
        # The noise is now standard normal, so its largest eigenvalue is about 2 * sqrt(size).
        system[row, row] = -4.0 * size
        subtract_rows(system[row, start:], scaled, start, rows, scaled[row], size)
        for earlier in range(row):
            multiples[earlier] = system[earlier, row] / system[earlier, earlier]
        subtract_rows(system[row, start:], system, start, rows, multiples, row)
    for row in range(size - 1, -1, -1):
        subtract_rows(
            system[row, middle:], system, middle, rows[row + 1 :], system[row, row + 1 :], size - row - 1
        )
        for column in range(len(targets)):
            system[row, middle + column] /= system[row, row]
            targets[column, indices[row]] = system[row, middle + column] * scales[row]


@compile_kernel
def residualize(
    pool: Pool, damping: float, coefficients: Floats, tested: Indices, adjusted: Indices
) -> Floats:
    """Return the weights of the fit of the terms at `adjusted`."""
    weights = np.zeros((1 + len(tested), len(coefficients)))
    for term in range(len(coefficients)):
        weights[0, term] = coefficients[term]
    for index in range(len(tested)):
        weights[1 + index, tested[index]] = 1.0
    for term in adjusted:
        weights[0, term] = 0.0
    targets = apply_information(pool.information, weights)
    for term in adjusted:
        targets[0, term] += pool.scores[term]
    solve_filtered(pool.information, pool.factors, damping, adjusted, targets)
    for row in range(len(weights)):
        for term in adjusted:
            weights[row, term] = -targets[row, term]
    return weights


@compile_kernel
def take_remaining_steps(pool: Pool, indices: Indices, differences: Floats) -> Floats:
    """Subtract from `differences`, row 0 of the weights, the part of the Newton step of the terms at
    `indices` that the damping has withheld. Return that step, by term.

    A score is far more precise than the information. Where a significant score remains, the term's expected
    information replaces the noisy one.
    """
    steps, noise = np.zeros(len(differences)), sum_squared_products(pool.factors, differences)
    for term in indices:
        score = pool.scores[term] + sum_products(pool.information[term], differences)
        variance = pool.score_variances[term] + pool.factors[term] * pool.factors[term] * noise
        if score * score > _MIN_REMAINING_Z * _MIN_REMAINING_Z * variance:
            steps[term] = score / pool.diagonal[term]
    for term in indices:
        differences[term] -= steps[term]
    return steps


@compile_shared_subroutine
def measure_damping_bias(
    pool: Pool, indices: Indices, residual: Floats, differences: Floats, error_count: float
) -> float:
    """Return what the terms at `indices` still add to an efficient score, beyond `error_count` errors.

    Many scores that are each within their noise can remain. An information entry's noise is in both factors.
    """
    factors, count, shared_noise = pool.factors, len(indices), 0.0
    for term in range(len(factors)):
        shared_noise += factors[term] * factors[term] * differences[term] * residual[term]
    score_noise, own_noise = (
        sum_squared_products(factors, differences),
        sum_squared_products(factors, residual),
    )
    variances, ascending = np.empty(count), np.empty(count)
    for index in range(count):
        term, rank = indices[index], index
        square, diagonal = factors[term] * factors[term], pool.diagonal[term]
        score_variance = pool.score_variances[term] + square * score_noise
        variances[index] = square * score_variance * own_noise / (diagonal * diagonal)
        while rank and ascending[rank - 1] > variances[index]:
            ascending[rank], rank = ascending[rank - 1], rank - 1
        ascending[rank] = variances[index]
    # A few terms have most of the noise. The limit is 4 times the median.
    limit, bias, variance = 2 * (ascending[(count - 1) // 2] + ascending[count // 2]), 0.0, 0.0
    for index in range(count):
        if variances[index] <= limit:
            term = indices[index]
            score = pool.scores[term] + sum_products(pool.information[term], differences)
            product = sum_products(pool.information[term], residual) * score
            bias += (product - factors[term] * factors[term] * shared_noise) / pool.diagonal[term]
            variance += variances[index]
    return max(abs(bias) - error_count * math.sqrt(variance), 0.0)


@compile_shared_subroutine
def orthogonalize(pool: Pool, tested: Indices, weights: Floats, variances: Floats) -> Floats:
    """Apply Gram-Schmidt to the residuals in `weights`, and return each as a combination of the original
    ones. `variances` receives the variance of each, unless that is too small for a test.
    """
    transform = np.zeros((len(tested), len(tested)))
    for index in range(len(tested)):
        transform[index, index], residual = 1.0, weights[1 + index]
        products = apply_information(pool.information, weights[1 + index : 2 + index])[0]
        variance, noise = sum_products(products, residual), sum_squared_products(pool.factors, residual)
        if variance > max(MIN_RESIDUAL_SHARE * pool.information[tested[index], tested[index]], 3 * noise):
            variances[index] = variance
            for later in range(index + 1, len(tested)):
                slope = sum_products(products, weights[1 + later]) / variance
                for term in range(len(residual)):
                    weights[1 + later, term] -= slope * residual[term]
                for source in range(index + 1):
                    transform[later, source] -= slope * transform[index, source]
    return transform
