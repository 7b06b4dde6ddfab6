"""The confounding that covariates' features leave: by a threshold of age, or by suppressed levels."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.moments import Moments, estimate_explained_noise, invert_covariances
from fedcausal.effects.scales import LevelScale, Scale

# A continuous or ordinal covariate enters with its first features: a polynomial of this degree.
COVARIATE_DEGREE = 4
# Polynomials up to this degree are no evidence of a step.
_MAX_SMOOTH_DEGREE = 2
# Degree d leaves about 1 / d of a step. This bounds that, relative to what degrees over d / 2 explain.
_REMAINDER_RATIO = 2.5
# The same ratio for the expected remainder: a step leaves about 1.5, and a smooth curve 0.
_EXPECTED_REMAINDER_RATIO = 1.0


class OmittedCovariances(NamedTuple):
    """Of the pair's features, by cohort: what degrees over COVARIATE_DEGREE explain."""

    expected: Array
    bound: Array


def estimate_omitted_covariances(
    moments: Moments, max_degrees: NDArray[np.intp], scales: Sequence[Scale]
) -> OmittedCovariances:
    """`moments` has all features. `max_degrees` is by cohort and covariate, and 0 for a categorical one."""
    size = moments.blocks[1].stop
    widths = [block.stop - block.start for block in moments.blocks[2:]]
    # Degree d leaves 1 / d - 1 / (k - 1) of a step in k distinct values, so nothing from degree k - 1.
    step_counts = np.column_stack(
        [np.diff(scale.features[:, :, 0]).astype(bool).sum(axis=1) for scale in scales[2:]]
    )
    remainder_shares = np.repeat((1 - max_degrees / np.maximum(step_counts, 1)).clip(0), widths, axis=1)
    max_degrees = np.repeat(max_degrees, widths, axis=1)
    degrees = np.concatenate([1 + np.arange(width) for width in widths]) * (max_degrees > 0)

    def invert_lower_degrees(limits: NDArray[np.intp] | int) -> Array:
        """The rows and columns of the degrees over `limits` are 0."""
        is_used = degrees <= np.minimum(limits, max_degrees)
        has_both = is_used[:, :, None] & is_used[:, None, :]
        return has_both * invert_covariances(
            np.where(has_both, moments.covariances[:, size:, size:], np.eye(sum(widths))),
            moments.noise[:, size:, size:] * has_both,
        )

    inverse = invert_lower_degrees(max_degrees)
    slopes = inverse @ moments.covariances[:, size:, :size]

    def compute_explained_covariances(limits: NDArray[np.intp] | int, shares: Array | float) -> Array:
        """Return `shares` of what the degrees over `limits` explain beyond the others."""
        weights = shares * (degrees > limits)
        weighted = slopes * np.sqrt(weights)[:, :, None]
        products = moments.covariances[:, size:, size:] @ weighted
        explained = products.mT @ (weighted - invert_lower_degrees(limits) @ products)
        diagonals = weights * np.einsum("cii->ci", inverse)
        return np.asarray(explained - estimate_explained_noise(moments, diagonals, slopes))

    # A step can lack a cubic term, so without a quartic the quadratic also counts for the bound.
    halves = np.maximum(max_degrees // 2, 1)
    released = compute_explained_covariances(COVARIATE_DEGREE, 1.0)
    expected = compute_explained_covariances(np.maximum(halves, _MAX_SMOOTH_DEGREE), remainder_shares)
    bound = compute_explained_covariances(halves, np.sqrt(remainder_shares))
    return OmittedCovariances(
        released + _EXPECTED_REMAINDER_RATIO * expected, released + _REMAINDER_RATIO * bound
    )


def estimate_merged_covariances(scale: LevelScale, slopes: Array) -> Array:
    """Return the covariances of the pair's features among the levels that share the commonest one's features.

    `slopes` has the axes cohort, the covariate's feature and the pair's feature. The effects of suppressed
    levels are taken to have the mean and the covariance of those of the other released levels.
    """
    rows, modes = np.arange(len(slopes)), scale.weights.argmax(axis=1)
    effects, weights = scale.features[:, :, : slopes.shape[1]] @ slopes, scale.weights.copy()
    weights[rows, modes] = 0
    # Suppressed levels are rare, so the commonest released ones must not dominate.
    weights = np.sqrt(weights)
    weights /= np.maximum(weights.sum(axis=1, keepdims=True), 1e-12)
    effects -= weights[:, None, :] @ effects
    own_shares = np.maximum(scale.weights[rows, modes], 1e-12)
    # The commonest level's fitted effect is diluted by the suppressed levels' records.
    differences = effects[rows, modes] * weights.any(axis=1, keepdims=True)
    between = (
        differences[:, :, None]
        * differences[:, None, :]
        * (1 + scale.merged_odds / own_shares)[:, None, None]
    )
    within = (effects * weights[:, :, None]).mT @ effects
    return np.asarray((within + between) * (scale.merged_odds / (1 + scale.merged_odds))[:, None, None])
