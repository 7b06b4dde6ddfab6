"""Runs Python-bound work on several cores. Forked children share the caller's loaded data without a copy."""

import gc
import multiprocessing
import os
import pickle
import signal
import sys
import tempfile
import threading
import warnings
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import accumulate
from multiprocessing.connection import wait
from multiprocessing.process import BaseProcess
from typing import IO, Any, Generic, Self, TypeVar

import numpy as np

from fedcausal.runtime.process_activity import is_runnable, read_activity

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

# A waiting parent wakes up this often, so that a stall detector sees it run.
_POLL_INTERVAL = 0.5
_INDEX_BYTES = 4
_ALIGNMENT = 64


class ForkSafeThreadPool(ThreadPoolExecutor):
    """A fork copies no thread, so in a forked process each task runs in the thread that submits it."""

    def __init__(self, thread_count: int, name: str) -> None:
        super().__init__(thread_count, name)
        self._process_id, self.thread_count, self._name = os.getpid(), thread_count, name

    def restart_threads(self) -> None:
        """Let a forked process use threads of its own."""
        if os.getpid() != self._process_id:
            super().__init__(self.thread_count, self._name)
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

    Each child writes to a file of its own, so a child can end at any moment. The shared result pipe of a
    `ProcessPoolExecutor` would block the caller's exit if a child ended in the middle of a message.
    """

    def __init__(
        self,
        function: Callable[[ItemT], ResultT],
        items: Sequence[ItemT],
        process_count: int,
        stall_timeout: float = 5.0,
        niceness: int = 0,
    ) -> None:
        """With a `process_count` under 2, the caller computes every item.

        A child that does not run for `stall_timeout` seconds counts as stopped or deadlocked, and is killed.
        """
        self._function, self._items, self._stall_timeout = function, items, stall_timeout
        self._niceness = niceness
        self._process_count = min(process_count, len(items)) if process_count > 1 else 0
        self._result_files: dict[BaseProcess, IO[bytes]] = {}
        self._stack = ExitStack()

    def __enter__(self) -> Self:
        # The system libraries of macOS are not safe after a fork.
        if self._process_count and sys.platform == "linux":
            # OSError means that the machine is out of processes, memory or disk space.
            with suppress(OSError), warnings.catch_warnings():
                warnings.filterwarnings("ignore", ".*multi-threaded, use of fork", DeprecationWarning)
                self._start_children()
        return self

    def __exit__(self, *exception: object) -> None:
        with self._stack:
            self._stop_children()

    def collect_results(self) -> list[ResultT]:
        self._wait_for_children()
        self._stop_children()
        results: dict[int, ResultT] = {}
        for file in self._result_files.values():
            file.seek(0)
            # The last result of a killed child can be truncated.
            with suppress(EOFError, pickle.UnpicklingError):
                while True:
                    index, result = _read_value(file)
                    results[index] = result
        return [results[i] if i in results else self._function(item) for i, item in enumerate(self._items)]

    def _start_children(self) -> None:
        # The children share this file's offset, which Linux advances atomically. So each index is read once.
        with tempfile.TemporaryFile() as index_file:
            index_file.write(b"".join(index.to_bytes(_INDEX_BYTES) for index in range(len(self._items))))
            index_file.seek(0)
            for _ in range(self._process_count):
                result_file = self._stack.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
                child = multiprocessing.get_context("fork").Process(
                    target=self._run_child, args=(index_file.fileno(), result_file)
                )
                child.start()
                self._result_files[child] = result_file

    def _run_child(self, index_descriptor: int, result_file: IO[bytes]) -> None:
        try:
            # Ctrl-C reaches the whole process group, and the parent stops its children itself.
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            # A collection would write to every inherited object, and so copy its page.
            gc.freeze()
            os.nice(self._niceness)
            threading.Thread(target=_exit_with_parent, daemon=True).start()
            while encoded_index := os.read(index_descriptor, _INDEX_BYTES):
                index = int.from_bytes(encoded_index)
                _write_value((index, self._function(self._items[index])), result_file)
        finally:
            # The interpreter's shutdown could wait for an inherited lock.
            os._exit(0)

    def _wait_for_children(self) -> None:
        """Time is counted in polls, so that a pause of the whole process group does not count."""
        activities: dict[BaseProcess, object] = {}
        idle_counts: Counter[BaseProcess] = Counter()
        while children := [child for child in self._result_files if child.is_alive()]:
            if wait([child.sentinel for child in children], _POLL_INTERVAL):
                continue
            for child in children:
                assert child.pid is not None
                previous, activities[child] = activities.get(child), read_activity(child.pid)
                is_idle = (
                    previous is not None and previous == activities[child] and not is_runnable(child.pid)
                )
                idle_counts[child] = idle_counts[child] + 1 if is_idle else 0
                if idle_counts[child] * _POLL_INTERVAL >= self._stall_timeout:
                    child.kill()

    def _stop_children(self) -> None:
        for child in self._result_files:
            child.kill()
        for child in self._result_files:
            child.join()


def _write_value(value: object, file: IO[bytes]) -> None:
    """The contents of the value's arrays follow its pickle, each from a multiple of _ALIGNMENT."""
    buffers: list[pickle.PickleBuffer] = []
    encoded = pickle.dumps(value, 5, buffer_callback=buffers.append)
    contents = [buffer.raw() for buffer in buffers]
    pickle.dump((encoded, list(map(len, contents))), file)
    for content in contents:
        file.write(content)
        file.write(bytes(-len(content) % _ALIGNMENT))
    file.flush()


def _read_value(file: IO[bytes]) -> Any:
    """All arrays of a value share one allocation, for which NumPy requests huge pages if it is large.

    Those take less time to fill, and to copy in a later fork.
    """
    encoded, sizes = pickle.load(file)
    starts = list(accumulate((size + -size % _ALIGNMENT for size in sizes), initial=0))
    memory = np.empty(starts[-1] + _ALIGNMENT, np.uint8)
    memory = memory[-memory.ctypes.data % _ALIGNMENT :][: starts[-1]]
    if file.readinto(memory) < len(memory):  # type: ignore[attr-defined]
        raise EOFError
    buffers = [memory[start : start + size].data for start, size in zip(starts, sizes, strict=False)]
    return pickle.loads(encoded, buffers=buffers)


def _exit_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)
