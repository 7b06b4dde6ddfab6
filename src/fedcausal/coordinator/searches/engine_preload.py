"""Gives the worker what it can do for the next plan round or the search, while the sites still compute.

It converts each site's summaries as they arrive. Once all have, it loads the engine of the sites that are
still online, and precomputes the next stage. See journal/derivation-speed.md.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from fedcausal.api.endpoints import SearchStatus
from fedcausal.coordinator.searches.plan_standby import read_step_inputs
from fedcausal.coordinator.searches.steps import RosterPrediction, predict_roster
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.workers import messages
from fedcausal.protocol.errors import FedcausalError
from fedcausal.runtime.calendar_clock import get_today

_CHECK_INTERVAL = 0.1
_WAITING_PHASES = ("site_summaries", "site_answers")


async def preload_engines(services: Services, should_preload: Callable[[], bool]) -> None:
    """No result depends on the worker's caches, so a wrong prediction costs only time."""
    store, checked_key, checked_names, has_all_summaries = services.store, None, None, False
    preloaded_id = ""
    while True:
        await asyncio.sleep(_CHECK_INTERVAL)
        search = store.state.searches.get(preloaded_id)
        if preloaded_id and not (search and search.is_active):
            # No task of a cancelled or failed search will end its precomputation, or use its engine.
            if not (search and search.publication):
                services.compute_pool.stop_idle_workers()
            preloaded_id = ""
        statuses = (search.status for search in store.state.iterate_active_searches())
        status = next((item for item in statuses if item.progress.phase in _WAITING_PHASES), None)
        if status is None or status.roster_version or not _is_idle(services) or not should_preload():
            continue
        digest = store.state.get_plan_holder(status.settings.population_name).plans.digest
        offline_names = {name for name, site in store.state.sites.items() if not site.is_online}
        key, pending_names = (status.search_id, digest, offline_names), status.progress.pending_sites
        is_checked = key == checked_key and (has_all_summaries or pending_names == checked_names)
        # Once no connected site is pending, the next task follows at once.
        if is_checked or offline_names.issuperset(pending_names):
            continue
        checked_key, checked_names, has_all_summaries = key, pending_names, False
        # The next task reports the same error.
        with suppress(FedcausalError):
            prediction = await _predict_roster(services, status, set(pending_names) - offline_names)
            if not _is_idle(services):
                checked_key = None
            elif prediction and prediction.roster.sites:
                preloaded_id = status.search_id
                roster, has_all_summaries = prediction
                # Without a round, the first derivation follows at once.
                is_next = has_all_summaries and roster.plan and roster.plan.rounds
                task = messages.LoadEngine(roster, status.settings if is_next else None)
                await services.compute_pool.prepare_worker(task, services.handle_read_call)


def _is_idle(services: Services) -> bool:
    """Preloading then needs no memory reservation, because the next admitted task takes over its worker."""
    return services.search_admission.is_idle and not services.compute_pool.is_busy


async def _predict_roster(
    services: Services, status: SearchStatus, awaited_names: set[str]
) -> RosterPrediction | None:
    """The search uses the dictionary in service only while few sites can use the newest one."""
    plans, dictionaries, views = await read_step_inputs(services, status.settings.population_name)
    predictions = (predict_roster(plans, item, views, get_today(), awaited_names) for item in dictionaries)
    return max(predictions, key=lambda item: len(item.roster.sites), default=None)
