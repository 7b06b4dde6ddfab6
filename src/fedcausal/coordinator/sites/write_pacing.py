"""Keeps analysts' reads fast while all sites write at once."""

import asyncio
import time
from contextlib import suppress

# Writes are paced for this many seconds after a read.
_READER_TIMEOUT = 2.0
_SAMPLE_DURATION = 0.001
_MAX_CPU_SHARE = 0.4
# Under any read load, a write starts at least this often.
_MAX_WRITE_INTERVAL = 0.012
# However many writes wait, none waits longer than this, or the sites' requests would time out.
_MAX_WRITE_DELAY = 0.5
# After a failover the search comes first.
_TAKEOVER_DURATION = 2.0


class WritePacer:
    """A read takes a dozen iterations of the event loop, and each iteration runs a step of every write.

    So while analysts read, a write starts only when the process has nearly finished the earlier ones.
    """

    def __init__(self) -> None:
        self._paced_from = self._paced_until = 0.0
        self._admission = asyncio.Lock()

    def record_read(self) -> None:
        self._paced_until = time.monotonic() + _READER_TIMEOUT

    def record_takeover(self) -> None:
        self._paced_from = time.monotonic() + _TAKEOVER_DURATION

    async def admit_write(self) -> None:
        if not self._paced_from <= time.monotonic() < self._paced_until:
            return
        with suppress(TimeoutError):
            async with asyncio.timeout(_MAX_WRITE_DELAY), self._admission:
                deadline = time.monotonic() + _MAX_WRITE_INTERVAL
                while time.monotonic() < deadline and await _measure_cpu_share() > _MAX_CPU_SHARE:
                    pass


async def _measure_cpu_share() -> float:
    """Threads count too, since they compete with the event loop for the GIL."""
    cpu_started_at, started_at = time.process_time(), time.monotonic()
    await asyncio.sleep(_SAMPLE_DURATION)
    return (time.process_time() - cpu_started_at) / max(time.monotonic() - started_at, _SAMPLE_DURATION)
