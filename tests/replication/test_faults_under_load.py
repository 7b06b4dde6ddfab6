"""Real replicas under concurrent appends and reads, with compaction, while their disks are damaged."""

import asyncio
import contextlib
import itertools
import random
import shutil

import pytest

from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import UnavailableError
from fedcausal.replication.interface import NotLeaderError, UnknownOutcomeError
from fedcausal.replication.maintenance import MaintenanceSchedule
from testbed.replication.cluster import run_async, run_cluster, wait_until

SCHEDULE = MaintenanceSchedule(
    check_seconds=0.05, snapshot_bytes=3000, collection_seconds=0.2, scrub_seconds=2
)


class Workload:
    def __init__(self, cluster, rng):
        self.cluster, self.rng = cluster, rng
        self.confirmed = {}
        self.refused = set()
        self.contents = {}
        self.is_running = True
        self._numbers = itertools.count()

    async def append_entries(self):
        while self.is_running:
            content = b"%d " % next(self._numbers) + self.rng.randbytes(self.rng.choice([10, 1000, 300_000]))
            action = self.rng.choice(["hot", "drop", "drop"])
            payload = f"{action} {compute_digest(content)}".encode()
            try:
                self.confirmed[payload] = await self.cluster.append(payload, [content])
                if action == "hot":
                    self.contents[compute_digest(content)] = content
            except NotLeaderError:
                self.refused.add(payload)
            except UnknownOutcomeError:
                pass
            await asyncio.sleep(0.04)

    async def read_entries(self):
        while self.is_running:
            await asyncio.sleep(0.02)
            expected_count = max(self.confirmed.values(), default=0)
            for replica_id in self.rng.sample(
                sorted(self.cluster.replicas), min(1, len(self.cluster.replicas))
            ):
                state_machine = self.cluster.state_machines[replica_id]
                with contextlib.suppress(UnavailableError):
                    await self.cluster.replicas[replica_id].read_barrier(timeout=0.5)
                    assert len(state_machine.payloads) >= expected_count


async def inject_fault(cluster, rng):
    """Restart any replicas, damage one disk, and wait until the cluster has repaired it."""
    replica_ids = await cluster.wait_until_healthy()
    stopped_ids = rng.sample(replica_ids, rng.choice([1, 1, 2, len(replica_ids)]))
    await cluster.stop_replicas(stopped_ids)
    damaged_id = stopped_ids[0]
    old_directory = cluster.directory / f"{damaged_id}-old"
    damage = rng.choice(["roll_back", "wipe", "delete_segments"]) if old_directory.exists() else "none"
    if damage == "none":
        shutil.copytree(cluster.directory / damaged_id, old_directory)
    elif damage == "delete_segments":
        for path in (cluster.directory / damaged_id / "segments").iterdir():
            if rng.random() < 0.3:
                path.unlink()
    else:
        cluster.replace_disk(damaged_id, old_directory if damage == "roll_back" else None)
    await asyncio.sleep(rng.uniform(0, 0.5))
    await cluster.start_replicas(stopped_ids)
    await wait_until(lambda: all(replica.get_status().is_voter for replica in cluster.replicas.values()))


@pytest.mark.parametrize(("member_ids", "seed"), [("abc", 1), ("abcde", 2)])
@run_async
async def test_confirmed_entries_and_segments_survive(tmp_path, member_ids, seed):
    async with run_cluster(tmp_path, member_ids, SCHEDULE) as cluster:
        workload, rng = Workload(cluster, random.Random(seed)), random.Random(seed)
        async with asyncio.TaskGroup() as tasks:
            for run in (workload.append_entries,) * 3 + (workload.read_entries,):
                tasks.create_task(run())
            for _ in range(8):
                await inject_fault(cluster, rng)
            workload.is_running = False
        await cluster.wait_until_healthy()
        assert len(workload.confirmed) > 10
        for replica_id, replica in cluster.replicas.items():
            payloads = await cluster.read_payloads(replica_id)
            assert len(set(payloads)) == len(payloads)
            assert workload.refused.isdisjoint(payloads)
            assert all(payloads[index - 1] == payload for payload, index in workload.confirmed.items())
            for digest, content in workload.contents.items():
                assert await replica.read_segment(digest) == content
