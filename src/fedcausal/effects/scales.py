"""Expresses a variable's values, or the indicators of its levels, in each cohort's features."""

from collections.abc import Sequence
from statistics import NormalDist
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.cohorts import MAX_MERGED_SHARE
from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.results import is_numeric
from fedcausal.effects.tails import (
    GATE_TO_NOISE,
    bound_slope_error,
    bound_suppressed_distance,
    extrapolate_variance,
    has_unresolved_tail,
)
from fedcausal.protocol.dictionary import Variable
from fedcausal.queries.features import FEATURE_UNIT, FeatureMap
from fedcausal.queries.marginal.answer import Marginal

_NORMAL_SCORES = np.linspace(-3.1, 3.1, 63)
_PROBABILITIES = np.array([NormalDist().cdf(score) for score in _NORMAL_SCORES])
_POINT_WEIGHTS = np.exp(-(_NORMAL_SCORES**2) / 2)
# Quantiles with fewer records beyond them than this many deviations of a count are mostly noise.
_MIN_TAIL_TO_NOISE, _MAX_TRIMMED_SHARE = 5.0, 0.05
_MIN_FITTED_TAIL_SHARE = 0.003
# The ridge keeps a fit off directions that only the rounding of the features spans.
_MIN_RIDGE = 1e-6
# With many tied values, polynomials have little variance, and would fit the noise of the outer quantiles.
_POLYNOMIAL_RIDGE, _EXCLUDING_RIDGE = 1e-3, 1e6
_DECAY_RATIOS = np.linspace(0, 1, 101)


class CohortVariable(NamedTuple):
    marginal: Marginal
    feature_map: FeatureMap
    # About the standard deviation of the noise on a count of the marginal answer.
    count_noise: float
    record_count: int
    min_record_count: int


class NumericScale(NamedTuple):
    """A continuous variable in its own units, or an ordinal one in levels. The first axis is the cohort."""

    # The least-squares coefficients of the value on the features.
    coefficients: Array
    # The same for the part of the value that lies where the features are clipped.
    clipped_coefficients: Array
    # The distribution, as standardized points with weights, and each point's features.
    points: Array
    weights: Array
    features: Array
    # Medians over the cohorts: the share of the value's variance that the features miss, which is large
    # with a heavy tail, and the standard deviation.
    residual_share: float
    deviation: float
    # The median share of the variance that lies in tails beyond the fitted quantiles.
    tail_share: float
    # For each cohort: the share of an ordinal variable's deviation that its suppressed levels add.
    extrapolated_shares: Array
    # For each cohort: the mean distance, in deviations, by which `calibrate_distribution` moved the records.
    calibration_distances: Array
    # For each cohort: `bound_suppressed_distance` and `bound_slope_error`.
    suppressed_distances: Array
    max_slope_errors: Array
    # For each cohort with an unresolved tail, and otherwise 0: the first feature at the tied median, and its
    # distance from there to where it is clipped.
    tied_features: Array
    clipping_distances: Array


class LevelScale(NamedTuple):
    """A binary or categorical variable. The axes are the cohort, the element of `levels` and the feature."""

    # Indices into the variable's levels. The first is the reference. Of over two, the commonest come first.
    levels: list[int]
    # Whether the level has features of its own, which no notable count of suppressed levels shares.
    is_released: NDArray[np.bool_]
    # The levels' shares of the records.
    weights: Array
    features: Array
    # A level's indicator is `intercepts + coefficients @ features`.
    intercepts: Array
    coefficients: Array


Scale = NumericScale | LevelScale
ScaleT = TypeVar("ScaleT", bound=Scale)


def build_scale(variable: Variable, cohorts: Sequence[CohortVariable | None], width: int) -> Scale:
    """A cohort that is None lacks the variable. `width` is the largest number of features."""
    if is_numeric(variable):
        return _build_numeric_scale(len(variable.levels) or len(_PROBABILITIES), cohorts, width)
    return _build_level_scale(cohorts, width)


def select_cohorts(scale: ScaleT, cohorts: NDArray[np.intp]) -> ScaleT:
    """The result is contiguous: the bits of a product depend on the layout, which pickling can change."""
    fields: list[Any] = [
        np.ascontiguousarray(field[cohorts]) if isinstance(field, np.ndarray) else field for field in scale
    ]
    return type(scale)(*fields)


