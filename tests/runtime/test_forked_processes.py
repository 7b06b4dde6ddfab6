"""A child that dies, stalls or raises never changes the results."""

import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time

import numpy as np
import pytest

from fedcausal.runtime import forked_processes
from fedcausal.runtime.forked_processes import ForkedMap


def test_children_compute_the_results_in_order():
    with ForkedMap(lambda item: (item, os.getpid()), range(20), 3) as computing:
        items, process_ids = zip(*computing.collect_results(), strict=True)
    assert items == tuple(range(20)) and os.getpid() not in process_ids


def test_arrays_keep_their_values_and_layout():
    def build_arrays(size):
        matrix = np.arange(3 * size, dtype=np.float32).reshape(3, size)
        return [np.ones(size, np.bool_), matrix, matrix.T, matrix[:, ::2], np.arange(size)]

    with ForkedMap(build_arrays, [0, 1, 7, 100_001], 2) as computing:
        results = computing.collect_results()

    for size, arrays in zip([0, 1, 7, 100_001], results, strict=True):
        for array, expected in zip(arrays, build_arrays(size), strict=True):
            np.testing.assert_array_equal(array, expected, strict=True)
            assert array.flags.writeable and array.flags.aligned
        assert arrays[2].flags.f_contiguous


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_caller_computes_the_items_of_a_lost_child(signal_number):
    caller_id = os.getpid()

    def square_item(item):
        if item == 5 and os.getpid() != caller_id:
            os.kill(os.getpid(), signal_number)
        return item**2

    with ForkedMap(square_item, range(10), 2, stall_timeout=1) as computing:
        assert computing.collect_results() == [item**2 for item in range(10)]


def test_caller_computes_the_items_if_children_inherit_a_held_lock():
    lock = threading.Lock()

    def square_item(item):
        with lock:
            return item**2

    lock.acquire()
    with ForkedMap(square_item, range(4), 2, stall_timeout=1) as computing:
        lock.release()
        assert computing.collect_results() == [0, 1, 4, 9]


def test_stopped_child_is_killed_and_a_slow_one_is_not(tmp_path, monkeypatch):
    caller_id, timeouts, wait, marker_path = os.getpid(), [], forked_processes.wait, tmp_path / "killed"

    def record_wait(sentinels, timeout):
        """A wait for a child that is exiting returns at once, any number of times."""
        if not (ready := wait(sentinels, timeout)):
            timeouts.append(timeout)
        return ready

    def get_process_id(item):
        if os.getpid() != caller_id and item == "stopped":
            os.kill(os.getpid(), signal.SIGSTOP)
        while os.getpid() != caller_id and not marker_path.exists():
            time.sleep(0.001)
        return os.getpid()

    def kill_and_release(child):
        kill(child)
        marker_path.touch()

    monkeypatch.setattr(forked_processes, "wait", record_wait)
    kill = multiprocessing.process.BaseProcess.kill
    monkeypatch.setattr(multiprocessing.process.BaseProcess, "kill", kill_and_release)
    with ForkedMap(get_process_id, ["stopped", "slow"], 2) as computing:
        stopped_id, slow_id = computing.collect_results()
    assert stopped_id == caller_id != slow_id and sum(timeouts) < 30


def test_error_is_raised_in_the_caller():
    with ForkedMap(lambda item: 1 / item, range(4), 2) as computing, pytest.raises(ZeroDivisionError):
        computing.collect_results()


def run_script(body):
    """It returns once the script and all its children have closed their output."""
    script = f"import os, time\nfrom fedcausal.runtime.forked_processes import ForkedMap\n{body}"
    return subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=30).returncode


def test_caller_exits_after_leaving_children_that_are_writing_results():
    assert run_script("with ForkedMap(bytes, [5_000_000] * 60, 3): time.sleep(0.05)") == 0


def test_children_exit_if_the_caller_is_killed():
    assert run_script("with ForkedMap(time.sleep, [100] * 3, 3): os.kill(os.getpid(), 9)") == -signal.SIGKILL


def test_truncated_result_is_computed_again():
    class FatalValue:
        def __reduce__(self):
            os.kill(os.getpid(), signal.SIGKILL)

    with ForkedMap(lambda item: (bytes(item), FatalValue()), [1 << 20] * 3, 2) as computing:
        assert [len(content) for content, _ in computing.collect_results()] == [1 << 20] * 3
