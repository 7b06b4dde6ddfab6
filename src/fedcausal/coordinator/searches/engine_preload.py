"""Loads the test engine without the sites that went offline, while the other sites still compute.

The engine pools the summaries of exactly its roster's sites, so the next plan round or the search would
otherwise start by building a new one. See journal/full-size.md.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from fedcausal.coordinator.services import Services
from fedcausal.coordinator.workers import messages
from fedcausal.protocol.errors import FedcausalError
from fedcausal.protocol.plans import build_roster, start_plan
from fedcausal.protocol.roster import PlanRound, Roster, RosterSite

_CHECK_INTERVAL = 0.1


async def preload_engines(services: Services, should_preload: Callable[[], bool]) -> None:
    """No result depends on the cached engine, so a wrong prediction costs only time."""
    store, checked_key = services.store, None
    while True:
        await asyncio.sleep(_CHECK_INTERVAL)
        statuses = (search.status for search in store.state.iterate_active_searches())
        status = next((item for item in statuses if item.progress.phase == "site_answers"), None)
        if status is None or status.roster_version or services.compute_pool.is_busy or not should_preload():
            continue
        digest = store.state.get_plan_holder(status.settings.population_name).plans.digest
        offline_names = {name for name, site in store.state.sites.items() if not site.is_online}
        # Once no connected site is pending, the next task follows at once.
        if (digest, offline_names) == checked_key or offline_names.issuperset(status.progress.pending_sites):
            continue
        checked_key = digest, offline_names
        # The next task reports the same error.
        with suppress(FedcausalError):
            plans = await store.read_plans(digest)
            if plans and (roster := await _predict_roster(services, plans[-1].rounds[-1], offline_names)):
                task = messages.LoadEngine(roster)
                await services.compute_pool.prepare_worker(task, services.handle_read_call)


async def _predict_roster(
    services: Services, plan_round: PlanRound, offline_names: set[str]
) -> Roster | None:
    """Return the round's sources without the offline ones that owe its answer, or None if all remain."""

    async def will_answer(site: RosterSite) -> bool:
        return site.name not in offline_names or all(
            [
                plan_round.query_id in await services.answer_index.list_query_ids(site.name, cohort.cohort_id)
                for cohort in site.cohorts
            ]
        )

    sites = [site for site in plan_round.sources if await will_answer(site)]
    if len(sites) in (0, len(plan_round.sources)):
        return None
    return build_roster(plan_round.dictionary, sites, start_plan(plan_round.dictionary, sites))
