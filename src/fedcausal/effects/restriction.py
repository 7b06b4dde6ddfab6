"""Makes covariances from different records describe the same ones: those that have the pair.

An outcome that is recorded for young patients only has its covariance with age from their records, while the
variance of age comes from all. The means of age's features among those records give its distribution there.
"""

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.moments import MIN_SHIFT, MIN_SIGNAL_TO_NOISE, Moments, invert_covariances
from fedcausal.effects.scales import NumericScale, Scale

_MAX_NEWTON_STEP_COUNT = 40
_STEP_LENGTHS = 0.4 ** np.arange(7)
# The ridge, as a share of the noise on a mean. It lets noisy means miss those that no distribution has.
_RIDGE_TO_NOISE, _MIN_RIDGE = 0.03, 1e-6
# The first feature's variance comes from the second's mean, whose noise it multiplies by about this.
_VARIANCE_TO_MEAN_NOISE = 1.8
_MAX_EXPLAINED_SHIFT_RATIO = 1.3
# In deviations. A smooth distribution moves by about 0.02, and its estimates are then no better.
_MIN_CALIBRATION_DISTANCE = 0.05


def restrict_to_pair(moments: Moments, scales: list[Scale]) -> tuple[Moments, list[Scale]]:
    """Give each variable its distribution among the pair's records, starting with the largest shift.

    Variables from other records keep their regression on it (the selection formula of Pearson and Lawley).
    Where a variable with levels is restricted, its `own_means` become its `pair_means`.
    """
    covariances, noise, scales = moments.covariances.copy(), moments.noise.copy(), list(scales)
    own_means = moments.own_means.copy()
    shifts = np.abs(moments.pair_means - moments.own_means)
    shifts *= shifts > MIN_SIGNAL_TO_NOISE * moments.pair_mean_noise
    shifts /= np.sqrt(np.maximum(moments.own_variances, 1e-12))
    block_shifts = np.array([shifts[:, block][:, :2].max(axis=1) for block in moments.blocks])
    order = np.argsort(-block_shifts.mean(axis=1), kind="stable").tolist()
    first_numeric_index = next((index for index in order if isinstance(scales[index], NumericScale)), None)
    for index in order:
        block, scale = moments.blocks[index], scales[index]
        rows = np.flatnonzero(block_shifts[index] > MIN_SHIFT)
        if not len(rows):
            continue
        features = scale.features[rows, :, : block.stop - block.start]
        ridges = _RIDGE_TO_NOISE * moments.pair_mean_noise[rows, block] + _MIN_RIDGE
        own_weights, pair_weights = (
            _tilt_weights(features, scale.weights[rows], means[rows, block], ridges)
            for means in (moments.own_means, moments.pair_means)
        )
        # Later numeric variables select by their values. Their higher features would amplify the errors.
        terms = np.tile(np.eye(features.shape[2]), (len(rows), 1, 1))
        if isinstance(scale, NumericScale) and index != first_numeric_index:
            terms = scale.coefficients[rows, : features.shape[2], None]
            terms = terms / (np.linalg.norm(terms, axis=1, keepdims=True) + 1e-150)
        # The tabulated distribution is approximate, so it gives only the change of each variance.
        own_variances = np.einsum("cii->ci", _compute_covariances(features, own_weights))
        factors = np.sqrt(moments.own_variances[rows, block].clip(0) / np.maximum(own_variances, 1e-9))
        restricted = _compute_covariances(features * factors[:, None, :] @ terms, pair_weights)
        current = terms.mT @ covariances[rows, block, block] @ terms
        is_present = (own_variances[:, None, :] @ terms**2)[:, 0] > 1e-9
        changes = (restricted - current) * is_present[:, :, None] * is_present[:, None, :]
        term_noise = noise[rows, block, block][:, : terms.shape[2], : terms.shape[2]]
        follows = ~moments.is_within_pair[rows] & ~moments.is_within_pair[rows, block.start, None]
        if order[0] < 2:
            # Where the exposure or outcome selects the records, every regression on it is already exact.
            first = moments.blocks[order[0]]
            is_explained = _is_shift_explained(moments, covariances, block.start, first.start)
            follows[is_explained[rows], first] = False
        follows[:, block] = True
        slopes = (
            covariances[rows, :, block]
            @ terms
            @ invert_covariances(current, term_noise)
            * follows[:, :, None]
        )
        covariances[rows] += slopes @ changes @ slopes.mT
        if isinstance(scale, NumericScale):
            variance_noise = _VARIANCE_TO_MEAN_NOISE * moments.pair_mean_noise[rows, block.start]
            noise[rows, block.start, block.start] = np.hypot(term_noise[:, 0, 0], variance_noise)
        else:
            own_means[rows, block] = moments.pair_means[rows, block]
        weights = scale.weights.copy()
        weights[rows] = pair_weights
        scales[index] = _replace_weights(scale, weights)
    return moments._replace(covariances=covariances, noise=noise, own_means=own_means), scales


