"""Predicts from the pooled correlations how a test changes with its conditioning set. It decides nothing."""

from collections.abc import Iterable, Sequence

import numpy as np

from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.summary import Summary
from fedcausal.numerics.linear_algebra import invert, multiply, solve


def compute_covariances(matrix: Floats, rows: Sequence[int], conditioners: Sequence[int]) -> Floats:
    """Return the covariances of the features at `rows`, given those at `conditioners`."""
    indices, count = [*conditioners, *rows], len(conditioners)
    block = matrix.take(indices, axis=0).take(indices, axis=1)
    return block[count:, count:] - multiply(
        block[count:, :count], solve(block[:count, :count], block[:count, count:])
    )


def compute_correlations(summary: Summary, x: int, y: int, given: Iterable[int]) -> Floats:
    """Return the partial correlation of each pooled feature of `x` with each of `y`."""
    count = len(summary.list_rows([x]))
    covariances = compute_covariances(
        summary.get_matrix(y, x), summary.list_rows([x, y]), summary.list_rows(sorted(given))
    )
    deviations = np.sqrt(covariances.diagonal())
    return (covariances / np.outer(deviations, deviations))[:count, count:]


def compute_shifts(
    summary: Summary, x: int, y: int, given: frozenset[int], positions: tuple[int, int] = (0, 0)
) -> Floats:
    """Return, by variable, how the pair's partial correlation changes if the variable joins or leaves
    `given`.

    The residual variances are held fixed. The shift of a variable with several features is the sum of theirs.
    """
    starts, matrix = summary.correlations.starts, summary.get_matrix(y, x)
    rows, conditioners = starts[[x, y]] + positions, summary.list_rows(sorted(given))
    cross = matrix[conditioners]
    precision = invert(cross[:, conditioners])
    slopes = multiply(precision, cross)
    first, second = matrix[rows] - multiply(slopes[:, rows].T, cross)
    shifts = -first * second / np.maximum(matrix.diagonal() - (slopes * cross).sum(axis=0), 1e-6)
    shifts[conditioners] = slopes[:, rows[0]] * slopes[:, rows[1]] / precision.diagonal()
    return np.add.reduceat(shifts, starts[:-1]) / np.sqrt(first[rows[0]] * second[rows[1]])


def measure_adjustments(summary: Summary, y: int, given: Sequence[int]) -> Floats:
    """Return [member, x]: about how much each member of `given` adjusts the correlation of any x with `y`."""
    starts, matrix, conditioners = (
        summary.correlations.starts,
        summary.get_matrix(y),
        summary.list_rows(given),
    )
    cross = matrix[conditioners]
    precision = invert(cross[:, conditioners])
    slopes = multiply(precision, cross)
    slopes /= np.sqrt(np.maximum(matrix.diagonal() - (slopes * cross).sum(axis=0), 1e-6))
    shifts = (
        np.abs(slopes)
        * (np.abs(slopes[:, summary.list_rows([y])]).max(axis=1) / precision.diagonal())[:, None]
    )
    member_starts = np.cumsum([0, *np.diff(starts)[list(given)]])[:-1]
    return np.maximum.reduceat(np.add.reduceat(shifts, member_starts), starts[:-1], axis=1)


def compute_residual_variances(summary: Summary, y: int, given: Sequence[int]) -> Floats:
    """Return by variable the share of its first feature's variance that the rest of `given` leaves."""
    starts, matrix, conditioners = (
        summary.correlations.starts,
        summary.get_matrix(y),
        summary.list_rows(given),
    )
    cross = matrix[conditioners]
    precision = invert(cross[:, conditioners])
    variances = matrix.diagonal() - (multiply(precision, cross) * cross).sum(axis=0)
    variances[conditioners] = 1 / precision.diagonal()
    return np.asarray((variances / matrix.diagonal())[starts[:-1]].clip(1e-4, 1))


def measure_effect_norms(summary: Summary, y: int, given: frozenset[int]) -> Floats:
    """Return by variable the norm of its features' partial correlations with the main features of `y`,
    given the rest of `given`.
    """
    matrix, conditioners = summary.get_matrix(y), summary.list_rows(sorted(given))
    responses, cross = summary.list_rows([y])[: summary.bases[y].main_count], matrix[conditioners]
    precision = invert(cross[:, conditioners])
    slopes = multiply(precision, cross)
    variances = (matrix.diagonal() - (slopes * cross).sum(axis=0)).clip(1e-6)
    covariances = matrix[responses] - multiply(slopes[:, responses].T, cross)
    squares = (covariances**2 / variances[responses, None]).sum(axis=0) / variances
    explained = slopes[:, responses] ** 2 / precision.diagonal()[:, None]
    squares[conditioners] = (explained / (explained + variances[responses])).sum(axis=1)
    return np.sqrt(np.add.reduceat(squares, summary.correlations.starts[:-1]))
