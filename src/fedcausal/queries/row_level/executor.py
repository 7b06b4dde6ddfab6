"""Computes the answers to a batch of row-level queries on one cohort."""

from collections.abc import Callable, Sequence

from fedcausal.ingest.table import CohortTable
from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.rowlevel_queries import RowLevelQuery, is_table_shape
from fedcausal.queries.marginal.answer import decode_marginals
from fedcausal.queries.regression.stages import answer_regression_query
from fedcausal.queries.row_level.contingency import answer_table_query
from fedcausal.queries.row_level.encoding import BlockEncoder
from fedcausal.queries.row_level.passes import Procedure, run_procedures

# Bounds the memory of the sums, at most about 1 MB for each query.
_MAX_CONCURRENT_QUERY_COUNT = 512


def compute_row_level_answers(
    table: CohortTable,
    variables: Sequence[Variable],
    marginal_answer: Arrays,
    queries: Sequence[RowLevelQuery],
    create_mechanism: Callable[[RowLevelQuery], Mechanism],
    thread_count: int = 1,
) -> list[Arrays]:
    """Return one answer for each query. `variables` are those of the cohort, in order.

    An answer does not depend on the other queries of the batch.
    """
    marginals = {item.variable.name: item for item in decode_marginals(variables, marginal_answer)}
    used_names = sorted({name for query in queries for name in query.variable_names})
    code_rows = {name: row for row, name in enumerate(used_names)}
    encoder = BlockEncoder(table, [marginals[name] for name in used_names], thread_count)

    def start_procedure(query: RowLevelQuery) -> Procedure:
        rows = [code_rows[name] for name in query.variable_names]
        selected = [marginals[name] for name in query.variable_names]
        if is_table_shape([len(item.variable.levels) for item in selected]):
            return answer_table_query([item.variable for item in selected], rows, create_mechanism(query))
        return answer_regression_query(selected, rows, create_mechanism(query))

    answers = []
    for start in range(0, len(queries), _MAX_CONCURRENT_QUERY_COUNT):
        procedures = [
            start_procedure(query) for query in queries[start : start + _MAX_CONCURRENT_QUERY_COUNT]
        ]
        answers += run_procedures(procedures, encoder.read_codes, encoder.block_count, thread_count)
    return answers
