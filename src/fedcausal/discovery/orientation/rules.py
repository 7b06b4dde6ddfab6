"""The orientation rules that match a few variables: Zhang's R0 to R4 and R6 to R8, and one for PC.

Each rule reads a mark as a statement about ancestry, and asks for a non-collider fact where Zhang asks for an
unshielded triple. In the drawings, `*` is any mark, `o` a circle, and (B) a non-collider.
"""

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.orientation.facts import Facts
from fedcausal.discovery.orientation.marks import (
    ARROW,
    CIRCLE,
    DESCENDANT,
    FACT,
    NO_CONFOUNDING,
    NO_FACT,
    TAIL,
    VARIABLE,
    Evidence,
    Graph,
    Reasons,
    add_premise,
    set_mark,
    start_evidence,
)
from fedcausal.independence.moment.covariances import Indices
from fedcausal.numerics.compilation import compile_shared_subroutine

# The discriminating paths of one end that are tested at a time.
_MAX_REQUEST_COUNT = 3


@compile_shared_subroutine
def apply_rule_0(graph: Graph, reasons: Reasons, log: Evidence, facts: Facts, colliders: Indices) -> None:
    """A *-* B *-* C, with B a collider, gives A *-> B <-* C. One edge may be absent."""
    evidence = [0]
    for fact in colliders:
        a, b, c = facts.triples[fact, 0], facts.triples[fact, 1], facts.triples[fact, 2]
        is_blocked = False
        for end in (a, c):
            is_blocked |= graph.marks[end, b] != 0 and reasons.is_blocked[graph.ends[end, b]]
        if not is_blocked:
            start_evidence(evidence, a, b, c)
            evidence.append(4 * fact + FACT)
            for end in (a, c):
                if graph.marks[end, b] in (CIRCLE, TAIL):
                    set_mark(graph, reasons, log, 0, end, b, ARROW, evidence)
                # Without the edge, B is no ancestor of a non-collider between itself and that end either.
                for first_end in range(graph.starts[b], graph.starts[b + (graph.marks[end, b] == 0)]):
                    for step in range(graph.step_starts[first_end], graph.step_starts[first_end + 1]):
                        if graph.steps[step, 0] == end:
                            other, other_fact = graph.heads[first_end], graph.steps[step, 1]
                            evidence.append(4 * other + VARIABLE)
                            evidence.append(4 * other_fact + FACT)
                            set_mark(graph, reasons, log, DESCENDANT, other, b, ARROW, evidence)
                            evidence.pop()
                            evidence.pop()


@compile_shared_subroutine
def apply_rule_1(graph: Graph, reasons: Reasons, log: Evidence, is_expanded: NDArray[np.bool_]) -> None:
    """A *-> (B) o-* C gives B --> C. An arrowhead is expanded once."""
    evidence, marks = [0], graph.marks
    for end in range(len(graph.heads)):
        a, b = graph.sources[end], graph.heads[end]
        if marks[a, b] == ARROW and not is_expanded[end]:
            is_expanded[end] = True
            for step in range(graph.step_starts[end], graph.step_starts[end + 1]):
                c, fact = graph.steps[step, 0], graph.steps[step, 1]
                strength = min(reasons.strengths[end], reasons.fact_strengths[fact])
                is_known = marks[c, b] == TAIL and marks[b, c] == ARROW
                if strength > (reasons.strengths[graph.ends[c, b]] if is_known else 0.0):
                    start_evidence(evidence, a, b, c)
                    add_premise(graph, evidence, a, b)
                    evidence.append(4 * fact + FACT)
                    set_mark(graph, reasons, log, 1, c, b, TAIL, evidence)
                    set_mark(graph, reasons, log, 1, b, c, ARROW, evidence)


@compile_shared_subroutine
def apply_rules_2_and_8(graph: Graph, reasons: Reasons, log: Evidence) -> None:
    """With A *-o C: A --* B *-> C or A *-> B --* C gives A *-> C (R2); C --* B --* A gives A *-- C (R8)."""
    evidence, marks = [0], graph.marks
    for end in range(len(graph.heads)):
        a, c = graph.sources[end], graph.heads[end]
        for b in graph.heads[graph.starts[a] : graph.starts[a + 1]]:
            if marks[a, c] != CIRCLE:
                break
            if marks[b, a] == TAIL and marks[b, c] == ARROW:
                rule, first, second = 2, (b, a), (b, c)
            elif marks[a, b] == ARROW and marks[c, b] == TAIL:
                rule, first, second = 2, (a, b), (c, b)
            elif marks[b, c] == TAIL and marks[a, b] == TAIL:
                rule, first, second = 8, (b, c), (a, b)
            else:
                continue
            start_evidence(evidence, a if rule == 2 else c, b, c if rule == 2 else a)
            add_premise(graph, evidence, *first)
            add_premise(graph, evidence, *second)
            set_mark(graph, reasons, log, rule, a, c, ARROW if rule == 2 else TAIL, evidence)


@compile_shared_subroutine
def apply_rule_3(graph: Graph, reasons: Reasons, log: Evidence) -> None:
    """A *-> B <-* C and A *-* (D) *-* C, with D *-o B, gives D *-> B."""
    evidence, marks = [0], graph.marks
    for end in range(len(graph.heads)):
        d, b = graph.sources[end], graph.heads[end]
        for a in graph.heads[graph.starts[d] : graph.starts[d + 1]]:
            if marks[d, b] != CIRCLE:
                break
            if marks[a, b] == ARROW:
                for step in range(
                    graph.step_starts[graph.ends[a, d]], graph.step_starts[graph.ends[a, d] + 1]
                ):
                    c = graph.steps[step, 0]
                    if marks[c, b] == ARROW:
                        start_evidence(evidence, a, b, c)
                        evidence.append(4 * d + VARIABLE)
                        add_premise(graph, evidence, a, b)
                        add_premise(graph, evidence, c, b)
                        evidence.append(4 * graph.steps[step, 1] + FACT)
                        set_mark(graph, reasons, log, 3, d, b, ARROW, evidence)


