"""Proposes the conditioning sets that could still separate an edge, from marks and pooled correlations.

If X and Y are not adjacent and Y is no ancestor of X, they are separated by every set of their ancestors that
holds D-Sep(Y, X): the ancestors that a path of colliders joins to Y (Spirtes et al. 2000, theorem 6.2). So
Y's known ancestors are always in a proposed set, known non-ancestors never, and only the rest is searched.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.orientation.marks import ARROW, TAIL, Graph
from fedcausal.discovery.skeleton.subsets import Swept, predict_effects, sweep_members
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import MAX_CHANCE_CANCELLATION, MIN_PROPOSED_EFFECT
from fedcausal.numerics.compilation import borrow_arrays, compile_shared_subroutine
from fedcausal.numerics.kernels import compile_cached
from fedcausal.numerics.randomness import mix_key
from fedcausal.protocol.tester import Correlations

# These bound the time for each end of an edge: the sites whose variables are tried, and the tested sets.
_MAX_SITE_COUNT = 3
_MAX_SET_COUNT = 3


class Ancestry(NamedTuple):
    # [a, b]: the marks allow, or show, that a is an ancestor of b.
    is_possible: NDArray[np.bool_]
    is_known: NDArray[np.bool_]


class Edges(NamedTuple):
    """All have the shape (variable, variable)."""

    is_open: NDArray[np.bool_]
    # [effect, cause], in the order's graph.
    is_parent: NDArray[np.bool_]
    # The effect of the edge's weakest test, and the half-width of its interval.
    effects: NDArray[np.float32]
    margins: NDArray[np.float32]
    # [y, x]: a hash of the members that were last searched at y. Updated in place.
    signatures: NDArray[np.uint64]


@compile_cached()
def find_ancestry(graph: Graph, may_precede: NDArray[np.bool_]) -> Ancestry:
    size = len(graph.marks)
    result, queue = np.zeros((2, size, size), np.bool_), np.empty(size, np.int64)
    for is_known in range(2):
        for a in range(size):
            is_reached, queue[0], index, count = result[is_known, a], a, 0, 1
            is_reached[a] = True
            while index < count:
                node, index = queue[index], index + 1
                for other in graph.heads[graph.starts[node] : graph.starts[node + 1]]:
                    mark = graph.marks[other, node]
                    if not is_reached[other] and (
                        mark == TAIL if is_known else mark != ARROW and may_precede[a, other]
                    ):
                        is_reached[other], queue[count], count = True, other, count + 1
    return Ancestry(result[0], result[1])


@compile_shared_subroutine
def list_possible_d_sep(graph: Graph, y: int, allows_confounding: bool) -> tuple[Indices, Indices]:
    """Return the neighbours of y, then the variables that a possible path of colliders joins to it.

    The second array has the variable before each on its path.
    """
    marks, previous, members = graph.marks, np.full(len(graph.marks), -1), [y]
    is_expanded, previous[y] = np.zeros(len(marks), np.bool_), y
    steps = [(y, y)]
    for before, node in steps:
        for other in graph.heads[graph.starts[node] : graph.starts[node + 1]]:
            is_collider = marks[other, node] == ARROW or (
                marks[other, node] != TAIL and marks[before, other] != 0
            )
            if other != y and (node == y or is_collider):
                if previous[other] < 0:
                    previous[other] = node
                    members.append(other)
                if (
                    allows_confounding
                    and not is_expanded[other]
                    and TAIL not in (marks[node, other], marks[other, node])
                ):
                    is_expanded[other] = True
                    steps.append((node, other))
    return np.array(members[1:]), previous


@compile_cached(error_model="numpy")
def propose_separators(
    graph: Graph,
    ancestry: Ancestry,
    edges: Edges,
    correlations: Correlations,
    site_variables: NDArray[np.bool_],
    max_depth: int,
    allows_confounding: bool,
) -> Indices:
    """Return the sets one after another, each as x, y, its size and its members."""
    graph, ancestry, edges, site_variables = borrow_arrays((graph, ancestry, edges, site_variables))
    marks, output = graph.marks, [0][:0]
    for y in range(len(marks)):
        members, default_count = list_possible_d_sep(graph, y, allows_confounding)[0], 0
        is_default, is_locked = np.zeros(len(members), np.bool_), np.zeros(len(members), np.bool_)
        for index, member in enumerate(members):
            is_locked[index] = marks[y, member] != 0 and ancestry.is_known[member, y]
            is_default[index] = (
                marks[y, member] != 0 and marks[y, member] != ARROW and edges.is_parent[y, member]
            )
            default_count += is_default[index] or is_locked[index]
        for index in range(len(members)):
            is_locked[index] &= default_count <= max_depth
            is_default[index] |= is_locked[index]
        swept = Swept(np.empty((0, 0)), members)
        for x_index, x in enumerate(members[: graph.starts[y + 1] - graph.starts[y]]):
            is_skipped = not edges.is_open[x, y]
            for child in graph.heads[graph.starts[y] : graph.starts[y + 1]]:
                is_skipped |= (
                    child != x
                    and marks[child, y] == TAIL
                    and marks[y, child] == ARROW
                    and ancestry.is_known[child, x]
                )
            if is_skipped:
                continue
            is_free, signature = np.zeros(len(members), np.bool_), np.uint64(1)
            for index, member in enumerate(members):
                is_ancestor = ancestry.is_possible[member, y] or (
                    allows_confounding and ancestry.is_possible[member, x] and marks[member, y] != TAIL
                )
                is_free[index] = member != x and not is_locked[index] and (is_ancestor or is_default[index])
                if is_free[index] or is_default[index]:
                    signature = mix_key(signature, 4 * member + 2 * is_free[index] + is_default[index])
            if signature == edges.signatures[y, x]:
                continue
            edges.signatures[y, x] = signature
            if not len(swept.matrix):
                swept = sweep_members(correlations, members, is_default, y)
            tried = [np.uint64(0)][:0]
            for site in _rank_sites(site_variables, members, is_default, is_free, x, y):
                is_held, site_signature = site_variables[site][members], np.uint64(0)
                for index in range(len(members)):
                    if (is_free[index] or is_default[index]) and not is_held[index]:
                        site_signature = mix_key(site_signature, index)
                if site_signature not in tried:
                    tried.append(site_signature)
                    is_held[x_index] = False
                    _search_subsets(
                        swept, members, is_default, is_free, is_held, x_index, y,
                        np.float64(edges.effects[x, y]), np.float64(edges.margins[x, y]), max_depth, output,
                    )  # fmt: skip
                if not site_signature or len(tried) == _MAX_SITE_COUNT:
                    break
    return np.array(output)


@compile_shared_subroutine
def _rank_sites(
    site_variables: NDArray[np.bool_],
    members: Indices,
    is_default: NDArray[np.bool_],
    is_free: NDArray[np.bool_],
    x: int,
    y: int,
) -> list[int]:
    """List the sites that hold the pair, those that lack the fewest members first."""
    ranked, losses = [0][:0], [0][:0]
    for site in range(len(site_variables)):
        if site_variables[site, x] and site_variables[site, y]:
            loss = position = 0
            for index, member in enumerate(members):
                loss += (2 * is_default[index] + is_free[index]) * (not site_variables[site, member])
            while position < len(losses) and losses[position] <= loss:
                position += 1
            ranked.insert(position, site)
            losses.insert(position, loss)
            if not loss:
                break
    return ranked


@compile_shared_subroutine
def _search_subsets(
    swept: Swept,
    members: Indices,
    is_default: NDArray[np.bool_],
    is_free: NDArray[np.bool_],
    is_held: NDArray[np.bool_],
    x_index: int,
    y: int,
    effect: float,
    margin: float,
    max_depth: int,
    output: list[int],
) -> None:
    """Append the most promising sets that differ from the default in members of `is_free`."""
    is_removed, is_searched, base_count = np.empty_like(is_held), np.empty_like(is_held), 0
    for index in range(len(members)):
        is_removed[index] = is_default[index] > is_held[index]
        is_searched[index] = is_free[index] & is_held[index]
        base_count += is_default[index] & is_held[index]
    free, values = predict_effects(swept, is_removed, is_searched, x_index)
    for mask in _select_masks(values, free, is_default, base_count, effect, margin, max_depth):
        start, is_toggled = len(output), np.zeros(len(members), np.bool_)
        for level, index in enumerate(free):
            is_toggled[index] = mask >> (len(free) - 1 - level) & 1
        for value in (members[x_index], y, 0):
            output.append(value)
        for index in range(len(members)):
            if (is_default[index] & is_held[index]) != is_toggled[index]:
                output.append(members[index])
                output[start + 2] += 1


@compile_shared_subroutine
def _select_masks(
    values: Floats,
    free: Indices,
    is_default: NDArray[np.bool_],
    base_count: int,
    effect: float,
    margin: float,
    max_depth: int,
) -> list[int]:
    """Return the masks with the least predicted effects, among those with few enough changes.

    A set that moves an effect to within half its size of 0 lands within `margin` of 0 by chance with a
    probability of about margin / effect. Sets with more changes count only while those chances stay small.
    """
    count, eligible_count = len(free), 0
    eligible, chances = np.empty((len(values), 2), np.int64), np.zeros(count + 1)
    for mask in range(len(values)):
        if abs(values[mask]) >= effect / 2 + MIN_PROPOSED_EFFECT:
            continue
        is_fixed, change_count, size, is_essential = math.isnan(values[mask]), 0, base_count, True
        # The least influential members come first, because they most often end the loop.
        for bit in range(count):
            if mask >> bit & 1:
                change_count, size = change_count + 1, size + 1 - 2 * is_default[free[count - 1 - bit]]
                other = values[mask ^ 1 << bit]
                is_essential = not (
                    abs(values[mask] - other) <= margin / 2 or (is_fixed and math.isnan(other))
                )
                if not is_essential:
                    break
        if size <= max_depth and (not mask & (mask - 1) or (is_essential and not is_fixed)):
            if is_essential or abs(values[0]) < effect / 2:
                eligible[eligible_count, 0], eligible[eligible_count, 1] = mask, change_count
                eligible_count += 1
            chances[change_count] += (
                margin / max(effect, 1e-9) * (is_essential and abs(values[mask]) < effect / 2)
            )
    max_change_count, total = 0, chances[0]
    while max_change_count < count and (
        max_change_count == 0 or total + chances[max_change_count + 1] <= MAX_CHANCE_CANCELLATION
    ):
        max_change_count += 1
        total += chances[max_change_count]
    masks = [0][:0]
    for _ in range(_MAX_SET_COUNT):
        best, least = -1, np.inf
        for row in range(eligible_count):
            mask, change_count = eligible[row, 0], eligible[row, 1]
            value = effect / 2 if math.isnan(values[mask]) else abs(values[mask])
            if 0 <= change_count <= max_change_count and value < least:
                best, least = row, value
        if best >= 0:
            masks.append(eligible[best, 0])
            eligible[best, 1] = -1
    return masks
