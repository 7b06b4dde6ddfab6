"""Measures the replicated log with one process per replica, over mutual TLS and real fsyncs.

python -m benchmarks.replication_processes latency throughput failover [--round-trip-ms 80] [--replicas 5]
python -m benchmarks.replication_processes contention boot
"""

import argparse
import asyncio
import contextlib
import json
import os
import shutil
import signal
import statistics
import sys
import tempfile
import time
from dataclasses import asdict, replace
from pathlib import Path

from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import UnavailableError
from fedcausal.replication.interface import ReplicaConfig
from fedcausal.replication.replica import Replica
from fedcausal.replication.transport import parse_address
from testbed.replication.cluster import Cluster, RecordingStateMachine, wait_until


class ReplicaProcess:
    """The child. Each line on standard input calls one method; the result is a line on standard output."""

    def __init__(self, config):
        self.replica = Replica(config, RecordingStateMachine())
        self.terms = []
        self.confirmation_times = []
        self.tasks = []
        self.replica.add_leadership_listener(lambda change: change.term and self.terms.append(change.term))

    async def serve(self):
        await self.replica.start()
        while line := await asyncio.to_thread(sys.stdin.readline):
            name, *arguments = json.loads(line)
            print(json.dumps(await getattr(self, name)(*arguments)), flush=True)

    def append(self, payload, segments=()):
        return self.replica.append(payload, segments, term=self.replica.get_leadership().term)

    async def get_state(self):
        is_leader = self.replica.get_leadership().term is not None
        return {
            "is_leader": is_leader,
            "is_healthy": not self.replica.get_status().is_degraded,
            "terms": self.terms,
        }

    async def time_operations(self, operation, count, concurrency, segment_bytes=0):
        def create_entries():
            segments = [[os.urandom(segment_bytes)] if segment_bytes else [] for _ in range(count)]
            return [(f"hot {compute_digest(s[0])}".encode() if s else bytes(100), s) for s in segments]

        # A leader that blocks its event loop or holds the GIL for seconds is replaced.
        remaining = await asyncio.to_thread(create_entries)
        latencies = []

        async def run_operations():
            while remaining:
                start_time, arguments = time.monotonic(), remaining.pop()
                await (self.append(*arguments) if operation == "append" else self.replica.read_barrier())
                latencies.append(time.monotonic() - start_time)

        start_time = time.monotonic()
        await asyncio.gather(*(run_operations() for _ in range(concurrency)))
        return time.monotonic() - start_time, sorted(latencies)

    async def start_append(self, segment_path):
        segment = await asyncio.to_thread(Path(segment_path).read_bytes)
        digest = await asyncio.to_thread(compute_digest, segment)
        self.tasks.append(self.append(f"hot {digest}".encode(), [segment]))

    async def wait_for_appends(self):
        await asyncio.gather(*self.tasks)

    async def start_writing(self, blocking_cpu_seconds):
        """While leader, append continually, and compute on the event loop between appends."""

        async def write_continually():
            while True:
                with contextlib.suppress(UnavailableError):
                    await self.append(bytes(100))
                    self.confirmation_times.append(time.monotonic())
                    deadline = time.thread_time() + blocking_cpu_seconds
                    while time.thread_time() < deadline:
                        sum(range(1000))
                await asyncio.sleep(0.005)

        self.tasks.append(asyncio.create_task(write_continually()))

    async def list_confirmations(self, since):
        return [
            confirmation_time for confirmation_time in self.confirmation_times if confirmation_time > since
        ]


async def start_delay_proxy(address, delay):
    """Forward connections to `address`, delaying each direction by `delay` seconds."""

    async def forward(reader, writer):
        queue = asyncio.Queue()

        async def write_delayed():
            while (item := await queue.get())[1]:
                await asyncio.sleep(item[0] - time.monotonic())
                if not writer.is_closing():
                    writer.write(item[1])
            await asyncio.sleep(item[0] - time.monotonic())
            writer.close()

        writing = asyncio.create_task(write_delayed())
        with contextlib.suppress(OSError):
            while content := await reader.read(1 << 20):
                queue.put_nowait((time.monotonic() + delay, content))
        queue.put_nowait((time.monotonic() + delay, b""))
        await writing

    async def handle_connection(reader, writer):
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            target_reader, target_writer = await asyncio.open_connection(*parse_address(address))
            await asyncio.gather(forward(reader, target_writer), forward(target_reader, writer))

    server = await asyncio.start_server(handle_connection, "127.0.0.1", 0)
    return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


