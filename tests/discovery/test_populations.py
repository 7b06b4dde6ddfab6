"""Marks and adjustment under the selection of a population."""

import pytest
from msgspec.structs import replace

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.validation import check_settings
from fedcausal.effects.adjustment import AdjustmentFinder
from fedcausal.protocol.dictionary import Subgroup, Tier, Variable, build_dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.population import Condition, Population
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.settings import Knowledge, SearchSettings
from testbed.graph_documents import build_document, build_edge
from testbed.search.cases import create_dictionary, create_oracle, format_edges, run_search

POPULATION = Population("selected", (Condition("s", lower=0.0),))


def create_restricted_dictionary(tiers):
    numbers = [
        Tier(name, number)
        for name in sorted("".join(tiers))
        for number, names in enumerate(tiers)
        if name in names
    ]
    return replace(create_dictionary(sorted("".join(tiers))), tiers=tuple(numbers), population=POPULATION)


@pytest.mark.parametrize("algorithm", ["fci", "pc"])
def test_knowledge_gives_no_arrowhead_at_a_possible_cause_of_the_selection(algorithm):
    """Selecting one level of s in a -> s <- b <- c gives the independences of this chain."""
    oracle, _ = create_oracle("c>b b>a s")
    dictionary = create_restricted_dictionary(("a", "bc", "s"))
    search = {"algorithm": algorithm, "variables": tuple("abc")}
    assert "b --> c" in format_edges(
        run_search(oracle, dictionary=replace(dictionary, population=None), **search).edges
    )
    assert format_edges(run_search(oracle, dictionary=dictionary, **search).edges) == {"a o-o b", "b o-o c"}
    required = Knowledge(required=(("a", "b"),))
    assert "b o-o c" in format_edges(
        run_search(oracle, dictionary=dictionary, knowledge=required, **search).edges
    )


def test_knowledge_still_orients_the_variables_after_the_selection():
    result = run_search(create_oracle("a>b b>c s")[0], dictionary=create_restricted_dictionary(("as", "bc")))
    assert format_edges(result.edges) == {"a o-> b", "b --> c"}


def test_variable_that_the_population_fixes_has_no_declared_edge():
    variables = [Variable("pack_years", "continuous"), Variable("smoker", "binary", ("0", "1"))]
    dictionary = build_dictionary(variables, subgroups=[Subgroup("pack_years", "smoker", ("1",))])
    smokers = replace(dictionary, population=Population("smokers", (Condition("smoker", ("1",)),)))

    assert IndexedKnowledge(Knowledge(), dictionary).is_required.tolist() == [[False, False], [True, False]]
    assert not IndexedKnowledge(Knowledge(), smokers).is_required.any()


def test_iod_is_refused():
    with pytest.raises(InputError, match="assumes no selection"):
        check_settings(SearchSettings(algorithm="iod"), create_restricted_dictionary(("as",)))


@pytest.mark.parametrize(
    ("tiers", "expected"), [(("as", "x", "y"), "identified"), (("a", "x", "sy"), "not_identified")]
)
def test_no_effect_is_identified_if_the_exposure_may_cause_the_selection(tiers, expected):
    edges = [build_edge("a", "o->", "x"), build_edge("x", "-->", "y")]
    graph = build_document(edges, extra_variables=("s",), population=POPULATION)
    finder = AdjustmentFinder(graph, Roster(create_restricted_dictionary(tiers), ()))
    assert finder.find_adjustment("x", "y").status == expected
    assert finder.assume_adjustment("x", "y").status == expected
