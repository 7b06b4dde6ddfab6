"""The default number of threads."""

import os


def count_usable_cores() -> int:
    """Unlike `os.cpu_count`, this respects a CPU affinity mask, such as a container's."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
