"""Tracks what each site owes to one search, and decides when a site has failed."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from enum import Enum

from fedcausal.coordinator.searches.costs import format_refusal_id
from fedcausal.coordinator.sites.dispatch import OFFLINE_TIMEOUT, START_GRACE_PERIOD, Batch, EncodedQueries
from fedcausal.coordinator.sites.service import SiteService
from fedcausal.coordinator.state.store import Store
from fedcausal.protocol.queries import SUMMARY_QUERIES
from fedcausal.protocol.roster import ExcludedSite
from fedcausal.protocol.settings import SearchSettings


class Readiness(Enum):
    READY = "ready"
    PENDING = "pending"


@dataclass(frozen=True)
class Demand:
    cohort_id: str
    batches: list[Batch]
    requested_at: float

    @property
    def is_answered(self) -> bool:
        return not any(batch.unanswered for batch in self.batches)

    @property
    def is_row_level(self) -> bool:
        return all(batch.unanswered.keys().isdisjoint(SUMMARY_QUERIES) for batch in self.batches)


async def wait_for_next_check(check_started_at: float) -> None:
    """Sleep long enough that checking thousands of cohorts takes a tenth of the event loop's time."""
    await asyncio.sleep(min(max(0.02, 10 * (time.monotonic() - check_started_at)), 0.5))


class AnswerCollector:
    """A failure is not final: a site that answers late becomes ready again."""

    def __init__(self, store: Store, service: SiteService, settings: SearchSettings) -> None:
        self._store = store
        self._service = service
        self._settings = settings
        self._demands: dict[str, list[Demand]] = defaultdict(list)
        # Site name to the cohort whose stored answer is malformed, and the cause.
        self._invalid_answers: dict[str, tuple[str, str]] = {}
        # Cohorts that have refused this search's row-level queries for lack of quota, and `format_refusal_id`
        # of each query that was refused on its own.
        self.exhausted_ids: set[str] = set()

    def get_time(self) -> float:
        return self._service.clock.get_time()

    async def request_answers(self, site: str, cohort_id: str, queries: EncodedQueries) -> None:
        assert self._settings.kind != "stored_only"
        if batches := await self._service.request_answers(site, self._settings.kind, cohort_id, queries):
            self._demands[site].append(Demand(cohort_id, batches, self.get_time()))

    def record_invalid_answer(self, site: str, cohort_id: str, detail: str) -> None:
        self._invalid_answers[site] = cohort_id, detail

    def release_demands(self) -> None:
        for site, demands in self._demands.items():
            for demand in demands:
                for batch in demand.batches:
                    self._service.queues[site].release_batch(batch)
        self._demands.clear()

    def close_exhausted_cohorts(self, sites: Collection[str]) -> bool:
        """After a new refusal for lack of quota, withdraw the cohort's row-level demands and return True."""
        refusals = {
            format_refusal_id(demand.cohort_id, query_id) if query_id else demand.cohort_id: demand.cohort_id
            for site in sites
            for demand in self._demands[site]
            for batch in demand.batches
            if batch.unanswered
            and batch.refusal
            and batch.refusal[0] == "quota_exhausted"
            and demand.is_row_level
            for query_id in batch.refused_query_ids or [""]
        }
        if refusals.keys() <= self.exhausted_ids:
            return False
        self.exhausted_ids.update(refusals)
        refused_ids = set(refusals.values())
        for site in sites:
            demands = self._demands[site]
            for demand in [item for item in demands if item.cohort_id in refused_ids and item.is_row_level]:
                demands.remove(demand)
                for batch in demand.batches:
                    self._service.queues[site].release_batch(batch)
        return True

    def check_departure(self, site: str) -> ExcludedSite | None:
        """The answers of a site that has left are not used again, even though they are stored."""
        state = self._store.state
        if state.is_revoked(site):
            return ExcludedSite(site, "revoked", "the site's credential was revoked")
        if state.has_left(site) and state.sites[site].is_offer_unconfirmed:
            detail = "the site is withdrawn in the backup, and has sent no offer since the restore"
            if state.sites[site].may_have_rejoined:
                remedy = "if it has not rejoined, the operator runs `fedcausal cluster confirm-consent`"
                return ExcludedSite(site, "unconfirmed", f"{detail}; {remedy} or `revoke`")
            return ExcludedSite(site, "withdrawn", detail)
        if state.has_left(site):
            return ExcludedSite(site, "withdrawn", "the steward withdrew from the study")
        return None

    def assess_site(self, site: str, cohort_ids: Iterable[str]) -> Readiness | ExcludedSite:
        """Assess the site by what it owes for `cohort_ids`."""
        if departure := self.check_departure(site):
            return departure
        cohort_ids = set(cohort_ids)
        if site in self._invalid_answers and self._invalid_answers[site][0] in cohort_ids:
            return ExcludedSite(site, "invalid_answer", self._invalid_answers[site][1])
        owed = [item for item in self._demands[site] if item.cohort_id in cohort_ids and not item.is_answered]
        if not owed:
            return Readiness.READY
        for demand in owed:
            if failure := self._check_refusal(site, demand):
                return failure
        return self.check_timeout(site, min(demand.requested_at for demand in owed), "made no progress")

    def check_timeout(self, site: str, waiting_since: float, description: str) -> Readiness | ExcludedSite:
        timeout = self._settings.site_timeout
        if not self._service.queues[site].check_overdue(waiting_since, timeout, self.get_time()):
            return Readiness.PENDING
        return ExcludedSite(site, "timeout", f"the site {description} for {timeout:g} s")

    def wait_for_contact(self, exclusion: ExcludedSite, waiting_since: float) -> Readiness | ExcludedSite:
        """Return `exclusion` unless the site may be starting, and about to replace its offer."""
        queue, now = self._service.queues[exclusion.name], self.get_time()
        timeout = min(self._settings.site_timeout, START_GRACE_PERIOD)
        has_waited = now - waiting_since >= min(timeout, OFFLINE_TIMEOUT)
        if (queue.is_online(now) and has_waited) or queue.check_overdue(waiting_since, timeout, now):
            return exclusion
        return Readiness.PENDING

    def _check_refusal(self, site: str, demand: Demand) -> ExcludedSite | None:
        offer = self._store.state.sites[site].offer
        if offer is None or offer.status != "approved":
            return ExcludedSite(site, "not_approved", "the steward has not approved the study")
        if demand.cohort_id not in offer.cohort_ids:
            return ExcludedSite(site, "snapshot_changed", "the site replaced its snapshot during the search")
        for batch in demand.batches:
            if batch.unanswered and batch.refusal:
                reason, detail = batch.refusal
                return ExcludedSite(
                    site, "snapshot_changed" if reason == "unknown_cohort" else reason, detail
                )
        return None
