"""Corrects a stratum's covariances for values that are missing depending on other variables.

If missingness depends on complete variables alone, an incomplete variable has the same regression on them
among its own records as among all. That gives its covariances over all records. A panel is a group of
variables that are recorded together, and its anchors are the complete variables that it is regressed on.
See journal/missing-values.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Covariances, Floats, Indices
from fedcausal.independence.moment.selection_model import FeatureDistribution, compute_precision_change
from fedcausal.independence.parameters import (
    CREDIBLE_Z,
    MIN_PANEL_CORRELATION,
    MIN_SELECTED_VARIANCE,
    MIN_SELECTIVE_SHIFT,
)
from fedcausal.numerics.matrices import Matrix, compute_whitening, multiply_matrices
from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.features import build_feature_maps
from fedcausal.queries.marginal.answer import Marginal

_MAX_ANCHOR_FEATURE_COUNT = 32


class _Regression(NamedTuple):
    """A panel's covariances with any feature change by `slopes` times those of `anchor_features`."""

    features: Indices
    anchor_features: Indices
    slopes: Matrix


def correct_selection(
    covariances: Covariances,
    marginals: Sequence[Marginal],
    marginal_answer: Arrays,
    is_subgroup: NDArray[np.bool_],
) -> Floats:
    """Correct `covariances.matrix` in place. The missing values of a subgroup's variable hide nothing.

    Return, for each pair, by how many standard deviations either's means move where the other is observed.
    """
    shifts, counts = measure_shifts(covariances), covariances.pair_counts.diagonal()
    is_selective = (shifts.max(axis=1, initial=0) > MIN_SELECTIVE_SHIFT) & ~is_subgroup
    is_selective &= (counts < covariances.record_count) & (np.diff(covariances.starts) > 0)
    if is_selective.any():
        is_complete = ~is_selective & ~is_subgroup & (2 * counts > covariances.record_count)
        # A faulty site's moments can hold a variable that its marginals suppress.
        is_complete &= [
            bool(item.level_counts.any() if item.variable.is_discrete else item.observed_count)
            for item in marginals
        ]
        panels = _group_variables(covariances, np.flatnonzero(is_selective).tolist())
        anchor_lists = [
            _select_anchors(covariances, shifts[panel].max(axis=0) * is_complete) for panel in panels
        ]
        anchors = sorted({anchor for anchor_list in anchor_lists for anchor in anchor_list})
        feature_maps = build_feature_maps(marginals, marginal_answer, anchors)
        distributions = {
            anchor: FeatureDistribution(
                marginals[anchor], feature_map, covariances.slots[_list_features(covariances, [anchor])]
            )
            for anchor, feature_map in zip(anchors, feature_maps, strict=True)
        }
        regressions = []
        for panel, anchor_list in zip(panels, anchor_lists, strict=True):
            regression = _fit_regression(covariances, panel, {key: distributions[key] for key in anchor_list})
            if regression is not None:
                regressions.append(regression)
        _apply_regressions(covariances, regressions)
    return np.maximum(shifts, shifts.T)


def _list_features(covariances: Covariances, variables: Sequence[int]) -> Indices:
    starts = covariances.starts
    return np.array([row for index in variables for row in range(starts[index], starts[index + 1])], np.int64)


def _compute_norms(covariances: Covariances, squares: Floats) -> Floats:
    """Return, for each row and each variable, the root of the sum of `squares` over its features."""
    totals = np.cumsum(np.pad(squares, ((0, 0), (1, 0))), axis=1)
    return np.sqrt(np.diff(totals[:, covariances.starts], axis=1))


def measure_shifts(covariances: Covariances) -> Floats:
    """Return [a, b]: how far the means of b move where a is observed, or 0 if chance explains it."""
    shifts = np.zeros_like(covariances.pair_counts)
    rows, owners = np.flatnonzero(covariances.mean_shifts.any(axis=1)), covariances.owners
    counts = np.maximum(covariances.pair_counts[np.ix_(rows, owners)], 1)
    sampling = np.maximum(1 / counts - 1 / covariances.pair_counts.diagonal()[owners], 0)
    noise_gains = (1 + covariances.mask_noise_ratios[rows, None] ** 2) * covariances.noise_gains
    variances = sampling + noise_gains * (covariances.noise_deviation / counts) ** 2
    squares = covariances.mean_shifts[rows] ** 2
    is_credible = _compute_norms(covariances, np.float64(1) * (squares > CREDIBLE_Z**2 * variances)) > 0
    shifts[rows] = _compute_norms(covariances, squares) * is_credible
    return shifts


