"""`QueryKind`: one object for a type of release, its price and the argument that the price is right.

A kind describes and computes; it enforces nothing. The site's `Releaser` charges every kind its price and
permits one query in each round, the mechanism keeps it within that price's rho and floor share, and
`executor` holds it to the count gate.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import ClassVar, Generic, TypeVar

from fedcausal.ingest.table import CohortTable
from fedcausal.privacy.interface import Mechanism
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.epochs import Price, Purpose, Round
from fedcausal.protocol.queries import CountQuery, MarginalQuery, Query
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.selection import Samples
from fedcausal.queries.summed_features import SummedFeatures, build_summed_features
from fedcausal.runtime.cores import SHORT_CALL_LOCK

QueryType = TypeVar("QueryType")


@dataclass(frozen=True)
class Computation(Generic[QueryType]):
    """What a kind may use to answer queries on one cohort."""

    table: CohortTable
    dictionary: Dictionary
    cohort: Cohort
    # Returns the answer to one of the kind's `prerequisites`.
    get_answer: Callable[[Query], Arrays]
    # Returns the query's only mechanism, which refuses to spend more than the query's rho.
    get_mechanism: Callable[[QueryType], Mechanism]
    thread_count: int
    # Returns the number of the cohort's records that are outside the dictionary's population.
    count_complement: Callable[[], int] = lambda: 0
    samples: Samples = field(default_factory=dict)

    @property
    def variables(self) -> list[Variable]:
        return list_variables(self.cohort, self.dictionary)

    def build_features(self) -> SummedFeatures:
        """Return the features that the marginal answer defines. It must be a prerequisite."""
        marginal_answer = self.get_answer(MarginalQuery())
        with SHORT_CALL_LOCK:
            return build_summed_features(
                self.table, self.dictionary, self.cohort.variable_names, marginal_answer
            )


class QueryKind(ABC, Generic[QueryType]):
    """Only `compute_answers` sees records, so no refusal or price can depend on them."""

    query_type: type[QueryType]
    # The queries whose answers shape this kind's. They are charged with it, and no other answer is readable.
    prerequisites: ClassVar[tuple[Query, ...]] = (CountQuery(),)

    @property
    @abstractmethod
    def sensitivity_argument(self) -> str:
        """Why one record changes the sums by no more than the kind tells its mechanism, and where in full."""

    @abstractmethod
    def validate_query(self, cohort: Cohort, dictionary: Dictionary, query: QueryType) -> None:
        """Raise InputError unless a site may answer `query` on `cohort`."""

    @abstractmethod
    def get_purpose(self, query: QueryType) -> Purpose:
        """Return the round that `query` uses up, or "fit"."""

    def get_price(self, cohort: Cohort, query: QueryType) -> Price:
        """Return what the answer is charged, and what its mechanism may spend."""
        purpose, plan = self.get_purpose(query), cohort.noise_plan
        if purpose == "fit":
            raise NotImplementedError(f"{type(self).__name__} answers fits, so it must state their price")
        return get_round_price(plan.price, purpose, plan.min_record_count)

    def bound_extra_duration(self, query: QueryType) -> float:
        """Return the seconds by which one record's part of a pass can exceed that of an average record."""
        return 0.0

    @abstractmethod
    def compute_answers(
        self, computation: Computation[QueryType], queries: Sequence[QueryType]
    ) -> list[Arrays]:
        """Return one answer for each query. An answer must not depend on the other `queries`."""

    @abstractmethod
    def check_answer(self, cohort: Cohort, dictionary: Dictionary, query: QueryType, arrays: Arrays) -> None:
        """Raise InputError unless `arrays` has the form of an answer. Kernels do not check its bounds."""


class SummaryKind(QueryKind[QueryType]):
    """A query without parameters, which is the only one of its round."""

    round_name: Round

    def validate_query(self, cohort: Cohort, dictionary: Dictionary, query: QueryType) -> None:
        """There is no parameter to validate."""

    def get_purpose(self, query: QueryType) -> Purpose:
        return self.round_name


def list_variables(cohort: Cohort, dictionary: Dictionary) -> list[Variable]:
    return [dictionary.get_variable(name) for name in cohort.variable_names]
