"""The order search on exact correlations, and the ridges that keep pooled correlations positive definite."""

import numpy as np
import pytest

from fedcausal.discovery.order.search import propose_order
from fedcausal.numerics.matrices import find_ridges
from fedcausal.protocol.tester import Correlations
from testbed.search.cases import create_random_dag
from testbed.search.gaussian import create_gaussian_tester, create_weights, draw_weights


def propose_for_weights(weights, observed_count=None, order=None, must_precede=None):
    count = observed_count or len(weights)
    return propose_order(
        create_gaussian_tester(weights, count).correlations,
        [np.arange(count) if order is None else np.array(order)],
        np.zeros((count, count), bool) if must_precede is None else must_precede,
        False,
    )


@pytest.mark.parametrize(("variable_count", "mean_degree"), [(10, 3), (30, 8), (70, 4)])
def test_parents_are_the_neighbors_of_the_dag_and_precede_their_children(variable_count, mean_degree):
    rng = np.random.default_rng(variable_count)
    dag = create_random_dag(rng, variable_count, 0, mean_degree)

    proposal = propose_for_weights(draw_weights(rng, dag))

    assert (proposal.is_parent | proposal.is_parent.T)[dag].all()
    assert proposal.is_parent.sum() <= 1.02 * dag.sum()
    assert sorted(proposal.order) == list(range(variable_count))
    assert not np.triu(proposal.is_parent[np.ix_(proposal.order, proposal.order)]).any()


def test_common_effect_moves_behind_its_causes():
    proposal = propose_for_weights(create_weights("abc", {"ba": 0.5, "ca": 0.5}))

    assert proposal.order[-1] == 0
    assert np.argwhere(proposal.is_parent).tolist() == [[0, 1], [0, 2]]


def test_order_obeys_knowledge_that_costs_an_edge():
    must_precede = np.zeros((3, 3), bool)
    must_precede[0, 1:] = True

    proposal = propose_for_weights(create_weights("abc", {"ba": 0.5, "ca": 0.5}), must_precede=must_precede)

    assert (proposal.order[0], proposal.is_parent.sum()) == (0, 3)


def test_variable_outside_the_order_is_no_parent():
    proposal = propose_for_weights(create_weights("abc", {"ab": 0.5, "bc": 0.5}), order=[0, 2])

    assert (proposal.is_parent.sum(), proposal.is_parent[[0, 2], [2, 0]].sum()) == (1, 1)


@pytest.mark.parametrize(("error", "edge_count"), [(0.001, 1), (0.1, 0), (np.inf, 0)])
def test_correlation_within_its_error_proposes_no_parent(error, edge_count):
    matrix, errors = np.eye(6), np.zeros((6, 6))
    matrix[[0, 1], [1, 0]], errors[[0, 1], [1, 0]] = 0.2 * (error < np.inf), error

    proposal = propose_order(
        Correlations(np.arange(7), matrix, errors), [np.arange(6)], np.zeros((6, 6), bool), False
    )

    assert proposal.is_parent.sum() == edge_count


def test_any_feature_of_a_variable_makes_it_a_neighbor():
    matrix = np.eye(5)
    matrix[[2, 3], [3, 2]] = 0.3

    proposal = propose_order(
        Correlations(np.array([0, 3, 4, 5]), matrix, np.zeros((5, 5))),
        [np.arange(3)],
        np.zeros((3, 3), bool),
        False,
    )

    assert np.argwhere(proposal.is_parent | proposal.is_parent.T).tolist() == [[0, 1], [1, 0]]


def test_regular_matrix_gets_no_ridge():
    matrix = np.corrcoef(np.random.default_rng(0).normal(size=(8, 100)))

    assert find_ridges(matrix, 0.005) == pytest.approx(np.zeros(8), abs=0.001)


@pytest.mark.parametrize(
    "block", [np.ones((3, 3)), [[1, 0.9, -0.9], [0.9, 1, 0.9], [-0.9, 0.9, 1]]], ids=["copies", "indefinite"]
)
def test_ridges_repair_only_the_rows_that_need_them(block):
    matrix = np.eye(6)
    matrix[:3, :3] = block
    least_ridge = -np.linalg.eigvalsh(matrix)[0]

    ridges = find_ridges(matrix, 0.005)

    assert np.linalg.eigvalsh(matrix + np.diag(ridges))[0] > 0
    assert (1 / np.linalg.inv(matrix + np.diag(ridges)).diagonal()).min() > 0.0025
    assert ridges[:3].sum() < 3.3 * least_ridge + 0.02
    assert ridges[3:] == pytest.approx(np.zeros(3), abs=0.001)


def test_best_of_several_starts_is_proposed():
    """With one start, some orders end in a local optimum that has more edges."""
    rng, must_precede = np.random.default_rng(0), np.zeros((12, 12), bool)
    edge_counts = []
    for _ in range(20):
        weights = draw_weights(rng, create_random_dag(rng, 12, 0, 5))
        correlations = create_gaussian_tester(weights).correlations
        orders = [rng.permutation(12) for _ in range(4)]
        edge_counts.append(
            [
                propose_order(correlations, orders[:count], must_precede, False).is_parent.sum()
                for count in (1, 4)
            ]
        )
    one_start, four_starts = np.sum(edge_counts, axis=0)

    assert four_starts < one_start
