"""Read latency, failover and boot time of the coordinator, with real replica and site processes.

fedcausal simulate STUDY --scenario consortium --sites 40 --variables 300 --rows 4000000
python benchmarks/coordinator.py STUDY
"""

import argparse
import itertools
import multiprocessing
import threading
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedcausal.protocol import api
from fedcausal.protocol.connection import Connection
from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_study import open_study
from fedcausal.web import endpoints

ANALYST_PROCESS_COUNT = 4
ANALYSTS_PER_PROCESS = 5
SEARCH_NUMBERS = itertools.count()


def submit_search(connection, settings):
    search_id = f"search-{next(SEARCH_NUMBERS)}"
    api.SUBMIT_SEARCH.call(connection, settings, search_id=search_id)
    return search_id


def wait_for_status(connection, search_id, is_expected):
    while not is_expected(status := api.GET_SEARCH.call(connection, search_id=search_id)):
        assert status.state in ("queued", "running"), status
        time.sleep(0.05)
    return status


def run_search(connection, label):
    start = time.perf_counter()
    search_id = submit_search(connection, SearchSettings())
    progress = wait_for_status(connection, search_id, lambda status: status.state == "published").progress
    print(
        f"{label}: {time.perf_counter() - start:.2f} s, {progress.test_count} tests, {progress.phase_seconds}"
    )


def submit_under_new_roster(admin):
    """Revoking a site gives a new roster version, under which every test is computed again."""
    site = next(site for site in api.LIST_SITES.call(admin) if site.state != "revoked")
    api.REVOKE_IDENTITY.call(admin, name=site.name)
    return submit_search(admin, SearchSettings(kind="exploratory"))


def keep_leader_computing(admin, stop_event):
    """Cancel each search when it starts to wait for sites, so that the leader never idles."""
    while not stop_event.is_set():
        search_id = submit_under_new_roster(admin)
        wait_for_status(
            admin,
            search_id,
            lambda status: (
                stop_event.is_set() or status.progress.phase in ("refinement", "site_answers", "colliders")
            ),
        )
        api.CANCEL_SEARCH.call(admin, search_id=search_id)


def simulate_analyst(credential, graph, seed, duration, think_time):
    """Alternate between a test and a pair's evidence. A few edges get most of the reads."""
    generator, latencies = np.random.default_rng(seed), defaultdict(list)
    edges = [edge for edge in graph.edges if edge.weakest_test]
    with closing(Connection(credential)) as connection:
        api.GET_IDENTITY.call(connection)
        # Let the other analysts finish their TLS handshakes.
        time.sleep(1 + generator.exponential(think_time))
        deadline = time.perf_counter() + duration
        while time.perf_counter() < deadline:
            edge = edges[int(len(edges) * generator.random() ** 3)]
            start = time.perf_counter()
            if (kind := generator.choice(["test", "explanation"])) == "test":
                request = api.TestRequest((edge.weakest_test.key,))
                [test] = api.FIND_TESTS.call(connection, request, roster_version=graph.roster_version)
                assert test.summary == edge.weakest_test
            else:
                endpoints.EXPLAIN_PAIR.call(
                    connection, api.PairRequest(edge.source, edge.target), search_id=api.LATEST
                )
            latencies[str(kind)].append(time.perf_counter() - start)
            time.sleep(generator.exponential(think_time))
    return latencies


def simulate_analysts(credential, graph, first_seed, duration, think_time):
    with ThreadPoolExecutor(ANALYSTS_PER_PROCESS) as executor:
        seeds = range(first_seed, first_seed + ANALYSTS_PER_PROCESS)
        return list(
            executor.map(lambda seed: simulate_analyst(credential, graph, seed, duration, think_time), seeds)
        )


