"""Whether this replica serves so many clients that a slow response to a probe shows no fault."""

import math
from collections import deque

from fedcausal.replication.keepalive import MAX_STALL_SECONDS

# Within MAX_STALL_SECONDS. Four peers that copy the audit trail get 24.
BUSY_RESPONSE_COUNT = 60


class ApiLoad:
    """Times are by the monotonic clock."""

    def __init__(self) -> None:
        self._connected_at = -math.inf
        self._response_times: deque[float] = deque([-math.inf], maxlen=BUSY_RESPONSE_COUNT)

    def record_connection(self, now: float) -> None:
        self._connected_at = now

    def record_response(self, status_code: int, now: float) -> None:
        if status_code < 400:
            self._response_times.append(now)

    def is_busy(self, now: float) -> bool:
        """Connections that were opened earlier can work while the port admits no new one."""
        return now - min(self._connected_at, self._response_times[0]) < MAX_STALL_SECONDS
