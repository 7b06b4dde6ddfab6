"""Lists the triples of a skeleton. `triples.py` decides their facts."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.sets import Sets, create_singletons, find_members
from fedcausal.discovery.skeleton.state import (
    PairTests,
    Problem,
    order_pairs,
)
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.numerics.kernels import compile_cached
from fedcausal.protocol.tester import Verdict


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


def compute_null_likelihoods(z_scores: Floats) -> Floats:
    """Return about exp(-z^2 / 4). The power stands in for exp, whose last bits vary by machine."""
    powers = 1 + z_scores**2 / 32
    for _ in range(3):
        powers = powers * powers
    return 1 / powers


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
    rows = np.flatnonzero(problem.coverage.count_holders(x, y, sets) == 0)
    rows = rows[~find_members(separations.sets[order_pairs(x[rows], y[rows])], middle[rows])]
    rows = rows[np.lexsort((-problem.marginals.effect[x[rows], middle[rows]], ends[rows]))]
    rows = rows[np.diff(ends[rows], prepend=-1) > 0]
    first, last = order_pairs(x[rows], y[rows])
    return np.column_stack((first, middle[rows], last))
