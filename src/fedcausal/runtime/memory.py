"""The memory that this machine, or this process's control group, can still provide."""

import os
import re
from contextlib import suppress
from pathlib import Path

_CONTROL_GROUP_ROOT = Path("/sys/fs/cgroup")


def read_memory_limit() -> int:
    """Return the physical memory in bytes, or the lowest limit of a control group above this process."""
    limits = [os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")]
    for path in _list_limit_files():
        # A group without a limit has no such file, or the value "max".
        with suppress(OSError, ValueError):
            limits.append(int(path.read_text()))
    return min(limits)


def read_private_bytes(pid: int) -> int:
    """Return the process's anonymous resident memory, or 0 on a system without /proc."""
    try:
        match = re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    except OSError:
        return 0
    return int(match[1]) << 10 if match else 0


def read_unshared_bytes(pid: int) -> int:
    """Return the memory that a forked process has copied or allocated, or 0 on a system without /proc."""
    try:
        match = re.search(r"Private_Dirty:\s+(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())
    except OSError:
        return 0
    return int(match[1]) << 10 if match else 0


def _list_limit_files() -> list[Path]:
    paths = [_CONTROL_GROUP_ROOT / "memory.max", _CONTROL_GROUP_ROOT / "memory/memory.limit_in_bytes"]
    with suppress(OSError):
        if match := re.search(r"^0::/(.+)$", Path("/proc/self/cgroup").read_text(), re.MULTILINE):
            group = Path(match[1])
            paths += [_CONTROL_GROUP_ROOT / item / "memory.max" for item in (group, *group.parents)]
    return paths
