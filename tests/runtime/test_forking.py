import os
import signal

import pytest

from fedcausal.runtime.forking import map_in_processes

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")


@pytest.mark.parametrize(("count", "used_count"), [(0, 0), (1, 1), (2, 1), (3, 2), (20, 3)])
def test_results_are_in_order_and_come_from_several_processes(count, used_count):
    results = map_in_processes(lambda index: (index, os.getpid()), tuple[int, int], count, 3)

    assert [index for index, _ in results] == list(range(count))
    assert len({pid for _, pid in results}) == used_count


@pytest.mark.parametrize("fault", ["kill", "file"])
def test_share_of_a_failed_child_is_computed_by_the_parent(fault, tmp_path):
    parent_pid, path = os.getpid(), tmp_path / "calls"

    def record_call(index):
        if fault == "kill" and os.getpid() != parent_pid:
            os.kill(os.getpid(), signal.SIGKILL)
        return index + file.write(b"x")

    with path.open("wb", buffering=0) as file:
        assert map_in_processes(record_call, int, 9, 3) == list(range(1, 10))
    assert path.read_bytes() == b"x" * 9


def test_results_need_no_child(monkeypatch):
    def refuse_fork():
        raise BlockingIOError

    monkeypatch.setattr(os, "fork", refuse_fork)

    assert map_in_processes(abs, int, 9, 3) == list(range(9))


def test_error_of_the_function_is_raised():
    with pytest.raises(ZeroDivisionError):
        map_in_processes(lambda index: 1 / (index - 2), float, 9, 3)
