"""One run of the analysis in a worker, on the stored answers of one roster version."""

import asyncio
from collections import deque
from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import replace

from fedcausal.api.endpoints import SearchStatus
from fedcausal.coordinator.consent import conceal_roster
from fedcausal.coordinator.searches.progress import ProgressTracker
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.sites.exclusions import SitesChangedError
from fedcausal.coordinator.state.commands.searches import DecideTests
from fedcausal.coordinator.state.store import Writer
from fedcausal.coordinator.workers import messages

# How far the worker may compute ahead of the log. Many small segments then share the round trips.
_MAX_UNCOMMITTED_BYTES = 64 << 20


class SearchAttempt:
    def __init__(
        self, services: Services, writer: Writer, tracker: ProgressTracker, status: SearchStatus
    ) -> None:
        assert status.roster_version is not None
        self._services, self._writer, self._tracker = services, writer, tracker
        self._status, self._roster_version = status, status.roster_version
        # Each with its segment's size.
        self._commits: deque[tuple[asyncio.Task[None], int]] = deque()
        self._new_segments: list[str] = []
        # The segments that the worker was given. A standby extends its list.
        self._given_segments: Sequence[str] = ()

    async def build_task(self) -> messages.RunSearch:
        """A graph does not depend on the withheld sites, but they keep its task on this machine."""
        task = self._services.build_search_task(self._status)
        view = await conceal_roster(self._services.store, self._roster_version, task.roster)
        return replace(task, roster=view)

    async def compute_graph(self) -> bytes | None:
        """Return the graph once all its tests are decided, or None if the search must be replayed."""
        self._check_departures()
        self._tracker.update_progress(phase="loading", depth=None, pending_sites=())
        task = await self.build_task()
        try:
            if standby := self._services.take_standby(self._status):
                self._given_segments = standby.test_segments
                graph = await standby.take_over(self._handle_call)
            else:
                self._given_segments = task.roster.test_segments
                graph = await self._services.compute_pool.run_task(task, self._handle_call)
            self._tracker.update_progress(phase="publication", depth=None)
            await self._wait_for_commits()
        finally:
            for commit, _ in self._commits:
                commit.add_done_callback(_discard_outcome)
        return graph or None

    async def _handle_call(self, call: messages.Call, attachment: bytes) -> list[str]:
        if isinstance(call, messages.CommitTests):
            command = DecideTests(self._roster_version, call.digest)
            commit = asyncio.create_task(self._writer.commit(command, attachment, call.digest))
            self._commits.append((commit, len(attachment)))
            self._new_segments.append(call.digest)
            await self._wait_for_commits(_MAX_UNCOMMITTED_BYTES)
            return []
        if isinstance(call, messages.ListConcurrentTests):
            await self._wait_for_commits()
            known = {*self._given_segments, *self._new_segments}
            digests = self._services.get_roster_view(self._roster_version).test_segments
            return [digest for digest in digests if digest not in known]
        if isinstance(call, messages.ShowProgress):
            self._check_departures()
            self._tracker.update_progress(
                phase=call.phase, depth=call.depth, test_count=call.test_count, edge_count=call.edge_count
            )
            return []
        return await self._services.handle_read_call(call, attachment)

    async def _wait_for_commits(self, remaining_bytes: int = 0) -> None:
        while sum(size for _, size in self._commits) > remaining_bytes:
            await self._commits.popleft()[0]

    def _check_departures(self) -> None:
        if names := list(filter(self._services.store.state.has_left, self._status.sites)):
            raise SitesChangedError(names)


def _discard_outcome(task: asyncio.Task[None]) -> None:
    with suppress(asyncio.CancelledError):
        task.exception()
