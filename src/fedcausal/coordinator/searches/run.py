"""Drives one search from wherever the log left it to a published graph."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from fedcausal.api.endpoints import SearchStatus
from fedcausal.api.site_messages import MAX_REFUSAL_DETAIL_LENGTH
from fedcausal.coordinator.consent import check_thresholds
from fedcausal.coordinator.searches.attempt import SearchAttempt, SitesFailedError
from fedcausal.coordinator.searches.collection import AnswerCollector, wait_for_next_check
from fedcausal.coordinator.searches.enrolment import Assessment, Enrolment
from fedcausal.coordinator.searches.pauses import describe_pause
from fedcausal.coordinator.searches.progress import ProgressTracker
from fedcausal.coordinator.searches.signatures import record_signatures
from fedcausal.coordinator.searches.site_history import SiteHistory
from fedcausal.coordinator.searches.slots import ComputeSlots
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.sites.service import SiteService
from fedcausal.coordinator.state.commands.base import ConflictError
from fedcausal.coordinator.state.commands.searches import CommitRoster, FailSearch, PauseSearch, PublishGraph
from fedcausal.coordinator.state.store import Writer
from fedcausal.coordinator.storage.segment_packs import encode_pack
from fedcausal.coordinator.workers.messages import WorkerCrashedError, WorkerStarvedError
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.errors import FedcausalError, UnavailableError
from fedcausal.protocol.roster import TEST_CODE_VERSION, ExcludedSite, Roster, RosterSite, WaitingRecords

logger = logging.getLogger(__name__)

# Consecutive worker crashes that decided no new test, before the search fails.
_MAX_CRASH_COUNT = 10
_CRASH_BACKOFF = 0.1
_MAX_CRASH_BACKOFF = 3.0
# A lack of memory or processor time never fails a search. After this many crashes it pauses between attempts.
_MAX_STARVATION_COUNT = 3
_STARVATION_PAUSE = 20.0
_RETRY_INTERVAL = 0.5
# Each renewal restarts the search, so a site that keeps replacing its releases is excluded after this many.
_MAX_SITE_RENEWAL_COUNT = 3
# After an outage sites return one by one. Once a paused search has its quorum again, it waits this
# long (at most site_timeout) for the other sites that timed out or await an upgrade.
_RESUME_DELAY = 10.0
# Of all exclusions together. A detail can quote a site's message, and must not make a command too large.
_MAX_DETAIL_LENGTH = 50_000


class _GraphCounts(msgspec.Struct):
    test_count: int
    edges: list[msgspec.Raw]
    skipped_tests: list[msgspec.Raw] | None = None


class SearchRun:
    def __init__(self, services: Services, writer: Writer, site_service: SiteService, search_id: str) -> None:
        self._services, self._writer, self._store = services, writer, services.store
        self._site_service, self._search_id = site_service, search_id
        self._collector = AnswerCollector(self._store, site_service, self._status.settings)
        history = SiteHistory(self._store, services.answer_index)
        self._enrolment = Enrolment(self._store, self._collector, history, search_id)
        self._tracker = ProgressTracker(writer, search_id)
        self._crash_counts: Counter[type[WorkerCrashedError]] = Counter()
        self._segment_count_at_crash = 0
        self._renewal_counts: Counter[str] = Counter()

    @property
    def _status(self) -> SearchStatus:
        return self._store.state.get_search(self._search_id).status

    async def run_search(self, compute_slots: ComputeSlots) -> None:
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

    async def _advance(self, compute_slots: ComputeSlots) -> None:
        status = self._status
        roster = await self._store.read_roster(status.roster_version) if status.roster_version else None
        if roster is None or roster.test_code_version != TEST_CODE_VERSION:
            await self._enroll_sites()
            return
        try:
            graph = await SearchAttempt(
                self._services, self._writer, self._collector, self._tracker, status, compute_slots
            ).compute_graph()
        except SitesFailedError as error:
            await self._drop_sites(roster, error.sites)
        except WorkerCrashedError as error:
            await self._handle_crash(roster, error)
        else:
            if graph is not None:
                counts = msgspec.json.decode(graph, type=_GraphCounts)
                if counts.skipped_tests and await self._renew_merged_sites(roster):
                    return
                content = await asyncio.to_thread(encode_pack, [graph])
                async with self._site_service.lock_offers(status.sites):
                    if not (restricted_sites := await self._enrolment.list_restricted_sites(roster)):
                        return await self._publish_graph(roster, content, counts)
                await self._drop_sites(roster, restricted_sites)

    async def _enroll_sites(self) -> None:
        """Commit a roster of all the sites that can take part now. Stay paused until they are a quorum."""
        if self._status.settings.kind == "stored_only":
            dictionary = await self._store.read_dictionary(self._store.state.dictionary_digest)
            stored = await self._enrolment.assess_stored_sites()
            return await self._commit_roster(Roster(dictionary, tuple(stored.ready)), stored.excluded)
        resume_at = None
        while True:
            check_started_at = time.monotonic()
            dictionary_digest = self._store.state.dictionary_digest
            dictionary = await self._store.read_dictionary(dictionary_digest)
            assessment = await self._enrolment.assess_sites(dictionary_digest)
            is_paused = self._status.state == "paused"
            phase = "pause" if is_paused else "site_summaries"
            self._tracker.update_progress(phase=phase, depth=None, pending_sites=tuple(assessment.pending))
            if not assessment.pending:
                ready, excluded = assessment.ready, assessment.excluded
                if failure := await self._enrolment.find_quorum_failure(ready, excluded, dictionary):
                    resume_at = None
                    await self.pause_search(failure, self._enrolment.list_unavailable_sites(assessment))
                    await asyncio.sleep(_RETRY_INTERVAL)
                    continue
                now = self._collector.get_time()
                resume_at = resume_at or now + min(_RESUME_DELAY, self._status.settings.site_timeout)
                if not (is_paused and _has_late_site(assessment)) or now >= resume_at:
                    break
            await wait_for_next_check(check_started_at)
        await self._commit_roster(Roster(dictionary, tuple(assessment.ready)), assessment.excluded)

    async def _drop_sites(self, roster: Roster, failures: Sequence[ExcludedSite]) -> None:
        by_name = {site.name: site for site in failures}
        outcomes = await asyncio.gather(
            *(self._resolve_failure(roster, site, by_name.get(site.name)) for site in roster.sites)
        )
        sites = tuple(outcome for outcome in outcomes if isinstance(outcome, RosterSite))
        failures = [outcome for outcome in outcomes if isinstance(outcome, ExcludedSite)]
        excluded = [*self._status.excluded_sites, *failures]
        is_stored_only = self._status.settings.kind == "stored_only"
        if (
            not sites
            if is_stored_only
            else await self._enrolment.find_quorum_failure(sites, excluded, roster.dictionary)
        ):
            # Sites that were excluded earlier may have returned since.
            await self._enroll_sites()
        else:
            await self._commit_roster(Roster(roster.dictionary, sites), excluded)

    async def _resolve_failure(
        self, roster: Roster, site: RosterSite, failure: ExcludedSite | None
    ) -> RosterSite | ExcludedSite:
        """A site whose own schedule has replaced a release stays in the search, with its current releases."""
        if (
            failure
            and failure.reason == "snapshot_changed"
            and self._renewal_counts[site.name] < _MAX_SITE_RENEWAL_COUNT
        ):
            self._renewal_counts[site.name] += 1
            return await self._enrolment.renew_site(site, roster.dictionary) or failure
        return failure or site

    async def _renew_merged_sites(self, roster: Roster) -> bool:
        """A merge takes the quota of the cohorts that it replaces. Return whether a new roster has it."""
        if self._status.settings.kind != "official":
            return False
        sites = tuple(await asyncio.gather(*(self._renew_merged_site(roster, site) for site in roster.sites)))
        excluded = self._status.excluded_sites
        if sites == roster.sites or await self._enrolment.find_quorum_failure(
            sites, excluded, roster.dictionary
        ):
            return False
        await self._commit_roster(Roster(roster.dictionary, sites), excluded)
        return True

    async def _renew_merged_site(self, roster: Roster, site: RosterSite) -> RosterSite:
        """A site that does not answer for its merge keeps its earlier cohorts."""
        if not await self._enrolment.has_merged(site):
            return site
        outcome = await self._resolve_failure(roster, site, ExcludedSite(site.name, "snapshot_changed"))
        return outcome if isinstance(outcome, RosterSite) else site

    async def _commit_roster(self, roster: Roster, excluded: Sequence[ExcludedSite]) -> None:
        await record_signatures(self._writer, roster, self._services.proposed_bundle_key)
        content = await asyncio.to_thread(encode_pack, [encode_canonical(roster)])
        waiting = self._store.state.get_search(self._search_id).waiting | self._enrolment.waiting
        command = CommitRoster(
            search_id=self._search_id,
            roster_version=roster.version,
            digest=compute_digest(content),
            cohort_ranges={site.name: self._find_cohort_range(site) for site in roster.sites},
            excluded_sites=_shorten_details(sorted(excluded, key=lambda site: site.name)),
            waiting={name: item for name, item in waiting.items() if item != WaitingRecords()},
        )
        names = [site.name for site in roster.sites]
        # The check depends on the rosters of other searches, which the lock orders too.
        async with self._site_service.lock_offers(names):
            await check_thresholds(self._store, names, self._status.settings)
            await self._writer.commit(command, content, command.digest)
        self._enrolment.reset_timeouts()
        self._tracker.update_progress(test_count=0, edge_count=None)
        reasons = {site.name: site.reason for site in excluded}
        self._log_event("roster committed", roster_version=roster.version, excluded_sites=reasons)

    def _find_cohort_range(self, site: RosterSite) -> tuple[int, int]:
        states = self._store.state.sites[site.name].cohorts
        numbers = [states[cohort.cohort_id].number for cohort in site.cohorts]
        return min(numbers), max(numbers)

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

    async def _handle_crash(self, roster: Roster, error: WorkerCrashedError) -> None:
        segment_count = len(self._store.state.get_roster(roster.version).test_segments)
        if segment_count != self._segment_count_at_crash:
            self._crash_counts.clear()
        self._segment_count_at_crash = segment_count
        self._crash_counts[type(error)] += 1
        crash_count = self._crash_counts[type(error)]
        summary = f"the search worker failed {crash_count} times in a row: {error}"
        if isinstance(error, WorkerStarvedError) and crash_count >= _MAX_STARVATION_COUNT:
            await self.pause_search(summary)
            await asyncio.sleep(_STARVATION_PAUSE)
        elif crash_count >= _MAX_CRASH_COUNT:
            raise FedcausalError(summary)
        else:
            await asyncio.sleep(min(_CRASH_BACKOFF * 2**crash_count, _MAX_CRASH_BACKOFF))

    def _log_event(self, message: str, **fields: object) -> None:
        logger.info(message, extra={"search_id": self._search_id, **fields})


def _shorten_details(sites: Sequence[ExcludedSite]) -> tuple[ExcludedSite, ...]:
    max_length = min(MAX_REFUSAL_DETAIL_LENGTH, _MAX_DETAIL_LENGTH // max(len(sites), 1))
    return tuple(replace(site, detail=site.detail[:max_length]) for site in sites)


def _has_late_site(assessment: Assessment) -> bool:
    return any(site.reason in ("timeout", "unconfirmed", "other_release") for site in assessment.excluded)
