"""Whether this replica serves so many clients that a slow response to a probe shows no fault."""

import math
from collections import deque

from fedcausal.replication.keepalive import MAX_STALL_SECONDS

# Within MAX_STALL_SECONDS. Four peers that copy the audit trail get 24.
BUSY_RESPONSE_COUNT = 60
# Seconds that the replica's probe of its own listener may take. Without load it takes a hundredth of this.
_MAX_LOCAL_PROBE_DURATION = 0.5
# Seconds. A pass through the uploads of 500 sites has neither a new request nor a response.
_ACTIVITY_DURATION = 7.0
# After this many seconds of backlog, only responses count. A faster replica must then be able to take over.
_MAX_BURST_DURATION = 20.0


class ApiLoad:
    """Times are by the monotonic clock."""

    def __init__(self) -> None:
        self._connected_at = self._backlogged_at = self._active_at = -math.inf
        # Infinite unless a probe of the own listener is in progress.
        self._local_probe_started_at = math.inf
        self._backlogged_since = -math.inf
        self._response_times: deque[float] = deque([-math.inf], maxlen=BUSY_RESPONSE_COUNT)
        # Of connections, requests and responses.
        self._event_times = self._response_times.copy()

    def record_connection(self, now: float) -> None:
        self._connected_at = now
        self.record_request(now)

    def record_request(self, now: float) -> None:
        self._event_times.append(now)
        if now - self._event_times[0] < MAX_STALL_SECONDS:
            self._active_at = now

    def record_response(self, status_code: int, now: float) -> None:
        if status_code < 400:
            self._response_times.append(now)
            self.record_request(now)

    def is_active(self, now: float) -> bool:
        return now - self._active_at < _ACTIVITY_DURATION

    def is_busy(self, now: float) -> bool:
        """Connections that were opened earlier can work while the port admits no new one.

        At the start of a round, a backlogged leader can read requests for seconds before it responds to any.
        """
        is_serving = now - self._response_times[0] < MAX_STALL_SECONDS
        is_burst = self.is_backlogged(now) and now - self._backlogged_since < _MAX_BURST_DURATION
        is_working = is_serving or (is_burst and self.is_active(now))
        return is_working and now - self._connected_at < MAX_STALL_SECONDS

    def record_local_probe_start(self, now: float) -> None:
        if not self.is_backlogged(now):
            self._backlogged_since = now
        self._local_probe_started_at = now

    def record_local_probe_end(self, now: float) -> None:
        if now - self._local_probe_started_at > _MAX_LOCAL_PROBE_DURATION:
            self._backlogged_at = now
        self._local_probe_started_at = math.inf

    def is_backlogged(self, now: float) -> bool:
        """Return whether new connections wait for this replica. A local probe passes no proxy and no link."""
        is_waiting = now - self._local_probe_started_at > _MAX_LOCAL_PROBE_DURATION
        return is_waiting or now - self._backlogged_at < MAX_STALL_SECONDS
