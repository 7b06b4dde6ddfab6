"""A default search, with privacy noise, on dense graphs, declared variables and shapes that cost time."""

from functools import partial
from itertools import combinations

import numpy as np
import pytest

from fedcausal.protocol.dictionary import Derivation, Subgroup
from fedcausal.protocol.graph_document import encode_graph
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_cases import CASES, FORK, add_noise, generate_many_levels, hide_values
from testbed.accuracy_harness import Case, build_study, find_errors, search_case
from testbed.search.cases import create_random_dag, format_edges
from testbed.search.gaussian import draw_weights
from testbed.search.reference_pag import build_mag, build_pag

MEDIUM = (100_000, 20_000, 50_000)


def create_dense_case(variable_count, mean_degree, seed, has_noise_variable=False):
    """Return a linear model whose weights are not screened for cancellation, and its DAG."""
    rng = np.random.default_rng(seed)
    dag = create_random_dag(rng, variable_count, 0, mean_degree)
    mixing = np.linalg.inv(np.eye(variable_count) - draw_weights(rng, dag, 0.2, 0.5))
    names = [f"v{index:02}" for index in range(variable_count)]

    def generate_columns(rng, row_count, site_index):
        columns = dict(zip(names, mixing.T @ rng.normal(size=(variable_count, row_count)), strict=True))
        return columns | ({"noise": rng.normal(size=row_count)} if has_noise_variable else {})

    return Case(generate_columns, " ".join(f"{names[a]}>{names[b]}" for a, b in np.argwhere(dag))), dag


def test_dense_graph_has_its_edges_and_most_of_its_marks():
    case, dag = create_dense_case(20, 8, 1)

    graph = search_case(case, (200_000,) * 2).graph

    marks = [mark for edge in graph.edges for mark in (edge.source_mark, edge.target_mark)]
    true_marks = list(build_pag(build_mag(dag, len(dag))).values())
    errors = find_errors(case, graph)
    assert len(errors.pop("unresolved", ())) <= 0.1 * dag.sum()
    assert errors == {}
    assert len(marks) - marks.count("circle") >= 0.85 * (len(true_marks) - true_marks.count("circle"))


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="sets and orders that cancel an edge by chance leave it unresolved",
)
def test_dense_graph_has_few_unresolved_pairs():
    case, dag = create_dense_case(20, 8, 1)
    errors = find_errors(case, search_case(case, (200_000,) * 2).graph)
    assert len(errors.get("unresolved", ())) <= 0.05 * dag.sum()


def test_noise_variable_changes_no_mark():
    """Without privacy noise, the other 40 variables have the same moments in both studies."""
    first, second = (
        search_case(create_dense_case(40, 4, 2, has_noise_variable)[0], (100_000,), has_noise=False).graph
        for has_noise_variable in (False, True)
    )

    assert sum(edge.target_mark != "circle" for edge in first.edges) > 40
    assert format_edges(second.edges) == format_edges(first.edges)


@pytest.mark.parametrize("seed", range(1, 7))
def test_strong_collider_among_five_variables_survives_the_noise(seed):
    def generate_columns(rng, row_count, site_index):
        a, b = rng.normal(size=(2, row_count))
        c = add_noise(rng, a + b, 0.5)
        return {"a": a, "b": b, "c": c} | {name: add_noise(rng, c, 0.5) for name in "de"}

    graph = search_case(Case(generate_columns, "a>c b>c c>d c>e"), (50_000,) * 4, seed).graph

    adjacent = [edge for edge in graph.edges if edge.status == "adjacent"]
    assert format_edges(adjacent) == {"a o-> c", "b o-> c", "c --> d", "c --> e"}
    assert all(edge.support < 0.5 for edge in graph.edges if edge not in adjacent)


def test_thread_count_changes_no_byte():
    dictionary, tables = build_study(CASES["clinic"], (20_000, 8_000, 12_000), 1)

    graphs = [
        run_reference(PooledSites(dictionary, tables, 1, thread_count=count)).graph for count in (1, 2, 5)
    ]

    assert len(graphs[0].edges) > 10
    assert len(set(map(encode_graph, graphs))) == 1


@pytest.mark.parametrize("has_noise", [False, True])
@pytest.mark.parametrize("derive", [np.add, lambda a, b: (8 + a) / (10 + b) ** 2 * 100], ids=["sum", "ratio"])
def test_declared_derived_variable_has_its_inputs_as_causes_and_keeps_its_effect(derive, has_noise):
    def generate_columns(rng, row_count, site_index):
        a = rng.normal(size=row_count)
        height, weight = add_noise(rng, 0.5 * a), rng.normal(size=row_count)
        index = derive(weight, height)
        return {"a": a, "height": height, "weight": weight, "index": index, "y": add_noise(rng, 0.5 * index)}

    derivations = (Derivation("index", ("height", "weight")),)
    case = Case(generate_columns, "a>height height>index weight>index index>y", derivations=derivations)

    graph = search_case(case, MEDIUM, has_noise=has_noise).graph

    assert {"height --> index", "index <-- weight"} <= format_edges(graph.edges)
    assert find_errors(case, graph).keys() <= {"unresolved"}
    assert ("a", "index") in {(test.x, test.y) for test in graph.separated}
    assert graph.conflicts == ()


@pytest.mark.parametrize("has_noise", [False, True])
def test_declared_subgroup_variable_follows_its_selector_and_adds_no_edge(has_noise):
    def generate_columns(rng, row_count, site_index):
        age, sex = rng.normal(size=row_count), rng.random(row_count) < 0.5
        births = add_noise(rng, 0.6 * age)
        weight = add_noise(rng, 0.8 * sex)
        return {
            "age": age,
            "sex": sex,
            "births": hide_values(births, ~sex),
            "visits": add_noise(rng, 0.6 * age + 0.5 * sex),
            "weight": weight,
        }

    edges = "age>births sex>births age>visits sex>visits sex>weight"
    case = Case(generate_columns, edges, subgroups=(Subgroup("births", "sex", ("1",)),))

    graph = search_case(case, MEDIUM, has_noise=has_noise).graph

    assert "births <-- sex" in format_edges(graph.edges)
    assert find_errors(case, graph) == {}
    assert graph.conflicts == ()


@pytest.fixture(scope="module")
def clique_search():
    names = [f"v{index:02}" for index in range(40)]

    def generate_columns(rng, row_count, site_index):
        factor = rng.normal(size=row_count)
        return {name: add_noise(rng, 0.6 * factor) for name in names}

    case = Case(generate_columns, " ".join(f"L>{name}" for name in names))
    return case, search_case(case, (300_000,)).graph


def test_clique_keeps_its_edges_and_takes_few_tests(clique_search):
    case, graph = clique_search
    assert graph.test_count < 105 * len(list(combinations(graph.variables, 2)))
    assert find_errors(case, graph).keys() <= {"unresolved"}


def test_clique_takes_under_100_tests_a_pair(clique_search):
    _, graph = clique_search
    assert graph.test_count < 100 * len(list(combinations(graph.variables, 2)))


def test_variable_with_200_levels_separates_its_effects():
    case = Case(partial(generate_many_levels, 200), FORK, {"z": ("categorical", 200)})

    graph = search_case(case, (1_000_000,)).graph

    assert {("x", "z"), ("y", "z")} <= {(edge.source, edge.target) for edge in graph.edges}
    assert find_errors(case, graph).keys() <= {"unresolved"}
