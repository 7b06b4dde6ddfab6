"""The row-level queries that a ledger has charged to each frozen cohort."""

import threading
from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

from fedcausal.api.site_messages import LedgerEntry, SearchKind
from fedcausal.protocol.queries import SUMMARY_QUERIES, compute_query_id
from fedcausal.protocol.rowlevel_queries import RowLevelQuery


class RowLevelCharge(NamedTuple):
    query_id: str
    rho: float
    kind: SearchKind
    # False for a charge of release 0.4.0 or earlier, whose answer ignores `cell_query_rho_share`.
    is_capped: bool


class QueryHistory:
    """Thread-safe."""

    def __init__(self) -> None:
        # By the cohort that was asked, and by query id.
        self._charges: dict[str, dict[str, RowLevelCharge]] = defaultdict(dict)
        # By frozen cohort: the asked cohorts that contain it.
        self._release_ids: dict[str, set[str]] = defaultdict(set)
        # By the id of each charged query. None while only the id is known.
        self._queries: dict[str, RowLevelQuery | None] = {}
        # The known queries that no entry lists.
        self._unlisted_queries: dict[str, RowLevelQuery] = {}
        # By the members of the cohort that was asked.
        self._dense_sets: dict[frozenset[str], set[tuple[str, ...]]] = defaultdict(set)
        self._lock = threading.Lock()

    def add_entry(self, entry: LedgerEntry) -> None:
        listed = {compute_query_id(query): query for query in entry.row_level_queries}
        with self._lock:
            for charge in entry.charges:
                if (query_id := charge.query_id) not in SUMMARY_QUERIES:
                    item = RowLevelCharge(query_id, charge.rho, entry.kind, query_id in listed)
                    self._charges[charge.cohort_id][query_id] = item
                    self._queries.setdefault(query_id, None)
            for cohort_id in {charge.cohort_id for charge in entry.charges} & self._charges.keys():
                frozen_ids = frozenset(entry.member_ids or (cohort_id,))
                self._dense_sets[frozen_ids].update(entry.dense_sets)
                for frozen_id in frozen_ids:
                    self._release_ids[frozen_id].add(cohort_id)
            for query_id, query in listed.items():
                self._queries[query_id] = query
                self._unlisted_queries.pop(query_id, None)

    def identify_queries(self, queries: Iterable[RowLevelQuery]) -> None:
        """Keep those whose id is charged. The id is a hash, so `queries` need not be trusted."""
        queries_by_id = {compute_query_id(query): query for query in queries}
        with self._lock:
            for query_id, query in queries_by_id.items():
                if self._queries.get(query_id, query) is None:
                    self._queries[query_id] = self._unlisted_queries[query_id] = query

    def list_unlisted_queries(self) -> list[RowLevelQuery]:
        with self._lock:
            return list(self._unlisted_queries.values())

    def get_query(self, query_id: str) -> RowLevelQuery | None:
        return self._queries.get(query_id)

    def get_charge(self, cohort_id: str, query_id: str) -> RowLevelCharge | None:
        return self._charges.get(cohort_id, {}).get(query_id)

    def list_paid_queries(self, cohort_id: str) -> list[RowLevelQuery]:
        with self._lock:
            return [query for key in self._charges.get(cohort_id, ()) if (query := self._queries[key])]

    def collect_dense_sets(self, frozen_ids: Iterable[str]) -> set[tuple[str, ...]]:
        """Return the sets of variables that are dense in a part of `frozen_ids`, and so in their union."""
        members = frozenset(frozen_ids)
        with self._lock:
            return {names for key, sets in self._dense_sets.items() if key <= members for names in sets}

    def group_charges(
        self, frozen_ids: Iterable[str], omitted_keys: Collection[tuple[str, str]] = ()
    ) -> list[list[RowLevelCharge]]:
        """Return the charges of each frozen cohort, except where another one has paid all of them too.

        `omitted_keys` are pairs of the asked cohort's id and a query id.
        """
        with self._lock:
            groups = {frozenset(self._release_ids.get(frozen_id, ())) for frozen_id in frozen_ids}
            largest = sorted(sorted(group) for group in groups if not any(group < other for other in groups))
            return [
                [
                    item
                    for key in group
                    for item in self._charges[key].values()
                    if (key, item.query_id) not in omitted_keys
                ]
                for group in largest
            ]
