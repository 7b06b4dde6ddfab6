"""Bounds the rate of entries about refused requests. The refusals beyond it are counted. No I/O."""

from collections import Counter
from dataclasses import dataclass

from fedcausal.api.audit import AuditEntry

# A source is an identity or, for a request without a known token, an address.
SOURCE_BURST_COUNT = 100
_SOURCE_INTERVAL = 30.0
# For all addresses together. One address alone cannot exhaust it.
ANONYMOUS_BURST_COUNT = 1000
_ANONYMOUS_INTERVAL = 10.0
_MAX_ADDRESS_COUNT = 10_000
# Further counts name no address.
MAX_COUNTED_ADDRESS_COUNT = 20


@dataclass
class _TokenBucket:
    capacity: int
    refill_interval: float
    updated_at: float
    used_count: float = 0.0

    def take_token(self, now: float) -> bool:
        self.used_count = max(0.0, self.used_count - (now - self.updated_at) / self.refill_interval)
        self.updated_at = now
        if has_token := self.used_count + 1 <= self.capacity:
            self.used_count += 1
        return has_token


class RefusalLimiter:
    """`now` is a monotonic time in seconds."""

    def __init__(self, now: float) -> None:
        # While it is set, every refusal is only counted.
        self.is_over_quota = False
        self._identity_buckets: dict[str, _TokenBucket] = {}
        self._address_buckets: dict[str, _TokenBucket] = {}
        self._anonymous_bucket = _TokenBucket(ANONYMOUS_BURST_COUNT, _ANONYMOUS_INTERVAL, now)
        # By identity, address and status.
        self._counts: Counter[tuple[str, str, int]] = Counter()

    def admit_entry(self, entry: AuditEntry, now: float) -> bool:
        """Return whether to record `entry`. Otherwise it has been counted."""
        if not self.is_over_quota and self._take_token(entry, now):
            return True
        key = entry.identity, entry.address, entry.status
        if key not in self._counts and len(self._counts) >= MAX_COUNTED_ADDRESS_COUNT:
            key = entry.identity, "", entry.status
        self._counts[key] += 1
        return False

    def take_counts(self, unix_time: float) -> list[AuditEntry]:
        counts, self._counts = self._counts, Counter()
        return [
            AuditEntry(unix_time, identity, address, "", "", "", status, count=count)
            for (identity, address, status), count in counts.items()
        ]

    def _take_token(self, entry: AuditEntry, now: float) -> bool:
        if len(self._address_buckets) >= _MAX_ADDRESS_COUNT:
            self._address_buckets.clear()
        buckets = self._identity_buckets if entry.identity else self._address_buckets
        new_bucket = _TokenBucket(SOURCE_BURST_COUNT, _SOURCE_INTERVAL, now)
        if not buckets.setdefault(entry.identity or entry.address, new_bucket).take_token(now):
            return False
        return bool(entry.identity) or self._anonymous_bucket.take_token(now)
