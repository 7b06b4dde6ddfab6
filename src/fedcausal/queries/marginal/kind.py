"""The `QueryKind` of marginal queries."""

from collections.abc import Sequence

import numpy as np

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery, MarginalQuery
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.answer_checks import MAX_MAGNITUDE, check_layout, check_range
from fedcausal.queries.kind import Computation, SummaryKind, list_variables
from fedcausal.queries.marginal.answer import QUANTILE_PROBABILITIES
from fedcausal.queries.marginal.histograms import compute_marginal_answer


class MarginalKind(SummaryKind[MarginalQuery]):
    query_type = MarginalQuery
    round_name = "marginals"
    sensitivity_argument = (
        "A record adds 1 to one bin of each histogram, and each histogram has its own share of rho. "
        "See queries/marginal/histograms.py."
    )

    def compute_answers(
        self, computation: Computation[MarginalQuery], queries: Sequence[MarginalQuery]
    ) -> list[Arrays]:
        [query] = queries
        count_answer, mechanism = computation.get_answer(CountQuery()), computation.get_mechanism(query)
        return [
            compute_marginal_answer(
                computation.table, computation.variables, count_answer, mechanism, computation.thread_count
            )
        ]

    def check_answer(
        self, cohort: Cohort, dictionary: Dictionary, query: MarginalQuery, arrays: Arrays
    ) -> None:
        variables = list_variables(cohort, dictionary)
        continuous_count = sum(not variable.is_discrete for variable in variables)
        layout = {
            "noise_factor": (np.float64, (1,)),
            "observed_counts": (np.int64, (len(variables),)),
            "missing_counts": (np.int64, (len(variables),)),
            "needs_masks": (np.uint8, (len(variables),)),
            "level_counts": (np.int64, (sum(len(variable.levels) for variable in variables),)),
            "zero_counts": (np.int64, (continuous_count,)),
        }
        check_layout(
            arrays, {**layout, "quantiles": (np.float64, (continuous_count, len(QUANTILE_PROBABILITIES)))}
        )
        for name in layout:
            check_range(arrays, name, 0, MAX_MAGNITUDE)
        check_range(arrays, "quantiles", -1e42, 1e42)
        observed_counts = arrays["observed_counts"][[not variable.is_discrete for variable in variables]]
        if ((arrays["zero_counts"] >= observed_counts) & (observed_counts > 0)).any():
            raise InputError("array 'zero_counts' of the answer is not below 'observed_counts'")
