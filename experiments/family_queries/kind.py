"""The `QueryKind` of family queries."""

from collections.abc import Sequence

from experiments.family_queries.answer import check_family_answer
from experiments.family_queries.records import FamilyQuery, validate_family_query
from experiments.family_queries.release import build_design, compute_family_answer, remove_clipping
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.queries import CountQuery, MarginalQuery
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.kind import Computation, QueryKind

# By round: its share of `NoisePlan.search_rho`, and of the precision that the noise floor permits.
RHO_SHARES = {1: 0.35, 2: 0.15}
FLOOR_SHARES = {1: 0.315, 2: 0.135}


class FamilyKind(QueryKind[FamilyQuery]):
    query_type = FamilyQuery
    prerequisites = (CountQuery(), MarginalQuery())
    sensitivity_argument = (
        "A record's weight in each family is chosen so that its contributions to all families stay within "
        "one norm bound. See kernel.py for the bound, and release.py for the rounding errors."
    )

    def validate_query(self, cohort: Cohort, dictionary: Dictionary, query: FamilyQuery) -> None:
        validate_family_query(dictionary, query)

    def compute_rho(self, cohort: Cohort, dictionary: Dictionary, query: FamilyQuery) -> float:
        return RHO_SHARES[query.round] * cohort.noise_plan.search_rho

    def compute_count_precision(self, cohort: Cohort, dictionary: Dictionary, query: FamilyQuery) -> float:
        """`build_design` raises the noise of any sum that would exceed this. See noise_floor.py."""
        return FLOOR_SHARES[query.round] / cohort.noise_plan.min_record_count**2

    def compute_answers(
        self, computation: Computation[FamilyQuery], queries: Sequence[FamilyQuery]
    ) -> list[Arrays]:
        cohort, dictionary, answers = computation.cohort, computation.dictionary, []
        marginal_answer = computation.get_answer(MarginalQuery())
        for query in queries:
            mechanism = computation.get_mechanism(query)
            precision = self.compute_count_precision(cohort, dictionary, query)
            design = build_design(
                dictionary, cohort.variable_names, marginal_answer, query, mechanism.rho, precision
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