class ProcessCluster:
    def __init__(self, cluster, addresses):
        self.cluster = cluster
        self.addresses = addresses
        self.processes = {}

    async def start_process(self, replica_id):
        config = asdict(replace(self.cluster.create_config(replica_id), addresses=self.addresses))
        command = [sys.executable, "-m", __spec__.name, "--child", json.dumps(config, default=str)]
        pipe = asyncio.subprocess.PIPE
        self.processes[replica_id] = await asyncio.create_subprocess_exec(
            *command, stdin=pipe, stdout=pipe, limit=1 << 24
        )

    async def kill_process(self, replica_id):
        process = self.processes.pop(replica_id)
        process.kill()
        await process.wait()

    async def call(self, replica_id, *arguments):
        process = self.processes[replica_id]
        process.stdin.write(json.dumps(arguments).encode() + b"\n")
        return json.loads(await process.stdout.readline())

    async def wait_until_healthy(self):
        while True:
            states = {replica_id: await self.call(replica_id, "get_state") for replica_id in self.processes}
            if all(state["is_healthy"] for state in states.values()) and any(
                s["is_leader"] for s in states.values()
            ):
                return sorted(states, key=lambda replica_id: not states[replica_id]["is_leader"])
            await asyncio.sleep(0.02)


def format_latencies(latencies):
    median, p99 = statistics.median(latencies), latencies[len(latencies) * 99 // 100]
    return f"median {1000 * median:.1f} ms, p99 {1000 * p99:.1f} ms"


async def measure_latency(cluster, arguments):
    leader_id, follower_id, *_ = await cluster.wait_until_healthy()
    count = 50 if arguments.round_trip_ms else 1000
    for name, replica_id, operation, size in (
        ("append", leader_id, "append", 0),
        ("append with a segment of 4 KiB", leader_id, "append", 4096),
        ("read barrier on a follower", follower_id, "read", 0),
    ):
        _, latencies = await cluster.call(replica_id, "time_operations", operation, count, 1, size)
        print(f"{name}: {format_latencies(latencies)}")


async def measure_throughput(cluster, arguments):
    leader_id, follower_id, *_ = await cluster.wait_until_healthy()
    count = 50 if arguments.round_trip_ms else 1000
    seconds, latencies = await cluster.call(leader_id, "time_operations", "append", 30 * count, 256)
    print(f"append, 256 in flight: {len(latencies) / seconds:,.0f} /s, {format_latencies(latencies)}")
    for size, segment_count, concurrency in (
        (256 << 10, count // 5, 1),
        (256 << 10, 400, 8),
        (8 << 20, 32, 4),
        (256 << 20, 1, 1),
    ):
        await cluster.wait_until_healthy()
        seconds, _ = await cluster.call(
            leader_id, "time_operations", "append", segment_count, concurrency, size
        )
        rate = size * segment_count / seconds / 1e6
        print(f"segments of {size >> 10} KiB, {concurrency} in flight: {rate:.0f} MB/s")
    await cluster.kill_process(follower_id)
    shutil.rmtree(cluster.cluster.directory / follower_id)
    await cluster.start_process(follower_id)
    await cluster.call(follower_id, "get_state")
    start_time = time.monotonic()
    await cluster.wait_until_healthy()
    size = sum(
        path.stat().st_size for path in (cluster.cluster.directory / follower_id / "segments").iterdir()
    )
    print(f"rebuild of a wiped replica: {size / 1e6:.0f} MB in {time.monotonic() - start_time:.1f} s")
    print(f"terms of the leader: {len((await cluster.call(leader_id, 'get_state'))['terms'])}")


async def measure_failover(cluster, arguments):
    for replica_id in cluster.processes:
        await cluster.call(replica_id, "start_writing", 0)
    for fault in (signal.SIGKILL, signal.SIGSTOP):
        durations = []
        for _ in range(arguments.repeats):
            leader_id, *follower_ids = await cluster.wait_until_healthy()
            await asyncio.sleep(0.5)
            start_time, times = time.monotonic(), []
            cluster.processes[leader_id].send_signal(fault)
            while not times:
                await asyncio.sleep(0.05)
                for follower_id in follower_ids:
                    times += await cluster.call(follower_id, "list_confirmations", start_time)
            durations.append(min(times) - start_time)
            if fault == signal.SIGSTOP:
                cluster.processes[leader_id].send_signal(signal.SIGCONT)
                await asyncio.sleep(0.5)
            else:
                await cluster.processes.pop(leader_id).wait()
                await cluster.start_process(leader_id)
                await cluster.call(leader_id, "start_writing", 0)
        median, worst = statistics.median(durations), max(durations)
        print(f"next write after {fault.name}: median {median:.2f} s, worst {worst:.2f} s")


async def measure_contention(cluster, arguments):
    """The replicas share 2 cores with 45 busy processes."""
    await cluster.wait_until_healthy()
    cores = sorted(os.sched_getaffinity(0))[-2:]
    command = [
        sys.executable,
        "-S",
        "-c",
        f"import time\nt = time.time() + {arguments.seconds}\nwhile time.time() < t: pass",
    ]
    busy_processes = [await asyncio.create_subprocess_exec(*command) for _ in range(45)]
    for process in (*cluster.processes.values(), *busy_processes):
        for thread_id in os.listdir(f"/proc/{process.pid}/task"):
            os.sched_setaffinity(int(thread_id), cores)
    for replica_id in cluster.processes:
        await cluster.call(replica_id, "start_writing", arguments.blocking_ms / 1000)
    for process in busy_processes:
        await process.wait()
    term_count = sum([len((await cluster.call(key, "get_state"))["terms"]) for key in cluster.processes])
    write_count = sum([len(await cluster.call(key, "list_confirmations", 0)) for key in cluster.processes])
    print(f"{term_count - 1} leader changes, {write_count} appends")


async def measure_boot(cluster, arguments):
    """Restart a replica whose directory holds 200,000 segment files and a log just short of a snapshot."""
    leader_id, follower_id, *_ = await cluster.wait_until_healthy()
    await cluster.call(leader_id, "time_operations", "append", 50_000, 256)
    await cluster.kill_process(follower_id)
    for index in range(200_000):
        cluster.cluster.get_segment_path(follower_id, compute_digest(b"%d" % index)).touch()
    start_time = time.monotonic()
    replica = await cluster.cluster.start_replica(follower_id)
    print(f"local state after {time.monotonic() - start_time:.2f} s")
    await wait_until(lambda: replica.get_status().is_voter)
    print(f"voter after {time.monotonic() - start_time:.2f} s")


MEASUREMENTS = {
    "boot": measure_boot,
    "latency": measure_latency,
    "throughput": measure_throughput,
    "failover": measure_failover,
    "contention": measure_contention,
}


async def run_measurement(measure, arguments):
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        async with contextlib.aclosing(Cluster(Path(directory), "abcdefghi"[: arguments.replicas])) as layout:
            layout.initialize_members()
            delay = arguments.round_trip_ms / 2000
            addresses = {
                key: await start_delay_proxy(value, delay) if delay else value
                for key, value in layout.members.items()
            }
            cluster = ProcessCluster(layout, addresses)
            try:
                for replica_id in addresses:
                    await cluster.start_process(replica_id)
                await measure(cluster, arguments)
            finally:
                for replica_id in list(cluster.processes):
                    await cluster.kill_process(replica_id)


async def run_child(encoded_config):
    fields = json.loads(encoded_config)
    paths = {name: Path(value) for name, value in fields.items() if name.endswith(("_path", "_directory"))}
    await ReplicaProcess(ReplicaConfig(**fields | paths)).serve()


def main():
    if sys.argv[1:2] == ["--child"]:
        asyncio.run(run_child(sys.argv[2]))
        return
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", nargs="+", choices=MEASUREMENTS)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--round-trip-ms", type=float, default=0)
    parser.add_argument("--repeats", type=int, default=10, help="failovers of each kind")
    parser.add_argument("--seconds", type=float, default=30, help="duration of contention")
    parser.add_argument(
        "--blocking-ms", type=float, default=200, help="CPU time that blocks the leader's event loop"
    )
    parser.add_argument(
        "--directory", help="parent of the data directories; default: the temporary directory"
    )
    arguments = parser.parse_args()
    for name in arguments.measurements:
        asyncio.run(run_measurement(MEASUREMENTS[name], arguments))


if __name__ == "__main__":
    main()
