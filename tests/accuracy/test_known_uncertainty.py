"""The method's support and power."""

import numpy as np
import pytest

from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_cases import add_noise, create_random_network, draw_binary
from testbed.accuracy_harness import Case, build_study, search_case
from tests.accuracy.test_known_instability import get_claims


def test_share_of_true_edges_is_near_their_support_if_that_is_low():
    claims = []
    for network_seed in range(30004, 30016):
        case = create_random_network("linear", 15, network_seed)
        true_pairs = set(map(frozenset, case.list_edges()))
        for edge in search_case(case, (30_000, 20_000, 25_000)).graph.edges:
            claims.append((edge.support, frozenset((edge.source, edge.target)) in true_pairs))
    for limit in (0.3, 0.6):
        support_sum, true_count = np.sum([(0, 0), *(item for item in claims if item[0] < limit)], axis=0)
        assert true_count <= support_sum + 3 * np.sqrt(support_sum), limit


@pytest.mark.parametrize("cause_count", [1, 9])
def test_weak_effect_beside_shared_causes_is_adjacent(cause_count):
    causes = [f"cause{index:02}" for index in range(cause_count)]

    def generate_columns(rng, row_count, site_index):
        values = rng.normal(size=(cause_count, row_count))
        score = values.sum(axis=0) / np.sqrt(cause_count)
        drug = draw_binary(rng, 1.3 * score - 1)
        return dict(
            zip(causes, values, strict=True), drug=drug, rate=add_noise(rng, 0.8 * score + 0.15 * drug)
        )

    graph = search_case(Case(generate_columns, ""), (200_000,) * 3).graph
    assert [edge.status for edge in graph.edges if {edge.source, edge.target} == {"drug", "rate"}] == [
        "adjacent"
    ]


def test_another_noise_draw_reverses_no_claim_in_a_small_study():
    case = create_random_network("latent", 25, 30438)
    columns = case.generate(np.random.default_rng(0), 10_000, 0)
    study = build_study(Case(lambda *_: columns, case.edges), (10_000,), 0)
    first, second = (
        get_claims(run_reference(PooledSites(*study, seed, thread_count=1)).graph) for seed in range(2)
    )
    opposites = {"adjacent", "separated"}, {"tail", "arrow"}
    assert [key for key, claim in first.items() if {claim, second.get(key)} in opposites] == []
