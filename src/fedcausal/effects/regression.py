"""Each cohort's least-squares regression of an outcome on an exposure alone."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.meta_analysis import Array, Estimates
from fedcausal.effects.moments import MIN_SIGNAL_TO_NOISE, Moments, invert_covariances
from fedcausal.effects.scales import LevelScale, NumericScale, Scale

EXPOSURE, OUTCOME = 0, 1

# An allowance for bias, as a share of the estimate. journal/clinical-effects.md has the errors.
_ESTIMATE_BIAS_SHARE = 0.01
# Added for a slope, times the exposure's `tail_share`, which noisy quantiles understate.
_TAIL_BIAS_RATIO = 1.5
# Added for each standard deviation of `Moments.selection_shifts`.
_SELECTION_BIAS_SHARE = 0.3
# Added times either end's `extrapolated_shares`. Decaying tails gave errors of up to 0.6.
_EXTRAPOLATED_END_BIAS_SHARE = 0.75
# Limits the allowance for an exposure's few far levels. With more of them, the previous one is larger.
_MAX_FAR_LEVEL_BIAS_SHARE = 0.3


class Term(NamedTuple):
    """A numeric value, or a level's indicator against the reference. The first axis is the cohort."""

    # On the features of both variables.
    coefficients: Array
    variances: Array
    is_usable: NDArray[np.bool_]
    residual_share: Array | float
    tail_share: float


