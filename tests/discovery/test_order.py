"""The consensus of the sampled orders, on exact correlations."""

import numpy as np
import pytest

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.hubs import list_joint_causes
from fedcausal.discovery.order.orders import find_orders
from fedcausal.discovery.order.sampling import create_pairwise_model
from fedcausal.discovery.order.search import fit_parents
from fedcausal.protocol.settings import Knowledge
from fedcausal.protocol.tester import Correlations
from testbed.search.cases import create_dictionary, create_names, create_random_dag
from testbed.search.gaussian import compute_covariance, create_gaussian_tester, create_weights, draw_weights


def find_consensus(weights, **knowledge):
    """Return the order, and [effect, cause] of its parents."""
    dictionary = create_dictionary(create_names(len(weights)))
    summary = create_gaussian_tester(weights).build_inputs(dictionary).summary
    order = find_orders(summary, IndexedKnowledge(Knowledge(**knowledge), dictionary)).consensus
    return order, fit_graph(summary.order_correlations, order)


def fit_graph(correlations, order):
    return fit_parents(create_pairwise_model(correlations), np.array(order)).is_parent


@pytest.mark.parametrize(("variable_count", "mean_degree"), [(10, 3), (30, 8), (70, 4)])
def test_parents_are_the_neighbors_of_the_dag_and_precede_their_children(variable_count, mean_degree):
    rng = np.random.default_rng(variable_count)
    dag = create_random_dag(rng, variable_count, 0, mean_degree)

    order, is_parent = find_consensus(draw_weights(rng, dag))

    assert (is_parent | is_parent.T)[dag].all()
    assert is_parent.sum() <= 1.02 * dag.sum()
    assert sorted(order) == list(range(variable_count))
    assert not np.triu(is_parent[np.ix_(order, order)]).any()


def test_common_effect_moves_behind_its_causes():
    order, is_parent = find_consensus(create_weights("abc", {"ba": 0.5, "ca": 0.5}))

    assert (order[-1], np.argwhere(is_parent).tolist()) == (0, [[0, 1], [0, 2]])


def test_order_obeys_knowledge_that_costs_an_edge():
    weights = create_weights("abc", {"ba": 0.5, "ca": 0.5})

    order, is_parent = find_consensus(weights, tiers=(("v0000",), ("v0001", "v0002")))

    assert (order[0], is_parent.sum()) == (0, 3)


def test_variable_outside_the_order_is_no_parent():
    is_parent = fit_graph(
        create_gaussian_tester(create_weights("abc", {"ab": 0.5, "bc": 0.5})).correlations, [0, 2]
    )

    assert np.argwhere(is_parent).tolist() == [[2, 0]]


@pytest.mark.parametrize(("error", "edge_count"), [(0.001, 1), (0.1, 0), (np.inf, 0)])
def test_correlation_within_its_error_proposes_no_parent(error, edge_count):
    matrix, errors = np.eye(6), np.zeros((6, 6))
    matrix[[0, 1], [1, 0]], errors[[0, 1], [1, 0]] = 0.2 * (error < np.inf), error

    assert fit_graph(Correlations(np.arange(7), matrix, errors), range(6)).sum() == edge_count


def test_any_feature_of_a_variable_makes_it_a_neighbor():
    matrix = np.eye(5)
    matrix[[2, 3], [3, 2]] = 0.3

    is_parent = fit_graph(Correlations(np.array([0, 3, 4, 5]), matrix, np.zeros((5, 5))), range(3))

    assert np.argwhere(is_parent).tolist() == [[1, 0]]


def test_hub_is_no_effect_of_two_children_whose_paths_cancel():
    """Variable 0 causes all others, and 1 causes 2 and 3. The edge from 2 to 3 cancels their correlation."""
    weights = np.zeros((14, 14))
    weights[0, 1:], weights[1, 2:4] = 0.6, 0.4
    covariance = compute_covariance(weights)
    weights[2, 3] = -covariance[2, 3] / covariance[2, 2]
    dictionary = create_dictionary(create_names(len(weights)))
    summary = create_gaussian_tester(weights).build_inputs(dictionary).summary

    assert list(list_joint_causes(summary, weights.T != 0)) == []
