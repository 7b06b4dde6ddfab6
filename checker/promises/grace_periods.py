"""P5 under the default rule: a graph lacks a site for a timeout only after 20 s without its contact."""

import math
from collections.abc import Iterator

from checker.observations import CLOCK_TOLERANCE, Observations

# In seconds, from docs/rosters.md.
GRACE_PERIOD = 20.0


def check_grace_periods(observations: Observations) -> Iterator[str]:
    """A wrong clock can shorten the grace period at a new leader."""
    if any(fault.kind == "clock_jump" for fault in observations.history.faults):
        return
    for search_id, site in list_default_timeouts(observations):
        start = observations.get_submission_interval(search_id)[0]
        end = observations.last_statuses[search_id]["finished_at"]
        if (silence := measure_silence(observations, site, start, end)) < GRACE_PERIOD - CLOCK_TOLERANCE:
            yield f"search {search_id} excluded site {site}, which was silent for at most {silence:.1f} s"


def list_default_timeouts(observations: Observations) -> Iterator[tuple[str, str]]:
    """Yield each published search without `site_timeout`, with each site that timed out in it."""
    for search_id, status in observations.last_statuses.items():
        if status["state"] == "published" and "site_timeout" not in status["settings"]:
            yield from (
                (search_id, site["name"]) for site in status["excluded_sites"] if site["reason"] == "timeout"
            )


def measure_silence(observations: Observations, site: str, start: float, end: float) -> float:
    """Return the longest interval that overlaps `start` to `end` and contains no whole successful request."""
    exchanges = [item for item in observations.site_exchanges if item.actor == site and item.is_success]
    silence, next_contact = 0.0, end
    for exchange in reversed(exchanges):
        if next_contact >= start:
            silence = max(silence, next_contact - exchange.start)
        next_contact = min(next_contact, exchange.end)
    return silence if next_contact < start else math.inf