def _group_variables(covariances: Covariances, variables: Sequence[int]) -> list[list[int]]:
    """Add each variable to the panel whose first member has the most similar mask, or start a new panel."""
    joint_shares = covariances.pair_counts / covariances.record_count
    shares, panels = joint_shares.diagonal(), [[variables[0]]]
    for variable in variables[1:]:
        firsts = np.array([panel[0] for panel in panels])
        variances = shares[variable] * (1 - shares[variable]) * shares[firsts] * (1 - shares[firsts])
        correlations = (joint_shares[variable, firsts] - shares[variable] * shares[firsts]) / np.sqrt(
            variances
        )
        if correlations.max() > MIN_PANEL_CORRELATION:
            panels[correlations.argmax()].append(variable)
        else:
            panels.append([variable])
    return panels


def _select_anchors(covariances: Covariances, shifts: Floats) -> list[int]:
    """Return the variables with the largest shifts, without any that nearly repeats those before it."""
    anchors: list[int] = []
    sizes, feature_count = np.diff(covariances.starts).tolist(), 0
    for variable in np.argsort(-shifts, kind="stable")[: np.count_nonzero(shifts)].tolist():
        if anchors and feature_count + sizes[variable] > _MAX_ANCHOR_FEATURE_COUNT:
            continue
        features = _list_features(covariances, [*anchors, variable])
        scales = compute_whitening(covariances.matrix[features[:, None], features]).diagonal()
        if MIN_SELECTED_VARIANCE * scales.max() < 1:
            anchors.append(variable)
            feature_count = len(features)
    return anchors


def _fit_regression(
    covariances: Covariances, panel: list[int], anchors: dict[int, FeatureDistribution]
) -> _Regression | None:
    """Return None if the panel has no anchor, or if it is recorded for only part of an anchor's range."""
    shifts = np.cumsum(covariances.mean_shifts[panel], axis=0)[-1] / len(panel)
    targets = []
    for anchor, distribution in anchors.items():
        target = distribution.compute_selected_covariance(shifts[_list_features(covariances, [anchor])])
        if target is None:
            return None
        targets.append(target)
    if not targets:
        return None
    features, anchor_features = _list_features(covariances, panel), _list_features(covariances, list(anchors))
    change = compute_precision_change(
        covariances.matrix[np.ix_(anchor_features, anchor_features)].astype(np.float64),
        targets,
        shifts[anchor_features],
        covariances.pair_counts[panel[0], panel[0]] / covariances.record_count,
    )
    slopes = multiply_matrices(covariances.matrix[np.ix_(features, anchor_features)], change)
    return _Regression(features, anchor_features, slopes)


def _apply_regressions(covariances: Covariances, regressions: Sequence[_Regression]) -> None:
    matrix, owners = covariances.matrix, covariances.owners
    is_corrected = np.zeros(len(matrix), np.bool_)
    for regression in regressions:
        is_corrected[regression.features] = True
    # Two corrected variables need their corrected covariances with the anchors, so those come first.
    for is_column in (~is_corrected, is_corrected):
        for features, anchor_features, slopes in regressions:
            corrections = multiply_matrices(slopes, matrix[anchor_features]) * is_column
            # Two members of a panel share one selection, so their covariance is corrected once.
            own = corrections[:, features]
            corrections[:, features] = (own + own.T) / 2
            matrix[features] += corrections
            matrix[:, features] = matrix[features].T
    for variable in np.unique(owners[is_corrected]).tolist():
        features = _list_features(covariances, [variable])
        whitened = multiply_matrices(compute_whitening(matrix[np.ix_(features, features)]), matrix[features])
        whitened[:, features] = np.eye(len(features))
        matrix[features], matrix[:, features] = whitened, whitened.T
