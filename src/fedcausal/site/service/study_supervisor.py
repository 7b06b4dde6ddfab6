"""Keeps one thread running for each further study of which the site is a member."""

import logging
import threading
from collections.abc import Callable, Iterable

from fedcausal.protocol.errors import FedcausalError
from fedcausal.protocol.study_names import DEFAULT_STUDY, MAX_FURTHER_STUDY_COUNT, is_study_name

# In seconds.
_RESTART_DELAY = 5.0

_logger = logging.getLogger(__name__)


class StudySupervisor:
    """A study that fails is started again, and stops no other one.

    `serve_study` takes a study's name, and returns once its event is set. It may set that event itself.
    """

    def __init__(self, serve_study: Callable[[str, threading.Event], None]) -> None:
        self._serve_study = serve_study
        self._runs: dict[str, tuple[threading.Thread, threading.Event]] = {}
        self._is_stopped = threading.Event()
        self._lock = threading.Lock()

    def set_studies(self, names: Iterable[str]) -> None:
        """The coordinator sends `names`, so they are checked and their number is limited."""
        selected = [name for name in names if is_study_name(name) and name != DEFAULT_STUDY]
        with self._lock:
            self._runs = {name: run for name, run in self._runs.items() if run[0].is_alive()}
            for name, (_, stop_event) in self._runs.items():
                if name not in selected:
                    stop_event.set()
            for name in selected:
                has_room = len(self._runs) < MAX_FURTHER_STUDY_COUNT
                if name not in self._runs and has_room and not self._is_stopped.is_set():
                    stop_event = threading.Event()
                    thread = threading.Thread(target=self._run_study, args=(name, stop_event), daemon=True)
                    self._runs[name] = thread, stop_event
                    thread.start()

    def stop(self, timeout: float) -> None:
        with self._lock:
            self._is_stopped.set()
        for _, stop_event in self._runs.values():
            stop_event.set()
        for thread, _ in self._runs.values():
            thread.join(timeout)

    def _run_study(self, name: str, stop_event: threading.Event) -> None:
        """The message of any other error may quote a record."""
        try:
            self._serve_study(name, stop_event)
        except Exception as error:
            cause = str(error) if isinstance(error, FedcausalError | OSError) else type(error).__name__
            _logger.error("study_failed", extra={"study": name, "cause": cause})
            self._is_stopped.wait(_RESTART_DELAY)
