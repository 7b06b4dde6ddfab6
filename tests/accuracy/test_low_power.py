"""Tests that could not see an effect separate no pair."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.evidence.explanation.explainer import PairExplainer
from fedcausal.independence.family.verdicts import Test as Record
from fedcausal.independence.family.verdicts import TestKey as Key
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.tester import Verdict
from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, find_errors, search_case
from testbed.graph_documents import build_document
from tests.accuracy.test_clinical_shapes import create_sparse_season_case, draw_binary
from tests.support.open_bugs import check_promise, mark_open_bug

PAIR_COUNT = 15


def generate_rare_pairs(rng, row_count, site_index):
    columns = {}
    for index in range(PAIR_COUNT):
        cause = rng.random(row_count) < 0.03
        effect = draw_binary(rng, np.log(1.5 + index / 4) * cause - 3.5)
        columns |= {f"cause{index:02}": cause, f"effect{index:02}": effect}
    return columns


RARE_PAIRS = Case(generate_rare_pairs, " ".join(f"cause{i:02}>effect{i:02}" for i in range(PAIR_COUNT)))


def test_rare_conditions_at_small_sites_are_neither_separated_nor_listed_as_edges():
    graph = search_case(RARE_PAIRS, (30_000,) * 3).graph

    errors = find_errors(RARE_PAIRS, graph)
    # The odds ratios up to 2.25 are within three standard errors.
    assert set(errors.pop("missed")) <= {f"cause{i:02}-effect{i:02} (never_observed)" for i in range(4)}
    assert errors.keys() <= {"unresolved"}
    assert len(graph.edges) < 2 * PAIR_COUNT < len(graph.never_observed)


def test_true_edge_that_sites_hold_is_missed_if_it_is_never_observed():
    def generate_columns(rng, row_count, site_index):
        cause = rng.normal(size=row_count)
        return {"a": cause, "b": add_noise(rng, cause)} if site_index else {"c": cause}

    case = Case(generate_columns, "a>b a>c")
    graph = build_document([], [("a", "b"), ("a", "c")], sites=("site00", "site01"), latent_variables=())

    assert find_errors(case, graph) == {"missed": ["a-b (never_observed)"]}


def test_only_the_pairs_with_a_narrow_interval_are_bounded():
    graph = search_case(RARE_PAIRS, (80_000,) * 3).graph
    season_graph = search_case(create_sparse_season_case(), (8000,) * 3).graph

    assert len(graph.bounded_pairs) > 0.9 * len(graph.never_observed) > PAIR_COUNT
    assert set(graph.bounded_pairs) <= set(graph.never_observed)
    assert not any("time" in pair for pair in season_graph.bounded_pairs or ())


def test_rare_conditions_with_enough_records_are_all_decided():
    graph = search_case(RARE_PAIRS, (500_000,) * 3).graph

    assert find_errors(RARE_PAIRS, graph).keys() <= {"unresolved"}
    assert graph.never_observed == ()


@pytest.mark.parametrize("seed", [2, 3])
def test_levels_whose_effects_differ_between_sites_are_not_separated(seed):
    def generate_columns(rng, row_count, site_index):
        shares = np.array([0.62, 0.17, 0.13, 0.08]) * np.exp(
            np.random.default_rng(site_index).normal(0, 1.2, 4)
        )
        group = rng.choice(4, row_count, p=shares / shares.sum())
        log_odds = np.array([0, 0.3, -0.3, 0])[group] * (1 + (-1) ** site_index * 0.9) - 2.5
        columns = {"group": group, "disease": draw_binary(rng, log_odds)}
        return columns | {name: add_noise(rng, 0.5 * (group == 0)) for name in "ab"}

    case = Case(generate_columns, "group>disease group>a group>b", {"group": ("categorical", 4)})
    assert find_errors(case, search_case(case, (100_000,) * 4, seed).graph).keys() <= {"unresolved"}


@pytest.mark.parametrize(("effect", "expected"), [(0.017, Verdict.INCONCLUSIVE), (0.034, Verdict.DEPENDENT)])
def test_small_effect_of_the_moments_is_no_dependence_if_an_imprecise_family_shows_none(effect, expected):
    summary = SimpleNamespace(notable_effects=np.full((2, 2), 0.05), is_categorical=lambda _: False)
    evidence = Evidence(SimpleNamespace(summary=summary, is_table_test=lambda _: False), None, None, {})
    moment_test = Record(Key(0, 1, frozenset()), Verdict.DEPENDENT, effect, effect / 7)
    family_test = Record(Key(0, 1, frozenset(), 0), Verdict.INDEPENDENT, 0.6 * effect, effect / 3)

    assert evidence._choose_test(moment_test, family_test).verdict == expected


@pytest.mark.parametrize("variable_count", [50, 150])
def test_hidden_factor_separates_at_most_one_percent_of_the_pairs_of_its_effects(variable_count):
    def generate_columns(rng, row_count, site_index):
        factor = rng.normal(size=row_count)
        return {f"v{index:03}": add_noise(rng, factor) for index in range(variable_count)}

    graph = search_case(Case(generate_columns, ""), (20_000,) * 2).graph
    assert len(graph.separated) <= variable_count * (variable_count - 1) / 2 / 100


@mark_open_bug("a condition that only another site releases counts as a possible separator")
def test_rare_condition_that_only_another_site_releases_leaves_a_strong_edge_adjacent():
    def generate_columns(rng, row_count, site_index):
        columns = {"other": rng.normal(size=row_count), "rare": rng.random(row_count) < 0.005}
        if site_index:
            cause = rng.random(row_count) < 0.4
            return columns | {"cause": cause, "effect": draw_binary(rng, 1.5 * cause - 1)}
        return columns

    graph = search_case(Case(generate_columns, "cause>effect"), (400_000, 20_000, 20_000)).graph

    assert graph.never_observed == (("cause", "rare"), ("effect", "rare"))
    assert graph.latent_variables == ()
    [edge] = graph.edges
    assert (edge.source, edge.target) == ("cause", "effect")
    check_promise(edge.status == "adjacent", edge.status)


@pytest.mark.parametrize("prevalences", [(0.02, 0.1), (0.05, 0.2)])
def test_effects_of_a_condition_that_is_rarer_at_the_site_that_records_it_are_not_adjacent(prevalences):
    def generate_columns(rng, row_count, site_index):
        condition = rng.random(row_count) < prevalences[site_index > 0]
        columns = {"other": rng.normal(size=row_count)}
        if site_index:
            return columns | {name: draw_binary(rng, 3 * condition - 1.2) for name in "xy"}
        return columns | {"condition": condition}

    case = Case(generate_columns, "condition>x condition>y")
    assert find_errors(case, search_case(case, (100_000,) * 3, 1701).graph) == {
        "unresolved": ["x-y (no edge)"]
    }


def test_effects_of_a_condition_whose_column_is_empty_at_their_sites_are_not_adjacent():
    def generate_columns(rng, row_count, site_index):
        condition = rng.random(row_count) < (0.1 if site_index else 0.02)
        columns = {"other": rng.normal(size=row_count)}
        if site_index:
            columns |= {name: draw_binary(rng, 3 * condition - 1.2) for name in "xy"}
        return columns | {"condition": np.where(site_index, np.nan, condition)}

    case = Case(generate_columns, "condition>x condition>y", {"condition": ("binary", 2)})
    errors = find_errors(case, search_case(case, (100_000,) * 3, 1701).graph)
    assert errors == {"unresolved": ["x-y (no edge)"]}


def test_iod_lists_graphs_with_and_without_the_edge_of_a_pair_without_power():
    names = tuple(f"{role}{index:02}" for index in (3, 5, 7) for role in ("cause", "effect"))
    settings = SearchSettings(algorithm="iod", variables=names)
    graphs = [
        search_case(RARE_PAIRS, (30_000,) * 3, seed, settings=settings).graph for seed in range(1701, 1705)
    ]

    assert any(("cause03", "effect03") in graph.never_observed for graph in graphs)
    for graph in graphs:
        listed_pairs = [{(edge.source, edge.target) for edge in edges} for edges in graph.consistent_graphs]
        for pair in graph.never_observed:
            assert {pair in pairs for pairs in listed_pairs} == {False, True}


def test_explanation_of_a_tested_pair_without_power_denies_neither_its_records_nor_its_test():
    graph = search_case(create_sparse_season_case(), (8000,) * 3).graph
    explanation = PairExplainer(graph).explain_pair("other0", "time")

    assert (explanation.status, graph.latent_variables) == ("never_observed", ())
    assert explanation.headline == "other0 and time have no test with enough power"
    for adjustment in explanation.adjustments:
        assert adjustment.sentences[1] == "No test with enough power has time together with another variable."


@pytest.mark.parametrize(("effect", "expected"), [(0.008, False), (0.02, True)])
def test_edge_passes_no_independent_challenge_with_a_negligible_effect(effect, expected):
    tester = SimpleNamespace(summary=SimpleNamespace(notable_effects=np.full((2, 2), 0.05)), min_effect=0.002)
    evidence = Evidence(tester, None, SimpleNamespace(edge_shares=np.ones((2, 2))), {})
    vars(evidence)["selector_margins"] = {}
    challenge = Record(Key(0, 1, frozenset(), 0), Verdict.INDEPENDENT, effect, effect / 5, 0, effect / 2.5)

    assert evidence._shows_dependence(challenge) == expected


def create_triangle_case(slopes):
    """`slopes` has the effect of x on y at each site. A slope of -0.2 cancels the path through z."""

    def generate_columns(rng, row_count, site_index):
        z = rng.normal(size=row_count)
        x = add_noise(rng, 0.5 * z)
        return {"x": x, "y": add_noise(rng, 0.5 * z + slopes[site_index] * x), "z": z}

    return Case(generate_columns, "z>x z>y x>y")


@pytest.mark.parametrize("slopes", [(0.02,) * 4, (0.15, -0.15) * 2], ids=["weak", "opposite_signs"])
def test_effect_that_the_pooled_matrix_misses_is_adjacent_if_the_moments_fit(slopes):
    case = create_triangle_case(slopes)
    row_count = 150_000 if slopes[0] < 0.1 else 20_000
    assert find_errors(case, search_case(case, (row_count,) * 4).graph) == {}


@mark_open_bug("the sites with the negative slope show no dependence without adjustment")
def test_opposite_effects_that_cancel_another_path_are_adjacent():
    case = create_triangle_case((0.2, -0.2) * 2)
    for seed in range(1, 5):
        errors = find_errors(case, search_case(case, (20_000,) * 4, seed).graph)
        assert errors.keys() <= {"unresolved"}
        check_promise(not errors, f"seed {seed} gives {errors}")


@mark_open_bug("the weaker season is within the noise of the profiles")
def test_weak_season_in_a_sparse_variable_is_not_separated_from_its_date():
    case = create_sparse_season_case()
    for seed in (2, 5, 6, 9, 10):
        separations = search_case(case, (20_000,) * 3, seed).graph.separated
        check_promise(
            ("time", "y") not in {(item.x, item.y) for item in separations},
            f"seed {seed} separates y from time",
        )
