import fcntl
import os
import subprocess
import sys
from contextlib import contextmanager, suppress

import numpy as np
import psutil

from fedcausal.discovery.order.search import _fit_order
from fedcausal.discovery.orientation.fixpoint import _apply_rules
from fedcausal.ingest.table import MemoryTable
from fedcausal.numerics.kernel_list import compile_listed_kernel, read_kernel_list
from fedcausal.numerics.linear_algebra import _multiply_stacks
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.web.report import render_report
from testbed.coordinator_cluster import wait_until

FIRST_CALL = 'compile_listed_kernel(read_kernel_list("fedcausal.queries.subgroups:_find_states")[0])'
# It calls one quick kernel of a site, and loads the slowest one once its standard input has a line.
SCRIPT = f"""
import sys
from fedcausal.numerics.kernel_list import compile_listed_kernel, read_kernel_list
from fedcausal.queries.family.kernel import add_block

{FIRST_CALL}
print(flush=True)
sys.stdin.readline()
for kernel in read_kernel_list("fedcausal.queries.family.kernel:add_block"):
    compile_listed_kernel(kernel)
print(len(add_block.stats.cache_hits), len(add_block.stats.cache_misses))
"""


@contextmanager
def start_script(cache_directory, script=SCRIPT):
    """Yield the process once it has called its first kernel."""
    environment = os.environ | {"NUMBA_CACHE_DIR": str(cache_directory)}
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "env": environment}
    with subprocess.Popen([sys.executable, "-P", "-c", script], **options) as process:
        try:
            assert process.stdout.readline() == "\n"
            yield process
        finally:
            process.kill()


def list_children(process):
    return psutil.Process(process.pid).children()


def has_exited(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


def remove_quick_kernel(cache_directory):
    for path in cache_directory.glob("subgroups._find_states*/*/*/checksum"):
        path.unlink(missing_ok=True)


def test_cache_miss_starts_one_compiler_of_its_group_that_ends_with_its_parent(tmp_path):
    with start_script(tmp_path) as process:
        wait_until(lambda: not list_children(process), timeout=600)
        hit_count, miss_count = map(int, process.communicate("\n")[0].split())
    assert hit_count > 0 and miss_count == 0
    assert not list(tmp_path.glob("*_apply_rules*"))

    with start_script(tmp_path) as process:
        assert list_children(process) == []

    # While the test holds the lock of a missing kernel, a compiler runs for the lock's timeout of 120 s.
    directory = next(tmp_path.glob("kernel.add_block*/*/*"))
    (directory / "checksum").unlink()
    with (directory / "lock").open("ab") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        remove_quick_kernel(tmp_path)
        with start_script(tmp_path) as first:
            [compiler] = list_children(first)
            remove_quick_kernel(tmp_path)
            with start_script(tmp_path) as second:
                assert list_children(second) == []
        wait_until(lambda: has_exited(compiler), timeout=100)
    assert not (directory / "checksum").exists()


def test_compiler_outlives_the_fork_that_started_it(tmp_path):
    script = SCRIPT.replace(
        FIRST_CALL, f"import os\nif not os.fork():\n    {FIRST_CALL}\n    os._exit(0)\nos.wait()"
    )
    with start_script(tmp_path, script):
        wait_until(lambda: list(tmp_path.glob("kernel.add_block*/*/*/checksum")), timeout=600)


def test_search_uses_the_listed_signatures():
    """If this fails, run `python -m benchmarks.list_kernels`."""
    for kernel in read_kernel_list("fedcausal."):
        compile_listed_kernel(kernel)
    kernels = _fit_order, _apply_rules, _multiply_stacks
    loaded_signatures = [kernel.signatures for kernel in kernels]
    a, b, c = np.random.default_rng(0).standard_normal((3, 50_000), np.float32)
    table = MemoryTable({"a": (a > 0).astype(np.uint8), "b": b, "c": a + b + c})
    variables = Variable("a", "binary", ("0", "1")), Variable("b", "continuous"), Variable("c", "continuous")

    result = run_reference(PooledSites(Dictionary(variables), {"site": table}, thread_count=1))
    render_report(result.graph, result.inspector.roster, result.inspector)

    assert all(loaded_signatures) and [kernel.signatures for kernel in kernels] == loaded_signatures
