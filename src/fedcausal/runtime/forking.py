"""Shares Python work, which threads cannot speed up, among forked processes. See journal/search-time.md."""

import os
import signal
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import BinaryIO, TypeVar

import msgspec

# In seconds. A child that inherited a held lock would otherwise outlive its parent.
_CHILD_TIMEOUT = 120

T = TypeVar("T")


def map_in_processes(
    function: Callable[[int], T], result_type: type[T], count: int, process_count: int
) -> list[T]:
    """Return `function(index)` for each index under `count`. It must have no side effects except on caches.

    Index 0 is computed first, so that the children inherit what it loads. They have no other threads and no
    open files. This process computes the share of a child that fails, so a failure changes no result.
    """
    results = dict(enumerate(map(function, range(min(count, 1)))))
    shares = [range(first, count, process_count) for first in range(1, min(process_count + 1, count))]
    with ExitStack() as stack:
        pipes = {}
        with suppress(OSError):
            for share in shares[1:]:
                pipes[share] = _start_child(function, share, stack)
        for share in shares:
            values = None
            if share in pipes:
                with suppress(msgspec.DecodeError):
                    values = msgspec.msgpack.decode(pipes[share].read(), type=list[result_type])  # type: ignore[valid-type]
            results.update(zip(share, values or map(function, share), strict=True))
    return [results[index] for index in range(count)]


def _start_child(function: Callable[[int], object], share: range, stack: ExitStack) -> BinaryIO:
    """Return the pipe with the child's results. Leaving `stack` ends the child."""
    read_descriptor, write_descriptor = os.pipe()
    pipe = stack.enter_context(open(read_descriptor, "rb"))  # noqa: SIM115
    with open(write_descriptor, "wb") as output:
        if not (pid := os.fork()):
            try:
                signal.signal(signal.SIGALRM, signal.SIG_DFL)
                signal.alarm(_CHILD_TIMEOUT)
                os.closerange(3, write_descriptor)
                os.closerange(write_descriptor + 1, os.sysconf("SC_OPEN_MAX"))
                output.write(msgspec.msgpack.encode(list(map(function, share))))
                output.flush()
            finally:
                os._exit(0)
    stack.callback(os.waitpid, pid, 0)
    stack.callback(os.kill, pid, signal.SIGKILL)
    return pipe
