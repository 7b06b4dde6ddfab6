"""One test for each orientation rule: a graph on which it fires, and a near miss on which it must not."""

from types import SimpleNamespace

import numba
import numpy as np
import pytest

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.orientation import path_rules, rules
from fedcausal.discovery.orientation.facts import Facts
from fedcausal.discovery.orientation.fixpoint import orient_edges
from fedcausal.discovery.orientation.marks import ARROW, CIRCLE, NO_FACT, PREMISE, RULE_NAMES, TAIL
from fedcausal.protocol.settings import Knowledge
from testbed.search.cases import (
    create_complete_case,
    create_dictionary,
    create_oracle,
    format_edges,
    get_marks,
    run_search,
)
from testbed.search.reference_pag import build_mag, build_pag

NAMES = "abcdefg"
MARKS = {"o": CIRCLE, "<": ARROW, ">": ARROW, "-": TAIL}


@numba.njit
def call_rule(name, graph, reasons, facts, is_certain):
    """Call the function that has the rule `name`. Return the log of evidence."""
    log, size = [0], len(graph.marks)
    if name == "R0":
        rules.apply_rule_0(graph, reasons, log, facts, np.flatnonzero(facts.is_collider))
    elif name == "R1":
        rules.apply_rule_1(graph, reasons, log, np.zeros(len(graph.heads), np.bool_))
    elif name in ("R2", "R8"):
        rules.apply_rules_2_and_8(graph, reasons, log)
    elif name == "R3":
        rules.apply_rule_3(graph, reasons, log)
    elif name == "R4":
        path_facts = {-1: -1}
        for fact, (x, middle, y) in enumerate(facts.triples):
            path_facts[(x * size + middle) * size + y] = fact
        rules.apply_rule_4(graph, reasons, log, facts, path_facts, graph.marks == 0, is_certain, [0])
    elif name in ("R6", "R7"):
        rules.apply_rules_6_and_7(graph, reasons, log)
    elif name == "no_confounding":
        rules.apply_no_confounding_rule(graph, reasons, log, is_certain)
    elif name == "ancestry":
        path_rules.apply_ancestry_rule(graph, reasons, log, np.zeros_like(is_certain))
    else:
        path_rules.apply_walk_rules(graph, reasons, log)
    return np.array(log)


def create_facts(noncolliders, colliders, strengths=None):
    triples = [list(map(NAMES.index, text)) for text in f"{noncolliders} {colliders}".split()]
    triples = np.array([min(triple, triple[::-1]) for triple in triples], np.int64).reshape(-1, 3)
    is_collider = np.arange(len(triples)) >= len(noncolliders.split())
    return Facts(triples, is_collider, np.array(strengths or [10] * len(triples), float))


def orient_pairs(pairs, facts):
    is_edge = np.zeros((len(NAMES),) * 2, bool)
    for a, b in pairs:
        is_edge[NAMES.index(a), NAMES.index(b)] = is_edge[NAMES.index(b), NAMES.index(a)] = True
    knowledge = IndexedKnowledge(Knowledge(), create_dictionary(NAMES))
    problem = SimpleNamespace(knowledge=knowledge, allows_confounding=True, is_observed=np.ones_like(is_edge))
    return orient_edges(problem, is_edge, facts, is_edge)


def format_marks(graph, is_included):
    """Return text such as "a>b" for an arrowhead at b, and "a-b" for a tail at b."""
    ends = np.argwhere(is_included & np.isin(graph.marks, (ARROW, TAIL)))
    return {f"{NAMES[a]}{'>' if graph.marks[a, b] == ARROW else '-'}{NAMES[b]}" for a, b in ends}


def apply_rule(name, edges, noncolliders="", colliders="", uncertain=""):
    """Return the new marks that are credited to the rule `name`."""
    facts = create_facts(noncolliders, colliders)
    graph, reasons, *_ = orient_pairs([edge[::4] for edge in edges.split()], facts)
    for edge in edges.split():
        a, b = map(NAMES.index, edge[::4])
        graph.marks[b, a], graph.marks[a, b] = MARKS[edge[1]], MARKS[edge[3]]
    reasons.strengths[:], reasons.weakest_facts[:] = np.inf, NO_FACT
    reasons.fact_strengths[:], reasons.is_blocked[:] = facts.strengths, False
    was_circle, is_certain = graph.marks == CIRCLE, graph.marks > 0
    for a, b in (map(NAMES.index, pair) for pair in uncertain.split()):
        is_certain[a, b] = is_certain[b, a] = False
    log = call_rule(name, graph, reasons, facts, is_certain)
    premises = log[log & 3 == PREMISE] >> 2
    assert (graph.marks[graph.sources[premises], graph.heads[premises]] != CIRCLE).all()
    return format_marks(graph, was_circle & (reasons.entries[graph.ends, 0] == RULE_NAMES.index(name)))


def test_rule_0():
    assert apply_rule("R0", "ao-ob bo-oc", colliders="abc") == {"a>b", "c>b"}
    assert apply_rule("R0", "ao-ob bo-oc") == set()


def test_rule_1():
    assert apply_rule("R1", "ao->b bo-oc", "abc") == {"c-b", "b>c"}
    assert apply_rule("R1", "ao->b bo-oc") == set()


def test_rule_2():
    assert apply_rule("R2", "a-->b b<->c ao-oc") == {"a>c"}
    assert apply_rule("R2", "a<->b b-->c ao-oc") == {"a>c"}
    assert apply_rule("R2", "a<->b b<->c ao-oc") == set()


