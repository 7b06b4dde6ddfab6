"""The clock of the sites' timeouts. While a leader is suspended or overloaded, no site can reach it."""

import asyncio
import time

from fedcausal.coordinator.event_loop import get_replica_loop

_TICK_INTERVAL = 0.05
# Seconds. A request takes several iterations of the event loop, so a longer iteration counts as this.
# So does a longer pass through the clients whose sockets are ready.
MAX_STEP = 0.25


class RunningClock:
    def __init__(self) -> None:
        self._time = self._ticked_at = time.monotonic()

    def get_time(self) -> float:
        """Return monotonic seconds, of which at most MAX_STEP pass between two ticks."""
        return self._time + min(time.monotonic() - self._ticked_at, MAX_STEP)

    async def tick_continuously(self) -> None:
        loop = get_replica_loop()
        while True:
            if loop.get_backlog_time() > self._ticked_at:
                self._time, self._ticked_at = self.get_time(), time.monotonic()
            await asyncio.sleep(_TICK_INTERVAL)
