"""Drives one search from wherever the log left it to a published graph."""

import asyncio
import logging
from collections import Counter
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from fedcausal.api.endpoints import SearchStatus
from fedcausal.api.site_messages import MAX_REFUSAL_DETAIL_LENGTH
from fedcausal.coordinator.consent import check_thresholds
from fedcausal.coordinator.retries import RetryPolicy
from fedcausal.coordinator.searches.attempt import SearchAttempt
from fedcausal.coordinator.searches.collection import AnswerCollector
from fedcausal.coordinator.searches.enrolment import Assessment, describe_changing_site
from fedcausal.coordinator.searches.grace_period import GracePeriod, SiteReturnedError
from fedcausal.coordinator.searches.pauses import describe_pause
from fedcausal.coordinator.searches.planning import Planner, describe_plan_inputs, find_cohort_ranges
from fedcausal.coordinator.searches.preparation import Preparation
from fedcausal.coordinator.searches.progress import ProgressTracker
from fedcausal.coordinator.searches.signatures import record_signatures
from fedcausal.coordinator.searches.verifier import record_verifier, start_verifier_build
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.sites.exclusions import SitesChangedError, check_consent
from fedcausal.coordinator.sites.service import SiteService
from fedcausal.coordinator.state.commands.base import ConflictError
from fedcausal.coordinator.state.commands.searches import CommitRoster, FailSearch, PauseSearch, PublishGraph
from fedcausal.coordinator.state.store import Writer
from fedcausal.coordinator.storage.segment_packs import encode_pack
from fedcausal.coordinator.workers.messages import InvalidAnswerError, WorkerCrashedError
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.errors import FedcausalError, UnavailableError
from fedcausal.protocol.roster import TEST_CODE_VERSION, ExcludedSite, Roster, WaitingRecords

logger = logging.getLogger(__name__)

_RETRY_INTERVAL = 0.5
# A site that retracts records, or sends an invalid answer, restarts the search at most this many times.
_MAX_RESTART_COUNT = 3
# Of all exclusions together. A detail can quote a site's message, and must not make a command too large.
_MAX_DETAIL_LENGTH = 50_000


class _GraphCounts(msgspec.Struct):
    test_count: int
    edges: list[msgspec.Raw]


