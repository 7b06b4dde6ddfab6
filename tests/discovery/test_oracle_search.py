"""The search with a separation oracle. benchmarks/search_oracle.py runs the same checks on 10,000 cases."""

from collections import Counter

import numpy as np
import pytest

from fedcausal.protocol.errors import InputError
from fedcausal.protocol.settings import Knowledge
from testbed.search.cases import (
    SeparationOracle,
    create_oracle,
    create_random_dag,
    format_edges,
    get_marks,
    run_search,
)
from testbed.search.comparisons import (
    check_soundness,
    compare_with_causal_learn,
    compare_with_iod,
    compare_with_true_pag,
)
from testbed.search.gaussian import create_gaussian_tester, create_weights
from testbed.search.reference_pag import build_mag, build_pag


def test_output_is_the_true_pag():
    totals = sum(map(compare_with_true_pag, range(300)), Counter())
    assert (totals["cases"], totals["wrong_graphs"]) == (300, 0)
    assert all(totals[f"R{number}"] for number in range(11))


FALSE_ADJACENCY_SEEDS = 138, 147


def test_output_is_the_true_pag_with_13_possible_parents():
    assert compare_with_true_pag(106_408)["wrong_graphs"] == 0


def test_output_agrees_with_causal_learn_where_it_is_right():
    totals = sum(map(compare_with_causal_learn, range(8)), Counter())
    assert totals["peer_right"] > 0
    assert totals["disagreements"] == 0


def test_pc_gives_the_equivalence_class_of_the_dag():
    """Without confounders, a CPDAG's arrowheads are those of the PAG, and each has a tail opposite."""
    for seed in range(60):
        dag = create_random_dag(np.random.default_rng(seed), 10, 0, 2.5)
        pag = build_pag(build_mag(dag, 10))
        expected = {(a, b): "tail" if pag[b, a] == "arrow" else mark for (a, b), mark in pag.items()}
        result = run_search(SeparationOracle(dag, np.ones((1, 10), bool)), algorithm="pc")
        assert get_marks(result.edges) == expected


def test_overlap_gives_no_wrong_mark_and_no_wrong_separation():
    totals = sum((check_soundness(seed, 4, 20) for seed in range(250)), check_soundness(0, 100, 100))
    assert totals["marks"] > 1000
    assert totals["wrong_marks"] == totals["wrongly_separated"] == totals["conflicts"] == 0
    assert totals["adjacent"] > 2000 and totals["adjacent_only_within_bounds"] == 0


def test_overlap_finds_the_marks_that_exact_iod_has_in_common():
    counts = [compare_with_iod(seed, 5) for seed in range(200)]
    totals = sum(counts, Counter())
    assert totals["common_marks_found"] >= 0.95 * totals["common_marks"] > 0
    assert totals["lists_without_the_true_pag"] == totals["marks_not_common"] == 0
    assert totals["false_adjacent"] == 0


@pytest.mark.parametrize("seed", FALSE_ADJACENCY_SEEDS)
def test_separator_that_no_site_holds_leaves_no_false_adjacency(seed):
    assert compare_with_iod(seed, 5)["false_adjacent"] == 0


def test_pair_is_unresolved_when_its_separator_is_never_observed_with_it():
    oracle, names = create_oracle("a>b b>c", sites="ab bc ac")
    edges = run_search(oracle, names).edges
    assert format_edges(edges) == {"a o-o b", "a o?o c", "b o-o c"}
    assert edges[1].status_reason == "no site holds the pair together with b"


def test_reason_does_not_deny_a_site_that_holds_part_of_the_separator():
    oracle, names = create_oracle("a>b a>c b>d c>d", sites="abd acd abc")
    [edge] = [edge for edge in run_search(oracle, names).edges if (edge.source, edge.target) == ("a", "d")]
    assert edge.status_reason == "no site holds the pair together with b, c"


