"""Marks that rest on knowledge alone."""

import pytest

from fedcausal.protocol.settings import Knowledge
from testbed.search.cases import create_oracle, format_edges, run_search
from testbed.search.gaussian import create_gaussian_tester, create_weights


@pytest.mark.parametrize(
    ("edges", "forbidden"),
    [("a>b b>c", "ba cb ac"), ("a>b b>c a>c", "ba cb ac"), ("a>b b>c a>c", "ba cb ac ca")],
    ids=["forbidden_path", "cycle", "almost_directed_cycle"],
)
def test_pc_directs_no_path_that_the_knowledge_rules_out(edges, forbidden):
    knowledge = Knowledge(forbidden=tuple(map(tuple, forbidden.split())))
    result = run_search(*create_oracle(edges), algorithm="pc", knowledge=knowledge)
    assert not {"a --> b", "b --> c"} <= format_edges(result.edges)
    assert any("the knowledge rules out" in conflict.description for conflict in result.conflicts)


def test_unresolved_pair_has_the_arrowhead_of_its_tiers():
    tester = create_gaussian_tester(create_weights("ab", {"ab": 0.01}))
    (edge,) = run_search(tester, list("ab"), knowledge=Knowledge(tiers=(("a",), ("b",)))).edges
    assert (edge.status, edge.target_mark, edge.target_reason.rule) == (
        "unresolved",
        "arrow",
        "knowledge_tier",
    )
