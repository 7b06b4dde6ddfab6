"""The row-level queries that a search has selected, within each site's allowance."""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.row_level.outcomes import RowLevelKey
from fedcausal.protocol.rowlevel_queries import REGRESSION_COST, TABLE_COST, get_allowance

# A regression is a pass over a site's rows for each stage of its fit, so these set the time at large sites.
_MAX_REGRESSION_COUNT = 16


class Allowance:
    def __init__(self, site_variables: NDArray[np.bool_]) -> None:
        self._site_variables = site_variables
        self._costs = np.zeros(len(site_variables), np.int64)
        self._limits = np.array([get_allowance(count) for count in site_variables.sum(axis=1).tolist()])
        self.tables: list[frozenset[int]] = []
        self.regressions: list[RowLevelKey] = []

    def add_table(self, variables: frozenset[int], share: float) -> bool:
        """Select a table, unless a site would exceed `share` of its allowance."""
        if is_added := self._charge_query(variables, TABLE_COST, share):
            self.tables.append(variables)
        return is_added

    def add_regression(self, key: RowLevelKey, share: float) -> None:
        if (
            key not in self.regressions
            and len(self.regressions) + 1 <= _MAX_REGRESSION_COUNT * share
            and self._charge_query((key.x, key.y, *key.given), REGRESSION_COST, share)
        ):
            self.regressions.append(key)

    def _charge_query(self, variables: Collection[int], cost: int, share: float) -> bool:
        is_holder = self._site_variables[:, list(variables)].all(axis=1)
        costs = self._costs + cost * is_holder
        if is_covered := bool((costs <= share * self._limits)[is_holder].all()):
            self._costs = costs
        return is_covered
