"""Family answers from the sites of the pooled reference, at any price."""

from concurrent.futures import ThreadPoolExecutor

from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import FamilyQuery, validate_family_query
from fedcausal.protocol.queries import CountQuery, MarginalQuery
from fedcausal.queries.family.answer import FamilySums, check_family_answer, decode_family_answer
from fedcausal.queries.family.release import build_design, compute_family_answer, remove_clipping
from fedcausal.simulation.reference import PooledSites


def collect_family_sums(
    sites: PooledSites, query: FamilyQuery, rho: float, floor_share: float
) -> dict[str, list[FamilySums | None]]:
    """Return by site what it would release for `rho` and `floor_share`, with its own keyed noise."""
    validate_family_query(sites.dictionary, query)
    names = [site.name for site in sites.build_roster()[0].sites]
    counts, marginals = (
        dict(zip(names, sites.get_answers([AnswerKey(name, "", item) for name in names]), strict=True))
        for item in (CountQuery(), MarginalQuery())
    )

    def answer_query(name: str) -> list[FamilySums | None]:
        answerer = sites._answerers[name]
        cohort = answerer.cohort
        precision = floor_share / cohort.noise_plan.min_record_count**2
        design = build_design(sites.dictionary, cohort.variable_names, marginals[name], query, rho, precision)
        if not counts[name]["noise_deviation"][0]:
            design = remove_clipping(design)
        mechanism = answerer.create_mechanism(cohort, query, Price(rho, floor_share))
        arrays = compute_family_answer(answerer.table, design, mechanism, answerer.thread_count)
        check_family_answer(query, arrays)
        return decode_family_answer(query, arrays)

    with ThreadPoolExecutor(sites.thread_count) as executor:
        return dict(zip(names, executor.map(answer_query, names), strict=True))
