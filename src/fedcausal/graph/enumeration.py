"""Enumerates the maximal ancestral graphs on at most six nodes that agree with a set of tests."""

from dataclasses import dataclass
from itertools import combinations

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.graph.bitsets import create_bitset
from fedcausal.numerics.kernels import compile_cached

# The states of a pair (a, b) with a < b.
NO_EDGE, FORWARD, BACKWARD, BOTH_WAYS = range(4)

# A relation between nodes is one integer, in which byte v is the bitset of the nodes related to v.
_LOW_BITS = 0x010101010101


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
    # Shape (class_count, pair_count, subset_count).
    is_separated: NDArray[np.bool_]
    # This and the following have shape (class_count, node_count, node_count).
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
    subsets = np.array([list(map(create_bitset, list_subsets(node_count, pair))) for pair in pairs])
    is_allowed = np.ones((len(pairs), 4), np.bool_)
    is_allowed[constraints.is_dependent.all(axis=1), NO_EDGE] = False
    is_allowed[constraints.is_independent.any(axis=1), NO_EDGE + 1 :] = False
    for index, (a, b) in enumerate(pairs):
        for state, edge in ((FORWARD, (a, b)), (BACKWARD, (b, a))):
            if constraints.is_required_edge[edge]:
                is_allowed[index] &= np.arange(4) == state
    independences = [
        (*pairs[pair], subsets[pair, subset]) for pair, subset in np.argwhere(constraints.is_independent)
    ]
    signatures, relations = _enumerate_classes(
        np.array(pairs),
        is_allowed,
        subsets,
        np.array(independences, np.int64).reshape(-1, 3),
        constraints.is_dependent,
        create_bitset((np.argwhere(constraints.is_forbidden_ancestor) @ (8, 1)).tolist()),
        max_class_count + 1,
    )
    if len(signatures) > max_class_count:
        return None
    is_separated = (
        np.unpackbits(signatures.view(np.uint8), axis=1, bitorder="little").reshape(-1, 16, 16) == 1
    )
    matrices = np.unpackbits(relations.view(np.uint8), axis=1, bitorder="little").reshape(-1, 3, 8, 8) == 1
    return EquivalenceClasses(
        is_separated[:, : len(pairs), : subsets.shape[1]],
        *matrices[..., :node_count, :node_count].swapaxes(0, 1),
    )


@compile_cached()
def _enumerate_classes(
    pairs: NDArray[np.int64],
    is_allowed: NDArray[np.bool_],
    subsets: NDArray[np.int64],
    independences: NDArray[np.int64],
    is_dependent: NDArray[np.bool_],
    forbidden: int,
    class_limit: int,
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Backtrack over the states of the pairs. A further edge never mends a cycle or a violated
    independence, so both prune partial graphs.

    Return for each class its separations, 16 bits for each of at most 15 pairs, and three relations:
    neighbours, possible descendants and certain descendants.
    """
    # Row `level` holds the children, parents, spouses and descendants under the pairs before `level`.
    graphs = np.zeros((len(pairs) + 1, 4), np.int64)
    graphs[0, 3] = 0x201008040201
    signatures, relations = np.zeros((class_limit, 4), np.int64), np.zeros((class_limit, 3), np.int64)
    class_indices = {(0, 0, 0, -1): -1}
    states = np.full(len(pairs), -1)
    level = class_count = 0
    while level >= 0 and class_count < class_limit:
        states[level] += 1
        state, a, b = states[level], pairs[level, 0], pairs[level, 1]
        if state > BOTH_WAYS:
            states[level] = -1
            level -= 1
            continue
        if not is_allowed[level, state]:
            continue
        children, parents, spouses, descendants = (
            graphs[level, 0],
            graphs[level, 1],
            graphs[level, 2],
            graphs[level, 3],
        )
        if state == BOTH_WAYS:
            spouses |= 1 << 8 * a + b | 1 << 8 * b + a
        elif state != NO_EDGE:
            cause, effect = (a, b) if state == FORWARD else (b, a)
            children |= 1 << 8 * cause + effect
            parents |= 1 << 8 * effect + cause
            descendants |= (descendants >> cause & _LOW_BITS) * (descendants >> 8 * effect & 0xFF)
        is_consistent = not descendants & (parents | spouses | forbidden)
        for row in range(len(independences) if is_consistent and state != NO_EDGE else 0):
            x, y, given = independences[row, 0], independences[row, 1], independences[row, 2]
            if not _is_separated(children, parents, spouses, x, y, given):
                is_consistent = False
                break
        if not is_consistent:
            continue
        if level + 1 < len(pairs):
            level += 1
            graphs[level, 0], graphs[level, 1], graphs[level, 2], graphs[level, 3] = (
                children,
                parents,
                spouses,
                descendants,
            )
            continue
        is_consistent, signature = _compute_signature(
            children, parents, spouses, pairs, subsets, is_dependent
        )
        if is_consistent:
            index = class_indices.setdefault(signature, class_count)
            if index == class_count:
                class_count += 1
                for word in range(4):
                    signatures[index, word] = signature[word]
                relations[index, 0], relations[index, 2] = children | parents | spouses, descendants
            relations[index, 1] |= descendants
            relations[index, 2] &= descendants
    return signatures[:class_count], relations[:class_count]


@numba.njit(nogil=True)
def _follow_relation(relation: int, nodes: int) -> int:
    """Return the bitset of the nodes that are related to one of the bitset `nodes`."""
    related = 0
    for node in range(6):
        related |= relation >> 8 * node & -(nodes >> node & 1)
    return related & 0xFF


@numba.njit(nogil=True)
def _is_separated(children: int, parents: int, spouses: int, x: int, y: int, given: int) -> bool:
    """m-separation: no walk from x to y has all its colliders, and no other node, in the bitset `given`."""
    at_arrowhead, at_tail = 0, 1 << x
    while not (at_arrowhead | at_tail) >> y & 1:
        leaving_by_arrowhead = at_arrowhead & given | at_tail & ~given
        next_at_arrowhead = at_arrowhead | _follow_relation(spouses, leaving_by_arrowhead)
        next_at_arrowhead |= _follow_relation(children, (at_arrowhead | at_tail) & ~given)
        next_at_tail = at_tail | _follow_relation(parents, leaving_by_arrowhead)
        if next_at_arrowhead == at_arrowhead and next_at_tail == at_tail:
            return True
        at_arrowhead, at_tail = next_at_arrowhead, next_at_tail
    return False


@numba.njit(nogil=True, inline="always")
def _compute_signature(
    children: int,
    parents: int,
    spouses: int,
    pairs: NDArray[np.int64],
    subsets: NDArray[np.int64],
    is_dependent: NDArray[np.bool_],
) -> tuple[bool, tuple[int, int, int, int]]:
    """Return whether the graph is maximal and has every dependence, and one bit for each separation."""
    first = second = third = fourth = 0
    for pair in range(len(pairs)):
        a, b = pairs[pair, 0], pairs[pair, 1]
        if (children | parents | spouses) >> 8 * a + b & 1:
            continue
        separations = 0
        for subset in range(subsets.shape[1]):
            if _is_separated(children, parents, spouses, a, b, subsets[pair, subset]):
                if is_dependent[pair, subset]:
                    return False, (0, 0, 0, 0)
                separations |= 1 << subset
        if not separations:
            return False, (0, 0, 0, 0)
        bits, word = separations << 16 * (pair % 4), pair // 4
        first, second = first | bits * (word == 0), second | bits * (word == 1)
        third, fourth = third | bits * (word == 2), fourth | bits * (word == 3)
    return True, (first, second, third, fourth)
