"""Compiles the listed kernels on all cores, once a process finds that one of them is not in the cache.

numba compiles one kernel at a time in a process, and only at its first call. See journal/cold-start.md.
"""

import fcntl
import os
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import numba

from fedcausal.numerics.kernel_cache import create_entry_directory
from fedcausal.numerics.kernel_list import compile_listed_kernel, read_kernel_list
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.runtime.forked_processes import ForkedMap

_SITE_PREFIXES = ("fedcausal.ingest.", "fedcausal.privacy.", "fedcausal.queries.")
# Both groups compile these, and a miss of one does not show which group the process needs.
_SHARED_PREFIXES = (
    "fedcausal.numerics.arithmetic:",
    "fedcausal.numerics.columns:",
    "fedcausal.numerics.matrices:",
    "fedcausal.numerics.products:",
    "fedcausal.queries.family.coefficient_floor:",
    "fedcausal.queries.family.noise_floor:",
    "fedcausal.queries.features:",
)
# The slowest kernel takes about a tenth of the whole time.
_MAX_PROCESS_COUNT = 12
_POLL_INTERVAL = 0.05
# A short-lived fork can be the first to miss the cache, so the compiler follows the importing process.
_PROGRAM_ID = os.getpid()
# The groups for which this process starts no further compiler.
_started_groups: set[str] = set()


def start_precompilation(kernel_name: str) -> None:
    """If `kernel_name` is listed, compile its group in a process that ends with this program.

    The processes that share a cache run one compiler for each group. If it fails, each kernel is compiled at
    its first call.
    """
    group = _find_group(kernel_name)
    if group is None or group in _started_groups or not read_kernel_list(kernel_name):
        return
    if (directory := create_entry_directory(Path(__file__), group, "compiler", "")) is None:
        return
    # OSError means that another compiler has the lock, or that the machine is out of processes.
    with suppress(OSError), (directory / "lock").open("ab") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, group, str(_PROGRAM_ID)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            pass_fds=[lock_file.fileno()],
            env=os.environ | {"NUMBA_CACHE_DIR": numba.config.CACHE_DIR},
            # A pause of this process's group must not leave the compiler holding the kernels' locks.
            start_new_session=True,
        )
        _started_groups.add(group)
        threading.Thread(target=process.wait, daemon=True).start()


def disable_precompilation() -> None:
    """Make this process compile each missing kernel itself."""
    _started_groups.update(("site", "coordinator"))


def _find_group(kernel_name: str) -> str | None:
    if kernel_name.startswith(_SHARED_PREFIXES):
        return None
    return "site" if kernel_name.startswith(_SITE_PREFIXES) else "coordinator"


def _exit_with_process(process_id: int) -> None:
    with suppress(OSError):
        while True:
            os.kill(process_id, 0)
            time.sleep(_POLL_INTERVAL)
    os._exit(0)


def _compile_group(group: str) -> None:
    kernels = [
        kernel for kernel in read_kernel_list("fedcausal.") if _find_group(kernel.name) in (group, None)
    ]
    # The forked processes share the cost of numba's initialization, which the quickest kernel causes.
    compile_listed_kernel(kernels.pop())
    with ForkedMap(
        compile_listed_kernel, kernels, min(count_usable_cores(), _MAX_PROCESS_COUNT)
    ) as compilers:
        compilers.collect_results()


if __name__ == "__main__":
    threading.Thread(target=_exit_with_process, args=(int(sys.argv[2]),), daemon=True).start()
    # The compiler holds its group's lock, so its own cache misses start no further one.
    _compile_group(sys.argv[1])
    os._exit(0)
