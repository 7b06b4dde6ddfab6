"""One run of the analysis in a worker, on the stored answers of one roster version."""

import asyncio
from collections import deque
from contextlib import suppress

from fedcausal.api.endpoints import SearchStatus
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

    async def compute_graph(self) -> bytes | None:
        """Return the graph once all its tests are decided, or None if the search must be replayed."""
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
        finally:
            for commit, _ in self._commits:
                commit.add_done_callback(_discard_outcome)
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
