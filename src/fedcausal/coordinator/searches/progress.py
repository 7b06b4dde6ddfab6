"""Copies a search's progress into the log, so that any replica can show it."""

import asyncio
import time
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from fedcausal.api.endpoints import SearchProgress
from fedcausal.coordinator.state.commands.searches import ReportProgress
from fedcausal.coordinator.state.store import Writer
from fedcausal.protocol.errors import FedcausalError

_REPORT_INTERVAL = 0.25


class ProgressTracker:
    """A report follows the search's test segments in the log, so it never counts an undecided test."""

    def __init__(self, writer: Writer, search_id: str) -> None:
        self._writer = writer
        self._search_id = search_id
        self._progress = writer.store.state.get_search(search_id).status.progress
        self._phase_seconds = dict(self._progress.phase_seconds)
        self._timed_until = time.monotonic()

    def update_progress(self, **changes: Any) -> None:
        now, phase = time.monotonic(), self._progress.phase
        if phase:
            self._phase_seconds[phase] = self._phase_seconds.get(phase, 0.0) + now - self._timed_until
        self._progress, self._timed_until = replace(self._progress, **changes), now

    def get_progress(self) -> SearchProgress:
        self.update_progress()
        seconds = {phase: round(duration, 3) for phase, duration in self._phase_seconds.items()}
        return replace(self._progress, phase_seconds=seconds)

    async def report_continuously(self) -> None:
        reported = self._progress
        while True:
            await asyncio.sleep(_REPORT_INTERVAL)
            if self._progress != reported:
                progress = self._progress
                # A failed report is repeated. The search's own commits report the cause.
                with suppress(FedcausalError):
                    await self._writer.commit(ReportProgress(self._search_id, self.get_progress()))
                    reported = progress
