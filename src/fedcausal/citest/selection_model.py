"""The covariances of complete variables among the records that have a group of incomplete ones.

The Gram matrix holds only their means there. See journal/missing-values.md.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.features import FeatureMap
from fedcausal.citest.marginals import Marginal
from fedcausal.citest.matrices import Matrix, compute_whitening, invert_covariance, multiply_matrices

# A continuous distribution is represented by this many equally likely values.
_POINT_COUNT = 64
# No value is taken to be selected at less than this multiple of the mean rate. That bounds the factor by
# which a correction amplifies errors where a value excludes the group, as sex does for some tests.
_MIN_RELATIVE_RATE = 0.15
# The mean of rate * (1 - rate) over the selected records, relative to its value at their mean rate.
_RATE_VARIANCE_RATIO = 0.7
_MIN_REJECTION_RATIO = 0.3
_SWEEP_COUNT = 2


class FeatureDistribution:
    """One variable's orthonormal features, at values that represent its marginal distribution."""

    def __init__(self, marginal: Marginal, feature_map: FeatureMap, slots: NDArray[np.uint8]) -> None:
        """`slots` are those of the features that the stratum kept."""
        if feature_map.grid is None:
            codes = np.flatnonzero(marginal.level_counts)
            self._weights = marginal.level_counts[codes] / marginal.level_counts.sum()
        else:
            probabilities = (np.arange(_POINT_COUNT) + 0.5) / _POINT_COUNT
            codes = feature_map.grid.encode_values(marginal.get_quantiles(probabilities))
            self._weights = np.full(_POINT_COUNT, 1 / _POINT_COUNT)
        is_kept = feature_map.slots == slots[:, None]
        features = multiply_matrices(is_kept, feature_map.table[: len(feature_map.slots), codes])
        features -= multiply_matrices(features, self._weights[:, None])
        self._features = multiply_matrices(
            compute_whitening(_compute_covariance(features, self._weights)), features
        )
        # Tied values can leave a feature without variance at the chosen points.
        self._deficit = np.eye(len(slots)) - _compute_covariance(self._features, self._weights)

    def compute_selected_covariance(self, shifts: NDArray[np.float64]) -> Matrix:
        """Return the features' covariance under the selection that moves their means by `shifts`."""
        rates = 1 + multiply_matrices(shifts[None], self._features)[0]
        weights = self._weights * np.maximum(rates, _MIN_RELATIVE_RATE)
        return _compute_covariance(self._features, weights / np.cumsum(weights)[-1]) + self._deficit


def _compute_covariance(features: Matrix, weights: NDArray[np.float64]) -> Matrix:
    centered = features - multiply_matrices(features, weights[:, None])
    return multiply_matrices(centered * weights, centered.T)


def compute_precision_change(
    covariance: Matrix,
    distributions: Sequence[FeatureDistribution],
    shifts: Sequence[NDArray[np.float64]],
    observed_share: float,
) -> Matrix:
    """Return the inverse covariance among the selected records, less the inverse of `covariance`.

    `distributions` and `shifts` have one element for each variable of `covariance`. Selection changes the
    inverse in two ways: in each variable's own block, by whatever gives it its selected covariance, and
    along the linear predictor of a logistic selection, by the curvature of the logarithm of its rate.
    """
    precision, shift = invert_covariance(covariance), np.concatenate(shifts)[:, None]
    direction = multiply_matrices(precision, shift)
    mean_rate = observed_share * (1 + multiply_matrices(shift.T, direction).item())
    rejection = max(1 - mean_rate, _MIN_REJECTION_RATIO * (1 - observed_share))
    curvature = _RATE_VARIANCE_RATIO * (1 - rejection) / rejection
    selected = invert_covariance(precision + curvature * direction * direction.T)
    targets = [item.compute_selected_covariance(own) for item, own in zip(distributions, shifts, strict=True)]
    # Iterative proportional scaling: set one variable's block and keep the others' regression on it.
    for _ in range(_SWEEP_COUNT):
        for target, stop in zip(targets, np.cumsum([len(target) for target in targets]), strict=True):
            own = slice(stop - len(target), stop)
            slopes = multiply_matrices(invert_covariance(selected[own, own]), selected[own])
            selected += multiply_matrices(slopes.T, target - selected[own, own], slopes)
    return invert_covariance(selected) - precision
