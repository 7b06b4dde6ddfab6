"""The clock of the sites' timeouts. While a leader is suspended or overloaded, no site can reach it."""

import asyncio
import time

from fedcausal.coordinator.event_loop import get_replica_loop

_TICK_INTERVAL = 0.05
# Seconds. A request takes several iterations of the event loop, so a longer iteration counts as this.
# So does a longer pass through the clients whose sockets are ready, and a longer time without an idle moment.
MAX_STEP = 0.25
# A loop that is never idle ticks at this interval, so that a dead site is still excluded.
SATURATED_TICK_INTERVAL = 1.5


class RunningClock:
    def __init__(self) -> None:
        self._time = self._ticked_at = time.monotonic()

    def get_time(self) -> float:
        """Return monotonic seconds, of which at most MAX_STEP pass between two ticks."""
        return self._time + min(time.monotonic() - self._ticked_at, MAX_STEP)

    async def tick_continuously(self) -> None:
        """A site's request may be waiting for the leader at any time, except while its event loop is idle."""
        loop = get_replica_loop()
        while True:
            now = time.monotonic()
            is_due = loop.get_idle_time() > self._ticked_at or now - self._ticked_at > SATURATED_TICK_INTERVAL
            if is_due and loop.get_backlog_time() > self._ticked_at:
                self._time, self._ticked_at = self.get_time(), time.monotonic()
            await asyncio.sleep(_TICK_INTERVAL)
