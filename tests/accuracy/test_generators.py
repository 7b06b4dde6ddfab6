"""A default search, with privacy noise, on data that the project's simulator did not generate."""

import numpy as np
import pytest

from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.settings import Knowledge, SearchSettings
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_cases import CASES, create_random_network, draw_linear
from testbed.accuracy_harness import Case, build_study, find_errors, search_case
from tests.accuracy.test_known_errors import mark_open

SMALL = (5_000, 8_000, 12_000)
MEDIUM = (100_000, 20_000, 50_000)
MARK_IMPRECISE = mark_open("the family's noise and lack of fit leave x and y unresolved given their causes")


def assert_no_error(case, graph):
    assert find_errors(case, graph) == {}


def list_marks(graph):
    return {(edge.source, edge.source_mark, edge.target_mark, edge.target) for edge in graph.edges}


@pytest.mark.parametrize(
    "name",
    [
        "chain",
        "diamond",
        "hub",
        "independent",
        "site_shifts",
        "sign_reversal",
        "fork_cauchy",
        pytest.param("fork_costs", marks=MARK_IMPRECISE),
        "fork_micro_scale",
        "fork_giga_scale",
        "sentinel_in_effect",
        "derived_flag",
    ],
)
def test_small_study_has_no_error(name):
    assert_no_error(CASES[name], search_case(CASES[name], SMALL).graph)


def test_artefact_of_one_site_leaves_only_its_pairs_unresolved():
    case = CASES["single_site_artefact"]

    errors = find_errors(case, search_case(case, SMALL).graph)

    assert errors == {"unresolved": ["x-y (no edge)", "y-z (no edge)"]}


@pytest.mark.parametrize(
    "name",
    [
        "inducing_path",
        pytest.param("latent_confounder", marks=mark_open("25,000 records leave a pair unresolved")),
    ],
)
def test_small_study_with_a_hidden_cause_has_no_error(name):
    assert_no_error(CASES[name], search_case(CASES[name], SMALL).graph)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="at 25,000 records a cancellation explains a collider as well"
)
def test_small_study_has_the_marks_of_a_hidden_confounder():
    assert ("b", "arrow", "arrow", "c") in list_marks(search_case(CASES["latent_confounder"], SMALL).graph)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="z keeps one feature, so the bias bound leaves every pair unresolved",
)
def test_score_with_a_tied_median_has_no_error():
    assert_no_error(CASES["fork_glasgow_score"], search_case(CASES["fork_glasgow_score"], MEDIUM).graph)


def test_weak_inducing_path_is_adjacent():
    case = CASES["inducing_path"]
    assert find_errors(case, search_case(case, MEDIUM).graph) == {}


@pytest.mark.parametrize(
    "name",
    [
        pytest.param("shared_interaction", marks=MARK_IMPRECISE),
        pytest.param("ordinal_30_levels", marks=MARK_IMPRECISE),
        pytest.param("fork_threshold", marks=MARK_IMPRECISE),
        "missing_by_cause",
        "missing_by_own_value",
    ],
)
def test_families_settle_what_moments_cannot(name):
    assert find_errors(CASES[name], search_case(CASES[name], MEDIUM).graph) == {}


@pytest.mark.parametrize(
    ("name", "row_counts"),
    [
        ("fork_costs", SMALL),
        ("fork_ceiling", MEDIUM),
        ("fork_threshold", MEDIUM),
        ("ordinal_30_levels", MEDIUM),
        ("shared_interaction", MEDIUM),
    ],
)
def test_imprecise_family_leaves_only_the_two_effects_unresolved(name, row_counts):
    """Bounds the expected failures that have `MARK_IMPRECISE`."""
    errors = find_errors(CASES[name], search_case(CASES[name], row_counts).graph)
    assert errors in ({}, {"unresolved": ["x-y (no edge)"]})


@pytest.mark.parametrize("name", ["triangle_u_shaped", "collider_squares"])
def test_u_shaped_effect_is_kept_at_small_sites(name):
    assert "missed" not in find_errors(CASES[name], search_case(CASES[name], (5_000,) * 12).graph)


