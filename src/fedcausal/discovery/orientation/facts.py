"""Lists triples, and decides the provisional facts that guide the search for separators.

The facts behind published marks are those of `triples.py`.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.sets import Sets, convert_to_rows, count_members, create_singletons, find_members
from fedcausal.discovery.skeleton.state import (
    PairTests,
    Problem,
    Skeleton,
    Steps,
    order_pairs,
    request_tests,
    select_least,
)
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import (
    CONFLICT_RATIO,
    CREDIBLE_Z,
    UNEXPECTED_FACT_ODDS,
)
from fedcausal.numerics.kernels import compile_cached
from fedcausal.protocol.tester import NO_VARIABLE, Method, TestOutcomes, Verdict


class Facts(NamedTuple):
    """For each triple (x, middle, y), whose ends are separated and have x < y."""

    triples: Indices
    # A collider is an ancestor of neither end. A non-collider is an ancestor of one.
    is_collider: NDArray[np.bool_]
    # The odds that the separation is real, and no cancellation. 0 if undecided.
    strengths: NDArray[np.float64]

    def select_rows(self, rows: NDArray[np.bool_] | Indices) -> "Facts":
        return Facts._make(column[rows] for column in self)

    def extend(self, other: "Facts") -> "Facts":
        return Facts._make(map(np.concatenate, zip(self, other, strict=True)))


NO_FACTS = Facts(np.empty((0, 3), np.int64), np.empty(0, np.bool_), np.empty(0))


class Comparison(NamedTuple):
    """The tests that decide each triple."""

    is_collider: NDArray[np.bool_]
    separators: NDArray[np.uint64]
    # The separator with the middle variable added or removed.
    connectors: NDArray[np.uint64]
    # The middle variable if it changes the sites that hold a test, so that both tests use the same sites.
    is_restricted: NDArray[np.bool_]
    # No site holds the connector, or it is too large. The middle is then tested with each end instead.
    is_indirect: NDArray[np.bool_]


def plan_comparisons(skeleton: Skeleton, triples: Indices) -> Comparison:
    (x, middle, y), problem = np.ascontiguousarray(triples.T), skeleton.problem
    separators = skeleton.weakest.sets[x, y]
    is_collider = ~find_members(separators, middle)
    connectors = separators ^ create_singletons(middle, problem.word_count)
    counts, other_counts = (problem.coverage.count_holders(x, y, sets) for sets in (separators, connectors))
    is_indirect = (other_counts == 0) | (count_members(connectors) > problem.max_depth)
    is_restricted = (
        (counts != other_counts) & ~is_indirect & (skeleton.weakest.methods[x, y] == Method.MOMENT)
    )
    return Comparison(is_collider, separators, connectors, is_restricted, is_indirect)


def decide_triples(skeleton: Skeleton, triples: Indices) -> Steps[Facts]:
    x, middle, y = np.ascontiguousarray(triples.T)
    is_collider, separators, connectors, is_restricted, is_indirect = plan_comparisons(skeleton, triples)
    direct, repeated = np.flatnonzero(~is_indirect), np.flatnonzero(is_restricted & is_collider)
    indirect = np.flatnonzero(is_indirect)
    restriction = np.where(is_restricted & ~is_collider, middle, NO_VARIABLE)
    parts = [
        (x[direct], y[direct], connectors[direct], restriction[direct]),
        (x[repeated], y[repeated], separators[repeated], middle[repeated]),
        *((end[indirect], middle[indirect], separators[indirect], restriction[indirect]) for end in (x, y)),
    ]
    first, second, sets, restrictions = map(np.concatenate, zip(*parts, strict=True))
    outcomes = yield request_tests(first, second, sets, "colliders", restrictions)
    bounds = np.cumsum([len(part[0]) for part in parts])[:-1]
    lowers = np.split(outcomes.effect_lower * (outcomes.verdict == Verdict.DEPENDENT), bounds)
    lower = np.zeros(len(x))
    lower[direct], lower[indirect] = lowers[0], lowers[2] * lowers[3]
    separations = skeleton.weakest.get_tests(x, y)[1]
    separations.store_rows((repeated,), outcomes.select_rows(slice(bounds[0], bounds[1])))
    is_decided = (separations.verdict == Verdict.INDEPENDENT) & (lower > separations.effect_upper)
    # The order is the sparsest that moments allow, so a test that contradicts it is more often wrong.
    positions = skeleton.positions
    is_expected = (positions[middle] > np.maximum(positions[x], positions[y])) == is_collider
    # An edge that only moments propose can come from an interaction, which a row-level test adjusts for.
    is_expected &= ~skeleton.is_proposed[x, y] | (skeleton.weakest.methods[x, y] == Method.ROW_LEVEL)
    strengths = lower * _compute_null_densities(separations) * np.where(is_expected, 1, UNEXPECTED_FACT_ODDS)
    is_decided &= (strengths > CONFLICT_RATIO) & ~find_input_proxies(skeleton.problem, middle, separators)
    return Facts(triples, is_collider, np.where(is_decided, strengths, 0.0))


def find_input_proxies(problem: Problem, middle: Indices, separators: Sets) -> NDArray[np.bool_]:
    """Return which middles may be in their separator only to reveal an input that the search lacks.

    A derived variable and its other inputs fix that input, and block its paths without being on them.
    """
    is_proxy = np.zeros(len(middle), np.bool_)
    for variable, inputs in problem.knowledge.inputs.items():
        observed = inputs[problem.is_observed[variable, inputs]]
        if len(observed) < len(inputs):
            has_variable = find_members(separators, np.full_like(middle, variable))
            for member in observed.tolist():
                has_both = has_variable & find_members(separators, np.full_like(middle, member))
                is_proxy |= has_both & ((middle == variable) | (middle == member))
    return is_proxy


def find_rival_edges(skeleton: Skeleton, rival: Skeleton) -> NDArray[np.bool_]:
    """Return the separated pairs that only `rival` proposes as edges.

    Each order represents a hidden confounder by an extra edge. So a pair does not count if the order of
    `skeleton` has such an edge into a common neighbour instead.
    """
    is_pair = rival.is_proposed & ~skeleton.is_proposed & skeleton.is_separated
    is_refuted = skeleton.weakest.outcomes.verdict == Verdict.INDEPENDENT
    has_extra_edge = (skeleton.is_confirmed & (is_refuted | is_refuted.T) & ~rival.is_proposed).any(axis=1)
    x, y = np.nonzero(is_pair)
    is_pair[x, y] = ~(skeleton.is_edge[x] & skeleton.is_edge[y] & has_extra_edge).any(axis=1)
    return is_pair


def _compute_null_densities(outcomes: TestOutcomes) -> Floats:
    """Return exp(-z^2 / 4) / deviation: the density at a true effect of 0, with a replicate's variance.

    Paths that cancel by chance spread an estimate over about the size of the dependent test's effect, so that
    effect times this density is a Bayes factor.
    """
    deviations = np.maximum(outcomes.error + outcomes.bias / CREDIBLE_Z, 1e-7).astype(np.float64)
    return compute_null_likelihoods(np.maximum(outcomes.effect - outcomes.bias, 0) / deviations) / deviations


def compute_null_likelihoods(z_scores: Floats) -> Floats:
    """Return about exp(-z^2 / 4). The power stands in for exp, whose last bits vary by machine."""
    powers = 1 + z_scores**2 / 32
    for _ in range(3):
        powers = powers * powers
    return 1 / powers


def minimize_separators(skeleton: Skeleton, x: Indices, y: Indices) -> Steps[None]:
    """Remove members from the pairs' separators, until no test lets one go. Each pair occurs once."""
    x, y = (ends[skeleton.weakest.methods[order_pairs(x, y)] == Method.MOMENT] for ends in (x, y))
    while len(x):
        separators = skeleton.weakest.get_tests(x, y)[0]
        members = convert_to_rows(separators)
        rows, columns = np.nonzero(members != NO_VARIABLE)
        sets = separators[rows] ^ create_singletons(
            members[rows, columns].astype(np.int64), separators.shape[1]
        )
        x, y = x[rows], y[rows]
        outcomes = yield request_tests(x, y, sets, "colliders")
        rows = np.flatnonzero(outcomes.verdict == Verdict.INDEPENDENT)
        rows = rows[select_least(x[rows], y[rows], outcomes.effect_upper[rows])]
        x, y = x[rows], y[rows]
        skeleton.weakest.store_tests(x, y, sets[rows], outcomes.select_rows(rows))


