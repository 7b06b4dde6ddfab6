"""One Newton step in each cohort, over all coefficients, from its noisy scores and information.

The inverse of a noisy matrix amplifies the noise. So each entry of a cohort's standardized information is
shrunk toward the other cohorts' mean, and that mean toward the marginals' prediction. Most entries are near
their prior mean and a few are far from it, so each prior is a mixture of a narrow and a wide normal
distribution. Without noise nothing is shrunk.
"""

from collections.abc import Sequence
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
    # The information for each unit of the intercept's. Its quadratic form is a mean squared predictor.
    mean_products: Array
    inverses: Array
    # The variance of each entry of the information about its true value: in all, and the part that comes
    # from the consortium's mean, which the cohorts share.
    information_variances: Array
    shared_variances: Array


def compute_steps(equations: Sequence[ScoreEquations]) -> Steps:
    """Solve each cohort's equations. All of them must have the same terms."""
    _, scores, score_variances, information, variances, scales, correlations, dispersions = map(
        np.array, zip(*equations, strict=True)
    )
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
    if len(equations) > 1:
        shrunk, remaining, shares = _shrink_entries(observed, variances, predicted, errors, _COHORT_PRIOR)
    else:
        shrunk, remaining, shares = _shrink_entries(observed, variances, 0.0, 0.0, _CONSORTIUM_PRIOR)
    matrices = _raise_eigenvalues(
        np.where(is_used, np.array([shrunk, predicted]) + correlations, identity),
        np.array([remaining, errors]) * is_used,
    )

    inverses = np.linalg.inv(matrices) / units * is_used
    noise_variances = np.where(is_free, score_variances, 0.0)[:, None, :]
    covariances = dispersions[:, None, None] * inverses + inverses * noise_variances @ inverses
    shrunk_information = matrices[0] * units[0] * is_used
    return Steps(
        is_free=is_free,
        steps=np.einsum("cij,cj->ci", inverses[0], scores),
        covariances=covariances[0],
        predicted_covariances=covariances[1],
        mean_products=shrunk_information / shrunk_information[:, :1, :1],
        inverses=inverses[0],
        information_variances=remaining * is_used * units[0] ** 2,
        shared_variances=np.minimum((1 - shares) ** 2 * errors, remaining) * is_used * units[0] ** 2,
    )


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
    narrow = _list_narrow_variances(prior, observed.shape[-1]) + mean_variances + 0 * observed
    # The wide part has heavy tails, so that no precise entry is shrunk.
    wide = narrow + np.maximum(prior.wide_deviation**2, differences**2 - 4 * noise_variances)
    totals = np.array([narrow, wide]) + noise_variances
    log_densities = -(differences**2 / totals + np.log(totals)) / 2
    log_odds = (
        log_densities[1] - log_densities[0] + np.log(prior.wide_probability / (1 - prior.wide_probability))
    )
    probability = (1 + np.tanh(log_odds / 2)) / 2
    probabilities, shares = np.array([1 - probability, probability]), np.array([narrow, wide]) / totals
    share = (probabilities * shares).sum(axis=0)
    spread = (probabilities * (shares - share) ** 2).sum(axis=0) * differences**2
    return means + share * differences, share * noise_variances + spread, share


def _raise_eigenvalues(matrices: Array, variances: Array) -> Array:
    """Raise each eigenvalue to at least its own uncertainty."""
    values, vectors = np.linalg.eigh(matrices)
    squares = vectors * vectors
    values = np.maximum(values, np.sqrt(2 * (variances @ squares * squares).sum(axis=-2)) + _MIN_EIGENVALUE)
    return np.asarray(vectors * values[..., None, :] @ vectors.mT)
