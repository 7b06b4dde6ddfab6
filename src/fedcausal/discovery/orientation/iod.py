"""Exact integration of overlapping data sets (IOD): every PAG that agrees with all the tests."""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fedcausal.discovery.driver import Driver
from fedcausal.discovery.orientation.triples import Adjacencies
from fedcausal.discovery.result import SearchResult
from fedcausal.discovery.sets import Sets, count_members
from fedcausal.discovery.skeleton.state import Problem, Request, Steps, request_tests
from fedcausal.graph.bitsets import pack_words
from fedcausal.graph.enumeration import (
    EquivalenceClasses,
    GraphConstraints,
    enumerate_classes,
    list_pairs,
    list_subsets,
)
from fedcausal.independence.moment.covariances import Indices
from fedcausal.independence.parameters import MIN_SUPPORT, REPLICATE_COUNT
from fedcausal.protocol.graph_document import Conflict, Edge, MarkName, MarkReason
from fedcausal.protocol.test_keys import list_keys
from fedcausal.protocol.tester import TestBatch, Verdict

# The enumeration stops beyond this many graphs, and a result lists at most the sparsest MAX_LISTED_COUNT.
MAX_GRAPH_COUNT = 100_000
MAX_LISTED_COUNT = 2_000


def _list_keys(problem: Problem) -> tuple[Indices, Indices, Sets]:
    variables = problem.variables
    keys = [
        (pair, subset) for pair in list_pairs(len(variables)) for subset in list_subsets(len(variables), pair)
    ]
    is_given = np.zeros((len(keys), len(problem.is_observed)), np.bool_)
    for row, (_, subset) in enumerate(keys):
        is_given[row, variables[list(subset)]] = True
    x, y = variables[np.array([pair for pair, _ in keys]).T]
    return x, y, pack_words(is_given)


def _find_testable(problem: Problem, x: Indices, y: Indices, sets: Sets) -> NDArray[np.bool_]:
    is_held = problem.coverage.count_holders(x, y, sets) > 0
    is_determined = problem.find_determined(x, sets) | problem.find_determined(y, sets)
    return is_held & ~is_determined & (count_members(sets) <= problem.max_depth)


class ConsistentGraphs(NamedTuple):
    # None if there are more than MAX_GRAPH_COUNT. Node i is variable i of the search.
    classes: EquivalenceClasses | None
    # The independent tests that some graph does not explain.
    ignored_tests: TestBatch
    # The moment tests that constrain the graphs, and their verdicts.
    tests: Request
    verdicts: NDArray[np.uint8]


def find_consistent_graphs(problem: Problem, adjacencies: Adjacencies) -> Steps[ConsistentGraphs]:
    """An effect below the threshold reads as independence, which often leaves no graph at all.

    Then only each pair's separating test counts, and these are ignored in turn, the largest effect first.
    A complete graph explains every dependence, so this ends with a graph. See journal/search-overlap.md.
    """
    variables, knowledge, (x, y, sets) = (
        problem.variables,
        problem.knowledge,
        _list_keys(problem),
    )
    separations, is_tested = adjacencies.separations, _find_testable(problem, x, y, sets)
    is_separator = separations.is_set[x, y] & (separations.sets[x, y] == sets).all(axis=1)
    tests = request_tests(x[is_tested], y[is_tested], sets[is_tested], "iod")
    outcomes, verdicts, effects = (yield tests), np.full(len(x), Verdict.UNTESTABLE), np.zeros(len(x))
    verdicts[is_tested] = tested_verdicts = outcomes.verdict
    effects[is_tested] = outcomes.effect
    # A family test can separate a pair whose moment tests are biased. Those then constrain nothing.
    for row in np.flatnonzero(is_separator & (verdicts != Verdict.INDEPENDENT)):
        verdicts[(x == x[row]) & (y == y[row])] = Verdict.UNTESTABLE
        verdicts[row] = Verdict.INDEPENDENT
    # The independent tests of an edge, or of a pair that lacks power, constrain nothing.
    independent_rows = np.flatnonzero((verdicts == Verdict.INDEPENDENT) & separations.is_set[x, y])
    separating_rows = np.flatnonzero(is_separator)[np.argsort(-effects[is_separator], kind="stable")]
    selection = np.ix_(variables, variables)
    for rows in (independent_rows, *(separating_rows[start:] for start in range(len(separating_rows) + 1))):
        shape = (len(list_pairs(len(variables))), -1)
        constraints = GraphConstraints(
            is_independent=np.isin(np.arange(len(x)), rows).reshape(shape),
            is_dependent=(verdicts == Verdict.DEPENDENT).reshape(shape),
            is_required_edge=knowledge.is_required[selection],
            is_forbidden_ancestor=(knowledge.is_forbidden | ~knowledge.may_precede)[selection],
        )
        classes = enumerate_classes(constraints, MAX_GRAPH_COUNT)
        if classes is None or len(classes.is_adjacent):
            break
    is_explained = (
        np.ones(len(x), np.bool_) if classes is None else classes.is_separated.all(axis=0).reshape(-1)
    )
    rows = independent_rows[~is_explained[independent_rows]]
    ignored = request_tests(x[rows], y[rows], sets[rows], "iod").batch
    return ConsistentGraphs(classes, ignored, tests, tested_verdicts)


