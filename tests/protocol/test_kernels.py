import subprocess
import sys

CALLEE = """
import numba

OFFSET = {offset}

@numba.njit
def scale_value(value):
    return {factor} * value
"""
CALLER = """
from callee import OFFSET, scale_value
from fedcausal.protocol.kernels import compile_cached

@compile_cached()
def compute_value(value):
    return scale_value(value) + OFFSET

print(compute_value(10), len(compute_value.stats.cache_misses))
"""


def run_callers(directory, factor, offset, process_count=1):
    """Return each process's result and whether it compiled."""
    (directory / "callee.py").write_text(CALLEE.format(factor=factor, offset=offset))
    (directory / "caller.py").write_text(CALLER)
    command = [sys.executable, "-B", directory / "caller.py"]
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(process_count)]
    return sorted(tuple(map(int, process.communicate()[0].split())) for process in processes)


def test_one_of_several_processes_compiles(tmp_path):
    assert run_callers(tmp_path, 2, 1, process_count=4) == [(21, 0), (21, 0), (21, 0), (21, 1)]


def test_kernel_is_recompiled_when_a_callee_or_constant_in_another_file_changes(tmp_path):
    assert run_callers(tmp_path, 2, 1) == [(21, 1)]
    assert run_callers(tmp_path, 3, 1) == [(31, 1)]
    assert run_callers(tmp_path, 3, 5) == [(35, 1)]
    assert run_callers(tmp_path, 3, 5) == [(35, 0)]
