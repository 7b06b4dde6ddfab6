"""A simulated calendar for this process and the processes that it starts."""

import os
from contextlib import contextmanager
from datetime import date, timedelta
from pathlib import Path
from unittest import mock

from fedcausal.protocol.files import write_atomically
from fedcausal.runtime.calendar_clock import DATE_FILE_VARIABLE, get_today

# In the first epoch of a year, after its first count date.
START_DATE = date(2030, 1, 2)


@contextmanager
def simulate_calendar(path, day=START_DATE):
    with mock.patch.dict(os.environ, {DATE_FILE_VARIABLE: str(path)}):
        set_date(day)
        yield


def set_date(day):
    write_atomically(Path(os.environ[DATE_FILE_VARIABLE]), str(day).encode())


def add_days(day_count):
    set_date(get_today() + timedelta(day_count))
