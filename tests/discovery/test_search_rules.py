"""One small case for each rule against chance cancellations. Each test fails without its rule."""

from dataclasses import dataclass

import numpy as np
import pytest
from fedcausal.discovery.checks.withdrawals import withdraw_claims
from fedcausal.discovery.row_level.allowance import Allowance
from fedcausal.discovery.row_level.outcomes import RowLevelKey, apply_row_level_tests, pack_sets
from fedcausal.discovery.row_level.refinement import refine_draft
from fedcausal.discovery.run import draft_graph, finish_graph, search_orders

from fedcausal.discovery.checks.finding import UnresolvedReason
from fedcausal.discovery.driver import Driver
from fedcausal.discovery.engine import define_problem
from fedcausal.discovery.orientation.facts import decide_triples
from fedcausal.discovery.skeleton.state import create_outcomes
from fedcausal.independence.records import RECORD_DTYPE
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.protocol.tester import Method, Verdict, create_batch
from testbed.search.cases import (
    create_random_dag,
    format_edges,
    get_marks,
    list_wrong_marks,
    pad_sets,
    run_search,
)
from testbed.search.gaussian import create_gaussian_tester, create_weights, draw_weights


@pytest.mark.parametrize("seed", [182, 249], ids=["opposite_fact", "edge_of_a_rival"])
def test_disputed_fact_gives_no_wrong_mark(seed):
    rng = np.random.default_rng(seed)
    dag = create_random_dag(rng, 7, 0, 3.5)

    result = run_search(create_gaussian_tester(draw_weights(rng, dag, low=0.1), margin=0.02))

    assert list_wrong_marks(get_marks(result.edges), dag) == []


def test_weak_edges_reveal_that_a_common_effect_cancels_an_edge():
    """Given c, a and b are independent. With c before b, the edges from u and v to c are under 0.04."""
    effects = {"ab": 0.15, "ac": 0.6, "bc": 0.27, "ub": 0.12, "vb": 0.12}

    result = run_search(create_gaussian_tester(create_weights("abcuv", effects)), list("abcuv"))

    assert ("a", "b") not in {(test.x, test.y) for test in result.separated}


@pytest.mark.parametrize("seed", [223, 236, 291])
def test_weak_edges_decide_between_orders_that_are_several_moves_apart(seed):
    rng = np.random.default_rng(seed)
    dag = create_random_dag(rng, 8, 0, 4)

    result = run_search(create_gaussian_tester(draw_weights(rng, dag, low=0.1)))

    assert list_wrong_marks(get_marks(result.edges), dag) == []


def declare_binaries(names):
    return tuple(Variable(name, "binary", ("0", "1")) for name in names)


def create_draft(tester, dictionary):
    driver = Driver(tester, None, None)
    problem = driver.run_steps(define_problem(tester, dictionary, SearchSettings()))
    return driver, driver.run_steps(draft_graph(problem, search_orders(problem)[0]))


def test_table_without_a_continuous_member_of_the_separator_restores_no_edge():
    """c and z separate a from b, with a remainder that the bias bound excuses. A table can hold only c."""
    effects = dict.fromkeys(("ca", "cb", "zu", "zv", "ua", "vb"), 0.8)
    tester = create_gaussian_tester(create_weights("abcuvz", effects))
    dictionary = Dictionary((*declare_binaries("abc"), *(Variable(name, "continuous") for name in "uvz")))
    driver, draft = create_draft(tester, dictionary)
    weakest = draft.skeleton.weakest
    weakest.sets[0, 1] = pack_sets([{2, 5}], 6)[0]
    weakest.outcomes.effect[0, 1], weakest.outcomes.bias[0, 1] = 0.02, 0.02
    weakest.outcomes.effect_upper[0, 1] = 0.05

    driver.run_steps(refine_draft(draft, dictionary, tester, Allowance(tester.site_variables)))

    assert draft.skeleton.is_separated[0, 1] and weakest.methods[0, 1] == Method.MOMENT


def separate_by_table(names, effects, given, error):
    """Return a driver, and a draft in which a table separates the first two variables."""
    tester = create_gaussian_tester(create_weights(names, effects))
    driver, draft = create_draft(tester, Dictionary(declare_binaries(names)))
    outcomes = create_outcomes(1)
    outcomes.verdict[0], outcomes.error[0], outcomes.effect_upper[0] = Verdict.INDEPENDENT, error, 4.5 * error
    apply_row_level_tests(draft.skeleton, [RowLevelKey(0, 1, frozenset(map(names.index, given)))], outcomes)
    assert draft.skeleton.is_separated[0, 1]
    return driver, draft


