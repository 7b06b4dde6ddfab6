"""The `QueryKind` of marginal queries."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery, MarginalQuery
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.answer_checks import MAX_MAGNITUDE, check_layout, check_range
from fedcausal.queries.kind import Computation, SummaryKind, list_variables
from fedcausal.queries.marginal.answer import (
    QUANTILE_PROBABILITIES,
    TIME_PREFIX,
    NoiseScales,
    encode_marginals,
)
from fedcausal.queries.marginal.histograms import estimate_marginals
from fedcausal.queries.marginal.rates import RATE_FLOOR_SHARE, add_rates


class MarginalKind(SummaryKind[MarginalQuery]):
    query_type = MarginalQuery
    round_name = "marginals"
    sensitivity_argument = (
        "A record adds 1 to one bin of each histogram, and each histogram has its own share of rho. "
        "See queries/marginal/histograms.py and rates.py."
    )

    def compute_answers(
        self, computation: Computation[MarginalQuery], queries: Sequence[MarginalQuery]
    ) -> list[Arrays]:
        [query] = queries
        mechanism, variables, plan = (
            computation.get_mechanism(query),
            computation.variables,
            computation.cohort.noise_plan,
        )
        definitions = computation.dictionary.select_definitions(computation.cohort.variable_names)
        follow_ups, times = (
            definitions.follow_ups,
            list(map(definitions.get_variable, definitions.time_names)),
        )
        rate_names = {name for item in follow_ups for name in (item.name, item.time)}
        rho_share = 1 / (len(variables) + len(times) + len(follow_ups))
        estimates = estimate_marginals(
            computation.table,
            variables + times,
            [1 - RATE_FLOOR_SHARE * (item.name in rate_names) for item in variables + times],
            computation.get_answer(CountQuery()),
            mechanism,
            rho_share,
            computation.thread_count,
        )
        marginals = {item.variable.name: item for item in estimates}
        if follow_ups:
            outcomes = add_rates(
                computation.table,
                follow_ups,
                [marginals[item.name] for item in follow_ups],
                mechanism,
                rho_share * len(follow_ups),
                computation.thread_count,
            )
            marginals |= {item.variable.name: item for item in outcomes}
        count_noise = max(
            1 / math.sqrt(2 * mechanism.rho * rho_share),
            plan.min_record_count * math.sqrt(2 / mechanism.floor_share),
        )
        moment_price = get_round_price(plan.price, "moments", plan.min_record_count)
        scales = NoiseScales(
            count_noise / math.sqrt(len(variables)),
            1 / math.sqrt(2 * moment_price.rho),
            plan.min_record_count / math.sqrt(moment_price.floor_share),
        )
        return [
            encode_marginals(
                [marginals[item.name] for item in variables], scales, estimates[len(variables) :]
            )
        ]

    def check_answer(
        self, cohort: Cohort, dictionary: Dictionary, query: MarginalQuery, arrays: Arrays
    ) -> None:
        times = list(map(dictionary.get_variable, dictionary.list_time_names(cohort.variable_names)))
        groups = {"": list_variables(cohort, dictionary), TIME_PREFIX: times}
        layout = {"noise_factor": (np.float64, (1,)), "moment_scales": (np.float64, (2,))}
        layout |= {
            prefix + name: entry
            for prefix, variables in groups.items()
            for name, entry in _describe_layout(variables).items()
        }
        # A stored answer of version 4 lacks these arrays.
        arrays = {
            **{f"{prefix}has_few_values": np.zeros(len(items), np.uint8) for prefix, items in groups.items()},
            **arrays,
        }
        check_layout(arrays, layout)
        for name in layout:
            if name.endswith(("quantiles", "follow_up_means")):
                check_range(arrays, name, -1e42 if name.endswith("quantiles") else 0, 1e42)
            else:
                check_range(arrays, name, 1e-12 if name == "moment_scales" else 0, MAX_MAGNITUDE)
        for prefix, variables in groups.items():
            is_continuous = np.array([not variable.is_discrete for variable in variables], np.bool_)
            observed_counts = arrays[f"{prefix}observed_counts"][is_continuous]
            if ((arrays[f"{prefix}zero_counts"] >= observed_counts) & (observed_counts > 0)).any():
                raise InputError(f"array '{prefix}zero_counts' of the answer is not below 'observed_counts'")


def _describe_layout(variables: Sequence[Variable]) -> dict[str, Any]:
    continuous_count = sum(not variable.is_discrete for variable in variables)
    return {
        "observed_counts": (np.int64, (len(variables),)),
        "missing_counts": (np.int64, (len(variables),)),
        "needs_masks": (np.uint8, (len(variables),)),
        "has_few_values": (np.uint8, (len(variables),)),
        "follow_up_means": (np.float64, (len(variables), 2)),
        "level_counts": (np.int64, (sum(len(variable.levels) for variable in variables),)),
        "zero_counts": (np.int64, (continuous_count,)),
        "quantiles": (np.float64, (continuous_count, len(QUANTILE_PROBABILITIES))),
    }
