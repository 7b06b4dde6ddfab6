"""A search under a committed plan: on other rosters, with other settings, and from decided tests."""

from functools import cache

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.discovery.pipeline import build_graph
from fedcausal.discovery.planning import derive_plan_round
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.family.design import decode_design
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol import plans
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import TestKey, encode_graph
from fedcausal.protocol.settings import Knowledge, SearchSettings, Thresholds
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_cases import add_noise, draw_binary
from testbed.accuracy_harness import Case, build_study, find_errors


def generate_columns(rng, row_count, site_index):
    age, severity, genotype = rng.normal(size=(3, row_count))
    drug = draw_binary(rng, -1 + severity + 0.7 * age)
    marker = add_noise(rng, 0.5 * severity + 0.4 * genotype + 0.1 * drug)
    death = draw_binary(rng, -2 + severity + age - 0.5 * drug)
    return {
        "age": age,
        "severity": severity,
        "genotype": genotype,
        "drug": drug,
        "marker": marker,
        "death": death,
    }


CASE = Case(
    generate_columns,
    "age>drug severity>drug severity>marker genotype>marker drug>marker severity>death age>death drug>death",
)
FAMILY_TEST = TestKey("death", "drug", ("age", "severity"), method="family")


@cache
def create_sites():
    return PooledSites(*build_study(CASE, (90_000, 60_000, 70_000, 80_000), 1), 1, thread_count=1)


def inspect_roster(roster=None, decided_tests=None, sites=None):
    sites = sites or create_sites()
    decided_tests = DecidedTests() if decided_tests is None else decided_tests
    return Inspector(roster or sites.build_roster()[0], sites, decided_tests, thread_count=1)


def search_roster(inspector=None, **settings):
    return build_graph(inspector or inspect_roster(), (), SearchSettings(**settings))


def summarize_test(inspector, key=FAMILY_TEST):
    return inspector.decide_tests([key], Thresholds())[0].summary


def list_cited_keys(graph):
    keys = (
        key for edge in graph.edges for key in (edge.weakest_test.key, edge.adjusted_test, edge.doubtful_test)
    )
    return [*filter(None, keys), *graph.separated]


def count_family_tests(graph):
    return sum(key.method == "family" for key in list_cited_keys(graph))


def test_graph_cites_family_tests_that_are_decided():
    inspector = inspect_roster()
    graph = search_roster(inspector)

    assert find_errors(CASE, graph) == {} and count_family_tests(graph) >= 4
    assert all(inspector.find_tests(list_cited_keys(graph), Thresholds()))
    assert len(inspector.decided_tests) == graph.test_count


def test_each_round_is_derived_again_bit_for_bit_with_any_thread_count():
    sites = create_sites()
    for sources, plan_round in plans.iterate_derivations(sites.build_roster()[0]):
        assert plans.extend_plan(sources, derive_plan_round(sources, sites, 3)).rounds[-1] == plan_round


@pytest.mark.parametrize("segment_count", [0, 1, 2, None])
def test_search_resumes_from_any_prefix_of_its_segments(segment_count):
    segments, new_segments = [], []
    graph = search_roster(inspect_roster(decided_tests=DecidedTests((), segments.append)))

    resumed = search_roster(
        inspect_roster(decided_tests=DecidedTests(segments[:segment_count], new_segments.append))
    )

    assert encode_graph(resumed) == encode_graph(graph)
    assert segments[:segment_count] + new_segments == segments and len(segments) < 10


def test_search_without_a_source_of_the_plan_keeps_its_family_tests():
    roster = create_sites().build_roster()[0]
    inspector = inspect_roster(replace(roster, sites=roster.sites[1:]))

    graph = search_roster(inspector)

    assert find_errors(CASE, graph) == {} and count_family_tests(graph) >= 4
    assert graph.outside_contributors == (roster.sites[0].name,)
    assert (summarize_test(inspector).key.method, summarize_test(inspector).site_count) == ("family", 3)


def test_cohort_that_answered_an_earlier_plan_is_in_the_family_tests():
    sites = create_sites()
    earlier, later = sites.build_roster()[0], sites.derive_roster(sites.list_sites()[0][:2])
    mixed = plans.build_roster(
        sites.dictionary, (*later.sites, *earlier.sites[2:]), later.plan, [earlier.plan]
    )
    unplanned = replace(later, sites=(*later.sites, *sites.list_sites()[0][2:]))

    expected, test = summarize_test(inspect_roster(earlier)), summarize_test(inspect_roster(mixed))

    assert (test.key.method, test.site_count, summarize_test(inspect_roster(unplanned)).site_count) == (
        "family",
        4,
        2,
    )
    assert test.effect == pytest.approx(expected.effect, abs=0.004)
    assert len(inspect_roster(mixed).describe_test(test.key).sites) == 4
    assert find_errors(CASE, search_roster(inspect_roster(mixed))) == {}


def test_plan_serves_a_dictionary_with_a_new_variable():
    roster = create_sites().build_roster()[0]
    dictionary = replace(
        roster.dictionary, variables=(Variable("added", "continuous"), *roster.dictionary.variables)
    )

    graph, expected = search_roster(inspect_roster(replace(roster, dictionary=dictionary))), search_roster()

    assert [(edge.status, edge.weakest_test.key) for edge in graph.edges] == [
        (edge.status, edge.weakest_test.key) for edge in expected.edges
    ]
    assert len(graph.never_observed) == len(expected.variables)


