"""What `graph stability` and the weakest test claim is compared with searches on fewer sites."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.discovery.pipeline import build_graph
from fedcausal.evidence.explanation.explainer import PairExplainer
from fedcausal.evidence.explanation.site_omission import find_adjacent_pairs
from fedcausal.evidence.explanation.stability import assess_edges
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.graph_document import TestKey as Key
from fedcausal.protocol.settings import Knowledge, SearchSettings, Thresholds
from fedcausal.simulation.reference import PooledSites, run_reference


def run_search(sites, **settings):
    names = dict.fromkeys(name for columns in sites.values() for name in columns)
    dictionary = build_dictionary([Variable(name, "continuous") for name in names])
    tables = {
        site: MemoryTable({name: column.astype(np.float32) for name, column in sorted(columns.items())})
        for site, columns in sites.items()
    }
    return run_reference(PooledSites(dictionary, tables, seed=1, thread_count=1), SearchSettings(**settings))


def generate_pairs(generator, row_count, slopes):
    columns = {}
    for index, slope in enumerate(slopes):
        cause, noise = generator.normal(size=(2, row_count))
        columns |= {f"x{index:02}": cause, f"y{index:02}": slope * cause + noise}
    return columns


WEAK_SLOPES = [*np.arange(0.035, 0.095, 0.005), 0.3]


@pytest.mark.parametrize(
    "designs",
    [
        {"large": (150_000, WEAK_SLOPES), "small": (10_000, WEAK_SLOPES)},
        {
            "a": (80_000, [0.3, 0.3]),
            "b": (30_000, [0.3, 0.3]),
            "c": (30_000, [0, 0.3]),
            "d": (30_000, [0, 0.3]),
        },
    ],
    ids=["weak edges", "effect at two sites"],
)
def test_edge_stays_adjacent_without_each_site_that_is_not_critical(designs):
    generator = np.random.default_rng(7)
    sites = {name: generate_pairs(generator, *design) for name, design in designs.items()}
    result = run_search(sites)
    entries = assess_edges(result.graph, result.inspector)
    assert any(entry.is_stable for entry in entries)
    for omitted in sites:
        graph = run_search({name: columns for name, columns in sites.items() if name != omitted}).graph
        adjacent = {(edge.source, edge.target) for edge in graph.edges if edge.status == "adjacent"}
        claimed = {(entry.test.x, entry.test.y) for entry in entries if omitted not in entry.critical_sites}
        assert claimed <= adjacent, omitted


def test_required_edge_needs_no_site():
    generator = np.random.default_rng(7)
    sites = {name: generate_pairs(generator, 10_000, [0, 0.3]) for name in "ab"}
    result = run_search(sites, knowledge=Knowledge(required=(("x00", "y00"),)))
    assert [entry.test.x for entry in assess_edges(result.graph, result.inspector)] == ["x01"]
    assert not PairExplainer(result.graph, result.inspector).explain_pair("x00", "y00").stability_sentences


@pytest.mark.parametrize("min_effect", [0.002, 0.1])
def test_weakest_test_is_the_unadjusted_one_where_paths_partly_cancel(min_effect):
    generator, sites = np.random.default_rng(7), {}
    for site in "ab":
        age, dose_noise, outcome_noise = generator.normal(size=(3, 50_000))
        dose = 0.7 * age + dose_noise
        sites[site] = {"age": age, "dose": dose, "outcome": 0.3 * dose - 0.5 * age + outcome_noise}
    result = run_search(sites, thresholds=Thresholds(min_effect=min_effect))
    explainer = PairExplainer(result.graph, result.inspector)
    for edge in result.graph.edges:
        explanation = explainer.explain_pair(edge.source, edge.target)
        dependent = [test.summary for test in explanation.tests if test.summary.verdict == "dependent"]
        assert all(
            edge.weakest_test.effect <= test.effect for test in dependent if test.key.method == "moment"
        )
        is_any_independent = any(test.summary.verdict == "independent" for test in explanation.tests)
        assert not (is_any_independent and "None separated it" in " ".join(explanation.paragraphs))
    explanation = explainer.explain_pair("age", "outcome")
    titles = {test.title: test.summary.key for test in explanation.tests}
    assert titles["Weakest test"] == Key("age", "outcome")
    assert titles["Weakest adjusted test"].given == explanation.effects[0].given == ("dose",)


def test_edge_beside_a_near_copy_stays_adjacent_without_a_site_that_is_not_critical():
    generator, sites = np.random.default_rng(3), {}
    for name, row_count in {"a": 300_000, "b": 8000, "c": 8000}.items():
        cause, marker_noise, noise = generator.normal(size=(3, row_count))
        sites[name] = {"cause": cause, "marker": cause + 0.15 * marker_noise, "outcome": 0.15 * cause + noise}
    result = run_search(sites)
    entries = assess_edges(result.graph, result.inspector)
    graph = run_search({name: sites[name] for name in "ac"}).graph
    adjacent = {(edge.source, edge.target) for edge in graph.edges if edge.status == "adjacent"}
    assert {(entry.test.x, entry.test.y) for entry in entries if "b" not in entry.critical_sites} <= adjacent


@pytest.mark.parametrize("algorithm", ["fci", "pc"])
def test_search_is_repeated_without_the_only_site_of_a_variable(algorithm):
    generator = np.random.default_rng(7)
    sites = {"a": generate_pairs(generator, 20_000, [0.3] * 3), "b": generate_pairs(generator, 20_000, [0.3])}
    knowledge = Knowledge(required=(("x02", "y02"),))
    result = run_search(sites, algorithm=algorithm, variables=tuple(sites["a"]), knowledge=knowledge)
    decided_count = len(result.inspector.decided_tests)
    entries = assess_edges(result.graph, result.inspector)
    assert {entry.test.x: entry.critical_sites for entry in entries} == {"x00": (), "x01": ("a",)}
    assert len(result.inspector.decided_tests) == decided_count


def test_verdict_is_that_of_a_search_with_the_same_plan():
    """Only the plan's regressions remove the product of two causes. A weak edge is near its threshold."""
    generator, sites = np.random.default_rng(11), {}
    for name in "abc":
        first, second, *noises = generator.normal(size=(4, 100_000))
        effects = {
            f"effect{index}": first + second + first * second + item for index, item in enumerate(noises)
        }
        sites[name] = {
            "first": first,
            "second": second,
            **effects,
            **generate_pairs(generator, 100_000, WEAK_SLOPES[:6]),
        }
    result = run_search(sites)
    entries, roster = assess_edges(result.graph, result.inspector), result.inspector.roster
    assert entries
    for omitted in sites:
        others = replace(roster, sites=tuple(site for site in roster.sites if site.name != omitted))
        graph = build_graph(Inspector(others, result.inspector.source, DecidedTests()), (), SearchSettings())
        adjacent = {(edge.source, edge.target) for edge in graph.edges if edge.status == "adjacent"}
        assert find_adjacent_pairs(result.graph, result.inspector, omitted) == adjacent
        for entry in entries:
            assert (omitted in entry.critical_sites) == ((entry.test.x, entry.test.y) not in adjacent)


def test_explanation_of_a_stable_edge_does_not_say_that_it_needs_a_site():
    """Without the large site one test is near its threshold, and the search still finds the edge."""
    generator = np.random.default_rng(7)
    slopes = np.arange(0.1, 0.4, 0.02)
    sizes = {"large": 150_000, "small": 10_000}
    result = run_search({name: generate_pairs(generator, size, slopes) for name, size in sizes.items()})
    explainer = PairExplainer(result.graph, result.inspector)
    stable_keys = [entry.test for entry in assess_edges(result.graph, result.inspector) if entry.is_stable]
    explanations = [explainer.explain_pair(key.x, key.y) for key in stable_keys]
    assert any(explanation.stability.critical_sites for explanation in explanations)
    for explanation in explanations:
        assert "may need" not in " ".join(explanation.stability_sentences)
        assert "do not tell whether the edge needs a site" in explanation.stability_sentences[-1]