def test_never_observed_pair_is_not_read_as_separated():
    oracle, names = create_oracle("a>b c>b", sites="ab bc")
    result = run_search(oracle, names)
    assert (result.never_observed, result.separated) == ((("a", "c"),), ())
    assert format_edges(result.edges) == {"a o?o b", "b o?o c"}


def test_collider_is_found_although_no_site_holds_all_three_variables():
    oracle, names = create_oracle("a>b c>b", sites="ab bc ac")
    assert format_edges(run_search(oracle, names).edges) == {"a o-> b", "b <-o c"}


def test_triple_that_only_one_site_sees_unshielded_gives_its_mark():
    oracle, names = create_oracle("a>m m>b c>b", sites="amb abc")
    marks = {(edge.source, edge.target): edge for edge in run_search(oracle, names).edges}
    assert marks["b", "c"].source_mark == marks["b", "m"].source_mark == "arrow"


def test_compared_tests_use_the_same_sites():
    oracle, names = create_oracle("a>b c>b", sites="abc ac")
    tests = run_search(oracle, names).edges[0].target_reason.tests
    assert {(test.given, test.restriction) for test in tests} >= {((), ("b",)), (("b",), ())}


def test_iod_lists_every_consistent_graph():
    oracle, names = create_oracle("a>b b>c", sites="ab bc")
    result = run_search(oracle, names, algorithm="iod")
    assert sorted(sorted(format_edges(graph)) for graph in result.consistent_graphs) == [
        ["a o-> b", "b <-o c"],
        ["a o-o b", "a o-o c"],
        ["a o-o b", "a o-o c", "b o-o c"],
        ["a o-o b", "b o-o c"],
        ["a o-o c", "b o-o c"],
    ]
    assert result.edges[0].status_reason == "4 of 5 consistent graphs have this edge"


def test_iod_applies_knowledge_and_a_variable_subset():
    oracle, names = create_oracle("a>b b>c c>d", sites="abd bcd")
    knowledge = Knowledge(required=(("a", "b"), ("b", "c")))
    result = run_search(oracle, names, algorithm="iod", variables=("c", "a", "b"), knowledge=knowledge)
    assert [format_edges(graph) for graph in result.consistent_graphs] == [
        {"a --> b", "b --> c"},
        {"a --> b", "b --> c", "a --> c"},
    ]


def test_iod_ignores_an_independence_that_no_graph_explains():
    """Along the chain, a and c are independent only because their effect is below the margin."""
    tester = create_gaussian_tester(create_weights("abc", {"ab": 0.05, "bc": 0.05}))
    result = run_search(tester, list("abc"), algorithm="iod")
    assert [format_edges(graph) for graph in result.consistent_graphs] == [{"a o-o b", "b o-o c"}]
    assert [(test.x, test.y, test.given) for test in result.conflicts[0].tests] == [("a", "c", ())]


def test_iod_gives_up_a_separation_if_no_graph_has_them_all():
    oracle, names = create_oracle("a>S b>S b>T c>T c>U d>U d>V a>V")
    selected = SeparationOracle(oracle.dag, oracle.site_variables, (4, 5, 6, 7))
    result = run_search(selected, names, algorithm="iod")
    assert {len(graph) for graph in result.consistent_graphs} == {5}
    assert [len(conflict.tests) for conflict in result.conflicts] == [1]


def test_iod_refuses_too_many_variables():
    oracle, names = create_oracle("a b c d e f g")
    with pytest.raises(InputError, match="at most 6 variables, not 7"):
        run_search(oracle, names, algorithm="iod")


def test_edge_whose_separator_needs_an_unobserved_parent_of_a_spouse_is_unresolved():
    """Only m and w together separate x from y, and no site holds both."""
    edges = run_search(*create_oracle("w>m L>m L>y m>x w>x p>y", "mxyp wxyp")).edges

    assert [edge.status for edge in edges if edge.source + edge.target == "xy"] == ["unresolved"]
