"""Caches functions of a summary, which the rounds of a plan and its searches call with the same arguments."""

import sys
from collections.abc import Callable, Hashable
from functools import wraps
from typing import Any, TypeVar, cast

import numpy as np

from fedcausal.runtime.background_task import check_cancellation

# A full cache keeps its entries, because a search reads them in the order in which its plan wrote them.
_MAX_BYTE_COUNT = 512 << 20
# Of a key, its set of variables, and its slot in the dictionary.
_ENTRY_BYTE_COUNT = 700

Function = TypeVar("Function", bound=Callable[..., Any])


class ResultCache:
    def __init__(self) -> None:
        self.values: dict[Hashable, Any] = {}
        self._byte_count = 0

    def store_value(self, key: Hashable, value: Any) -> None:
        # Long loops in Python compute a result every few microseconds.
        check_cancellation()
        parts = value if isinstance(value, tuple) else (value,)
        byte_count = sum(
            item.nbytes if isinstance(item, np.ndarray) else sys.getsizeof(item) for item in parts
        )
        if self._byte_count + byte_count < _MAX_BYTE_COUNT:
            self.values[key] = value
            self._byte_count += byte_count + _ENTRY_BYTE_COUNT

    def get_value(self, key: Hashable, compute: Callable[[], Any]) -> Any:
        """Return `compute()`, which must be a function of the summary and `key`."""
        if (value := self.values.get(key)) is None:
            self.store_value(key, value := compute())
        return value


def cache_results(function: Function) -> Function:
    """`function` takes a `Summary`, then hashable positional arguments. No caller may modify its result."""

    @wraps(function)
    def call_function(summary: Any, *arguments: Hashable) -> Any:
        if (value := summary.results.values.get(key := (function, arguments))) is None:
            summary.results.store_value(key, value := function(summary, *arguments))
        return value

    return cast(Function, call_function)
