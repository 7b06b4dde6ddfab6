"""The share of a replica's read throughput that the audit trail takes, and the trail's size.

Three replica processes run with and without the trail, alternately. One follower serves all reads.
Usage: python -m benchmarks.audit_overhead [--seconds 1] [--repeats 60]
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import re
import signal
import ssl
import statistics
import sys
import tempfile
import time
from pathlib import Path

import httpx

from fedcausal.api import endpoints as api
from fedcausal.coordinator import server
from fedcausal.coordinator.audit.report import fetch_trail
from fedcausal.coordinator.event_loop import ReplicaEventLoop
from fedcausal.coordinator.http import routing
from fedcausal.coordinator.setup import ReplicaAddress, init_cluster
from fedcausal.simulation.local_cluster import LocalCluster, reserve_port
from fedcausal.simulation.node import Node
from fedcausal.transport.connection import open_connection
from fedcausal.transport.credentials import ReplicaName, create_client_context
from fedcausal.transport.tokens import build_authorization
from testbed.scripted_site import DICTIONARY

CONNECTION_COUNT = 32


def serve_replica(directory: Path) -> None:
    """SIGUSR1 makes the replica skip every entry, which leaves the trail idle, and SIGUSR2 undoes that."""
    should_audit = routing._should_audit
    signal.signal(signal.SIGUSR1, lambda *_: setattr(routing, "_should_audit", lambda *_: False))
    signal.signal(signal.SIGUSR2, lambda *_: setattr(routing, "_should_audit", should_audit))

    async def run_replica() -> None:
        async with server.run_node(directory, thread_count=1):
            await asyncio.Event().wait()

    ReplicaEventLoop().run_until_complete(run_replica())


async def count_reads(url: httpx.URL, context: ssl.SSLContext, authorization: str, seconds: float) -> int:
    """The cheapest audited read, so the trail's share is the largest. No two requests are equal."""
    numbers, deadline = itertools.count(), time.monotonic() + seconds

    async def send_reads() -> None:
        reader, writer = await asyncio.open_connection(url.host, url.port, ssl=context)
        while time.monotonic() < deadline:
            target = f"/v1/searches?offset={next(numbers)}"
            writer.write(
                f"GET {target} HTTP/1.1\r\nHost: a\r\nAuthorization: {authorization}\r\n\r\n".encode()
            )
            head = await reader.readuntil(b"\r\n\r\n")
            assert head.startswith(b"HTTP/1.1 200"), head
            await reader.readexactly(int(re.findall(rb"content-length: (\d+)", head)[0]))
        writer.close()

    await asyncio.gather(*(send_reads() for _ in range(CONNECTION_COUNT)))
    return next(numbers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=1.0)
    parser.add_argument("--repeats", type=int, default=60)
    arguments = parser.parse_args()
    os.environ["PYTHONPATH"] = str(Path(__file__).parent.parent)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        addresses = [ReplicaAddress("127.0.0.1", reserve_port(stack), reserve_port(stack)) for _ in range(3)]
        layout = init_cluster(directory, DICTIONARY, addresses, [])
        cluster = LocalCluster(directory)
        cluster.replicas = {
            name: Node(name, path, ["benchmarks.audit_overhead", "serve", path], directory / f"{name}.log")
            for name, path in layout.replica_directories.items()
        }
        stack.enter_context(cluster)
        connection = open_connection(layout.get_credential_path("analyst"))
        api.LIST_SITES.call(connection)
        leader_id = api.GET_CLUSTER.call(connection).leader_id
        follower = next(node for name, node in cluster.replicas.items() if name != leader_id)
        target = (
            httpx.URL(layout.replica_urls[follower.name]),
            create_client_context(connection.credential.authority_pem),
            build_authorization(connection.credential.token, ReplicaName(follower.name)),
        )
        audited_count = asyncio.run(count_reads(*target, seconds=2.0))
        rates: dict[bool, list[float]] = {False: [], True: []}
        for is_audited in [False, True] * arguments.repeats:
            os.kill(follower.get_pid(), signal.SIGUSR2 if is_audited else signal.SIGUSR1)
            # The peers copy the previous run's last blocks.
            time.sleep(0.6)
            read_count = asyncio.run(count_reads(*target, arguments.seconds))
            rates[is_audited].append(read_count / arguments.seconds)
            audited_count += is_audited * read_count
        time.sleep(1.0)
        blocks = fetch_trail(open_connection(layout.get_credential_path("admin")), 0.0).blocks.values()
    entries = [entry for block in blocks for entry in block.read_entries()]
    assert sum(entry.path == "/v1/searches" for entry in entries) == audited_count
    byte_count = sum(len(block.compressed_entries) for block in blocks)
    for is_audited, values in rates.items():
        print(
            "with" if is_audited else "without", "the trail, reads/s:", *(f"{value:.0f}" for value in values)
        )
    print(f"cost of the medians: {1 - statistics.median(rates[True]) / statistics.median(rates[False]):.1%}")
    losses = [without - audited for without, audited in zip(rates[False], rates[True], strict=True)]
    loss, error = statistics.mean(losses), statistics.stdev(losses) / len(losses) ** 0.5
    mean_rate = statistics.mean(rates[False])
    print(f"cost of the means: {loss / mean_rate:.1%}, standard error {error / mean_rate:.1%}")
    print(f"bytes for each read: {byte_count / audited_count:.1f}")


if __name__ == "__main__":
    if sys.argv[1:2] == ["serve"]:
        serve_replica(Path(sys.argv[2]))
    else:
        main()