@pytest.mark.parametrize("name", ["fork_ceiling", "fork_glasgow_score", "fork_sparse_counts"])
def test_tied_value_does_not_collapse_the_scale(name):
    result = search_case(CASES[name], MEDIUM)
    z_quantiles = result.inspector.load_engine().marginal_answers[0]["quantiles"][2]

    errors = find_errors(CASES[name], result.graph)
    if name == "fork_glasgow_score":
        # z keeps one feature, so the bias bound of x and y given z is a third of their correlation.
        errors.pop("unresolved", None)
    assert z_quantiles[-1] - z_quantiles[0] > 0.5
    assert errors == {}


@pytest.mark.parametrize("name", ["duplicate_column", "derived_logarithm", "strong_chain_0.999"])
@pytest.mark.parametrize("has_noise", [False, True])
def test_copy_of_a_variable_removes_no_edge(name, has_noise):
    for seed in (101, 102):
        graph = search_case(CASES[name], MEDIUM, seed, has_noise).graph
        assert find_errors(CASES[name], graph).keys() == {"unresolved"}


def test_norm_bound_does_not_correlate_independent_causes():
    for seed in range(6):
        graph = search_case(CASES["collider_exact_sum"], (5_000,) * 12, seed).graph
        assert ("x", "y", ()) in {(test.x, test.y, test.given) for test in graph.separated}


def test_edge_that_a_common_effect_cancels_is_kept():
    case = create_random_network("linear", 8, 16)
    assert find_errors(case, search_case(case, MEDIUM).graph).keys() <= {"unresolved"}


def test_causal_order_adds_no_edge_for_a_hidden_confounder():
    """With few records, a cancelled edge explains either collider as well, so one may be unresolved."""
    graph = search_case(CASES["latent_confounder"], SMALL).graph
    errors = find_errors(CASES["latent_confounder"], graph)
    assert errors in ({}, {"unresolved": ["a-c (no edge)"]}, {"unresolved": ["b-d (no edge)"]})
    assert [mark for edge in list_marks(graph) for mark in edge[1:3]].count("arrow") >= 2
    assert list_marks(search_case(CASES["latent_confounder"], (300_000,) * 3).graph) == {
        ("a", "circle", "arrow", "b"),
        ("b", "arrow", "arrow", "c"),
        ("c", "arrow", "circle", "d"),
    }


def test_order_of_rows_columns_and_sites_changes_nothing():
    dictionary, tables = build_study(CASES["clinic"], SMALL, 1)
    reordered = {
        site: MemoryTable({name: column[::-1] for name, column in reversed(table.columns.items())})
        for site, table in reversed(tables.items())
    }
    first, second = (
        run_reference(PooledSites(dictionary, item, thread_count=1)).graph for item in (tables, reordered)
    )

    assert (first.edges, first.separated) == (second.edges, second.separated)


def test_tiers_orient_a_chain():
    settings = SearchSettings(knowledge=Knowledge(tiers=(("a",), ("b", "c", "d", "e", "f"))))
    graph = search_case(CASES["chain"], SMALL, settings=settings).graph

    assert list_marks(graph) == {("a", "circle", "arrow", "b")} | {
        (cause, "tail", "arrow", effect) for cause, effect in ("bc", "cd", "de", "ef")
    }


def create_incomplete_chain(missing_count):
    def generate_columns(rng, row_count, site_index):
        columns = draw_linear("a>b b>c", rng, row_count, site_index)
        columns["b"][:missing_count] = np.nan
        return columns

    return Case(generate_columns, "a>b b>c")


@pytest.mark.parametrize(("missing_count", "is_released"), [(9, False), (2_000, True)])
@pytest.mark.parametrize("has_noise", [False, True])
def test_missing_count_passes_the_count_gate(missing_count, is_released, has_noise):
    case = create_incomplete_chain(missing_count)
    result = search_case(case, (10_000,), has_noise=has_noise)

    assert bool(result.inspector.load_engine().marginal_answers[0]["missing_counts"][1]) == is_released
    assert_no_error(case, result.graph)


def test_small_chain_with_an_incomplete_mediator_has_no_error():
    case = create_incomplete_chain(2_000)
    assert_no_error(case, search_case(case, (10_000,), has_noise=False).graph)
