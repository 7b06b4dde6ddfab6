"""Keeps the duration of a pass over the records from showing more than the cohort's noisy count does.

One record changes the duration by about the time for one record. So each pass is followed by a Gaussian
delay, whose deviation is the time for several deviations of the noisy count. That time is measured in the
pass itself, so the delay suits any machine and query.
"""

import random
import threading
import time

from fedcausal.ingest.table import BLOCK_ROW_COUNT
from fedcausal.site.publication.authorization import RefusalError

# The delay of a cohort's pass number k has k times this many deviations of the count. All its passes together
# then have pi**2 / 6 / 4**2, a tenth, of the count's information, however many the coordinator causes.
_DEVIATION_RATIO = 4
# In deviations of the delay, which is clipped at 0.
_MEAN_DELAY = 3
# The largest valid query has 4 million sums. A pass that took longer than this for each record was compiling.
_MAX_RECORD_DURATION = 0.004
# In seconds for each value of a block: twice what the summaries lose if one record widens its stored columns.
_WIDENING_DURATION = 2e-9
# That happens once in a block, so it shows no count, and needs only a delay that hides one record.
_WIDENING_DEVIATION_RATIO = 6
# Progress is reported for this many seconds after the last activity, so polls do not count a pass's blocks.
_PROGRESS_DURATION = 2.0

_SYSTEM_RANDOM = random.SystemRandom()


def draw_delay(
    duration: float,
    noisy_record_count: int,
    count_deviation: float,
    pass_number: int,
    generator: random.Random = _SYSTEM_RANDOM,
) -> float:
    """Return the seconds to wait after a pass of `duration` seconds. A cohort's first pass has number 1."""
    record_duration = min(duration / noisy_record_count, _MAX_RECORD_DURATION)
    deviation = _DEVIATION_RATIO * pass_number * count_deviation * record_duration
    return max(generator.gauss(_MEAN_DELAY, 1), 0.0) * deviation


def draw_widening_delay(
    variable_count: int, noisy_record_count: int, pass_number: int, generator: random.Random = _SYSTEM_RANDOM
) -> float:
    """Return the further seconds to wait after the summaries, because one record can slow its whole block."""
    duration = _WIDENING_DURATION * variable_count * min(noisy_record_count, BLOCK_ROW_COUNT)
    return max(generator.gauss(_MEAN_DELAY, 1), 0.0) * _WIDENING_DEVIATION_RATIO * pass_number * duration


class ActivityMonitor:
    """Shows the coordinator that a site is not stuck, and interrupts a pass when it stops. Thread-safe."""

    def __init__(self, stop_event: threading.Event) -> None:
        self._stop_event = stop_event
        self._is_active = False
        self._active_until = 0.0

    def record_activity(self) -> None:
        self._is_active, self._active_until = True, time.monotonic() + _PROGRESS_DURATION

    def record_read(self) -> None:
        if self._stop_event.is_set():
            raise RefusalError("site_error", "the site is stopping")
        self.record_activity()

    def take_progress(self) -> bool:
        """Return whether the site was active since the previous call, or recently."""
        is_active, self._is_active = self._is_active, False
        return is_active or time.monotonic() < self._active_until

    def wait_as_active(self, delay: float) -> None:
        """Wait for `delay` seconds, during which polls look as they do during a pass."""
        deadline = time.monotonic() + delay
        while (remaining := deadline - time.monotonic()) > 0:
            self._stop_event.wait(min(remaining, _PROGRESS_DURATION / 2))
            self.record_read()
