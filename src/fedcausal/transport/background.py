"""Reusable daemon threads. Unlike an executor's, an abandoned one does not delay the process's exit."""

import contextvars
import os
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

_Result = TypeVar("_Result")
_Job = tuple[Callable[[], Any], Future[Any]]

_IDLE_TIMEOUT = 5.0
# Whoever removes a thread's queue from this list owns the thread.
_idle_queues: list[queue.SimpleQueue[_Job]] = []
os.register_at_fork(after_in_child=_idle_queues.clear)


def run_in_background(function: Callable[[], _Result]) -> Future[_Result]:
    """Run `function` with the caller's context variables.

    A request in a new thread takes more CPU time. See journal/serving-analysts.md.
    """
    future: Future[_Result] = Future()
    job = partial(contextvars.copy_context().run, function), future
    try:
        jobs = _idle_queues.pop()
    except IndexError:
        jobs = queue.SimpleQueue()
        try:
            threading.Thread(target=_serve_jobs, args=(jobs,), daemon=True).start()
        except RuntimeError:
            # Python 3.12 starts no thread in an `atexit` handler.
            _run_job(*job)
            return future
    jobs.put(job)
    return future


def _serve_jobs(jobs: queue.SimpleQueue[_Job]) -> None:
    while True:
        try:
            _run_job(*jobs.get(timeout=_IDLE_TIMEOUT))
        except queue.Empty:
            try:
                return _idle_queues.remove(jobs)
            except ValueError:
                # A caller has taken this thread, and is about to add its job.
                continue
        _idle_queues.append(jobs)


def _run_job(function: Callable[[], Any], future: Future[Any]) -> None:
    try:
        future.set_result(function())
    except BaseException as error:
        future.set_exception(error)
