"""Predicts from the pooled correlations how a test changes with its conditioning set. It decides nothing."""

from collections.abc import Iterable, Sequence
from itertools import pairwise

import numpy as np

from fedcausal.independence.family import parameters
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.result_cache import cache_results
from fedcausal.independence.moment.summary import Summary
from fedcausal.numerics.conditioning import (
    condition_features,
    condition_subsets,
    measure_shifts,
    regress_features,
)
from fedcausal.numerics.linear_algebra import compute_norm


def compute_covariances(matrix: Floats, rows: Sequence[int], conditioners: Sequence[int]) -> Floats:
    """Return the covariances of the features at `rows`, given those at `conditioners`."""
    return condition_features(matrix, np.array([*conditioners, *rows], np.int64), len(conditioners))


def _regress_features(
    matrix: Floats, conditioners: list[int], rows: Sequence[int] = ()
) -> tuple[Floats, ...]:
    return regress_features(matrix, np.array([*conditioners, *rows], np.int64), len(conditioners))


def compute_correlations(summary: Summary, x: int, y: int, given: Iterable[int]) -> Floats:
    """Return the partial correlation of each pooled feature of `x` with each of `y`."""
    count = len(summary.list_rows([x]))
    covariances = compute_covariances(
        summary.get_matrix(y, x), summary.list_rows([x, y]), summary.list_rows(sorted(given))
    )
    deviations = np.sqrt(covariances.diagonal())
    return covariances[:count, count:] / (deviations[:count, None] * deviations[count:])


@cache_results
def measure_correlation_norm(
    summary: Summary, x: int, y: int, given: frozenset[int], position: int | None
) -> float:
    """Return the norm of `compute_correlations`, or of its row `position`, which is at most the last one."""
    correlations = compute_correlations(summary, x, y, given)
    if correlations.size == 1:
        return abs(correlations.item())
    return float(
        compute_norm(correlations if position is None else correlations[min(position, len(correlations) - 1)])
    )


def compute_shifts(
    summary: Summary,
    x: int,
    y: int,
    given: frozenset[int],
    variables: Iterable[int],
    positions: tuple[int, int] = (0, 0),
) -> Floats:
    """Return how the pair's partial correlation changes if each of `variables` joins or leaves `given`.

    The residual variances are held fixed. The shift of a variable with several features is the sum of theirs.
    """
    return _compute_shifts(summary, x, y, given, tuple(variables), positions)


@cache_results
def _compute_shifts(
    summary: Summary,
    x: int,
    y: int,
    given: frozenset[int],
    variables: tuple[int, ...],
    positions: tuple[int, int],
) -> Floats:
    starts, conditioners = summary.correlations.starts, summary.list_rows(sorted(given))
    indices = np.array([*conditioners, starts[x] + positions[0], starts[y] + positions[1]])
    return measure_shifts(summary.get_matrix(y, x), starts, indices, np.array(variables, np.int64))


def predict_subsets(
    summary: Summary,
    x: int,
    y: int,
    given: frozenset[int],
    toggles: Sequence[int],
    positions: tuple[int, int],
) -> Floats:
    """Return as rows the covariance and the variances of the pair's features at `positions`, for each set.

    Bit i of a set's index is 1 if it differs from `given` in `toggles[i]`.
    """
    starts, conditioners = summary.correlations.starts, summary.list_rows(sorted(given.difference(toggles)))
    rows = [*summary.list_rows(toggles), starts[x] + positions[0], starts[y] + positions[1]]
    return condition_subsets(
        compute_covariances(summary.get_matrix(y, x), rows, conditioners),
        np.array([starts[item + 1] - starts[item] for item in toggles], np.int64),
        np.array([item in given for item in toggles], np.bool_),
    )


def measure_adjustments(summary: Summary, y: int, given: Sequence[int]) -> Floats:
    """Return [member, x]: about how much each member of `given` adjusts the correlation of any x with `y`."""
    starts, matrix = summary.correlations.starts, summary.get_matrix(y)
    shifts = _measure_feature_adjustments(matrix, summary.list_rows([y]), summary.list_rows(given))
    member_starts = np.cumsum([0, *np.diff(starts)[list(given)]])[:-1]
    return np.maximum.reduceat(np.add.reduceat(shifts, member_starts), starts[:-1], axis=1)


