"""The time until a search continues after its leader is killed, paused or cut off.

Real replica and site processes talk through a proxy that delays every connection and can hold its data.

fedcausal simulate STUDY --scenario consortium --sites 40 --variables 300 --rows 4000000
python -m benchmarks.coordinator_failover STUDY [--round-trip-ms 80] [--replicas 5]
"""

import argparse
import asyncio
import os
import statistics
import tempfile
import threading
import time
from collections import defaultdict
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from benchmarks.coordinator import replace_cohorts, run_search, simulate_years, submit_search, wait_for_status
from fedcausal.api import endpoints as api
from fedcausal.coordinator.setup import (
    SETTINGS_FILE_NAME,
    ReplicaAddress,
    init_cluster,
    read_replica_settings,
)
from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation.local_cluster import LocalCluster, reserve_port
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.node import Node
from fedcausal.transport.connection import Connection

# Each replica advertises its own loopback address, where the proxy listens. All listen on this one.
BIND_HOST = "127.0.0.2"


class Network:
    def __init__(self, round_trip):
        self.isolated_name = None
        self._round_trip = round_trip
        self._loop = asyncio.new_event_loop()
        self._tasks = set()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def add_link(self, host, port, target_port, names):
        """Forward `port`. The link carries nothing while one of `names` is isolated."""

        async def handle_connection(reader, writer):
            self._tasks.add(task := asyncio.current_task())
            task.add_done_callback(self._tasks.discard)
            with suppress(OSError), closing(writer):
                # The TCP handshake.
                await asyncio.sleep(self._round_trip)
                target_reader, target_writer = await asyncio.open_connection(BIND_HOST, target_port)
                await asyncio.gather(
                    self._forward(reader, target_writer, names), self._forward(target_reader, writer, names)
                )

        server = asyncio.start_server(handle_connection, host, port, backlog=1024)
        asyncio.run_coroutine_threadsafe(server, self._loop).result()

    async def _forward(self, reader, writer, names):
        queue = asyncio.Queue()

        async def read_chunks():
            with suppress(OSError):
                while content := await reader.read(1 << 20):
                    queue.put_nowait((time.monotonic(), content))
            queue.put_nowait((time.monotonic(), b""))

        reading, content = asyncio.create_task(read_chunks()), None
        while content != b"":
            sent_at, content = await queue.get()
            await asyncio.sleep(sent_at + self._round_trip / 2 - time.monotonic())
            while self.isolated_name in names:
                await asyncio.sleep(0.05)
            if not writer.is_closing():
                writer.write(content)
        writer.close()
        await reading


def create_cluster(options, stack):
    """Replicas on distinct hosts keep a standby of the running search, as on separate machines."""
    hosts = [f"127.0.0.{11 + index * (not options.no_standby)}" for index in range(options.replicas)]
    os.environ["no_proxy"] = ",".join(hosts)
    directory = options.cluster_directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
    addresses = [ReplicaAddress(host, reserve_port(stack), reserve_port(stack)) for host in hosts]
    study = open_study(options.study)
    init_cluster(directory, study.dictionary, addresses, list(study.site_paths))
    return LocalCluster(directory.resolve(), study, 1, options.threads)


def route_through_network(cluster, network, stack, thread_count):
    settings = {name: read_replica_settings(node.directory) for name, node in cluster.replicas.items()}
    for name, node in cluster.replicas.items():
        address = settings[name].address
        network.add_link(address.host, address.api_port, address.api_port, {name})
        peer_addresses = {}
        for peer_name, peer in settings.items():
            network.add_link(
                "127.0.0.1", port := reserve_port(stack), peer.address.peer_port, {name, peer_name}
            )
            peer_addresses[peer_name] = f"127.0.0.1:{port}"
        content = msgspec.json.encode(replace(settings[name], peer_addresses=peer_addresses))
        (node.directory / SETTINGS_FILE_NAME).write_bytes(content)
        arguments = ["fedcausal.cli.main", "coordinator", "serve", node.directory, "--threads", thread_count]
        cluster.replicas[name] = Node(
            name, node.directory, [*arguments, "--bind-host", BIND_HOST], node.log_path
        )


