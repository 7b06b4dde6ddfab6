"""One Newton step at each site from noisy family sums, and the meta-analysis of the results."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedcausal.effects.meta_analysis import NORMAL_QUANTILE, compute_t_quantile, estimate_between_variance
from fedcausal.queries.family.answer import FamilySums, Floats
from fedcausal.queries.family.models import Model

# Prior deviations of a standardized information entry: of a site from the consortium's mean, and of that mean
# from the identity matrix, which the marginals predict.
SITE_DEVIATION, _CONSORTIUM_DEVIATION = 0.15, 0.5
_MIN_EIGENVALUE = 1e-6


class SiteSteps(NamedTuple):
    """Each array has a row for each site and a column for each coefficient."""

    steps: Floats
    # Of sampling error and privacy noise.
    variances: Floats
    # The same, predicted from the site's marginals and the other sites' sums. Only these give weights.
    predicted_variances: Floats


class PooledEstimate(NamedTuple):
    mean: float
    # Half the width of the 95% confidence interval.
    margin: float
    between_variance: float


def predict_scales(model: Model, record_count: float) -> Floats:
    """Return the root of each diagonal information entry, as the released marginals predict it."""
    deviations = np.array([term.deviation * math.sqrt(term.observed_share) for term in model.terms])
    return deviations * math.sqrt(record_count * model.complete_share * model.mean_variance)


def compute_site_steps(
    sums: Sequence[FamilySums], scales: Floats, dispersion: float, site_deviation: float = SITE_DEVIATION
) -> SiteSteps:
    """Solve each site's score equations for all coefficients, so that every one of them is site-local.

    The inverse of a noisy matrix is biased. So a site's information is shrunk toward the other sites' mean,
    entry by entry: not at all without noise, and fully if the noise is far above `site_deviation`.
    """
    units = scales[:, :, None] * scales[:, None, :]
    observed = np.array([item.information for item in sums]) / units
    noise_variances = np.square(np.array([item.information_deviations for item in sums]) / units)
    weights = 1 / (noise_variances + SITE_DEVIATION**2)
    is_other = 1 - np.eye(len(sums))
    totals = np.tensordot(is_other, weights, 1)
    means = np.tensordot(is_other, weights * observed, 1) / totals
    mean_variances = np.tensordot(is_other, weights**2 * noise_variances, 1) / totals**2
    predicted = _shrink_matrices(means, mean_variances, np.eye(scales.shape[1]), _CONSORTIUM_DEVIATION)
    shrunk = _shrink_matrices(observed, noise_variances, predicted, site_deviation)

    scores = np.array([item.scores for item in sums])
    score_variances = np.square([item.score_deviations for item in sums])
    inverses = np.linalg.inv(np.array([shrunk, predicted])) / units
    variances = dispersion * np.einsum("vsii->vsi", inverses)
    variances += np.einsum("vsij,sj->vsi", inverses**2, score_variances)
    return SiteSteps(np.einsum("sij,sj->si", inverses[0], scores), *variances)


def _shrink_matrices(observed: Floats, noise_variances: Floats, prior: Floats, deviation: float) -> Floats:
    """Return the posterior means, with each eigenvalue raised to at least the noise that remains on it."""
    shares = deviation**2 / (deviation**2 + noise_variances)
    values, vectors = np.linalg.eigh(prior + shares * (observed - prior))
    remaining = np.einsum("sie,sij,sje->se", vectors**2, shares**2 * noise_variances, vectors**2)
    values = np.maximum(values, np.sqrt(2 * remaining) + _MIN_EIGENVALUE)
    return np.einsum("sie,se,sje->sij", vectors, values, vectors)


def pool_estimates(values: Floats, variances: Floats, predicted_variances: Floats) -> PooledEstimate:
    """Like `combine_sites`, with weights from `predicted_variances`. Wrong weights cost only width."""
    between_variance = estimate_between_variance(values, variances)
    weights = 1 / (predicted_variances + between_variance)
    weights /= weights.sum()
    mean, totals = float(weights @ values), variances + between_variance
    dispersion = min(np.sum((values - mean) ** 2 / totals) / (len(values) - 1), 1.0)
    quantile = max(NORMAL_QUANTILE, compute_t_quantile(len(values) - 1) * math.sqrt(dispersion))
    return PooledEstimate(mean, quantile * math.sqrt(weights**2 @ totals), between_variance)