def test_table_without_a_common_cause_yields_to_a_larger_effect_of_moments():
    """The intervals of the two tests overlap."""
    driver, draft = separate_by_table("abz", {"ab": 0.05, "za": 0.5, "zb": 0.5}, "", error=0.01)

    assert driver.run_steps(finish_graph(draft, [])).skeleton.first_reasons[0, 1] == UnresolvedReason.PARENTS


def test_table_with_a_common_effect_separates_no_pair_that_its_causes_leave_dependent():
    driver, draft = separate_by_table("abcd", {"ab": 0.2, "ac": 0.5, "bc": 0.5, "dc": 0.5}, "c", error=0.01)

    assert driver.run_steps(finish_graph(draft, [])).skeleton.first_reasons[0, 1] == UnresolvedReason.PARENTS


@pytest.mark.parametrize(("error", "is_decided"), [(0.01, False), (0.001, True)])
def test_fact_of_a_table_that_contradicts_the_order_needs_higher_odds(error, is_decided):
    effects = {"ab": 0.3, "ac": 0.5, "bc": 0.5, "dc": 0.5}
    driver, draft = separate_by_table("abcd", effects, "c", error)

    facts = driver.run_steps(decide_triples(draft.skeleton, np.array([[0, 2, 1]])))

    assert (facts.strengths[0] > 0) == is_decided


@dataclass
class SeasonalTester:
    """The effects of the first variable have a shape that its polynomials lack."""

    inner: object

    def __getattr__(self, name):
        return getattr(self.inner, name)

    @property
    def is_irregular(self):
        is_irregular = self.inner.is_irregular
        is_irregular[0, 1:] = True
        return is_irregular


def test_two_effects_of_a_season_do_not_separate_it_from_a_third():
    tester = create_gaussian_tester(create_weights("abcd", {"ab": 0.5, "ac": 0.5, "bd": 0.5, "cd": 0.5}))

    assert "a o?o d" in format_edges(run_search(SeasonalTester(tester), list("abcd")).edges)


@pytest.mark.parametrize(
    ("effect", "verdict"), [(0.004, Verdict.INDEPENDENT), (0.0075, Verdict.INCONCLUSIVE)]
)
def test_effect_that_remains_without_the_strongest_site_is_never_plainly_independent(effect, verdict):
    """With all sites the pair is dependent. The search withdraws a `site_specific` separation of binaries."""
    records = np.zeros(1, RECORD_DTYPE)
    records["effect"], records["z_score"], records["standard_error"] = effect, effect / 0.002, 0.002
    records["all_sites_effect"], records["all_sites_z_score"], records["site_count"] = 0.024, 12, 8

    outcomes = VerdictRule(120, lambda _: records, Thresholds()).run_tests(
        create_batch([0], [1], pad_sets([()]))
    )

    assert (outcomes.verdict[0], outcomes.site_specific[0]) == (verdict, verdict == Verdict.INDEPENDENT)


@pytest.mark.parametrize(("effect", "doubt"), [(0.03, UnresolvedReason.NONE), (0.06, UnresolvedReason.BOUND)])
def test_wide_bias_bound_excuses_no_large_share_of_the_unconditional_effect(effect, doubt):
    tester = create_gaussian_tester(create_weights("abc", {"ac": 0.6, "cb": 0.6}))
    driver, draft = create_draft(tester, Dictionary(tuple(Variable(name, "continuous") for name in "abc")))
    outcomes = draft.skeleton.weakest.outcomes
    outcomes.effect[0, 1], outcomes.error[0, 1], outcomes.bias[0, 1] = effect, 0.002, 0.13
    outcomes.effect_upper[0, 1] = effect + 0.14

    driver.run_steps(withdraw_claims(draft.skeleton, draft.is_parent, draft.graph, []))

    assert draft.skeleton.first_reasons[0, 1] == doubt


def test_skeleton_keeps_every_finding_of_a_pair_with_its_test():
    _, draft = separate_by_table("abz", {"za": 0.5, "zb": 0.5}, "z", error=0.01)
    skeleton, tests = draft.skeleton, ((0, 1, frozenset({2})),)

    skeleton.add_findings(np.array([1]), np.array([0]), UnresolvedReason.BOUND)
    skeleton.add_findings(np.array([0]), np.array([1]), UnresolvedReason.INCOMPLETE, 2)

    assert skeleton.findings[0, 1] == [
        ((0, 1), UnresolvedReason.BOUND, tests, None),
        ((0, 1), UnresolvedReason.INCOMPLETE, tests, 2),
    ]
    assert skeleton.first_reasons[0, 1] == UnresolvedReason.BOUND
