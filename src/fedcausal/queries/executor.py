"""Computes the answers to a batch of queries on one cohort, and holds every kind to the count gate."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.packed import PackedBlock, read_packed_block
from fedcausal.ingest.table import CohortTable, Column
from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.queries import Query
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.follow_up import TruncatedTable
from fedcausal.queries.kind import Computation, QueryKind
from fedcausal.queries.population import PopulationTable
from fedcausal.queries.registry import QUERY_KINDS, get_query_kind
from fedcausal.queries.selection import Samples
from fedcausal.queries.subgroups import SubgroupTable, find_selectors


class QueryKindError(RuntimeError):
    """A kind's code broke a rule of `QueryKind`. Its answers are discarded."""


def compute_answers(
    table: CohortTable,
    dictionary: Dictionary,
    cohort: Cohort,
    queries: Sequence[Query],
    get_released: Callable[[Query], Arrays],
    create_mechanism: Callable[[Query], Mechanism],
    *,
    thread_count: int = 1,
    samples: Samples | None = None,
) -> list[Arrays]:
    """Return one answer for each query. A prerequisite that is not in `queries` comes from `get_released`."""
    answers: dict[Query, Arrays] = {}
    whole_table, table = table, apply_declarations(table, dictionary, cohort.variable_names)

    def get_answer(query: Query) -> Arrays:
        return answers[query] if query in answers else get_released(query)

    for kind in QUERY_KINDS.values():
        if own_queries := [query for query in dict.fromkeys(queries) if get_query_kind(query) is kind]:
            monitor = _Monitor(kind, table, get_answer, create_mechanism)
            computation = Computation(
                monitor.table,
                dictionary,
                cohort,
                monitor.get_answer,
                monitor.get_mechanism,
                thread_count,
                lambda: whole_table.row_count - table.row_count,
                {} if samples is None else samples,
            )
            answers.update(zip(own_queries, kind.compute_answers(computation, own_queries), strict=True))
            monitor.check_count_gate()
    return [answers[query] for query in queries]


def apply_declarations(
    table: CohortTable, dictionary: Dictionary, variable_names: Sequence[str]
) -> CohortTable:
    """Return the records that every kind reads: the population's, up to each horizon and in subgroups."""
    definitions = dictionary.select_definitions(variable_names)
    if definitions.follow_ups:
        table = TruncatedTable(table, definitions.follow_ups)
    if definitions.subgroups:
        table = SubgroupTable(table, find_selectors(definitions, variable_names), definitions.follow_ups)
    return PopulationTable(table, definitions) if definitions.population else table


class _Monitor:
    """Passes a kind its inputs, and detects the omissions that would release something uncharged or ungated.

    It guards against mistakes. Whether a kind gates the right groups is for that kind's tests to show.
    """

    def __init__(
        self,
        kind: QueryKind[Any],
        table: CohortTable,
        get_answer: Callable[[Query], Arrays],
        create_mechanism: Callable[[Query], Mechanism],
    ) -> None:
        self.table = _MonitoredTable(table)
        self._kind, self._get_answer, self._create_mechanism = kind, get_answer, create_mechanism
        self._mechanisms: dict[Query, _MonitoredMechanism] = {}

    def get_answer(self, query: Query) -> Arrays:
        if query not in self._kind.prerequisites:
            raise QueryKindError(
                f"{type(self._kind).__name__} reads {query}, which is not in its prerequisites"
            )
        return self._get_answer(query)

    def get_mechanism(self, query: Query) -> Mechanism:
        if query not in self._mechanisms:
            self._mechanisms[query] = _MonitoredMechanism(self._create_mechanism(query))
        return self._mechanisms[query]

    def check_count_gate(self) -> None:
        """An answer that draws no noise is a function of released ones, as for a suppressed variable."""
        gates = [item.has_applied_gate for item in self._mechanisms.values() if item.has_added_noise]
        if not all(gates) or (self.table.is_read and not gates):
            raise QueryKindError(
                f"{type(self._kind).__name__} answers from records without noise and a count gate"
            )


class _MonitoredTable:
    def __init__(self, table: CohortTable) -> None:
        self.variable_names, self.block_count = table.variable_names, table.block_count
        self.is_read = False
        self._table = table

    @property
    def row_count(self) -> int:
        self.is_read = True
        return self._table.row_count

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        self.is_read = True
        return self._table.read_block(block_index, variable_names)

    def read_packed_block(self, block_index: int, variable_names: Sequence[str]) -> PackedBlock:
        self.is_read = True
        return read_packed_block(self._table, block_index, variable_names)


class _MonitoredMechanism:
    def __init__(self, mechanism: Mechanism) -> None:
        self.rho, self.floor_share = mechanism.rho, mechanism.floor_share
        self.min_record_count = mechanism.min_record_count
        self.has_added_noise = self.has_applied_gate = False
        self._mechanism = mechanism

    def add_noise(
        self, label: str, exact_sums: NDArray[np.int64], **options: float
    ) -> tuple[NDArray[np.int64], float]:
        self.has_added_noise = True
        return self._mechanism.add_noise(label, exact_sums, **options)

    def apply_count_gate(
        self, exact_counts: NDArray[np.int64], noisy_counts: NDArray[np.int64], noise_deviation: float
    ) -> NDArray[np.bool_]:
        self.has_applied_gate = True
        return self._mechanism.apply_count_gate(exact_counts, noisy_counts, noise_deviation)
