"""A follower's copy of the plan round that the leader is deriving, so that a failover repeats none of it."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress

from fedcausal.coordinator.searches.enrolment import build_site_view
from fedcausal.coordinator.searches.steps import SiteView, decide_step
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.sites.exclusions import (
    find_departure,
    find_offer_exclusion,
    find_population_exclusion,
    find_recovery_exclusion,
)
from fedcausal.coordinator.workers import messages
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import Plan, Roster
from fedcausal.runtime.calendar_clock import get_today

_FOLLOW_INTERVAL = 0.1


async def follow_derivations(services: Services, should_follow: Callable[[], bool]) -> None:
    """A round is a function of its sources' version, so a copy that nobody needs costs only time."""
    store, followed_version = services.store, ""
    while True:
        await asyncio.sleep(_FOLLOW_INTERVAL)
        statuses = (search.status for search in store.state.iterate_active_searches())
        status = next((item for item in statuses if item.progress.sources_version), None)
        if status is None or status.progress.sources_version == followed_version or not should_follow():
            continue
        followed_version = status.progress.sources_version or ""
        if sources := await _rebuild_sources(services, followed_version, status.settings.population_name):
            derivation = services.compute_pool.run_task(
                messages.DeriveRound(sources), services.handle_read_call
            )
            task = asyncio.create_task(derivation)
            services.derivations.clear()
            services.derivations[followed_version] = task
            # A new leader may cancel the task, or repeat it after a failure.
            await asyncio.wait([task])
            with suppress(asyncio.CancelledError):
                task.exception()


async def _rebuild_sources(services: Services, version: str, population_name: str) -> Roster | None:
    """The leader derives a round once every site that still owes an answer has failed."""
    plans, dictionaries, views = await read_step_inputs(services, population_name)
    for dictionary in dictionaries:
        with suppress(InputError):
            failed_names = decide_step(plans, dictionary, views, get_today()).requests.keys()
            sources = decide_step(plans, dictionary, views, get_today(), failed_names).roster
            if sources.version == version:
                return sources
    return None


async def read_step_inputs(
    services: Services, population_name: str
) -> tuple[Sequence[Plan], list[Dictionary], dict[str, SiteView]]:
    """Return the arguments of `decide_step` from the log, with the newest dictionary and that in service."""
    store, state = services.store, services.store.state
    views = {}
    for name, site in sorted(state.sites.items()):
        if site.offer and not find_departure(state, name):
            offer = await store.read_offer(site.offer.digest)
            if not (
                find_recovery_exclusion(name, offer)
                or find_offer_exclusion(name, site, offer)
                or find_population_exclusion(state, name, offer, population_name)
            ):
                views[name] = await build_site_view(services, name, offer, population_name)
    plans = await store.read_plans(state.get_plan_holder(population_name).plans.digest)
    dictionaries = [await store.read_dictionary(state.dictionary_digest)]
    if (official := next(state.iterate_official_searches(), None)) and official.status.roster_version:
        dictionaries.append((await store.read_roster(official.status.roster_version)).dictionary)
    restricted = []
    for dictionary in dict.fromkeys(dictionaries):
        with suppress(InputError):
            restricted.append(store.restrict_dictionary(dictionary, population_name))
    return plans, restricted, views
