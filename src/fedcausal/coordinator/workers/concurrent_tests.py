"""Lets searches of one roster run side by side, although the earliest record of a test wins."""

from fedcausal.coordinator.storage.segment_packs import unpack_segments
from fedcausal.coordinator.workers.channel import Channel
from fedcausal.coordinator.workers.messages import ListConcurrentTests
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.segments import decode_segment, view_record_bytes


def agrees_with_log(decided_tests: DecidedTests, channel: Channel) -> bool:
    """Return whether each test that another task has committed meanwhile has the same record here."""
    digests = channel.call_replica(ListConcurrentTests())
    for segment in unpack_segments(channel.read_segments(digests)):
        batch, records = decode_segment(segment)
        is_shared, own_records = decided_tests.find_records(batch)
        if (view_record_bytes(records)[is_shared] != view_record_bytes(own_records)[is_shared]).any():
            return False
    return True
