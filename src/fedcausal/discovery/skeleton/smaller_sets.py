"""Proposes small conditioning sets for a pair whose test given the parents has no power.

That happens if no site holds the pair with all parents, if few records do, or if they nearly fix an end.
"""

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.family.verdicts import Test
from fedcausal.independence.moment.result_cache import cache_results
from fedcausal.independence.moment.summary import Summary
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
    is_held = (summary.pair_counts[sites, x] > 0) & (summary.pair_counts[sites, y] > 0) & is_candidate
    is_held[:, [x, y]] = False
    pools = list(dict.fromkeys(tuple(np.flatnonzero(row).tolist()) for row in is_held))[:_MAX_SITE_COUNT]
    sets = [summary.add_selectors(_select_members(summary, x, y, pool)) - {x, y} for pool in pools]
    return list(dict.fromkeys([frozenset(), *sets]))


@cache_results
def _select_members(summary: Summary, x: int, y: int, pool: tuple[int, ...]) -> frozenset[int]:
    """Add the feature of `pool` that leaves the least partial covariance, until that is within its error."""
    starts, _, errors = summary.correlations
    x_count, end_count = len(summary.list_rows([x])), len(summary.list_rows([x, y]))
    rows = summary.list_rows([x, y, *pool])
    owners = np.repeat(pool, np.diff(starts)[list(pool)])
    matrix, members = summary.get_matrix(y, x)[np.ix_(rows, rows)], set[int]()
    limit = x_count * (end_count - x_count) * (_TARGET_Z * errors[starts[x], starts[y]]) ** 2
    for _ in range(_MAX_SET_SIZE if pool else 0):
        cells, variances = matrix[:x_count, x_count:end_count], matrix.diagonal()
        if (square_sum := (cells**2).sum()) < limit * variances[0] * variances[x_count]:
            break
        loadings = matrix[end_count:, :end_count] / np.sqrt(variances[end_count:, None].clip(1e-9))
        remaining = (cells - loadings[:, :x_count, None] * loadings[:, None, x_count:]) ** 2
        end_variances = (variances[:end_count] - loadings**2)[:, [0, x_count]].min(axis=1)
        is_usable = np.minimum(end_variances, variances[end_count:]) > _MIN_RESIDUAL_SHARE
        costs = np.where(is_usable, remaining.sum(axis=(1, 2)), np.inf)
        if costs[best := int(costs.argmin())] >= square_sum:
            break
        members.add(int(owners[best]))
        column = matrix[end_count + best]
        matrix = matrix - np.outer(column, column / column[end_count + best])
    return frozenset(members)
