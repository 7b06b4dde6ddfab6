"""Predicts from the pooled correlations how a test changes with its conditioning set. It decides nothing."""

from collections.abc import Iterable, Sequence

import numpy as np

from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.summary import Summary
from fedcausal.numerics.conditioning import condition_features, regress_features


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


def compute_shifts(
    summary: Summary, x: int, y: int, given: frozenset[int], positions: tuple[int, int] = (0, 0)
) -> Floats:
    """Return, by variable, how the pair's partial correlation changes if the variable joins or leaves
    `given`.

    The residual variances are held fixed. The shift of a variable with several features is the sum of theirs.
    """
    starts, matrix = summary.correlations.starts, summary.get_matrix(y, x)
    rows, conditioners = (
        [starts[x] + positions[0], starts[y] + positions[1]],
        summary.list_rows(sorted(given)),
    )
    precisions, slopes, variances, (first, second) = _regress_features(matrix, conditioners, rows)
    shifts = -first * second / np.maximum(variances, 1e-6)
    shifts[conditioners] = slopes[:, rows[0]] * slopes[:, rows[1]] / precisions
    return np.add.reduceat(shifts, starts[:-1]) / np.sqrt(first[rows[0]] * second[rows[1]])


def measure_adjustments(summary: Summary, y: int, given: Sequence[int]) -> Floats:
    """Return [member, x]: about how much each member of `given` adjusts the correlation of any x with `y`."""
    starts = summary.correlations.starts
    precisions, slopes, variances, _ = _regress_features(summary.get_matrix(y), summary.list_rows(given))
    slopes = np.abs(slopes) / np.sqrt(np.maximum(variances, 1e-6))
    shifts = slopes * (slopes[:, summary.list_rows([y])].max(axis=1) / precisions)[:, None]
    member_starts = np.cumsum([0, *np.diff(starts)[list(given)]])[:-1]
    return np.maximum.reduceat(np.add.reduceat(shifts, member_starts), starts[:-1], axis=1)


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


def measure_shape_effect(summary: Summary, x: int, y: int, given: frozenset[int]) -> tuple[float, float]:
    """Return the largest absolute partial correlation of a learned shape of one end with the other end, and
    its error. One end must have shapes.
    """
    owner, other = (x, y) if summary.has_shapes(x) else (y, x)
    starts, _, errors = summary.correlations
    effects = compute_correlations(summary, owner, other, given)[1 : summary.bases[owner].main_count, 0]
    return float(np.abs(effects).max()), float(errors[starts[owner] + 1, starts[other]])
