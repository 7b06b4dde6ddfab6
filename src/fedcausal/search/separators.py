"""Which variables could still separate an adjacent pair, given the marks.

If X and Y are not adjacent in the true graph over all variables, one of three cases holds:

- X is an ancestor of Y, and the parents of Y separate them;
- Y is an ancestor of X, and the parents of X separate them;
- neither is, and then both D-Sep(X, Y) and D-Sep(Y, X) separate them. D-Sep(X, Y) holds the ancestors
  of X or Y that a path of colliders, all of them such ancestors, joins to X.

The marks rule out cases and members. A pair that is never observed may be an edge with any marks.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.graph.bitsets import create_bitset, find_reachable, list_members, pack_rows, unpack_rows
from fedcausal.graph.marks import Mark
from fedcausal.search.orientation import Orientation
from fedcausal.search.skeleton import Skeleton


class SeparatorPools(NamedTuple):
    """Bitsets of variables. If any set separates the pair, then so does a subset of each pool of one case."""

    cases: tuple[tuple[int, ...], ...]
    # Every possible ancestor of the pair. A subset may separate it where no site holds a pool.
    ancestors: int


class PoolFinder:
    def __init__(
        self,
        skeleton: Skeleton,
        orientation: Orientation,
        may_precede: NDArray[np.bool_],
        allow_confounding: bool,
    ) -> None:
        self._marks = orientation.graph.marks
        self._allow_confounding = allow_confounding
        # A variable that no test reaches counts as hidden.
        is_active = skeleton.is_observed.any(axis=1)
        is_possible = np.outer(is_active, is_active) & ~skeleton.find_separated()
        np.fill_diagonal(is_possible, False)
        # [a, b]: the mark at b may be a tail, or an arrowhead.
        descendants = orientation.graph.find_descendants()
        nonancestors = orientation.graph.find_nonancestors(descendants)
        may_be_tail = is_possible & may_precede.T & ~unpack_rows(nonancestors, len(descendants))
        may_be_arrow = is_possible & ~unpack_rows(descendants, len(descendants)).T
        self._neighbors = pack_rows(is_possible)
        self.possible_parents = pack_rows(may_be_tail)
        self._incoming = pack_rows(may_be_arrow.T)
        self._spouses = pack_rows(may_be_arrow & may_be_arrow.T)
        self._continuations = [
            {previous: create_bitset(following) for previous, following in noncolliders.items()}
            for noncolliders in orientation.facts.noncolliders
        ]

    def find_pools(self, x: int, y: int) -> SeparatorPools:
        others = ~(1 << x | 1 << y)
        ancestors_of = {
            node: find_reachable(self.possible_parents, 1 << node, others) & others for node in (x, y)
        }
        ancestors = ancestors_of[x] | ancestors_of[y]
        cases: list[tuple[int, ...]] = [
            (self.possible_parents[b] & others,)
            for a, b in ((x, y), (y, x))
            if self._marks[b][a] is not Mark.ARROW
        ]
        if Mark.TAIL not in (self._marks[x][y], self._marks[y][x]):
            cases.append(
                tuple(
                    self._find_possible_d_sep(a, ancestors_of[b], ancestors) & others
                    for a, b in ((x, y), (y, x))
                )
            )
        return SeparatorPools(tuple(cases), ancestors)

    def find_connectors(self, x: int, y: int, ancestors: int) -> int:
        """Return the `ancestors` with a path of `ancestors` to each end. A minimal set has no other."""
        return find_reachable(self._neighbors, 1 << x, ancestors) & find_reachable(
            self._neighbors, 1 << y, ancestors
        )

    def _find_possible_d_sep(self, node: int, other_ancestors: int, ancestors: int) -> int:
        pool = self.possible_parents[node]
        if not self._allow_confounding:
            return pool
        # A spouse is no ancestor of `node`, so it must be one of the other end.
        pending = [(node, self._spouses[node] & other_ancestors)]
        # The nodes from which every step has been taken, and the steps taken from the others.
        complete, taken = 0, [0] * len(self._marks)
        while pending and ancestors & ~pool:
            previous, colliders = pending.pop()
            pool |= colliders
            for collider in list_members(colliders & ~complete):
                blocked = self._continuations[collider].get(previous, 0)
                if blocked:
                    blocked |= 1 << previous
                else:
                    complete |= 1 << collider
                following = self._incoming[collider] & ancestors & ~blocked & ~taken[collider]
                taken[collider] |= following
                pool |= following
                pending.append((collider, following & self._spouses[collider]))
        return pool