class SearchRun:
    def __init__(
        self, services: Services, writer: Writer, site_service: SiteService, planner: Planner, search_id: str
    ) -> None:
        self._services, self._writer, self._store = services, writer, services.store
        self._site_service, self._search_id = site_service, search_id
        requester = self._store.state.get_search(search_id).build_requester()
        site_timeout = self._status.settings.site_timeout or services.default_site_timeout
        self._collector = AnswerCollector(
            self._store, site_service, site_timeout, requester, self._status.settings.kind == "official"
        )
        self._tracker = ProgressTracker(writer, search_id)
        self._preparation = Preparation(services, writer, self._collector, planner, self._tracker, search_id)
        self._retries = RetryPolicy()
        self._restart_counts: Counter[str] = Counter()
        # The committed roster has a site that can no longer take part.
        self._needs_new_roster = False

    @property
    def _status(self) -> SearchStatus:
        return self._store.state.get_search(self._search_id).status

    async def run_search(self, compute_slots: asyncio.Semaphore) -> None:
        """Return when the search is finished. Only cancellation ends it earlier."""
        reporter = asyncio.create_task(self._tracker.report_continuously())
        try:
            while self._store.state.get_search(self._search_id).is_active:
                try:
                    await self._advance(compute_slots)
                except (UnavailableError, ConflictError) as error:
                    self._log_event("search step will be retried", error=str(error))
                    await asyncio.sleep(_RETRY_INTERVAL)
                except FedcausalError as error:
                    self._log_event("search failed", error=str(error))
                    await self._writer.commit(FailSearch(self._search_id, str(error)[:10_000]))
        finally:
            self._collector.release_demands()
            reporter.cancel()
            await asyncio.gather(reporter, return_exceptions=True)

    async def _advance(self, compute_slots: asyncio.Semaphore) -> None:
        version = self._status.roster_version
        roster = await self._store.read_roster(version) if version else None
        try:
            if roster is None or roster.test_code_version != TEST_CODE_VERSION or self._needs_new_roster:
                await self._commit_roster(await self._preparation.prepare_roster(self.pause_search))
            else:
                await self._search_roster(roster, compute_slots)
        except SiteReturnedError as error:
            self._log_event("search will use a new roster", cause=str(error))
            self._needs_new_roster = True
        except SitesChangedError as error:
            self._restart_search(error.names)
        except InvalidAnswerError as error:
            exclusion = ExcludedSite(error.site, "invalid_answer", str(error))
            self._preparation.enrolment.bar_site(exclusion, error.cohort_id)
            self._restart_search([error.site])
        except WorkerCrashedError as error:
            await self._handle_crash(error)

    async def _search_roster(self, roster: Roster, compute_slots: asyncio.Semaphore) -> None:
        self._tracker.update_progress(phase="queue", depth=None, pending_sites=())
        verifier_build = start_verifier_build()
        grace_period = GracePeriod(self._collector, self._status.excluded_sites)
        graph = await grace_period.run_unless_returned(self._compute_graph(roster, compute_slots))
        if graph is None:
            return
        content = await asyncio.to_thread(encode_pack, [graph])
        await record_verifier(self._writer, await verifier_build)
        if grace_period.site_names:
            self._tracker.update_progress(phase="site_answers", pending_sites=tuple(grace_period.site_names))
            await grace_period.wait_for_expiry()
        async with self._site_service.lock_offers(self._status.sites):
            await check_consent(self._store, roster)
            await self._publish_graph(roster, content, msgspec.json.decode(graph, type=_GraphCounts))

    async def _compute_graph(self, roster: Roster, compute_slots: asyncio.Semaphore) -> bytes | None:
        attempt = SearchAttempt(self._services, self._writer, self._tracker, self._status)
        local_slot = self._services.admit_search(compute_slots, roster, self._status.settings)
        async with self._services.compute_pool.reserve_slot(await attempt.build_task(), local_slot):
            return await attempt.compute_graph()

    def _restart_search(self, site_names: Sequence[str]) -> None:
        """Prepare a new roster because of `site_names`. No site can cause that without end."""
        self._needs_new_roster = True
        self._restart_counts.update(site_names)
        for name in site_names:
            if self._restart_counts[name] >= _MAX_RESTART_COUNT:
                self._preparation.enrolment.bar_site(describe_changing_site(name))

    async def _commit_roster(self, assessment: Assessment) -> None:
        roster, excluded = assessment.roster, sorted(assessment.excluded, key=lambda site: site.name)
        await record_signatures(self._writer, roster, self._services.proposed_bundle_key)
        content = await asyncio.to_thread(lambda: encode_pack([encode_canonical(roster)]))
        command = CommitRoster(
            search_id=self._search_id,
            roster_version=roster.version,
            digest=compute_digest(content),
            cohort_ranges=find_cohort_ranges(self._store.state, roster.sites),
            excluded_sites=_shorten_details(excluded),
            waiting={name: item for name, item in assessment.waiting.items() if item != WaitingRecords()},
            plan_inputs=describe_plan_inputs(self._store.state, roster.plan_rounds.values()),
        )
        names = [site.name for site in roster.sites]
        # The check depends on the rosters of other searches, which the lock orders too.
        async with self._site_service.lock_offers(names):
            await check_thresholds(self._store, names, self._status.settings)
            await self._writer.commit(command, content, command.digest)
        self._needs_new_roster = False
        self._tracker.update_progress(test_count=0, edge_count=None)
        reasons = {site.name: site.reason for site in excluded}
        self._log_event("roster committed", roster_version=roster.version, excluded_sites=reasons)

    async def pause_search(self, failure: str, unavailable: Sequence[ExcludedSite] = ()) -> None:
        unavailable = _shorten_details(unavailable)
        reason = describe_pause(failure, unavailable)
        if (reason, unavailable) != (self._status.pause_reason, self._status.excluded_sites):
            await self._writer.commit(PauseSearch(self._search_id, reason, unavailable))
            self._log_event("search paused", reason=reason)

    async def _publish_graph(self, roster: Roster, content: bytes, counts: _GraphCounts) -> None:
        digest = compute_digest(content)
        # The worker's last report may have been skipped.
        self._tracker.update_progress(test_count=counts.test_count, edge_count=len(counts.edges))
        progress = self._tracker.get_progress()
        command = PublishGraph(self._search_id, roster.version, digest, progress, has_baseline=False)
        await self._writer.commit(command, content, digest)
        self._log_event("graph published", roster_version=roster.version)

    async def _handle_crash(self, error: WorkerCrashedError) -> None:
        state = self._store.state
        plans = state.get_plan_holder(self._status.settings.population_name).plans
        position = plans.digest, sum(len(roster.test_segments) for roster in state.rosters.values())
        await self._retries.wait_for_retry("the search worker", error, position, self.pause_search)

    def _log_event(self, message: str, **fields: object) -> None:
        logger.info(message, extra={"search_id": self._search_id, **fields})


def _shorten_details(sites: Sequence[ExcludedSite]) -> tuple[ExcludedSite, ...]:
    max_length = min(MAX_REFUSAL_DETAIL_LENGTH, _MAX_DETAIL_LENGTH // max(len(sites), 1))
    return tuple(replace(site, detail=site.detail[:max_length]) for site in sites)
