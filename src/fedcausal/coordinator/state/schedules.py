"""When a schedule's search is due, and which id it gets."""

import datetime
from itertools import chain, count

from fedcausal.coordinator.state.records import State


def find_last_occurrence(utc_time: str, now: float) -> datetime.datetime:
    """Return the latest time at or before `now` at which the UTC clock shows `utc_time`."""
    current = datetime.datetime.fromtimestamp(now, datetime.UTC)
    today = datetime.datetime.combine(current.date(), datetime.time.fromisoformat(utc_time), datetime.UTC)
    return today if today <= current else today - datetime.timedelta(days=1)


def choose_search_id(state: State, schedule_name: str, due: datetime.datetime) -> str:
    """A date can recur, after a clock error or a change of the schedule."""
    suffixes = chain(("", f"-{due:%H%M}"), (f"-{number}" for number in count(2)))
    if state.format_version >= 11 and f"{schedule_name}-{due.date()}" in state.retired_search_ids:
        # Another restore of the same backup may have used the usual next id.
        suffixes = chain([f"-{state.log.generation % 0x10000:04x}"], suffixes)
    search_ids = (f"{schedule_name}-{due.date()}{suffix}" for suffix in suffixes)
    return next(
        key for key in search_ids if key not in state.searches and key not in state.retired_search_ids
    )
