"""Compaction, garbage collection and scrubbing, on a schedule of fractions of a second."""

import asyncio
import contextlib
import random
import sqlite3
from dataclasses import replace

from fedcausal.protocol.encoding import compute_digest
from fedcausal.replication import transfer
from fedcausal.replication.database import DATABASE_NAME
from fedcausal.replication.frames import RepairReply
from fedcausal.replication.maintenance import MaintenanceSchedule
from fedcausal.replication.transport import Transport
from testbed.replication.cluster import run_async, run_cluster, wait_until
from tests.support.replication.links import run_linked_cluster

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


@run_async
async def test_disks_wiped_in_turn_after_compaction_lose_no_archived_segment(tmp_path):
    """Each disk is wiped as soon as the previous replica votes, and the links make repair slow."""
    async with run_linked_cluster(tmp_path, schedule=SCHEDULE) as (cluster, links):
        contents = [random.Random(seed).randbytes(20_000) for seed in range(20)]
        digests = {await cluster.append_segment(content, "archive") for content in contents}
        await cluster.replicas["a"].ensure_on_all_replicas(digests)
        logs = [replica._driver.core.log for replica in cluster.replicas.values()]
        await wait_until(lambda: all(digests.isdisjoint(log.list_segments()) for log in logs))
        for link in links.values():
            link.bytes_per_second = 400_000
        for replica_id in "abc":
            await cluster.stop_replicas([replica_id])
            cluster.replace_disk(replica_id)
            await cluster.start_replica(replica_id)

            def counts_as_copy(replica_id=replica_id):
                statuses = {key: replica.get_status() for key, replica in cluster.replicas.items()}
                return statuses[replica_id].is_voter or not all(s.is_degraded for s in statuses.values())

            await wait_until(counts_as_copy)
            assert digests <= list_segment_files(cluster, replica_id)
            await wait_until(lambda: all(r.get_status().is_voter for r in cluster.replicas.values()))


@run_async
async def test_replica_with_a_corrupt_log_hashes_its_segments_before_it_votes(tmp_path):
    async with run_cluster(tmp_path, schedule=replace(SCHEDULE, scrub_seconds=1e9)) as cluster:
        digests = [await cluster.append_segment(content, "archive") for content in (b"first", b"second")]
        await cluster.replicas["a"].ensure_on_all_replicas(digests)
        await cluster.stop_replicas("b")
        paths = [cluster.get_segment_path("b", digest) for digest in digests]
        for path in (tmp_path / "b" / DATABASE_NAME, *paths):
            path.write_bytes(b"damaged" * 1000)
        replica = await cluster.start_replica("b")
        await wait_until(lambda: replica.get_status().is_voter)
        assert [path.read_bytes() for path in paths] == [b"first", b"second"]


@run_async
async def test_files_deleted_under_a_running_replica_are_repaired_without_the_scrub(tmp_path):
    async with run_cluster(tmp_path, schedule=replace(SCHEDULE, scrub_seconds=1e9)) as cluster:
        digests = {await cluster.append_segment(content, "archive") for content in (b"first", b"second")}
        await cluster.replicas["a"].ensure_on_all_replicas(digests)
        for digest in digests:
            cluster.get_segment_path("b", digest).unlink()
        await wait_until(lambda: digests <= list_segment_files(cluster, "b"))


@run_async
async def test_lost_repair_reply_is_requested_again(tmp_path, monkeypatch):
    lost_replies, send_message = [], Transport.send

    def drop_first_reply(transport, peer_id, message, *arguments):
        if isinstance(message, RepairReply) and not lost_replies:
            lost_replies.append(message)
        else:
            send_message(transport, peer_id, message, *arguments)

    monkeypatch.setattr(transfer, "REPAIR_RESEND_SECONDS", 0.1)
    monkeypatch.setattr(Transport, "send", drop_first_reply)
    async with run_cluster(tmp_path) as cluster:
        digest = await cluster.append_segment(b"content", "archive")
        await cluster.replicas["a"].ensure_on_all_replicas([digest], timeout=30)
    assert lost_replies
