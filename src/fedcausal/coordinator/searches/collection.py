"""Requests answers from sites, tracks what each one owes, and decides when a site has failed."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from enum import Enum

import msgspec

from fedcausal.api.site_messages import Requester
from fedcausal.coordinator.sites.dispatch import (
    OFFLINE_TIMEOUT,
    PROGRESS_TIMEOUT,
    START_GRACE_PERIOD,
    Batch,
    EncodedQueries,
    choose_grace_period,
)
from fedcausal.coordinator.sites.exclusions import find_departure
from fedcausal.coordinator.sites.service import SiteService
from fedcausal.coordinator.state.store import Store
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.queries import compute_query_id
from fedcausal.protocol.roster import ExcludedSite

# The detail of an exclusion that is provisional until the site is lost. A new leader recognizes it by this.
DISCONNECTION_PREFIX = "the site lost its connection during the search"

_MIN_CHECK_INTERVAL = 0.02
# For each waiting search or fit, and for all together.
_MAX_CHECK_INTERVAL = 0.5
_MAX_SHARED_CHECK_INTERVAL = 10.0
# In a large network the first limit grows, because a check takes up to 1 ms of the event loop for each site.
_MAX_CHECK_INTERVAL_PER_SITE = 0.01
# For each waiting search or fit: seconds between its tests of whether the pending sites have answered.
_POLL_INTERVAL = 0.002

# A cohort id, and the ids of queries that are requested together.
DemandKey = tuple[str, tuple[str, ...]]


class Readiness(Enum):
    READY = "ready"
    PENDING = "pending"


@dataclass(frozen=True)
class _Demand:
    batches: list[Batch]
    requested_at: float


class AnswerCollector:
    """A failure is not final: a site that answers late becomes ready again."""

    def __init__(
        self,
        store: Store,
        service: SiteService,
        site_timeout: float | None,
        requester: Requester,
        is_official: bool = False,
    ) -> None:
        """Without `site_timeout`, a site's connection decides too, and not only its progress."""
        self._requester, self._is_official = requester, is_official
        self._store = store
        self._service = service
        self.queues = service.queues
        self.site_timeout, self._uses_connection = site_timeout or PROGRESS_TIMEOUT, site_timeout is None
        # The sites that are not excluded provisionally. A fit cannot take a site back, so it awaits all.
        self.awaited_names = set() if requester.kind == "search" else set(store.state.sites)
        self._demands: dict[str, dict[DemandKey, _Demand]] = defaultdict(dict)

    def get_time(self) -> float:
        return self._service.clock.get_time()

    def get_grace_period(self) -> float:
        return choose_grace_period(self._service.get_poll_duration())

    async def collect_answers(self, keys: Sequence[AnswerKey]) -> list[ExcludedSite]:
        """Return the sites that failed, once every other site's answers are stored in the log."""
        queries: dict[tuple[str, str], dict[str, msgspec.Raw]] = defaultdict(dict)
        for key in keys:
            encoded = msgspec.Raw(msgspec.msgpack.encode(key.query))
            queries[key.site, key.cohort_id][compute_query_id(key.query)] = encoded
        demands: dict[str, list[DemandKey]] = defaultdict(list)
        for (site, cohort_id), cohort_queries in queries.items():
            demands[site].append(await self.request_answers(site, cohort_id, cohort_queries))
        while True:
            check_started_at = time.monotonic()
            outcomes = [self.assess_site(site, site_demands) for site, site_demands in demands.items()]
            if Readiness.PENDING not in outcomes:
                return [outcome for outcome in outcomes if isinstance(outcome, ExcludedSite)]
            pending_names = [
                site for site, item in zip(demands, outcomes, strict=True) if item is Readiness.PENDING
            ]
            await self.wait_for_next_check(check_started_at, pending_names)

    async def wait_for_next_check(
        self, check_started_at: float, pending_names: Sequence[str], min_interval: float = _MIN_CHECK_INTERVAL
    ) -> None:
        """Return once `pending_names` have answered, or the next check is due.

        The checks of all official searches share a tenth of the event loop's time, and so do all others.
        """
        started_at, counts = time.monotonic(), self._service.waiting_counts
        max_interval = max(_MAX_CHECK_INTERVAL, _MAX_CHECK_INTERVAL_PER_SITE * len(self.queues))
        interval = min(10 * (started_at - check_started_at), max_interval)
        counts[self._is_official] += 1
        try:
            await asyncio.sleep(min_interval)
            while not (pending_names and all(map(self._has_answered, pending_names))):
                waiting_count = counts[self._is_official]
                if time.monotonic() >= started_at + min(waiting_count * interval, _MAX_SHARED_CHECK_INTERVAL):
                    return
                await asyncio.sleep(max(_MIN_CHECK_INTERVAL, waiting_count * _POLL_INTERVAL))
        finally:
            counts[self._is_official] -= 1

    def _has_answered(self, site: str) -> bool:
        demands = self._demands[site].values()
        return bool(demands) and not any(batch.unanswered for item in demands for batch in item.batches)

    async def request_answers(self, site: str, cohort_id: str, queries: EncodedQueries) -> DemandKey:
        """A repeated request keeps its timeout."""
        key = cohort_id, tuple(queries)
        if key not in self._demands[site]:
            batches = await self._service.request_answers(site, cohort_id, queries, self._requester)
            self._demands[site][key] = _Demand(batches, self.get_time())
        return key

    def release_demands(self, kept: Collection[tuple[str, DemandKey]] = ()) -> None:
        """Withdraw every request that is not in `kept`, by site."""
        for site, demands in self._demands.items():
            for key in [key for key in demands if (site, key) not in kept]:
                for batch in demands.pop(key).batches:
                    self._service.queues[site].release_batch(batch)

    def assess_site(self, site: str, keys: Collection[DemandKey]) -> Readiness | ExcludedSite:
        """Assess the site by what it owes for the requests `keys`."""
        if departure := find_departure(self._store.state, site):
            return departure
        demands = [self._demands[site][key] for key in keys]
        owed = [demand for demand in demands if any(batch.unanswered for batch in demand.batches)]
        if not owed:
            return Readiness.READY
        for demand in owed:
            for batch in demand.batches:
                if failure := self._check_refusal(site, batch):
                    return failure
        return self.check_timeout(site, min(demand.requested_at for demand in owed), "made no progress")

    def check_timeout(self, site: str, waiting_since: float, description: str) -> Readiness | ExcludedSite:
        queue, now = self.queues[site], self.get_time()
        # A site of an earlier release is silent while it downloads a batch or seals additions.
        uses_connection = self._uses_connection and queue.sends_heartbeats
        grace_period = self.get_grace_period()
        if uses_connection and queue.is_lost(now, grace_period):
            return ExcludedSite(site, "timeout", f"the site was offline for over {grace_period:g} s")
        if uses_connection and queue.is_disconnected(now) and site not in self.awaited_names:
            detail = f"{DISCONNECTION_PREFIX}; the grace period is {grace_period:g} s"
            return ExcludedSite(site, "timeout", detail)
        if not queue.check_overdue(waiting_since, self.site_timeout, now):
            return Readiness.PENDING
        return ExcludedSite(site, "timeout", f"the site {description} for {self.site_timeout:g} s")

    def wait_for_contact(self, exclusion: ExcludedSite, waiting_since: float) -> Readiness | ExcludedSite:
        """Return `exclusion` unless the site may be starting, and about to replace its offer."""
        queue, now = self._service.queues[exclusion.name], self.get_time()
        if self._uses_connection and queue.is_lost(now, self.get_grace_period()):
            return exclusion
        timeout = min(self.site_timeout, START_GRACE_PERIOD)
        has_waited = now - waiting_since >= min(timeout, OFFLINE_TIMEOUT)
        if (queue.is_online(now) and has_waited) or queue.check_overdue(waiting_since, timeout, now):
            return exclusion
        return Readiness.PENDING

    def _check_refusal(self, site: str, batch: Batch) -> ExcludedSite | None:
        offer = self._store.state.sites[site].offer
        if offer is None or offer.status != "approved":
            return ExcludedSite(site, "not_approved", "the steward has not approved the study")
        if batch.cohort_id not in offer.cohort_ids:
            return ExcludedSite(site, "snapshot_changed", "the site no longer offers the requested records")
        if not (batch.unanswered and batch.refusal):
            return None
        reason, detail = batch.refusal
        return ExcludedSite(site, "snapshot_changed" if reason == "unknown_cohort" else reason, detail)
