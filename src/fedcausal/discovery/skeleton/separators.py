"""Tests the proposed separators of the edges, and finds the edges for which the sites can test none."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.orientation.facts import NO_FACTS, Facts, decide_triples, list_triples
from fedcausal.discovery.orientation.fixpoint import orient_edges
from fedcausal.discovery.orientation.marks import ARROW, TAIL, Graph
from fedcausal.discovery.sets import Sets
from fedcausal.discovery.skeleton.candidates import (
    Ancestry,
    Edges,
    find_ancestry,
    list_possible_d_sep,
    propose_separators,
)
from fedcausal.discovery.skeleton.state import Skeleton, Steps, list_pairs, request_tests
from fedcausal.graph.bitsets import compute_closure
from fedcausal.independence.moment.covariances import Indices
from fedcausal.numerics.compilation import compile_shared_subroutine
from fedcausal.numerics.kernels import compile_cached
from fedcausal.protocol.test_keys import MAX_GIVEN_COUNT
from fedcausal.protocol.tester import Verdict

_MAX_ROUND_COUNT = 8
NO_OBSTACLE = -1
# The possible members of a separator outnumber `max_depth`. No variable has this index.
DEPTH_OBSTACLE = 2**15 - 1


def remove_edges(skeleton: Skeleton, is_parent: NDArray[np.bool_]) -> Steps[tuple[Facts, Graph]]:
    """Alternate between orienting the edges and testing them, until none is removed.

    Return the facts of the remaining triples, and the marks. Those assume that every edge exists.
    """
    problem, facts = skeleton.problem, NO_FACTS
    is_decided, no_edges = np.zeros((2, *is_parent.shape), np.bool_)
    signatures = np.zeros(is_parent.shape, np.uint64)
    for remaining_count in reversed(range(_MAX_ROUND_COUNT + 1)):
        is_edge, (x, middle, y) = skeleton.is_edge.copy(), facts.triples.T
        # An edge without evidence of its own cannot make two tests differ.
        has_evidence = np.triu(is_edge) & (skeleton.weakest.outcomes.is_significant | skeleton.is_required)
        triples = list_triples(has_evidence | has_evidence.T, skeleton.is_separated & ~is_decided)
        new_facts = yield from decide_triples(skeleton, triples)
        facts = facts.select_rows(is_edge[x, middle] & is_edge[middle, y]).extend(new_facts)
        is_decided, graph = skeleton.is_separated, orient_edges(problem, is_edge, facts, no_edges).graph
        if not remaining_count:
            break
        weakest = skeleton.weakest.outcomes
        effects, margins = (item + item.T for item in (weakest.effect, weakest.effect_upper - weakest.effect))
        entries = propose_separators(
            graph,
            find_ancestry(graph, problem.knowledge.may_precede),
            Edges(is_edge & ~skeleton.is_required, is_parent, effects, margins, signatures),
            problem.correlations,
            problem.coverage.site_variables,
            problem.max_depth,
            problem.allows_confounding,
        )
        x, y, sets = _decode_sets(entries, problem.word_count)
        # Without a known cause at either end, the empty set is tried whatever the pooled correlations say.
        is_root = ~(graph.marks == ARROW).any(axis=0)
        is_unrelated = is_edge & ~skeleton.is_required & (problem.marginals.verdict == Verdict.INDEPENDENT)
        roots = list_pairs(is_unrelated & np.outer(is_root, is_root))
        x, y, sets = (
            np.append(x, roots[0]),
            np.append(y, roots[1]),
            np.pad(sets, ((0, len(roots[0])), (0, 0))),
        )
        # That a derived variable is constant given its inputs does not show that it causes nothing.
        is_valid = ~(skeleton.find_determined(x, sets) | skeleton.find_determined(y, sets))
        x, y, sets = x[is_valid], y[is_valid], sets[is_valid]
        skeleton.record_tests(x, y, sets, (yield request_tests(x, y, sets, "separators")))
        if np.array_equal(is_edge, skeleton.is_edge):
            break
    return facts, graph


def find_obstacles(skeleton: Skeleton, graph: Graph) -> NDArray[np.int16]:
    """Return for each edge a possible member of its separator that no site holds with it, or a constant."""
    problem, effects = skeleton.problem, skeleton.weakest.outcomes.effect
    is_active = problem.is_observed.any(axis=1)
    is_unobserved = np.outer(is_active, is_active) & ~problem.is_observed & ~skeleton.is_edge
    np.fill_diagonal(is_unobserved, False)
    ancestry = find_ancestry(graph, problem.knowledge.may_precede)
    may_cause = is_unobserved & problem.knowledge.may_precede & ~ancestry.is_known.T
    if may_cause.any():
        # A directed path may include pairs that are never observed.
        ancestry = ancestry._replace(is_possible=compute_closure(ancestry.is_possible | may_cause))
    return _find_obstacles(
        graph,
        ancestry,
        is_unobserved & problem.knowledge.may_precede.T,
        np.where(problem.is_observed, problem.marginals.effect_upper, np.float32(1)),
        effects + effects.T,
        problem.coverage.site_variables,
        # A hub has more possible parents than the default limit, but a step proposes few of them at once.
        problem.max_depth if problem.max_depth < MAX_GIVEN_COUNT else len(effects),
        problem.allows_confounding,
    )


@compile_cached()
def _decode_sets(entries: Indices, word_count: int) -> tuple[Indices, Indices, Sets]:
    starts, start = [0][:0], 0
    while start < len(entries):
        starts.append(start)
        start += 3 + entries[start + 2]
    pairs, sets = np.empty((2, len(starts)), np.int64), np.zeros((len(starts), word_count), np.uint64)
    for row, start in enumerate(starts):
        pairs[0, row], pairs[1, row] = entries[start], entries[start + 1]
        for member in entries[start + 3 : start + 3 + entries[start + 2]]:
            sets[row, member >> 6] |= np.uint64(1) << np.uint64(member & 63)
    return pairs[0], pairs[1], sets


@compile_cached(error_model="numpy")
def _find_obstacles(
    graph: Graph,
    ancestry: Ancestry,
    is_unobserved: NDArray[np.bool_],
    associations: NDArray[np.float32],
    effects: NDArray[np.float32],
    site_variables: NDArray[np.bool_],
    max_depth: int,
    allows_confounding: bool,
) -> NDArray[np.int16]:
    """If X is an ancestor of Y, the sites must hold Y's possible parents; if neither is, D-Sep at one end.

    A pair that is never observed may be an edge with any marks.
    """
    marks, size = graph.marks, len(graph.marks)
    # [with spouses, y, x]
    lacking = np.full((2, size, size), NO_OBSTACLE, np.int16)
    for y in range(size):
        members, previous = list_possible_d_sep(graph, y, allows_confounding)
        # Each collider on a member's path to y can induce twice the product of its associations.
        links = associations[y].copy()
        for member in members:
            if previous[member] != y:
                induced = 2 * associations[member, previous[member]] * links[previous[member]]
                links[member] = max(links[member], min(induced, 1.0))
        for x in graph.heads[graph.starts[y] : graph.starts[y + 1]]:
            for has_spouses in range(2):
                needed, obstacle, candidate_count = [0][:0], NO_OBSTACLE, 0
                for member in members:
                    is_parent = marks[y, member] != 0 and marks[y, member] != ARROW
                    is_spouse = marks[member, y] != TAIL and (
                        ancestry.is_possible[member, x] or ancestry.is_possible[member, y]
                    )
                    if member == x or not (is_parent or (has_spouses and allows_confounding and is_spouse)):
                        continue
                    candidate_count += 1
                    if previous[member] != x and _may_explain(
                        graph, associations, effects[x, y] / links[member], member, x, y
                    ):
                        needed.append(member)
                for other in range(size):
                    if (
                        is_unobserved[y, other]
                        and not ancestry.is_known[y, other]
                        and _may_explain(graph, associations, effects[x, y] / links[other], other, x, y)
                    ):
                        obstacle = other
                        break
                # A separator with a collider on a path to y also needs that collider's parents.
                for member in needed[: len(needed) * (has_spouses and allows_confounding)]:
                    is_collider = TAIL not in (
                        marks[member, previous[member]],
                        marks[previous[member], member],
                    )
                    for other in range(size if is_collider and obstacle == NO_OBSTACLE else 0):
                        if (
                            is_unobserved[member, other]
                            and other not in (x, y)
                            and not ancestry.is_known[member, other]
                            and _may_explain(graph, associations, effects[x, y] / links[member], other, x, y)
                        ):
                            obstacle = other
                            break
                for site in range(len(site_variables) if obstacle == NO_OBSTACLE else 0):
                    if site_variables[site, x] and site_variables[site, y]:
                        absent = NO_OBSTACLE
                        for member in needed:
                            absent = absent if site_variables[site, member] else member
                        obstacle = absent if obstacle == NO_OBSTACLE or absent == NO_OBSTACLE else obstacle
                        if absent == NO_OBSTACLE:
                            break
                if obstacle == NO_OBSTACLE and candidate_count > max_depth:
                    obstacle = DEPTH_OBSTACLE
                lacking[has_spouses, y, x] = obstacle
    obstacles = np.full((size, size), NO_OBSTACLE, np.int16)
    for end in range(len(graph.heads)):
        x, y = graph.sources[end], graph.heads[end]
        obstacle = lacking[0, y, x] if marks[y, x] != ARROW else NO_OBSTACLE
        if obstacle == NO_OBSTACLE and TAIL not in (marks[x, y], marks[y, x]):
            obstacle = min(lacking[1, y, x], lacking[1, x, y])
        if obstacle != NO_OBSTACLE:
            obstacles[x, y] = obstacles[y, x] = obstacle
    return obstacles


@compile_shared_subroutine
def _may_explain(
    graph: Graph, associations: NDArray[np.float32], ratio: float, member: int, x: int, y: int
) -> bool:
    """A member explains an effect only up to the product of its associations with y and with x.

    `ratio` is the effect over the former. The latter may arise only given another parent. The factor 4 allows
    for the residual variances.
    """
    if 4 * associations[member, x] > ratio:
        return True
    for other in graph.heads[graph.starts[y] : graph.starts[y + 1]]:
        is_collider = graph.marks[y, other] != ARROW and graph.marks[x, other] != TAIL
        # The partial correlation that a collider induces is at most twice this product, up to 0.7 each.
        induced = 2 * associations[member, other] * associations[other, x]
        if is_collider and other not in (x, member) and 4 * induced > ratio:
            return True
    return False