def calibrate_distribution(moments: Moments, index: int, scale: Scale) -> Scale:
    """Give a numeric variable's points the means that its features have, where those clearly differ.

    Interpolated quantiles spread tied values, such as doses, over the gaps between them.
    """
    if not isinstance(scale, NumericScale):
        return scale
    block, weights = moments.blocks[index], scale.weights.copy()
    features, means = scale.features[:, :, : block.stop - block.start], moments.own_means[:, block]
    noise, deviations = moments.pair_mean_noise[:, block], np.sqrt(moments.own_variances[:, block].clip(0))
    errors = np.abs((weights[:, None, :] @ features)[:, 0] - means)
    if len(
        rows := np.flatnonzero((errors > MIN_SIGNAL_TO_NOISE * noise + MIN_SHIFT * deviations).any(axis=1))
    ):
        ridges = _RIDGE_TO_NOISE * noise[rows] + _MIN_RIDGE
        weights[rows] = _tilt_weights(features[rows], weights[rows], means[rows], ridges)
    moved_shares = np.abs(np.cumsum(weights - scale.weights, axis=1))[:, :-1]
    distances = (moved_shares * np.abs(np.diff(scale.points))).sum(axis=1)
    weights = np.where(distances[:, None] > _MIN_CALIBRATION_DISTANCE, weights, scale.weights)
    distances *= distances > _MIN_CALIBRATION_DISTANCE
    return _replace_weights(scale._replace(calibration_distances=distances), weights)


def _is_shift_explained(
    moments: Moments, covariances: Array, feature: int, selector: int
) -> NDArray[np.bool_]:
    """Return for each cohort whether the regression on `selector` explains the shift of `feature`."""
    shifts = np.abs(moments.pair_means - moments.own_means)
    slopes = np.abs(covariances[:, feature, selector]) / np.maximum(covariances[:, selector, selector], 1e-12)
    noise = 2 * moments.pair_mean_noise[:, feature]
    return np.asarray(shifts[:, feature] < _MAX_EXPLAINED_SHIFT_RATIO * slopes * shifts[:, selector] + noise)


def _replace_weights(scale: Scale, weights: Array) -> Scale:
    if not isinstance(scale, NumericScale):
        return scale._replace(weights=weights)
    points = scale.points - (scale.points * weights).sum(axis=1, keepdims=True)
    points /= np.sqrt((points**2 * weights).sum(axis=1, keepdims=True) + 1e-150)
    return scale._replace(points=points, weights=weights)


def _compute_covariances(features: Array, weights: Array) -> Array:
    centered = features - weights[:, None, :] @ features
    return (centered * weights[:, :, None]).mT @ centered


def _tilt_weights(features: Array, weights: Array, means: Array, ridges: Array) -> Array:
    """Return the distribution with these means of the features that is nearest to `weights` in entropy."""
    centered, log_weights = features - means[:, None, :], np.log(weights + 1e-300)
    parameters, rows = np.zeros_like(means), np.arange(len(means))
    for _ in range(_MAX_NEWTON_STEP_COUNT):
        gradients = (weights[:, None, :] @ centered)[:, 0] + ridges * parameters
        curvatures = _compute_covariances(centered, weights) + ridges[:, :, None] * np.eye(means.shape[1])
        steps = np.linalg.solve(curvatures, gradients[:, :, None])[:, :, 0]
        if (steps * gradients).sum(axis=1).max() < 1e-8:
            break
        candidates = parameters[:, None, :] - _STEP_LENGTHS[:, None] * steps[:, None, :]
        logits = log_weights[:, None, :] + candidates @ centered.mT
        log_totals = np.logaddexp.reduce(logits, axis=2)
        best = (log_totals + (ridges[:, None, :] * candidates**2).sum(axis=2) / 2).argmin(axis=1)
        parameters, weights = (
            candidates[rows, best],
            np.exp(logits[rows, best] - log_totals[rows, best, None]),
        )
    return weights
