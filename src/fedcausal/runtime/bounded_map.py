"""Parallel maps that bound their memory, or their threads."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future
from typing import TypeVar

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


def map_on_few_threads(
    pool: Executor | None, function: Callable[[Item], Result], items: Iterable[Item]
) -> list[Result]:
    """Like `pool.map`, for a `function` that spends much of its time in the interpreter."""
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

    for future in [pool.submit(compute_pending) for _ in range(min(len(pending), FEW_THREAD_COUNT))]:
        future.result()
    return [results[index] for index in range(len(results))]
