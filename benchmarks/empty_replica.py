"""The time until an empty replica votes, and until it holds an archive of many sealed segments.

    python -m benchmarks.empty_replica [--segments 100000]

Three replicas share one process. The archive is written to the disks directly, with a snapshot that names it.
"""

import argparse
import asyncio
import contextlib
import os
import tempfile
import time
from pathlib import Path

from fedcausal.protocol.encoding import compute_digest
from fedcausal.replication.administration import initialize_replica
from testbed.replication.cluster import Cluster, RecordingStateMachine, wait_until


async def measure_recovery(directory, segment_count, segment_bytes):
    async with contextlib.aclosing(Cluster(directory)) as cluster:
        state_machine = RecordingStateMachine()
        (directory / "archive").mkdir()
        for _ in range(segment_count):
            digest = compute_digest(content := os.urandom(segment_bytes))
            state_machine.segments[digest] = "archive"
            (directory / "archive" / digest).write_bytes(content)
        for replica_id in "abc":
            snapshot = state_machine.create_snapshot()
            initialize_replica(
                directory / replica_id, replica_id, cluster.cluster_id, cluster.members, snapshot
            )
            for name in state_machine.segments:
                os.link(directory / "archive" / name, cluster.get_segment_path(replica_id, name))
        await cluster.start_replicas("abc")
        _, empty_id, _ = await cluster.wait_until_healthy()
        await cluster.stop_replicas([empty_id])
        cluster.replace_disk(empty_id)
        start_time = time.monotonic()
        replica = await cluster.start_replica(empty_id)
        await wait_until(lambda: replica.get_status().is_voter, timeout=None)
        missing_count = replica.get_status().missing_segment_count
        print(
            f"votes after {time.monotonic() - start_time:.1f} s, lacking {missing_count} segments", flush=True
        )
        await wait_until(lambda: not replica.get_status().is_degraded, timeout=None)
        print(f"holds all {segment_count} after {time.monotonic() - start_time:.1f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--segments", type=int, default=100_000)
    parser.add_argument("--segment-bytes", type=int, default=4096)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(measure_recovery(Path(temporary_directory), arguments.segments, arguments.segment_bytes))
