"""Keeps Ctrl-C and SIGTERM effective while Python code runs as a callback of a C library."""

import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def reraise_interrupts() -> Iterator[None]:
    """Raise, at the end of the block, a KeyboardInterrupt or SystemExit that Python has ignored in it.

    A signal that arrives while LLVM generates code is handled in llvmlite's next ctypes callback. Python
    prints such an exception, and continues. The caller must hold a lock, because the hook is global.
    """
    previous_hook, thread_id = sys.unraisablehook, threading.get_ident()
    interrupts: list[BaseException] = []

    def record_interrupt(unraisable: "sys.UnraisableHookArgs") -> None:
        error = unraisable.exc_value
        if isinstance(error, KeyboardInterrupt | SystemExit) and threading.get_ident() == thread_id:
            interrupts.append(error)
        else:
            previous_hook(unraisable)

    sys.unraisablehook = record_interrupt
    try:
        yield
    finally:
        sys.unraisablehook = previous_hook
        if interrupts:
            raise interrupts[0] from None
