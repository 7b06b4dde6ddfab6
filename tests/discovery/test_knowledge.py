from itertools import permutations

import numpy as np
import pytest

from fedcausal.discovery.knowledge.tetrad_format import parse_tetrad_knowledge
from fedcausal.discovery.validation import check_settings
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.settings import Knowledge, SearchSettings
from testbed.search.cases import (
    create_dictionary,
    create_names,
    create_oracle,
    create_overlap_case,
    format_edges,
    get_marks,
    list_wrong_marks,
    run_search,
)


def search_with(edges, algorithm="fci", **knowledge):
    return run_search(*create_oracle(edges), algorithm=algorithm, knowledge=Knowledge(**knowledge))


def test_tiers_give_an_arrowhead_that_is_credited_to_the_knowledge():
    (edge,) = search_with("a>b", tiers=(("a",), ("b",))).edges
    assert format_edges([edge]) == {"a o-> b"}
    assert (edge.source_reason, edge.target_reason.rule, edge.target_reason.tests) == (
        None,
        "knowledge_tier",
        (),
    )


def test_asterisk_in_a_name_matches_any_text():
    oracle, _ = create_oracle("a>b a>c")
    knowledge = Knowledge(forbidden=(("lab*", "*"),))
    result = run_search(oracle, ["age", "lab[1]", "lab[2]"], knowledge=knowledge, variables=("age", "lab[1]"))
    assert format_edges(result.edges) == {"age o-> lab[1]"}


def test_rules_continue_from_knowledge():
    result = search_with("a>b b>c", tiers=(("a",), ("b",)))
    assert format_edges(result.edges) == {"a o-> b", "b --> c"}
    assert result.edges[1].source_reason.premises == (("a", "b"),)


@pytest.mark.parametrize(
    "knowledge",
    [{"forbidden": (("a", "b"), ("b", "a"))}, {"tiers": (("a", "b"),), "forbidden_within_tiers": (0,)}],
)
def test_forbidding_both_directions_keeps_the_edge_and_invents_no_separating_set(knowledge):
    result = search_with("L>a L>b a>c", **knowledge)
    assert "a <-> b" in format_edges(result.edges)
    assert [(test.x, test.y, test.given) for test in result.separated] == [("b", "c", ("a",))]


def test_pc_reports_a_dependent_pair_with_both_directions_forbidden():
    result = search_with("L>a L>b", "pc", forbidden=(("a", "b"), ("b", "a")))
    assert format_edges(result.edges) == {"a <-> b"}
    assert [conflict.variables for conflict in result.conflicts] == [("a", "b")]


def test_required_edge_is_kept_against_an_independent_test():
    result = search_with("a b", required=(("b", "a"),))
    assert format_edges(result.edges) == {"a <-- b"}
    assert result.edges[0].flags == ("required",)
    assert [(test.x, test.y, test.given) for test in result.conflicts[0].tests] == [("a", "b", ())]


def test_required_edge_that_closes_a_cycle_with_the_tests_is_shown_as_a_conflict():
    result = search_with("a>c b>c c>d", required=(("d", "c"),))
    assert "c <-- d" in format_edges(result.edges)
    assert all(conflict.tests for conflict in result.conflicts)
    assert "knowledge" in result.conflicts[0].description.lower()
    assert {"c", "d"} <= set(result.conflicts[0].variables)


def test_no_directed_path_runs_against_the_tiers():
    result = search_with("a>c b>c c>d d>e", tiers=(("e",), ("c",)))
    assert not {"c --> d", "d --> e"} <= format_edges(result.edges)
    assert "the knowledge" in result.conflicts[0].description


def test_true_knowledge_gives_no_wrong_mark():
    for seed in range(80):
        oracle = create_overlap_case(seed, 4, 12)
        count = oracle.site_variables.shape[1]
        names, rng = create_names(count), np.random.default_rng(seed)
        reach = np.linalg.matrix_power(oracle.dag + np.eye(len(oracle.dag)), len(oracle.dag)) > 0
        order = np.argsort(reach.sum(axis=0)[:count])
        pairs = [pair for pair in permutations(range(count), 2) if rng.random() < 0.15]
        knowledge = Knowledge(
            tiers=tuple(tuple(names[index] for index in part[1:]) for part in np.array_split(order, 2)),
            forbidden=tuple((names[a], names[b]) for a, b in pairs if not reach[a, b]),
            required=tuple((names[a], names[b]) for a, b in pairs if oracle.dag[a, b]),
        )
        result = run_search(oracle, knowledge=knowledge)
        assert (list_wrong_marks(get_marks(result.edges), oracle.dag), result.conflicts) == ([], ())


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"variables": ("a", "x")}, "variables names 'x'"),
        ({"variables": ("a", "a")}, "at least 2 different variables"),
        ({"knowledge": Knowledge(tiers=(("x",),))}, "knowledge.tiers names 'x'"),
        ({"knowledge": Knowledge(tiers=(("a",), ("a",)))}, "'a' in tiers 1 and 2, counted from 1"),
        ({"knowledge": Knowledge(forbidden_within_tiers=(0,))}, "index 0, but there are 0 tiers"),
        ({"knowledge": Knowledge(required=(("a", "a"),))}, "from 'a' to itself"),
        ({"knowledge": Knowledge(required=(("a", "b"), ("b", "c"), ("c", "a")))}, "cycle: a -> b -> c -> a"),
        (
            {"knowledge": Knowledge(tiers=(("c",), ("a",)), required=(("a", "b"), ("b", "c")))},
            "'a' a cause of 'c'",
        ),
        ({"knowledge": Knowledge(forbidden=(("a", "b"),), required=(("a", "b"),))}, "'a' a cause of 'b'"),
    ],
)
def test_invalid_settings_are_refused(settings, message):
    with pytest.raises(InputError, match=message):
        check_settings(SearchSettings(**settings), create_dictionary("abc"))


def test_tetrad_file_is_parsed():
    text = """/knowledge
addtemporal

// demographics
1* age sex
3  lab_* "blood pressure"

forbiddirect
lab_1 lab_2

requiredirect
age lab_1

forbiddengroup
lab_1 lab_2
stroke
"""
    assert parse_tetrad_knowledge(text) == Knowledge(
        tiers=(("age", "sex"), ("lab_*", "blood pressure")),
        forbidden_within_tiers=(0,),
        forbidden=(("lab_1", "stroke"), ("lab_2", "stroke"), ("lab_1", "lab_2")),
        required=(("age", "lab_1"),),
    )


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "line 1: expected '/knowledge'"),
        ("/knowledge\n0 a", "line 2: expected one of addtemporal"),
        ("/knowledge\naddtemporal\na b", "line 3: expected a tier number"),
        ("/knowledge\naddtemporal\n1- a", "line 3: '1-' lets a tier cause only the next"),
        ("/knowledge\nforbiddirect\na b c", "line 3: expected a cause and an effect"),
        ("/knowledge\nrequiredgroup\na b", "line 3: a line of causes needs a line of effects"),
    ],
)
def test_invalid_tetrad_file_is_refused(text, message):
    with pytest.raises(InputError, match=message):
        parse_tetrad_knowledge(text)