class Regression:
    def __init__(self, moments: Moments, scales: Sequence[Scale]) -> None:
        """The variables of `moments` and of `scales` are the exposure and the outcome."""
        self.moments, self._squared_noise = moments, moments.noise**2
        # For each side with levels: the inverse of its features' covariances.
        self._inverses = {
            side: invert_covariances(moments.covariances[:, block, block], moments.noise[:, block, block])
            for side, (block, scale) in enumerate(zip(moments.blocks, scales, strict=True))
            if isinstance(scale, LevelScale)
        }

    def build_term(self, side: int, scale: Scale, level: int, allows_bound: bool = False) -> Term:
        """`level` indexes `scale.levels`, and is ignored for a numeric scale.

        With `allows_bound`, an upper bound replaces a variance that the noise hides.
        """
        block, is_usable = self.moments.blocks[side], self.moments.record_counts > 0
        coefficients = np.zeros_like(self.moments.own_means)
        residual_share: Array | float
        if isinstance(scale, NumericScale):
            coefficients[:, block] = scale.coefficients
            residual_share = scale.residual_share + np.maximum(
                _EXTRAPOLATED_END_BIAS_SHARE * scale.extrapolated_shares,
                scale.max_slope_errors.clip(0, _MAX_FAR_LEVEL_BIAS_SHARE) * (side == EXPOSURE),
            )
            tail_share = scale.tail_share
        else:
            coefficients[:, block] = _isolate_level(self._inverses[side], scale, level)
            is_usable &= scale.is_released[:, 0] & scale.is_released[:, level]
            residual_share = tail_share = 0.0
        variances = _apply_form(self.moments.covariances, coefficients, coefficients)
        min_variances = MIN_SIGNAL_TO_NOISE * np.sqrt(
            self.compute_noise_variances(coefficients, coefficients)
        )
        if allows_bound:
            variances = np.where(variances <= min_variances, 2 * min_variances, variances)
        is_usable &= variances > min_variances
        return Term(coefficients, np.where(is_usable, variances, 1.0), is_usable, residual_share, tail_share)

    def compute_covariances(self, x: Term, y: Term) -> Array:
        return _apply_form(self.moments.covariances, x.coefficients, y.coefficients)

    def compute_noise_variances(self, first: Array, second: Array) -> Array:
        """Return the variance that the privacy noise gives the covariance of two combinations of features."""
        products = first * second
        squares = _apply_form(self._squared_noise, first * first, second * second)
        return squares + _apply_form(self._squared_noise, products, products)

    def estimate_slopes(self, x: Term, y: Term) -> Estimates:
        covariances = self.compute_covariances(x, y)
        # A weight holds the square of the noisy denominator, whose excess would shrink the mean over sites.
        excess = x.is_usable * self.compute_noise_variances(x.coefficients, x.coefficients) / x.variances
        denominators = x.variances - excess
        slopes = covariances / denominators

        def compute_variances(assumed: Array) -> Array:
            errors = y.coefficients - assumed[:, None] * x.coefficients
            error_variances = np.maximum(y.variances - covariances**2 / x.variances, 1e-4 * y.variances)
            variances = error_variances * x.variances / np.maximum(self.moments.record_counts, 1)
            variances += self.compute_noise_variances(x.coefficients, errors)
            return np.where(x.is_usable & y.is_usable, variances / denominators**2, np.inf)

        biases = (self.compute_bias_shares(x, y) + _TAIL_BIAS_RATIO * x.tail_share) * np.abs(slopes)
        return Estimates(slopes, _evaluate_at_common_effect(compute_variances, slopes), biases)

    def estimate_correlations(self, x: Term, y: Term) -> Estimates:
        covariances = self.compute_covariances(x, y)
        scale = np.sqrt(x.variances * y.variances)
        values = (covariances / scale).clip(-1, 1)
        # With standardized terms a and b, the correlation moves by (a - r b / 2)' noise (b - r a / 2).
        a, b = (term.coefficients / np.sqrt(term.variances)[:, None] for term in (x, y))

        def compute_variances(assumed: Array) -> Array:
            half = assumed[:, None] / 2
            variances = np.maximum(1 - assumed**2, 1e-2) ** 2 / np.maximum(self.moments.record_counts, 1)
            variances += self.compute_noise_variances(a - half * b, b - half * a)
            return np.where(x.is_usable & y.is_usable, variances, np.inf)

        tail_shares = _TAIL_BIAS_RATIO * (x.tail_share + y.tail_share) / 2
        biases = (self.compute_bias_shares(x, y) + tail_shares) * np.abs(values)
        return Estimates(values, _evaluate_at_common_effect(compute_variances, values), biases)

    def measure_clipped_shares(self, side: int, scale: Scale, x: Term, y: Term) -> Array:
        """Return the share of the terms' covariance that comes from the clipped values of one side."""
        covariances, block = self.compute_covariances(x, y), self.moments.blocks[side]
        if not isinstance(scale, NumericScale):
            return np.zeros(len(covariances))
        other = (y if side == EXPOSURE else x).coefficients
        clipped = _apply_form(self.moments.covariances[:, block], scale.clipped_coefficients, other)
        variances = x.variances * y.variances / np.maximum(self.moments.record_counts, 1)
        variances += self.compute_noise_variances(x.coefficients, y.coefficients)
        # A covariance within its error has no meaningful shares.
        return np.abs(clipped) / np.hypot(covariances, MIN_SIGNAL_TO_NOISE * np.sqrt(variances))

    def bound_clipped_shares(self, side: int, scale: Scale) -> Array:
        """Return the most of the mean distance from a tied median that clipped values can hold.

        If a share p of the records is at the clipping distance c, the mean square is at least p * c**2. That
        needs no quantile. The result is 0 for a cohort whose quantiles resolve the tail.
        """
        if not isinstance(scale, NumericScale):
            return np.zeros(len(self.moments.record_counts))
        feature = self.moments.blocks[side].start
        means = np.abs(self.moments.own_means[:, feature] - scale.tied_features)
        squares = self.moments.own_variances[:, feature] + means**2
        shares = squares / np.maximum(means * scale.clipping_distances, 1e-12)
        return np.where(scale.clipping_distances > 0, shares.clip(0, 1), 0.0)

    def bound_suppressed_biases(self, x: Term, x_scale: Scale, y_scale: NumericScale) -> Array:
        """Return the most that the records of an ordinal outcome's suppressed levels can change a slope."""
        max_distances = np.ones(len(x.variances))
        if isinstance(x_scale, NumericScale):
            max_distances = np.abs(x_scale.points).max(axis=1) * np.sqrt(x.variances)
        return (
            y_scale.suppressed_distances
            * max_distances
            / (x.variances * np.maximum(self.moments.record_counts, 1))
        )

    def compute_values(self, side: int, scale: Scale, term: Term) -> Array:
        """Return the centered term at each of the scale's levels or points."""
        values = np.einsum("cpf,cf->cp", scale.features, term.coefficients[:, self.moments.blocks[side]])
        return np.asarray(values - (values * scale.weights).sum(axis=1, keepdims=True))

    def bound_merged_covariances(
        self, terms: Sequence[Term], scales: Sequence[Scale], suppressed_counts: Sequence[Array]
    ) -> Array:
        """Return the most that the records of suppressed levels add to the terms' covariance.

        They lie on the commonest level of their variable, and can have any value of the other one.
        """
        values = list(map(np.abs, map(self.compute_values, (EXPOSURE, OUTCOME), scales, terms)))
        sums = np.zeros(len(self.moments.record_counts))
        for side, (scale, counts) in enumerate(zip(scales, suppressed_counts, strict=True)):
            modal_values = values[side][np.arange(len(sums)), scale.weights.argmax(axis=1)]
            sums += counts * modal_values * values[1 - side].max(axis=1)
        return sums / np.maximum(self.moments.record_counts, 1)

    def count_influential_records(self, side: int, scale: Scale, term: Term) -> Array:
        """Return the records that hold the term's variance, which for a rare level are that level's."""
        if isinstance(scale, NumericScale):
            return self.moments.record_counts
        max_squares = np.square(self.compute_values(side, scale, term)).max(axis=1)
        return np.asarray(self.moments.record_counts * term.variances / np.maximum(max_squares, 1e-12))

    def estimate_variance_change(self, x: Term, scale: Scale) -> tuple[float, float]:
        """Return by what share a level's variance is larger among the pair's records, and that share's noise.

        `restrict_to_pair` leaves a change that is within one cohort's noise. The cohorts together show it.
        """
        moments, block = self.moments, self.moments.blocks[EXPOSURE]
        if isinstance(scale, NumericScale) or not x.is_usable.any():
            return 0.0, 0.0
        shifts = (moments.pair_means - moments.own_means)[:, block]
        gradients = np.einsum("cl,clf->cf", self.compute_values(EXPOSURE, scale, x) ** 2, scale.coefficients)
        weights = x.is_usable * moments.record_counts
        weights = weights / (weights @ x.variances)
        noises = np.linalg.norm(gradients * moments.pair_mean_noise[:, block], axis=1) * shifts.any(axis=1)
        return float(weights @ (gradients * shifts).sum(axis=1)), float(np.linalg.norm(weights * noises))

    def compute_bias_shares(self, x: Term, y: Term) -> Array:
        selection_shares = _SELECTION_BIAS_SHARE * self.moments.selection_shifts
        return _ESTIMATE_BIAS_SHARE + x.residual_share + y.residual_share + selection_shares

    def condition_on_other_levels(self, x: Term, y: Term) -> Array:
        """Return x's variance in the records with one of y's two levels."""
        block = self.moments.blocks[OUTCOME]
        products = np.einsum("cij,cj->ci", self.moments.covariances[:, block], x.coefficients)
        within_variances = x.variances - _apply_form(self._inverses[OUTCOME], products, products)
        return within_variances + self.compute_covariances(x, y) ** 2 / y.variances


def _evaluate_at_common_effect(compute_variances: Callable[[Array], Array], values: Array) -> Array:
    """Return each cohort's variance at the mean of `values`, so that its own noise does not set its weight.

    A cohort that rules out the mean gets the nearest effect that it allows.
    """
    weights = 1 / compute_variances(np.zeros(len(values)))
    is_used = weights > 0
    mean = weights[is_used] @ values[is_used] / max(weights[is_used].sum(), 1e-300)
    margins = MIN_SIGNAL_TO_NOISE * np.sqrt(compute_variances(values))
    return compute_variances(np.clip(mean, values - margins, values + margins))


def _isolate_level(inverses: Array, scale: LevelScale, level: int) -> Array:
    """Return the level's indicator, less its regression on the levels other than the reference."""
    contrast = scale.features[:, level] - scale.features[:, 0]
    direction = np.einsum("cij,cj->ci", inverses, contrast)
    return direction / np.maximum((direction * contrast).sum(axis=1, keepdims=True), 1e-300)


def _apply_form(matrices: Array, first: Array, second: Array) -> Array:
    return (first[:, None, :] @ matrices @ second[:, :, None])[:, 0, 0]
