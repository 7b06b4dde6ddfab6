"""One Newton step in each cohort, over all coefficients, from its noisy scores and information.

The inverse of a noisy matrix amplifies the noise. So each entry of a cohort's standardized information is
shrunk toward the other cohorts' mean, and that mean toward the marginals' prediction. Most entries are near
their prior mean and a few are far from it, so each prior is a mixture of a narrow and a wide normal
distribution. Without noise nothing is shrunk.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.meta_analysis import Array

_MIN_EIGENVALUE = 1e-6


class _Prior(NamedTuple):
    # The narrow deviation: on the diagonal, in the rows of the intercept and the exposure, and elsewhere.
    diagonal_deviation: float
    leading_deviation: float
    other_deviation: float
    wide_deviation: float
    wide_probability: float


# Of the consortium's mean about the marginals' prediction, and of a cohort about that mean.
_CONSORTIUM_PRIOR = _Prior(0.2, 0.1, 0.025, 0.35, 0.15)
_COHORT_PRIOR = _Prior(0.07, 0.05, 0.015, 0.2, 0.05)
# A level is the mean of a cohort's standardized diagonal. These are the deviations of one cohort's from the
# consortium's, and of that from 1.
_COHORT_LEVEL_DEVIATION, _CONSORTIUM_LEVEL_DEVIATION = 0.2, 0.4
_MIN_LEVEL = 0.02


class ScoreEquations(NamedTuple):
    """One cohort's equations at `start`. An entry that is not released has an infinite noise variance."""

    start: Array
    scores: Array
    score_variances: Array
    information: Array
    information_variances: Array
    # As the released marginals predict them: the root of each diagonal entry of `information`, and the
    # matrix divided by those.
    scales: Array
    correlations: Array
    # The ratio of a score's sampling variance to its information.
    dispersion: float = 1.0


class Steps(NamedTuple):
    """The first axis is the cohort."""

    # False for a coefficient that the cohort does not estimate. Its step is 0.
    is_free: NDArray[np.bool_]
    steps: Array
    # Of sampling error and privacy noise.
    covariances: Array
    # The same, predicted from the cohort's marginals and the other cohorts' sums. Only these give weights,
    # so that a cohort's weight does not depend on its own noise.
    predicted_covariances: Array
    # The cohorts' mean of the information for each unit of the intercept's, so it has no cohort axis. Its
    # quadratic form is a mean squared predictor.
    mean_products: Array
    inverses: Array
    # The variance of each entry of the information about its true value: in all, and the part that comes
    # from the consortium's mean, which the cohorts share.
    information_variances: Array
    shared_variances: Array


class _Shrinkage(NamedTuple):
    """The first axis of the first three is the cohort's own value, then its prediction by the others."""

    # The standardized information, the variances of its entries, and their units.
    matrices: Array
    variances: Array
    units: Array
    is_free: NDArray[np.bool_]
    is_used: NDArray[np.bool_]
    # The weights of the cohort's own entries.
    shares: Array


def stack_equations(equations: Sequence[ScoreEquations]) -> ScoreEquations:
    """Give each field the cohort as its first axis. All `equations` must have the same terms."""
    return ScoreEquations._make(map(np.array, zip(*equations, strict=True)))


def compute_steps(equations: Sequence[ScoreEquations]) -> Steps:
    """Solve each cohort's equations. All of them must have the same terms."""
    stacked = stack_equations(equations)
    matrices, variances, units, is_free, is_used, shares = _shrink_information(stacked)
    matrices, (remaining, errors) = _raise_eigenvalues(matrices, variances), variances
    inverses = np.linalg.inv(matrices) / units * is_used
    noise_variances = np.where(is_free, stacked.score_variances, 0.0)[:, None, :]
    covariances = (
        np.reshape(stacked.dispersion, (-1, 1, 1)) * inverses + inverses * noise_variances @ inverses
    )
    return Steps(
        is_free=is_free,
        steps=np.einsum("cij,cj->ci", inverses[0], stacked.scores),
        covariances=covariances[0],
        predicted_covariances=covariances[1],
        mean_products=_average_products(matrices[0] * units[0] * is_used, stacked.scales),
        inverses=inverses[0],
        information_variances=remaining * units[0] ** 2,
        shared_variances=np.minimum((1 - shares) ** 2 * errors, remaining) * units[0] ** 2,
    )


def compute_mean_products(stacked: ScoreEquations) -> Array:
    """Return `Steps.mean_products` alone, from the result of `stack_equations`."""
    matrices, variances, units, _, is_used, _ = _shrink_information(stacked)
    return _average_products(
        _raise_eigenvalues(matrices[0], variances[0]) * units[0] * is_used, stacked.scales
    )


def _average_products(information: Array, scales: Array) -> Array:
    return np.asarray(np.average(information / information[:, :1, :1], axis=0, weights=scales[:, 0] ** 2))


