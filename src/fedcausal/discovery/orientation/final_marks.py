"""The published marks of a finished skeleton, and their support."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.driver import Driver
from fedcausal.discovery.orientation.facts import NO_FACTS, Facts, list_remote_triples, list_triples
from fedcausal.discovery.orientation.fixpoint import Orientation, orient_edges, restrict_orientation
from fedcausal.discovery.orientation.marks import ARROW, CIRCLE, KNOWLEDGE_REQUIRED, TAIL
from fedcausal.discovery.orientation.triples import (
    Adjacencies,
    Comparisons,
    compute_required_strength,
    compute_z_scores,
    decide_facts,
    plan_comparisons,
    run_comparisons,
)
from fedcausal.discovery.skeleton.state import Problem, Steps
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import MIN_SUPPORT, NOTABLE_Z, REPLICATE_COUNT

# Rounds of tests for discriminating paths.
_MAX_PATH_ROUND_COUNT = 8


class Marks(NamedTuple):
    """In a matrix, the mark of [a, b] is the one at b."""

    adjacencies: Adjacencies
    # With every mark that the released data give, and the conflicts between their facts.
    complete: Orientation
    # With the marks that have enough support and follow from such marks.
    published: Orientation
    # The tests of each fact.
    comparisons: Comparisons
    # The shares of the replicates that give each mark.
    arrow_shares: Floats
    tail_shares: Floats


class _Classification(NamedTuple):
    facts: Facts
    # One row for each fact.
    cited: Comparisons
    # The rows that a replicate could decide.
    repeated: Comparisons

    def extend(self, other: "_Classification") -> "_Classification":
        return _Classification(
            self.facts.extend(other.facts),
            self.cited.extend(other.cited),
            self.repeated.extend(other.repeated),
        )


def decide_marks(
    driver: Driver, problem: Problem, adjacencies: Adjacencies, positions: NDArray[np.int16]
) -> Marks:
    """Orient the edges. `positions` are sampled orders, as [sample, variable]. All tests are moment tests."""
    orienter = _Orienter(problem, adjacencies, positions)
    orientation, triples, paths = driver.run_steps(orienter.orient_released_data())
    runs = {
        replicate: orienter.orient_replicate(triples.repeated, paths.repeated)
        for replicate in range(1, REPLICATE_COUNT + 1)
    }
    replicate_marks = np.array(list(driver.run_replicates(runs).values()))
    arrow_shares, tail_shares = (
        (replicate_marks == mark).sum(axis=0) / REPLICATE_COUNT for mark in (ARROW, TAIL)
    )
    graph, reasons, *_ = orientation
    shares = np.where(graph.marks == ARROW, arrow_shares, tail_shares)[graph.sources, graph.heads]
    is_knowledge = reasons.entries[:, 0] >= KNOWLEDGE_REQUIRED
    # A pair without a significant test is listed in one graph and separated in the next.
    is_supported = (shares >= MIN_SUPPORT) & adjacencies.is_dependent[graph.sources, graph.heads]
    published = restrict_orientation(orientation, is_supported | is_knowledge)
    return Marks(
        adjacencies, orientation, published, triples.cited.extend(paths.cited), arrow_shares, tail_shares
    )


class _Orienter:
    def __init__(self, problem: Problem, adjacencies: Adjacencies, positions: NDArray[np.int16]) -> None:
        self._problem, self._adjacencies, self._positions = problem, adjacencies, positions
        # An edge without a dependence of its own cannot make two tests differ.
        self._triples = list_triples(adjacencies.is_dependent, problem.is_observed & ~adjacencies.is_edge)
        self._required_strength = compute_required_strength(len(self._triples))

    def orient_released_data(self) -> Steps[tuple[Orientation, _Classification, _Classification]]:
        """Return the orientation, and the classifications of its triples and of its discriminating paths."""
        is_edge, is_dependent, *_, separations = self._adjacencies
        triples = yield from self._classify_triples(self._triples)
        is_open = is_dependent & (self._apply_rules(triples.facts, NO_FACTS).graph.marks == CIRCLE)
        remote_triples = list_remote_triples(self._problem, is_edge, separations, is_open)
        triples = triples.extend((yield from self._classify_triples(remote_triples)))
        orientation = self._apply_rules(triples.facts, NO_FACTS)
        paths = yield from self._classify_triples(NO_FACTS.triples)
        # A row of strength 0 keeps the rules from requesting a path again.
        requested = NO_FACTS
        for _ in range(_MAX_PATH_ROUND_COUNT):
            if not (count := len(orientation.requests)):
                break
            paths = paths.extend((yield from self._classify_triples(orientation.requests)))
            requested = requested.extend(
                Facts(orientation.requests, np.zeros(count, np.bool_), np.zeros(count))
            )
            orientation = self._apply_rules(triples.facts, paths.facts.extend(requested))
        return orientation, triples, paths

    def orient_replicate(self, triples: Comparisons, paths: Comparisons) -> Steps[NDArray[np.int8]]:
        """Return the marks that the same tests give with a draw of their errors."""
        facts = []
        for comparisons in (triples, paths):
            outcomes = yield from run_comparisons(self._problem, self._adjacencies, comparisons)
            facts.append(decide_facts(comparisons, *outcomes, self._required_strength)[0])
        return self._apply_rules(*facts).graph.marks

    def _classify_triples(self, triples: Indices) -> Steps[_Classification]:
        comparisons = plan_comparisons(self._problem, self._adjacencies, self._positions, triples)
        outcomes = yield from run_comparisons(self._problem, self._adjacencies, comparisons)
        facts, rows = decide_facts(comparisons, *outcomes, self._required_strength)
        is_informative = np.maximum(*compute_z_scores(*outcomes)) > NOTABLE_Z
        return _Classification(facts, comparisons.select_rows(rows), comparisons.select_rows(is_informative))

    def _apply_rules(self, triple_facts: Facts, path_facts: Facts) -> Orientation:
        is_edge, is_adjacent = self._adjacencies.is_edge, self._adjacencies.is_adjacent
        facts = triple_facts.extend(path_facts)
        return orient_edges(self._problem, is_edge, facts, is_adjacent, len(path_facts.triples))