def measure_reads(connection, options):
    """All analysts read from the leader, which also runs the search: the worst placement."""
    graph = replace(api.GET_GRAPH.call(connection, search_id=api.LATEST).graph, separated=())
    status = api.GET_CLUSTER.call(connection)
    credential = replace(
        connection.credential, urls=tuple(m.url for m in status.members if m.replica_id == status.leader_id)
    )
    stop_event = threading.Event()
    searches = threading.Thread(target=keep_leader_computing, args=(connection, stop_event))
    searches.start()
    with ProcessPoolExecutor(ANALYST_PROCESS_COUNT, multiprocessing.get_context("spawn")) as executor:
        for repeat in range(options.repeats):
            seeds = [100 * repeat + ANALYSTS_PER_PROCESS * index for index in range(ANALYST_PROCESS_COUNT)]
            futures = [
                executor.submit(
                    simulate_analysts, credential, graph, seed, options.duration, options.think_time
                )
                for seed in seeds
            ]
            results = [result for future in futures for result in future.result()]
            for kind in ("test", "explanation"):
                values = 1000 * np.concatenate([result[kind] for result in results])
                median, p99, worst = np.percentile(values, [50, 99, 100])
                print(f"{len(values)} {kind} reads: median {median:.1f}, p99 {p99:.1f}, worst {worst:.0f} ms")
    stop_event.set()
    searches.join()


def measure_failover(cluster, connection, test_count):
    """Kill the leader and its worker once the search has passed `test_count` tests."""

    def wait_for_progress(is_expected):
        return wait_for_status(connection, search_id, lambda status: is_expected(status.progress)).progress

    def print_elapsed(event):
        print(f"  {event} after {time.perf_counter() - start:.2f} s")

    leader = cluster.find_leader()
    search_id = submit_under_new_roster(connection)
    wait_for_progress(lambda progress: progress.test_count >= test_count)
    start = time.perf_counter()
    leader.kill()
    before = wait_for_progress(lambda progress: True)
    print(f"leader killed at {before.test_count} tests")
    print_elapsed("status is readable")
    wait_for_progress(lambda progress: progress != before and progress.phase not in ("queue", "loading"))
    print_elapsed("the search runs again")
    wait_for_progress(lambda progress: progress.test_count > before.test_count)
    print_elapsed("the search passes its previous position")
    api.CANCEL_SEARCH.call(connection, search_id=search_id)

    start = time.perf_counter()
    leader.start()
    while not (health := cluster.get_health().get(leader.name)):
        time.sleep(0.02)
    print_elapsed("the restarted replica serves requests")
    while health is None or health.role != "follower":
        health = cluster.get_health().get(leader.name)
    print_elapsed("it votes")
    # The restarted replica needs a moment to warm its worker.
    time.sleep(5)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("study", type=Path)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duration", type=float, default=10.0, help="seconds of reads in each repeat")
    parser.add_argument(
        "--think-time", type=float, default=0.2, help="mean seconds between an analyst's reads"
    )
    parser.add_argument("--cluster-directory", type=Path, help="keep the nodes' state and logs here")
    options = parser.parse_args()
    study = open_study(options.study)
    with (
        create_local_cluster(study, 1, options.cluster_directory, thread_count=options.threads) as cluster,
        cluster,
        closing(Connection(cluster.read_credential("admin"), retry_timeout=120)) as connection,
    ):
        run_search(connection, "first search, including the start of the sites")
        for _ in range(options.repeats):
            run_search(connection, "repeat search")
        # Replicas load a new official graph into their readers a few seconds after its publication.
        time.sleep(20)
        print("reads while the leader computes tests; the sites are paused")
        for site in cluster.sites.values():
            site.pause()
        measure_reads(connection, options)
        for site in cluster.sites.values():
            site.resume()
        print("reads while, in addition, all sites deliver row-level answers at once every few seconds")
        measure_reads(connection, options)
        for _ in range(options.repeats):
            measure_failover(cluster, connection, test_count=250_000)


if __name__ == "__main__":
    main()
