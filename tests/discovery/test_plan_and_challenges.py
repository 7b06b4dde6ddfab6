"""The size of a plan, the sets that challenge an edge, and the doubts about a separation."""

import numpy as np
import pytest

from fedcausal.independence.family import parameters
from fedcausal.protocol.dictionary import Derivation
from fedcausal.simulation.accuracy import score_graph
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.spec import GraphSpec, Scenario, ShiftSpec, SiteSpec
from fedcausal.simulation.synthetic.truth import build_truth
from testbed.accuracy_cases import add_noise, create_random_network, draw_binary
from testbed.accuracy_harness import Case, build_study, find_errors, search_case


def get_statuses(graph):
    return {(edge.source, edge.target): edge.status for edge in graph.edges}


def get_separation(graph, x, y):
    return next(item for item in graph.separated if (item.x, item.y) == (x, y))


def test_rounds_stay_within_their_term_budgets(monkeypatch):
    case = create_random_network("linear", 15, 3)
    dictionary, tables = build_study(case, (60_000, 40_000), seed=1)

    def count_terms(sites):
        contents = map(sites.get_round_content, sites.build_roster()[0].plan.rounds)
        return [sum(family.size for family in item.query.families) if item.query else 0 for item in contents]

    assert count_terms(PooledSites(dictionary, tables, 1, thread_count=1))[0] > 40
    monkeypatch.setattr(parameters, "TERM_BUDGETS", (30, 20))
    sites = PooledSites(dictionary, tables, 1, thread_count=1)

    first_count, second_count = count_terms(sites)
    assert 0 < first_count <= 30 and second_count <= 20
    assert find_errors(case, run_reference(sites).graph).keys() <= {"unresolved"}


@pytest.mark.parametrize(("seed", "variable_count", "site_count"), [(6, 8, 5), (31, 12, 7), (48, 8, 5)])
def test_slopes_that_differ_by_site_give_no_false_edge(seed, variable_count, site_count):
    """The pooled correlations of these studies predict no set that separates one of their pairs."""
    scenario = Scenario(
        graph=GraphSpec(variable_count=variable_count, module_size=4, core_share=0.7),
        sites=SiteSpec(site_count, 150_000, size_ratio=4.0),
        shifts=ShiftSpec(mean=0.8, scale=0.7, prevalence=0.8, noise=0.4, slope=0.4),
    )
    model = generate_model(scenario, seed)
    tables = {name: model.get_table(name) for name in model.site_names}

    graph = run_reference(PooledSites(model.dictionary, tables, seed, thread_count=1)).graph

    assert score_graph(graph, build_truth(model)).resolved_adjacency.false_pairs == ()


def test_pair_that_no_site_holds_with_the_parents_is_separated_by_a_smaller_set():
    def generate_columns(rng, row_count, site_index):
        a, b, c, w = rng.normal(size=(4, row_count))
        columns = {"a": a, "b": b, "c": c, "w": w, "x": add_noise(rng, 0.6 * (a + w))}
        columns["y"] = add_noise(rng, 0.6 * (a + b + c))
        names = ("abcwy", "abcwx", "awxy")[site_index]
        return {name: columns[name] for name in names}

    case = Case(generate_columns, "a>x w>x a>y b>y c>y")
    graph = search_case(case, (100_000,) * 3).graph

    assert "a" in get_separation(graph, "x", "y").given
    assert find_errors(case, graph) == {}


def test_score_without_effects_leaves_the_edges_of_its_main_input_adjacent():
    effects = [f"y{index}" for index in range(4)]

    def generate_columns(rng, row_count, site_index):
        age = rng.normal(size=row_count)
        first, second = (draw_binary(rng, 0.8 * age - 1) for _ in range(2))
        columns = {"age": age, "first": first, "second": second, "score": age + first + second}
        return columns | {name: draw_binary(rng, 0.6 * age + 0.2 * age**2 - 2) for name in effects}

    derivations = (Derivation("score", ("age", "first", "second")),)
    statuses = get_statuses(
        search_case(Case(generate_columns, "", derivations=derivations), (300_000,) * 3).graph
    )

    assert [statuses["age", name] for name in effects] == ["adjacent"] * len(effects)
    assert not any(("score", name) in statuses for name in effects)


def test_imprecise_pair_is_unresolved_at_a_variable_with_many_weak_effects():
    effects = [f"y{index:02}" for index in range(14)]

    def generate_columns(rng, row_count, site_index):
        hub, other = rng.normal(size=(2, row_count))
        sparse = np.where(rng.random(row_count) < 0.1, add_noise(rng, 0.06 * hub), np.nan)
        columns = {name: add_noise(rng, 0.15 * hub + 0.15 * rng.normal(size=row_count)) for name in effects}
        return columns | {"hub": hub, "other": other, "sparse": sparse}

    statuses = get_statuses(search_case(Case(generate_columns, ""), (40_000,) * 2).graph)

    assert ("hub", "sparse") in statuses
    assert ("other", "sparse") not in statuses


def test_bound_of_a_plain_chain_is_near_that_of_its_test():
    def generate_columns(rng, row_count, site_index):
        x = rng.normal(size=row_count)
        middle = add_noise(rng, 0.7 * x)
        return {"m": middle, "x": x, "y": add_noise(rng, 0.7 * middle)}

    graph = search_case(Case(generate_columns, "x>m m>y"), (200_000,)).graph

    assert get_separation(graph, "x", "y").effect_upper < 0.03
