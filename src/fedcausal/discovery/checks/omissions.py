"""Withdraws the claims that what moment tests omit could explain."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.checks.finding import UnresolvedReason
from fedcausal.discovery.orientation.marks import ARROW, Graph
from fedcausal.discovery.sets import convert_to_rows, count_members, find_members
from fedcausal.discovery.skeleton.state import Skeleton, list_pairs
from fedcausal.graph.bitsets import pack_words
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.moment.moments import MAX_TARGET_DEGREE
from fedcausal.independence.parameters import (
    MAX_PATH_SHARE,
    MAX_PROPOSED_BOUND,
    MIN_IRREGULAR_RATIO,
    NOTABLE_Z,
)
from fedcausal.numerics.matrices import invert_covariance, multiply_matrices
from fedcausal.protocol.tester import Method, Verdict

# Proxies can cancel the edge of a cause whose features omit this share of its paths.
_MIN_PROXY_SHARE = 0.25
# The cause must correlate this much with the other end and with each proxy.
_MIN_PROXY_CORRELATION = 0.15
# A separation with a smaller bound than this share of the pair's dependence is too precise for that.
_MIN_PROXY_BOUND = 0.1
# The products of conditioners leave up to this many times the effect of their second-order expansion.
_MAX_CURVATURE_RATIO = 2.0
# The least slope that is assumed between a variable and one that determines where it is recorded.
_MIN_TRUNCATED_SLOPE = 0.5


def check_omissions(skeleton: Skeleton, graph: Graph) -> None:
    _check_polynomials(skeleton)
    _check_shared_shapes(skeleton)
    is_parent = skeleton.is_edge & (graph.marks.T == ARROW)
    is_incomplete = skeleton.problem.omissions.path_shares > _MIN_PROXY_SHARE
    check_proxy_separators(skeleton, is_incomplete & ~is_parent)
    _check_truncated_pairs(skeleton)
    _check_incomplete_causes(skeleton, graph)
    _check_curvatures(skeleton)


def check_proxy_separators(skeleton: Skeleton, is_affected: NDArray[np.bool_]) -> None:
    """`is_affected[a, b]` says that the features of a omit a part of its effect on b.

    Other effects of a share that part with b, so they can take all that a explains of b. With under three
    such neighbours of a, the set's member is more likely the mediator of a plain chain.
    """
    marginals = skeleton.problem.marginals
    is_strong = (
        is_affected & (marginals.verdict == Verdict.DEPENDENT) & (marginals.effect > _MIN_PROXY_CORRELATION)
    )
    x, y = np.nonzero(skeleton.is_separated & is_strong)
    sets, outcomes = skeleton.weakest.get_tests(x, y)
    proxies = pack_words(skeleton.is_edge & is_strong)[x]
    rows = (count_members(proxies & sets) > 0) & (count_members(proxies) > 2)
    rows &= outcomes.effect_upper > _MIN_PROXY_BOUND * marginals.effect[x, y]
    skeleton.add_findings(x[rows], y[rows], UnresolvedReason.BOUND)


def compute_slopes(skeleton: Skeleton) -> Floats:
    """Return each pair's unconditional effect, relative to the deviation that it leaves."""
    return convert_to_slopes(skeleton.problem.marginals.effect.astype(np.float64))


def convert_to_slopes(effects: Floats) -> Floats:
    return np.asarray(effects / np.sqrt(np.maximum(1 - effects**2, 0.01)))


def _check_polynomials(skeleton: Skeleton) -> None:
    """A set cannot separate a dependent pair unless one of its members depends on both ends."""
    problem = skeleton.problem
    x, y = list_pairs(skeleton.is_separated & problem.omissions.is_dependent)
    related = pack_words(problem.omissions.is_dependent | (problem.marginals.verdict == Verdict.DEPENDENT))
    rows = ~(skeleton.weakest.get_tests(x, y)[0] & related[x] & related[y]).any(axis=1)
    # A test that misses a season without conditioners also misses it with any.
    is_irregular = problem.is_irregular[x, y] | problem.is_irregular[y, x]
    rows |= is_irregular & (problem.marginals.verdict[x, y] != Verdict.DEPENDENT)
    skeleton.add_findings(x[rows], y[rows], UnresolvedReason.POLYNOMIALS)


def _check_shared_shapes(skeleton: Skeleton) -> None:
    """Doubt a weak edge whose ends have the same irregular shape in a third variable, such as a season.

    Polynomials show so little of many periods that only the sum of both ends' correlations is credible.
    """
    problem = skeleton.problem
    z_scores = problem.omissions.polynomial_z_scores
    is_weak = (
        skeleton.is_edge & ~skeleton.is_required & (skeleton.weakest.outcomes.effect < MAX_PROPOSED_BOUND)
    )
    edges = np.column_stack(list_pairs(is_weak))
    for ends in edges:
        first, second = z_scores[ends].astype(np.float64)
        is_held = (first != 0) & (second != 0)
        counts, variance = is_held.sum(axis=1), 2 + 2 * float(problem.marginals.effect[ends[0], ends[1]])
        # Shape (sign, variable, slot).
        totals = np.cumsum(np.array([first + second, first - second]) ** 2 * is_held, axis=2) / variance
        chi_squares, low = totals[:, :, -1], totals[:, :, :MAX_TARGET_DEGREE][:, :, -1]
        # Fisher's approximation. Under 1% of all edges exceed this limit by chance.
        limit = (NOTABLE_Z - 1) ** 2 + 2 * int(np.count_nonzero(counts)).bit_length()
        scores = np.maximum(np.sqrt(2 * chi_squares) - np.sqrt(2 * counts), 0) ** 2
        is_shared = scores > limit
        is_shared &= chi_squares - low > MIN_IRREGULAR_RATIO * low
        # A shape that only one end has gives the same result for both signs.
        is_shared &= chi_squares > 2 * chi_squares[::-1]
        for cause in np.flatnonzero(is_shared.any(axis=0)).tolist():
            skeleton.add_findings(ends[:1], ends[1:], UnresolvedReason.IRREGULAR, cause)
            # Otherwise one end, or a known effect of that shape, may pass it on.
            is_unexplained = (
                skeleton.is_separated[cause, ends].all() and not problem.is_irregular[cause].any()
            )
            # A chance result would add two pairs to the graph, so this limit allows for the edge count.
            if is_unexplained and scores[:, cause].max() > limit + 2 * (len(edges) - 1).bit_length():
                skeleton.add_findings(np.full_like(ends, cause), ends, UnresolvedReason.POLYNOMIALS)


