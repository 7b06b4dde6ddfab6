"""Answers to queries and their prerequisites, free of the ledger. The pooled reference shares this code."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import cache

from fedcausal.ingest.table import CohortTable
from fedcausal.privacy.interface import Mechanism
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays, decode_arrays, encode_arrays
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.queries import CountQuery, Query, compute_query_id
from fedcausal.protocol.roster import Cohort, NoisePlan
from fedcausal.protocol.rowlevel_queries import RowLevelQuery, get_cell_query_rho_share, is_cell_query
from fedcausal.queries import executor
from fedcausal.queries.registry import get_query_kind, get_query_price, get_query_rho

# Called with the cohort, the query and the query's price.
MechanismFactory = Callable[[Cohort, Query, Price], Mechanism]


def create_keyed_factory(keys: SiteKeys) -> MechanismFactory:
    """Return the only mechanism that a site uses."""

    def create_mechanism(cohort: Cohort, query: Query, price: Price) -> Mechanism:
        noise_key = keys.derive_noise_key(cohort.cohort_id, compute_query_id(query))
        return DiscreteGaussianMechanism(noise_key, price, cohort.noise_plan.min_record_count)

    return create_mechanism


def add_prerequisites(queries: Iterable[Query]) -> list[Query]:
    """Return each distinct query after its prerequisites. CountQuery, which gates the cohort, is first."""
    ordered: dict[Query, None] = {CountQuery(): None}

    def add_query(query: Query) -> None:
        if query not in ordered:
            for prerequisite in get_query_kind(query).prerequisites:
                add_query(prerequisite)
            ordered[query] = None

    for query in queries:
        add_query(query)
    return list(ordered)


@dataclass(frozen=True)
class CohortAnswerer:
    table: CohortTable
    dictionary: Dictionary
    cohort: Cohort
    create_mechanism: MechanismFactory
    thread_count: int = 1
    # The steward's plan, if `cohort` is a pool or a merge and so has only a part of its `search_rho`.
    approved_plan: NoisePlan | None = None
    # Release 0.4.0 or earlier charged these, so their answers use all of their rho.
    uncapped_queries: frozenset[Query] = frozenset()

    @property
    def cell_query_rho_share(self) -> float:
        return get_cell_query_rho_share(self.approved_plan or self.cohort.noise_plan)

    def get_rho_share(self, query: Query) -> float:
        """Return the share of the query's charged rho that its noise is scaled to."""
        is_capped = isinstance(query, RowLevelQuery) and is_cell_query(self.dictionary, query)
        return self.cell_query_rho_share if is_capped and query not in self.uncapped_queries else 1.0

    def compute_bodies(self, queries: Iterable[Query], known: Mapping[Query, bytes]) -> dict[Query, bytes]:
        """Return the encoded answer to each query and prerequisite that is not in `known`.

        Raise `TooFewRecordsError` if the cohort fails the count gate.
        """
        missing = [query for query in add_prerequisites(queries) if query not in known]
        if not missing:
            return {}

        @cache
        def get_released(query: Query) -> Arrays:
            return decode_arrays(known[query])

        answers = executor.compute_answers(
            self.table,
            self.dictionary,
            self.cohort,
            missing,
            get_released,
            self._create_query_mechanism,
            thread_count=self.thread_count,
        )
        return {query: encode_arrays(arrays) for query, arrays in zip(missing, answers, strict=True)}

    def _create_query_mechanism(self, query: Query) -> Mechanism:
        if isinstance(query, RowLevelQuery):
            rho = get_query_rho(self.cohort, self.dictionary, query)
            return self.create_mechanism(self.cohort, query, Price(rho * self.get_rho_share(query), 1.0))
        return self.create_mechanism(self.cohort, query, get_query_price(self.cohort, query))
