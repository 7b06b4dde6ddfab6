"""What a replica knows about its peers: their reports, and the round trip and throughput of each link.

Every measure is relative to another peer, so links that are all slow alike are not reported.
Only liveness and status reports depend on this module.
"""

import asyncio
import math
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Mapping

from fedcausal.replication.frames import MAX_PROBE_BYTES, PROBE_SECONDS, LinkProbe, Presence, SlowLink
from fedcausal.replication.transport import Transport

PRESENCE_SECONDS = 0.25
_PRESENCE_TIMEOUT_SECONDS = 2.0

_ROUND_TRIP_SAMPLE_COUNT = 8
# On a congested link, samples arrive rarely. So an older one counts as longer by the rest of its age.
_ROUND_TRIP_SAMPLE_SECONDS = 1.0
SLOW_ROUND_TRIP_SECONDS = 0.5
# A forwarded write with a segment takes three round trips.
_BLOCKING_ROUND_TRIP_SECONDS = 1.5
_ROUND_TRIP_RATIO = 4

# A download from the leader that takes this long starts a comparison with another peer.
_STALL_SECONDS = 1.5
# A healthy leader divides its link among four followers.
_THROUGHPUT_RATIO = 8
_MIN_PROBE_BYTES = 256 << 10
_PROBE_RESULT_SECONDS = 60.0
RECHECK_SECONDS = 20.0
# Load that follows the leader must not move it forever: this many reports in this many seconds.
_MAX_REPORT_COUNT, _REPORT_WINDOW_SECONDS = 4, 600.0
# A peer that sends this many keepalives within `_STALL_SECONDS` is slow for lack of CPU time.
_BUSY_KEEPALIVE_COUNT = 4
# A link that was empty this recently delays no download. Its sender is slow, as under the load of 500 sites.
_DRAINED_SECONDS = 1.25

# Every link is also sampled with one chunk of filler, because an idle link shows no throughput.
_SAMPLE_BYTES = 64 << 10
_SAMPLE_INTERVAL_SECONDS = 2.5
# From a sample's first TLS record to its last, at 2 Mbit/s.
_SLOW_SAMPLE_SECONDS = 0.2
_TLS_RECORD_BYTES = 16_000
_SLOW_SAMPLE_COUNT = 3
_SAMPLE_RATIO = 2
# TCP's slow start spreads a sample over up to this many round trips.
_SAMPLE_ROUND_TRIP_COUNT = 3
# Samples occupy a slow link for at most this share of the time.
_MAX_SAMPLE_SHARE = 0.1


