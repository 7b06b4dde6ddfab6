"""Computes the answers to a batch of queries on one cohort."""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import CohortTable
from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.errors import FedcausalError
from fedcausal.protocol.queries import RHO_SHARES, CountQuery, MarginalQuery, MomentQuery, Query
from fedcausal.protocol.roster import Cohort
from fedcausal.protocol.rowlevel_queries import RowLevelQuery, get_row_level_rho, validate_row_level_query
from fedcausal.queries.marginal.histograms import compute_marginal_answer
from fedcausal.queries.moment.noisy_gram import compute_moment_answer
from fedcausal.queries.row_level.executor import compute_row_level_answers


class TooFewRecordsError(FedcausalError):
    """The cohort fails the count gate, so it releases nothing."""


def get_query_rho(cohort: Cohort, dictionary: Dictionary, query: Query) -> float:
    if isinstance(query, RowLevelQuery):
        return get_row_level_rho(cohort, dictionary, query)
    return cohort.noise_plan.search_rho * RHO_SHARES[type(query)]


def get_prerequisites(query: Query) -> tuple[Query, ...]:
    """Return the queries on the same cohort whose answers must be released before this one, in order."""
    if isinstance(query, CountQuery):
        return ()
    return (CountQuery(),) if isinstance(query, MarginalQuery) else (CountQuery(), MarginalQuery())


def validate_query(cohort: Cohort, dictionary: Dictionary, query: Query) -> None:
    """Raise InputError if the query, or the cohort, names a variable that is not available."""
    for name in cohort.variable_names:
        dictionary.get_index(name)
    if isinstance(query, RowLevelQuery):
        validate_row_level_query(cohort, dictionary, query)


def compute_answers(
    table: CohortTable,
    dictionary: Dictionary,
    cohort: Cohort,
    queries: Sequence[Query],
    get_released: Callable[[Query], Arrays],
    create_mechanism: Callable[[Query], Mechanism],
    *,
    thread_count: int = 1,
) -> list[Arrays]:
    """Return one answer for each query. A prerequisite that is not in `queries` comes from `get_released`."""
    variables = [dictionary.get_variable(name) for name in cohort.variable_names]
    answers: dict[Query, Arrays] = {}

    def get_answer(query: Query) -> Arrays:
        return answers[query] if query in answers else get_released(query)

    if (count_query := CountQuery()) in queries:
        answers[count_query] = _compute_count_answer(table, create_mechanism(count_query))
    if (marginal_query := MarginalQuery()) in queries:
        answers[marginal_query] = compute_marginal_answer(
            table, variables, get_answer(count_query), create_mechanism(marginal_query), thread_count
        )
    if (moment_query := MomentQuery()) in queries:
        answers[moment_query] = compute_moment_answer(
            table,
            variables,
            get_answer(count_query),
            get_answer(marginal_query),
            create_mechanism(moment_query),
            thread_count,
        )
    if row_level_queries := [query for query in queries if isinstance(query, RowLevelQuery)]:
        row_level_answers = compute_row_level_answers(
            table, variables, get_answer(marginal_query), row_level_queries, create_mechanism, thread_count
        )
        answers.update(zip(row_level_queries, row_level_answers, strict=True))
    return [answers[query] for query in queries]


def add_count_noise(table: CohortTable, mechanism: Mechanism) -> tuple[NDArray[np.int64], float]:
    """Return the draw behind the answer to CountQuery, before its gate, and its standard deviation."""
    return mechanism.add_noise(
        "records", np.array([table.row_count], np.int64), l2_sensitivity=1, rho_share=1.0
    )


def _compute_count_answer(table: CohortTable, mechanism: Mechanism) -> Arrays:
    noisy_count, deviation = add_count_noise(table, mechanism)
    if not mechanism.apply_count_gate(np.array([table.row_count], np.int64), noisy_count, deviation)[0]:
        raise TooFewRecordsError(
            f"the cohort has too few records to be clear of min_record_count={mechanism.min_record_count}"
        )
    return {"record_count": noisy_count, "noise_deviation": np.array([deviation])}
