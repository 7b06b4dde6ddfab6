"""Whether this replica serves so many clients that a slow response to a probe shows no fault."""

import math
from collections import deque

from fedcausal.replication.keepalive import MAX_STALL_SECONDS

# Within MAX_STALL_SECONDS. Four peers that copy the audit trail get 24.
BUSY_RESPONSE_COUNT = 60
# Seconds that the replica's probe of its own listener may take. Without load it takes a hundredth of this.
_MAX_LOCAL_PROBE_DURATION = 0.5


class ApiLoad:
    """Times are by the monotonic clock."""

    def __init__(self) -> None:
        self._connected_at = self._backlogged_at = -math.inf
        # Infinite unless a probe of the own listener is in progress.
        self._local_probe_started_at = math.inf
        self._response_times: deque[float] = deque([-math.inf], maxlen=BUSY_RESPONSE_COUNT)

    def record_connection(self, now: float) -> None:
        self._connected_at = now

    def record_response(self, status_code: int, now: float) -> None:
        if status_code < 400:
            self._response_times.append(now)

    def is_busy(self, now: float) -> bool:
        """Connections that were opened earlier can work while the port admits no new one."""
        return now - min(self._connected_at, self._response_times[0]) < MAX_STALL_SECONDS

    def record_local_probe_start(self, now: float) -> None:
        self._local_probe_started_at = now

    def record_local_probe_end(self, now: float) -> None:
        if now - self._local_probe_started_at > _MAX_LOCAL_PROBE_DURATION:
            self._backlogged_at = now
        self._local_probe_started_at = math.inf

    def is_backlogged(self, now: float) -> bool:
        """Return whether new connections wait for this replica. A local probe passes no proxy and no link."""
        is_waiting = now - self._local_probe_started_at > _MAX_LOCAL_PROBE_DURATION
        return is_waiting or now - self._backlogged_at < MAX_STALL_SECONDS
