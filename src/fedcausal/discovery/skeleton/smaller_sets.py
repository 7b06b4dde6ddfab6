"""Proposes small conditioning sets for a pair whose test given the parents has no power.

That happens if no site holds the pair with all parents, if few records do, or if they nearly fix an end.
"""

import math
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.family.verdicts import Test
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.moment.result_cache import cache_results
from fedcausal.independence.moment.summary import Summary
from fedcausal.numerics.compilation import compile_kernel, compile_subroutine
from fedcausal.protocol.tester import Verdict

# The number of sites, from the largest, whose variables each give a set.
_MAX_SITE_COUNT = 6
_MAX_SET_SIZE = 8
# A set is complete once the predicted partial correlations are within this many standard errors.
_TARGET_Z = 1.5
# A member leaves this share of its own variance, and of that of each end.
_MIN_RESIDUAL_SHARE = 0.05


def find_nearby(test: Test, is_linked: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return the neighbours of the ends, and if no site can run `test`, their neighbours too.

    A site that lacks a parent may hold the next variable on the same path.
    """
    is_near = is_linked[list(test.key.pair)].any(axis=0)
    return np.asarray(
        is_near | is_linked[is_near].any(axis=0) if test.verdict == Verdict.UNTESTABLE else is_near
    )


def list_smaller_sets(
    summary: Summary, x: int, y: int, is_candidate: NDArray[np.bool_]
) -> list[frozenset[int]]:
    """Return the empty set, and subsets of the candidates that are predicted to separate the pair."""
    counts = summary.pair_counts[:, x, y]
    sites = np.argsort(-counts, kind="stable")[: np.count_nonzero(counts)]
    candidates = np.flatnonzero(is_candidate)
    candidates = candidates[(candidates != x) & (candidates != y)]
    is_held = (summary.pair_counts[sites[:, None], x, candidates] > 0) & (
        summary.pair_counts[sites[:, None], y, candidates] > 0
    )
    patterns = list(dict.fromkeys(map(tuple, is_held.tolist())))[:_MAX_SITE_COUNT]
    pools = [tuple(compress(candidates.tolist(), pattern)) for pattern in patterns]
    sets = [summary.add_selectors(_select_members(summary, x, y, pool)) - {x, y} for pool in pools]
    return list(dict.fromkeys([frozenset(), *sets]))


@cache_results
def _select_members(summary: Summary, x: int, y: int, pool: tuple[int, ...]) -> frozenset[int]:
    """Add the feature of `pool` that leaves the least partial covariance, until that is within its error."""
    starts, _, errors = summary.correlations
    x_count, end_count = len(summary.list_rows([x])), len(summary.list_rows([x, y]))
    rows = summary.list_rows([x, y, *pool])
    limit = x_count * (end_count - x_count) * (_TARGET_Z * errors[starts[x], starts[y]]) ** 2
    features = _select_features(summary.get_matrix(y, x), np.array(rows), x_count, end_count, limit)
    return frozenset((starts.searchsorted(features, "right") - 1).tolist())


@compile_kernel
def _select_features(matrix: Floats, rows: Indices, x_count: int, end_count: int, limit: float) -> Indices:
    """`rows` has the features of x, those of y up to `end_count`, and then the candidates."""
    size, selected = len(rows), np.empty(_MAX_SET_SIZE, np.int64)
    # Given the selected features: the covariances with the ends, the variances, and each one's own row.
    covariances, variances, pivots = (
        np.empty((size, end_count)),
        np.empty(size),
        np.empty((len(selected), size)),
    )
    for row in range(size):
        variances[row] = matrix[rows[row], rows[row]]
        for end in range(end_count):
            covariances[row, end] = matrix[rows[row], rows[end]]
    positions, loadings = np.empty(len(selected), np.int64), np.zeros(end_count)
    for count in range(len(selected)):
        loadings[:] = 0.0
        best, least_cost = -1, _sum_remaining_squares(covariances, loadings, x_count)
        if least_cost < limit * variances[0] * variances[x_count]:
            return selected[:count]
        for row in range(end_count, size):
            for end in range(end_count):
                loadings[end] = covariances[row, end] / math.sqrt(max(variances[row], 1e-9))
            x_variance, y_variance = (
                variances[0] - loadings[0] ** 2,
                variances[x_count] - loadings[x_count] ** 2,
            )
            cost = _sum_remaining_squares(covariances, loadings, x_count)
            if min(x_variance, y_variance, variances[row]) > _MIN_RESIDUAL_SHARE and cost < least_cost:
                best, least_cost = row, cost
        if best < 0:
            return selected[:count]
        selected[count], positions[count], pivot = rows[best], best, pivots[count]
        for row in range(size):
            pivot[row] = matrix[rows[best], rows[row]]
            for step in range(count):
                pivot[row] -= pivots[step, best] * (pivots[step, row] / pivots[step, positions[step]])
        for row in range(size):
            variances[row] -= pivot[row] * (pivot[row] / pivot[best])
            for end in range(end_count):
                covariances[row, end] -= pivot[row] * (pivot[end] / pivot[best])
    return selected


@compile_subroutine
def _sum_remaining_squares(covariances: Floats, loadings: Floats, x_count: int) -> float:
    """Sum the squared covariances of x with y, less the path through a feature with `loadings`."""
    total = 0.0
    for first in range(x_count):
        for second in range(x_count, len(loadings)):
            total += (covariances[first, second] - loadings[first] * loadings[second]) ** 2
    return total
