"""Open bugs that show between two graphs of one model. README.md describes each."""

from functools import cache

import pytest

from benchmarks.clinical.churn import search_with_plan
from benchmarks.scoring import get_marks
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_cases import create_random_network
from testbed.accuracy_harness import build_study
from tests.accuracy.test_known_errors import mark_open


def get_claims(graph):
    """Return the status of each pair (a frozenset), and the mark of each end (a tuple)."""
    claims = {frozenset((test.x, test.y)): "separated" for test in graph.separated}
    claims |= {frozenset((edge.source, edge.target)): edge.status for edge in graph.edges}
    return claims | get_marks(graph.edges)


@pytest.mark.parametrize(
    ("kind", "network_seed", "noise_seeds", "opposites"),
    [
        ("linear", 19, (0, 1), {"adjacent", "separated"}),
        ("linear", 16, (0, 2), {"tail", "arrow"}),
        ("latent", 158, (0, 1), {"adjacent", "separated"}),
    ],
)
def test_another_noise_draw_reverses_no_claim(kind, network_seed, noise_seeds, opposites):
    case = create_random_network(kind, 15, network_seed)
    dictionary, tables = build_study(case, (30_000, 20_000, 25_000), seed=1)

    first, second = (
        get_claims(run_reference(PooledSites(dictionary, tables, seed, thread_count=1)).graph)
        for seed in noise_seeds
    )

    assert [key for key, claim in first.items() if {claim, second.get(key)} == opposites] == []


@cache
def compute_marks_around_addition(network_seed, has_new_plan=False):
    """Return the (end, mark) pairs other than circles, before and after the site grows by a quarter."""
    case = create_random_network("linear", 15, network_seed)
    dictionary, tables = build_study(case, (100_000, 25_000), seed=1)
    first, added = tables.values()
    sites, grown = (PooledSites(dictionary, {"site": first}, 0, thread_count=1) for _ in range(2))
    grown.add_cohort("site", added)
    # An addition answers the committed plan, until most sites have new exports.
    graphs = (
        run_reference(sites).graph,
        run_reference(grown).graph if has_new_plan else search_with_plan(grown, sites),
    )
    return [{item for item in get_marks(graph.edges).items() if item[1] != "circle"} for graph in graphs]


UNSTABLE_SEEDS = 15, 17
MARK_UNSTABLE = mark_open("more records move one or two marks across the threshold of publication")


@pytest.mark.parametrize(
    "network_seed",
    [pytest.param(seed, marks=[MARK_UNSTABLE] * (seed == 15)) for seed in range(11, 23)],
)
def test_addition_from_the_same_model_changes_at_most_one_percent_of_marks(network_seed):
    before, after = compute_marks_around_addition(network_seed)
    assert len(before ^ after) <= 0.01 * len(before)


@pytest.mark.parametrize("network_seed", UNSTABLE_SEEDS)
def test_addition_from_the_same_model_changes_at_most_an_eighth_of_marks_and_reverses_none(network_seed):
    """Bounds the expected failure above, on the networks of seeds 11 to 22 whose marks change."""
    before, after = compute_marks_around_addition(network_seed)
    assert len(before) >= 10 and len(before ^ after) <= len(before) / 8
    assert dict(before - after).keys().isdisjoint(dict(after))


MARK_NEW_PLAN = mark_open("a new plan moves two or three marks across the threshold of publication")


@pytest.mark.parametrize(
    "network_seed",
    [pytest.param(seed, marks=[MARK_NEW_PLAN] * (seed in (12, 15, 16, 17))) for seed in range(11, 23)],
)
def test_addition_with_a_new_plan_changes_at_most_one_percent_of_marks(network_seed):
    before, after = compute_marks_around_addition(network_seed, has_new_plan=True)
    assert len(before ^ after) <= 0.01 * len(before)
