"""The compiled state of an orientation: marks, the evidence for each, and the conflicts between them."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import CONFLICT_RATIO
from fedcausal.numerics.compilation import compile_shared_subroutine

# The mark at B on an edge with A. An arrowhead says that B is no ancestor of A. A tail says that B is an
# ancestor of A, or of a variable that selects the records.
CIRCLE, ARROW, TAIL = 1, 2, 3
NO_FACT = -1

# Evidence is a list of entries. An entry is 4 * value + kind: a variable, an end or a fact by its index.
VARIABLE, PREMISE, FACT = range(3)
Evidence = list[int]

RULE_NAMES = (
    *(f"R{number}" for number in range(11)),
    "ancestry",
    "descendant",
    "no_confounding",
    "knowledge_required",
    "knowledge_tier",
    "knowledge_forbidden",
)
ANCESTRY, DESCENDANT, NO_CONFOUNDING, KNOWLEDGE_REQUIRED, KNOWLEDGE_TIER, KNOWLEDGE_FORBIDDEN = range(11, 17)


class Graph(NamedTuple):
    """End e is the end at `heads[e]` of the edge from `sources[e]`."""

    # The ends from a are `starts[a]` to `starts[a + 1]`.
    starts: Indices
    sources: Indices
    heads: Indices
    # [a, b]: the end at b, and its mark, or 0 without an edge.
    ends: NDArray[np.int32]
    marks: NDArray[np.int8]
    # The non-colliders that continue end e are `step_starts[e]` to `step_starts[e + 1]`: (variable, fact).
    step_starts: Indices
    steps: Indices


class Reasons(NamedTuple):
    # For each end: its rule, and where its evidence starts and stops in the log.
    entries: Indices
    # For each end: the weakest fact behind its mark, and that fact's strength.
    weakest_facts: Indices
    strengths: Floats
    # For each fact. A discarded fact has strength 0.
    fact_strengths: Floats
    # For each discarded fact: the fact that it lost to or NO_FACT for knowledge, and the disputed end.
    opponents: Indices
    # Ends at which no collider counts any more.
    is_blocked: NDArray[np.bool_]
    # For each end: the only mark that it may get, or 0 for any.
    permitted: NDArray[np.int8]
    # The number of marks set, and of conflicts, since the orientation last started.
    counts: Indices


@compile_shared_subroutine
def set_mark(
    graph: Graph, reasons: Reasons, log: Evidence, rule: int, a: int, b: int, mark: int, evidence: Evidence
) -> None:
    """Conclude `mark` at b. If the end has the opposite mark, discard the weakest fact of the weaker side."""
    end, strength, fact = graph.ends[a, b], np.inf, NO_FACT
    if reasons.permitted[end] and reasons.permitted[end] != mark:
        return
    for entry in evidence:
        if entry & 3 == PREMISE and reasons.strengths[entry >> 2] < strength:
            strength, fact = reasons.strengths[entry >> 2], reasons.weakest_facts[entry >> 2]
        elif entry & 3 == FACT and reasons.fact_strengths[entry >> 2] < strength:
            strength, fact = reasons.fact_strengths[entry >> 2], entry >> 2
    if fact != NO_FACT and not reasons.fact_strengths[fact]:
        return
    if graph.marks[a, b] == CIRCLE:
        graph.marks[a, b] = mark
        reasons.entries[end, 0], reasons.entries[end, 1] = rule, len(log)
        for entry in evidence:
            log.append(entry)
        reasons.entries[end, 2] = len(log)
        reasons.strengths[end], reasons.weakest_facts[end] = strength, fact
        reasons.counts[0] += 1
    elif graph.marks[a, b] == mark:
        if strength > reasons.strengths[end]:
            reasons.strengths[end], reasons.weakest_facts[end] = strength, fact
    else:
        other_strength, other_fact = reasons.strengths[end], reasons.weakest_facts[end]
        if other_fact != NO_FACT and not reasons.fact_strengths[other_fact]:
            return
        if strength < CONFLICT_RATIO * other_strength:
            discard_fact(reasons, fact, other_fact, end)
        if other_strength < CONFLICT_RATIO * strength:
            discard_fact(reasons, other_fact, fact, end)
            # Any other collider that gives the same arrowhead is weaker still.
            reasons.is_blocked[end] |= reasons.entries[end, 0] == 0


@compile_shared_subroutine
def discard_fact(reasons: Reasons, fact: int, opponent: int, end: int) -> None:
    if fact != NO_FACT and reasons.fact_strengths[fact]:
        reasons.fact_strengths[fact] = 0
        reasons.opponents[fact, 0], reasons.opponents[fact, 1] = opponent, end
        reasons.counts[1] += 1


@compile_shared_subroutine
def start_evidence(evidence: Evidence, a: int, b: int, c: int) -> None:
    """Replace `evidence` by the variables that are not negative."""
    evidence.clear()
    for variable in (a, b, c):
        if variable >= 0:
            evidence.append(4 * variable + VARIABLE)


@compile_shared_subroutine
def add_premise(graph: Graph, evidence: Evidence, a: int, b: int) -> None:
    evidence.append(4 * graph.ends[a, b] + PREMISE)
