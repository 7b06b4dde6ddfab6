"""Starts a search or a plan round only when its memory fits beside that of the running ones."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass

from fedcausal.coordinator.state.store import ChangeSignal
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.settings import SearchSettings

# Of the machine's memory. The rest is for the replica, its readers and the page cache.
MEMORY_SHARE = 0.6
# See journal/bugs/search-memory-underestimated.md for these three.
_WORKER_BYTES = 512 << 20
_PAIR_BYTES = 16 << 10
# For each variable of each cohort: its summaries and its family answers.
_COHORT_VARIABLE_BYTES = 40 << 10


def estimate_search_bytes(roster: Roster, settings: SearchSettings) -> int:
    """A search of some variables still loads the cohorts' moments of all."""
    variable_count = len(settings.variables or roster.dictionary.names)
    column_count = sum(len(cohort.variable_names) for site in roster.sites for cohort in site.cohorts)
    return _WORKER_BYTES + _PAIR_BYTES * variable_count**2 // 2 + _COHORT_VARIABLE_BYTES * column_count


@dataclass(eq=False)
class _Reservation:
    byte_count: int
    is_official: bool


class SearchAdmission:
    """Official searches start first, and otherwise the oldest. One that exceeds the budget runs alone.

    A running exploratory search can delay an official one, but only if both do not fit.
    """

    def __init__(self, memory_limit: int) -> None:
        self._budget = MEMORY_SHARE * memory_limit
        self._waiting: list[_Reservation] = []
        self._running: list[_Reservation] = []
        self._changes = ChangeSignal()

    @property
    def is_idle(self) -> bool:
        return not (self._running or self._waiting)

    @asynccontextmanager
    async def reserve_memory(self, byte_count: int, is_official: bool) -> AsyncIterator[None]:
        self._waiting.append(reservation := _Reservation(byte_count, is_official))
        try:
            await self._changes.wait_until(lambda: self._may_start(reservation))
            self._running.append(reservation)
        finally:
            self._waiting.remove(reservation)
            self._changes.notify()
        try:
            yield
        finally:
            self._running.remove(reservation)
            self._changes.notify()

    def _may_start(self, reservation: _Reservation) -> bool:
        if reservation is not max(self._waiting, key=lambda item: item.is_official):
            return False
        byte_count = sum(item.byte_count for item in (reservation, *self._running))
        return not self._running or byte_count <= self._budget
