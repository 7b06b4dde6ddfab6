"""Lets a search continue without sites that have lost their connection, while they may still return."""

import asyncio
from collections.abc import Coroutine, Iterable
from typing import Any, TypeVar

from fedcausal.coordinator.searches.collection import DISCONNECTION_PREFIX, AnswerCollector
from fedcausal.protocol.roster import ExcludedSite

_CHECK_INTERVAL = 0.05

_Result = TypeVar("_Result")


class SiteReturnedError(Exception):
    """A site has reconnected within its grace period, so the work without it is discarded."""


class GracePeriod:
    """Follows the provisional exclusions among `excluded`, until each site has returned or is lost."""

    def __init__(self, collector: AnswerCollector, excluded: Iterable[ExcludedSite]) -> None:
        self._collector = collector
        # The sites that may still return in time.
        self.site_names = [site.name for site in excluded if site.detail.startswith(DISCONNECTION_PREFIX)]

    async def run_unless_returned(self, work: Coroutine[Any, Any, _Result]) -> _Result:
        """Return the result of `work`, or cancel it and raise SiteReturnedError."""
        if not self.site_names:
            return await work
        task = asyncio.create_task(work)
        try:
            while not (await asyncio.wait([task], timeout=_CHECK_INTERVAL))[0]:
                self._check_sites()
            return task.result()
        finally:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)

    async def wait_for_expiry(self) -> None:
        """Return once every exclusion is final, or raise SiteReturnedError."""
        self._check_sites()
        while self.site_names:
            await asyncio.sleep(_CHECK_INTERVAL)
            self._check_sites()

    def _check_sites(self) -> None:
        now, queues = self._collector.get_time(), self._collector.queues
        if returned_names := [name for name in self.site_names if queues[name].is_connected(now)]:
            # Otherwise a site that keeps disconnecting would discard work without end.
            self._collector.awaited_names.update(returned_names)
            raise SiteReturnedError(f"sites {returned_names} have returned")
        grace_period = self._collector.get_grace_period()
        self.site_names = [name for name in self.site_names if not queues[name].is_lost(now, grace_period)]
