from concurrent.futures import ThreadPoolExecutor

import pytest

from fedcausal.runtime.bounded_map import map_with_caller


def test_task_of_a_pool_without_a_free_thread_can_map():
    with ThreadPoolExecutor(1) as pool:
        assert pool.submit(map_with_caller, pool, abs, [-1, -2, 3]).result(60) == [1, 2, 3]


def test_error_of_an_item_reaches_the_caller():
    with ThreadPoolExecutor(2) as pool, pytest.raises(ZeroDivisionError):
        map_with_caller(pool, lambda item: 1 / item, range(-50, 50))