def _shrink_information(stacked: ScoreEquations) -> _Shrinkage:
    _, _, score_variances, information, variances, scales, correlations, _ = stacked
    is_free = (scales > 0) & np.isfinite(score_variances)
    is_used = is_free[:, :, None] & is_free[:, None, :]
    scales, identity = np.where(is_free, scales, 1.0), np.eye(scales.shape[1])
    variances, predicted_units = np.where(is_used, variances, np.inf), scales[:, :, None] * scales[:, None, :]
    levels, predicted_levels = _estimate_levels(information / predicted_units, variances / predicted_units**2)
    units = predicted_units * np.array([levels, predicted_levels])[:, :, None, None]
    observed, variances = information / units[0] - correlations, variances / units[0] ** 2

    weights = 1 / (variances + _list_narrow_variances(_COHORT_PRIOR, len(identity)))
    totals = np.maximum(_sum_other_cohorts(weights), 1e-12)
    means = _sum_other_cohorts(weights * observed) / totals
    predicted, errors, _ = _shrink_entries(means, 1 / totals, 0.0, 0.0, _CONSORTIUM_PRIOR)
    if len(scales) > 1:
        shrunk, remaining, shares = _shrink_entries(observed, variances, predicted, errors, _COHORT_PRIOR)
    else:
        shrunk, remaining, shares = _shrink_entries(observed, variances, 0.0, 0.0, _CONSORTIUM_PRIOR)
    matrices = np.where(is_used, np.array([shrunk, predicted]) + correlations, identity)
    return _Shrinkage(matrices, np.array([remaining, errors]) * is_used, units, is_free, is_used, shares)


def _estimate_levels(observed: Array, variances: Array) -> tuple[Array, Array]:
    """Return the factor by which each cohort's information exceeds the marginals' prediction.

    Incomplete records and clipping weights lower it. Also return it as the other cohorts predict it.
    """
    weights = 1 / (np.einsum("cii->ci", variances) + _CONSORTIUM_PRIOR.diagonal_deviation**2)
    means = np.average(np.einsum("cii->ci", observed), axis=1, weights=weights)
    noise_variances = 1 / (1 / np.einsum("cii->ci", variances).clip(1e-12)).sum(axis=1)
    precisions = 1 / (noise_variances + _COHORT_LEVEL_DEVIATION**2)
    totals = _sum_other_cohorts(precisions) + 1 / _CONSORTIUM_LEVEL_DEVIATION**2
    predicted = 1 + _sum_other_cohorts(precisions * (means - 1)) / totals
    shares = 1 / (1 + noise_variances / (1 / totals + _COHORT_LEVEL_DEVIATION**2))
    levels = predicted + shares * (means - predicted)
    return levels.clip(_MIN_LEVEL), predicted.clip(_MIN_LEVEL)


def _sum_other_cohorts(values: Array) -> Array:
    """Subtracting a cohort from the total would leave its rounding error in its own prediction."""
    return np.tensordot(1 - np.eye(len(values)), values, 1)


@lru_cache(256)
def _list_narrow_variances(prior: _Prior, size: int) -> Array:
    rows, columns = np.indices((size, size))
    deviations = np.where(np.minimum(rows, columns) < 2, prior.leading_deviation, prior.other_deviation)
    return np.where(rows == columns, prior.diagonal_deviation, deviations) ** 2


def _shrink_entries(
    observed: Array,
    noise_variances: Array,
    means: Array | float,
    mean_variances: Array | float,
    prior: _Prior,
) -> tuple[Array, Array, Array]:
    """Return the posterior means and variances, and the weights of `observed` in the means.

    `mean_variances` are those of `means` themselves.
    """
    differences, noise_variances = observed - means, np.minimum(noise_variances, 1e12)
    narrow, squares = _list_narrow_variances(prior, observed.shape[-1]) + mean_variances, differences**2
    # The wide part has heavy tails, so that no precise entry is shrunk.
    wide = narrow + np.maximum(prior.wide_deviation**2, squares - 4 * noise_variances)
    narrow_total, wide_total = narrow + noise_variances, wide + noise_variances
    # The narrow part's density over the wide part's. The exponent is negative, so it cannot overflow.
    odds = np.sqrt(wide_total / narrow_total) * np.exp(squares / 2 * (1 / wide_total - 1 / narrow_total))
    probability = 1 / (1 + odds * ((1 - prior.wide_probability) / prior.wide_probability))
    narrow_share = narrow / narrow_total
    excess = wide / wide_total - narrow_share
    share = narrow_share + probability * excess
    spread = probability * (1 - probability) * excess**2 * squares
    return means + share * differences, share * noise_variances + spread, share


def _raise_eigenvalues(matrices: Array, variances: Array) -> Array:
    """Raise each eigenvalue to at least its own uncertainty."""
    values, vectors = np.linalg.eigh(matrices)
    squares = vectors * vectors
    values = np.maximum(values, np.sqrt(2 * (variances @ squares * squares).sum(axis=-2)) + _MIN_EIGENVALUE)
    return np.asarray(vectors * values[..., None, :] @ vectors.mT)
