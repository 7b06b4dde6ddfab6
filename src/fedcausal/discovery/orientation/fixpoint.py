"""Applies the rules until no mark changes. After a conflict it starts again, without the discarded facts."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.orientation.facts import Facts
from fedcausal.discovery.orientation.marks import (
    ARROW,
    CIRCLE,
    KNOWLEDGE_FORBIDDEN,
    KNOWLEDGE_REQUIRED,
    KNOWLEDGE_TIER,
    NO_FACT,
    TAIL,
    Graph,
    Reasons,
    set_mark,
    start_evidence,
)
from fedcausal.discovery.orientation.path_rules import apply_ancestry_rule, apply_walk_rules
from fedcausal.discovery.orientation.rules import (
    apply_no_confounding_rule,
    apply_rule_0,
    apply_rule_1,
    apply_rule_3,
    apply_rule_4,
    apply_rules_2_and_8,
    apply_rules_6_and_7,
)
from fedcausal.discovery.skeleton.state import Problem
from fedcausal.graph.bitsets import compute_closure
from fedcausal.independence.moment.covariances import Indices
from fedcausal.numerics.compilation import borrow_arrays
from fedcausal.numerics.kernels import compile_cached


class Premises(NamedTuple):
    # [cause, effect]
    is_required: NDArray[np.bool_]
    may_precede: NDArray[np.bool_]
    is_forbidden: NDArray[np.bool_]
    is_separated: NDArray[np.bool_]
    is_certain: NDArray[np.bool_]
    allows_confounding: bool


class Orientation(NamedTuple):
    graph: Graph
    reasons: Reasons
    log: Indices
    facts: Facts
    # The triples (x, middle, y) of discriminating paths that are not decided yet.
    requests: Indices
    # The colliders, the facts of paths, and the premises that the rules were given.
    inputs: tuple[Indices, Indices, Premises]


def orient_edges(
    problem: Problem,
    is_edge: NDArray[np.bool_],
    facts: Facts,
    is_certain: NDArray[np.bool_],
    path_count: int = 0,
) -> Orientation:
    """`is_certain` marks the edges that R4 and PC may take to exist. The last `path_count` facts are R4's."""
    knowledge = problem.knowledge
    premises = Premises(
        # The rules take an arrowhead to rule out a cause of the selection too, which knowledge may not.
        knowledge.is_required & ~knowledge.may_cause_selection,
        knowledge.may_precede,
        _find_nonancestors(knowledge),
        problem.is_observed & ~is_edge,
        is_certain,
        problem.allows_confounding,
    )
    orientation = apply_premises(is_edge, facts, premises, path_count)
    while not problem.allows_confounding:
        is_disputed = _find_forbidden_paths(problem, orientation.graph) & premises.is_certain
        if not is_disputed.any():
            break
        premises = premises._replace(is_certain=premises.is_certain & ~is_disputed)
        orientation = apply_premises(is_edge, facts, premises, path_count)
    return orientation


def _find_nonancestors(knowledge: IndexedKnowledge) -> NDArray[np.bool_]:
    """Return [a, b]: a is known to cause neither b nor the selection."""
    return (knowledge.is_forbidden | ~knowledge.may_precede) & ~knowledge.may_cause_selection[:, np.newaxis]


def apply_premises(
    is_edge: NDArray[np.bool_], facts: Facts, premises: Premises, path_count: int
) -> Orientation:
    x, middle, y = facts.triples.T
    is_triple = is_edge[x, middle] & is_edge[middle, y]
    is_remote = facts.is_collider & (is_edge[x, middle] ^ is_edge[middle, y])
    is_remote[len(x) - path_count :] = False
    by_strength = np.flatnonzero((is_triple | is_remote) & (facts.strengths > 0))
    by_strength = by_strength[np.argsort(-facts.strengths[by_strength], kind="stable")]
    graph = create_graph(is_edge, facts, by_strength[~facts.is_collider[by_strength]])
    end_count = len(graph.heads)
    reasons = Reasons(
        entries=np.zeros((end_count, 3), np.int64),
        weakest_facts=np.full(end_count, NO_FACT),
        strengths=np.zeros(end_count),
        fact_strengths=facts.strengths.copy(),
        opponents=np.full((len(x), 2), NO_FACT),
        is_blocked=np.zeros(end_count, np.bool_),
        permitted=np.zeros(end_count, np.int8),
        counts=np.zeros(2, np.int64),
    )
    inputs = by_strength[facts.is_collider[by_strength]], np.flatnonzero(~is_triple), premises
    log, keys = _apply_rules(graph, reasons, facts, *inputs)
    requests = np.column_stack(np.unravel_index(np.unique(keys), (len(is_edge),) * 3))
    return Orientation(graph, reasons, log, facts, requests, inputs)


