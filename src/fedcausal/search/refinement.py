"""Repeats with row-level answers the tests on which additive, pairwise moments are most likely wrong."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.rowlevel_queries import RowLevelQuery, get_query_allowance, is_within_limits
from fedcausal.protocol.tester import Method, Verdict
from fedcausal.search.refinement_candidates import PHASE, SeparatorProposer
from fedcausal.search.runner import IndexKey, create_moment_batch
from fedcausal.search.skeleton import Skeleton

# For each round trip: the share of a site's allowance that may be used by its end, and the most new
# tests of one edge. The second round starts from a skeleton with fewer false edges.
ROUNDS = ((0.6, 2), (1.0, 3))
# An interval that ends below this is narrow enough to overrule any moment test of the same key.
_NEGLIGIBLE_EFFECT = 0.02


class SkeletonRefiner:
    """The row-level phase of one search. Its tests are a function of the roster and the settings."""

    def __init__(self, dictionary: Dictionary, site_variables: NDArray[np.bool_]) -> None:
        self._dictionary = dictionary
        self._site_variables = site_variables
        self._allowances = np.array([get_query_allowance(count) for count in site_variables.sum(axis=1)])
        self._query_counts = np.zeros(len(site_variables), np.int64)
        self._tested: set[IndexKey] = set()
        self.notes: tuple[str, ...] = ()

    def refine_skeleton(self, skeleton: Skeleton) -> None:
        edge_count = len(skeleton.list_edges()[0])
        for allowance_share, edge_test_count in ROUNDS:
            proposals = [key for key in SeparatorProposer(skeleton).propose_tests() if self._can_ask(key)]
            _apply_tests(skeleton, self._select_tests(proposals, allowance_share, edge_test_count))
        skipped_count = sum(
            key not in self._tested and skeleton.is_adjacent[key.x, key.y] for key in proposals
        )
        self.notes = (
            f"{len(self._tested)} row-level tests of {len({key[:2] for key in self._tested})} edges removed "
            f"{edge_count - len(skeleton.list_edges()[0])} of them. A site answers at most "
            f"{self._allowances.max(initial=0)} row-level queries for one search; "
            f"{skipped_count} proposed tests of lower priority were not run.",
        )

    def _can_ask(self, key: IndexKey) -> bool:
        names = self._dictionary.names
        query = RowLevelQuery(names[key.x], names[key.y], tuple(names[variable] for variable in key.given))
        return key not in self._tested and is_within_limits(self._dictionary, query)

    def _select_tests(
        self, proposals: Sequence[IndexKey], allowance_share: float, edge_test_count: int
    ) -> list[IndexKey]:
        """Take every edge's first proposal, then every edge's second, while each site has allowance left."""
        proposal_counts: Counter[tuple[int, int]] = Counter()
        ranks = {}
        for key in proposals:
            ranks[key] = proposal_counts[key.x, key.y]
            proposal_counts[key.x, key.y] += 1
        selected = []
        for key in sorted(proposals, key=ranks.__getitem__):
            sites = self._site_variables[:, [key.x, key.y, *key.given]].all(axis=1)
            has_allowance = (self._query_counts[sites] + 1 <= allowance_share * self._allowances[sites]).all()
            if ranks[key] < edge_test_count and has_allowance:
                self._query_counts[sites] += 1
                selected.append(key)
        self._tested.update(selected)
        return selected


def _apply_tests(skeleton: Skeleton, keys: Sequence[IndexKey]) -> None:
    """Run `keys` at row level. A test removes an edge only if it excludes the effect that moments found."""
    moment_batch = create_moment_batch(keys)
    batch = replace(moment_batch, method=Method.ROW_LEVEL)
    outcomes = skeleton.run_tests(batch, PHASE)
    same_key_effects = np.minimum(skeleton.run_tests(moment_batch, PHASE).effect, _NEGLIGIBLE_EFFECT)
    has_power = outcomes.effect_upper < np.maximum(
        skeleton.weakest.effect[batch.x, batch.y], same_key_effects
    )
    is_decisive = (outcomes.verdict == Verdict.DEPENDENT) | (
        (outcomes.verdict == Verdict.INDEPENDENT) & has_power
    )
    decisive = batch.select_rows(is_decisive)
    skeleton.record_outcomes(decisive, skeleton.run_tests(decisive, PHASE))
