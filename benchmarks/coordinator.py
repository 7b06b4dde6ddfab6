"""Read latency of the coordinator during a search, with real replica and site processes.

fedcausal simulate STUDY --scenario consortium --sites 40 --variables 300 --rows 4000000
python -m benchmarks.coordinator STUDY
"""

import argparse
import gc
import itertools
import multiprocessing
import os
import tempfile
import time
from bisect import bisect_right
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_study import open_study
from fedcausal.site.lifecycle import enrolment
from fedcausal.transport.connection import Connection
from fedcausal.web import endpoints
from testbed.calendar import add_days, simulate_calendar

ANALYST_PROCESS_COUNT = 4
ANALYSTS_PER_PROCESS = 5
SEARCH_NUMBERS = itertools.count()
MIN_RECORD_COUNTS = itertools.count(11)
SITE_PHASES = ("site_summaries", "site_answers")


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


@contextmanager
def simulate_years():
    """Must precede the start of a cluster whose cohorts are to be replaced."""
    with tempfile.TemporaryDirectory() as directory, simulate_calendar(Path(directory) / "date"):
        yield


def replace_cohorts(cluster, connection):
    """Approve another `min_record_count` in a new year. As after a refresh, no stored answer applies."""
    count = next(MIN_RECORD_COUNTS)
    add_days(365)
    for site in cluster.sites.values():
        approval = enrolment.get_default_approval(site.directory)
        options = replace(approval.options, lifetime_rho=1000.0, min_record_count=count)
        enrolment.approve_study(site.directory, replace(approval, options=options))
    while not all(
        site.cohorts and site.cohorts[0].noise_plan.min_record_count == count
        for site in api.LIST_SITES.call(connection)
    ):
        time.sleep(0.2)


def separate_processors(cluster):
    """Give half of the processors to the sites, and the rest to the replicas, their workers and analysts."""

    def set_affinity(process_id, processors):
        for task in Path(f"/proc/{process_id}/task").iterdir():
            with suppress(OSError):
                os.sched_setaffinity(int(task.name), processors)
                for child_id in (task / "children").read_text().split():
                    set_affinity(child_id, processors)

    processors = sorted(os.sched_getaffinity(0))
    half = len(processors) // 2
    set_affinity(os.getpid(), processors[:half])
    for site in cluster.sites.values():
        set_affinity(site.get_pid(), processors[half:])


def simulate_analyst(credential, graph, seed, think_time, stop_path):
    """Return (kind, start, latency) of each read. A few edges get most of the reads."""
    generator, reads = np.random.default_rng(seed), []
    edges = [edge for edge in graph.edges if edge.weakest_test]
    with closing(Connection(credential)) as connection:
        while not stop_path.exists():
            edge = edges[int(len(edges) * generator.random() ** 3)]
            kind, start = str(generator.choice(["test", "evidence"])), time.monotonic()
            if kind == "test":
                request = api.TestRequest((edge.weakest_test.key,))
                [test] = api.FIND_TESTS.call(connection, request, roster_version=graph.roster_version)
                assert test.summary == edge.weakest_test
            else:
                pair = api.PairRequest(edge.source, edge.target)
                endpoints.EXPLAIN_PAIR.call(connection, pair, search_id=api.LATEST)
            reads.append((kind, start, time.monotonic() - start))
            time.sleep(generator.exponential(think_time))
    return reads


def simulate_analysts(credential, graph, first_seed, think_time, stop_path):
    # A collection of this process's imports would be timed as a slow read.
    gc.freeze()
    with ThreadPoolExecutor(ANALYSTS_PER_PROCESS) as executor:
        futures = [
            executor.submit(simulate_analyst, credential, graph, seed, think_time, stop_path)
            for seed in range(first_seed, first_seed + ANALYSTS_PER_PROCESS)
        ]
        return [read for future in futures for read in future.result()]


def record_phases(connection):
    """Run an exploratory search, and return each sampling time with the phase at that time."""
    search_id, samples = submit_search(connection, SearchSettings(kind="exploratory")), []

    def record_sample(status):
        samples.append((time.monotonic(), status.progress.phase))
        return status.state == "published"

    wait_for_status(connection, search_id, record_sample)
    return samples


def print_latencies(reads, samples):
    times = [sample_time for sample_time, _ in samples]
    groups = defaultdict(list)
    for kind, start, latency in reads:
        if times[0] <= start < times[-1]:
            phase = samples[bisect_right(times, start) - 1][1]
            groups["whole search", kind].append(latency)
            groups[phase if phase in SITE_PHASES else "computing", "both"].append(latency)
    for (phase, kind), latencies in sorted(groups.items()):
        median, p99, worst = 1000 * np.percentile(latencies, [50, 99, 100])
        print(
            f"  {phase}, {kind} ({len(latencies)}): median {median:.1f}, p99 {p99:.1f}, worst {worst:.0f} ms"
        )


def measure_reads(cluster, connection, options, repeat):
    """All analysts read from the leader, while every site delivers every answer of a search to it."""
    graph = replace(api.GET_GRAPH.call(connection, search_id=api.LATEST).graph, separated=())
    status = api.GET_CLUSTER.call(connection)
    urls = tuple(member.url for member in status.members if member.replica_id == status.leader_id)
    credential = replace(connection.credential, urls=urls)
    stop_path = cluster.directory / f"stop-{repeat}"
    with ProcessPoolExecutor(ANALYST_PROCESS_COUNT, multiprocessing.get_context("spawn")) as executor:
        seeds = [100 * repeat + ANALYSTS_PER_PROCESS * index for index in range(ANALYST_PROCESS_COUNT)]
        futures = [
            executor.submit(simulate_analysts, credential, graph, seed, options.think_time, stop_path)
            for seed in seeds
        ]
        try:
            replace_cohorts(cluster, connection)
            # The analysts' processes start meanwhile.
            time.sleep(3)
            samples = record_phases(connection)
        finally:
            stop_path.touch()
        print(f"search with new answers from all sites: {samples[-1][0] - samples[0][0]:.1f} s")
        print_latencies([read for future in futures for read in future.result()], samples)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("study", type=Path)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--think-time", type=float, default=0.2, help="mean seconds between an analyst's reads"
    )
    parser.add_argument(
        "--share-processors", action="store_true", help="let the sites compete for the replicas' processors"
    )
    parser.add_argument("--cluster-directory", type=Path, help="keep the nodes' state and logs here")
    options = parser.parse_args()
    study = open_study(options.study)
    with (
        simulate_years(),
        create_local_cluster(study, 1, options.cluster_directory, thread_count=options.threads) as cluster,
        cluster,
        closing(Connection(cluster.read_credential("admin"), retry_timeout=120)) as connection,
    ):
        run_search(connection, "first search, including the start of the sites")
        run_search(connection, "repeat search")
        if not options.share_processors:
            separate_processors(cluster)
        # Replicas load a new official graph into their readers a few seconds after its publication.
        time.sleep(12)
        for repeat in range(options.repeats):
            measure_reads(cluster, connection, options, repeat)


if __name__ == "__main__":
    main()
