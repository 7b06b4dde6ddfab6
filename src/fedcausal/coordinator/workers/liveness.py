"""Tells a worker that is stopped or blocked from one that is slow, without its cooperation."""

import asyncio
from collections.abc import Callable

from fedcausal.runtime.process_activity import read_activity

CHECK_INTERVAL = 1.0
# Counted in checks, not seconds, so that a pause of the whole machine does not count.
MAX_IDLE_CHECK_COUNT = 10
# For a task that a short read waits for.
MAX_URGENT_CHECK_COUNT = 2


async def wait_for_stall(
    pid: int, max_idle_check_count: int, is_replaced: Callable[[], bool] = lambda: False
) -> None:
    """Return once the process has not run during that many consecutive checks.

    Its connection stays open after its exit while a stopped child holds it. If `is_replaced` returns true,
    `pid` no longer names the process.
    """
    previous, idle_count = None, 0
    while idle_count < max_idle_check_count:
        await asyncio.sleep(CHECK_INTERVAL)
        # Reading /proc can block while the process is swapped in.
        activity = await asyncio.to_thread(lambda: () if is_replaced() else read_activity(pid))
        idle_count = idle_count + 1 if activity is not None and activity == previous else 0
        previous = activity