def test_cohorts_of_one_site_count_as_one_site():
    dictionary, tables = build_study(CASE, (60_000,) * 4, 2)
    *names, added = tables
    sites = PooledSites(dictionary, {name: tables[name] for name in names}, 2, thread_count=1)
    sites.add_cohort(names[0], tables[added])

    result = run_reference(sites)
    test = summarize_test(result.inspector)
    counts = [site.record_count for site in result.inspector.describe_test(test.key).sites]

    assert (test.key.method, test.site_count, find_errors(CASE, result.graph)) == ("family", 3, {})
    assert counts == pytest.approx([120_000, 60_000, 60_000], rel=0.1)


def test_site_effects_beside_a_sparse_conditioner_can_be_sent_as_json():
    def generate_sparse_columns(rng, row_count, site_index):
        columns = generate_columns(rng, row_count, site_index)
        return columns | {"age": np.where(rng.random(row_count) < 0.04, columns["age"], np.nan)}

    study = build_study(Case(generate_sparse_columns, ""), (90_000, 60_000, 70_000), 1)
    result = run_reference(PooledSites(*study, 1, thread_count=1))
    keys = [edge.weakest_test.key for edge in result.graph.edges if edge.weakest_test]
    descriptions = [result.inspector.describe_test(key) for key in keys if key.method == "family"]

    assert any("age" in item.key.given for item in descriptions)
    assert msgspec.json.encode([item.sites for item in descriptions])


def test_test_outside_the_plan_uses_the_moments():
    key = TestKey("age", "genotype", ("death", "marker"), method="family")

    assert summarize_test(inspect_roster(), key).key == replace(key, method="moment")


@pytest.mark.parametrize("regression", [-1, 10**6])
def test_regression_index_out_of_range_is_refused(regression):
    with pytest.raises(InputError, match=f"has regression {regression}"):
        summarize_test(inspect_roster(), replace(FAMILY_TEST, regression=regression))


def test_regression_that_lacks_the_pair_gives_an_untestable_test():
    assert summarize_test(inspect_roster(), replace(FAMILY_TEST, regression=500)).verdict == "untestable"


def test_damaged_details_of_a_round_are_refused():
    sites = create_sites()
    content = sites.get_round_content(sites.build_roster()[0].plan.rounds[0])
    for damaged in (replace(content, details=content.details[:-9]), replace(content, query=None)):
        with pytest.raises(InputError, match="malformed details"):
            decode_design(damaged, range(len(sites.dictionary.names)))


def test_no_test_is_conditioned_on_a_variable_outside_the_search():
    inspector, names = inspect_roster(), ("age", "death", "drug", "genotype", "marker")
    graph = search_roster(inspector, variables=names)

    tests = inspector.list_tests(0, len(inspector.decided_tests), Thresholds())

    assert {name for test in tests for name in (test.summary.key.x, *test.summary.key.given)} <= set(names)
    # Their common cause is hidden.
    assert ("death", "marker", "adjacent") in {
        (edge.source, edge.target, edge.status) for edge in graph.edges
    }


def test_knowledge_that_the_plan_lacks_still_gives_the_graph_and_family_tests():
    tiers = (("age", "genotype"), ("severity",), ("drug",), ("death",), ("marker",))
    graph = search_roster(knowledge=Knowledge(tiers=tiers))

    assert find_errors(CASE, graph) == {} and count_family_tests(graph) >= 4


def test_max_depth_also_limits_family_tests():
    inspector = inspect_roster()
    graph = search_roster(inspector, max_depth=1)

    assert max(len(test.summary.key.given) for test in inspector.list_tests(0, 10**6, Thresholds())) == 1
    assert find_errors(CASE, graph).keys() <= {"unresolved"}


def test_min_effect_removes_only_the_edges_below_it():
    effects = {(edge.source, edge.target): edge.weakest_test.effect for edge in search_roster().edges}

    graph = search_roster(thresholds=Thresholds(min_effect=0.15))

    assert ("drug", "marker") in {(item.x, item.y) for item in graph.separated}
    pairs = {(edge.source, edge.target) for edge in graph.edges if edge.status == "adjacent"}
    assert pairs >= {pair for pair, effect in effects.items() if effect > 0.25} != set()


def test_alpha_moves_the_threshold_of_a_family_test():
    inspector = inspect_roster()
    key = summarize_test(inspector, TestKey("drug", "marker", ("genotype", "severity"), method="family")).key

    verdicts = [inspector.find_verdicts([key], Thresholds(alpha=alpha))[0] for alpha in (0.01, 1e-280)]

    assert (key.method, verdicts) == ("family", ["dependent", "inconclusive"])


def test_dependence_at_one_site_is_unresolved():
    def generate_pair(rng, row_count, site_index):
        cause, x = rng.normal(size=(2, row_count))
        return {"cause": cause, "x": x, "y": add_noise(rng, 0.5 * cause + 0.3 * x * (site_index == 0))}

    sites = PooledSites(*build_study(Case(generate_pair, ""), (80_000,) * 6, 1), 1, thread_count=1)
    edges = {(edge.source, edge.target): edge for edge in run_reference(sites).graph.edges}

    assert {pair: edge.status for pair, edge in edges.items()} == {
        ("cause", "y"): "adjacent",
        ("x", "y"): "unresolved",
    }
    assert "site_specific" in edges["x", "y"].flags and edges["x", "y"].grade != "probable"
