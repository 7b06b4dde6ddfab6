"""A child that dies, stalls or raises never changes the results."""

import os
import signal
import threading

import pytest

from fedcausal.runtime.forked_processes import ForkedMap


def test_children_compute_the_results_in_order():
    with ForkedMap(lambda item: (item, os.getpid()), range(20), 3) as computing:
        items, process_ids = zip(*computing.collect_results(), strict=True)
    assert items == tuple(range(20)) and os.getpid() not in process_ids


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


def test_error_is_raised_in_the_caller():
    with ForkedMap(lambda item: 1 / item, range(4), 2) as computing, pytest.raises(ZeroDivisionError):
        computing.collect_results()
