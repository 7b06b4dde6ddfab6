"""The orientation rules that follow paths of any length: Zhang's R5, R9 and R10, and two for ancestry.

A walk starts with an edge from A to B and continues through non-colliders and tails. If A is an ancestor of
B, it is an ancestor of every variable on the walk.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.orientation.marks import (
    ANCESTRY,
    ARROW,
    CIRCLE,
    DESCENDANT,
    FACT,
    NO_FACT,
    PREMISE,
    TAIL,
    VARIABLE,
    Evidence,
    Graph,
    Reasons,
    add_premise,
    discard_fact,
    set_mark,
    start_evidence,
)
from fedcausal.independence.moment.covariances import Indices
from fedcausal.numerics.compilation import compile_shared_subroutine

_ANY_STEP, _TAIL_STEPS, _CIRCLE_STEPS = range(3)
_UNREACHED = -2


class _Walks(NamedTuple):
    # For each end: the end before it, and the evidence for the step between them.
    previous: Indices
    entries: Indices
    queue: Indices
    # For each variable, the first end that arrives at it.
    arrivals: Indices


@compile_shared_subroutine
def _allocate_walks(graph: Graph) -> _Walks:
    count = len(graph.heads)
    return _Walks(
        np.full(count, _UNREACHED),
        np.empty(count, np.int64),
        np.full(count + 1, -1),
        np.empty(len(graph.marks), np.int64),
    )


@compile_shared_subroutine
def _search_walks(graph: Graph, reasons: Reasons, a: int, b: int, mode: int, walks: _Walks) -> None:
    """Search breadth first from the edge between a and b, or with `_TAIL_STEPS` from all the tails at a."""
    marks, (previous, entries, queue, arrivals) = graph.marks, walks
    for end in queue:
        if end < 0:
            break
        previous[end] = _UNREACHED
    for node in range(len(arrivals)):
        arrivals[node] = -1
    index = count = 0
    for end in range(graph.starts[a], graph.starts[a + 1]):
        if graph.heads[end] == b or (mode == _TAIL_STEPS and marks[graph.heads[end], a] == TAIL):
            previous[end], entries[end], queue[count] = -1, 4 * graph.ends[graph.heads[end], a] + PREMISE, end
            count += 1
    while index < count:
        end, index = queue[index], index + 1
        node = graph.heads[end]
        for step in range(graph.step_starts[end], graph.step_starts[end + (mode != _TAIL_STEPS)]):
            other, fact = graph.steps[step, 0], graph.steps[step, 1]
            following = graph.ends[node, other]
            if previous[following] == _UNREACHED and reasons.fact_strengths[fact]:
                is_open = marks[other, node] != ARROW and marks[node, other] != TAIL
                if is_open and (mode == _ANY_STEP or marks[other, node] == marks[node, other] == CIRCLE):
                    previous[following], entries[following], queue[count] = end, 4 * fact + FACT, following
                    count += 1
        if arrivals[node] < 0:
            arrivals[node] = end
            for following in range(graph.starts[node], graph.starts[node + (mode != _CIRCLE_STEPS)]):
                other = graph.heads[following]
                if marks[other, node] == TAIL and previous[following] == _UNREACHED and arrivals[other] < 0:
                    previous[following], entries[following] = end, 4 * graph.ends[other, node] + PREMISE
                    queue[count], count = following, count + 1
    queue[count] = -1


@compile_shared_subroutine
def _add_walk(graph: Graph, walks: _Walks, end: int, evidence: Evidence, has_first_tail: bool) -> None:
    """Append the variables after the first, and the steps, of the walk that leads to `end`."""
    start = len(evidence)
    while end >= 0:
        evidence.insert(start, 4 * graph.heads[end] + VARIABLE)
        if has_first_tail or walks.previous[end] >= 0:
            evidence.insert(start, walks.entries[end])
        end = walks.previous[end]


@compile_shared_subroutine
def apply_ancestry_rule(
    graph: Graph, reasons: Reasons, log: Evidence, is_forbidden: NDArray[np.bool_]
) -> None:
    """A --* ... --* C gives A --* C, and with an arrowhead into A also A --> C. It must not be forbidden.

    This rule finds every directed or almost directed cycle, as a conflict.
    """
    evidence, marks, walks = [0], graph.marks, _allocate_walks(graph)
    for a in range(len(marks)):
        _search_walks(graph, reasons, a, -1, _TAIL_STEPS, walks)
        source = -1
        for other in graph.heads[graph.starts[a] : graph.starts[a + 1]]:
            source = other if marks[other, a] == ARROW else source
        for c in range(len(marks)):
            is_open = marks[a, c] != 0 and (marks[c, a] != TAIL or (source >= 0 and marks[a, c] != ARROW))
            if walks.arrivals[c] >= 0 and (is_open or is_forbidden[a, c]):
                start_evidence(evidence, a, -1, -1)
                _add_walk(graph, walks, walks.arrivals[c], evidence, True)
                if is_open:
                    set_mark(graph, reasons, log, ANCESTRY, c, a, TAIL, evidence)
                    if source >= 0 and source != c:
                        add_premise(graph, evidence, source, a)
                        set_mark(graph, reasons, log, ANCESTRY, a, c, ARROW, evidence)
                else:
                    weakest = -1
                    for entry in evidence:
                        if entry & 3 == PREMISE and (
                            weakest < 0 or reasons.strengths[entry >> 2] < reasons.strengths[weakest]
                        ):
                            weakest = entry >> 2
                    discard_fact(reasons, reasons.weakest_facts[weakest], NO_FACT, weakest)
    _apply_arrowhead_rule(graph, reasons, log)


@compile_shared_subroutine
def _apply_arrowhead_rule(graph: Graph, reasons: Reasons, log: Evidence) -> None:
    """A --* ... --* B *-> C --* ... --* D with A *-o D: if D caused A, then C would cause B."""
    evidence, marks, walks = [0], graph.marks, _allocate_walks(graph)
    is_ancestor = np.zeros(marks.shape, np.bool_)
    for a in range(len(marks)):
        _search_walks(graph, reasons, a, -1, _TAIL_STEPS, walks)
        for b in range(len(marks)):
            is_ancestor[a, b] = a == b or walks.arrivals[b] >= 0
    circles = [
        end for end in range(len(graph.heads)) if marks[graph.sources[end], graph.heads[end]] == CIRCLE
    ]
    for middle_end in range(len(graph.heads)):
        b, c = graph.sources[middle_end], graph.heads[middle_end]
        if marks[b, c] != ARROW or marks[c, b] == TAIL:
            continue
        for end in circles:
            a, d = graph.sources[end], graph.heads[end]
            if is_ancestor[a, b] and is_ancestor[c, d] and marks[a, d] == CIRCLE:
                evidence.clear()
                for first, last in ((a, b), (c, d)):
                    evidence.append(4 * first + VARIABLE)
                    if first != last:
                        _search_walks(graph, reasons, first, -1, _TAIL_STEPS, walks)
                        _add_walk(graph, walks, walks.arrivals[last], evidence, True)
                add_premise(graph, evidence, b, c)
                set_mark(graph, reasons, log, ANCESTRY, a, d, ARROW, evidence)


@compile_shared_subroutine
def apply_walk_rules(graph: Graph, reasons: Reasons, log: Evidence) -> None:
    """For each variable A with a circle, and the walks from it:

    - R9, R10: A o-* C and M *-* (A) *-* W give A --* C, if walks through M and through W lead to C.
    - descendant: A o-* B gives A <-* B, if a walk through B leads to a variable with an arrowhead into A.
    - R5: a cycle of o-o edges on which every variable is a non-collider has tails at all its ends.
    """
    evidence, marks, walks = [0], graph.marks, _allocate_walks(graph)
    for a in range(len(marks)):
        start, neighbors = graph.starts[a], graph.heads[graph.starts[a] : graph.starts[a + 1]]
        circle_count = 0
        for b in neighbors:
            circle_count += marks[b, a] == CIRCLE
        if not circle_count:
            continue
        # [i, j]: a walk through neighbour i leads to neighbour j.
        is_reached = np.zeros((len(neighbors), len(neighbors)), np.bool_)
        for i, b in enumerate(neighbors):
            if marks[b, a] == ARROW or marks[a, b] == TAIL:
                continue
            _search_walks(graph, reasons, a, b, _ANY_STEP, walks)
            for j, c in enumerate(neighbors):
                is_reached[i, j] = walks.arrivals[c] >= 0
                if is_reached[i, j] and marks[c, a] == ARROW and marks[b, a] == CIRCLE:
                    start_evidence(evidence, a, -1, -1)
                    _add_walk(graph, walks, walks.arrivals[c], evidence, False)
                    add_premise(graph, evidence, c, a)
                    set_mark(graph, reasons, log, DESCENDANT, b, a, ARROW, evidence)
            if walks.arrivals[a] >= 0 and marks[a, b] == marks[b, a] == CIRCLE:
                _search_walks(graph, reasons, a, b, _CIRCLE_STEPS, walks)
                for step in range(
                    graph.step_starts[graph.ends[b, a]], graph.step_starts[graph.ends[b, a] + 1]
                ):
                    last = graph.ends[graph.steps[step, 0], a]
                    if walks.previous[last] != _UNREACHED:
                        start_evidence(evidence, a, -1, -1)
                        _add_walk(graph, walks, last, evidence, False)
                        evidence.append(4 * graph.steps[step, 1] + FACT)
                        set_mark(graph, reasons, log, 5, a, b, TAIL, evidence)
                        set_mark(graph, reasons, log, 5, b, a, TAIL, evidence)
        for j, c in enumerate(neighbors):
            for i, m in enumerate(neighbors):
                end = graph.ends[m, a]
                for step in range(graph.step_starts[end], graph.step_starts[end + is_reached[i, j]]):
                    w, fact = graph.steps[step, 0], graph.steps[step, 1]
                    if marks[c, a] != CIRCLE:
                        break
                    if is_reached[graph.ends[a, w] - start, j] and reasons.fact_strengths[fact]:
                        start_evidence(evidence, a, -1, -1)
                        evidence.append(4 * fact + FACT)
                        for first in (m, w):
                            _search_walks(graph, reasons, a, first, _ANY_STEP, walks)
                            if walks.arrivals[c] < 0:
                                break
                            _add_walk(graph, walks, walks.arrivals[c], evidence, False)
                        else:
                            set_mark(graph, reasons, log, 9 if m == c or w == c else 10, c, a, TAIL, evidence)
