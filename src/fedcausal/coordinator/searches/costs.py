"""What a search may spend, by the sites' offers and ledgers. Each site enforces its limits again."""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence

from fedcausal.api.endpoints import Quota, SiteCost
from fedcausal.api.site_messages import CohortQuota, Offer
from fedcausal.coordinator.sites.ledgers import Ledgers
from fedcausal.coordinator.state.records import CohortState
from fedcausal.coordinator.state.store import Store
from fedcausal.coordinator.storage.answer_index import AnswerIndex
from fedcausal.coordinator.workers.messages import CohortCosts, SelectSkippedQueries
from fedcausal.privacy.accounting import get_charged_rho
from fedcausal.protocol.roster import Cohort
from fedcausal.protocol.rowlevel_queries import ROW_LEVEL_RHO_SHARE
from fedcausal.protocol.settings import SettingsKind
from fedcausal.queries.quota import compute_quotas, compute_summary_rho

_KINDS = ("official", "exploratory")


def format_refusal_id(cohort_id: str, query_id: str) -> str:
    return f"{cohort_id} {query_id}"


async def select_skipped_queries(
    store: Store,
    answer_index: AnswerIndex,
    ledgers: Ledgers,
    kind: SettingsKind,
    call: SelectSkippedQueries,
    exhausted_ids: Collection[str] = (),
) -> list[str]:
    """Return the queries that some cohort cannot afford after the earlier ones that all cohorts can.

    A paid query is free, so a replay after a partial payment selects the same queries. A cohort in
    `exhausted_ids` has refused, and is asked for nothing. A `format_refusal_id` there skips one query.
    """

    async def load_costs(item: CohortCosts) -> tuple[dict[str, float], float]:
        _, missing = await answer_index.find_answers(item.site, item.cohort_id, item.rhos)
        remaining_rho = 0.0
        if missing and kind != "stored_only" and item.cohort_id not in exhausted_ids:
            paid = await ledgers.find_commitments(item.site, [(item.cohort_id, key) for key in missing])
            missing -= {query_id for _, query_id in paid}
            remaining_rho = await _find_remaining_rho(store, item.site, item.cohort_id, kind)
            refused_ids.update(
                key for key in missing if format_refusal_id(item.cohort_id, key) in exhausted_ids
            )
        return {query_id: get_charged_rho(item.rhos[query_id]) for query_id in missing}, remaining_rho

    refused_ids: set[str] = set()
    loaded = [await load_costs(item) for item in call.cohorts]
    query_ids = [query_id for query_id in call.query_ids if query_id not in refused_ids]
    return sorted(refused_ids) + select_unaffordable_queries(
        query_ids, [rhos for rhos, _ in loaded], [rho for _, rho in loaded]
    )


def select_unaffordable_queries(
    query_ids: Iterable[str], costs: Sequence[Mapping[str, float]], remaining_rhos: Sequence[float]
) -> list[str]:
    """`costs` has the rho of each cohort's unpaid queries, and `remaining_rhos` its quota."""
    skipped = []
    for query_id in query_ids:
        after = [rho - rhos.get(query_id, 0.0) for rho, rhos in zip(remaining_rhos, costs, strict=True)]
        if min(after, default=0.0) < 0:
            skipped.append(query_id)
        else:
            remaining_rhos = after
    return skipped


async def estimate_site_costs(store: Store, kind: SettingsKind) -> tuple[SiteCost, ...]:
    costs = []
    for name, site in sorted(store.state.sites.items()):
        if site.offer and site.offer.cohort_ids and not store.state.has_left(name):
            states = {cohort_id: site.cohorts[cohort_id] for cohort_id in site.offer.cohort_ids}
            offer = await store.read_offer(site.offer.digest)
            if offer.cohorts:
                costs.append(_estimate_site_cost(name, offer, states, site.spent_rho, kind))
    return tuple(costs)


def _estimate_site_cost(
    name: str, offer: Offer, states: dict[str, CohortState], spent_rho: float, kind: SettingsKind
) -> SiteCost:
    """A patient is in one cohort, so a cost is the largest of any cohort, and a quota the most depleted."""
    lifetime = Quota(max(offer.lifetime_rho - spent_rho, 0.0), offer.lifetime_rho)
    limits = {quota.cohort_id: quota for quota in offer.quotas}
    quotas, planned_rhos, max_rhos = [], [0.0], [0.0]
    for cohort in offer.cohorts:
        state, search_rho = states[cohort.cohort_id], cohort.noise_plan.search_rho
        limit = limits.get(cohort.cohort_id)
        quotas.append(_measure_quotas(cohort, state, limit) if limit else dict.fromkeys(_KINDS, lifetime))
        if kind != "stored_only" and not state.has_too_few_records:
            paid_rho = state.spent_rho - state.row_level_rho
            summary_rho = round(max(compute_summary_rho(cohort.noise_plan) - paid_rho, 0.0), 15)
            remaining_rho = quotas[-1][kind].remaining_rho
            planned_rhos.append(summary_rho + min(ROW_LEVEL_RHO_SHARE * search_rho, remaining_rho))
            max_rhos.append(summary_rho + remaining_rho)
    official, exploratory = (
        min((item[key] for item in quotas), key=lambda quota: quota.remaining_rho / (quota.total_rho or 1))
        for key in _KINDS
    )
    return SiteCost(name, max(planned_rhos), max(max_rhos), official, exploratory, lifetime)


async def _find_remaining_rho(store: Store, site_name: str, cohort_id: str, kind: SettingsKind) -> float:
    """Without a stated quota the site is asked, and decides."""
    site = store.state.sites[site_name]
    assert site.offer is not None
    offer = await store.read_offer(site.offer.digest)
    limit = next((quota for quota in offer.quotas if quota.cohort_id == cohort_id), None)
    cohort = next((cohort for cohort in offer.cohorts if cohort.cohort_id == cohort_id), None)
    if limit is None or cohort is None:
        return math.inf
    return _measure_quotas(cohort, site.cohorts[cohort_id], limit)[kind].remaining_rho


def _measure_quotas(cohort: Cohort, state: CohortState, limit: CohortQuota) -> dict[str, Quota]:
    return compute_quotas(limit, cohort.noise_plan, state.row_level_rho, state.exploratory_rho)
