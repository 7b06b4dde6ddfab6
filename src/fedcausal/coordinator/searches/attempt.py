"""One run of the analysis in a worker, under one roster version."""

import asyncio
import time
from collections import deque
from contextlib import suppress

from fedcausal.api.endpoints import SearchStatus
from fedcausal.coordinator.searches.collection import AnswerCollector, Readiness, wait_for_next_check
from fedcausal.coordinator.searches.progress import ProgressTracker
from fedcausal.coordinator.searches.slots import ComputeSlots
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.state.commands.searches import DecideTests
from fedcausal.coordinator.state.store import Writer
from fedcausal.coordinator.workers import messages
from fedcausal.protocol.roster import ExcludedSite

# How far the worker may compute ahead of the log. Many small segments then share the round trips.
_MAX_UNCOMMITTED_BYTES = 64 << 20
# Seconds for which a search may hold its worker to wait for sites, if another search needs one.
_SLOT_TIMEOUT = 10.0


class SitesFailedError(Exception):
    def __init__(self, sites: list[ExcludedSite]) -> None:
        super().__init__(sites)
        self.sites = sites


class _QuotaExhaustedError(Exception):
    """Another search spent the quota first. The replay skips the tests that it no longer covers."""


class _SlotNeededError(Exception):
    """The search waits for `cohort_ids`, by site, without a worker. The replay finds the answers stored."""

    def __init__(self, cohort_ids: dict[str, list[str]]) -> None:
        super().__init__()
        self.cohort_ids = cohort_ids


class SearchAttempt:
    def __init__(
        self,
        services: Services,
        writer: Writer,
        collector: AnswerCollector,
        tracker: ProgressTracker,
        status: SearchStatus,
        slots: ComputeSlots,
    ) -> None:
        assert status.roster_version is not None
        self._services, self._writer, self._collector, self._tracker = services, writer, collector, tracker
        self._status, self._slots = status, slots
        self._roster_version = status.roster_version
        # Each with its segment's size.
        self._commits: deque[tuple[asyncio.Task[None], int]] = deque()
        self._new_segments: list[str] = []

    async def compute_graph(self) -> bytes | None:
        """Return the graph once all its tests are decided, or None if the search must be replayed.

        Raises SitesFailedError if the roster cannot be completed.
        """
        self._tracker.update_progress(phase="queue", depth=None, pending_sites=())
        with suppress(_QuotaExhaustedError):
            try:
                async with self._slots.hold_slot():
                    return await self._run_worker()
            except _SlotNeededError as error:
                await self._wait_for_answers(error.cohort_ids, has_slot=False)
        return None

    async def _run_worker(self) -> bytes | None:
        self._check_departures()
        self._tracker.update_progress(phase="loading", depth=None, pending_sites=())
        task = self._services.build_search_task(self._status)
        try:
            if standby := self._services.take_standby(self._status):
                graph = await standby.take_over(self._handle_call)
            else:
                graph = await self._services.compute_pool.run_task(task, self._handle_call)
            self._tracker.update_progress(phase="publication", depth=None)
            await self._wait_for_commits()
        except messages.InvalidAnswerError as error:
            self._collector.record_invalid_answer(error.site, error.cohort_id, str(error))
            raise SitesFailedError([ExcludedSite(error.site, "invalid_answer", str(error))]) from None
        finally:
            for commit, _ in self._commits:
                commit.add_done_callback(_discard_outcome)
        self._check_departures()
        # Another search may have decided some of the same keys first, and the earliest record wins.
        expected = (*(standby.test_segments if standby else task.roster.test_segments), *self._new_segments)
        actual = self._services.get_roster_view(self._roster_version, len(expected)).test_segments
        return graph if actual == expected else None

    async def _handle_call(self, call: messages.Call, attachment: bytes) -> list[str]:
        if isinstance(call, messages.CommitTests):
            command = DecideTests(self._roster_version, call.digest)
            commit = asyncio.create_task(self._writer.commit(command, attachment, call.digest))
            self._commits.append((commit, len(attachment)))
            self._new_segments.append(call.digest)
            await self._wait_for_commits(_MAX_UNCOMMITTED_BYTES)
            return []
        if isinstance(call, messages.ShowProgress):
            self._check_departures()
            self._tracker.update_progress(
                phase=call.phase, depth=call.depth, test_count=call.test_count, edge_count=call.edge_count
            )
            return []
        kind = self._status.settings.kind
        if isinstance(call, messages.LocateAnswers) and kind != "stored_only":
            await self._wait_for_commits()
            await self._collect_answers(call.cohorts)
        return await self._services.handle_search_call(kind, self._collector.exhausted_ids, call, attachment)

    async def _wait_for_commits(self, remaining_bytes: int = 0) -> None:
        while sum(size for _, size in self._commits) > remaining_bytes:
            await self._commits.popleft()[0]

    async def _collect_answers(self, cohorts: list[messages.CohortQueries]) -> None:
        cohort_ids: dict[str, list[str]] = {}
        for cohort in cohorts:
            cohort_ids.setdefault(cohort.site, []).append(cohort.cohort_id)
        await asyncio.gather(
            *(self._collector.request_answers(item.site, item.cohort_id, item.queries) for item in cohorts)
        )
        await self._wait_for_answers(cohort_ids, has_slot=True)

    async def _wait_for_answers(self, cohort_ids: dict[str, list[str]], has_slot: bool) -> None:
        """Wait until every site has answered or failed, so that one new roster drops all failed sites."""
        phase, started_at = self._tracker.get_progress().phase, time.monotonic()
        while True:
            check_started_at = time.monotonic()
            if self._collector.close_exhausted_cohorts(cohort_ids):
                raise _QuotaExhaustedError
            outcomes = {site: self._collector.assess_site(site, ids) for site, ids in cohort_ids.items()}
            pending = tuple(site for site, outcome in outcomes.items() if outcome is Readiness.PENDING)
            self._tracker.update_progress(phase="site_answers" if pending else phase, pending_sites=pending)
            if not pending:
                break
            if has_slot and self._slots.waiter_count and check_started_at - started_at > _SLOT_TIMEOUT:
                raise _SlotNeededError(cohort_ids)
            await wait_for_next_check(check_started_at)
        if failures := [outcome for outcome in outcomes.values() if isinstance(outcome, ExcludedSite)]:
            raise SitesFailedError(failures)

    def _check_departures(self) -> None:
        if departures := [
            item for name in self._status.sites if (item := self._collector.check_departure(name))
        ]:
            raise SitesFailedError(departures)


def _discard_outcome(task: asyncio.Task[None]) -> None:
    with suppress(asyncio.CancelledError):
        task.exception()
