"""Replacing replicas, the operator override, and restoring from a backup."""

import contextlib

import pytest

from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.replication.administration import initialize_replica
from tests.replication.cluster import Cluster, run_async, run_cluster, wait_until


@run_async
async def test_dead_replica_is_replaced_and_refused_if_it_returns(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        leader_id, dead_id, other_id = await cluster.wait_until_healthy()
        leader = cluster.replicas[leader_id]
        await cluster.stop_replicas([dead_id])
        digest = await cluster.append_segment(b"content")
        await cluster.start_replica("d")
        with pytest.raises(InputError, match="would have no quorum"):
            await leader.add_member("d", cluster.get_address("d"))
        for _ in range(2):
            await leader.replace_member(dead_id, "d", cluster.get_address("d"))
        await cluster.wait_until_healthy()
        assert sorted(leader.get_status().members) == sorted([leader_id, other_id, "d"])

        await cluster.stop_replicas([leader_id])
        assert await cluster.append(b"next") == 2
        assert await cluster.replicas["d"].read_segment(digest, local_only=True) == b"content"
        removed = await cluster.start_replica(dead_id)
        await wait_until(lambda: removed.get_status().role == "removed")
        assert cluster.state_machines[dead_id].payloads == []


@run_async
async def test_cluster_grows_from_one_replica_to_five(tmp_path):
    async with run_cluster(tmp_path, "a") as cluster:
        await cluster.append(b"first")
        for replica_id in "bcde":
            await cluster.start_replica(replica_id)
            await cluster.replicas["a"].add_member(replica_id, cluster.get_address(replica_id))
            await cluster.wait_until_healthy()
        await cluster.stop_replicas("ab")
        assert await cluster.append(b"second") == 2


@run_async
async def test_invalid_changes_are_refused(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        leader_id, follower_id, other_id = await cluster.wait_until_healthy()
        leader = cluster.replicas[leader_id]
        for change, message in (
            (lambda: leader.remove_member("z"), "not among the members"),
            (lambda: leader.remove_member(leader_id), "is the leader"),
            (lambda: leader.add_member(follower_id, cluster.get_address("d")), "has been used"),
            (lambda: leader.add_member("d", "no-port"), "not host:port"),
            (lambda: leader.add_member("d", cluster.get_address(follower_id)), "belongs to another member"),
            (lambda: leader.force_remove_members([follower_id]), "are running"),
        ):
            with pytest.raises(InputError, match=message):
                await change()
        await cluster.stop_replicas([follower_id])
        await wait_until(lambda: leader.get_status().unreachable_members)
        with pytest.raises(InputError, match="would have no quorum"):
            await leader.remove_member(other_id)
        with pytest.raises(InputError, match="no override is needed"):
            await leader.force_remove_members([follower_id])


@pytest.mark.parametrize(("gone_ids", "surviving_ids"), [("c", "ab"), ("bc", "a")])
@run_async
async def test_override_resumes_a_paused_cluster_and_is_recorded(tmp_path, gone_ids, surviving_ids):
    async with run_cluster(tmp_path) as cluster:
        await cluster.append(b"first")
        await cluster.read_payloads("a")
        await cluster.stop_replicas("abc")
        await cluster.start_replicas(surviving_ids)
        with pytest.raises(UnavailableError):
            await cluster.replicas["a"].read_barrier(timeout=0.5)
        await cluster.replicas["a"].force_remove_members(gone_ids)
        assert await cluster.append(b"second") == 2
        await cluster.stop_replicas(surviving_ids)
        await cluster.start_replicas(surviving_ids)
        assert await cluster.read_payloads("a") == [b"first", b"second"]
        assert cluster.replicas["a"].get_status().forced_removals == tuple(gone_ids)


@run_async
async def test_restored_replicas_form_a_cluster_and_cannot_roll_back_a_running_one(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        digest = await cluster.append_segment(b"content")
        backup_payloads = list(await cluster.read_payloads("a"))
        backup = cluster.state_machines["a"].create_snapshot()
        await cluster.append(b"charge after the backup")
        await cluster.read_payloads("c")
        with pytest.raises(InputError, match="already holds"):
            await cluster.stop_replicas("ab")
            initialize_replica(tmp_path / "a", "a", cluster.cluster_id, cluster.members, backup, [b"content"])
        for replica_id in "ab":
            cluster.replace_disk(replica_id)
            initialize_replica(
                tmp_path / replica_id, replica_id, cluster.cluster_id, cluster.members, backup, [b"content"]
            )
        await cluster.start_replicas("ab")
        with pytest.raises(UnavailableError, match="restored from different states"):
            await cluster.replicas["a"].read_barrier(timeout=1)
        assert cluster.state_machines["c"].payloads[-1] == b"charge after the backup"

        await cluster.stop_replicas("c")
        cluster.replace_disk("c")
        await cluster.start_replica("c")
        assert await cluster.read_payloads("c") == backup_payloads
        assert await cluster.replicas["c"].read_segment(digest, local_only=True) == b"content"


@run_async
async def test_initialization_checks_the_members(tmp_path):
    async with contextlib.aclosing(Cluster(tmp_path)) as cluster:
        with pytest.raises(InputError, match="not among the members"):
            initialize_replica(tmp_path / "z", "z", "cluster", cluster.members)
        with pytest.raises(InputError, match="same address"):
            initialize_replica(tmp_path / "a", "a", "cluster", dict.fromkeys("ab", cluster.members["a"]))


@run_async
async def test_four_of_five_pause_after_a_full_restart_until_the_fifth_returns(tmp_path):
    async with run_cluster(tmp_path, "abcde") as cluster:
        await cluster.append(b"first")
        leader_id, *follower_ids = await cluster.wait_until_healthy()
        await cluster.stop_replicas("abcde")
        await cluster.start_replicas(follower_ids)
        with pytest.raises(UnavailableError, match="every member"):
            await cluster.replicas[follower_ids[0]].read_barrier(timeout=12)
        await cluster.start_replica(leader_id)
        await cluster.wait_until_healthy()
        assert await cluster.append(b"second") == 2
        assert await cluster.read_payloads(leader_id) == [b"first", b"second"]
