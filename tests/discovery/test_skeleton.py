"""When one test removes an edge, and when it only puts the edge in doubt."""

import numpy as np
import pytest
from fedcausal.discovery.row_level.outcomes import RowLevelKey, apply_row_level_tests, pack_sets

from fedcausal.discovery.driver import Driver
from fedcausal.discovery.engine import define_problem
from fedcausal.discovery.order.search import Proposal
from fedcausal.discovery.orientation.facts import decide_triples
from fedcausal.discovery.skeleton.state import Skeleton, create_outcomes
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.tester import Verdict
from testbed.search.cases import create_oracle

A, B, C, D = range(4)


def create_skeleton(edges="a>b a>c b>c a>d b>d c>d"):
    """Return a skeleton whose order proposes `edges`. Each dependence has effect 0.5."""
    oracle, names = create_oracle(edges)
    dictionary = build_dictionary(Variable(name, "continuous") for name in names)
    driver = Driver(oracle, None, None)
    problem = driver.run_steps(define_problem(oracle, dictionary, SearchSettings()))
    is_parent = np.zeros((len(names), len(names)), bool)
    for word in edges.split():
        is_parent[names.index(word[2]), names.index(word[0])] = True
    return Skeleton(problem, Proposal(np.arange(len(names)), is_parent)), driver


def create_outcome(verdict, effect, error=0.001, bias=0.0, site_specific=False, count=1):
    outcomes, margin = create_outcomes(count), 4 * error + bias
    values = verdict, effect, max(effect - margin, 0), effect + margin, bias, error, 0, site_specific, False
    for column, value in zip(outcomes, values, strict=True):
        column[:] = value
    return outcomes


def record_test(skeleton, given, outcome, pair=(A, B)):
    x, y = np.array([pair]).T
    skeleton.record_tests(x, y, pack_sets([given], len(skeleton.is_edge)), outcome)


@pytest.mark.parametrize(("effect", "is_edge"), [(0.005, False), (0.06, True)])
def test_proposed_edge_stays_if_only_the_bias_bound_excuses_its_effect(effect, is_edge):
    skeleton, _ = create_skeleton()
    record_test(skeleton, [C], create_outcome(Verdict.INDEPENDENT, effect, bias=0.055))
    assert skeleton.is_edge[A, B] == skeleton.doubtful.is_set[A, B] == is_edge


@pytest.mark.parametrize("site_specific", [False, True])
def test_leaving_out_a_site_does_not_refute_a_shared_dependence(site_specific):
    skeleton, _ = create_skeleton()
    record_test(skeleton, [C], create_outcome(Verdict.DEPENDENT, 0.3))
    record_test(skeleton, [D], create_outcome(Verdict.INDEPENDENT, 0, site_specific=site_specific))
    assert skeleton.is_edge[A, B] == skeleton.doubtful.is_set[A, B] == site_specific


def test_tightest_doubt_stays():
    skeleton, _ = create_skeleton()
    record_test(skeleton, [], create_outcome(Verdict.DEPENDENT, 0.1))
    record_test(skeleton, [C], create_outcome(Verdict.INDEPENDENT, 0, error=0.01))
    record_test(skeleton, [D], create_outcome(Verdict.INCONCLUSIVE, 0.03, error=0.05))
    assert np.array_equal(skeleton.doubtful.sets[A, B], pack_sets([[C]], 4)[0])


@pytest.mark.parametrize(("second_set", "is_edge"), [({B}, True), ({D}, False)])
def test_near_copies_do_not_remove_each_others_edge(second_set, is_edge):
    skeleton, _ = create_skeleton()
    for pair in ((A, B), (A, C)):
        record_test(skeleton, [], create_outcome(Verdict.DEPENDENT, 0.5), pair)
    keys = [RowLevelKey(A, B, frozenset({C})), RowLevelKey(A, C, frozenset(second_set))]
    apply_row_level_tests(skeleton, keys, create_outcome(Verdict.INDEPENDENT, 0, count=2))
    assert skeleton.is_edge[A, [B, C]].tolist() == [is_edge] * 2


@pytest.mark.parametrize(
    ("effect", "error", "is_against_order", "is_decided"),
    [(0, 0.05, False, True), (0.19, 0.05, False, False), (0, 0.05, True, False), (0, 0.005, True, True)],
)
def test_collider_needs_odds_against_a_cancellation(effect, error, is_against_order, is_decided):
    skeleton, driver = create_skeleton("a>c b>c")
    record_test(skeleton, [], create_outcome(Verdict.INDEPENDENT, effect, error))
    skeleton.is_proposed[A, B] = is_against_order
    facts = driver.run_steps(decide_triples(skeleton, np.array([[A, C, B]])))
    assert (facts.strengths[0] > 0) == is_decided