def test_rule_3():
    edges = "ao->b co->b ao-od co-od do-ob"
    assert apply_rule("R3", edges, "adc") == {"d>b"}
    assert apply_rule("R3", edges) == set()


def test_rule_4():
    edges = "eo->d d<->a a<-ob bo-oc a-->c d-->c"
    assert apply_rule("R4", edges, noncolliders="ebc") == {"c-b", "b>c"}
    assert apply_rule("R4", edges, colliders="ebc") == {"a>b", "c>b", "b>c"}
    assert apply_rule("R4", edges) == set()
    assert apply_rule("R4", edges, colliders="ebc", uncertain="ad") == set()
    assert apply_rule("R4", edges.replace("d-->c", "d<->c"), colliders="ebc") == set()


def test_rule_5():
    """It gives the tails of one edge, and R6 those of the others."""
    edges = "ao-ob bo-oc co-od do-oa"
    assert apply_rule("R5", edges, "abc bcd cda dab") == {"a-b", "b-a"}
    assert apply_rule("R5", edges, "abc bcd cda") == set()
    graph = orient_pairs(["ab", "bc", "cd", "da"], create_facts("abc bcd cda dab", "")).graph
    assert format_marks(graph, True) == {"a-b", "b-a", "b-c", "c-b", "c-d", "d-c", "a-d", "d-a"}


def test_rule_6():
    assert apply_rule("R6", "a---b bo->c") == {"c-b"}
    assert apply_rule("R6", "ao--b bo->c") == set()


def test_rule_7():
    assert apply_rule("R7", "a--ob bo-oc", "abc") == {"c-b"}
    assert apply_rule("R7", "a--ob bo-oc") == set()


def test_rule_8():
    assert apply_rule("R8", "a-->b b-->c ao->c") == {"c-a"}
    assert apply_rule("R8", "a--ob b-->c ao->c") == {"c-a"}
    assert apply_rule("R8", "ao->b b-->c ao->c") == set()


def test_rule_9():
    edges = "ao->c ao-ob bo-od do->c"
    assert apply_rule("R9", edges, "cab abd bdc") == {"c-a", "c-d"}
    assert apply_rule("R9", edges, "cab bdc") == set()


def test_rule_10():
    edges = "ao->c b-->c d-->c ao-oe eo-ob ao-od"
    assert apply_rule("R10", edges, "ead aeb") == {"c-a"}
    assert apply_rule("R10", edges, "aeb") == set()
    assert apply_rule("R10", edges.replace("b-->c", "b<->c"), "ead aeb") == set()


def test_ancestry_rule():
    assert apply_rule("ancestry", "a-->b b-->c c-->d ao-od") == {"d-a"}
    assert apply_rule("ancestry", "eo->a a-->b b-->c c-->d ao-od") == {"d-a", "a>d"}
    assert apply_rule("ancestry", "eo->a a-->b b<->c c-->d ao-od") == {"a>d"}
    assert apply_rule("ancestry", "eo->a a-->b b<->c c<->d ao-od") == set()
    assert apply_rule("ancestry", "eo->a a-->b b<-oc c-->d ao-od") == set()


def test_ancestry_rule_across_a_bidirected_edge():
    assert apply_rule("ancestry", "a-->b b<->c c-->d ao-od") == {"a>d"}


def test_descendant_rule():
    assert apply_rule("descendant", "ao->b bo-od do-oa", "bda") == {"d>b"}
    assert apply_rule("descendant", "ao->b bo-od do-oa") == set()


def test_no_confounding_rule():
    assert apply_rule("no_confounding", "ao->b co->b", uncertain="bc") == {"b-a"}


@pytest.mark.parametrize(
    ("strengths", "expected"),
    [([10, 100, 100], {"a>b", "d>b", "c>b"}), ([100, 100, 10], {"a>b", "d>b", "c-b", "b>c"})],
)
def test_weakest_of_contradicting_facts_is_discarded(strengths, expected):
    """After an arrowhead from a, the non-collider a - b - c gives a tail against the collider c - b - d."""
    facts = create_facts("abc", "abd cbd", strengths)
    graph, reasons, *_ = orient_pairs(["ab", "bc", "bd"], facts)
    assert format_marks(graph, True) == expected
    assert (reasons.fact_strengths == 0).tolist() == [strength == 10 for strength in strengths]


def test_search_finds_a_separator_outside_both_neighborhoods():
    """Only {b, c, d} separates a from e, and c is adjacent to neither."""
    oracle, names = create_oracle("L>a L>b M>d M>e b>e d>a c>b c>d")
    result = run_search(oracle, names)
    assert {(test.x, test.y): test.given for test in result.separated}["a", "e"] == ("b", "c", "d")


def test_search_orients_a_discriminated_collider():
    oracle, names = create_oracle("e>a a>c L>a L>b M>b M>c")
    edges = run_search(oracle, names).edges
    assert format_edges(edges) == {"a <-> b", "a --> c", "a <-o e", "b <-> c"}
    assert {edge.source_reason.rule for edge in edges if edge.source == "b"} == {"R4"}


def test_search_orients_a_discriminated_triple_that_is_also_unshielded():
    oracle = create_complete_case(79)
    assert get_marks(run_search(oracle).edges) == build_pag(build_mag(oracle.dag, 5))
