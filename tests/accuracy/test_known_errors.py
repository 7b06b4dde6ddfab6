"""Cases that have given wrong answers. README.md describes each expected failure."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.export.formats import export_graph
from fedcausal.protocol.graph_document import TestKey as Key
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from testbed.accuracy_cases import CASES, add_noise, hide_values
from testbed.accuracy_harness import Case, find_errors, search_case
from testbed.search.comparisons import compare_with_iod
from tests.accuracy.test_clinical_shapes import (
    EFFECTS,
    SITES,
    create_egfr_case,
    create_season_case,
    create_sparse_season_case,
    draw_binary,
    get_status,
    list_false_claims,
)
from tests.accuracy.test_omissions import (
    create_interaction_case,
    create_risk_score_case,
    create_symmetric_mask_case,
)
from tests.support.open_bugs import check_promise, mark_open_bug

MEDIUM = (100_000, 20_000, 50_000)


def mark_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def create_cancellation_case():
    def generate_columns(rng, row_count, site_index):
        a = rng.normal(size=row_count)
        b = add_noise(rng, 0.6 * a)
        return {"a": a, "b": b, "c": add_noise(rng, 0.7 * b - 0.418 * a)}

    return Case(generate_columns, "a>b b>c a>c")


@mark_open("paths that nearly cancel imitate a collider in every replicate")
def test_near_cancellation_gives_no_wrong_mark():
    case = create_cancellation_case()
    assert list_false_claims(case, search_case(case, MEDIUM).graph) == {}


def test_bound_of_a_separation_covers_the_direct_effect():
    """The partial correlation of a and c given b is -0.34."""
    separations = search_case(create_cancellation_case(), MEDIUM).graph.separated
    assert [item for item in separations if (item.x, item.y) == ("a", "c") and item.effect_upper < 0.3] == []


@mark_open("given age and creatinine, the path through egfr cancels the direct effect of male")
def test_cause_that_a_derived_variable_cancels_is_not_separated():
    graph = search_case(create_egfr_case(is_declared=True), SITES, seed=501).graph
    assert get_status(graph, "male", "death") != "separated"


def test_discrete_network_has_no_false_edge():
    case = CASES["random_tables_30_5"]
    assert "false" not in find_errors(case, search_case(case, MEDIUM).graph)


@pytest.mark.parametrize("name", ["exclusive_or", "collider_product"])
def test_cause_without_a_main_effect_is_not_separated(name):
    for seed in range(1, 9):
        assert "missed" not in find_errors(CASES[name], search_case(CASES[name], MEDIUM, seed).graph)


def test_rare_outcome_and_count_of_one_risk_score_are_not_dependent_given_all_causes():
    result = search_case(create_risk_score_case(8, 2, -5), MEDIUM)
    key = Key("death", "visits", tuple(f"z{index:02}" for index in range(8)))
    (test,) = result.inspector.decide_tests([key], Thresholds())
    assert test.summary.verdict != "dependent"


def test_interaction_that_many_effects_share_gives_no_false_edge():
    def generate_columns(rng, row_count, site_index):
        a, b = rng.normal(size=(2, row_count))
        effects = {
            name: add_noise(rng, a + (i % 2 * 1.5 - 0.5) * b + a * b) for i, name in enumerate(EFFECTS)
        }
        return {"a": a, "b": b} | effects

    case = Case(generate_columns, " ".join(f"{cause}>{name}" for cause in "ab" for name in EFFECTS))
    assert "false" not in find_errors(case, search_case(case, MEDIUM).graph)


def test_strong_interaction_at_small_sites_gives_no_false_claim():
    case = create_interaction_case((False, False), 1, draw_binary)
    for seed in range(8300, 8304):
        assert list_false_claims(case, search_case(case, (15_000,) * 4, seed).graph) == {}


@pytest.mark.parametrize(
    "parameters",
    [(False, 0.4, 12), (False, 1, 2, False)],
    ids=["false_edge", "false_separation"],
)
def test_cause_whose_high_and_low_values_are_missing_gives_no_false_claim(parameters):
    case = create_symmetric_mask_case(*parameters)
    for seed in range(8300, 8308):
        assert list_false_claims(case, search_case(case, MEDIUM, seed).graph) == {}


def test_moderate_season_at_small_sites_gives_no_false_claim():
    case = create_season_case(0.4)
    assert list_false_claims(case, search_case(case, (100_000,) * 3).graph) == {}


@pytest.mark.parametrize("seed", [1, 2])
def test_weak_season_at_small_sites_gives_no_false_claim(seed):
    case = create_season_case(0.15)
    assert list_false_claims(case, search_case(case, (100_000,) * 3, seed).graph) == {}


@pytest.mark.parametrize("seed", [1, 2])
def test_season_in_20_years_of_data_gives_no_false_claim(seed):
    def generate_columns(rng, row_count, site_index):
        time = rng.uniform(2004, 2024, row_count)
        return {"time": time} | {name: add_noise(rng, 0.3 * np.cos(2 * np.pi * time)) for name in "xy"}

    case = Case(generate_columns, "time>x time>y")
    assert list_false_claims(case, search_case(case, (100_000,) * 3, seed).graph) == {}


def test_season_in_sparse_variables_of_a_small_study_is_not_separated():
    case = create_sparse_season_case()
    assert list_false_claims(case, search_case(case, (8000,) * 3).graph) == {
        "missed": ["time-x (never_observed)", "time-y (never_observed)"]
    }


def create_sparse_mediator_case():
    def generate_columns(rng, row_count, site_index):
        a = rng.normal(size=row_count)
        b = add_noise(rng, 0.6 * a)
        return {"a": a, "b": hide_values(b, rng.random(row_count) < 0.9995), "c": add_noise(rng, 0.7 * b)}

    return Case(generate_columns, "a>b b>c", unreleased_variables=("b",))


def test_mediator_that_is_too_sparse_to_release_leaves_no_adjacent_edge():
    case = create_sparse_mediator_case()
    assert "false" not in find_errors(case, search_case(case, MEDIUM).graph)


def test_mediator_that_is_too_sparse_to_release_is_published_as_hidden():
    case = create_sparse_mediator_case()
    graph = search_case(case, MEDIUM).graph

    assert "Variables without any test, which count as hidden: b." in graph.notes
    assert graph.never_observed == (("a", "b"), ("b", "c"))
    assert graph.latent_variables == ("b",) and '"b" [latent]' in export_graph(graph, "dagitty").text
    assert find_errors(case, replace(graph, variables=("a", "c"))).keys() <= {"unresolved"}


@pytest.mark.parametrize(
    ("row_counts", "changed_site_count", "shift"),
    [
        ((100_000,) * 4, 2, 0.6),
        ((100_000,) * 4, 3, 0.6),
        pytest.param((400_000, 8_000, 8_000), 1, 0.3, marks=mark_open("no other site can contradict it")),
    ],
)
def test_change_of_equipment_within_a_cohort_gives_no_false_edge(row_counts, changed_site_count, shift):
    def generate_columns(rng, row_count, site_index):
        is_new = (np.arange(row_count) > 0.7 * row_count) & (site_index < changed_site_count)
        return {name: add_noise(rng, shift * is_new) for name in "xy"}

    case = Case(generate_columns, "")
    assert "false" not in find_errors(case, search_case(case, row_counts).graph)


def test_confounder_at_a_detection_limit_gives_no_false_edge():
    def generate_columns(rng, row_count, site_index):
        z = np.maximum(np.exp(rng.normal(-5.5, 1, row_count) + 5 * (rng.random(row_count) < 0.03)), 0.01)
        return {"z": z} | {f"y{index}": rng.normal(0.7 * np.log(z)) for index in range(7)}

    case = Case(generate_columns, " ".join(f"z>y{index}" for index in range(7)))
    for seed in range(1, 9):
        assert "false" not in find_errors(case, search_case(case, (1_000_000,) * 3, seed=seed).graph)


def test_cause_that_is_missing_by_its_own_value_gives_no_false_edge():
    def generate_columns(rng, row_count, site_index):
        z = rng.normal(size=row_count)
        effects = {f"y{index:02}": add_noise(rng, z) for index in range(12)}
        return effects | {"z": hide_values(z, draw_binary(rng, 3 * np.abs(z) - 3))}

    case = Case(generate_columns, " ".join(f"z>y{index:02}" for index in range(12)))
    assert "false" not in find_errors(case, search_case(case, MEDIUM).graph)


def test_overlap_gives_no_adjacent_edge_that_a_consistent_graph_lacks():
    assert not compare_with_iod(400291, 6)["adjacent_not_common"]


def test_true_edge_is_not_graded_doubtful():
    case = CASES["strong_chain_0.999"]
    true_pairs = set(map(frozenset, case.list_edges()))
    edges = search_case(case, MEDIUM).graph.edges
    assert "doubtful" not in {edge.grade for edge in edges if {edge.source, edge.target} in true_pairs}


def test_graph_does_not_depend_on_the_queries_of_earlier_searches():
    model = generate_model(
        get_scenario("registry", site_count=1, variable_count=20, total_row_count=150_000), 1
    )
    tables = {name: model.get_table(name) for name in model.site_names}
    searched, unsearched = (PooledSites(model.dictionary, tables, 1, thread_count=1) for _ in range(2))
    run_reference(searched, SearchSettings(variables=model.dictionary.names[:8]))

    assert run_reference(searched).graph == run_reference(unsearched).graph


@mark_open("tests that nearly fix a variable decide nothing")
def test_nearly_deterministic_chain_is_resolved():
    case = CASES["strong_chain_0.999"]
    assert find_errors(case, search_case(case, MEDIUM).graph) == {}


def test_strong_edge_is_adjacent_beside_an_incomplete_variable_that_cannot_explain_it():
    slopes = {f"y{index}": {"lab": 0.6} for index in range(3)}
    slopes |= {f"y{index}": {"age": 0.3, "lab": 0.06} for index in range(3, 6)}
    slopes |= {f"y{index}": {"age": 0.3, "y0": 0.1} for index in range(6, 9)}
    slopes = {"lab": {"age": 0.6}} | slopes

    def generate_columns(rng, row_count, site_index):
        columns = {"age": rng.normal(size=row_count)}
        for name, causes in slopes.items():
            columns[name] = add_noise(rng, sum(slope * columns[cause] for cause, slope in causes.items()))
        return columns | {"lab": hide_values(columns["lab"], draw_binary(rng, 0.7 * columns["age"]))}

    case = Case(generate_columns, " ".join(f"{cause}>{name}" for name in slopes for cause in slopes[name]))
    edges = search_case(case, MEDIUM, 8600).graph.edges
    adjacent_pairs = {frozenset((edge.source, edge.target)) for edge in edges if edge.status == "adjacent"}
    assert {frozenset(("age", name)) for name in ("y3", "y4", "y5")} <= adjacent_pairs


def test_cause_that_is_recorded_above_a_threshold_of_its_effect_gives_no_false_claim():
    def generate_columns(rng, row_count, site_index):
        z = rng.normal(size=row_count)
        effects = {f"y{index:02}": add_noise(rng, 0.4 * z) for index in range(8)}
        return effects | {"z": hide_values(z, effects["y00"] < 0)}

    case = Case(generate_columns, " ".join(f"z>y{index:02}" for index in range(8)))
    assert list_false_claims(case, search_case(case, MEDIUM, 8600).graph) == {}


@pytest.mark.parametrize(
    "name",
    [
        "shared_interaction",
        "fork_linear_costs",
        pytest.param("missing_mediator_99", marks=mark_open_bug("about 1 of 25 draws gives a false edge")),
        "ordinal_30_levels",
    ],
)
def test_cause_that_moments_omit_gives_no_false_edge_in_30_draws(name):
    case = CASES[name]
    seeds = [
        seed
        for seed in range(201, 231)
        if "false" in find_errors(case, search_case(case, MEDIUM, seed).graph)
    ]
    assert len(seeds) <= 1
    check_promise(not seeds, f"seeds {seeds} give a false edge")


@pytest.mark.parametrize(
    "variable_type",
    ["categorical", pytest.param("ordinal", marks=mark_open("no test bounds the levels without a contrast"))],
)
def test_cause_with_60_irregular_levels_gives_no_false_edge(variable_type):
    means = np.random.default_rng(1).normal(size=60)

    def generate_columns(rng, row_count, site_index):
        levels = rng.integers(0, len(means), row_count)
        return {"z": levels} | {name: add_noise(rng, means[levels]) for name in "xy"}

    case = Case(generate_columns, "z>x z>y", {"z": (variable_type, len(means))})
    for seed in range(1, 4):
        assert "false" not in find_errors(case, search_case(case, MEDIUM, seed).graph)
