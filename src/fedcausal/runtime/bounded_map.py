"""A parallel map whose memory does not grow with the number of its items."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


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
