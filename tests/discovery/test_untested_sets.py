"""An edge is not certain if `max_depth` or a site's quota excludes a test that could separate it."""

import pytest

from fedcausal.discovery.engine import search_graph
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.settings import SearchSettings
from testbed.search.cases import (
    create_complete_case,
    create_dictionary,
    create_oracle,
    format_edges,
    get_marks,
    list_wrong_marks,
    run_search,
)


def test_pair_whose_separator_exceeds_max_depth_is_unresolved():
    oracle, names = create_oracle("a>b b>c u>v")

    edges = run_search(oracle, names, max_depth=0).edges

    assert format_edges(edges) == {"a o?o b", "a o?o c", "b o?o c", "u o-o v"}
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
def test_no_mark_assumes_an_edge_whose_row_level_test_was_skipped(
    dag, algorithm, pair, certain_edge, uncertain_edge
):
    oracle, names = create_oracle(dag)
    arguments = oracle, create_dictionary(names), SearchSettings(algorithm=algorithm)
    assert certain_edge in format_edges(search_graph(*arguments).edges)

    edges = search_graph(*arguments, list_skipped_tests=lambda: [TestKey(*pair, method="row_level")]).edges

    assert uncertain_edge in format_edges(edges)
    (skipped,) = (edge for edge in edges if edge.source + edge.target == pair)
    assert (skipped.status, skipped.grade) == ("unresolved", "probable")
