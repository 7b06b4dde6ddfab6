"""The order sampler against exact enumeration, and its behaviour at hubs and under knowledge."""

from itertools import permutations

import numpy as np
import pytest

from fedcausal.discovery.order.sampling import (
    _EDGE_LOG_ODDS,
    compute_precedence_shares,
    create_pairwise_model,
    measure_collider_shares,
    sample_orders,
)
from fedcausal.discovery.order.search import fit_parents
from testbed.search.gaussian import create_gaussian_tester, create_weights


def create_model(weights, error=0.0):
    correlations = create_gaussian_tester(weights).correlations
    return create_pairwise_model(correlations._replace(errors=correlations.errors + error))


def sample_positions(weights, must_precede=None, chain_count=40):
    must_precede = np.zeros(weights.shape, bool) if must_precede is None else must_precede
    model, start = create_model(weights), np.arange(len(weights))
    return np.vstack([sample_orders(model, start, must_precede, seed) for seed in range(chain_count)])


def compute_cost(model, order):
    return fit_parents(model, np.array(order)).costs.sum()


def test_samples_follow_the_distribution_that_enumeration_gives():
    weights = create_weights("abcde", {"ac": 0.5, "bc": 0.5, "cd": 0.4, "ed": 0.008})
    model, orders = create_model(weights), np.array(list(permutations(range(5))))
    probabilities = np.exp([-_EDGE_LOG_ODDS * compute_cost(model, order) for order in orders])
    positions = orders.argsort(axis=1)
    expected = np.average(positions[:, :, None] < positions[:, None, :], axis=0, weights=probabilities)

    shares = compute_precedence_shares(sample_positions(weights, chain_count=400))

    assert shares == pytest.approx(expected, abs=0.03)


@pytest.mark.parametrize(("error", "expected_cost"), [(0.0, 1.0), (10.0, 0.0)])
def test_pair_costs_at_most_one_edge_and_nothing_within_its_error(error, expected_cost):
    errors = np.zeros((3, 3))
    errors[0, 1] = errors[1, 0] = error
    model = create_model(create_weights("abc", {"ac": 1.0, "bc": 1.0}), errors)

    assert compute_cost(model, [2, 0, 1]) - compute_cost(model, [0, 1, 2]) == pytest.approx(
        expected_cost, abs=0.01
    )


def test_one_cancellation_among_many_effects_does_not_make_a_hub_a_collider():
    """The sparsest order has the hub after variables 1 and 2, whose edge cancels the path through it."""
    weights = np.zeros((21, 21))
    weights[0, 1:], weights[1, 2] = 0.5, -0.2

    assert measure_collider_shares(sample_positions(weights), np.array([[1, 0, 2]]))[0] < 0.3


def test_every_sample_obeys_the_knowledge():
    must_precede = np.zeros((3, 3), bool)
    must_precede[0, 1] = True

    positions = sample_positions(create_weights("abc", {"ba": 0.5, "ca": 0.5}), must_precede)

    assert compute_precedence_shares(positions)[0, 1] == 1
