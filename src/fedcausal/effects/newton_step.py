"""One Newton step in each cohort, over all coefficients, from its noisy scores and information."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.meta_analysis import Array

# The prior deviation of a cohort's standardized information entry from the consortium's mean.
_COHORT_DEVIATION = 0.1
# The least prior deviations of that mean from the identity matrix, which the marginals predict: in the rows
# of the intercept and the exposure and on the diagonal, and elsewhere.
_LEADING_DEVIATION, _OTHER_DEVIATION = 0.25, 0.1
_MIN_EIGENVALUE = 1e-6


class ScoreEquations(NamedTuple):
    """One cohort's equations at `start`. An entry that is not released has an infinite noise variance."""

    start: Array
    scores: Array
    score_variances: Array
    information: Array
    information_variances: Array
    # The root of each diagonal entry of `information`, as the released marginals predict it.
    scales: Array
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
    # The inverse information, and the variance of each entry of the information about its true value.
    inverses: Array
    information_variances: Array


def compute_steps(equations: Sequence[ScoreEquations]) -> Steps:
    """Solve each cohort's equations. All of them must have the same terms.

    The inverse of a noisy matrix is biased. So a cohort's information is shrunk toward the other cohorts'
    mean, entry by entry: not at all without noise, and fully if the noise is far above the prior deviation.
    """
    _, scores, score_variances, information, variances, scales, dispersions = map(
        np.array, zip(*equations, strict=True)
    )
    is_free = (scales > 0) & np.isfinite(score_variances)
    is_used = is_free[:, :, None] & is_free[:, None, :]
    scales = np.where(is_free, scales, 1.0)
    units, identity = scales[:, :, None] * scales[:, None, :], np.eye(scales.shape[1])
    observed, variances = information / units, np.where(is_used, variances / units**2, np.inf)

    weights = 1 / (variances + _COHORT_DEVIATION**2)
    totals = np.maximum(_sum_other_cohorts(weights), 1e-12)
    means = _sum_other_cohorts(weights * observed) / totals
    predicted, prior_variances = _shrink_entries(
        means, 1 / totals, identity, _estimate_prior(means, 1 / totals)
    )
    shrunk, remaining = _shrink_entries(
        observed, variances, predicted, prior_variances + _COHORT_DEVIATION**2
    )
    matrices = _raise_eigenvalues(
        np.where(is_used, [shrunk, predicted], identity), np.array([remaining, prior_variances]) * is_used
    )

    inverses = np.linalg.inv(matrices) / units * is_used
    steps = np.einsum("cij,cj->ci", inverses[0], scores)
    noise_variances = np.where(is_free, score_variances, 0.0)[:, None, :]
    covariances = dispersions[:, None, None] * inverses + inverses * noise_variances @ inverses
    shrunk_information = matrices[0] * units * is_used
    mean_products = shrunk_information / shrunk_information[:, :1, :1]
    errors = remaining * is_used * units**2
    return Steps(is_free, steps, covariances[0], covariances[1], mean_products, inverses[0], errors)


def _estimate_prior(means: Array, variances: Array) -> Array:
    """Return the prior variance of each entry's difference from the identity matrix.

    An entry whose difference far exceeds its noise keeps that difference.
    """
    identity = np.eye(means.shape[1])
    is_leading = (identity > 0) | (np.minimum(*np.indices(identity.shape)) < 2)
    least = np.where(is_leading, _LEADING_DEVIATION, _OTHER_DEVIATION) ** 2
    return np.maximum(least, (means - identity) ** 2 - 3 * variances)


def _sum_other_cohorts(values: Array) -> Array:
    """Subtracting a cohort from the total would leave its rounding error in its own prediction."""
    return np.tensordot(1 - np.eye(len(values)), values, 1)


def _shrink_entries(
    observed: Array, noise_variances: Array, prior: Array, prior_variances: Array | float
) -> tuple[Array, Array]:
    """Return the posterior means and variances."""
    shares = prior_variances / (prior_variances + noise_variances)
    return prior + shares * (observed - prior), (1 - shares) * prior_variances


def _raise_eigenvalues(matrices: Array, variances: Array) -> Array:
    """Raise each eigenvalue to at least its own uncertainty."""
    values, vectors = np.linalg.eigh(matrices)
    squares = vectors * vectors
    values = np.maximum(values, np.sqrt(2 * (variances @ squares * squares).sum(axis=-2)) + _MIN_EIGENVALUE)
    return np.asarray(vectors * values[..., None, :] @ vectors.mT)
