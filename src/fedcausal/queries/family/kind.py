"""The `QueryKind` of family queries."""

from collections.abc import Sequence

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.epochs import Price, Purpose
from fedcausal.protocol.family_queries import FamilyQuery, validate_family_query
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.family.answer import check_family_answer
from fedcausal.queries.family.release import build_design, compute_family_answer, remove_clipping
from fedcausal.queries.kind import Computation, QueryKind


class FamilyKind(QueryKind[FamilyQuery]):
    query_type = FamilyQuery
    prerequisites = (CountQuery(), MarginalQuery(), MomentQuery())
    sensitivity_argument = (
        "A record's weight in each family is chosen so that its contributions to all families stay within "
        "one norm bound. See kernel.py for the bound, and release.py for the rounding errors."
    )

    def validate_query(self, cohort: Cohort, dictionary: Dictionary, query: FamilyQuery) -> None:
        validate_family_query(dictionary, query)

    def get_purpose(self, query: FamilyQuery) -> Purpose:
        return query.round

    def get_price(self, cohort: Cohort, query: FamilyQuery) -> Price:
        return query.price or super().get_price(cohort, query)

    def compute_answers(
        self, computation: Computation[FamilyQuery], queries: Sequence[FamilyQuery]
    ) -> list[Arrays]:
        cohort, dictionary, answers = computation.cohort, computation.dictionary, []
        marginal_answer = computation.get_answer(MarginalQuery())
        for query in queries:
            mechanism = computation.get_mechanism(query)
            precision = mechanism.floor_share / mechanism.min_record_count**2
            design = build_design(
                dictionary,
                cohort.variable_names,
                marginal_answer,
                query,
                mechanism.rho,
                precision,
                moment_answer=computation.get_answer(MomentQuery()),
            )
            if not computation.get_answer(CountQuery())["noise_deviation"][0]:
                design = remove_clipping(design)
            answers.append(
                compute_family_answer(computation.table, design, mechanism, computation.thread_count)
            )
        return answers

    def check_answer(
        self, cohort: Cohort, dictionary: Dictionary, query: FamilyQuery, arrays: Arrays
    ) -> None:
        check_family_answer(query, arrays)
