"""How much of a pair's sites and records have answered a regression, among the variables of one search."""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.family.answered_rounds import AnsweredRound
from fedcausal.independence.family.design import Regression
from fedcausal.independence.family.verdicts import TestKey
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.records import Records
from fedcausal.protocol.test_keys import MAX_REGRESSION_COUNT

# A test is partial unless it exceeds these shares of the sites, and of the records, that it could have.
_SITE_SHARE, _RECORD_SHARE = 0.5, 0.4


class Coverage:
    """Under a plan that all cohorts have answered, without hidden variables, no test is partial."""

    def __init__(
        self,
        summary: Summary,
        positions: Mapping[int, int],
        rounds: Sequence[AnsweredRound],
        stratum_sites: Sequence[int],
    ) -> None:
        """`summary` and `rounds` span the dictionary. `positions` has the search's index of its variables."""
        self._summary, self._sites = summary.select_variables(list(positions)), np.array(stratum_sites)
        # These three are by the index of a regression.
        self.regressions: dict[int, Regression] = {}
        self.rounds: dict[int, AnsweredRound] = {}
        # By stratum: it has answered, and holds the hidden variables that the regression requires.
        self._is_answered: dict[int, NDArray[np.bool_]] = {}
        # The regressions that some stratum with their visible variables is absent from.
        self._incomplete_indices: set[int] = set()
        items = [(item, regression) for item in rounds for regression in item.design.regressions]
        # Later regressions serve only as substitutes.
        for index, (item, regression) in enumerate(items[:MAX_REGRESSION_COUNT]):
            if converted := regression.convert_indices(positions):
                is_answered = item.is_answered
                for variable in (
                    regression.variables if regression.is_table else regression.required
                ).difference(positions):
                    is_answered = is_answered & (
                        variable < len(summary.bases) and summary.is_held[:, variable]
                    )
                self.regressions[index], self.rounds[index] = converted, item
                self._is_answered[index] = is_answered
                if not is_answered.all():
                    self._incomplete_indices.add(index)

    def has_answers(self, index: int) -> bool:
        return index not in self._incomplete_indices or bool(self._is_answered[index].any())

    def measure_share(self, index: int, x: int, y: int) -> float:
        """Return the mean of the shares of the sites and of the records that have answered the regression."""
        return sum(self._measure_shares(index, x, y)) / 2

    def is_covered(self, index: int, x: int, y: int) -> bool:
        """Return whether the regression's own answers suffice for a test that is not partial."""
        site_share, record_share = self._measure_shares(index, x, y)
        return site_share > _SITE_SHARE and record_share > _RECORD_SHARE

    def select_partial_keys(self, keys: Sequence[TestKey], records: Records) -> Iterator[TestKey]:
        """`records` are those of the family tests `keys`. They count the substitutes too."""
        for row, key in enumerate(keys if self._incomplete_indices else ()):
            assert key.regression is not None
            if not self.is_covered(key.regression, *key.pair):
                variables = self._list_needed_variables(key.regression, *key.pair)
                site_count = self._count_sites(self._find_holders(variables))
                if records["site_count"][row] <= _SITE_SHARE * site_count or records["record_count"][
                    row
                ] <= _RECORD_SHARE * self._summary.estimate_row_count(variables):
                    yield key

    def _measure_shares(self, index: int, x: int, y: int) -> tuple[float, float]:
        if index not in self._incomplete_indices:
            return 1.0, 1.0
        is_holder = self._find_holders(self._list_needed_variables(index, x, y))
        is_present, counts = is_holder & self._is_answered[index], self._summary.pair_counts[:, x, y]
        return (
            self._count_sites(is_present) / max(self._count_sites(is_holder), 1),
            sum(counts[is_present].tolist()) / max(sum(counts[is_holder].tolist()), 1),
        )

    def _list_needed_variables(self, index: int, x: int, y: int) -> list[int]:
        regression = self.regressions[index]
        return sorted({x, y, *(regression.variables if regression.is_table else regression.required)})

    def _find_holders(self, variables: Sequence[int]) -> NDArray[np.bool_]:
        return np.asarray(self._summary.is_held[:, variables].all(axis=1))

    def _count_sites(self, is_selected: NDArray[np.bool_]) -> int:
        return len(set(self._sites[is_selected].tolist()))
