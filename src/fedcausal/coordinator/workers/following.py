"""The decided tests of a search that another replica is running."""

from collections.abc import Callable, Iterable

from fedcausal.coordinator.storage.segment_packs import unpack_segments
from fedcausal.coordinator.workers.channel import Channel
from fedcausal.coordinator.workers.messages import FollowTests
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.records import Records
from fedcausal.protocol.tester import TestBatch


class FollowedTests(DecidedTests):
    """Waits for the leader to decide each test, until this replica leads."""

    def __init__(self, segments: Iterable[bytes], channel: Channel) -> None:
        super().__init__(segments, channel.commit_tests)
        self._channel = channel
        self._is_following = True

    def decide_tests(self, batch: TestBatch, compute_records: Callable[[TestBatch], Records]) -> Records:
        while self._is_following:
            is_decided, records = self.find_records(batch)
            if is_decided.all():
                return records
            digests = self._channel.call_replica(FollowTests())
            self._is_following = bool(digests)
            for segment in unpack_segments(self._channel.read_segments(digests)):
                self.add_segment(segment)
        return super().decide_tests(batch, compute_records)
