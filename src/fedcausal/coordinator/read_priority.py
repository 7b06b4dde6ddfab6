"""Keeps short reads fast while all sites write at once."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

from fedcausal.coordinator.store import ChangeSignal

# About the event loop's time for one write, so continuous reads leave the sites' throughput unchanged.
_MAX_WRITE_INTERVAL = 0.005


class ReadPriority:
    """A read takes a dozen iterations of the event loop, and each iteration runs a step of every write.

    So writes start one in each iteration, and at most one in _MAX_WRITE_INTERVAL while a read is pending.
    """

    def __init__(self) -> None:
        self._read_count = 0
        self._read_ends = ChangeSignal()
        self._admission = asyncio.Lock()

    @contextmanager
    def track_read(self) -> Iterator[None]:
        self._read_count += 1
        try:
            yield
        finally:
            self._read_count -= 1
            self._read_ends.notify()

    async def admit_write(self) -> None:
        async with self._admission:
            # Lets the requests that arrived together with this one start.
            await asyncio.sleep(0)
            if self._read_count:
                await self._read_ends.wait_until(lambda: not self._read_count, _MAX_WRITE_INTERVAL)
