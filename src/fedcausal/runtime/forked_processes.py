"""Runs Python-bound work on several cores. Forked children share the caller's loaded data without a copy."""

import gc
import multiprocessing
import os
import signal
import sys
import threading
import warnings
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor, wait
from concurrent.futures.process import BrokenProcessPool
from contextlib import suppress
from multiprocessing.process import BaseProcess
from typing import Any, Generic, Self, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

# A waiting parent wakes up this often, so that a stall detector sees it run.
_POLL_INTERVAL = 0.5

# Set in a child only.
_child_task: tuple[Callable[[Any], Any], Sequence[Any]]


class ForkSafeThreadPool(ThreadPoolExecutor):
    """A fork copies no thread, so in a forked process each task runs in the thread that submits it."""

    def __init__(self, thread_count: int, name: str) -> None:
        super().__init__(thread_count, name)
        self._process_id = os.getpid()

    def submit(self, function: Callable[..., ResultT], /, *arguments: Any, **options: Any) -> Future[ResultT]:
        if os.getpid() == self._process_id:
            return super().submit(function, *arguments, **options)
        future: Future[ResultT] = Future()
        future.set_result(function(*arguments, **options))
        return future


class ForkedMap(Generic[ItemT, ResultT]):
    """A context manager that computes `function` of each item, while the caller is free to do other work.

    `function` must be pure, and must use no connection of the caller, and no thread pool of it other than a
    `ForkSafeThreadPool`. Only its results are pickled. The caller computes any item that no child completes,
    so a lost child costs only time, and an error is raised in the caller.
    """

    def __init__(
        self,
        function: Callable[[ItemT], ResultT],
        items: Sequence[ItemT],
        process_count: int,
        stall_timeout: float = 60.0,
    ) -> None:
        """After `stall_timeout` seconds without a result, the children count as stopped or deadlocked."""
        self._function, self._items, self._stall_timeout = function, items, stall_timeout
        self._process_count = min(process_count, len(items))
        self._futures: dict[int, Future[ResultT]] = {}
        self._executor: ProcessPoolExecutor | None = None
        self._children: set[BaseProcess] = set()

    def __enter__(self) -> Self:
        # The system libraries of macOS are not safe after a fork.
        if self._process_count > 1 and sys.platform == "linux":
            other_children = set(multiprocessing.active_children())
            # These errors mean that the machine is out of processes or memory.
            with suppress(OSError, BrokenProcessPool), warnings.catch_warnings():
                warnings.filterwarnings("ignore", ".*multi-threaded, use of fork", DeprecationWarning)
                context, task = multiprocessing.get_context("fork"), (self._function, self._items)
                self._executor = ProcessPoolExecutor(self._process_count, context, _start_child, task)
                for index in range(len(self._items)):
                    self._futures[index] = self._executor.submit(_compute_item, index)
            self._children = set(multiprocessing.active_children()) - other_children
        return self

    def __exit__(self, *exception: object) -> None:
        if self._executor:
            self._executor.shutdown(wait=False, cancel_futures=True)
        for child in self._children:
            child.kill()

    def collect_results(self) -> list[ResultT]:
        pending, idle_count = set(self._futures.values()), 0
        while pending and idle_count * _POLL_INTERVAL < self._stall_timeout:
            done, pending = wait(pending, _POLL_INTERVAL)
            idle_count = 0 if done else idle_count + 1
        results = {
            i: item.result() for i, item in self._futures.items() if item.done() and not item.exception()
        }
        return [results[i] if i in results else self._function(item) for i, item in enumerate(self._items)]


def _start_child(function: Callable[[Any], Any], items: Sequence[Any]) -> None:
    global _child_task
    _child_task = function, items
    # Ctrl-C reaches the whole process group, and the parent stops its children itself.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    # A collection would write to every inherited object, and so copy its page.
    gc.freeze()
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _exit_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)


def _compute_item(index: int) -> Any:
    function, items = _child_task
    return function(items[index])
