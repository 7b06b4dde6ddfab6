"""Tests every pair given the parents of its later variable, and corrects the parents by those tests."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.order.search import Proposal
from fedcausal.discovery.sets import create_singletons
from fedcausal.discovery.skeleton.state import PairTests, Skeleton, Steps, list_pairs, request_tests
from fedcausal.graph.bitsets import pack_words
from fedcausal.independence.moment.covariances import Indices
from fedcausal.independence.parameters import MAX_CHANCE_CANCELLATION
from fedcausal.protocol.tester import Method, Verdict

_MAX_ROUND_COUNT = 8
# A variable gains at most this many parents in a round.
_MAX_ADDED_COUNT = 4
_SUBSET_SIZES = (8, 4, 2, 1, 0)


def repeat_separations(skeleton: Skeleton, original: Skeleton) -> Steps[None]:
    """In a replicate, repeat the tests that separate pairs in `original`, unless its own order joins them."""
    is_moment = original.weakest.methods == Method.MOMENT
    x, y = list_pairs(original.is_separated & is_moment & ~skeleton.is_proposed)
    sets = original.weakest.sets[x, y]
    skeleton.record_separations(x, y, sets, (yield request_tests(x, y, sets, "parents")))


def repeat_precise_separations(skeleton: Skeleton, original: Skeleton) -> Steps[None]:
    """Remove a replicate's proposed edges where the separator in `original` is too precise to be by chance.

    Its own order may never propose that set, but that is no evidence against it.
    """
    is_moment = original.weakest.methods == Method.MOMENT
    x, y = list_pairs(original.is_separated & is_moment & skeleton.is_edge & skeleton.is_proposed)
    sets = original.weakest.sets[x, y]
    outcomes = yield request_tests(x, y, sets, "parents")
    shown = skeleton.weakest.outcomes.effect[x, y]
    rows = np.flatnonzero((outcomes.effect_upper < MAX_CHANCE_CANCELLATION * shown) & ~outcomes.site_specific)
    skeleton.record_separations(x[rows], y[rows], sets[rows], outcomes.select_rows(rows))


def test_parents(skeleton: Skeleton, proposal: Proposal) -> Steps[NDArray[np.bool_]]:
    """Record one test for each edge. Return the parents, as [effect, cause]."""
    problem, variables = skeleton.problem, np.arange(len(skeleton.is_edge))
    is_candidate = problem.is_observed & skeleton.is_edge & (skeleton.positions[:, None] > skeleton.positions)
    is_required = problem.knowledge.is_required.T & is_candidate
    is_parent = (proposal.is_parent | is_required) & is_candidate
    y, x = np.nonzero(is_parent)
    strengths = problem.marginals.effect[y, x] + is_required[y, x]
    is_parent[y, x] = _rank_in_groups(y, -strengths) < problem.max_depth
    # A derived variable's parents are its inputs.
    derived = [key for key, inputs in problem.knowledge.inputs.items() if is_required[key, inputs].all()]
    is_derived = np.isin(variables, derived)
    is_parent[is_derived] &= is_required[is_derived]
    tests, was_removed, is_changed = PairTests(problem), np.zeros_like(is_parent), variables >= 0
    for remaining_count in reversed(range(_MAX_ROUND_COUNT)):
        y, x = np.nonzero(is_candidate & is_changed[:, None])
        sets = pack_words(is_parent)[y] & ~create_singletons(x, problem.word_count)
        sets = problem.coverage.restrict_sets(x, y, sets)
        outcomes = yield request_tests(x, y, sets, "parents")
        verdicts, is_member = outcomes.verdict, is_parent[y, x]
        # A derived variable whose inputs are all parents becomes a parent itself, and one of the inputs goes.
        is_determined = skeleton.find_determined(x, sets)
        verdicts[is_determined] = Verdict.UNTESTABLE
        tests.store_tests(x, y, sets, outcomes)
        if not remaining_count:
            break
        is_open = ~is_required[y, x] & ~is_derived[y]
        is_independent, is_dependent = verdicts == Verdict.INDEPENDENT, verdicts == Verdict.DEPENDENT
        is_redundant = (is_independent | ~outcomes.is_significant) & ~is_dependent & ~is_determined
        # Two parents can each make the other redundant, so after a first attempt they go one at a time.
        rows = np.flatnonzero(is_open & is_member & is_redundant)
        is_weakest = _rank_in_groups(y[rows], outcomes.effect[rows]) == 0
        removed = rows[is_weakest | is_independent[rows] & ~was_removed[y[rows], x[rows]]]
        rows = np.flatnonzero(is_open & ~is_member & (is_dependent | is_determined))
        limits = np.minimum(problem.max_depth - is_parent.sum(axis=1), _MAX_ADDED_COUNT)
        positions = _rank_in_groups(y[rows], -outcomes.effect_lower[rows])
        added = rows[(positions < limits[y[rows]]) & ((positions == 0) | ~was_removed[y[rows], x[rows]])]
        is_parent[y[removed], x[removed]], was_removed[y[removed], x[removed]] = False, True
        is_parent[y[added], x[added]] = True
        is_changed = np.isin(variables, y[np.append(removed, added)])
        if not is_changed.any():
            break
    y, x = np.nonzero(is_candidate)
    skeleton.record_tests(x, y, *tests.get_tests(x, y))
    yield from _test_subsets(skeleton, is_parent)
    skeleton.is_confirmed = is_parent & skeleton.is_proposed
    return is_parent


def _test_subsets(skeleton: Skeleton, is_parent: NDArray[np.bool_]) -> Steps[None]:
    """Test the pairs without a verdict or a proposed edge again, given the parents that matter most to them.

    A parent that few records have, or that nearly fixes its child, costs every test of the child its power.
    """
    problem, weakest = skeleton.problem, skeleton.weakest.outcomes
    is_open = skeleton.is_edge & ~skeleton.is_proposed & ~skeleton.is_required
    x, y = list_pairs(is_open & (weakest.verdict >= Verdict.INCONCLUSIVE))
    x, y = np.append(x, y), np.append(y, x)
    rows, members = np.nonzero(is_parent[y] & (np.arange(len(is_parent)) != x[:, None]))
    associations = problem.marginals.effect
    ranks = _rank_in_groups(rows, -associations[x[rows], members] * associations[y[rows], members])
    for size in _SUBSET_SIZES:
        is_given = np.zeros((len(x), len(is_parent)), np.bool_)
        is_given[rows, members] = ranks < size
        sets = problem.coverage.restrict_sets(x, y, pack_words(is_given))
        is_determined = skeleton.find_determined(x, sets) | skeleton.find_determined(y, sets)
        tested = np.flatnonzero(skeleton.is_edge[x, y] & ~is_determined)
        outcomes = yield request_tests(x[tested], y[tested], sets[tested], "parents")
        skeleton.record_separations(x[tested], y[tested], sets[tested], outcomes)


def _rank_in_groups(groups: Indices, values: NDArray[np.floating]) -> Indices:
    """Return each value's rank within its group. `groups` ascends."""
    ranks = np.empty(len(groups), np.int64)
    ranks[np.lexsort((values, groups))] = np.arange(len(groups)) - np.searchsorted(groups, groups)
    return ranks
