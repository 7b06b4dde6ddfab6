"""An edge is not certain if `max_depth` excludes a test that could separate it."""

import pytest

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from testbed.search.cases import (
    create_complete_case,
    create_oracle,
    format_edges,
    get_marks,
    list_wrong_marks,
    run_search,
)


def test_pair_whose_separator_exceeds_max_depth_is_unresolved():
    oracle, names = create_oracle("a>b b>c u>v")

    edges = run_search(oracle, names, max_depth=0).edges

    assert format_edges(edges) == {"a o-o b", "a o?o c", "b o-o c", "u o-o v"}
    assert edges[1].status_reason == "a separating set may need more than 0 variables (max_depth)"


@pytest.mark.parametrize("max_depth", [0, 1, 2])
def test_max_depth_gives_no_false_adjacent_edge(max_depth):
    for seed in (*range(20), 89, 93, 134):
        oracle = create_complete_case(seed)
        true_pairs = {(edge.source, edge.target) for edge in run_search(oracle).edges}

        edges = run_search(oracle, max_depth=max_depth).edges

        assert {(edge.source, edge.target) for edge in edges if edge.status == "adjacent"} <= true_pairs
        assert list_wrong_marks(get_marks(edges), oracle.dag) == []


@pytest.mark.parametrize(
    ("dag", "algorithm", "pair", "certain_edge", "uncertain_edge"),
    [
        ("a>c b>c", "pc", "ac", "a --> c", "a o?> c"),
        ("x>a L>a L>b a>y b>y", "fci", "ab", "b --> y", "b o-> y"),
    ],
    ids=["no_confounding", "discriminating_path"],
)
def test_no_mark_assumes_an_unresolved_edge(dag, algorithm, pair, certain_edge, uncertain_edge):
    def doubt_pair(evidence):
        doubted = evidence.sort_pair(*map(names.index, pair))
        yield Finding(doubted, UnresolvedReason.PARENTS, (evidence.tests[doubted].key,))

    oracle, names = create_oracle(dag)
    assert certain_edge in format_edges(run_search(oracle, names, algorithm=algorithm).edges)

    edges = run_search(oracle, names, algorithm=algorithm, extra_checks=[doubt_pair]).edges

    assert uncertain_edge in format_edges(edges)
    (doubted,) = (edge for edge in edges if edge.source + edge.target == pair)
    assert (doubted.status, doubted.grade) == ("unresolved", "probable")
