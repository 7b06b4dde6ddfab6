"""The clock of the sites' timeouts. While a leader is suspended, no site can reach it."""

import time

# Seconds. The leader's duties read the clock every second.
MAX_STEP = 2.0


class RunningClock:
    def __init__(self) -> None:
        self._time = self._read_at = time.monotonic()

    def get_time(self) -> float:
        """Return monotonic seconds, of which at most MAX_STEP pass between two calls."""
        now = time.monotonic()
        self._time, self._read_at = self._time + min(now - self._read_at, MAX_STEP), now
        return self._time
