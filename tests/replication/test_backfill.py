"""An empty replica votes only once it holds the archive."""

import asyncio

import pytest
from msgspec.structs import replace

from fedcausal.replication.frames import MAX_BATCH_SIZE, MAX_PUSH_BYTES
from fedcausal.replication.maintenance import Maintenance
from fedcausal.replication.transfer import SegmentTransfer
from testbed.replication.cluster import run_async, run_cluster, wait_until
from tests.replication.test_maintenance import SCHEDULE, list_segment_files


@pytest.fixture
def held_ids(monkeypatch):
    """The replicas whose backfill makes no progress, as with years of segments."""
    replica_ids, backfill_archive = set(), Maintenance._backfill_archive

    async def backfill_unless_held(maintenance):
        await wait_until(lambda: maintenance._driver.core.replica_id not in replica_ids, timeout=None)
        return await backfill_archive(maintenance)

    monkeypatch.setattr(Maintenance, "_backfill_archive", backfill_unless_held)
    return replica_ids


async def archive_segments(cluster, count=5):
    """Return their content by digest, once only the state refers to them."""
    contents = [b"archived %d" % index for index in range(count)]
    segments = {await cluster.append_segment(content, "archive"): content for content in contents}
    await cluster.replicas["a"].ensure_on_all_replicas(segments)
    logs = [replica._driver.core.log for replica in cluster.replicas.values()]
    await wait_until(lambda: all(segments.keys().isdisjoint(log.list_segments()) for log in logs))
    return segments


async def restart_empty(cluster, replica_id):
    await cluster.stop_replicas([replica_id])
    cluster.replace_disk(replica_id)
    return await cluster.start_replica(replica_id)


@run_async
async def test_empty_replica_does_not_vote_before_it_holds_the_archive(tmp_path, held_ids):
    async with run_cluster(tmp_path, schedule=SCHEDULE) as cluster:
        segments, hot_digest = await archive_segments(cluster), await cluster.append_segment(b"hot")
        _, empty_id, _ = await cluster.wait_until_healthy()
        held_ids.add(empty_id)
        replica = await restart_empty(cluster, empty_id)
        await wait_until(
            lambda: replica.get_status().missing_segment_count and replica._driver.core.gate_slot is not None
        )
        await wait_until(lambda: hot_digest in list_segment_files(cluster, empty_id))
        await cluster.append(b"does not need the empty replica")
        await asyncio.sleep(0.5)
        assert not replica.get_status().is_voter and list_segment_files(cluster, empty_id).isdisjoint(
            segments
        )

        held_ids.clear()
        await wait_until(lambda: replica.get_status().is_voter)
        assert segments.keys() <= list_segment_files(cluster, empty_id)
        await cluster.wait_until_healthy()


@pytest.mark.parametrize("is_peer_earlier", [False, True])
@run_async
async def test_only_large_and_corrupt_segments_are_fetched_singly(
    tmp_path, monkeypatch, held_ids, is_peer_earlier
):
    single_digests, read_reply = set(), SegmentTransfer._read_reply

    async def record_request(transfer, request):
        if not request.batch_digests:
            single_digests.add(request.digest)
        return await read_reply(transfer, replace(request, batch_digests=()) if is_peer_earlier else request)

    async with run_cluster(tmp_path, schedule=SCHEDULE) as cluster:
        large_digest = await cluster.append_segment(large_content := bytes(MAX_PUSH_BYTES + 1), "archive")
        segments = await archive_segments(cluster, MAX_BATCH_SIZE + 5)
        await cluster.replicas["a"].ensure_on_all_replicas([large_digest])
        _, empty_id, follower_id = await cluster.wait_until_healthy()
        cluster.get_segment_path(follower_id, corrupt_digest := min(segments)).write_bytes(b"corrupt")
        monkeypatch.setattr(SegmentTransfer, "_read_reply", record_request)
        held_ids.add(empty_id)
        replica = await restart_empty(cluster, empty_id)
        # The first snapshot repeats every handshake.
        await wait_until(lambda: replica._driver.core.gate_slot and len(replica._driver._list_sources()) == 2)
        held_ids.clear()
        await wait_until(lambda: replica.get_status().is_voter)
        for digest, content in (segments | {large_digest: large_content}).items():
            assert cluster.get_segment_path(empty_id, digest).read_bytes() == content
        assert large_digest in single_digests
        assert single_digests & segments.keys() == (set(segments) if is_peer_earlier else {corrupt_digest})
