"""Optional work that a process does between two tasks, and abandons once the next one arrives."""

import logging
import threading
from collections.abc import Callable

_logger = logging.getLogger(__name__)


class _CancelledError(BaseException):
    """No handler of ordinary errors may catch it."""


class _ThreadState(threading.local):
    cancellation: threading.Event | None = None


_THREAD_STATE = _ThreadState()


def check_cancellation() -> None:
    """End the calling thread's `BackgroundTask` if it was cancelled. Any other thread is unaffected."""
    if (cancellation := _THREAD_STATE.cancellation) and cancellation.is_set():
        raise _CancelledError


class BackgroundTask:
    """Runs one function at a time on a thread. The function must call `check_cancellation` often."""

    def __init__(self) -> None:
        self._thread: threading.Thread | None = None
        self._cancellation = threading.Event()

    def start_function(self, function: Callable[[], object]) -> None:
        self.cancel_function()
        self._cancellation.clear()
        self._thread = threading.Thread(target=self._run_function, args=(function,), daemon=True)
        self._thread.start()

    def cancel_function(self) -> None:
        """Return once the thread has ended, so that it holds no lock."""
        self._cancellation.set()
        if self._thread:
            self._thread.join()
            self._thread = None

    def _run_function(self, function: Callable[[], object]) -> None:
        _THREAD_STATE.cancellation = self._cancellation
        try:
            function()
        except _CancelledError:
            pass
        except Exception as error:
            # The task that needs the result reports the same error.
            _logger.info("background task failed", extra={"error": f"{type(error).__name__}: {error}"})
