"""Several effects of one hidden cause stand in for it, so a set of them almost separates two further ones."""

from collections.abc import Iterator, Sequence
from itertools import combinations

import numpy as np

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import TestKey
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_covariances
from fedcausal.protocol.tester import Verdict

# Each of the six partial correlations among two ends and two members of their set is at least this.
_MIN_CORRELATION = 0.1
_MAX_MEMBER_COUNT = 4
# A member of the clique of a pair has this share of the correlation of the pair with each end.
_MIN_CLIQUE_RATIO = 0.8


def check_common_factors(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The ends and two members of their separator fit one hidden factor, which would join the ends."""
    summary, is_linked = evidence.summary, evidence.neighbourhoods.is_linked
    starts, matrix, _ = summary.correlations
    sizes = np.abs(matrix[np.ix_(starts[:-1], starts[:-1])])
    is_close = sizes > _MIN_CORRELATION
    is_close[list(summary.inputs)] = is_close[:, list(summary.inputs)] = False
    columns, close_sets = evidence.test_columns, [set(np.flatnonzero(item).tolist()) for item in is_close.T]
    for (x, y), test in evidence.tests.select_tests(is_close[columns.x, columns.y]).items():
        if test.verdict == Verdict.INDEPENDENT:
            members = sorted(test.key.given & close_sets[x] & close_sets[y])
            members.sort(key=lambda item: -sizes[item, x] * sizes[item, y])
            for a, b in combinations(members[:_MAX_MEMBER_COUNT], 2):
                link_counts = [int(is_linked[item, x]) + int(is_linked[item, y]) for item in (a, b)]
                if min(link_counts) < 2 and not (min(link_counts) and _is_in_large_clique(sizes, x, y)):
                    continue
                # The other members are further effects of the factor, or causes.
                sets = {test.key.given - {a, b}, test.key.given.difference(members)}
                if any(_fits_factor(summary, (x, y, a, b), given) for given in sets):
                    yield Finding((x, y), UnresolvedReason.FACTOR, (test.key,), a)
                    break


def _is_in_large_clique(sizes: Floats, x: int, y: int) -> bool:
    """Return whether more variables than a family holds correlate with both ends about as the ends do.

    Among so many effects of one factor, most partial correlations are too small for a link.
    """
    is_member = np.minimum(sizes[x], sizes[y]) > _MIN_CLIQUE_RATIO * sizes[x, y]
    return bool(np.count_nonzero(is_member) > parameters.MAX_PARENT_COUNT)


def _fits_factor(summary: Summary, variables: Sequence[int], given: frozenset[int]) -> bool:
    """One factor makes the three products of a tetrad equal (Spearman, 1904). A separation does not."""
    starts, _, errors = summary.correlations
    rows = starts[list(variables)].tolist()
    covariances = compute_covariances(summary.get_matrix(*variables), rows, summary.list_rows(sorted(given)))
    scales = np.sqrt(np.outer(covariances.diagonal(), covariances.diagonal()))
    correlations, error = covariances / scales, (errors[np.ix_(rows, rows)] / scales).max()
    # A member that separates the ends by itself is the factor, which is then not hidden.
    remainders = np.abs(correlations[0, 1] - correlations[0, 2:] * correlations[1, 2:])
    if remainders.min() < error:
        return False
    smallest = np.abs(correlations).min()
    if smallest < max(_MIN_CORRELATION, parameters.DEPENDENT_Z * error):
        return False
    products = correlations[0, [1, 2, 3]] * correlations[[2, 1, 1], [3, 3, 2]]
    tolerance = parameters.INDEPENDENT_Z * error / smallest
    return bool(np.ptp(products) < tolerance * np.abs(products).max())