@compile_shared_subroutine
def apply_rule_4(
    graph: Graph,
    reasons: Reasons,
    log: Evidence,
    facts: Facts,
    path_facts: dict[int, int],
    is_separated: NDArray[np.bool_],
    is_certain: NDArray[np.bool_],
    requests: list[int],
) -> None:
    """X *-> ... <-> A <-* B o-* C, with every node between X and B a parent of C, and X separated from C.

    Gives B --> C if B separates X from C, and A <-> B <-> C if it connects them. Every edge must be certain.
    A triple (X, B, C) that `path_facts` lacks is appended to `requests`.
    """
    evidence, marks, size = [0], graph.marks, len(graph.marks)
    following, queue = np.full(size, -1), np.empty(size, np.int64)
    for end in range(len(graph.heads)):
        c, b = graph.sources[end], graph.heads[end]
        if marks[c, b] != CIRCLE or not is_certain[b, c]:
            continue
        queue[0], following[b], index, count, request_count = b, b, 0, 1, 0
        while index < count and marks[c, b] == CIRCLE:
            node, index = queue[index], index + 1
            for x in graph.heads[graph.starts[node] : graph.starts[node + 1]]:
                if (
                    following[x] >= 0
                    or x == c
                    or not is_certain[x, node]
                    or (node != b and marks[x, node] != ARROW)
                ):
                    continue
                if (
                    marks[node, x] == ARROW
                    and marks[c, x] == TAIL
                    and marks[x, c] == ARROW
                    and is_certain[x, c]
                ):
                    following[x], queue[count], count = node, x, count + 1
                if node == b or not is_separated[x, c] or marks[c, b] != CIRCLE:
                    continue
                key = (min(x, c) * size + b) * size + max(x, c)
                fact = NO_FACT
                if key in path_facts:
                    fact = path_facts[key]
                elif marks[x, b]:
                    # The triple is unshielded, so it is decided already. R0 has covered a collider.
                    first_end = graph.ends[x, b]
                    for step in range(graph.step_starts[first_end], graph.step_starts[first_end + 1]):
                        fact = graph.steps[step, 1] if graph.steps[step, 0] == c else fact
                elif request_count < _MAX_REQUEST_COUNT:
                    requests.append(key)
                    request_count += 1
                if fact == NO_FACT:
                    continue
                start_evidence(evidence, x, -1, -1)
                previous, a = x, node
                while a != b:
                    evidence.append(4 * a + VARIABLE)
                    for first, second in ((previous, a), (following[a], a), (c, a), (a, c)):
                        add_premise(graph, evidence, first, second)
                    previous, a = a, following[a]
                for entry in (4 * b + VARIABLE, 4 * c + VARIABLE, 4 * fact + FACT):
                    evidence.append(entry)
                is_collider = facts.is_collider[fact]
                set_mark(graph, reasons, log, 4, c, b, ARROW if is_collider else TAIL, evidence)
                set_mark(graph, reasons, log, 4, b, c, ARROW, evidence)
                if is_collider:
                    set_mark(graph, reasons, log, 4, previous, b, ARROW, evidence)
        for node in queue[:count]:
            following[node] = -1


@compile_shared_subroutine
def apply_rules_6_and_7(graph: Graph, reasons: Reasons, log: Evidence) -> None:
    """A --- B o-* C (R6) or A --o (B) o-* C (R7) gives B --* C. An arrowhead at B contradicts A --- B."""
    evidence, marks = [0], graph.marks
    for end in range(len(graph.heads)):
        a, b = graph.sources[end], graph.heads[end]
        if marks[b, a] == TAIL and marks[a, b] == TAIL:
            for c in graph.heads[graph.starts[b] : graph.starts[b + 1]]:
                if marks[c, b] != TAIL:
                    start_evidence(evidence, a, b, c)
                    add_premise(graph, evidence, a, b)
                    add_premise(graph, evidence, b, a)
                    set_mark(graph, reasons, log, 6, c, b, TAIL, evidence)
        elif marks[b, a] == TAIL and marks[a, b] == CIRCLE:
            for step in range(graph.step_starts[end], graph.step_starts[end + 1]):
                c = graph.steps[step, 0]
                if marks[c, b] == CIRCLE:
                    start_evidence(evidence, a, b, c)
                    add_premise(graph, evidence, b, a)
                    evidence.append(4 * graph.steps[step, 1] + FACT)
                    set_mark(graph, reasons, log, 7, c, b, TAIL, evidence)


@compile_shared_subroutine
def apply_no_confounding_rule(
    graph: Graph, reasons: Reasons, log: Evidence, is_certain: NDArray[np.bool_]
) -> None:
    """For PC: on a certain edge, A *-> B gives A --> B, and so does A --* B."""
    evidence, marks = [0], graph.marks
    for end in range(len(graph.heads)):
        a, b = graph.sources[end], graph.heads[end]
        if is_certain[a, b] and marks[a, b] != CIRCLE and marks[b, a] != ARROW + TAIL - marks[a, b]:
            start_evidence(evidence, a, b, -1)
            add_premise(graph, evidence, a, b)
            set_mark(graph, reasons, log, NO_CONFOUNDING, b, a, ARROW + TAIL - marks[a, b], evidence)
