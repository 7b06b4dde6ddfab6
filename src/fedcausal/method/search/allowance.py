"""The row-level queries that a search has selected, within each site's allowance.

A search that continues from a baseline keeps all the queries of earlier nights, and adds others only for an
edge. So all those searches together ask a cohort for at most one allowance, which its quota reserves.
"""

from collections.abc import Collection
from itertools import combinations

import numpy as np
from numpy.typing import NDArray

from fedcausal.method.search.row_level import RowLevelKey
from fedcausal.method.search.skeleton import Skeleton
from fedcausal.protocol.baseline import Baseline
from fedcausal.protocol.rowlevel_queries import REGRESSION_COST, TABLE_COST, get_allowance
from fedcausal.protocol.tester import Verdict

# A regression is a pass over a site's rows for each stage of its fit, so these set the time at large sites.
# Later nights may add as many again.
_MAX_REGRESSION_COUNT = 16
# A pair that the baseline lists may need another query, after sites grew or joined. It gets one within this
# share of the allowance, which leaves the rest to new edges.
_KNOWN_PAIR_SHARE = 0.85


class Allowance:
    def __init__(
        self, skeleton: Skeleton, site_variables: NDArray[np.bool_], baseline: Baseline | None
    ) -> None:
        self._skeleton, self._site_variables = skeleton, site_variables
        self._costs = np.zeros(len(site_variables), np.int64)
        self._limits = np.array([get_allowance(count) for count in site_variables.sum(axis=1).tolist()])
        self.tables: list[frozenset[int]] = []
        self.regressions: list[RowLevelKey] = []
        self.is_continued, self._known_pairs = baseline is not None, set[tuple[int, int]]()
        if baseline:
            state, pairs = baseline.state, (*baseline.edges, *baseline.row_level_separations)
            self._known_pairs.update(zip(pairs[::2], pairs[1::2], strict=True))
            # The only sites that can answer a query may be absent. Its pairs may then get others.
            lost = {
                query
                for query in (*state.tables, *state.regressions)
                if not site_variables[:, list(query)].all(axis=1).any()
            }
            self._known_pairs.difference_update(*(combinations(sorted(query), 2) for query in lost))
            self.tables += [
                frozenset(table)
                for table in state.tables
                if table not in lost and self._charge_query(table, TABLE_COST)
            ]
            self.regressions += [
                RowLevelKey(x, y, frozenset(given))
                for x, y, *given in state.regressions
                if (x, y, *given) not in lost and self._charge_query((x, y, *given), REGRESSION_COST)
            ]

    def add_table(self, x: int, y: int, variables: frozenset[int], share: float) -> bool:
        """Select a table for the pair, unless a site would exceed `share` of its allowance."""
        if is_added := self._charge_query(variables, TABLE_COST, self._get_share(x, y, share)):
            self.tables.append(variables)
        return is_added

    def add_regression(self, key: RowLevelKey, share: float, rank: int) -> None:
        """`rank` counts the more urgent regressions. A known pair must be among those of a new search."""
        share = self._get_share(key.x, key.y, share)
        is_known = self.is_continued and share < 1
        if (
            key not in self.regressions
            and len(self.regressions) + 1 <= _MAX_REGRESSION_COUNT * (1 + self.is_continued) * share
            and not (is_known and 2 * rank >= _MAX_REGRESSION_COUNT)
            and self._charge_query((key.x, key.y, *key.given), REGRESSION_COST, share)
        ):
            self.regressions.append(key)

    def _get_share(self, x: int, y: int, share: float) -> float:
        """Return the share of the allowance up to which the pair may get a new query."""
        pair = min(x, y), max(x, y)
        if not self.is_continued:
            return share
        if self._skeleton.weakest.outcomes.verdict[pair] != Verdict.DEPENDENT:
            return 0.0
        return _KNOWN_PAIR_SHARE if pair in self._known_pairs else 1.0

    def _charge_query(self, variables: Collection[int], cost: int, share: float = 1.0) -> bool:
        is_holder = self._site_variables[:, list(variables)].all(axis=1)
        costs = self._costs + cost * is_holder
        if is_covered := bool(share and (costs <= share * self._limits)[is_holder].all()):
            self._costs = costs
        return is_covered
