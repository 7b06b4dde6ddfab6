"""Least squares on a noisy information matrix, and the bias that their damping leaves."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedcausal.independence.moment.covariances import Floats
from fedcausal.numerics.linear_algebra import multiply, solve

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


def solve_filtered(matrices: Floats, targets: Floats, factors: Floats) -> Floats:
    """Solve symmetric noisy systems by Tikhonov's method, which damps the eigenvalues within the noise."""
    size, columns = matrices.shape[-1], factors[..., None]
    # The noise is now standard normal, so its largest eigenvalue is about 2 * sqrt(size).
    scaled = matrices / (columns * factors[..., None, :])
    return (
        solve(multiply(scaled, scaled) + 4 * size * np.eye(size), multiply(scaled, targets / columns))
        / columns
    )


def residualize(pool: Pool, coefficients: Floats, tested: list[int], adjusted: list[int]) -> Floats:
    """Return as columns the weights of each tested term's residual, then the coefficients less the
    null fit's.
    """
    weights = np.zeros((len(pool.scores), len(tested) + 1))
    weights[tested, range(len(tested))], weights[:, -1] = 1, coefficients
    weights[adjusted] = 0
    rows = pool.information[adjusted]
    targets = multiply(rows, weights)
    targets[:, -1] += pool.scores[adjusted]
    weights[adjusted] = -solve_filtered(rows[:, adjusted], targets, pool.factors[adjusted])
    return weights


def estimate_remaining_steps(pool: Pool, indices: list[int], differences: Floats) -> Floats:
    """Return the part of the Newton step of the terms at `indices` that the damping has withheld.

    A score is far more precise than the information. Where a significant score remains, the term's expected
    information replaces the noisy one. `differences` are the plan's coefficients less the damped fit's.
    """
    scores = pool.scores[indices] + multiply(pool.information[indices], differences)
    variances = (
        pool.score_variances[indices] + pool.factors[indices] ** 2 * ((pool.factors * differences) ** 2).sum()
    )
    return np.where(scores**2 > _MIN_REMAINING_Z**2 * variances, scores / pool.diagonal[indices], 0.0)


def measure_damping_bias(pool: Pool, indices: list[int], residuals: Floats, differences: Floats) -> Floats:
    """Return what the terms at `indices` still add to each efficient score, beyond its standard error.

    Many scores that are each within their noise can remain. An information entry's noise is in both factors.
    """
    rows, squares, diagonal = pool.information[indices], pool.factors**2, pool.diagonal[indices, None]
    scores = (pool.scores[indices] + multiply(rows, differences))[:, None]
    noise_products = np.outer(squares[indices], multiply(squares * differences, residuals))
    biases = (multiply(rows, residuals) * scores - noise_products) / diagonal
    score_variances = pool.score_variances[indices] + squares[indices] * multiply(squares, differences**2)
    variances = np.outer(squares[indices] * score_variances, multiply(squares, residuals**2)) / diagonal**2
    # A few terms have most of the noise.
    is_used = variances <= 4 * np.median(variances, axis=0)
    return np.asarray(
        np.maximum(np.abs((biases * is_used).sum(axis=0)) - np.sqrt((variances * is_used).sum(axis=0)), 0)
    )


def orthogonalize(pool: Pool, tested: Sequence[int], residuals: Floats) -> tuple[list[int], Floats]:
    """Apply Gram-Schmidt to `residuals`. Return the columns that keep some variance, and their
    combinations.
    """
    transform, kept = np.eye(len(tested)), []
    covariances = multiply(residuals.T, pool.information, residuals)
    for index, column in enumerate(transform.T):
        variance, noise = (
            multiply(column, covariances, column),
            np.sum((pool.factors * (multiply(residuals, column))) ** 2),
        )
        if variance > max(MIN_RESIDUAL_SHARE * pool.information[tested[index], tested[index]], 3 * noise):
            kept.append(index)
            transform[:, index + 1 :] -= np.outer(
                column, multiply(column, covariances, transform[:, index + 1 :]) / variance
            )
    return kept, transform[:, kept]