def wait_for_healthy_leader(admin):
    """Return the leader's id and the URL of a follower, once restarted replicas have a warm worker."""
    while (status := api.GET_CLUSTER.call(admin, timeout=2)).is_degraded or not status.leader_id:
        time.sleep(0.2)
    time.sleep(4)
    status = api.GET_CLUSTER.call(admin)
    return status.leader_id, next(item.url for item in status.members if item.replica_id != status.leader_id)


def measure_trial(cluster, network, admin, fault, stage, test_count):
    """Return the seconds from the fault to each event. They include the observer's round trips."""
    leader_id, follower_url = wait_for_healthy_leader(admin)
    leader, seconds = cluster.replicas[leader_id], {}
    replace_cohorts(cluster, admin)
    with closing(Connection(replace(admin.credential, urls=(follower_url,)))) as observer:
        api.GET_IDENTITY.call(observer)
        search_id = submit_search(admin, SearchSettings(kind="exploratory"))
        if stage == "tests":
            wait_for_status(observer, search_id, lambda status: status.progress.test_count >= test_count)
        start = time.monotonic()
        {"kill": leader.kill, "pause": leader.pause}.get(fault, lambda: None)()
        network.isolated_name = leader_id if fault == "partition" else None
        while api.GET_CLUSTER.call(observer).leader_id in (None, leader_id):
            time.sleep(0.02)
        seconds["a new leader is known"] = time.monotonic() - start
        if stage == "answers":
            while not all(site.noisy_record_count for site in api.LIST_SITES.call(observer)):
                time.sleep(0.02)
            seconds["every site has delivered a new answer"] = time.monotonic() - start
        else:
            before = api.GET_SEARCH.call(observer, search_id=search_id).progress.test_count

            def is_past_position(status):
                phases.add(status.progress.phase)
                return status.progress.test_count > before

            phases = set()
            wait_for_status(observer, search_id, is_past_position)
            event = "the search passes its previous position"
            seconds[f"{event}, after a round of answers" if "site_answers" in phases else event] = (
                time.monotonic() - start
            )
        network.isolated_name = None
        leader.resume()
        leader.start()
        wait_for_status(observer, search_id, lambda status: status.state == "published")
    print(f"{fault} during {stage}: " + ", ".join(f"{key} {value:.2f} s" for key, value in seconds.items()))
    return seconds


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("study", type=Path)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--round-trip-ms", type=float, default=0.0)
    parser.add_argument("--faults", nargs="+", default=["kill", "pause", "partition"])
    parser.add_argument("--stages", nargs="+", default=["answers", "tests"])
    parser.add_argument("--test-count", type=int, default=250_000, help="the position of a fault in tests")
    parser.add_argument("--no-standby", action="store_true", help="put all replicas on one host")
    parser.add_argument("--cluster-directory", type=Path, help="keep the nodes' state and logs here")
    options = parser.parse_args()
    network, results = Network(options.round_trip_ms / 1000), defaultdict(list)
    with ExitStack() as stack:
        stack.enter_context(simulate_years())
        cluster = create_cluster(options, stack)
        route_through_network(cluster, network, stack, options.threads)
        stack.enter_context(cluster)
        admin = stack.enter_context(closing(Connection(cluster.read_credential("admin"), retry_timeout=120)))
        run_search(admin, "first search")
        for _ in range(options.repeats):
            for stage in options.stages:
                for fault in options.faults:
                    trial = measure_trial(cluster, network, admin, fault, stage, options.test_count)
                    for event, seconds in trial.items():
                        results[fault, event].append(seconds)
        term_count = sum(
            node.log_path.read_text().count("leadership started") for node in cluster.replicas.values()
        )
    for (fault, event), values in sorted(results.items()):
        print(f"{fault}, {event}: median {statistics.median(values):.2f}, worst {max(values):.2f} s")
    fault_count = options.repeats * len(options.stages) * len(options.faults)
    print(f"{term_count - 1} changes of leader for {fault_count} faults")


if __name__ == "__main__":
    main()
