"""Brings the sites' answers and the query plan to the point at which a search has a roster."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import replace

from msgspec import UNSET, structs

from fedcausal.api.endpoints import SearchStatus
from fedcausal.coordinator.searches.collection import AnswerCollector
from fedcausal.coordinator.searches.enrolment import Assessment, Enrolment
from fedcausal.coordinator.searches.grace_period import GracePeriod, SiteReturnedError
from fedcausal.coordinator.searches.planning import Planner
from fedcausal.coordinator.searches.progress import ProgressTracker
from fedcausal.coordinator.searches.quorum_check import QuorumCheck
from fedcausal.coordinator.searches.site_history import SiteHistory
from fedcausal.coordinator.searches.stored_roster import assess_stored_sites, is_equivalent
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.state.commands.searches import ResumeSearch
from fedcausal.coordinator.state.official_settings import get_official_settings
from fedcausal.coordinator.state.store import Writer
from fedcausal.discovery.validation import check_settings
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.plans import is_complete
from fedcausal.protocol.roster import ExcludedSite
from fedcausal.protocol.settings import SearchSettings

_RETRY_INTERVAL = 0.5
# After an outage sites return one by one. Once a paused search has its quorum again, it waits this
# long (at most site_timeout) for the other sites that timed out or await an upgrade.
_RESUME_DELAY = 10.0

# Called with the cause and the unavailable sites.
PauseSearch = Callable[[str, Sequence[ExcludedSite]], Awaitable[None]]


class Preparation:
    """Every step is in the log, so a new leader continues where the previous one stopped."""

    def __init__(
        self,
        services: Services,
        writer: Writer,
        collector: AnswerCollector,
        planner: Planner,
        tracker: ProgressTracker,
        search_id: str,
    ) -> None:
        self._store, self._writer, self._search_id = services.store, writer, search_id
        self._collector, self._planner, self._tracker = collector, planner, tracker
        self._population_name = self._status.settings.population_name
        self.enrolment = Enrolment(services, collector, planner, self._population_name)
        history = SiteHistory(self._store, services.answer_index, self._population_name)
        self._quorum = QuorumCheck(self._store, history, search_id)
        # By the newest dictionary's digest and the official graph's roster version.
        self._dictionaries: dict[tuple[str, str | None], list[Dictionary]] = {}

    @property
    def _status(self) -> SearchStatus:
        return self._store.state.get_search(self._search_id).status

    async def prepare_roster(self, pause_search: PauseSearch) -> Assessment:
        """Return all the sites that can take part, under a complete plan. Pause until they are a quorum."""
        if self._status.settings.kind == "stored_only":
            dictionaries = await self._list_dictionaries()
            assessment = await assess_stored_sites(self._store, self.enrolment, dictionaries)
            is_newest = assessment.roster.dictionary == dictionaries[0]
            return assessment if is_newest else self._mark_waiting_dictionary(assessment)
        self.enrolment.reset_timeouts()
        resume_at = None
        while True:
            check_started_at = time.monotonic()
            assessment = await self._assess_sites()
            plan, is_paused = assessment.roster.plan, self._status.state == "paused"
            assert plan is not None
            phase = "pause" if is_paused else "site_answers" if plan.rounds else "site_summaries"
            grace_period = GracePeriod(self._collector, assessment.excluded)
            pending_sites = tuple(sorted(assessment.pending + grace_period.site_names))
            self._tracker.update_progress(
                phase=phase, depth=None, pending_sites=pending_sites, sources_version=UNSET
            )
            if not assessment.pending:
                if failure := await self._find_quorum_failure(assessment, is_complete(plan)):
                    resume_at = None
                    if not grace_period.site_names:
                        await pause_search(failure, self._list_unavailable_sites(assessment))
                    await self._collector.wait_for_next_check(check_started_at, (), _RETRY_INTERVAL)
                    continue
                now = self._collector.get_time()
                resume_at = resume_at or now + min(_RESUME_DELAY, self._collector.site_timeout)
                if not (is_paused and _has_late_site(assessment)) or now >= resume_at:
                    if is_complete(plan):
                        excluded = await self._quorum.attach_lost_variables(
                            assessment.roster, assessment.excluded
                        )
                        return replace(assessment, excluded=excluded)
                    if is_paused:
                        await self._writer.commit(ResumeSearch(self._search_id))
                    if self._may_preempt_official_search(assessment):
                        await self._collector.wait_for_next_check(check_started_at, (), _RETRY_INTERVAL)
                        continue
                    self._tracker.update_progress(phase="planning", sources_version=assessment.roster.version)
                    derivation = self._planner.derive_round(
                        assessment.roster, assessment.plans_digest, self._population_name
                    )
                    with suppress(SiteReturnedError):
                        await grace_period.run_unless_returned(derivation)
                    continue
            await self._collector.wait_for_next_check(check_started_at, assessment.pending)

    async def _assess_sites(self) -> Assessment:
        """The dictionary of the official graph serves unless the newest one has the official quorum."""
        newest, *in_service = await self._list_dictionaries()
        settings = self._get_official_settings()
        assessment = await self.enrolment.assess_sites(
            newest,
            None,
            lambda excluded: bool(in_service) and self._quorum.has_too_few_sites(excluded, settings),
        )
        if in_service and await self._lacks_official_quorum(assessment):
            assessment = self._mark_waiting_dictionary(await self.enrolment.assess_sites(in_service[0]))
        self.enrolment.finish_check(bool(assessment.pending))
        return assessment

    def _mark_waiting_dictionary(self, assessment: Assessment) -> Assessment:
        if not self._store.state.is_upgraded:
            return assessment
        waiting = {
            name: structs.replace(item, has_waiting_dictionary=True)
            for name, item in assessment.waiting.items()
        }
        return replace(assessment, waiting=waiting)

    def _may_preempt_official_search(self, assessment: Assessment) -> bool:
        """Return whether an official search may still be waiting for a site that timed out in this one.

        That search then derives the plan, so that its `site_timeout` decides the sources. A later official
        search replaces its graph, and so does not wait for it.
        """
        own = self._status.settings
        if own.kind == "official" or self._population_name:
            return False
        return any(site.reason == "timeout" for site in assessment.excluded) and any(
            item.replaces_official
            and item.status.state in ("queued", "running")
            and item.status.settings.site_timeout != own.site_timeout
            for item in self._store.state.searches.values()
        )

    async def _lacks_official_quorum(self, assessment: Assessment) -> bool:
        settings = self._get_official_settings()
        if assessment.pending:
            return self._quorum.has_too_few_sites(assessment.excluded, settings)
        return bool(await self._quorum.find_failure(assessment.roster, assessment.excluded, settings))

    async def _find_quorum_failure(self, assessment: Assessment, has_plan: bool) -> str | None:
        """Every later graph rests on the plan, so no search may derive one below the official quorum."""
        roster, excluded = assessment.roster, assessment.excluded
        if (failure := await self._quorum.find_failure(roster, excluded, self._status.settings)) or has_plan:
            return failure
        # A site that returns with another variable extends the plan, so a lost variable does not count here.
        settings = SearchSettings(variables=(), quorum=self._get_official_settings().quorum)
        failure = await self._quorum.find_failure(roster, excluded, settings)
        return failure and f"a new query plan needs the official quorum, but {failure}"

    def _get_official_settings(self) -> SearchSettings:
        """A population has no official graph, and only some sites may have approved it."""
        official = get_official_settings(self._store.state)
        return official.settings if official and not self._population_name else self._status.settings

    async def _list_dictionaries(self) -> list[Dictionary]:
        """Return the newest dictionary, and then the one in service if the search can use that instead."""
        official = next(self._store.state.iterate_official_searches(), None)
        digest, version = key = (
            self._store.state.dictionary_digest,
            official.status.roster_version if official else None,
        )
        if key not in self._dictionaries:
            newest = await self._store.read_dictionary(digest)
            in_service = (await self._store.read_roster(version)).dictionary if version else newest
            is_usable = await asyncio.to_thread(_can_replace, in_service, newest, self._status.settings)
            dictionaries = [self._store.restrict_dictionary(newest, self._population_name)]
            if is_usable:
                with suppress(InputError):
                    dictionaries.append(self._store.restrict_dictionary(in_service, self._population_name))
            self._dictionaries = {key: dictionaries}
        return self._dictionaries[key]

    def _list_unavailable_sites(self, assessment: Assessment) -> list[ExcludedSite]:
        """A site that left before the submission is no cause of a pause, unless no site counts."""
        baseline = self._store.state.get_search(self._search_id).baseline
        hidden = ("revoked", "withdrawn") if baseline else ("revoked",)
        return [site for site in assessment.excluded if site.reason not in hidden or site.name in baseline]


def _can_replace(in_service: Dictionary, newest: Dictionary, settings: SearchSettings) -> bool:
    if is_equivalent(in_service, newest):
        return False
    try:
        check_settings(settings, in_service)
    except InputError:
        return False
    return True


def _has_late_site(assessment: Assessment) -> bool:
    return any(site.reason in ("timeout", "unconfirmed", "other_release") for site in assessment.excluded)