def measure_agreement(driver: Driver, graphs: ConsistentGraphs) -> float:
    """Return the share of replicates with the same verdicts, and so the same graphs. 0 if none fits them."""

    def compare_verdicts() -> Steps[bool]:
        return np.array_equal((yield graphs.tests).verdict, graphs.verdicts)

    if len(graphs.ignored_tests):
        return 0.0
    runs = {index: compare_verdicts() for index in range(1, REPLICATE_COUNT + 1)}
    return sum(driver.run_replicates(runs).values()) / REPLICATE_COUNT


def _get_mark(classes: EquivalenceClasses, selection: int | slice, other: int, node: int) -> MarkName:
    """Return the mark at `node` that holds in every member of the selected classes."""
    if classes.is_certain_ancestor[selection, node, other].all():
        return "tail"
    return "circle" if classes.is_possible_ancestor[selection, node, other].any() else "arrow"


def _list_edges(classes: EquivalenceClasses, index: int, names: Sequence[str]) -> tuple[Edge, ...]:
    return tuple(
        Edge(names[a], names[b], _get_mark(classes, index, b, a), _get_mark(classes, index, a, b), "adjacent")
        for a, b in np.argwhere(np.triu(classes.is_adjacent[index])).tolist()
    )


def _complete_edge(edge: Edge, classes: EquivalenceClasses, names: Sequence[str], agreement: float) -> Edge:
    """The graphs may always withhold a claim. They add one only if enough replicates give the same graphs."""
    a, b = names.index(edge.source), names.index(edge.target)
    graph_count, adjacent_count = len(classes.is_adjacent), int(classes.is_adjacent[:, a, b].sum())
    is_supported = agreement >= MIN_SUPPORT
    for end, other, node in (("source", b, a), ("target", a, b)):
        mark, reason = _get_mark(classes, slice(None), other, node), getattr(edge, f"{end}_reason")
        changes: dict[str, object] = {}
        if mark != getattr(edge, f"{end}_mark"):
            if is_supported and mark != "circle":
                changes = {"leaning": mark, "support": agreement}
            else:
                mark = "circle"
        if mark == "circle":
            reason = None
        elif changes or reason.premises:
            reason = MarkReason("iod", tuple(names))
        changes |= {"mark": mark, "reason": reason}
        edge = structs.replace(edge, **{f"{end}_{field}": value for field, value in changes.items()})
    if adjacent_count < graph_count:
        status_reason = f"{adjacent_count} of {graph_count} consistent graphs have this edge"
        return structs.replace(
            edge, status="unresolved", status_reason=status_reason, grade=edge.grade or "possible"
        )
    # Without a doubtful test, FCI only lacked a site that holds a possible separator.
    dependent_share = round((edge.support or 0) - edge.undecided_share / 2, 6)
    if is_supported and edge.doubtful_test is None and dependent_share >= MIN_SUPPORT:
        return structs.replace(edge, status="adjacent", status_reason="", grade=None)
    return edge


def add_consistent_graphs(
    result: SearchResult, graphs: ConsistentGraphs, names: Sequence[str], agreement: float
) -> SearchResult:
    """List `graphs` in `result`, and give its edges the marks and statuses that they have in common."""
    classes = graphs.classes
    if classes is None:
        note = (
            f"More than {MAX_GRAPH_COUNT} graphs agree with the tests, so none is listed and the edges are "
            "those of FCI. Select fewer variables, or variables that more sites hold together."
        )
        return replace(result, notes=(*result.notes, note))
    if keys := list_keys(graphs.ignored_tests, names):
        pairs = sorted({f"{key.x} - {key.y}" for key in keys})
        conflict = Conflict(
            "No ancestral graph agrees with every test. The listed graphs ignore independent tests of "
            f"{', '.join(pairs)}, which may have missed a weak effect.",
            result.variables,
            tuple(keys),
        )
        result = replace(result, conflicts=(*result.conflicts, conflict))
    graph_count = len(classes.is_adjacent)
    listed = np.argsort(classes.is_adjacent.sum(axis=(1, 2)), kind="stable")[:MAX_LISTED_COUNT].tolist()
    note = f"Consistent graphs: {graph_count}. Listed, those with the fewest edges first: {len(listed)}."
    return replace(
        result,
        edges=tuple(_complete_edge(edge, classes, result.variables, agreement) for edge in result.edges),
        consistent_graphs=tuple(_list_edges(classes, index, result.variables) for index in listed),
        notes=(*result.notes, note),
    )
