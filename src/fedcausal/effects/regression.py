"""Each cohort's least-squares regression of an outcome on an exposure and covariates."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.meta_analysis import Array, Estimates
from fedcausal.effects.moments import (
    MIN_SIGNAL_TO_NOISE,
    Moments,
    estimate_explained_noise,
    invert_covariances,
)
from fedcausal.effects.scales import LevelScale, NumericScale, Scale
from fedcausal.effects.shapes import OmittedCovariances, estimate_merged_covariances

EXPOSURE, OUTCOME = 0, 1

# Allowances for bias, as shares of the estimate and of what the adjustment changed. They are set from
# `benchmarks.effect_coverage`; journal/clinical-effects.md has the errors.
_ESTIMATE_BIAS_SHARE = 0.01
_ADJUSTMENT_BIAS_SHARE = 0.03
# Added to the first for a slope, times the exposure's `tail_share`, which noisy quantiles understate.
_TAIL_BIAS_RATIO = 1.5
# Added to both, for each standard deviation of `Moments.selection_shifts`.
_SELECTION_BIAS_SHARE = 0.3
# The weight of `Moments.uncorrected_shifts`, relative to those.
_UNCORRECTED_SHIFT_WEIGHT = 4.0
# Added to the second, times a covariate's `merged_odds`: no fit adjusts for its suppressed levels.
_MERGED_BIAS_SHARE = 2.0
# The same for the odds of the `residual_share` of an ordinal covariate with suppressed levels.
_EXTRAPOLATED_BIAS_SHARE = 1.25
# Added to the first, times either end's `extrapolated_shares`. Decaying tails gave errors of up to 0.6.
_EXTRAPOLATED_END_BIAS_SHARE = 0.75
# With larger `Moments.selection_shifts`, the covariances of high degrees are from too different records.
_MAX_EXTRAPOLATED_SHIFT = 0.05
# The omitted parts of the covariates are taken to explain at most this share of a remaining variance.
_MAX_EXTRAPOLATED_SHARE = 0.6
# The same for the error of an incomplete covariate's variance, and the exposure's remaining variance.
_MAX_DENOMINATOR_ERROR = 0.4
_MAX_FIXED_VARIANCE_SHARE = 0.05


class Term(NamedTuple):
    """A numeric value, or a level's indicator against the reference. The first axis is the cohort."""

    # The coefficients on all features of the term's residual, given the covariates.
    residual: Array
    variances: Array
    # The same without the covariates, on the pair's features.
    unadjusted: Array
    unadjusted_variances: Array
    is_usable: NDArray[np.bool_]
    residual_share: Array | float
    tail_share: float


