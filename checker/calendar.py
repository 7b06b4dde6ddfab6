"""Gives a process of a run its own calendar date."""

import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import date, timedelta
from pathlib import Path

from checker.plan import START_DATE, RunDirectory

# The product's DATE_FILE_VARIABLE. Earlier releases load this module too, and ignore it.
DATE_FILE_VARIABLE = "FEDCAUSAL_DATE_FILE"
_POLL_INTERVAL = 0.05


def set_run_date(directory: RunDirectory, run_date: date) -> None:
    """Every node on this machine follows within `_POLL_INTERVAL`, and the stewards' commands at once."""
    (temporary_path := directory.run_date_path.with_suffix(".next-date")).write_text(str(run_date))
    temporary_path.replace(directory.run_date_path)
    write_date(directory.get_date_path("stewards"))


def _read_run_date(run_path: Path) -> date:
    path = RunDirectory(run_path).run_date_path
    return date.fromisoformat(path.read_text()) if path.exists() else START_DATE


def write_date(path: Path, clock_offset: float = 0.0) -> None:
    """A node on a full disk keeps its date."""
    with suppress(OSError):
        text = str(_read_run_date(path.parent) + timedelta(seconds=clock_offset))
        if not path.exists() or path.read_text() != text:
            (temporary_path := path.with_suffix(".next-date")).write_text(text)
            temporary_path.replace(path)


def install_calendar(path: Path, get_clock_offset: Callable[[], float] = lambda: 0.0) -> None:
    """Keep the date of this process and its children at the run's date plus the clock offset."""

    def follow_offset() -> None:
        while True:
            time.sleep(_POLL_INTERVAL)
            write_date(path, get_clock_offset())

    write_date(path, get_clock_offset())
    os.environ[DATE_FILE_VARIABLE] = str(path)
    threading.Thread(target=follow_offset, daemon=True).start()
