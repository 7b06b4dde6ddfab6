"""Replacing replicas, the operator override, and restoring from a backup."""

import contextlib

import pytest

from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.replication.administration import initialize_replica
from testbed.replication.cluster import Cluster, run_async, run_cluster, wait_until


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


@run_async
async def test_replacement_needs_a_new_replica_and_a_current_member(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        leader_id, follower_id, other_id = await cluster.wait_until_healthy()
        leader = cluster.replicas[leader_id]
        with pytest.raises(InputError, match="already a member"):
            await leader.replace_member(follower_id, other_id, cluster.get_address(other_id))
        await cluster.start_replicas("de")
        await leader.replace_member(follower_id, "d", cluster.get_address("d"))
        # As when the first attempt of another replacement arrives late.
        with pytest.raises(InputError, match="already removed"):
            await leader.replace_member(follower_id, "e", cluster.get_address("e"))
        assert sorted(leader.get_status().members) == sorted([leader_id, other_id, "d"])


@run_async
async def test_no_change_may_depend_on_a_member_that_is_catching_up(tmp_path, monkeypatch):
    async with run_cluster(tmp_path) as cluster:
        leader_id, first_id, second_id = await cluster.wait_until_healthy()
        leader = cluster.replicas[leader_id]
        await cluster.start_replicas("de")
        monkeypatch.setattr(cluster.replicas["d"]._driver.core, "confirm_segments", lambda slot: None)
        await leader.replace_member(first_id, "d", cluster.get_address("d"))
        with pytest.raises(InputError, match="would have no quorum"):
            await leader.replace_member(second_id, "e", cluster.get_address("e"))
        with pytest.raises(InputError, match="would have no quorum"):
            await leader.remove_member(second_id)
        assert await cluster.append(b"first") == 1


@run_async
async def test_replica_that_runs_after_its_forced_removal_is_reported(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        await cluster.stop_replicas("ab")
        await wait_until(lambda: cluster.replicas["c"].get_status().leader_id is None)
        await cluster.replicas["c"].force_remove_members("ab")
        await cluster.start_replicas("ab")
        await wait_until(
            lambda: "a was removed by force but is running" in cluster.replicas["c"].get_status().detail
        )


@run_async
async def test_majority_ignores_the_override_of_a_minority(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        leader_id, follower_id, isolated_id = await cluster.wait_until_healthy()
        # The override completes at once, as it does on a replica that is cut off.
        isolated = cluster.replicas[isolated_id]._driver.core
        isolated.abandon_members([leader_id, follower_id])
        isolated.step_down()
        isolated._start_campaign(is_pre_vote=True)
        isolated.take_messages()
        isolated.log.take_write()
        isolated.log.complete_write()
        isolated.take_messages()
        for replica in (cluster.replicas[leader_id], cluster.replicas[follower_id]):
            await wait_until(lambda: "was removed from the cluster" in replica.get_status().detail)  # noqa: B023
            assert replica.get_status().role in ("leader", "follower")
        leader = cluster.replicas[leader_id]
        assert await leader.append(b"first", term=leader.get_leadership().term) == 1


@run_async
async def test_pending_override_is_withdrawn_when_the_named_replica_returns(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        await cluster.stop_replicas("abc")
        replica = await cluster.start_replica("a")
        await wait_until(replica._driver.peers.has_observed_peers)
        with pytest.raises(UnavailableError, match="stays in effect"):
            await replica.force_remove_members("c", timeout=0.5)
        await cluster.start_replica("c")
        await wait_until(lambda: "c" not in replica.get_status().unreachable_members)
        await cluster.start_replica("b")
        await cluster.wait_until_healthy()
        assert sorted(replica.get_status().members) == ["a", "b", "c"]
