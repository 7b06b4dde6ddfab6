"""A cache for immutable values that are slow to load."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Coroutine
from typing import Any, Generic, TypeVar

_Key = TypeVar("_Key")
_Value = TypeVar("_Value")


class AsyncCache(Generic[_Key, _Value]):
    """Evicts the least recently used values. Concurrent misses share one load; a failure is not kept."""

    def __init__(self, capacity: int, get_size: Callable[[_Value], int] = lambda value: 1) -> None:
        self._capacity = capacity
        self._get_size = get_size
        self._values: OrderedDict[_Key, _Value] = OrderedDict()
        self._total_size = 0
        self._loads: dict[_Key, asyncio.Task[_Value]] = {}

    def find_value(self, key: _Key) -> _Value | None:
        """Return the value if it is loaded. That does not count as a use."""
        return self._values.get(key)

    async def get_value(self, key: _Key, load: Callable[[], Coroutine[Any, Any, _Value]]) -> _Value:
        if key in self._values:
            self._values.move_to_end(key)
            return self._values[key]
        if key not in self._loads:
            self._loads[key] = asyncio.create_task(load())
            self._loads[key].add_done_callback(lambda task: self._finish_load(key, task))
        return await asyncio.shield(self._loads[key])

    def _finish_load(self, key: _Key, task: asyncio.Task[_Value]) -> None:
        del self._loads[key]
        if not task.cancelled() and not task.exception():
            self.put_value(key, task.result())

    def put_value(self, key: _Key, value: _Value) -> None:
        if key in self._values:
            return
        self._values[key] = value
        self._total_size += self._get_size(value)
        while self._total_size > self._capacity and len(self._values) > 1:
            self._total_size -= self._get_size(self._values.popitem(last=False)[1])
