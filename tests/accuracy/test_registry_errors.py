"""Studies of the development registry in which a derived variable or a subgroup gave a false claim."""

import numpy as np
import pytest

from benchmarks.clinical.development_generator import Registry
from benchmarks.clinical.development_mechanisms import compute_egfr
from fedcausal.protocol.dictionary import Derivation, Subgroup
from fedcausal.protocol.roster import NoisePlan
from fedcausal.simulation.reference import ONE_OFF_NOISE_PLAN, PooledSites, run_reference
from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, search_case
from tests.accuracy.test_clinical_shapes import draw_binary, get_status
from tests.support.open_bugs import check_promise, mark_open_bug

# Variables, sites and rows.
SMALL_SIZE, MEDIUM_SIZE = (40, 8, 200_000), (50, 8, 3_000_000)
# Stands in for a study with many more rows.
LOW_NOISE_PLAN = NoisePlan(125.0, floor_share=1.0)


def search_registry(seed, size=MEDIUM_SIZE, noise_plan=ONE_OFF_NOISE_PLAN):
    registry = Registry(seed, *size)
    sites = PooledSites(registry.dictionary, registry.tables, seed, noise_plan, 1)
    return run_reference(sites).graph


@pytest.fixture(scope="module")
def graph():
    return search_registry(47)


def test_two_effects_of_a_derived_variable_before_its_inputs_are_not_adjacent(graph):
    assert get_status(graph, "dx_008", "dx_012") != "adjacent"


def test_edge_that_keeps_its_effect_given_a_later_variable_is_adjacent():
    assert get_status(search_registry(1813, SMALL_SIZE), "age", "weight") == "adjacent"


def test_selector_is_not_adjacent_to_an_effect_of_its_subgroup_behind_a_mediator(graph):
    assert "adjacent" not in {get_status(graph, "sex", name) for name in ("event_006", "lab_005")}


@pytest.mark.parametrize(
    ("seed", "pair"),
    [
        (30, ("sex", "dx_011")),
        (28, ("egfr", "lab_001")),
        pytest.param(
            60, ("age", "rx_009"), marks=mark_open_bug("over half of the noise's draws give this edge")
        ),
        (54, ("age", "rx_006")),
    ],
    ids=[
        "subgroup_cause_after_its_effect",
        "family_without_an_input",
        "small_effect_without_sampled_edge",
        "significant_bias_of_a_challenge",
    ],
)
def test_pair_without_an_edge_is_not_adjacent_at_low_noise(seed, pair):
    status = get_status(search_registry(seed, noise_plan=LOW_NOISE_PLAN), *pair)
    check_promise(status != "adjacent", f"{pair} is adjacent")


def test_selector_is_not_adjacent_to_a_uniformly_distributed_effect_of_its_subgroup():
    def generate_columns(rng, row_count, site_index):
        female, age = rng.random(row_count) < 0.5, rng.uniform(-1.7, 1.7, row_count)
        diagnosis = draw_binary(rng, 0.4 * age - 1.5)
        value = 0.5 * (female & diagnosis) + rng.uniform(-1.7, 1.7, row_count)
        return {"female": female, "age": age, "diagnosis": np.where(female, diagnosis, np.nan), "lab": value}

    subgroups = (Subgroup("diagnosis", "female", ("1",)),)
    case = Case(generate_columns, "", {"diagnosis": ("binary", 2)}, subgroups=subgroups)
    assert get_status(search_case(case, (100_000,) * 4, 1701).graph, "female", "lab") == "unresolved"


def test_effect_of_a_derived_variable_before_its_inputs_gets_no_false_claim():
    graph = search_registry(44, noise_plan=LOW_NOISE_PLAN)

    assert get_status(graph, "dx_005", "height") != "adjacent"
    assert get_status(graph, "dx_005", "bmi") != "separated"


def test_input_is_not_separated_given_a_derived_variable_that_is_unresolved():
    graph = search_registry(7, SMALL_SIZE)
    assert [get_status(graph, name, "follow_up_002") for name in ("egfr", "sex")] == ["unresolved"] * 2


def test_effect_of_a_threshold_of_egfr_is_neither_adjacent_to_creatinine_nor_separated_from_egfr():
    def generate_columns(rng, row_count, site_index):
        age, male = rng.normal(60, 14, row_count), rng.random(row_count) < 0.5
        creatinine = np.exp(rng.normal(0.22 * male + 0.004 * (age - 85), 0.35))
        egfr = compute_egfr(creatinine, age, male)
        columns = {"age": age, "male": male, "creatinine": creatinine, "egfr": egfr}
        columns |= {f"h{index}": add_noise(rng, np.log(creatinine)) for index in range(6)}
        return columns | {"drug": draw_binary(rng, 0.6 * (egfr < 30) - 2)}

    case = Case(generate_columns, "", derivations=(Derivation("egfr", ("age", "creatinine", "male")),))
    graph = search_case(case, (300_000,) * 3).graph

    assert get_status(graph, "creatinine", "drug") != "adjacent"
    assert get_status(graph, "egfr", "drug") != "separated"


@mark_open_bug("every sampled order puts a common effect first, and given it the edge cancels")
def test_bound_covers_an_effect_that_a_wrong_order_cancels():
    """The bound misses with about half of the noise's draws."""
    registry, bounds = Registry(1308, *SMALL_SIZE), []
    for noise_seed in range(1308, 1312):
        sites = PooledSites(registry.dictionary, registry.tables, noise_seed, ONE_OFF_NOISE_PLAN, 1)
        separations = run_reference(sites).graph.separated
        bounds += [item.effect_upper for item in separations if (item.x, item.y) == ("dx_000", "sex")]
    # The true partial correlation is 0.146.
    check_promise(min(bounds, default=1) > 0.14, f"the separation has the bound {bounds}")


@mark_open_bug("a direct effect of height cancels its path through bmi, so weight alone explains the records")
def test_effect_of_a_derived_variable_and_another_input_is_not_adjacent_to_the_main_input():
    def generate_columns(rng, row_count, site_index):
        weight, height = rng.normal(size=(2, row_count))
        bmi = weight - 0.6 * height
        return {
            "weight": weight,
            "height": height,
            "bmi": bmi,
            "y": add_noise(rng, 0.3 * bmi + 0.18 * height),
        }

    case = Case(generate_columns, "", derivations=(Derivation("bmi", ("height", "weight")),))
    status = get_status(search_case(case, (100_000,) * 3).graph, "weight", "y")
    check_promise(status != "adjacent", "weight and y are adjacent")


def test_effect_of_egfr_and_age_is_not_adjacent_to_creatinine():
    status = get_status(search_registry(28), "creatinine", "event_004")
    assert status != "adjacent"
