"""A replica votes without the archive only while a majority holds it."""

import asyncio
import shutil
from dataclasses import replace

import pytest

from fedcausal.protocol.errors import InputError
from fedcausal.replication.maintenance import Maintenance
from testbed.replication.cluster import run_async, run_cluster, wait_until
from tests.replication.test_maintenance import SCHEDULE, list_segment_files

EARLY_VOTE_SCHEDULE = replace(SCHEDULE, archive_wait_seconds=0.0)


@pytest.fixture
def held_ids(monkeypatch):
    """The replicas whose backfill makes no progress, as with years of segments."""
    replica_ids, backfill_segment = set(), Maintenance._backfill_segment

    async def backfill_unless_held(maintenance, digest):
        await wait_until(lambda: maintenance._driver.core.replica_id not in replica_ids, timeout=None)
        return await backfill_segment(maintenance, digest)

    monkeypatch.setattr(Maintenance, "_backfill_segment", backfill_unless_held)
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
async def test_empty_replica_votes_and_answers_before_it_holds_the_archive(tmp_path, held_ids):
    async with run_cluster(tmp_path, schedule=EARLY_VOTE_SCHEDULE) as cluster:
        segments, hot_digest = await archive_segments(cluster), await cluster.append_segment(b"hot")
        leader_id, empty_id, other_id = await cluster.wait_until_healthy()
        held_ids.add(empty_id)
        replica = await restart_empty(cluster, empty_id)
        await wait_until(lambda: replica.get_status().is_voter)
        files = list_segment_files(cluster, empty_id)
        assert hot_digest in files and files.isdisjoint(segments)
        leader = cluster.replicas[leader_id]
        await wait_until(lambda: f"{empty_id} lacks 5 segments" == leader.get_status().detail)
        with pytest.raises(InputError, match="no quorum"):
            await leader.remove_member(other_id)

        await cluster.stop_replicas([leader_id])
        await cluster.append(b"needs the empty replica's vote")
        digest = min(segments)
        assert await replica.read_segment(digest) == segments[digest]
        held_ids.clear()
        await wait_until(lambda: segments.keys() <= list_segment_files(cluster, empty_id))
        await cluster.start_replica(leader_id)
        await cluster.wait_until_healthy()


@run_async
async def test_voter_without_the_archive_is_no_copy_for_the_next_empty_replica(tmp_path, held_ids):
    """Each disk is wiped as soon as the previous replica votes."""
    async with run_cluster(tmp_path, schedule=EARLY_VOTE_SCHEDULE) as cluster:
        segments = await archive_segments(cluster)
        held_ids.update("ab")
        first = await restart_empty(cluster, "a")
        await wait_until(lambda: first.get_status().is_voter)
        second = await restart_empty(cluster, "b")
        await wait_until(lambda: second._driver.is_backfilling)
        await asyncio.sleep(1)
        assert not second.get_status().is_voter
        held_ids.remove("b")
        await wait_until(lambda: second.get_status().is_voter)
        third = await restart_empty(cluster, "c")
        await wait_until(lambda: third.get_status().is_voter)
        for replica_id in "bc":
            assert segments.keys() <= list_segment_files(cluster, replica_id)


@run_async
async def test_five_replicas_keep_three_holders_through_rollbacks_and_membership_changes(tmp_path, held_ids):
    async with run_cluster(tmp_path, "abcde", EARLY_VOTE_SCHEDULE) as cluster:
        await cluster.stop_replicas("a")
        old_disk = shutil.copytree(tmp_path / "a", tmp_path / "old-a")
        await cluster.start_replica("a")
        segments = await archive_segments(cluster)
        held_ids.update("abc")
        await cluster.stop_replicas("ab")
        cluster.replace_disk("a", old_disk)
        cluster.replace_disk("b")
        await cluster.start_replicas("ab")
        await wait_until(lambda: all(item.get_status().is_voter for item in cluster.replicas.values()))
        assert all(list_segment_files(cluster, replica_id).isdisjoint(segments) for replica_id in "ab")
        leader = await cluster.wait_for_leader()
        with pytest.raises(InputError, match="no quorum"):
            await leader.remove_member(min(set("cde") - {cluster.find_leader_id()}))

        third = await restart_empty(cluster, "c")
        await wait_until(lambda: third._driver.is_backfilling)
        await asyncio.sleep(1)
        assert not third.get_status().is_voter
        held_ids.remove("a")
        await wait_until(lambda: third.get_status().is_voter)
        assert segments.keys() <= list_segment_files(cluster, "a")


@run_async
async def test_forced_removal_is_refused_if_one_lost_disk_would_then_lose_the_archive(tmp_path, held_ids):
    async with run_cluster(tmp_path, "abcde", EARLY_VOTE_SCHEDULE) as cluster:
        segments = await archive_segments(cluster)
        held_ids.update("ab")
        for replica_id in "ab":
            await wait_until(lambda: all(item.get_status().is_voter for item in cluster.replicas.values()))
            await restart_empty(cluster, replica_id)
        await wait_until(lambda: all(item.get_status().is_voter for item in cluster.replicas.values()))
        await cluster.stop_replicas("cde")
        await wait_until(lambda: not any(r.get_leadership().leader_id for r in cluster.replicas.values()))
        holder = await cluster.start_replica("c")
        for replica in (holder, cluster.replicas["a"]):
            with pytest.raises(InputError, match=r"\['a', 'b'\] vote without every sealed segment"):
                await replica.force_remove_members("de")

        # After a restart, "a" votes only once it holds the archive.
        await cluster.stop_replicas("a")
        restarted = await cluster.start_replica("a")
        await restarted.force_remove_members("de")
        held_ids.remove("a")
        await wait_until(lambda: restarted.get_status().is_voter)
        assert segments.keys() <= list_segment_files(cluster, "a")


@run_async
async def test_repair_leaves_the_archive_to_the_backfill_before_the_boot_gate(tmp_path, held_ids):
    """The repair task also passes the gate, so a download of the archive in it would delay the vote."""
    async with run_cluster(tmp_path, schedule=EARLY_VOTE_SCHEDULE) as cluster:
        segments = await archive_segments(cluster)
        held_ids.add("a")
        first_boot = await restart_empty(cluster, "a")
        await wait_until(lambda: first_boot.get_status().is_voter)
        await first_boot.wait_until_durable()
        await cluster.stop_replicas("ac")
        replica = await cluster.start_replica("a")
        await wait_until(lambda: replica._driver.peers.get_presence("b"))
        await asyncio.sleep(1)
        assert not replica.get_status().is_voter and list_segment_files(cluster, "a").isdisjoint(segments)
        # The backfill needs no quorum.
        held_ids.clear()
        await wait_until(lambda: segments.keys() <= list_segment_files(cluster, "a"))
