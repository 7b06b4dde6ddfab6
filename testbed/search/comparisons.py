"""Compares one search with the truth, a peer or exact IOD. Tests and benchmarks sum the counters."""

import contextlib
import io
from collections import Counter

import networkx as nx
import numpy as np

from testbed.search.cases import (
    create_complete_case,
    create_overlap_case,
    get_marks,
    list_wrong_marks,
    run_search,
)
from testbed.search.reference_pag import build_mag, build_pag

CAUSAL_LEARN_MARKS = {-1: "tail", 1: "arrow", 2: "circle"}


def compare_with_true_pag(seed):
    """Every fifth case has selection bias, which is what R5 to R7 need."""
    oracle = create_complete_case(seed, selection_count=(1 + seed % 6) * (seed % 5 == 0))
    result = run_search(oracle)
    expected = build_pag(build_mag(oracle.dag, oracle.site_variables.shape[1], oracle.selection_nodes))
    is_exact = get_marks(result.edges) == expected and not result.conflicts
    is_exact &= all(edge.status == "adjacent" for edge in result.edges)
    rules = (
        reason.rule for edge in result.edges for reason in (edge.source_reason, edge.target_reason) if reason
    )
    return Counter(rules) + Counter(cases=1, wrong_graphs=int(not is_exact))


def get_causal_learn_marks(graph):
    """In causal-learn's matrix, element [a, b] is the mark at a."""
    return {(int(b), int(a)): CAUSAL_LEARN_MARKS[graph.graph[a, b]] for a, b in np.argwhere(graph.graph)}


def compare_with_causal_learn(seed):
    from causallearn.search.ConstraintBased.FCI import fci

    oracle = create_complete_case(seed)
    count = oracle.site_variables.shape[1]
    true_dag = nx.from_numpy_array(oracle.dag.astype(int), create_using=nx.DiGraph)
    with contextlib.redirect_stdout(io.StringIO()):
        graph, _ = fci(np.zeros((count + 1, count)), "d_separation", show_progress=False, true_dag=true_dag)
    peer_marks = get_causal_learn_marks(graph)
    is_peer_right = peer_marks == build_pag(build_mag(oracle.dag, count))
    is_equal = peer_marks == get_marks(run_search(oracle).edges)
    return Counter(cases=1, peer_right=int(is_peer_right), disagreements=int(is_peer_right and not is_equal))


def check_soundness(seed, min_count, max_count):
    oracle = create_overlap_case(seed, min_count, max_count)
    result = run_search(oracle)
    marks = get_marks(result.edges)
    mag = build_mag(oracle.dag, oracle.site_variables.shape[1])
    adjacent = [edge for edge in result.edges if edge.status == "adjacent"]
    false_edges = [edge for edge in adjacent if not get_marks([edge]).keys() <= mag.keys()]
    return Counter(
        cases=1,
        cases_of_100_or_more_variables=int(len(result.variables) >= 100),
        marks=sum(mark != "circle" for mark in marks.values()),
        wrong_marks=len(list_wrong_marks(marks, oracle.dag)),
        separated=len(result.separated),
        wrongly_separated=sum((int(test.x[1:]), int(test.y[1:])) in mag for test in result.separated),
        adjacent=len(adjacent),
        adjacent_only_within_bounds=len(false_edges),
        unresolved=len(result.edges) - len(adjacent),
        conflicts=len(result.conflicts),
    )


def compare_with_iod(seed, max_count):
    """A common mark is on an edge of every consistent graph. A common relation may be on any listed pair."""
    oracle = create_overlap_case(seed, 4, max_count)
    exact, scalable = run_search(oracle, algorithm="iod"), run_search(oracle)
    if not exact.consistent_graphs:
        return Counter(cases_over_the_limit=1, conflicts=len(exact.conflicts))
    marks, exact_marks = get_marks(scalable.edges), get_marks(exact.edges)
    certain, claimed = (
        get_marks(edge for edge in item.edges if edge.status == "adjacent") for item in (exact, scalable)
    )
    relations = [end for end, mark in exact_marks.items() if mark != "circle"]
    found = [end for end in relations if marks[end] == exact_marks[end]]
    true_pag = build_pag(build_mag(oracle.dag, len(exact.variables)))
    is_complete = f"Consistent graphs: {len(exact.consistent_graphs)}." in exact.notes[-1]
    return Counter(
        cases=1,
        conflicts=len(exact.conflicts),
        lists_without_the_true_pag=int(
            is_complete and true_pag not in map(get_marks, exact.consistent_graphs)
        ),
        common_marks=sum(end in certain for end in relations),
        common_marks_found=sum(end in certain for end in found),
        common_relations=len(relations),
        common_relations_found=len(found),
        marks_not_common=sum(
            mark not in ("circle", exact_marks.get(end, mark)) for end, mark in marks.items()
        ),
        common_edges=len(certain) // 2,
        common_edges_found=len(claimed.keys() & certain.keys()) // 2,
        # The search also reads the sizes of correlations, which can decide an edge that independences do not.
        adjacent_not_common=len(claimed.keys() - certain.keys()) // 2,
        false_adjacent=len(claimed.keys() - true_pag.keys()) // 2,
    )
