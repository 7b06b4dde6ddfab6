"""Answers to queries and their prerequisites, free of the ledger. The pooled reference shares this code."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cache

from fedcausal.ingest.packed import PackedBlock, read_packed_block
from fedcausal.ingest.table import CohortTable, Column
from fedcausal.privacy.interface import Mechanism
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays, decode_arrays, encode_arrays
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery, Query, compute_query_id
from fedcausal.protocol.roster import Cohort
from fedcausal.queries import executor
from fedcausal.queries.family.sample import list_sampled_names, sample_records
from fedcausal.queries.registry import get_query_kind, get_query_price
from fedcausal.queries.selection import Samples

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


class ApprovedTable:
    """A cohort's approved columns. No query can read any other column."""

    def __init__(
        self, table: CohortTable, approved_names: tuple[str, ...], on_read: Callable[[], None]
    ) -> None:
        self.variable_names = approved_names
        self.row_count = table.row_count
        self.block_count = table.block_count
        self._table = table
        self._approved_names = frozenset(approved_names)
        self._on_read = on_read

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        self._check_read(variable_names)
        return self._table.read_block(block_index, variable_names)

    def read_packed_block(self, block_index: int, variable_names: Sequence[str]) -> PackedBlock:
        self._check_read(variable_names)
        return read_packed_block(self._table, block_index, variable_names)

    def _check_read(self, variable_names: Sequence[str]) -> None:
        if not self._approved_names.issuperset(variable_names):
            raise InputError(
                f"variables {sorted(set(variable_names) - self._approved_names)} are not approved"
            )
        self._on_read()


@dataclass(frozen=True)
class CohortAnswerer:
    table: CohortTable
    dictionary: Dictionary
    cohort: Cohort
    create_mechanism: MechanismFactory
    thread_count: int = 1
    # Another answerer may share this only if its table has the same records in the same order.
    samples: Samples = field(default_factory=dict)

    def prepare_sample(self, max_record_count: int, noisy_record_count: int) -> None:
        """Draw the sample that a family query with this `max_record_count` will need."""
        names = self.cohort.variable_names
        sample_records(
            executor.apply_declarations(self.table, self.dictionary, names),
            list_sampled_names(self.dictionary, names),
            max_record_count,
            noisy_record_count,
            self.thread_count,
            self.samples,
        )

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
            samples=self.samples,
        )
        return {query: encode_arrays(arrays) for query, arrays in zip(missing, answers, strict=True)}

    def _create_query_mechanism(self, query: Query) -> Mechanism:
        return self.create_mechanism(self.cohort, query, get_query_price(self.cohort, query))
