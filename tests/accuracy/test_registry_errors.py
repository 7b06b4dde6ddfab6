"""Studies of the development registry in which a derived variable or a subgroup gave a false claim."""

import pytest

from benchmarks.clinical.development_generator import Registry
from fedcausal.protocol.roster import NoisePlan
from fedcausal.simulation.reference import ONE_OFF_NOISE_PLAN, PooledSites, run_reference
from tests.accuracy.test_clinical_shapes import get_status

# Variables, sites and rows.
SMALL_SIZE, MEDIUM_SIZE = (40, 8, 200_000), (50, 8, 3_000_000)
# Stands in for a study with many more rows.
LOW_NOISE_PLAN = NoisePlan(125.0, floor_share=1.0)


def search_registry(seed, size=MEDIUM_SIZE, noise_plan=ONE_OFF_NOISE_PLAN):
    registry = Registry(seed, *size)
    return run_reference(PooledSites(registry.dictionary, registry.tables, seed, noise_plan, 1)).graph


def test_selector_is_not_adjacent_to_an_effect_of_its_subgroup_behind_a_mediator():
    graph = search_registry(47)
    assert "adjacent" not in {get_status(graph, "sex", name) for name in ("event_006", "lab_005")}


@pytest.mark.parametrize(
    ("seed", "pair"),
    [(30, ("sex", "dx_011")), (28, ("egfr", "lab_001")), (60, ("age", "rx_009"))],
    ids=["subgroup_cause_after_its_effect", "family_without_an_input", "small_effect_without_sampled_edge"],
)
def test_pair_without_an_edge_is_not_adjacent_at_low_noise(seed, pair):
    assert get_status(search_registry(seed, noise_plan=LOW_NOISE_PLAN), *pair) != "adjacent"


def test_effect_of_a_derived_variable_before_its_inputs_gets_no_false_claim():
    graph = search_registry(44, noise_plan=LOW_NOISE_PLAN)

    assert get_status(graph, "dx_005", "height") != "adjacent"
    assert get_status(graph, "dx_005", "bmi") != "separated"


def test_input_is_not_separated_given_a_derived_variable_that_is_unresolved():
    graph = search_registry(7, SMALL_SIZE)
    assert [get_status(graph, name, "follow_up_002") for name in ("egfr", "sex")] == ["unresolved"] * 2
