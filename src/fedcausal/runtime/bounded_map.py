"""Parallel maps that bound their memory, or their threads."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, wait
from contextlib import contextmanager
from typing import TypeVar

from fedcausal.runtime.forked_processes import ForkSafeThreadPool

Item = TypeVar("Item")
Result = TypeVar("Result")

# More threads wait for the interpreter lock longer than they compute. See journal/coordinator-speed.md.
FEW_THREAD_COUNT = 4


def map_bounded(
    pool: Executor, function: Callable[[Item], Result], items: Iterable[Item], max_pending_count: int
) -> Iterator[Result]:
    """Like `pool.map`, with at most `max_pending_count` results that are running or not yet yielded."""
    pending = deque[Future[Result]]()
    for item in items:
        pending.append(pool.submit(function, item))
        if len(pending) >= max_pending_count:
            yield pending.popleft().result()
    while pending:
        yield pending.popleft().result()


@contextmanager
def run_side_tasks(pool: Executor | None, tasks: Iterable[Callable[[], object]]) -> Iterator[None]:
    """Start `tasks`, which only fill caches, and wait for them at the exit. Without `pool`, none runs."""
    futures = list(map(pool.submit, tasks)) if pool else []
    try:
        yield
    finally:
        wait(futures)


def map_on_few_threads(
    pool: Executor | None, function: Callable[[Item], Result], items: Iterable[Item]
) -> list[Result]:
    """Like `pool.map`, for a `function` that spends much of its time in the interpreter."""
    return map_with_caller(pool, function, items, FEW_THREAD_COUNT)


def map_with_caller(
    pool: Executor | None,
    function: Callable[[Item], Result],
    items: Iterable[Item],
    max_thread_count: int | None = None,
) -> list[Result]:
    """Like `pool.map`, but the caller computes items too, and never waits for a queued task.

    So a task of `pool` can call this, and a busy pool costs no time.
    """
    pending = deque(enumerate(items))
    if pool is None or len(pending) < 2:
        return [function(item) for _, item in pending]
    results: dict[int, Result] = {}

    def compute_pending() -> None:
        while True:
            try:
                index, item = pending.popleft()
            except IndexError:
                return
            results[index] = function(item)

    thread_count = min(len(pending), max_thread_count or len(pending))
    if isinstance(pool, ForkSafeThreadPool):
        thread_count = min(thread_count, pool.thread_count)
    futures = [pool.submit(compute_pending) for _ in range(thread_count - 1)]
    try:
        compute_pending()
    finally:
        pending.clear()
        running = [future for future in futures if not future.cancel()]
        wait(running)
    for future in running:
        future.result()
    return [results[index] for index in range(len(results))]
