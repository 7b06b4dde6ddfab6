"""Asks a site that returns for the answers that it missed, so that the next search does not wait for it."""

import asyncio
from collections.abc import Collection

from fedcausal.api.endpoints import SearchStatus
from fedcausal.coordinator.searches.collection import AnswerCollector
from fedcausal.coordinator.searches.enrolment import Enrolment
from fedcausal.coordinator.searches.planning import Planner
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.sites.service import SiteService

_CHECK_INTERVAL = 0.5


class CatchUp:
    """Covers the sites that timed out in the official graph, and only the cohorts that they offered then.

    A steward can correct a newer export cheaply until a search requests it, so that one is left alone.
    """

    def __init__(self, services: Services, site_service: SiteService, planner: Planner) -> None:
        self._services, self._store = services, services.store
        self._site_service, self._planner = site_service, planner
        self._status: SearchStatus | None = None
        # By site that has yet to catch up.
        self._cohort_ids: dict[str, frozenset[str]] = {}
        self._follow_official_graph()
        # A site that returned to an earlier leader may have changed its offer since the graph.
        sites = self._store.state.sites
        self._cohort_ids = {name: ids for name, ids in self._cohort_ids.items() if not sites[name].is_online}

    async def request_missed_answers(self) -> None:
        self._follow_official_graph()
        status, state = self._status, self._store.state
        if not (status and status.roster_version and self._list_returned_names()):
            return
        dictionary = (await self._store.read_roster(status.roster_version)).dictionary
        requester = state.get_search(status.search_id).build_requester()
        collector = AnswerCollector(self._store, self._site_service, None, requester)
        enrolment = Enrolment(self._services, collector, self._planner)
        try:
            while names := self._list_returned_names():
                assessment = await enrolment.assess_sites(dictionary, names)
                enrolment.finish_check(is_pending=True)
                for name in (
                    set(self._list_returned_names()).intersection(names).difference(assessment.pending)
                ):
                    del self._cohort_ids[name]
                await asyncio.sleep(_CHECK_INTERVAL)
        finally:
            collector.release_demands()

    def _follow_official_graph(self) -> None:
        state = self._store.state
        official = next(state.iterate_official_searches(), None)
        if official and not (self._status and self._status.search_id == official.status.search_id):
            self._status = official.status
            self._cohort_ids = {
                site.name: frozenset(offer.cohort_ids)
                for site in official.status.excluded_sites
                if site.reason == "timeout" and (offer := state.sites[site.name].offer)
            }

    def _list_returned_names(self) -> Collection[str]:
        state, now = self._store.state, self._site_service.clock.get_time()
        if state.log.rollback or not state.is_upgraded:
            return ()
        return [
            name
            for name, cohort_ids in self._cohort_ids.items()
            if self._site_service.queues[name].is_connected(now)
            and (offer := state.sites[name].offer)
            and cohort_ids.issuperset(offer.cohort_ids)
        ]
