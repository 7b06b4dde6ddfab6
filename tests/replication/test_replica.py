"""Appends, reads and failover on real sockets and disks."""

import asyncio
import random

import pytest

from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.replication.interface import (
    MAX_PAYLOAD_BYTES,
    NotLeaderError,
    SegmentUnavailableError,
    UnknownOutcomeError,
)
from testbed.replication.cluster import run_async, run_cluster, wait_until


@pytest.mark.parametrize("member_ids", ["a", "abc", "abcde"])
@run_async
async def test_concurrent_appends_apply_in_call_order_on_every_replica(tmp_path, member_ids):
    rng = random.Random(1)
    async with run_cluster(tmp_path, member_ids) as cluster:
        leader = await cluster.wait_for_leader()
        term = leader.get_leadership().term
        payloads = [b"%d" % index for index in range(200)]
        segments = [
            [rng.randbytes(rng.choice([0, 10, 700_000]))] if index % 10 == 0 else [] for index in range(200)
        ]
        results = [leader.append(*arguments, term=term) for arguments in zip(payloads, segments, strict=True)]
        assert await asyncio.gather(*results) == list(range(1, 201))
        for replica_id, replica in cluster.replicas.items():
            assert await cluster.read_payloads(replica_id) == payloads
            for (content,) in filter(None, segments):
                assert await replica.read_segment(compute_digest(content), local_only=True) == content


@run_async
async def test_append_is_fenced_by_leader_and_term(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        leader_id, follower_id, _ = await cluster.wait_until_healthy()
        leader = cluster.replicas[leader_id]
        term = leader.get_leadership().term
        with pytest.raises(NotLeaderError) as refusal:
            await cluster.replicas[follower_id].append(b"x", term=term)
        assert refusal.value.leader_id == leader_id
        with pytest.raises(NotLeaderError):
            await leader.append(b"x", term=term - 1)
        with pytest.raises(InputError, match="payload size"):
            leader.append(bytes(MAX_PAYLOAD_BYTES + 1), term=term)
        assert await cluster.read_payloads(follower_id) == []


@run_async
async def test_two_replicas_continue_and_the_old_leader_rejoins_without_an_election(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        old_leader_id, *_ = await cluster.wait_until_healthy()
        old_term = cluster.replicas[old_leader_id].get_leadership().term
        await cluster.append(b"first")
        await cluster.stop_replicas([old_leader_id])
        await cluster.append(b"second")
        leader = await cluster.wait_for_leader()
        assert leader.get_leadership().term > old_term
        changes = []
        leader.add_leadership_listener(changes.append)
        await cluster.start_replica(old_leader_id)
        await cluster.wait_until_healthy()
        assert changes == []
        assert await cluster.read_payloads(old_leader_id) == [b"first", b"second"]


@run_async
async def test_leader_without_a_quorum_reports_an_unknown_outcome(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        leader_id, *follower_ids = await cluster.wait_until_healthy()
        leader = cluster.replicas[leader_id]
        await cluster.stop_replicas(follower_ids)
        result = leader.append(b"x", term=leader.get_leadership().term)
        with pytest.raises(UnavailableError, match="could not reach a quorum"):
            await leader.read_barrier(timeout=0.5)
        with pytest.raises(UnknownOutcomeError):
            await result
        assert leader.get_status().unreachable_members == tuple(follower_ids)


@run_async
async def test_follower_serves_its_local_state_alone_and_a_full_restart_completes(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        leader_id, follower_id, other_id = await cluster.wait_until_healthy()
        digest = await cluster.append_segment(b"published graph")
        payloads = await cluster.read_payloads(follower_id)
        await asyncio.sleep(0.1)
        await cluster.stop_replicas(cluster.replicas)
        follower = await cluster.start_replica(follower_id)
        assert cluster.state_machines[follower_id].payloads == payloads
        assert await follower.read_segment(digest) == b"published graph"
        assert follower.get_status().role == "recovering"
        await cluster.start_replicas([leader_id, other_id])
        assert await cluster.append(b"next") == 2


@run_async
async def test_sealing_waits_for_every_member(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        leader_id, follower_id, _ = await cluster.wait_until_healthy()
        leader = cluster.replicas[leader_id]
        await cluster.stop_replicas([follower_id])
        digest = await cluster.append_segment(b"tests")
        with pytest.raises(UnavailableError, match="every member"):
            await leader.ensure_on_all_replicas([digest], timeout=0.3)
        await wait_until(lambda: leader.get_status().is_degraded)
        await cluster.start_replica(follower_id)
        await leader.ensure_on_all_replicas([digest])
        assert cluster.get_segment_path(follower_id, digest).read_bytes() == b"tests"


@run_async
async def test_unknown_or_malformed_digest_is_refused(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        with pytest.raises(SegmentUnavailableError):
            await cluster.replicas["a"].read_segment("0" * 64)
        with pytest.raises(InputError, match="hexadecimal"):
            await cluster.replicas["a"].get_segment_path("../log.sqlite3")


@run_async
async def test_state_machine_exception_stops_the_replica(tmp_path):
    async with run_cluster(tmp_path, "a") as cluster:
        with pytest.raises(UnknownOutcomeError):
            await cluster.append(b"hot too many words")
        with pytest.raises(ValueError, match="unpack"):
            await cluster.replicas.pop("a").wait_until_stopped()
