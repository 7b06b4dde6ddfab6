"""Doubts the imprecise edges that some set separates, whatever the order and the marks say.

With little power, or where sites differ much, the averaged correlations can fail to propose a pair's true
separator. A descent on the tests themselves finds it, but also finds sets that cancel a true edge by chance.
So it never removes an edge. See journal/separators.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.orientation.marks import ARROW, Graph
from fedcausal.discovery.run import Run
from fedcausal.discovery.sets import count_members, create_singletons
from fedcausal.discovery.skeleton.candidates import find_ancestry
from fedcausal.discovery.skeleton.state import (
    Skeleton,
    Steps,
    list_pairs,
    request_tests,
    select_least_in_groups,
)
from fedcausal.graph.bitsets import pack_words, unpack_words
from fedcausal.independence.moment.covariances import Indices
from fedcausal.independence.parameters import MAX_PROPOSED_BOUND, MIN_AUDITED_MARGIN
from fedcausal.protocol.tester import Verdict

_MAX_MEMBER_COUNT = 8
_MAX_STEP_COUNT = 5


def audit_edges(run: Run, supported: Graph) -> Steps[None]:
    """Add or remove the member that lowers the effect most, while any does.

    A descent starts from the weakest test's set, from no member, and from the more relevant half of them.
    For a strong edge, the ancestors that `supported` shows stay in the set, and its effects never join.
    """
    skeleton, problem, weakest = run.skeleton, run.skeleton.problem, run.skeleton.weakest.outcomes
    is_imprecise = weakest.effect_upper > (1 + MIN_AUDITED_MARGIN) * weakest.effect
    is_open = run.is_certain & ~skeleton.is_required & ~skeleton.is_restored
    x, y = list_pairs(is_open & is_imprecise)
    sets = skeleton.weakest.sets[x, y]
    ancestry = find_ancestry(supported, problem.knowledge.may_precede)
    is_given = unpack_words(sets, len(ancestry.is_known))
    # A wrong order gives supported marks too, and they would shield the weak false edges that it adds.
    is_strong = (weakest.effect[x, y] > MAX_PROPOSED_BOUND)[:, None]
    is_fixed = is_strong & is_given & (ancestry.is_known.T[x] | ancestry.is_known.T[y])
    is_later = ancestry.is_known | (supported.marks == ARROW)
    is_excluded = (is_later[x] | is_later[y]) & ~(ancestry.is_possible.T[x] | ancestry.is_possible.T[y])
    is_free = (is_given | ~(is_strong & is_excluded)) & ~is_fixed
    members, fixed = _rank_members(skeleton, x, y, is_given, is_free), pack_words(is_fixed)
    halves = fixed.copy()
    for column in members.T[: _MAX_MEMBER_COUNT // 2]:
        halves[column >= 0] |= create_singletons(column[column >= 0], problem.word_count)
    sets, pairs = np.vstack((sets, fixed, halves)), np.tile(np.arange(len(x)), 3)
    x, y, members = x[pairs], y[pairs], members[pairs]
    effects, is_valid = np.ones(len(x)), members >= 0
    for _ in range(_MAX_STEP_COUNT):
        descents, columns = np.nonzero(is_valid)
        tried = sets[descents] ^ create_singletons(members[descents, columns], problem.word_count)
        ends = x[descents], y[descents]
        is_tested = problem.coverage.count_holders(*ends, tried) > 0
        is_tested &= ~(skeleton.find_determined(ends[0], tried) | skeleton.find_determined(ends[1], tried))
        is_tested &= count_members(tried) <= problem.max_depth
        descents, tried = descents[is_tested], tried[is_tested]
        outcomes = yield request_tests(x[descents], y[descents], tried, "separators")
        is_contrary = (outcomes.verdict == Verdict.INDEPENDENT) & (
            ~outcomes.is_significant | outcomes.site_specific
        )
        rows = np.flatnonzero(is_contrary & (2 * outcomes.effect < weakest.effect[x[descents], y[descents]]))
        rows = rows[select_least_in_groups(pairs[descents[rows]], outcomes.effect_upper[rows])]
        found = descents[rows]
        skeleton.doubtful.store_tests(x[found], y[found], tried[rows], outcomes.select_rows(rows))
        rows = np.flatnonzero(
            (outcomes.verdict != Verdict.UNTESTABLE) & (outcomes.effect < effects[descents])
        )
        rows = rows[select_least_in_groups(descents[rows], outcomes.effect[rows])]
        sets[descents[rows]], effects[descents[rows]] = tried[rows], outcomes.effect[rows]
        is_valid &= (np.isin(np.arange(len(x)), descents[rows]) & ~np.isin(pairs, pairs[found]))[:, None]


def _rank_members(
    skeleton: Skeleton, x: Indices, y: Indices, is_given: NDArray[np.bool_], is_free: NDArray[np.bool_]
) -> Indices:
    """Return the variables that both ends depend on most, neighbours and given ones first, and then -1."""
    problem, effects = skeleton.problem, skeleton.weakest.outcomes.effect
    strengths = np.maximum(problem.marginals.effect, effects + effects.T)
    is_near = is_given | skeleton.is_edge[x] | skeleton.is_edge[y]
    is_allowed = problem.knowledge.may_precede.T[x] | problem.knowledge.may_precede.T[y]
    is_allowed &= is_free & problem.is_observed[x] & problem.is_observed[y]
    relevance = np.where(is_allowed, strengths[x] * strengths[y] + is_near, -1)
    members = np.argsort(-relevance, axis=1, kind="stable")[:, :_MAX_MEMBER_COUNT]
    return np.where(np.take_along_axis(relevance, members, axis=1) >= 0, members, -1)
