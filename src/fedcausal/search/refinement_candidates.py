"""Proposes, for each edge, the few conditioning sets that are worth a row-level test.

Where moments are wrong, the set with the smallest moment effect is usually one in which two errors cancel,
not a true separator. A non-adjacent pair is separated by the parents of one of its ends, so the proposals
are estimates of those parents. See journal/row-level-selection.md.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.tester import Verdict
from fedcausal.search.runner import IndexKey, create_moment_batch
from fedcausal.search.skeleton import Skeleton

PHASE = "refinement"
MAX_PARENT_COUNT = 4
# An error of the moments is a fraction of the dependence that runs through the conditioners, so a test
# is not proposed if its moment effect is above this, or above this multiple of that dependence.
MAX_SUSPECT_EFFECT = 0.25
MAX_SUSPECT_RATIO = 1.5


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


class SeparatorProposer:
    def __init__(self, skeleton: Skeleton) -> None:
        self._skeleton = skeleton
        self._votes = count_arrowhead_votes(skeleton)

    def propose_tests(self) -> list[IndexKey]:
        """Return the keys of moment tests to repeat at row level, the most promising first."""
        skeleton = self._skeleton
        keys = [
            IndexKey(int(x), int(y), given)
            for x, y in zip(*skeleton.list_edges(), strict=True)
            if not skeleton.is_protected[x, y]
            for given in dict.fromkeys(self._list_sets(x, y))
            if given
        ]
        outcomes = skeleton.run_tests(create_moment_batch(keys), PHASE)
        ratios = [
            float(effect) / self._measure_paths(key)
            for key, effect in zip(keys, outcomes.effect, strict=True)
        ]
        is_suspect = (outcomes.verdict != Verdict.UNTESTABLE) & (outcomes.effect < MAX_SUSPECT_EFFECT)
        rows = [row for row in np.flatnonzero(is_suspect).tolist() if ratios[row] < MAX_SUSPECT_RATIO]
        return [keys[row] for row in sorted(rows, key=ratios.__getitem__)]

    def _measure_paths(self, key: IndexKey) -> float:
        """Return roughly how much dependence between x and y the conditioners can carry."""
        effects = self._skeleton.marginal_effect
        x_effects, y_effects = (effects[end, list(key.given)].astype(np.float64) for end in (key.x, key.y))
        return max(float(np.sqrt((x_effects * x_effects).sum() * (y_effects * y_effects).sum())), 1e-6)

    def _list_sets(self, x: int, y: int) -> Iterator[tuple[int, ...]]:
        for end, other in ((x, y), (y, x)):
            yield self._select_parents(end, other, is_strict=True)
            yield self._select_parents(end, other, is_strict=False)

    def _select_parents(self, end: int, other: int, *, is_strict: bool) -> tuple[int, ...]:
        """Return the likely parents of `end` that matter most for its dependence on `other`."""
        skeleton = self._skeleton
        neighbors = skeleton.get_neighbors(end)
        neighbors = neighbors[neighbors != other]
        balance = self._votes[neighbors, end] - self._votes[end, neighbors]
        neighbors = neighbors[
            balance > 0 if is_strict else self._votes[neighbors, end] >= 0.5 * self._votes[end, neighbors]
        ]
        scores = skeleton.weakest.effect[end, neighbors] * (skeleton.marginal_effect[other, neighbors] + 0.02)
        parents: list[int] = []
        for neighbor in neighbors[np.argsort(-scores, kind="stable")].tolist():
            has_room = len(parents) < min(MAX_PARENT_COUNT, skeleton.max_depth)
            if has_room and skeleton.runner.coverage.get_sites([end, other, neighbor, *parents]):
                parents.append(neighbor)
        return tuple(sorted(parents))
