"""The tables that a search plans around a variable with many neighbours."""

import numpy as np
import pytest
from fedcausal.discovery.row_level.allowance import Allowance
from fedcausal.discovery.row_level.tables import TablePlanner

from fedcausal.discovery.skeleton.state import create_outcomes
from fedcausal.protocol.dictionary import Dictionary
from testbed.search.gaussian import create_gaussian_tester
from tests.discovery.test_search_rules import create_draft, declare_binaries

# The variables 0 to 2 cause SHARED_CAUSE, which causes all later ones.
VARIABLE_COUNT, SHARED_CAUSE = 30, 3


def create_planner():
    """Return the skeleton, and a function that plans one round's trials for a share of the allowance."""
    weights = np.zeros((VARIABLE_COUNT, VARIABLE_COUNT))
    weights[:SHARED_CAUSE, SHARED_CAUSE] = weights[SHARED_CAUSE, SHARED_CAUSE + 1 :] = 0.3
    weights[[4, 5], 6] = 0.3
    tester = create_gaussian_tester(weights)
    dictionary = Dictionary(declare_binaries(f"v{index:02}" for index in range(VARIABLE_COUNT)))
    draft, allowance = create_draft(tester, dictionary)[1], Allowance(tester.site_variables)
    planner = TablePlanner(np.full(VARIABLE_COUNT, 2), tester.site_variables, np.array([1e12]))

    def plan_trials(share):
        trials = planner.plan_trials(draft.skeleton, draft.graph, allowance, share)
        keys = [trial.create_key(trial.members) for trial in trials]
        planner.record_outcomes(keys, create_outcomes(len(keys)))
        return trials

    return draft.skeleton, plan_trials


def test_table_of_a_shared_cause_omits_the_neighbors_that_it_separates_from_the_other_end():
    _, plan_trials = create_planner()

    members = {trial.x: trial.members for trial in plan_trials(1.0) if trial.y == SHARED_CAUSE}

    assert members == {0: {1, 2}, 1: {0, 2}, 2: {0, 1}, 6: {4, 5}}


@pytest.mark.parametrize("is_restored", [False, True])
def test_separations_that_share_a_member_get_more_tables_only_after_a_restored_edge(is_restored):
    skeleton, plan_trials = create_planner()
    outcomes, unexplained_pair = skeleton.weakest.outcomes, (28, 29)
    for pairs, effect, bias in (
        (np.triu(skeleton.is_separated), 0.02, 0.04),
        (unexplained_pair, 0.015, 0.005),
    ):
        outcomes.effect[pairs], outcomes.bias[pairs] = effect, bias
        outcomes.effect_upper[pairs] = effect + bias + 0.01

    def plan_pairs(share):
        pairs = [trial[:2] for trial in plan_trials(share) if SHARED_CAUSE in trial.members]
        return [pair for pair in pairs if not skeleton.is_edge[pair]]

    first_pairs = plan_pairs(0.6)
    skeleton.is_restored[unexplained_pair] = is_restored

    assert len(first_pairs) == VARIABLE_COUNT
    assert unexplained_pair in first_pairs
    assert bool(plan_pairs(0.85)) == is_restored
