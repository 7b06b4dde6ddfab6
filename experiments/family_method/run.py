"""One search of the pooled reference's sites, from their first answers to the skeleton."""

from typing import NamedTuple

from experiments.family_queries.pooled import collect_family_sums
from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.orders import find_precedence, sample_positions, summarize_orders
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.search import gather_evidence
from fedcausal.independence.engine import TestEngine
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.moment.profiles import LearnedShapes, Profile, learn_shapes
from fedcausal.independence.moment.summary import build_summary
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.family_queries import FamilyQuery
from fedcausal.protocol.queries import ProfileQuery
from fedcausal.protocol.settings import Knowledge
from fedcausal.queries.family.answer import FamilySums
from fedcausal.queries.profile.answer import decode_profiles
from fedcausal.simulation.reference import PooledSites


class Price(NamedTuple):
    """What the profiles and both family rounds cost together. The default is that of today's row-level
    tests.
    """

    rho: float = 0.05
    floor_share: float = 0.45


# The profiles' share of the price.
_PROFILE_SHARE = 0.1


def search_sites(sites: PooledSites, knowledge: Knowledge = Knowledge(), price: Price = Price()) -> Evidence:  # noqa: B008
    """Ask every round. `decide_skeleton` turns the result into statuses."""
    engine = TestEngine(sites.build_roster()[0], sites, thread_count=sites.thread_count)
    summary = build_summary(engine, _learn_all_shapes(sites, engine, price))
    constraints = IndexedKnowledge(knowledge, sites.dictionary)
    positions = sample_positions(summary, constraints, engine.pool)
    orders = summarize_orders(summary, positions, find_precedence(summary, constraints))

    def ask_sites(query: FamilyQuery, rho: float) -> list[list[FamilySums | None]]:
        answers = collect_family_sums(sites, query, rho, price.floor_share * rho / price.rho)
        return [answers[stratum.site_name] for stratum in engine.strata]

    return gather_evidence(
        Tester(engine, summary, ask_sites), constraints, orders, price.rho * (1 - _PROFILE_SHARE)
    )


def _learn_all_shapes(sites: PooledSites, engine: TestEngine, price: Price) -> dict[int, LearnedShapes]:
    def ask_stratum(index: int) -> dict[int, Profile]:
        stratum = engine.strata[index]
        profiles = decode_profiles(sites.dictionary, stratum.cohort.variable_names, arrays[index])
        return {
            key: item for key, item in profiles.items() if sites.dictionary.names[key] not in derived_names
        }

    derived_names = {derivation.name for derivation in sites.dictionary.derivations}
    arrays = sites.get_answers([AnswerKey(item.site_name, "", ProfileQuery()) for item in engine.strata])
    answers = list(engine.pool.map(ask_stratum, range(len(engine.strata))))
    return {
        variable: shapes
        for variable in sorted(set().union(*answers))
        if (shapes := learn_shapes([answer[variable] for answer in answers if variable in answer]))
    }