class Regression:
    def __init__(
        self,
        moments: Moments,
        scales: Sequence[Scale],
        omitted_covariances: OmittedCovariances | None = None,
        variance_errors: Array | None = None,
    ) -> None:
        """The first two variables of `moments` and of `scales` are the exposure and the outcome."""
        self.moments, self._omitted_covariances = moments, omitted_covariances
        self._variance_errors = (
            np.zeros_like(moments.missing_odds) if variance_errors is None else variance_errors
        )
        covariances, size = moments.covariances, moments.blocks[OUTCOME].stop
        inverse = invert_covariances(covariances[:, size:, size:], moments.noise[:, size:, size:])
        identity = np.broadcast_to(np.eye(size), (len(covariances), size, size))
        # Column i is the residual of the pair's feature i, as a combination of all features.
        self._residuals = np.concatenate([identity, -inverse @ covariances[:, size:, :size]], axis=1)
        self.partial_covariances = self._residuals.mT @ covariances @ self._residuals
        self.partial_covariances += estimate_explained_noise(
            moments, np.einsum("cii->ci", inverse), self._residuals[:, size:]
        )
        omitted = np.zeros_like(self.partial_covariances)
        for scale, block in zip(scales[2:], moments.blocks[2:], strict=False):
            if isinstance(scale, LevelScale):
                omitted += estimate_merged_covariances(scale, self._residuals[:, block])
        if omitted_covariances is not None:
            omitted += (
                omitted_covariances.expected
                * (moments.selection_shifts < _MAX_EXTRAPOLATED_SHIFT)[:, None, None]
            )
        self.partial_covariances -= _limit_extrapolation(omitted, self.partial_covariances, moments.blocks)
        self._squared_noise = moments.noise**2
        # For each side with levels: the inverses of its features' adjusted and unadjusted covariances.
        self._inverses = {
            side: [
                invert_covariances(matrix[:, block, block], moments.noise[:, block, block])
                for matrix in (self.partial_covariances, covariances)
            ]
            for side, (block, scale) in enumerate(zip(moments.blocks, scales[:2], strict=False))
            if isinstance(scale, LevelScale)
        }
        self._suppression_shares = sum(
            _MERGED_BIAS_SHARE * scale.merged_odds
            if isinstance(scale, LevelScale)
            else _EXTRAPOLATED_BIAS_SHARE
            * (scale.extrapolated_shares > 0)
            * scale.residual_share
            / max(1 - scale.residual_share, 0.01)
            for scale in scales[2:]
        )

    def build_term(self, side: int, scale: Scale, level: int, allows_bound: bool = False) -> Term:
        """`level` indexes `scale.levels`, and is ignored for a numeric scale.

        With `allows_bound`, an upper bound replaces a variance that the noise hides.
        """
        block = self.moments.blocks[side]
        total, partial = (c[:, block, block] for c in (self.moments.covariances, self.partial_covariances))
        is_usable = self.moments.record_counts > 0
        residual_share: Array | float
        if isinstance(scale, NumericScale):
            coefficients = unadjusted = scale.coefficients
            residual_share = scale.residual_share + _EXTRAPOLATED_END_BIAS_SHARE * scale.extrapolated_shares
            tail_share = scale.tail_share
        else:
            coefficients, unadjusted = (
                _isolate_level(inverse, scale, level) for inverse in self._inverses[side]
            )
            is_usable &= scale.is_released[:, 0] & scale.is_released[:, level]
            residual_share = tail_share = 0.0
        residual = np.einsum("cij,cj->ci", self._residuals[:, :, block], coefficients)
        variances = _apply_form(partial, coefficients, coefficients)
        unadjusted_variances = _apply_form(total, unadjusted, unadjusted)
        min_variances = MIN_SIGNAL_TO_NOISE * np.sqrt(self.compute_noise_variances(residual, residual))
        if allows_bound:
            is_hidden = (variances <= min_variances) & (unadjusted_variances < 2 * min_variances)
            variances = np.where(is_hidden, 2 * min_variances, variances)
        is_usable &= variances > np.maximum(min_variances, 1e-4 * unadjusted_variances)
        variances, unadjusted_variances = (
            np.where(is_usable, v, 1.0) for v in (variances, unadjusted_variances)
        )
        padded = np.zeros_like(self.partial_covariances[:, 0])
        padded[:, block] = unadjusted
        return Term(residual, variances, padded, unadjusted_variances, is_usable, residual_share, tail_share)

    def find_fixed_ends(self) -> NDArray[np.bool_]:
        """Return whether the covariates nearly fix the exposure, and the outcome."""
        features, weights = [block.start for block in self.moments.blocks[:2]], self.moments.record_counts
        partial, total = (
            weights @ c[:, features, features] for c in (self.partial_covariances, self.moments.covariances)
        )
        return np.asarray(partial < _MAX_FIXED_VARIANCE_SHARE * total)

    def compute_covariances(self, x: Term, y: Term) -> tuple[Array, Array]:
        """Return the terms' covariance given the covariates, and the part that the covariates explain."""
        size = self.moments.blocks[OUTCOME].stop
        first, second = x.residual[:, :size], y.residual[:, :size]
        partial = _apply_form(self.partial_covariances, first, second)
        return partial, _apply_form(self.moments.covariances[:, :size, :size], first, second) - partial

    def compute_noise_variances(self, first: Array, second: Array) -> Array:
        """Return the variance that the privacy noise gives the covariance of two combinations of features."""
        products = first * second
        squares = _apply_form(self._squared_noise, first * first, second * second)
        return squares + _apply_form(self._squared_noise, products, products)

    def estimate_slopes(self, x: Term, y: Term) -> Estimates:
        partial, explained = self.compute_covariances(x, y)
        # A weight holds the square of the noisy denominator, whose excess would shrink the mean over sites.
        excess = x.is_usable * self.compute_noise_variances(x.residual, x.residual) / x.variances
        denominators = x.variances - excess
        slopes = partial / denominators

        def compute_variances(assumed: Array) -> Array:
            errors = y.residual - assumed[:, None] * x.residual
            error_variances = np.maximum(y.variances - partial**2 / x.variances, 1e-4 * y.variances)
            variances = error_variances * x.variances / np.maximum(self.moments.record_counts, 1)
            variances += self.compute_noise_variances(x.residual, errors)
            return np.where(x.is_usable & y.is_usable, variances / denominators**2, np.inf)

        biases = self.compute_biases(slopes, explained / x.variances, x, y)
        biases += self.bound_omitted_covariances(x, y) / x.variances
        biases += _TAIL_BIAS_RATIO * x.tail_share * np.abs(slopes)
        return Estimates(slopes, _evaluate_at_common_effect(compute_variances, slopes), biases)

    def estimate_correlations(self, x: Term, y: Term) -> Estimates:
        partial, explained = self.compute_covariances(x, y)
        scale = np.sqrt(x.variances * y.variances)
        values = (partial / scale).clip(-1, 1)
        # With standardized residuals a and b, the correlation moves by (a - r b / 2)' noise (b - r a / 2).
        a, b = (term.residual / np.sqrt(term.variances)[:, None] for term in (x, y))

        def compute_variances(assumed: Array) -> Array:
            half = assumed[:, None] / 2
            variances = np.maximum(1 - assumed**2, 1e-2) ** 2 / np.maximum(self.moments.record_counts, 1)
            variances += self.compute_noise_variances(a - half * b, b - half * a)
            return np.where(x.is_usable & y.is_usable, variances, np.inf)

        biases = self.compute_biases(values, explained / scale, x, y)
        biases += (self.bound_omitted_covariances(x, y) + self.bound_omitted_covariances(y, x)) / (2 * scale)
        biases += _TAIL_BIAS_RATIO * (x.tail_share + y.tail_share) / 2 * np.abs(values)
        return Estimates(values, _evaluate_at_common_effect(compute_variances, values), biases)

    def rank_covariates(self, cohorts: NDArray[np.intp]) -> list[int]:
        """Return the covariates' indices. First come those that explain most of the outcome and exposure."""
        covariances, blocks = self.moments.covariances[cohorts], self.moments.blocks
        pair = [blocks[EXPOSURE].start, blocks[OUTCOME].start]
        variances = np.maximum(covariances[:, pair, pair], 1e-12)

        def measure_influence(index: int) -> float:
            slopes = self._residuals[cohorts, blocks[index]][:, :, pair]
            explained = (slopes * (covariances[:, blocks[index], blocks[index]] @ slopes)).sum(axis=1)
            exposure, outcome = np.sqrt(np.median(explained.clip(0) / variances, axis=0))
            return outcome * (exposure + outcome / 2)

        return sorted(range(OUTCOME + 1, len(blocks)), key=measure_influence, reverse=True)

    def measure_clipped_shares(self, side: int, scale: Scale, x: Term, y: Term) -> Array:
        """Return the share of the terms' covariance that comes from the clipped values of one side."""
        covariances, block = self.compute_covariances(x, y)[0], self.moments.blocks[side]
        if not isinstance(scale, NumericScale):
            return np.zeros(len(covariances))
        other = (y if side == EXPOSURE else x).residual[:, : self.moments.blocks[OUTCOME].stop]
        clipped = _apply_form(self.partial_covariances[:, block], scale.clipped_coefficients, other)
        variances = x.variances * y.variances / np.maximum(self.moments.record_counts, 1)
        variances += self.compute_noise_variances(x.residual, y.residual)
        # A covariance within its error has no meaningful shares.
        return np.abs(clipped) / np.hypot(covariances, MIN_SIGNAL_TO_NOISE * np.sqrt(variances))

    def compute_biases(self, values: Array, adjustments: Array, x: Term, y: Term) -> Array:
        uncorrected_shifts = _UNCORRECTED_SHIFT_WEIGHT * self.moments.uncorrected_shifts.max(axis=1)
        selection_shares = _SELECTION_BIAS_SHARE * (self.moments.selection_shifts + uncorrected_shifts)
        shares = _ESTIMATE_BIAS_SHARE + x.residual_share + y.residual_share + selection_shares
        adjustment_shares = _ADJUSTMENT_BIAS_SHARE + selection_shares + self._suppression_shares
        return shares * np.abs(values) + adjustment_shares * np.abs(adjustments)

    def bound_omitted_covariances(self, x: Term, y: Term) -> Array:
        """Bound the confounding by the parts of the covariates that the fit lacks.

        They bias the slope on x by their covariance with x and with the error y - slope * x. The covariance
        with y itself is 0 where a treatment cancels the effect of its indication.
        """
        # Pooling cohorts removes most noise.
        weights = (self.moments.record_counts * (x.is_usable & y.is_usable)) ** 2
        if not weights.any():
            return np.zeros(len(weights))
        scales = np.sqrt(x.variances * y.variances)
        correlation = np.average(self.compute_covariances(x, y)[0] / scales, weights=weights)
        errors = y.residual - (correlation * scales / x.variances)[:, None] * x.residual
        bounds = np.zeros(len(weights))
        if self._omitted_covariances is not None:
            size = self.moments.blocks[OUTCOME].stop
            covariances = _apply_form(self._omitted_covariances.bound, x.residual[:, :size], errors[:, :size])
            bounds += scales * abs(float(np.average(covariances / scales, weights=weights)))
        for index in np.flatnonzero(self._variance_errors.any(axis=0)).tolist():
            block = self.moments.blocks[index]
            path, x_variances = (
                self._variance_errors[:, index]
                * np.abs(
                    _apply_form(
                        self.moments.covariances[:, block, block], x.residual[:, block], other[:, block]
                    )
                )
                for other in (errors, x.residual)
            )
            # The slope's denominator has the same error.
            bounds += path / (1 - np.minimum(x_variances / x.variances, _MAX_DENOMINATOR_ERROR))
        return bounds

    def condition_on_other_levels(self, x: Term, y: Term) -> tuple[Array, Array, Array]:
        """Return the unadjusted covariance, then x's variance in y's two levels: unadjusted, adjusted."""
        size, block = self.moments.blocks[OUTCOME].stop, self.moments.blocks[OUTCOME]
        results = []
        partial_inverse, total_inverse = self._inverses[OUTCOME]
        for matrix, inverse, first, second in (
            (self.moments.covariances[:, :size, :size], total_inverse, x.unadjusted, y.unadjusted),
            (self.partial_covariances, partial_inverse, x.residual[:, :size], y.residual[:, :size]),
        ):
            products = np.einsum("cij,cj->ci", matrix[:, block], first)
            covariance = _apply_form(matrix, first, second)
            variance = _apply_form(matrix, first, first) - _apply_form(inverse, products, products)
            results += [covariance, variance + covariance**2 / (_apply_form(matrix, second, second) + 1e-300)]
        return results[0], results[1], results[3]


