"""Tells a worker that is stopped or blocked from one that is slow, without its cooperation."""

import asyncio
import os
from pathlib import Path

CHECK_INTERVAL = 1.0
# Counted in checks, not seconds, so that a pause of the whole machine does not count.
MAX_IDLE_CHECK_COUNT = 10


def read_activity(pid: int) -> tuple[str, ...] | None:
    """Return counters that change whenever the process runs, or None on a system without /proc.

    Context switches cover a worker that polls the kernel cache's lock and uses almost no processor time.
    A process that has exited has no counters. Its connection stays open while a stopped child holds it.
    """
    try:
        os.kill(pid, 0)
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].decode().split()
        status_lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    except ProcessLookupError:
        return ()
    except OSError:
        return None
    user_time, system_time = fields[11:13]
    return user_time, system_time, *(line for line in status_lines if "ctxt_switches" in line)


async def wait_for_stall(pid: int, max_idle_check_count: int) -> None:
    """Return once the process has not run during that many consecutive checks."""
    previous, idle_count = None, 0
    while idle_count < max_idle_check_count:
        await asyncio.sleep(CHECK_INTERVAL)
        # Reading /proc can block while the process is swapped in.
        activity = await asyncio.to_thread(read_activity, pid)
        idle_count = idle_count + 1 if activity is not None and activity == previous else 0
        previous = activity
