"""What /proc shows of another process, without its cooperation."""

import os
from pathlib import Path


def _read_status_fields(pid: int) -> list[str]:
    """Return the fields of /proc/PID/stat from the third, which is the state."""
    return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].decode().split()


def read_activity(pid: int) -> tuple[str, ...] | None:
    """Return counters that change whenever the process runs, or None on a system without /proc.

    Context switches cover a process that polls the kernel cache's lock and uses almost no processor time.
    A process that has exited has no counters.
    """
    try:
        os.kill(pid, 0)
        user_time, system_time = _read_status_fields(pid)[11:13]
        status_lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    except ProcessLookupError:
        return ()
    except OSError:
        return None
    return user_time, system_time, *(line for line in status_lines if "ctxt_switches" in line)


def is_runnable(pid: int) -> bool:
    """Return whether the process's main thread runs, or waits only for a core."""
    try:
        return _read_status_fields(pid)[0] == "R"
    except OSError:
        return False


def read_start_time(pid: int) -> str | None:
    """Return None if no process has the id. A later process that reuses the id has another start time."""
    try:
        return _read_status_fields(pid)[19]
    except OSError:
        return None