def is_exposure_fixed(moments: Moments, scale: Scale) -> bool:
    """Return whether the second variable of `moments` nearly fixes the first, which is numeric."""
    (own, other), covariances = moments.blocks, moments.covariances
    products = np.einsum("ci,cij->cj", scale.coefficients, covariances[:, own, other])
    inverse = invert_covariances(covariances[:, other, other], moments.noise[:, other, other])
    variances = _apply_form(covariances[:, own, own], scale.coefficients, scale.coefficients)
    shares = 1 - _apply_form(inverse, products, products) / np.maximum(variances, 1e-300)
    return bool(
        moments.record_counts @ (np.where(variances > 0, shares.clip(0), 1) - _MAX_FIXED_VARIANCE_SHARE) < 0
    )


def _evaluate_at_common_effect(compute_variances: Callable[[Array], Array], values: Array) -> Array:
    """Return each cohort's variance at the mean of `values`, so that its own noise does not set its weight.

    A cohort that rules out the mean gets the nearest effect that it allows.
    """
    weights = 1 / compute_variances(np.zeros(len(values)))
    mean = weights @ values / max(weights.sum(), 1e-300)
    margins = MIN_SIGNAL_TO_NOISE * np.sqrt(compute_variances(values))
    return compute_variances(np.clip(mean, values - margins, values + margins))


def _limit_extrapolation(omitted: Array, partial: Array, blocks: Sequence[slice]) -> Array:
    """Scale each cohort's `omitted` covariances so that they leave both ends a variance."""
    shares = [
        np.einsum("cii->c", omitted[:, block, block])
        / np.einsum("cii->c", partial[:, block, block]).clip(1e-12)
        for block in blocks[:2]
    ]
    return np.asarray(
        omitted / np.maximum(np.max(shares, axis=0) / _MAX_EXTRAPOLATED_SHARE, 1)[:, None, None]
    )


def _isolate_level(inverses: Array, scale: LevelScale, level: int) -> Array:
    """Return the level's indicator, less its regression on the levels other than the reference."""
    contrast = scale.features[:, level] - scale.features[:, 0]
    direction = np.einsum("cij,cj->ci", inverses, contrast)
    return direction / np.maximum((direction * contrast).sum(axis=1, keepdims=True), 1e-300)


def _apply_form(matrices: Array, first: Array, second: Array) -> Array:
    return (first[:, None, :] @ matrices @ second[:, :, None])[:, 0, 0]
