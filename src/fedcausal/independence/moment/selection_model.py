"""The covariances of complete variables among the records that have a group of incomplete ones.

The Gram matrix holds only their means there. See journal/missing-values.md.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.parameters import MIN_SELECTED_VARIANCE, RATE_VARIANCE_RATIO
from fedcausal.numerics.matrices import Matrix, compute_whitening, invert_covariance, multiply_matrices
from fedcausal.queries.features import FeatureMap
from fedcausal.queries.marginal.answer import Marginal

# A continuous distribution is represented by this many equally likely values.
_POINT_COUNT = 64
_SWEEP_COUNT = 2


class FeatureDistribution:
    """One variable's orthonormal features, at values that represent its marginal distribution."""

    def __init__(self, marginal: Marginal, feature_map: FeatureMap, slots: NDArray[np.int64]) -> None:
        """`slots` are those of the features that the stratum kept."""
        if feature_map.grid is None:
            codes = np.flatnonzero(marginal.level_counts)
            self._weights = marginal.level_counts[codes] / marginal.level_counts.sum()
        else:
            probabilities = (np.arange(_POINT_COUNT) + 0.5) / _POINT_COUNT
            codes = feature_map.grid.encode_values(marginal.get_quantiles(probabilities))
            self._weights = np.full(_POINT_COUNT, 1 / _POINT_COUNT)
        self._has_polynomials = marginal.variable.type != "categorical" and len(slots) > 1
        is_kept = feature_map.slots == slots[:, None]
        features = multiply_matrices(is_kept, feature_map.table[: len(feature_map.slots), codes])
        features -= multiply_matrices(features, self._weights[:, None])
        self._features = multiply_matrices(
            compute_whitening(_compute_covariance(features, self._weights)), features
        )
        # Tied values can leave a feature without variance at the chosen points.
        self._deficit = np.eye(len(slots)) - _compute_covariance(self._features, self._weights)

    def compute_selected_covariance(self, shifts: NDArray[np.float64]) -> Matrix | None:
        """Return the features' covariance under the selection that moves their means by `shifts`.

        Return None if that selection truncates the variable.
        """
        rates = 1 + multiply_matrices(shifts[None], self._features)[0]
        weights = self._weights * np.maximum(rates, 0)
        covariance = _compute_covariance(self._features, weights / np.cumsum(weights)[-1]) + self._deficit
        if self._has_polynomials and covariance[0, 0] < MIN_SELECTED_VARIANCE:
            return None
        return invert_covariance(invert_covariance(covariance, MIN_SELECTED_VARIANCE))


def _compute_covariance(features: Matrix, weights: NDArray[np.float64]) -> Matrix:
    centered = features - multiply_matrices(features, weights[:, None])
    return multiply_matrices(centered * weights, centered.T)


def compute_precision_change(
    covariance: Matrix, targets: Sequence[Matrix], shifts: NDArray[np.float64], observed_share: float
) -> Matrix:
    """Return the inverse covariance among the selected records, less the inverse of `covariance`.

    `targets` holds each variable's own covariance among those records. Selection changes the inverse in
    two ways: in each variable's own block, by whatever gives it its target, and along the linear
    predictor of a logistic selection, by the curvature of the logarithm of its rate.
    """
    precision, shift = invert_covariance(covariance), shifts[:, None]
    direction = multiply_matrices(precision, shift)
    mean_rate = observed_share * (1 + multiply_matrices(shift.T, direction).item())
    rejection = max(1 - mean_rate, (1 - RATE_VARIANCE_RATIO) * (1 - observed_share))
    curvature = RATE_VARIANCE_RATIO * (1 - rejection) / rejection
    selected = invert_covariance(precision + curvature * direction * direction.T)
    # Iterative proportional scaling: set one variable's block and keep the others' regression on it.
    for _ in range(_SWEEP_COUNT):
        for target, stop in zip(targets, np.cumsum([len(target) for target in targets]), strict=True):
            own = slice(stop - len(target), stop)
            slopes = multiply_matrices(invert_covariance(selected[own, own]), selected[own])
            selected += multiply_matrices(slopes.T, target - selected[own, own], slopes)
    return invert_covariance(selected) - precision
