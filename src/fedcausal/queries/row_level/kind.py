"""The `QueryKind` of the tables and regressions that serve one test."""

from collections.abc import Sequence

import numpy as np

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.epochs import Purpose
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery, MarginalQuery
from fedcausal.protocol.roster import Cohort
from fedcausal.protocol.rowlevel_queries import (
    RowLevelQuery,
    get_row_level_rho,
    is_permuted_table,
    validate_row_level_query,
)
from fedcausal.queries.answer_checks import MAX_MAGNITUDE, check_layout, check_range
from fedcausal.queries.kind import Computation, QueryKind
from fedcausal.queries.row_level.answer import create_empty_answer
from fedcausal.queries.row_level.executor import compute_row_level_answers


class RowLevelKind(QueryKind[RowLevelQuery]):
    query_type = RowLevelQuery
    prerequisites = (CountQuery(), MarginalQuery())
    sensitivity_argument = (
        "A record adds 1 to one cell of a table, and a clipped vector to each stage of a regression. "
        "See queries/row_level/contingency.py and queries/regression/releases.py."
    )

    def validate_query(self, cohort: Cohort, dictionary: Dictionary, query: RowLevelQuery) -> None:
        validate_row_level_query(cohort, dictionary, query)
        # Each form would be another draw of the noise on the same cells.
        if is_permuted_table(dictionary, query):
            raise InputError("a table's x, y and `given` must together be in ascending order")

    def get_purpose(self, query: RowLevelQuery) -> Purpose:
        return "follow_up"

    def compute_rho(self, cohort: Cohort, dictionary: Dictionary, query: RowLevelQuery) -> float:
        return get_row_level_rho(cohort, dictionary, query)

    def compute_answers(
        self, computation: Computation[RowLevelQuery], queries: Sequence[RowLevelQuery]
    ) -> list[Arrays]:
        return compute_row_level_answers(
            computation.table,
            computation.variables,
            computation.get_answer(MarginalQuery()),
            queries,
            computation.get_mechanism,
            computation.thread_count,
        )

    def check_answer(
        self, cohort: Cohort, dictionary: Dictionary, query: RowLevelQuery, arrays: Arrays
    ) -> None:
        template = create_empty_answer(dictionary, query)
        check_layout(arrays, {name: (array.dtype.type, array.shape) for name, array in template.items()})
        # A search checks thousands of small answers, so each array is examined only if one is out of range.
        deviations = np.concatenate([arrays[name] for name in template if "deviation" in name], axis=None)
        values = np.concatenate(list(arrays.values()), axis=None, dtype=np.float64)
        if not (deviations.min(initial=0) >= 0 and np.abs(values).max() <= MAX_MAGNITUDE):
            for name in template:
                check_range(arrays, name, 0 if "deviation" in name else -MAX_MAGNITUDE, MAX_MAGNITUDE)
