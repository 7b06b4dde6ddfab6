"""Enumerates the maximal ancestral graphs on at most six nodes that agree with a set of tests."""

from dataclasses import dataclass
from itertools import combinations

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.graph.separation import BIDIRECTED, DIRECTED, is_separated
from fedcausal.protocol.kernels import compile_cached

# The states of a pair (a, b) with a < b.
NO_EDGE, FORWARD, BACKWARD, BOTH_WAYS = range(4)


@dataclass(frozen=True)
class GraphConstraints:
    """Pairs are in the order of `list_pairs`, and conditioning sets in that of `list_subsets`."""

    # Shape (pair_count, subset_count).
    is_independent: NDArray[np.bool_]
    is_dependent: NDArray[np.bool_]
    # Shape (node_count, node_count), indexed [cause, effect].
    is_required_edge: NDArray[np.bool_]
    is_forbidden_ancestor: NDArray[np.bool_]


@dataclass(frozen=True)
class EquivalenceClasses:
    """Each array has shape (class_count, node_count, node_count)."""

    is_adjacent: NDArray[np.bool_]
    # [class, a, b]: a is an ancestor of b in some, or in all, consistent members of the class.
    is_possible_ancestor: NDArray[np.bool_]
    is_certain_ancestor: NDArray[np.bool_]


def list_pairs(node_count: int) -> list[tuple[int, int]]:
    """Pairs among the first nodes come first, so that their tests prune the enumeration early."""
    return [(a, b) for b in range(node_count) for a in range(b)]


def list_subsets(node_count: int, pair: tuple[int, int]) -> list[tuple[int, ...]]:
    others = [node for node in range(node_count) if node not in pair]
    return [subset for size in range(len(others) + 1) for subset in combinations(others, size)]


def enumerate_classes(constraints: GraphConstraints, max_class_count: int) -> EquivalenceClasses | None:
    """Return the consistent Markov equivalence classes, or None if there are more than `max_class_count`."""
    node_count = len(constraints.is_required_edge)
    pairs = list_pairs(node_count)
    is_given = np.array(
        [
            [[node in subset for node in range(node_count)] for subset in list_subsets(node_count, pair)]
            for pair in pairs
        ]
    )
    is_allowed = np.ones((len(pairs), 4), np.bool_)
    is_allowed[constraints.is_dependent.all(axis=1), NO_EDGE] = False
    is_allowed[constraints.is_independent.any(axis=1), NO_EDGE + 1 :] = False
    for index, (a, b) in enumerate(pairs):
        for state, edge in ((FORWARD, (a, b)), (BACKWARD, (b, a))):
            if constraints.is_required_edge[edge]:
                is_allowed[index] &= np.arange(4) == state
    found = _enumerate_classes(
        np.array(pairs),
        is_allowed,
        is_given,
        np.ascontiguousarray(np.argwhere(constraints.is_independent)),
        constraints.is_dependent,
        constraints.is_forbidden_ancestor @ (1 << np.arange(node_count)),
        max_class_count + 1,
    )
    if len(found) > max_class_count:
        return None
    matrices = (found[..., np.newaxis] >> np.arange(node_count) & 1) == 1
    return EquivalenceClasses(matrices[:, 0] | matrices[:, 0].swapaxes(1, 2), matrices[:, 1], matrices[:, 2])


