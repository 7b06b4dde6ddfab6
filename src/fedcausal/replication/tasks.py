"""Background tasks that end together."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

_Result = TypeVar("_Result")


class TaskSet:
    """Keeps its tasks alive, and passes any exception that ends one to `handle_error`."""

    def __init__(self, handle_error: Callable[[BaseException], None]) -> None:
        self._handle_error = handle_error
        self._tasks: set[asyncio.Task[Any]] = set()
        self._is_closed = False

    def start_task(self, coroutine: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        if self._is_closed:
            task.cancel()
        return task

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()) is not None:
            self._handle_error(error)

    async def cancel_tasks(self) -> None:
        self._is_closed = True
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
