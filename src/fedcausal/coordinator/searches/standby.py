"""A follower's replay of the running search, which continues from its position after a failover."""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from fedcausal.api.endpoints import SearchStatus
from fedcausal.coordinator.state.records import State
from fedcausal.coordinator.state.store import Store
from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.pool import CallHandler, WorkerPool
from fedcausal.protocol.errors import UnavailableError

_CHECK_INTERVAL = 0.05


def select_followed_search(state: State) -> SearchStatus | None:
    """Return the earliest search that has a roster, preferring an official one."""
    statuses = [search.status for search in state.iterate_active_searches() if search.status.roster_version]
    return min(statuses, key=lambda status: status.settings.kind != "official", default=None)


class Standby:
    """It decides no test before `take_over`."""

    def __init__(
        self,
        store: Store,
        pool: WorkerPool,
        read_state: CallHandler,
        status: SearchStatus,
        search: messages.RunSearch,
    ) -> None:
        assert status.roster_version is not None
        self._store, self._read_state = store, read_state
        self._status, self._roster_version = status, status.roster_version
        # The test segments that the worker was given, in log order.
        self.test_segments = list(search.roster.test_segments)
        self._last_progress: messages.ShowProgress | None = None
        self._leader_handler: CallHandler | None = None
        self._takeover = asyncio.Event()
        search = replace(search, is_following=True)
        self.task = asyncio.create_task(pool.run_task(search, self._handle_call))
        # A standby ends with an error whenever its search changes, so the error is not logged.
        self.task.add_done_callback(lambda _: self.has_failed)

    def matches_search(self, status: SearchStatus | None) -> bool:
        names = "search_id", "submitted_at", "settings", "roster_version", "excluded_sites"
        return status is not None and all(
            getattr(status, name) == getattr(self._status, name) for name in names
        )

    @property
    def has_failed(self) -> bool:
        return self.task.done() and (self.task.cancelled() or self.task.exception() is not None)

    async def take_over(self, handle_call: CallHandler) -> bytes:
        """Let the worker compute, with its calls going to `handle_call`. Return its graph."""
        try:
            if self._last_progress:
                await handle_call(self._last_progress, b"")
            self._leader_handler = handle_call
            self._takeover.set()
            return await self.task
        finally:
            self.task.cancel()

    async def _handle_call(self, call: messages.Call, attachment: bytes) -> list[str]:
        while self._leader_handler is None:
            if not self.matches_search(select_followed_search(self._store.state)):
                raise UnavailableError(f"search {self._status.search_id!r} is no longer followed")
            if (reply := await self._try_call(call)) is not None:
                return reply
            with suppress(TimeoutError):
                async with asyncio.timeout(_CHECK_INTERVAL):
                    await self._takeover.wait()
        if isinstance(call, messages.FollowTests):
            return self._take_new_segments()
        return await self._leader_handler(call, attachment)

    async def _try_call(self, call: messages.Call) -> list[str] | None:
        """Return None if the log does not hold the reply yet."""
        match call:
            case messages.ShowProgress():
                self._last_progress = call
                return []
            case messages.FollowTests():
                return self._take_new_segments() or None
            case messages.LocateSegments() | messages.LocateAnswers():
                return await self._read_state(call, b"")
        return None

    def _take_new_segments(self) -> list[str]:
        digests = self._store.state.get_roster(self._roster_version).test_segments[len(self.test_segments) :]
        self.test_segments += digests
        return digests