@compile_cached()
def _enumerate_classes(
    pairs: NDArray[np.int64],
    is_allowed: NDArray[np.bool_],
    is_given: NDArray[np.bool_],
    independences: NDArray[np.intp],
    is_dependent: NDArray[np.bool_],
    forbidden: NDArray[np.int64],
    class_limit: int,
) -> NDArray[np.int64]:
    """Backtrack over the states of the pairs. Return for each class three rows of bitsets by node:
    later neighbours, possible descendants and certain descendants.

    A further edge never mends a cycle or a violated independence, so both prune partial graphs.
    """
    node_count, pair_count = len(forbidden), len(pairs)
    edge_kinds = np.zeros((node_count, node_count), np.uint8)
    neighbors = np.empty((node_count, node_count), np.int16)
    scratch = np.empty((2, 2 * node_count), np.int32)
    # descendants[level] holds for the graph of the pairs before `level`.
    descendants = np.empty((pair_count + 1, node_count), np.int64)
    for node in range(node_count):
        neighbors[:, node] = node
        descendants[0, node] = 1 << node
    # 16 bits for each of 15 pairs, which limits the graph to six nodes.
    signature = np.zeros(4, np.int64)
    class_indices = {(0, 0, 0, -1): -1}
    classes = np.zeros((class_limit, 3, node_count), np.int64)
    states = np.full(pair_count, -1)
    level = class_count = 0
    while level >= 0 and class_count < class_limit:
        states[level] += 1
        state, a, b = states[level], pairs[level, 0], pairs[level, 1]
        edge_kinds[a, b] = DIRECTED if state == FORWARD else BIDIRECTED if state == BOTH_WAYS else 0
        edge_kinds[b, a] = DIRECTED if state == BACKWARD else BIDIRECTED if state == BOTH_WAYS else 0
        if state > BOTH_WAYS:
            states[level] = -1
            level -= 1
            continue
        if not is_allowed[level, state] or not _update_descendants(
            edge_kinds, a, b, descendants, level, forbidden
        ):
            continue
        is_consistent = True
        for row in range(len(independences) if state != NO_EDGE else 0):
            pair, subset = independences[row, 0], independences[row, 1]
            if not is_separated(
                edge_kinds, neighbors, pairs[pair, 0], pairs[pair, 1], is_given[pair, subset], scratch
            ):
                is_consistent = False
                break
        if not is_consistent:
            continue
        if level + 1 < pair_count:
            level += 1
        elif _compute_signature(edge_kinds, neighbors, pairs, is_given, is_dependent, scratch, signature):
            index = class_indices.setdefault(
                (signature[0], signature[1], signature[2], signature[3]), class_count
            )
            if index == class_count:
                class_count += 1
                for pair in range(pair_count):
                    classes[index, 0, pairs[pair, 0]] |= (states[pair] != NO_EDGE) << pairs[pair, 1]
                classes[index, 2] = -1
            for node in range(node_count):
                classes[index, 1, node] |= descendants[pair_count, node]
                classes[index, 2, node] &= descendants[pair_count, node]
    return classes[:class_count]


@numba.njit(nogil=True, inline="always")
def _update_descendants(
    edge_kinds: NDArray[np.uint8],
    a: int,
    b: int,
    descendants: NDArray[np.int64],
    level: int,
    forbidden: NDArray[np.int64],
) -> bool:
    """Fill row `level + 1`. Return whether the graph is still ancestral and has no forbidden ancestor."""
    cause, effect = (a, b) if edge_kinds[a, b] == DIRECTED else (b, a)
    gained = descendants[level, effect] if edge_kinds[cause, effect] == DIRECTED else 0
    for node in range(len(forbidden)):
        reached = descendants[level, node]
        if reached >> cause & 1:
            reached |= gained
        descendants[level + 1, node] = reached
        if reached & forbidden[node]:
            return False
        for other in range(len(forbidden)):
            if edge_kinds[other, node] and reached >> other & 1:
                return False
    return True


@numba.njit(nogil=True, inline="always")
def _compute_signature(
    edge_kinds: NDArray[np.uint8],
    neighbors: NDArray[np.int16],
    pairs: NDArray[np.int64],
    is_given: NDArray[np.bool_],
    is_dependent: NDArray[np.bool_],
    scratch: NDArray[np.int32],
    signature: NDArray[np.int64],
) -> bool:
    """Store one bit for each separation. Return whether the graph is maximal and has every dependence."""
    signature[:] = 0
    for pair in range(len(pairs)):
        a, b = pairs[pair, 0], pairs[pair, 1]
        if edge_kinds[a, b] or edge_kinds[b, a]:
            continue
        separations = 0
        for subset in range(is_given.shape[1]):
            if is_separated(edge_kinds, neighbors, a, b, is_given[pair, subset], scratch):
                if is_dependent[pair, subset]:
                    return False
                separations |= 1 << subset
        if not separations:
            return False
        signature[pair // 4] |= separations << 16 * (pair % 4)
    return True
