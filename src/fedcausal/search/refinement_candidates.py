"""Proposes the few tests that are worth repeating at row level.

Where moments are wrong, the set with the smallest moment effect is usually one in which two errors cancel,
not a true separator. A non-adjacent pair is separated by the parents of one of its ends, so the proposed
sets are estimates of those parents. See journal/row-level-selection.md.
"""

import math
from collections.abc import Iterator
from itertools import groupby

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.tester import Verdict
from fedcausal.search.facts import IndexKey
from fedcausal.search.runner import create_moment_batch
from fedcausal.search.skeleton import Skeleton

PHASE = "refinement"
MAX_PARENT_COUNT = 4
# No error of the moments that was measured came near this effect.
MAX_SUSPECT_EFFECT = 0.25
# A marginal effect below this says little about how much dependence a variable carries.
_MIN_RELEVANT_EFFECT = 0.02
# Each further test of the same edge is this many times less promising.
_RANK_PENALTY = 2.5


def count_arrowhead_votes(skeleton: Skeleton) -> NDArray[np.float64]:
    """Return votes[a, b] for an arrowhead at b on the edge a - b, from the unshielded triples.

    A triple counts with the strength of its weaker edge, so that false edges, which are weak, count little.
    """
    strengths, is_separated = skeleton.weakest.effect.astype(np.float64), skeleton.find_separated()
    votes = np.zeros(is_separated.shape)
    for middle in range(skeleton.variable_count):
        ends = skeleton.get_neighbors(middle)
        pairs = np.ix_(ends, ends)
        is_separator = (skeleton.weakest.given[pairs] == middle).any(axis=2)
        weights = np.minimum.outer(strengths[ends, middle], strengths[ends, middle]) * is_separated[pairs]
        collider_votes = (weights * ~is_separator).max(axis=1, initial=0)
        votes[ends, middle] += collider_votes
        # A non-collider with an arrowhead from one end passes it on to the other.
        passed_on = np.minimum(weights * is_separator, collider_votes[:, None]).max(axis=0, initial=0)
        votes[middle, ends] += 0.5 * passed_on * (collider_votes < passed_on)
    return votes


class TestProposer:
    """Proposals for one state of the skeleton. They are keys of moment tests."""

    def __init__(self, skeleton: Skeleton) -> None:
        self._skeleton = skeleton
        self._votes = count_arrowhead_votes(skeleton)

    def propose_removals(self, tested: set[IndexKey]) -> list[IndexKey]:
        """Return tests that may remove an edge, the most promising first, without those in `tested`."""
        skeleton = self._skeleton
        keys = [
            key
            for x, y in np.argwhere(np.triu(skeleton.is_adjacent & ~skeleton.is_protected)).tolist()
            if skeleton.weakest.effect[x, y] < MAX_SUSPECT_EFFECT
            for given in dict.fromkeys(self._list_sets(x, y))
            if given and (key := IndexKey(x, y, given)) not in tested
        ]
        outcomes = skeleton.run_tests(create_moment_batch(keys), PHASE)
        # An error of the moments is a fraction of the dependence that runs through the conditioners.
        ratios = {
            key: effect / self._measure_paths(key)
            for key, effect, verdict in zip(keys, outcomes.effect.tolist(), outcomes.verdict, strict=True)
            if verdict != Verdict.UNTESTABLE and effect < MAX_SUSPECT_EFFECT
        }
        scores = {}
        for (x, y), group in groupby(ratios, key=lambda key: (key.x, key.y)):
            weight = max(float(skeleton.weakest.effect[x, y]), _MIN_RELEVANT_EFFECT)
            for key in sorted(group, key=ratios.__getitem__):
                scores[key] = weight * math.sqrt(ratios[key])
                weight *= _RANK_PENALTY
        return sorted(scores, key=scores.__getitem__)

    def propose_restorations(self) -> list[IndexKey]:
        """Return separating tests that may be wrong, the most promising first.

        The pair has a significant, if small, moment effect given its separator, and the parents of neither
        end remove it. An effect whose sign differs between strata looks like this.
        """
        skeleton, weakest = self._skeleton, self._skeleton.weakest
        is_significant = weakest.effect > weakest.effect_upper - weakest.effect
        pairs = np.argwhere(
            np.triu(skeleton.find_separated() & ~weakest.site_specific & is_significant)
        ).tolist()
        keys = [
            IndexKey(x, y, self._select_parents(*ends, 0.5)) for x, y in pairs for ends in ((x, y), (y, x))
        ]
        outcomes = skeleton.run_tests(create_moment_batch(keys), PHASE)
        # The effect less half the margin of its interval, under the end's parents that give the least.
        bounds = (outcomes.effect - (outcomes.effect_upper - outcomes.effect) / 2).reshape(-1, 2).min(axis=1)
        keys = [weakest.get_key(*pairs[row]) for row in np.argsort(-bounds, kind="stable") if bounds[row] > 0]
        return [key for key in keys if key.given]

    def _measure_paths(self, key: IndexKey) -> float:
        """Return roughly how much dependence between x and y the conditioners can carry."""
        x_square, y_square = (
            math.fsum(
                effect * effect for effect in self._skeleton.marginal_effect[end, list(key.given)].tolist()
            )
            for end in (key.x, key.y)
        )
        return math.sqrt(x_square * y_square) + _MIN_RELEVANT_EFFECT

    def _list_sets(self, x: int, y: int) -> Iterator[tuple[int, ...]]:
        for end, other in ((x, y), (y, x)):
            yield self._select_parents(end, other, None)
            yield self._select_parents(end, other, 0.5)
            yield self._select_parents(end, other, 0.0)

    def _select_parents(self, end: int, other: int, vote_ratio: float | None) -> tuple[int, ...]:
        """Return the likely parents of `end` that matter most for its dependence on `other`.

        A neighbor qualifies with `vote_ratio` times as many votes for being a parent as for being a
        child, or with a majority of the votes if `vote_ratio` is None.
        """
        skeleton = self._skeleton
        neighbors = skeleton.get_neighbors(end)
        parent_votes, child_votes = self._votes[neighbors, end], self._votes[end, neighbors]
        qualifies = (
            parent_votes > child_votes if vote_ratio is None else parent_votes >= vote_ratio * child_votes
        )
        neighbors = neighbors[qualifies & (neighbors != other)]
        relevance = skeleton.marginal_effect[other, neighbors] + np.float32(_MIN_RELEVANT_EFFECT)
        scores = skeleton.weakest.effect[end, neighbors] * relevance
        parents: list[int] = []
        for neighbor in neighbors[np.argsort(-scores, kind="stable")].tolist():
            if len(parents) == min(MAX_PARENT_COUNT, skeleton.max_depth):
                break
            if skeleton.runner.coverage.get_sites([end, other, neighbor, *parents]):
                parents.append(neighbor)
        return tuple(sorted(parents))
