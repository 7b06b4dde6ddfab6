"""Limits what one site can make the replicas store."""

from collections import Counter

from fedcausal.coordinator.state.site_records import SiteState
from fedcausal.protocol.errors import InputError

# Of the data volume's size. Its free space would make one full disk exclude sites instead of its replica.
_VOLUME_SHARE = 0.1
_MIN_QUOTA_BYTES = 256 << 20
# Cohorts and segments, each of which takes memory in the state. A cohort every night adds 730 a year.
MAX_ITEM_COUNT = 100_000
# A write also counts for one to two windows whether or not the state keeps it: a replaced offer or a
# refused ledger entry stays on disk until garbage collection.
_WINDOW_DURATION = 1800.0
_FILE_BLOCK_BYTES = 4096


class QuotaError(InputError):
    pass


def compute_quota(volume_bytes: int) -> int:
    return max(int(_VOLUME_SHARE * volume_bytes), _MIN_QUOTA_BYTES)


class StorageQuota:
    """No I/O. `now` is a monotonic time in seconds."""

    def __init__(self, quota_bytes: int) -> None:
        self.quota_bytes = quota_bytes
        self._window_index = 0
        self._current_bytes: Counter[str] = Counter()
        self._previous_bytes: Counter[str] = Counter()

    def reserve_bytes(self, name: str, site: SiteState | None, byte_count: int, now: float) -> None:
        """Raise QuotaError unless the write fits. `site` is None for a write that only replaces another."""
        if (window_index := int(now // _WINDOW_DURATION)) != self._window_index:
            is_consecutive = window_index == self._window_index + 1
            self._previous_bytes = self._current_bytes if is_consecutive else Counter()
            self._window_index, self._current_bytes = window_index, Counter()
        byte_count += _FILE_BLOCK_BYTES
        stored_bytes = site.count_stored_bytes() if site else 0
        recent_bytes = self._current_bytes[name] + self._previous_bytes[name]
        if stored_bytes + recent_bytes + byte_count > self.quota_bytes:
            raise QuotaError(
                f"site {name!r} stores {stored_bytes} bytes and wrote {recent_bytes} in the last hour; "
                f"{byte_count} more would exceed its quota of {self.quota_bytes} at the coordinator"
            )
        if site and site.count_items() >= MAX_ITEM_COUNT:
            raise QuotaError(f"site {name!r} has reached its quota of {MAX_ITEM_COUNT} cohorts and segments")
        self._current_bytes[name] += byte_count
