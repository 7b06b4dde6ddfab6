"""Compaction, garbage collection and scrubbing, on a schedule of fractions of a second."""

import asyncio
import contextlib
import sqlite3

from fedcausal.protocol.encoding import compute_digest
from fedcausal.replication.database import DATABASE_NAME
from fedcausal.replication.maintenance import MaintenanceSchedule
from tests.replication.cluster import run_async, run_cluster, wait_until

SCHEDULE = MaintenanceSchedule(
    check_seconds=0.05, snapshot_bytes=2000, collection_seconds=0.1, scrub_seconds=0.2
)


def list_segment_files(cluster, replica_id):
    return {path.name for path in (cluster.directory / replica_id / "segments").iterdir()}


@run_async
async def test_many_searches_leave_only_live_segments_and_a_short_log(tmp_path):
    async with run_cluster(tmp_path, schedule=SCHEDULE) as cluster:
        archived_digest = await cluster.append_segment(b"archived", "archive")
        for index in range(100):
            digest = await cluster.append_segment(b"temporary %d" % index)
            await cluster.append(f"drop {digest}".encode())
        expected = list(await cluster.read_payloads("a"))
        # The archived segment and the snapshot remain.
        await wait_until(
            lambda: all(len(list_segment_files(cluster, replica_id)) == 2 for replica_id in "abc")
        )
        await cluster.stop_replicas("abc")
        for replica_id in "abc":
            with contextlib.closing(sqlite3.connect(tmp_path / replica_id / DATABASE_NAME)) as connection:
                assert connection.execute("SELECT count(*) FROM records").fetchone()[0] < 10
            replica = await cluster.start_replica(replica_id)
            assert cluster.state_machines[replica_id].payloads == expected
            assert await replica.read_segment(archived_digest, local_only=True) == b"archived"


@run_async
async def test_empty_replica_gets_a_snapshot_with_hot_and_archived_segments(tmp_path):
    async with run_cluster(tmp_path, schedule=SCHEDULE) as cluster:
        leader_id, follower_id, _ = await cluster.wait_until_healthy()
        await cluster.stop_replicas([follower_id])
        cluster.replace_disk(follower_id)
        digests = {await cluster.append_segment(action.encode(), action) for action in ("hot", "archive")}
        dropped_digest = await cluster.append_segment(b"dropped", "drop")
        await wait_until(lambda: dropped_digest not in list_segment_files(cluster, leader_id))
        await cluster.start_replica(follower_id)
        assert await cluster.read_payloads(follower_id) == await cluster.read_payloads(leader_id)
        assert cluster.state_machines[follower_id].restore_count >= 1
        await wait_until(lambda: digests <= list_segment_files(cluster, follower_id))


@run_async
async def test_replica_with_an_empty_log_keeps_the_only_copy_of_a_segment(tmp_path):
    async with run_cluster(tmp_path, schedule=SCHEDULE) as cluster:
        digest = await cluster.append_segment(b"only copy", "archive")
        await cluster.replicas["a"].ensure_on_all_replicas([digest])
        await cluster.stop_replicas("abc")
        (tmp_path / "a" / DATABASE_NAME).unlink()
        await cluster.start_replica("a")
        await asyncio.sleep(1)
        for replica_id in "bc":
            cluster.get_segment_path(replica_id, digest).unlink()
        await cluster.start_replicas("bc")
        await wait_until(
            lambda: all(digest in list_segment_files(cluster, replica_id) for replica_id in "abc")
        )


@run_async
async def test_scrub_repairs_segments_and_snapshots_that_nobody_reads(tmp_path):
    async with run_cluster(tmp_path, schedule=SCHEDULE) as cluster:
        digest = await cluster.append_segment(b"archived", "archive")
        await cluster.append(bytes(3000))
        await cluster.read_payloads("b")
        # An earlier snapshot is garbage, so only the snapshot of the final state can be repaired.
        snapshot_digest = compute_digest(cluster.state_machines["b"].create_snapshot())
        await wait_until(lambda: list_segment_files(cluster, "b") == {digest, snapshot_digest})
        await asyncio.sleep(0.2)
        contents = {cluster.get_segment_path("b", name): None for name in (digest, snapshot_digest)}
        for path in contents:
            contents[path] = path.read_bytes()
            path.write_bytes(b"damaged")
        await wait_until(lambda: all(path.read_bytes() == content for path, content in contents.items()))


@run_async
async def test_damaged_segment_is_collected_once_it_is_unreferenced(tmp_path):
    async with run_cluster(tmp_path, schedule=SCHEDULE) as cluster:
        digest = await cluster.append_segment(b"archived", "archive")
        await cluster.replicas["a"].ensure_on_all_replicas([digest])
        for replica_id in "abc":
            cluster.get_segment_path(replica_id, digest).write_bytes(b"damaged")
        replicas = cluster.replicas.values()
        await wait_until(lambda: all(replica.get_status().missing_segment_count for replica in replicas))
        await cluster.append(f"drop {digest}".encode())
        await wait_until(
            lambda: not any(digest in list_segment_files(cluster, replica_id) for replica_id in "abc")
        )
