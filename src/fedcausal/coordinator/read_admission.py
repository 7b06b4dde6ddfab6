"""Bounds the work that analysts' reads put into one iteration of the event loop, which consensus shares."""

import asyncio
from collections import deque

from fedcausal.protocol.errors import OverloadedError

# A cached read takes the loop about 0.3 ms, and a quorum round waits for several iterations.
MAX_READS_PER_ITERATION = 8
# These wait for about half a second.
MAX_WAITING_READ_COUNT = 1024


class ReadAdmission:
    def __init__(self) -> None:
        self._started_count = 0
        self._waiters: deque[asyncio.Future[None]] = deque()

    async def admit_read(self) -> None:
        """Return in the order of the calls, or raise OverloadedError at once."""
        loop = asyncio.get_running_loop()
        if self._started_count < MAX_READS_PER_ITERATION:
            if not self._started_count:
                loop.call_soon(self._start_iteration)
            self._started_count += 1
        elif len(self._waiters) < MAX_WAITING_READ_COUNT:
            self._waiters.append(waiter := loop.create_future())
            await waiter
        else:
            raise OverloadedError(f"{len(self._waiters)} reads wait for this replica")

    def _start_iteration(self) -> None:
        self._started_count = min(len(self._waiters), MAX_READS_PER_ITERATION)
        for _ in range(self._started_count):
            if not (waiter := self._waiters.popleft()).cancelled():
                waiter.set_result(None)
        if self._started_count:
            asyncio.get_running_loop().call_soon(self._start_iteration)
