"""How often a search or a fit repeats a step that fails."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable

from fedcausal.coordinator.workers.messages import WorkerStarvedError
from fedcausal.protocol.errors import FedcausalError

# Consecutive failures without progress, before the search or fit fails.
_MAX_CRASH_COUNT = 10
_CRASH_BACKOFF = 0.1
_MAX_CRASH_BACKOFF = 3.0
# A lack of memory or processor time fails nothing. After this many crashes, each attempt follows a pause.
_MAX_STARVATION_COUNT = 3
_STARVATION_PAUSE = 20.0


class RetryLimitError(FedcausalError):
    """A step has failed too often in a row."""


class RetryPolicy:
    def __init__(self) -> None:
        self._failure_counts: Counter[type[Exception]] = Counter()
        self._position: object = None

    async def wait_for_retry(
        self, subject: str, error: Exception, position: object, report_pause: Callable[[str], Awaitable[None]]
    ) -> None:
        """Raise RetryLimitError if `subject` keeps failing. Another `position` than the last is progress."""
        if position != self._position:
            self._failure_counts.clear()
        self._position = position
        self._failure_counts[type(error)] += 1
        failure_count = self._failure_counts[type(error)]
        summary = f"{subject} failed {failure_count} times in a row: {error}"
        if isinstance(error, WorkerStarvedError) and failure_count >= _MAX_STARVATION_COUNT:
            await report_pause(summary)
            await asyncio.sleep(_STARVATION_PAUSE)
        elif failure_count >= _MAX_CRASH_COUNT:
            raise RetryLimitError(summary)
        else:
            await asyncio.sleep(min(_CRASH_BACKOFF * 2**failure_count, _MAX_CRASH_BACKOFF))
