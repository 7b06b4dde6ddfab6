"""Stacks of all threads, for a node that crashes or hangs. They hold no values, and thus no record."""

import faulthandler
import signal

_STANDARD_ERROR = 2


def enable_stack_dumps() -> None:
    """Write the stacks to standard error on a fatal signal, and on SIGUSR1 without ending the process."""
    faulthandler.enable(_STANDARD_ERROR)
    faulthandler.register(signal.SIGUSR1, _STANDARD_ERROR)
