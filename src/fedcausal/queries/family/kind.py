"""The `QueryKind` of family queries."""

import math
from collections.abc import Sequence

from fedcausal.privacy.interface import Mechanism
from fedcausal.privacy.mechanism_part import MechanismPart
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.epochs import Price, Purpose
from fedcausal.protocol.family_queries import FamilyQuery, validate_family_query
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.answer_checks import check_layout
from fedcausal.queries.family.answer import check_family_answer
from fedcausal.queries.family.contingency import build_table_design, compute_table_answer
from fedcausal.queries.family.contingency_answer import TABLE_ARRAY_NAMES, check_table_answer
from fedcausal.queries.family.release import build_design, compute_family_answer, remove_clipping
from fedcausal.queries.family.sample import list_sampled_names, sample_records
from fedcausal.queries.kind import Computation, QueryKind
from fedcausal.runtime.cores import SHORT_CALL_LOCK

# In seconds for a complete record: about three times what one core with AVX2 takes for each sum of a family.
_SUM_DURATION = 1e-10
# A family's weight and residual take as long as this many further terms.
_LINK_TERM_COUNT = 16


class FamilyKind(QueryKind[FamilyQuery]):
    query_type = FamilyQuery
    prerequisites = (CountQuery(), MarginalQuery(), MomentQuery())
    sensitivity_argument = (
        "A record's weight in each family is chosen so that its contributions to all families stay within "
        "one norm bound. See kernel.py for the bound, and release.py for the rounding errors. "
        "It adds at most itself to the sample of a large cohort: see sample.py. "
        "A record adds a fixed integer to at most one cell of each table: see contingency.py."
    )

    def validate_query(self, cohort: Cohort, dictionary: Dictionary, query: FamilyQuery) -> None:
        validate_family_query(dictionary, query)

    def get_purpose(self, query: FamilyQuery) -> Purpose:
        return query.round

    def get_price(self, cohort: Cohort, query: FamilyQuery) -> Price:
        return query.price or super().get_price(cohort, query)

    def bound_extra_duration(self, query: FamilyQuery) -> float:
        """The pass skips incomplete records, and a query can make nearly all records incomplete."""
        return math.fsum(
            _SUM_DURATION * (family.size + _LINK_TERM_COUNT) ** 2 / 2 for family in query.families
        )

    def compute_answers(
        self, computation: Computation[FamilyQuery], queries: Sequence[FamilyQuery]
    ) -> list[Arrays]:
        return [_compute_answer(computation, query) for query in queries]

    def check_answer(
        self, cohort: Cohort, dictionary: Dictionary, query: FamilyQuery, arrays: Arrays
    ) -> None:
        if query.tables:
            check_table_answer(
                query.tables, {name: arrays[name] for name in arrays.keys() & TABLE_ARRAY_NAMES}
            )
            arrays = {name: arrays[name] for name in arrays.keys() - TABLE_ARRAY_NAMES}
        if query.families:
            check_family_answer(query, arrays)
        else:
            check_layout(arrays, {})


def _compute_answer(computation: Computation[FamilyQuery], query: FamilyQuery) -> Arrays:
    mechanism = computation.get_mechanism(query)
    if not query.tables:
        return _compute_families(computation, query, mechanism)
    arrays = _compute_tables(computation, query, MechanismPart(mechanism, query.table_share, "table "))
    if not query.families:
        return arrays
    return {
        **_compute_families(computation, query, MechanismPart(mechanism, 1 - query.table_share, "")),
        **arrays,
    }


def _compute_families(
    computation: Computation[FamilyQuery], query: FamilyQuery, mechanism: Mechanism
) -> Arrays:
    marginal_answer = computation.get_answer(MarginalQuery())
    moment_answer = computation.get_answer(MomentQuery())
    # The pooled reference answers for many cohorts in one process.
    with SHORT_CALL_LOCK:
        design = build_design(
            computation.dictionary,
            computation.cohort.variable_names,
            marginal_answer,
            query,
            mechanism.rho,
            mechanism.floor_share / mechanism.min_record_count**2,
            moment_answer=moment_answer,
        )
    count_answer, table = computation.get_answer(CountQuery()), computation.table
    if not count_answer["noise_deviation"][0]:
        design = remove_clipping(design)
    if query.max_record_count and design.models:
        table = sample_records(
            table,
            list_sampled_names(computation.dictionary, computation.cohort.variable_names),
            query.max_record_count,
            int(count_answer["record_count"][0]),
            computation.thread_count,
            computation.samples,
        )
        if query.round == "follow_up":
            computation.samples.clear()
    return compute_family_answer(table, design, mechanism, computation.thread_count)


def _compute_tables(
    computation: Computation[FamilyQuery], query: FamilyQuery, mechanism: Mechanism
) -> Arrays:
    design = build_table_design(
        computation.dictionary,
        computation.cohort.variable_names,
        computation.get_answer(MarginalQuery()),
        computation.get_answer(MomentQuery()),
        query.tables,
        mechanism,
    )
    return compute_table_answer(computation.table, query.tables, design, mechanism, computation.thread_count)
