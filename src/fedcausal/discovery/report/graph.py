"""Joins the pairs and the marks of a search, and adds its notes."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from fedcausal.discovery.checks.determinism import list_determined_groups
from fedcausal.discovery.orientation.final_marks import Marks
from fedcausal.discovery.orientation.marks import TAIL
from fedcausal.discovery.progress import TestCounter
from fedcausal.discovery.report.marks import MAX_CONFLICTS_PER_VARIABLE, MarkReporter
from fedcausal.discovery.report.pairs import PairReporter
from fedcausal.discovery.result import SearchResult
from fedcausal.discovery.skeleton.state import Problem, list_pairs
from fedcausal.independence.parameters import MIN_SUPPORT
from fedcausal.protocol.graph_document import Edge


def report_graph(
    names: Sequence[str], problem: Problem, marks: Marks, pairs: PairReporter | None, counter: TestCounter
) -> SearchResult:
    """`pairs` is None if fewer than two variables of the search have data."""
    tested_edges, separations = (pairs.list_edges(), pairs.list_separations()) if pairs else ({}, ())
    reporter, edges, weakest_tests = MarkReporter(names, problem, marks), [], []
    for x, y in np.transpose(list_pairs(marks.adjacencies.is_edge)).tolist():
        # The knowledge can require an edge of a variable without data.
        required = Edge(
            names[x],
            names[y],
            "circle",
            "circle",
            "adjacent",
            flags=("required",),
            support=0.5,
            undecided_share=1.0,
        )
        edge, key = tested_edges.get((x, y), (required, None))
        counts = {
            "test_count": int(counter.pair_test_counts[x, y]),
            "searched_depth": int(counter.pair_depths[x, y]),
        }
        edges.append(replace(reporter.add_marks(edge, x, y), **counts))
        weakest_tests.append(key)
    is_selected = np.isin(np.arange(len(names)), problem.variables)
    is_reported = marks.adjacencies.is_edge | marks.adjacencies.separations.is_set
    absent_pairs = np.transpose(list_pairs(np.outer(is_selected, is_selected) & ~is_reported))
    conflicts, unlisted_count = reporter.list_conflicts()
    return SearchResult(
        variables=tuple(names[index] for index in problem.variables),
        latent_variables=tuple(names[index] for index in _list_latent_variables(problem)),
        edges=tuple(edges),
        weakest_tests=tuple(weakest_tests),
        separated=separations,
        never_observed=tuple((names[x], names[y]) for x, y in absent_pairs.tolist()),
        bounded_pairs=pairs.list_bounded_pairs() if pairs else (),
        test_count=counter.test_count,
        conflicts=(*(pairs.list_overruled_tests() if pairs else ()), *conflicts),
        notes=tuple(
            _list_notes(names, problem, marks, unlisted_count, pairs.count_depth_findings() if pairs else 0)
        ),
    )


def _list_latent_variables(problem: Problem) -> list[int]:
    """No set can hold a variable without any test, so an edge may stand for a path through it."""
    return [index for index in problem.variables.tolist() if not problem.is_observed[index].any()]


def _list_notes(
    names: Sequence[str],
    problem: Problem,
    marks: Marks,
    unlisted_conflict_count: int,
    limited_pair_count: int,
) -> Iterator[str]:
    def join_variables(variables: Iterable[int]) -> str:
        return ", ".join(names[index] for index in variables)

    if untested := join_variables(_list_latent_variables(problem)):
        yield f"Variables without any test, which count as hidden: {untested}."
    if groups := list_determined_groups(problem, marks.adjacencies.is_edge):
        yield (
            "In each of these groups one variable is nearly a function of the others, so tests cannot tell "
            f"their edges apart: {'; '.join(map(join_variables, groups))}. Declare it with derived_from, or "
            "leave it out."
        )
    is_tail = (marks.complete.graph.marks == TAIL) & (marks.tail_shares >= MIN_SUPPORT)
    if selected := join_variables(np.flatnonzero((is_tail & is_tail.T).any(axis=1))):
        yield (
            f"The undirected edges among {selected} suggest that these variables affect which "
            "records exist. A tail at one of them does not show a cause."
        )
    if unlisted_conflict_count:
        yield (
            f"{unlisted_conflict_count} further conflicts were settled in the same way. "
            f"At most {MAX_CONFLICTS_PER_VARIABLE} are listed for each variable."
        )
    if limited_pair_count:
        yield (
            f"No conditioning set has more than {problem.max_depth} variables (max_depth). "
            f"That leaves {limited_pair_count} of the pairs unresolved."
        )
