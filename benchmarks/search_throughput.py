"""Splits the time of one search into its parts, from answers that are already in memory.

python -m benchmarks.search_throughput STUDY [--threads N] [--repeats 3]

`local_run.py` writes STUDY, and times the same search in a cluster. This script times:

  search    the whole search in this process, with no log
  replay    the same again, with every test decided
  decide    only the search's moment tests, in its batches: indexed, computed, encoded, and committed by
            three replica processes over TLS. Nothing chooses or judges them
"""

import argparse
import asyncio
import tempfile
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.replication_processes import run_measurement
from fedcausal.discovery.pipeline import build_graph
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.tester import Method
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables, run_reference


def print_rate(name, test_count, seconds):
    print(
        f"{name}: {test_count:,} tests in {seconds:.2f} s at {test_count / seconds / 1000:.0f}k/s", flush=True
    )


def time_search(name, inspector):
    inspector.load_engine()
    start_time = time.perf_counter()
    graph = build_graph(inspector, (), SearchSettings())
    print_rate(name, graph.test_count, time.perf_counter() - start_time)


async def time_decisions(engine, batches, cluster, arguments):
    leader_id, *_ = await cluster.wait_until_healthy()
    loop, futures = asyncio.get_running_loop(), []

    def send_segment(path, segment):
        path.write_bytes(segment)
        asyncio.run_coroutine_threadsafe(cluster.call(leader_id, "start_append", str(path)), loop).result()

    def decide_batches():
        with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(1) as sender:

            def commit_segment(segment):
                futures.append(sender.submit(send_segment, Path(directory, str(len(futures))), segment))

            decided_tests = DecidedTests(commit_segment=commit_segment)
            for batch in batches:
                decided_tests.decide_tests(batch, engine.compute_records)
            for future in futures:
                future.result()
            return len(decided_tests)

    start_time = time.perf_counter()
    test_count = await asyncio.to_thread(decide_batches)
    await cluster.call(leader_id, "wait_for_appends")
    print_rate("decide", test_count, time.perf_counter() - start_time)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("study", type=Path)
    parser.add_argument("--threads", type=int)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    study = open_study(options.study)
    sites = PooledSites(study.dictionary, open_tables(study), seed=1, thread_count=options.threads)
    roster = run_reference(sites).inspector.roster
    for _ in range(options.repeats):
        inspector = Inspector(roster, sites, DecidedTests(), sites.thread_count)
        time_search("search", inspector)
        time_search("replay", inspector)
        batches = inspector.decided_tests.list_batches(0, len(inspector.decided_tests))
        batches = [batch for batch in batches if batch.method == Method.MOMENT]
        measure = partial(time_decisions, inspector.load_engine(), batches)
        asyncio.run(run_measurement(measure, Namespace(directory=None, replicas=3, round_trip_ms=0)))


if __name__ == "__main__":
    main()
