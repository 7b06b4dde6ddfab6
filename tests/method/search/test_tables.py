"""The tables that a search plans around a variable with many neighbours."""

import numpy as np

from fedcausal.method.search.allowance import Allowance
from fedcausal.method.search.tables import TablePlanner
from fedcausal.protocol.dictionary import Dictionary
from tests.method.search.gaussian import create_gaussian_tester
from tests.method.search.test_search_rules import create_draft, declare_binaries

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
    return draft.skeleton, lambda share: planner.plan_trials(draft.skeleton, draft.graph, allowance, share)


def test_table_of_a_shared_cause_omits_the_neighbors_that_it_separates_from_the_other_end():
    _, plan_trials = create_planner()

    members = {trial.x: trial.members for trial in plan_trials(1.0) if trial.y == SHARED_CAUSE}

    assert members == {0: {1, 2}, 1: {0, 2}, 2: {0, 1}, 6: {4, 5}}


def test_separations_that_share_a_member_get_a_limited_number_of_tables():
    """The effect of the last pair is the smallest, but only it exceeds its bias bound."""
    skeleton, plan_trials = create_planner()
    outcomes, last_pair = skeleton.weakest.outcomes, (VARIABLE_COUNT - 2, VARIABLE_COUNT - 1)
    for pairs, effect, bias in ((np.triu(skeleton.is_separated), 0.02, 0.04), (last_pair, 0.015, 0.005)):
        outcomes.effect[pairs], outcomes.bias[pairs] = effect, bias
        outcomes.effect_upper[pairs] = effect + bias + 0.01

    trials = [*plan_trials(0.6), *plan_trials(0.85)]

    pairs = [
        trial[:2] for trial in trials if SHARED_CAUSE in trial.members and not skeleton.is_edge[trial[:2]]
    ]
    assert len(pairs) == VARIABLE_COUNT and last_pair in pairs