def create_graph(is_edge: NDArray[np.bool_], facts: Facts, noncolliders: Indices) -> Graph:
    """Return a graph without marks, whose steps are the rows `noncolliders` of `facts`."""
    sources, heads = map(np.ascontiguousarray, np.nonzero(is_edge))
    ends = np.zeros(is_edge.shape, np.int32)
    ends[sources, heads] = np.arange(len(heads))
    rows = noncolliders.repeat(2)
    columns = np.arange(len(rows)) % 2 * 2
    step_ends = ends[facts.triples[rows, columns], facts.triples[rows, 1]]
    order = np.argsort(step_ends, kind="stable")
    return Graph(
        starts=np.searchsorted(sources, np.arange(len(is_edge) + 1)),
        sources=sources,
        heads=heads,
        ends=ends,
        marks=np.zeros(is_edge.shape, np.int8),
        step_starts=np.searchsorted(step_ends[order], np.arange(len(heads) + 1)),
        steps=np.column_stack((facts.triples[rows, 2 - columns][order], rows[order])),
    )


def restrict_orientation(orientation: Orientation, is_kept: NDArray[np.bool_]) -> Orientation:
    """Derive the marks of the ends `is_kept` again, with no other mark as a premise. Some may not follow."""
    graph = orientation.graph._replace(marks=orientation.graph.marks.copy())
    permitted = np.where(is_kept, graph.marks[graph.sources, graph.heads], CIRCLE).astype(np.int8)
    reasons = Reasons._make(column.copy() for column in orientation.reasons)._replace(permitted=permitted)
    log, _ = _apply_rules(graph, reasons, orientation.facts, *orientation.inputs)
    return orientation._replace(graph=graph, reasons=reasons, log=log)


def _find_forbidden_paths(problem: Problem, graph: Graph) -> NDArray[np.bool_]:
    """Return the edges on a directed path that the knowledge or an arrowhead rules out.

    PC turns an arrowhead from knowledge into a tail, which rests on no fact that a conflict could discard.
    """
    is_known = compute_closure(graph.marks.T == TAIL)
    is_forbidden = _find_nonancestors(problem.knowledge) | (graph.marks.T == ARROW)
    is_on_path = np.zeros_like(is_known)
    for cause, effect in np.argwhere(is_known & is_forbidden).tolist():
        is_on_path |= np.outer(is_known[cause], is_known[:, effect]) & (graph.marks.T == TAIL)
    return is_on_path | is_on_path.T


@compile_cached()
def _apply_rules(
    graph: Graph, reasons: Reasons, facts: Facts, colliders: Indices, paths: Indices, premises: Premises
) -> tuple[Indices, Indices]:
    """A mark is credited to the first rule in this order that gives it."""
    graph, reasons, facts, premises = borrow_arrays((graph, reasons, facts, premises))
    size, counts, evidence, log, requests = len(graph.marks), reasons.counts, [0], [0], [0]
    path_facts = {-1: -1}
    # An undecided row yields to an earlier row of the same triple.
    for fact in paths[::-1]:
        path_facts[
            (facts.triples[fact, 0] * size + facts.triples[fact, 1]) * size + facts.triples[fact, 2]
        ] = fact
    while True:
        log.clear()
        requests.clear()
        counts[0] = counts[1] = 0
        for end in range(len(graph.heads)):
            graph.marks[graph.sources[end], graph.heads[end]] = CIRCLE
        for end in range(len(graph.heads)):
            a, b = graph.sources[end], graph.heads[end]
            start_evidence(evidence, a, b, -1)
            if premises.is_required[a, b]:
                set_mark(graph, reasons, log, KNOWLEDGE_REQUIRED, a, b, ARROW, evidence)
                set_mark(graph, reasons, log, KNOWLEDGE_REQUIRED, b, a, TAIL, evidence)
            elif premises.is_forbidden[b, a]:
                rule = KNOWLEDGE_FORBIDDEN if premises.may_precede[b, a] else KNOWLEDGE_TIER
                set_mark(graph, reasons, log, rule, a, b, ARROW, evidence)
        apply_rule_0(graph, reasons, log, facts, colliders)
        is_expanded, stage = np.zeros(len(graph.heads), np.bool_), 0
        while stage < 8 and not counts[1]:
            mark_count = counts[0]
            if stage == 0:
                apply_rule_1(graph, reasons, log, is_expanded)
            elif stage == 1 and not premises.allows_confounding:
                apply_no_confounding_rule(graph, reasons, log, premises.is_certain)
            elif stage == 2:
                apply_rules_2_and_8(graph, reasons, log)
            elif stage == 3:
                apply_rule_3(graph, reasons, log)
            elif stage == 4:
                requests.clear()
                apply_rule_4(
                    graph,
                    reasons,
                    log,
                    facts,
                    path_facts,
                    premises.is_separated,
                    premises.is_certain,
                    requests,
                )
            elif stage == 5:
                apply_rules_6_and_7(graph, reasons, log)
            elif stage == 6:
                apply_ancestry_rule(graph, reasons, log, premises.is_forbidden)
            elif stage == 7:
                apply_walk_rules(graph, reasons, log)
            stage = 0 if counts[0] > mark_count else stage + 1
        if not counts[1]:
            return np.array(log), np.array(requests)
