"""Times the first download, the first reads and `verify` of a graph, on replicas that have their own cores.

python -m benchmarks.after_publication STUDY [--cores 8] [--megabits 100] [--repeats 3]

Each replica has its own loopback address, so it behaves as on its own machine. Each repeat searches with
another threshold. The first repeat includes the first reads of the roster. Needs Linux.
"""

import argparse
import contextlib
import os
import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from benchmarks.analyst_commands import restrict_process_tree, start_slow_link, time_command
from fedcausal.client import Client
from fedcausal.coordinator.setup import ReplicaAddress, init_cluster
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.simulation.local_cluster import LocalCluster, reserve_port
from fedcausal.simulation.local_search import SEARCH_ID, LocalSearch
from fedcausal.simulation.local_study import open_study

REPLICA_COUNT = 3


def measure_gigabytes(process_group):
    """Return the proportional memory of a replica and its workers."""
    kibibyte_count = 0
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, TypeError):
            if os.getpgid(int(directory.name)) == process_group:
                kibibyte_count += int(re.search(r"Pss:\s+(\d+)", (directory / "smaps_rollup").read_text())[1])
    return kibibyte_count * 1024 / 1e9


def time_first_read(credential, search_id):
    """Return the seconds until a replica has explained a separated pair, which needs all of its inputs."""
    start = time.perf_counter()
    with Client(credential) as client:
        [pair] = client.list_separations(search_id=search_id, limit=1).separations
        client.explain_pair(pair.x, pair.y, search_id)
    return time.perf_counter() - start


def time_download(credential, search_id, output_directory):
    start, steps = time.perf_counter(), []

    def record_step(text):
        steps.append(f"{time.perf_counter() - start:.1f} {text}")

    with Client(credential) as client:
        client.download_results(search_id, output_directory, on_progress=record_step)
    return (
        f"{time.perf_counter() - start:.1f} s ({'; '.join(step for step in steps if 'waiting' not in step)})"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("study", type=Path)
    parser.add_argument("--cores", type=int, default=8, help="of each replica, and of `verify`")
    parser.add_argument("--megabits", type=float, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    study, cores = open_study(options.study), sorted(os.sched_getaffinity(0))
    # With too few cores, the sets overlap.
    core_sets = [(cores * 32)[index * options.cores :][: options.cores] for index in range(REPLICA_COUNT + 1)]
    hosts = [f"127.0.0.{index + 2}" for index in range(REPLICA_COUNT)]
    os.environ["no_proxy"] = ",".join(["127.0.0.1", *hosts])
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        addresses = [ReplicaAddress(host, reserve_port(stack), reserve_port(stack)) for host in hosts]
        init_cluster(directory / "cluster", study.dictionary, addresses, list(study.site_paths))
        cluster = stack.enter_context(LocalCluster(directory / "cluster", study, 1, options.cores))
        for replica, own_cores in zip(cluster.replicas.values(), core_sets, strict=False):
            restrict_process_tree(replica.get_pid(), own_cores)
        os.sched_setaffinity(0, core_sets[-1])
        credential = cluster.read_credential()
        slow_credential = replace(credential, urls=(start_slow_link(credential.urls[0], options.megabits),))
        with LocalSearch(cluster) as search:
            search.submit(SearchSettings())
            search.wait_for_graph(lambda status: None)
        with ThreadPoolExecutor(1) as pool:
            read = pool.submit(time_first_read, replace(credential, urls=credential.urls[1:2]), SEARCH_ID)
            print(f"download: {time_download(slow_credential, SEARCH_ID, directory / 'results')}")
            print(f"first read, meanwhile: {read.result():.1f} s", flush=True)
        for index in range(1, options.repeats):
            with Client(credential) as client:
                thresholds = Thresholds(min_effect=Thresholds().min_effect * (1 + index / 100))
                client.submit_search(SearchSettings(thresholds=thresholds), search_id := f"repeat-{index}")
                client.wait_for_search(search_id)
            print(f"download: {time_download(slow_credential, search_id, directory / search_id)}", flush=True)
        sizes = [f"{measure_gigabytes(replica.get_pid()):.1f}" for replica in cluster.replicas.values()]
        print(f"memory of the replicas: {', '.join(sizes)} GB")
        for _ in range(options.repeats):
            print(f"verify: {time_command('verify', directory / 'results')} s", flush=True)


if __name__ == "__main__":
    main()