@compile_cached()
def list_triples(is_edge: NDArray[np.bool_], is_pair: NDArray[np.bool_]) -> Indices:
    """Return (x, middle, y) for each common neighbour of each pair x < y of `is_pair`."""
    neighbors, triples = np.empty(len(is_edge), np.int64), [0][:0]
    for middle in range(len(is_edge)):
        count = 0
        for y in range(len(is_edge)):
            if is_edge[middle, y]:
                for x in neighbors[:count]:
                    if is_pair[y, x]:
                        triples.append(x)
                        triples.append(middle)
                        triples.append(y)
                neighbors[count], count = y, count + 1
    return np.array(triples).reshape(-1, 3)


def list_remote_triples(
    problem: Problem, is_edge: NDArray[np.bool_], separations: PairTests, is_open: NDArray[np.bool_]
) -> Indices:
    """Return possible colliders x ... middle - y that are unshielded only at the sites that hold all three.

    `is_open[y, middle]` selects the ends. A set separates x from middle, but no site holds it with the
    triple, so no triple of two edges stands in for this one. Each end gets the x that middle depends on most.
    """
    is_separated = problem.is_observed & ~is_edge
    if problem.coverage.site_variables[0, problem.variables].all():
        return NO_FACTS.triples
    y, middle = np.nonzero(is_open)
    is_dependent = is_separated & (problem.marginals.verdict == Verdict.DEPENDENT)
    ends, x = np.nonzero(is_dependent[middle] & is_separated[y])
    y, middle = y[ends], middle[ends]
    sets = separations.sets[order_pairs(x, middle)] | create_singletons(middle, problem.word_count)
    is_member = find_members(separations.sets[order_pairs(x, y)], middle)
    rows = np.flatnonzero((problem.coverage.count_holders(x, y, sets) == 0) & ~is_member)
    rows = rows[np.lexsort((-problem.marginals.effect[x[rows], middle[rows]], ends[rows]))]
    rows = rows[np.diff(ends[rows], prepend=-1) > 0]
    first, last = order_pairs(x[rows], y[rows])
    return np.column_stack((first, middle[rows], last))