def measure_member_adjustments(summary: Summary, y: int, members: Sequence[int]) -> Floats:
    """Return [x, member]: like `measure_adjustments` for each x of `members`, given the others."""
    rows, sizes = summary.list_rows([*members, y]), np.diff(summary.correlations.starts)[list(members)]
    matrix, starts = summary.get_matrix(y).take(rows, axis=0).take(rows, axis=1), np.append(0, sizes.cumsum())
    shifts, responses = np.zeros((starts[-1], starts[-1])), list(range(starts[-1], len(rows)))
    for start, stop in pairwise(starts.tolist()):
        others = [*range(start), *range(stop, len(shifts))]
        shifts[others, start:stop] = _measure_feature_adjustments(matrix, responses, others)[:, start:stop]
    return np.maximum.reduceat(np.add.reduceat(shifts, starts[:-1]), starts[:-1], axis=1).T


def _measure_feature_adjustments(matrix: Floats, responses: list[int], conditioners: list[int]) -> Floats:
    precisions, slopes, variances, _ = _regress_features(matrix, conditioners)
    slopes = np.abs(slopes) / np.sqrt(np.maximum(variances, 1e-6))
    return np.asarray(slopes * (slopes[:, responses].max(axis=1) / precisions)[:, None])


def compute_residual_variances(summary: Summary, y: int, given: Sequence[int]) -> Floats:
    """Return by variable the share of its first feature's variance that the rest of `given` leaves."""
    starts, matrix, conditioners = (
        summary.correlations.starts,
        summary.get_matrix(y),
        summary.list_rows(given),
    )
    precisions, _, variances, _ = _regress_features(matrix, conditioners)
    variances[conditioners] = 1 / precisions
    return np.asarray((variances / matrix.diagonal())[starts[:-1]].clip(1e-4, 1))


def measure_effect_norms(summary: Summary, y: int, given: frozenset[int]) -> Floats:
    """Return by variable the norm of its features' partial correlations with the main features of `y`,
    given the rest of `given`.
    """
    matrix, conditioners = summary.get_matrix(y), summary.list_rows(sorted(given))
    responses = summary.list_rows([y])[: summary.bases[y].main_count]
    precisions, slopes, variances, covariances = _regress_features(matrix, conditioners, responses)
    variances = np.maximum(variances, 1e-6)
    squares = (covariances**2 / variances[responses, None]).sum(axis=0) / variances
    explained = slopes[:, responses] ** 2 / precisions[:, None]
    squares[conditioners] = (explained / (explained + variances[responses])).sum(axis=1)
    return np.sqrt(np.add.reduceat(squares, summary.correlations.starts[:-1]))


def measure_credible_shape(summary: Summary, x: int, y: int, given: frozenset[int]) -> float:
    """Like `measure_shape_effect`, but return 0 unless the profiles show a notable effect beyond doubt."""
    if not summary.has_shapes(x) and not summary.has_shapes(y):
        return 0.0
    effect, error = measure_shape_effect(summary, x, y, given)
    return effect if effect > max(parameters.DEPENDENT_Z * error, summary.notable_effects[x, y]) else 0.0


@cache_results
def measure_shape_effect(summary: Summary, x: int, y: int, given: frozenset[int]) -> tuple[float, float]:
    """Return the largest absolute partial correlation of a learned shape of one end with the other end, and
    its error. One end must have shapes. What they leave of the sites' profiles counts as one more.
    """
    owner, other = (x, y) if summary.has_shapes(x) else (y, x)
    starts, _, errors = summary.correlations
    effects = compute_correlations(summary, owner, other, given)[1 : summary.bases[owner].main_count, 0]
    effect = float(np.abs(effects).max())
    if profiles := summary.profiles.get(owner):
        residuals = profiles.fit_shapes(summary.bases[owner].shapes)
        effect = max(effect, residuals.measure_pair(summary.correlations, owner, other, given)[1])
    return effect, float(errors[starts[owner] + 1, starts[other]])