def _build_numeric_scale(
    point_count: int, cohorts: Sequence[CohortVariable | None], width: int
) -> NumericScale:
    values, trimmed_values = np.zeros((2, len(cohorts), point_count))
    weights, features = np.ones_like(values), np.zeros((len(cohorts), point_count, width))
    is_clipped, full_variances = np.zeros(values.shape, bool), np.zeros(len(cohorts))
    extrapolated_shares, feature_variances = np.zeros(len(cohorts)), np.ones(len(cohorts))
    suppressed_distances, max_slope_errors, tied_features, clipping_distances = np.zeros((4, len(cohorts)))
    for row, cohort in enumerate(cohorts):
        if cohort is None:
            continue
        marginal, feature_map, count_noise, record_count, min_record_count = cohort
        feature_variances[row] = feature_map.deviation**2
        if feature_map.grid is None:
            values[row] = trimmed_values[row] = codes = np.arange(point_count)
            weights[row] = _extrapolate_level_counts(cohort)
            suppressed_distances[row] = bound_suppressed_distance(
                marginal, record_count, count_noise, min_record_count
            )
            max_slope_errors[row] = bound_slope_error(marginal, suppressed_distances[row])
            released = np.flatnonzero(marginal.level_counts)
            clipped_variance, variance = np.cov(
                [codes.clip(released[0], released[-1]), codes], aweights=weights[row]
            ).diagonal()
            extrapolated_shares[row] = 1 - np.sqrt(clipped_variance / variance)
        else:
            share = min(_MIN_TAIL_TO_NOISE * count_noise / marginal.observed_count, _MAX_TRIMMED_SHARE)
            probabilities = np.stack([_PROBABILITIES, _PROBABILITIES.clip(share, 1 - share)])
            values[row], trimmed_values[row] = marginal.get_quantiles(probabilities)
            codes, weights[row] = feature_map.grid.encode_values(trimmed_values[row]), _POINT_WEIGHTS
            # The fit continues linearly beyond the trimmed quantiles, which suits a normal distribution.
            scores = _NORMAL_SCORES.clip(
                NormalDist().inv_cdf(share + 1e-9), NormalDist().inv_cdf(1 - share - 1e-9)
            )
            full_variances[row] = extrapolate_variance(marginal) * np.average(
                scores**2, weights=_POINT_WEIGHTS
            )
            # The first feature is constant in the outer cells. A missing value and 0 follow the cells.
            first_feature = feature_map.table[0]
            is_clipped[row] = np.isin(
                first_feature[codes], first_feature[[0, feature_map.grid.cell_count - 1]]
            )
            # The outermost quantiles bound the fit, and a rare exposure can hold most values beyond them.
            is_clipped[row] |= np.minimum(_PROBABILITIES, 1 - _PROBABILITIES) < _MIN_FITTED_TAIL_SHARE
            if has_unresolved_tail(marginal, count_noise):
                tied_features[row] = first_feature[codes[len(codes) // 2]] / FEATURE_UNIT
                clipping_distances[row] = np.ptp(first_feature) / FEATURE_UNIT / 2
        features[row] = _look_up_features(feature_map, codes, width)
    weights /= weights.sum(axis=1, keepdims=True)
    ridges = np.where(np.arange(width) > 0, _POLYNOMIAL_RIDGE, _MIN_RIDGE) * feature_variances[:, None, None]
    # Where the quantiles do not resolve the tail, polynomials would fit only their noise.
    ridges = np.where(
        (clipping_distances > 0)[:, None, None] & (np.arange(width) > 0), _EXCLUDING_RIDGE, ridges
    )
    coefficients = _fit_features(features, weights, trimmed_values[:, :, None], ridges)[1]
    fitted, values = (
        part - (part * weights).sum(axis=1, keepdims=True)
        for part in ((features @ coefficients.mT)[:, :, 0], values)
    )
    fitted_variances, variances, products = (
        np.maximum((part * weights).sum(axis=1), 1e-150) for part in (fitted**2, values**2, fitted * values)
    )
    full_variances = np.maximum(full_variances, fitted_variances)
    clipped_coefficients = _fit_features(features, weights, (fitted * is_clipped)[:, :, None], ridges)[1]
    is_held = [cohort is not None for cohort in cohorts]
    return NumericScale(
        coefficients=coefficients[:, 0],
        clipped_coefficients=clipped_coefficients[:, 0],
        points=fitted / np.sqrt(fitted_variances)[:, None],
        weights=weights,
        features=features,
        # A single cohort's outer quantiles can be far off.
        residual_share=float(np.median(1 - (products**2 / (fitted_variances * variances))[is_held])),
        deviation=float(np.sqrt(np.median(fitted_variances[is_held]))),
        tail_share=float(np.median(1 - (fitted_variances / full_variances)[is_held])),
        extrapolated_shares=extrapolated_shares,
        calibration_distances=np.zeros(len(cohorts)),
        suppressed_distances=suppressed_distances,
        max_slope_errors=max_slope_errors,
        tied_features=tied_features,
        clipping_distances=clipping_distances,
    )


def _extrapolate_level_counts(cohort: CohortVariable) -> Array:
    """Return an ordinal variable's counts. Those of suppressed levels decay from the nearest released one.

    They have that level's features. A common level beside a suppressed one is the end of the range.
    """
    marginal = cohort.marginal
    counts, released = marginal.level_counts, np.flatnonzero(marginal.level_counts)
    distances = np.abs(np.arange(len(counts))[:, None] - released)
    least_count = counts[released].min()
    limits = (counts == 0) * least_count / counts[released[distances.argmin(axis=1)]]
    suppressed_count = cohort.record_count - marginal.observed_count - marginal.missing_count
    margin = GATE_TO_NOISE * max(cohort.count_noise, cohort.min_record_count)
    gate_count = min(least_count, cohort.min_record_count + margin)
    limits *= max(gate_count, suppressed_count / max(limits.sum(), 1))
    candidates = limits * _DECAY_RATIOS[:, None] ** distances.min(axis=1)
    return np.asarray(counts + candidates[np.abs(candidates.sum(axis=1) - suppressed_count).argmin()])


def _build_level_scale(cohorts: Sequence[CohortVariable | None], width: int) -> LevelScale:
    level_count = next(len(cohort.marginal.level_counts) for cohort in cohorts if cohort)
    counts, features = np.zeros((len(cohorts), level_count)), np.zeros((len(cohorts), level_count, width))
    merged_counts = np.zeros_like(counts)
    for row, cohort in enumerate(cohorts):
        if cohort is not None:
            counts[row] = cohort.marginal.level_counts
            merged_counts[row, counts[row].argmax()] = _count_merged_records(cohort)
            features[row] = _look_up_features(cohort.feature_map, np.arange(level_count), width)
    is_merged = merged_counts > MAX_MERGED_SHARE * counts
    by_count = np.argsort(-counts.sum(axis=0), kind="stable").tolist()
    reference = int((counts * ~is_merged).sum(axis=0).argmax())
    by_count.sort(key=lambda level: level != reference)
    levels = [0, 1] if level_count == 2 else by_count
    indicators = np.eye(level_count)[None, :, levels]
    weights = counts / np.maximum(counts.sum(axis=1, keepdims=True), 1)
    intercepts, coefficients = _fit_features(features, weights, indicators)
    # A level without features of its own shares those of a more common one.
    own_fits = intercepts + (features[:, levels] * coefficients).sum(axis=2)
    is_released = (counts[:, levels] > 0) & (own_fits > 0.5) & ~is_merged[:, levels]
    return LevelScale(levels, is_released, weights[:, levels], features[:, levels], intercepts, coefficients)


def _count_merged_records(cohort: CohortVariable) -> int:
    """Count records of suppressed levels, which get the commonest level's features. 0 within the noise."""
    marginal = cohort.marginal
    counts = marginal.level_counts
    merged_count = cohort.record_count - marginal.observed_count - marginal.missing_count
    noise = cohort.count_noise * np.sqrt(np.count_nonzero(counts) + 2)
    return merged_count if not counts.all() and merged_count > 2 * noise else 0


def _look_up_features(feature_map: FeatureMap, codes: NDArray[np.int64], width: int) -> Array:
    features = np.zeros((len(codes), width))
    count = len(feature_map.slots)
    features[:, :count] = feature_map.table[:count, codes].T / FEATURE_UNIT
    return features


def _fit_features(
    features: Array, weights: Array, targets: Array, ridges: Array | float = _MIN_RIDGE
) -> tuple[Array, Array]:
    """Return the intercepts (cohort, target) and coefficients (cohort, target, feature) of least squares."""
    means = weights[:, None, :] @ features
    weighted = ((features - means) * weights[:, :, None]).mT
    gram = weighted @ (features - means) + ridges * np.eye(features.shape[2])
    coefficients = np.asarray(np.linalg.solve(gram, weighted @ targets), float)
    return (weights[:, None, :] @ targets - means @ coefficients)[:, 0], coefficients.mT
