import asyncio
import contextlib
import time

import pytest

from fedcausal.replication import keepalive
from fedcausal.replication.replica import Replica
from testbed.replication.cluster import Cluster, RecordingStateMachine, run_async, wait_until


@pytest.mark.parametrize(("max_stall_seconds", "expected_leader_count"), [(60, 1), (0, 2)])
@run_async
async def test_blocked_event_loop_keeps_leadership_up_to_the_limit(
    tmp_path, monkeypatch, max_stall_seconds, expected_leader_count
):
    """Each replica has its own thread and event loop, and the first leader blocks its loop once."""
    monkeypatch.setattr(keepalive, "MAX_STALL_SECONDS", max_stall_seconds)
    leader_ids, blocked_ids, resumed_ids = set(), [], []

    async def run_replica(config):
        replica = Replica(config, RecordingStateMachine())
        await replica.start()
        await wait_until(lambda: not replica.get_status().is_degraded)
        await asyncio.sleep(0.5)
        while not resumed_ids:
            if replica.get_leadership().term is not None:
                leader_ids.add(config.replica_id)
                if not blocked_ids:
                    blocked_ids.append(config.replica_id)
                    deadline = time.monotonic() + (3 if max_stall_seconds else 60)
                    while time.monotonic() < deadline and len(leader_ids) == 1:
                        time.sleep(0.01)
                    resumed_ids.append(config.replica_id)
            await asyncio.sleep(0.01)
        await replica.stop()

    async with contextlib.aclosing(Cluster(tmp_path)) as cluster:
        cluster.initialize_members()
        configs = [cluster.create_config(replica_id) for replica_id in cluster.members]
        await asyncio.gather(*(asyncio.to_thread(asyncio.run, run_replica(config)) for config in configs))
    assert len(leader_ids) == expected_leader_count


@run_async
async def test_successor_of_a_stalled_leader_may_stall_for_longer(tmp_path, monkeypatch):
    """Every leader blocks its loop once, for longer than the first limit and the election timeout."""
    monkeypatch.setattr(keepalive, "MAX_STALL_SECONDS", 0.5)
    leader_ids, surviving_ids = [], []

    async def run_replica(config):
        replica = Replica(config, RecordingStateMachine())
        await replica.start()
        await wait_until(lambda: not replica.get_status().is_degraded or leader_ids)
        while not surviving_ids and len(leader_ids) < 6:
            if (term := replica.get_leadership().term) is not None:
                await asyncio.sleep(0.3)
                leader_ids.append(config.replica_id)
                time.sleep(2.5)
                await asyncio.sleep(0.3)
                if replica.get_leadership().term == term:
                    surviving_ids.append(config.replica_id)
            await asyncio.sleep(0.01)
        await replica.stop()

    async with contextlib.aclosing(Cluster(tmp_path)) as cluster:
        cluster.initialize_members()
        configs = [cluster.create_config(replica_id) for replica_id in cluster.members]
        await asyncio.gather(*(asyncio.to_thread(asyncio.run, run_replica(config)) for config in configs))
    assert surviving_ids == leader_ids[-1:]
