import fcntl
import os
import subprocess
import sys

import numba
import pytest

from fedcausal.numerics.kernels import compile_cached

CALLEE = """
import numba

from sample.constants import (
    FACTOR,
)

OFFSET = {offset}

@numba.njit
def scale_value(value):
    return FACTOR * value
"""
CALLER = """
from fedcausal.numerics.kernels import compile_cached
from sample import callee

@compile_cached()
def compute_value(value):
    return callee.scale_value(value) + callee.OFFSET

print(compute_value(10), len(compute_value.stats.cache_misses))
"""


def write_package(directory, factor=2, offset=1):
    package = directory / "sample"
    package.mkdir(exist_ok=True)
    (package / "constants.py").write_text(f"FACTOR = {factor}")
    (package / "callee.py").write_text(CALLEE.format(offset=offset))
    (package / "caller.py").write_text(CALLER)


def run_callers(directory, process_count=1, code="", **variables):
    """Return the numbers that each process prints. The first two are the result and whether it compiled."""
    environment = os.environ | {"NUMBA_CACHE_DIR": "", **variables}
    command = [sys.executable, "-B", "-c", f"from sample.caller import compute_value; {code}"]
    processes = [
        subprocess.Popen(command, stdout=subprocess.PIPE, cwd=directory, env=environment)
        for _ in range(process_count)
    ]
    return sorted(tuple(map(float, process.communicate()[0].split())) for process in processes)


def test_one_of_several_processes_compiles_each_signature(tmp_path):
    write_package(tmp_path)
    code = "print(compute_value(0.25), len(compute_value.stats.cache_misses))"

    outputs = run_callers(tmp_path, 4, code)

    assert {(output[0], output[2]) for output in outputs} == {(21, 1.5)}
    assert [sum(output[index] for output in outputs) for index in (1, 3)] == [1, 2]


def test_kernel_is_recompiled_when_a_module_that_it_imports_changes(tmp_path):
    for factor, offset, expected in [(2, 1, (21, 1)), (3, 1, (31, 1)), (3, 5, (35, 1)), (3, 5, (35, 0))]:
        write_package(tmp_path, factor, offset)
        assert run_callers(tmp_path) == [expected]
    assert len(list(tmp_path.rglob("*.nbc"))) == 1


@pytest.mark.parametrize(
    ("pattern", "corrupt"),
    [
        ("*.nbi", lambda content: b""),
        ("*.nbc", lambda content: b""),
        # The file still unpickles.
        ("*.nbc", lambda content: content[:300] + bytes(1000) + content[1300:]),
        ("checksum", lambda content: b""),
    ],
)
def test_damaged_cache_file_is_replaced(tmp_path, pattern, corrupt):
    write_package(tmp_path)
    run_callers(tmp_path)
    [path] = tmp_path.rglob(pattern)
    path.write_bytes(corrupt(path.read_bytes()))

    assert run_callers(tmp_path) == [(21, 1)]
    assert run_callers(tmp_path) == [(21, 0)]


def test_failed_compilation_releases_its_lock(tmp_path, monkeypatch):
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path))

    @compile_cached()
    def read_attribute(value):
        return value.no_such_attribute

    with pytest.raises(numba.TypingError):
        read_attribute(1)
    [lock_path] = tmp_path.rglob("lock")
    with lock_path.open("ab") as lock_file:
        # Raises BlockingIOError while the lock is held.
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_kernel_runs_without_a_writable_cache_directory(tmp_path):
    write_package(tmp_path)
    # A file in place of each directory stops root too.
    blocked_path = tmp_path / "sample" / "__pycache__"
    blocked_path.touch()
    variables = dict.fromkeys(("HOME", "XDG_CACHE_HOME", "NUMBA_CACHE_DIR"), str(blocked_path))

    assert run_callers(tmp_path, **variables) == [(21, 1)]


def test_kernel_runs_when_its_cache_file_cannot_be_written(tmp_path):
    write_package(tmp_path)
    # Python ignores SIGXFSZ, so a longer write fails as on a full disk.
    code = (
        "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (2000, 2000)); print(compute_value(0.25))"
    )

    assert run_callers(tmp_path, code=code) == [(21, 1, 1.5)]
    assert run_callers(tmp_path, code="print(compute_value(0.25))") == [(21, 0, 1.5)]


INTERRUPTED_COMPILATION = """
import signal, sys
from numba.core.codegen import JITCodeLibrary

def interrupt_callback(*arguments):
    signal.raise_signal(signal.SIGINT)

signal.signal(signal.SIGINT, signal.default_int_handler)
JITCodeLibrary._object_compiled_hook = interrupt_callback
try:
    import sample.caller
except KeyboardInterrupt:
    sys.exit(130)
"""


def test_interrupt_in_a_callback_of_llvm_ends_the_program_without_a_traceback(tmp_path):
    write_package(tmp_path)
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    command = [sys.executable, "-c", INTERRUPTED_COMPILATION]
    result = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert (result.returncode, result.stdout, result.stderr) == (130, "", "")
