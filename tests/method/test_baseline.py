"""A search that continues from an earlier graph."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.method.availability import Availability
from fedcausal.method.baseline import select_baseline
from fedcausal.method.decided_tests import DecidedTests
from fedcausal.method.pipeline import run_analysis
from fedcausal.method.search.allowance import Allowance
from fedcausal.method.search.continuation import add_hysteresis, read_claims
from fedcausal.method.search.marks import ARROW, CIRCLE, TAIL
from fedcausal.method.search.support import Support, dispute_marks
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import decode_graph, encode_graph
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.tester import Verdict
from tests.method.studies import Study

EDGES = {("a", "c"), ("b", "c"), ("c", "d"), ("d", "e"), ("e", "f")}


def generate_columns(seed, edges=EDGES):
    generator = np.random.default_rng(seed)
    columns = {name: generator.normal(size=60_000) for name in "abcdef"}
    for cause, effect in sorted(edges, key=max):
        columns[effect] += 0.6 * columns[cause]
    return columns


def continue_search(study, availability):
    return run_analysis(study.roster, (), SearchSettings(), study, DecidedTests(), None, 1, availability)


def list_marks(graph):
    return {(edge.source, edge.target): (edge.source_mark, edge.target_mark) for edge in graph.edges}


@pytest.fixture(scope="module")
def first():
    study = Study([generate_columns(0)])
    return study.roster, study.search_graph()


@pytest.fixture(scope="module")
def grown():
    return Study([generate_columns(0), generate_columns(1)], site_indices=[0, 0])


def test_continued_graph_keeps_its_sets_and_states_all_that_a_replay_needs(first, grown):
    graph = continue_search(grown, Availability(baseline=select_baseline(grown.roster, *first)))
    assert list_marks(graph) == list_marks(first[1]) and set(list_marks(graph)) == EDGES
    assert graph.search_state.order == first[1].search_state.order
    assert graph.search_state.rival_orders == first[1].search_state.rival_orders != ()
    assert [item.given for item in graph.separated] == [item.given for item in first[1].separated]
    assert graph.separated != first[1].separated
    assert continue_search(grown, Availability.from_graph(decode_graph(encode_graph(graph)))) == graph
    assert select_baseline(grown.roster, grown.roster, graph) == graph.baseline


@pytest.mark.parametrize("edges", [EDGES | {("a", "f")}, EDGES - {("d", "e")}])
def test_baseline_hides_no_new_edge_and_keeps_no_refuted_one(first, edges):
    study = Study([generate_columns(seed, edges) for seed in (1, 2)], site_indices=[0, 0])
    graph = continue_search(study, Availability(baseline=select_baseline(study.roster, *first)))
    assert graph.baseline and set(list_marks(graph)) == edges


def test_search_starts_anew_without_additions_or_after_much_growth(first, grown):
    (site,) = grown.roster.sites
    larger = replace(site, cohorts=tuple(replace(item, noisy_record_count=10**6) for item in site.cohorts))
    refreshed = replace(site, cohorts=site.cohorts[1:])
    for roster in (
        replace(grown.roster, sites=(larger,)),
        replace(grown.roster, sites=(refreshed,)),
        replace(grown.roster, test_code_version=0),
    ):
        assert select_baseline(roster, *first) is None


def test_only_a_claim_that_the_baseline_lacks_needs_more_support(first, grown):
    baseline = replace(select_baseline(grown.roster, *first), edges=(0, 1), arrows=(0, 1), tails=())

    def shift_share(share):
        return add_hysteresis(Support(*np.full((5, 6, 6), share)), baseline)

    assert (shift_share(0.75).arrows < 0.8).all() and (shift_share(0.95).tails >= 0.8).all()
    assert np.argwhere(shift_share(0.9).arrows >= 0.8).tolist() == [[0, 1]]
    assert np.argwhere(shift_share(0.5).listed > 0.5).tolist() == [[0, 1], [1, 0]]
    assert (shift_share(0.55).listed > 0.5).all() and (shift_share(0.2).dependent >= 0.2).all()


@pytest.mark.parametrize(("objection_count", "expected"), [(0, [1, 1]), (1, [1, 0]), (2, [0, 0])])
def test_mark_of_the_baseline_yields_only_to_most_rivals(first, grown, objection_count, expected):
    baseline = replace(select_baseline(grown.roster, *first), arrows=(0, 1), tails=())
    marks = [TAIL] * objection_count + [CIRCLE] * (3 - objection_count)
    rivals = [SimpleNamespace(graph=SimpleNamespace(marks=np.full((6, 6), mark))) for mark in marks]

    support = dispute_marks(Support(*np.ones((5, 6, 6))), rivals, read_claims(baseline, 6)[1])

    assert support.arrows[0, 1:3].tolist() == expected and support.tails.all()


def test_claims_of_a_baseline_are_those_that_its_graph_published(first, grown):
    is_separated, marks = read_claims(select_baseline(grown.roster, *first), 6)
    pairs = {("abcdef"[x], "abcdef"[y]) for x, y in np.argwhere(np.triu(is_separated))}
    assert pairs == {(item.x, item.y) for item in first[1].separated}
    assert marks[2, 3] == ARROW and marks[3, 2] == TAIL and not marks[2, 0]


@pytest.mark.parametrize("fields", [{"edges": (0, 6)}, {"tails": (1,)}, {"separators": (((0,), (0, 1)),)}])
def test_baseline_with_invalid_indices_is_refused(first, grown, fields):
    baseline = replace(select_baseline(grown.roster, *first), **fields)
    with pytest.raises(InputError, match="baseline does not fit"):
        continue_search(grown, Availability(baseline=baseline))


def test_search_starts_anew_after_a_site_withholds_a_variable(first, grown):
    (site,) = grown.roster.sites
    cohorts = tuple(replace(item, variable_names=item.variable_names[:-1]) for item in site.cohorts)
    assert select_baseline(replace(grown.roster, sites=(replace(site, cohorts=cohorts),)), *first) is None


def test_known_pair_may_get_another_table_and_an_unanswerable_one_is_dropped(first, grown):
    baseline = select_baseline(grown.roster, *first)
    baseline = replace(
        baseline, state=replace(baseline.state, tables=((0, 1, 5),)), row_level_separations=(0, 1)
    )
    outcomes = SimpleNamespace(verdict=np.full((6, 6), Verdict.DEPENDENT))
    skeleton = SimpleNamespace(weakest=SimpleNamespace(outcomes=outcomes))
    for is_held in (True, False):
        allowance = Allowance(skeleton, np.array([[True] * 5 + [is_held]]), baseline)
        assert allowance.add_table(0, 1, frozenset((0, 1, 2)), 1.0)
        assert allowance.tables == [{0, 1, 5}] * is_held + [{0, 1, 2}]
