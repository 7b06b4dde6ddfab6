"""Limits the searches that hold a worker at once."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager


class ComputeSlots:
    def __init__(self, count: int) -> None:
        self._semaphore = asyncio.Semaphore(count)
        self.waiter_count = 0

    @asynccontextmanager
    async def hold_slot(self) -> AsyncIterator[None]:
        self.waiter_count += 1
        try:
            await self._semaphore.acquire()
        finally:
            self.waiter_count -= 1
        try:
            yield
        finally:
            self._semaphore.release()
