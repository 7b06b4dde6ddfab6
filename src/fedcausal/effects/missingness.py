"""Bounds the confounding by a covariate that is missing depending on its own value.

The pair's covariance is from all its records, but the covariate's variance only from those that have it.
The two describe different populations if, for example, its high and low values are missing. No answer has
the pair's covariance among the covariate's records, so only the means of the pair's features show that.
See journal/bugs/selectively-recorded-confounder.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.moments import Moments, invert_covariances
from fedcausal.effects.scales import LevelScale, Scale

# The largest relative error of the variance, for each unit of the root of the odds of a missing value.
# Missing the outer 13% of a normal distribution gives 2.1.
_MAX_ERROR_RATIO = 2.2
# That error for each standard deviation by which the covariate's mean, or its quadratic feature, moves.
_LINEAR_ERROR_RATIO, _QUADRATIC_ERROR_RATIO = 0.35, 1.6
# The share of a shift that the covariate's higher polynomials may account for.
_MISFIT_SHARE = 0.03
# A shift is bounded by its estimate and this many standard errors.
_STANDARD_ERROR_COUNT = 1.5


class _Probes(NamedTuple):
    """Residuals of the pair's first features, pooled over the cohorts. The first axis is the residual."""

    # How far each mean moves among the covariate's records, for each unit of the root of the missing odds.
    shifts: Array
    precisions: Array
    # The correlations with the covariate's features.
    slopes: Array

    def bound_feature_shift(self, slopes: Array) -> float:
        """Bound the shift of a covariate's feature with these `slopes`, if it alone moves the probes."""
        information = max(float(self.precisions @ slopes**2), 1e-18)
        estimate = float(self.precisions * slopes @ self.shifts) / information
        return abs(estimate) + _STANDARD_ERROR_COUNT / math.sqrt(information)


def discount_explained_shifts(moments: Moments) -> Moments:
    """Keep in `uncorrected_shifts` only what the complete covariates, such as age, do not explain."""
    shifts, features = moments.uncorrected_shifts.copy(), _list_first_features(moments, [0, 1])
    for index in np.flatnonzero(shifts.any(axis=0)).tolist():
        residuals = _compute_residuals(moments, features, index, [])
        unexplained = np.abs(np.einsum("cf,cfp->cp", moments.mask_shifts[:, :, index], residuals)).max(axis=1)
        shifts[:, index] = np.minimum(shifts[:, index], unexplained)
    return moments._replace(uncorrected_shifts=shifts)


def bound_variance_errors(moments: Moments, scales: Sequence[Scale]) -> Array:
    """Return, by cohort and variable, the share of the path through a covariate that a fit may leave."""
    errors = np.sqrt(moments.missing_odds)
    for index in np.flatnonzero(errors.any(axis=0)).tolist():
        # If one end and the complete covariates decide what is recorded, they explain the other end's shift.
        candidates = [_pool_probes(moments, index, [end], [1 - end]) for end in (0, 1)]
        if isinstance(scale := scales[index], LevelScale):
            shifts = [item.bound_feature_shift(np.linalg.norm(item.slopes, axis=1)) for item in candidates]
            errors[:, index] *= min(*shifts, 1.0) * _compute_level_error_ratios(scale)
        else:
            ratios = [_bound_numeric_error_ratio(item, is_joint=False) for item in candidates]
            ratios.append(_bound_numeric_error_ratio(_pool_probes(moments, index, [0, 1], []), is_joint=True))
            errors[:, index] *= min(*ratios, _MAX_ERROR_RATIO)
    return errors


def _compute_level_error_ratios(scale: LevelScale) -> Array | float:
    """A binary variable's relative variance changes by its skewness times the shift of its mean."""
    if len(scale.levels) > 2:
        return _MAX_ERROR_RATIO
    shares = scale.weights[:, 0].clip(1e-4, 1 - 1e-4)
    return np.asarray(_LINEAR_ERROR_RATIO + np.abs(1 - 2 * shares) / np.sqrt(shares * (1 - shares)) / 2)


def _bound_numeric_error_ratio(probes: _Probes, is_joint: bool) -> float:
    """With `is_joint`, the quadratic feature accounts only for what a shift of the mean cannot."""
    linear = probes.slopes[:, 0]
    ratio = _LINEAR_ERROR_RATIO * min(probes.bound_feature_shift(linear), 1.0)
    if probes.slopes.shape[1] == 1:
        return ratio
    quadratic = probes.slopes[:, 1]
    if is_joint:
        precisions = 1 / (1 / probes.precisions + (_MISFIT_SHARE * probes.shifts) ** 2)
        probes = probes._replace(precisions=precisions)
        quadratic = quadratic - linear * (precisions * linear @ quadratic) / (precisions @ linear**2 + 1e-300)
    return ratio + _QUADRATIC_ERROR_RATIO * probes.bound_feature_shift(quadratic)


def _pool_probes(moments: Moments, index: int, ends: Sequence[int], given_ends: Sequence[int]) -> _Probes:
    """`index` is that of the covariate. The probes are the residuals of `ends`."""
    block, roots = moments.blocks[index], np.sqrt(moments.missing_odds[:, index])
    residuals = _compute_residuals(moments, _list_first_features(moments, ends), index, given_ends)
    shifts = np.einsum("cf,cfp->cp", moments.mask_shifts[:, :, index], residuals)
    variances = np.einsum("cf,cfp->cp", moments.mask_shift_variances[:, :, index], residuals**2) + 1e-18
    slopes = residuals.mT @ moments.covariances[:, :, block] / _compute_deviations(moments)[:, None, block]
    weights = ((moments.record_counts > 0) * roots)[:, None] * (slopes != 0).any(axis=2) / variances
    precisions = np.maximum(roots @ weights, 1e-18)
    return _Probes(
        (weights * shifts).sum(axis=0) / precisions,
        precisions,
        np.einsum("c,cp,cpf->pf", roots, weights, slopes) / precisions[:, None],
    )


def _list_first_features(moments: Moments, ends: Sequence[int]) -> NDArray[np.intp]:
    return np.concatenate([np.r_[moments.blocks[end]][:2] for end in ends])


def _compute_deviations(moments: Moments) -> Array:
    """The noise limits how small a variance can be taken to be."""
    variances, noise = (np.einsum("cii->ci", matrix) for matrix in (moments.covariances, moments.noise))
    return np.asarray(np.sqrt(np.maximum(variances, 2 * noise + 1e-12)))


def _compute_residuals(
    moments: Moments, features: NDArray[np.intp], index: int, given_ends: Sequence[int]
) -> Array:
    """Regress the standardized `features` on `given_ends` and the complete covariates other than `index`.

    The axes are the cohort, the feature that has the coefficient, and the element of `features`.
    """
    owners = np.concatenate([np.full(b.stop - b.start, index) for index, b in enumerate(moments.blocks)])
    is_used = np.isin(owners, given_ends) | (owners > 1) & moments.is_complete[:, owners] & (owners != index)
    has_both = is_used[:, :, None] & is_used[:, None, :]
    inverse = invert_covariances(
        np.where(has_both, moments.covariances, np.eye(len(owners))), moments.noise * has_both
    )
    slopes = inverse @ (moments.covariances[:, :, features] * is_used[:, :, None])
    return np.asarray(
        (np.eye(len(owners))[:, features] - slopes) / _compute_deviations(moments)[:, None, features]
    )