def _find_truncated_pairs(skeleton: Skeleton) -> NDArray[np.bool_]:
    """Return the pairs in which one variable nearly determines where the other is recorded."""
    is_truncated = np.isinf(skeleton.problem.omissions.path_shares)
    return np.asarray(is_truncated | is_truncated.T)


def _check_truncated_pairs(skeleton: Skeleton) -> None:
    """The joint records of such a pair lack most of one variable's variance, so a test has no power."""
    skeleton.add_findings(
        *list_pairs(skeleton.is_separated & _find_truncated_pairs(skeleton)), UnresolvedReason.BOUND
    )


def _check_incomplete_causes(skeleton: Skeleton, graph: Graph) -> None:
    """Doubt an edge that is within the unadjusted share of the path through a common neighbour."""
    (x, y), slopes, shares = (
        list_pairs(skeleton.is_edge),
        compute_slopes(skeleton),
        np.minimum(skeleton.problem.omissions.path_shares, MAX_PATH_SHARE),
    )
    is_truncated = _find_truncated_pairs(skeleton)
    slopes = np.maximum(slopes, _MIN_TRUNCATED_SLOPE * is_truncated)
    # The draft can take a cause with a wrong variance for a collider of its effects.
    may_cause = (graph.marks != ARROW) | is_truncated | (shares.T == MAX_PATH_SHARE)
    is_withdrawn = (skeleton.first_reasons + skeleton.first_reasons.T) != UnresolvedReason.NONE
    is_withdrawn &= skeleton.problem.marginals.effect > _MIN_PROXY_CORRELATION
    is_linked = (skeleton.is_edge | is_withdrawn | is_truncated) & (shares.T > 0)
    rows, members = np.nonzero(is_linked[x] & is_linked[y] & (may_cause[x] | may_cause[y]))
    x, y = x[rows], y[rows]
    bounds = np.minimum(shares[members, x], shares[members, y]) * slopes[members, x] * slopes[members, y]
    # A regression also merges levels and clips values, which alone give a variable a share with itself.
    is_discrete = skeleton.problem.is_discrete
    is_exact = (shares[members, members] == 0) | is_discrete[x] & is_discrete[y] & is_discrete[members]
    is_confirmed = is_exact & find_members(skeleton.confirming_sets[x, y], members)
    is_open = (skeleton.weakest.outcomes.effect[x, y] < bounds) & ~is_confirmed
    skeleton.add_findings(x[is_open], y[is_open], UnresolvedReason.INCOMPLETE, members[is_open])


def _check_curvatures(skeleton: Skeleton) -> None:
    """Doubt an edge that the square of a risk score could explain. See journal/bugs/shared-risk-score.md.

    A logistic or skewed variable depends on the square of its additive predictor, and so does the quadratic
    of any other. That square has all products of the causes, which an additive regression leaves.
    """
    problem = skeleton.problem
    x, y = list_pairs(skeleton.is_edge & (skeleton.weakest.methods == Method.MOMENT))
    (sets, outcomes), curvatures = skeleton.weakest.get_tests(x, y), problem.omissions.curvatures
    first, second = curvatures[x], curvatures[y]
    factors = np.where(outcomes.is_nonlinear, np.maximum(first, second) / np.sqrt(2), first * second / 2)
    is_open = (factors > 0) & (count_members(sets) > 1) & (sets & ~skeleton.confirming_sets[x, y]).any(axis=1)
    features, members = problem.correlations.starts[:-1], np.zeros_like(x)
    matrix = problem.correlations.matrix[np.ix_(features, features)]
    for row, given in zip(np.flatnonzero(is_open).tolist(), convert_to_rows(sets[is_open]), strict=True):
        given = given[given >= 0].astype(np.int64)
        bound = factors[row] * _measure_shared_products(matrix, x[row], y[row], given)
        is_open[row] = outcomes.effect[row] < _MAX_CURVATURE_RATIO * bound
        members[row] = given[np.abs(matrix[x[row], given] * matrix[y[row], given]).argmax()]
    skeleton.add_findings(x[is_open], y[is_open], UnresolvedReason.CURVATURE, members[is_open])


def _measure_shared_products(matrix: Floats, x: int, y: int, given: Indices) -> float:
    """Return half the covariance of the squared linear fits of x and y, given the squares of `given`.

    For normal variables, the covariance of two squares is twice the square of their covariance.
    """

    def compute_explained_covariance(power: int) -> float:
        block = matrix[np.ix_(np.r_[x, y, given], given)] ** power
        return float(multiply_matrices(block[:1], invert_covariance(block[2:]), block[1:2].T)[0, 0])

    linear = compute_explained_covariance(1)
    return abs(linear * linear - compute_explained_covariance(2))