class PeerMonitor:
    def __init__(self, transport: Transport) -> None:
        self.clock = 0.0
        """Advances only while this process runs."""
        self.unresponsive_ids: frozenset[str] = frozenset()
        """See `ReplicatedLog.report_unresponsive_peers`."""
        self._transport = transport
        self._presence: dict[str, tuple[float, Presence]] = {}
        self._clock_offsets: dict[str, float] = {}
        self._round_trips: dict[str, deque[tuple[float, float]]] = defaultdict(
            lambda: deque(maxlen=_ROUND_TRIP_SAMPLE_COUNT)
        )
        """When each sample arrived, and its seconds."""
        self._message_times: dict[str, float] = {}
        self._keepalive_times: dict[str, deque[float]] = defaultdict(
            lambda: deque(maxlen=_BUSY_KEEPALIVE_COUNT)
        )
        self._drained_times: dict[str, float] = defaultdict(lambda: -math.inf)
        """By peer: when all the bulk data that it had sent was last seen to have arrived."""
        self._slow_rates: dict[str, float] = {}
        self._capped_ids: set[str] = set()
        self._recheck_time = 0.0
        self._report_times: deque[float] = deque(maxlen=_MAX_REPORT_COUNT)
        self._failed_probe = (0.0, 0.0)
        """When the result expires, and the bytes per second that the other peer reached."""

    def get_presence(self, peer_id: str) -> Presence | None:
        """Return the peer's latest report, or None if it is unreachable."""
        received_time, presence = self._presence.get(peer_id, (0.0, None))
        return presence if self.clock - received_time < _PRESENCE_TIMEOUT_SECONDS else None

    def has_observed_peers(self) -> bool:
        return self.clock >= _PRESENCE_TIMEOUT_SECONDS

    def receive_presence(self, peer_id: str, presence: Presence) -> None:
        now = time.monotonic()
        self._presence[peer_id] = (self.clock, presence)
        self.record_control_message(peer_id)
        if presence.send_time is not None:
            self._clock_offsets[peer_id] = presence.send_time - now
        sent_count = presence.bulk_byte_count
        if sent_count is not None and sent_count <= self._transport.bulk_received_counts[peer_id]:
            self._drained_times[peer_id] = self.clock
        if presence.echo_time is not None:
            self._round_trips[peer_id].append((self.clock, now - presence.echo_time))

    def record_control_message(self, peer_id: str) -> None:
        self._message_times[peer_id] = self.clock

    def _estimate_round_trip(self, peer_id: str) -> float:
        """Samples age only while other messages arrive, since a silent peer may be paused or busy."""
        expiry_time = self._message_times[peer_id] - _ROUND_TRIP_SAMPLE_SECONDS
        return min(
            seconds + max(expiry_time - arrival, 0.0) for arrival, seconds in self._round_trips[peer_id]
        )

    def receive_keepalive(self, peer_id: str) -> None:
        self._keepalive_times[peer_id].append(self.clock)
        if (presence := self.get_presence(peer_id)) is not None:
            self._presence[peer_id] = (self.clock, presence)

    def handle_disconnect(self, peer_id: str) -> None:
        for records in (self._presence, self._clock_offsets, self._round_trips):
            records.pop(peer_id, None)
        self._capped_ids.discard(peer_id)

    def get_echo_time(self, peer_id: str) -> float | None:
        """Return the peer's latest `send_time`, plus the time since it arrived."""
        offset = self._clock_offsets.get(peer_id)
        return None if offset is None else time.monotonic() + offset

    def _is_busy(self, peer_id: str) -> bool:
        times = self._keepalive_times[peer_id]
        return len(times) == times.maxlen and self.clock - times[0] < _STALL_SECONDS

    def list_slow_links(self) -> tuple[SlowLink, ...]:
        links = [
            SlowLink(peer_id, f"{rate / 1000:.0f} kB/s", is_blocking=True)
            for peer_id, rate in self._slow_rates.items()
        ]
        round_trips = {
            peer_id: self._estimate_round_trip(peer_id)
            for peer_id, samples in self._round_trips.items()
            if len(samples) == samples.maxlen
            and self.clock - self._message_times[peer_id] < _PRESENCE_TIMEOUT_SECONDS
        }
        limit = max(SLOW_ROUND_TRIP_SECONDS, _ROUND_TRIP_RATIO * min(round_trips.values(), default=0.0))
        for peer_id, seconds in round_trips.items():
            if seconds > limit and peer_id not in self._slow_rates:
                is_blocking = seconds > _BLOCKING_ROUND_TRIP_SECONDS and not self._is_busy(peer_id)
                links.append(SlowLink(peer_id, f"round trip of {seconds:.1f} s", is_blocking))
        for peer_id in sorted(self._capped_ids.difference(link.peer_id for link in links)):
            links.append(SlowLink(peer_id, "under 2 Mbit/s", is_blocking=False))
        # One link for each peer, because `list_unfit_leaders` counts them.
        return (
            *(link for link in links if link.peer_id not in self.unresponsive_ids),
            *(
                SlowLink(peer_id, "its API port does not respond", is_blocking=True)
                for peer_id in sorted(self.unresponsive_ids)
            ),
        )

    def list_unfit_leaders(self, members: Collection[str], own_presence: Presence) -> frozenset[str]:
        """Return the members whose link blocks a voter and is slow for a majority, who can elect another."""
        reports = [own_presence, *filter(None, map(self.get_presence, members))]
        links = [
            link
            for report in reports
            if report.is_voter and not report.disk_seconds
            for link in report.slow_links
        ]
        counts = Counter(link.peer_id for link in links)
        blocking_ids = {link.peer_id for link in links if link.is_blocking}
        return frozenset(
            member for member in blocking_ids if member in members and counts[member] > len(members) // 2
        )

    async def run_throughput_checks(self, get_awaited_leader: Callable[[float], str | None]) -> None:
        """`get_awaited_leader(seconds)` names the leader if a download from it has taken that long."""
        step_count = round(_STALL_SECONDS / PRESENCE_SECONDS)
        history: deque[tuple[float, Counter[str]]] = deque(maxlen=step_count + 1)
        while True:
            await asyncio.sleep(PRESENCE_SECONDS)
            now, byte_counts = time.monotonic(), self._transport.received_byte_counts.copy()
            history.append((now, byte_counts))
            start_time, start_counts = history[0]
            leader_id = get_awaited_leader(_STALL_SECONDS)
            # A longer window includes time for which this process did not read.
            is_valid = len(history) > step_count and now - start_time < 1.5 * _STALL_SECONDS
            if is_valid and leader_id is not None and leader_id not in self._slow_rates:
                rate = (byte_counts[leader_id] - start_counts[leader_id]) / (now - start_time)
                await self._compare_leader(leader_id, rate)
            elif self._slow_rates and self.clock >= self._recheck_time:
                await self._recheck_links()

    async def run_link_samples(self) -> None:
        """Load only lengthens a sample, so each link counts with the fastest of its recent ones."""
        samples: dict[str, deque[float]] = {}
        while True:
            start_time = time.monotonic()
            peer_ids = list(filter(self._can_probe, self._transport.list_connected_peers()))
            peer_ids = peer_ids if len(peer_ids) > 1 else []
            samples = {key: samples.get(key, deque(maxlen=_SLOW_SAMPLE_COUNT)) for key in peer_ids}
            results, is_suspected = await asyncio.gather(*map(self._time_sample, peer_ids)), False
            for peer_id, seconds in zip(peer_ids, results, strict=True):
                if seconds is not None and self._round_trips[peer_id] and not self._is_busy(peer_id):
                    is_slow = seconds > _SAMPLE_ROUND_TRIP_COUNT * self._estimate_round_trip(peer_id)
                    samples[peer_id].append(seconds if is_slow else min(seconds, _SLOW_SAMPLE_SECONDS))
                    is_suspected |= samples[peer_id][-1] > _SLOW_SAMPLE_SECONDS >= _get_best(samples[peer_id])
            self._capped_ids = set(list_capped_links(samples))
            if not is_suspected:
                delay = min((time.monotonic() - start_time) / _MAX_SAMPLE_SHARE, RECHECK_SECONDS)
                await asyncio.sleep(max(_SAMPLE_INTERVAL_SECONDS, delay))

    async def _time_sample(self, peer_id: str) -> float | None:
        """Return None if the sample stalls. The wait for its first record shows load, and does not count."""
        counts = self._transport.received_byte_counts
        start_count = last_count = counts[peer_id]
        start_time = progress_time = self.clock
        self._transport.send(peer_id, LinkProbe(_SAMPLE_BYTES))
        while last_count - start_count < _SAMPLE_BYTES:
            await asyncio.sleep(0.02)
            if last_count - start_count < _TLS_RECORD_BYTES:
                start_time = self.clock
            if counts[peer_id] > last_count:
                last_count, progress_time = counts[peer_id], self.clock
            elif self.clock - progress_time > RECHECK_SECONDS or not self._can_probe(peer_id):
                return None
        return self.clock - start_time

    async def _compare_leader(self, leader_id: str, rate: float) -> None:
        expiry_time, known_rate = self._failed_probe
        times = self._report_times
        byte_count = _compute_probe_size(rate)
        peer_ids = [
            peer_id
            for peer_id in self._transport.list_connected_peers()
            if peer_id != leader_id and peer_id not in self._slow_rates and self._can_probe(peer_id)
        ]
        if (
            not peer_ids
            or byte_count > MAX_PROBE_BYTES
            or self._is_busy(leader_id)
            or self.clock - self._drained_times[leader_id] < _DRAINED_SECONDS
            or (self.clock < expiry_time and byte_count > known_rate * PROBE_SECONDS)
            or (len(times) == times.maxlen and self.clock - times[0] < _REPORT_WINDOW_SECONDS)
        ):
            return
        received_count = await self._probe_link(peer_ids[0], byte_count)
        if received_count < byte_count:
            self._failed_probe = (self.clock + _PROBE_RESULT_SECONDS, received_count / PROBE_SECONDS)
        else:
            self._slow_rates[leader_id] = rate
            self._recheck_time = self.clock + RECHECK_SECONDS
            times.append(self.clock)

    async def _recheck_links(self) -> None:
        for peer_id, rate in list(self._slow_rates.items()):
            byte_count = _compute_probe_size(rate)
            if not self._can_probe(peer_id) or await self._probe_link(peer_id, byte_count) >= byte_count:
                del self._slow_rates[peer_id]
        self._recheck_time = self.clock + RECHECK_SECONDS

    def _can_probe(self, peer_id: str) -> bool:
        presence = self.get_presence(peer_id)
        return presence is not None and presence.send_time is not None

    async def _probe_link(self, peer_id: str, byte_count: int) -> int:
        """Ask for `byte_count` bytes, and return how many arrive within `PROBE_SECONDS`."""
        counts = self._transport.received_byte_counts
        start_count, deadline = counts[peer_id], time.monotonic() + PROBE_SECONDS
        self._transport.send(peer_id, LinkProbe(byte_count))
        while counts[peer_id] - start_count < byte_count and time.monotonic() < deadline:
            await asyncio.sleep(0.02)
        return counts[peer_id] - start_count


def list_capped_links(samples: Mapping[str, Collection[float]]) -> list[str]:
    """Return the peers whose recent samples were all slow, while one of another peer's was not."""
    fastest = min((seconds for items in samples.values() for seconds in items), default=0.0)
    limit = max(_SLOW_SAMPLE_SECONDS, _SAMPLE_RATIO * fastest)
    return [peer_id for peer_id, items in samples.items() if _get_best(items) > limit]


def _get_best(samples: Collection[float]) -> float:
    return min(samples) if len(samples) == _SLOW_SAMPLE_COUNT else 0.0


def _compute_probe_size(slow_rate: float) -> int:
    return max(_MIN_PROBE_BYTES, round(_THROUGHPUT_RATIO * slow_rate * PROBE_SECONDS))
