"""The count query: the cohort's noisy number of records. Its gate precedes every other answer."""

from collections.abc import Sequence

import numpy as np

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.errors import FedcausalError
from fedcausal.protocol.queries import CountQuery
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.answer_checks import MAX_MAGNITUDE, check_layout, check_range
from fedcausal.queries.kind import Computation, SummaryKind


class TooFewRecordsError(FedcausalError):
    """The cohort fails the count gate, so it releases nothing."""


class CountKind(SummaryKind[CountQuery]):
    query_type = CountQuery
    round_name = "count"
    prerequisites = ()
    sensitivity_argument = "A record adds 1 to the count, or else to that of the population's complement."

    def compute_answers(
        self, computation: Computation[CountQuery], queries: Sequence[CountQuery]
    ) -> list[Arrays]:
        [query] = queries
        table, mechanism = computation.table, computation.get_mechanism(query)
        # The cohort's own answers minus a population's describe the complement, so that is gated too.
        complement = [computation.count_complement()] if computation.dictionary.population else []
        counts = np.array([table.row_count, *complement], np.int64)
        # The `count_unit` is 0, because `get_round_price` keeps a total's floor by a limit on rho.
        noisy_counts, deviation = mechanism.add_noise(
            "records", counts, l2_sensitivity=1, rho_share=1.0, count_unit=0
        )
        if not mechanism.apply_count_gate(counts, noisy_counts, deviation).all():
            raise TooFewRecordsError(
                f"the cohort has too few records to be clear of min_record_count={mechanism.min_record_count}"
            )
        return [{"record_count": noisy_counts[:1], "noise_deviation": np.array([deviation])}]

    def check_answer(self, cohort: Cohort, dictionary: Dictionary, query: CountQuery, arrays: Arrays) -> None:
        check_layout(arrays, {"record_count": (np.int64, (1,)), "noise_deviation": (np.float64, (1,))})
        check_range(arrays, "record_count", 1, MAX_MAGNITUDE)
        check_range(arrays, "noise_deviation", 0, MAX_MAGNITUDE)
