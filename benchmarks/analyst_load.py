"""Reads of many analysts from a running cluster, each through the Python client and without think time.

python -m benchmarks.analyst_load CREDENTIAL [--analysts 200] [--duration 30] [--searches]

Keys follow a Zipf distribution over all pairs of the official graph, edges first, and over 50,000 tests.
Every response is checked against the graph or the list of tests, and against the others to its request.
One more client deletes a schedule that does not exist five times a second: a write without an effect.
`benchmarks.analyst_cluster` runs this against replicas on this machine, with faults.

For analysts on several machines, give each the same --start-time and its own --records. Then print the total:
python -m benchmarks.analyst_load --merge RECORDS...
"""

import argparse
import gc
import itertools
import multiprocessing
import pickle
import random
import secrets
import sys
import threading
import time
import zlib
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np

from fedcausal.client import Client
from fedcausal.protocol.errors import FedcausalError, InputError
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.transport.connection import read_credential

DEFAULT_MIX = "edges=5,status=10,explain=30,test=25,effect=15,adjust=10,separation=5"
TEST_PAGE_COUNT, TEST_PAGE_SIZE = 10, 5000
WRITE_INTERVAL = 0.2
SETUP_TIMEOUT = 600


def compute_checksum(value):
    return zlib.crc32(msgspec.msgpack.encode(value))


class Workload:
    """Each `read_*` method sends the request of one rank, checks the response, and returns it."""

    def __init__(self, client, options):
        published, generator = client.get_graph(), random.Random(options.seed)
        self.search_id, self.graph = published.search_id, published.document
        self.findings = {(item.x, item.y): item for item in self.graph.separated}
        edges = {tuple(sorted((edge.source, edge.target))): edge for edge in self.graph.edges}
        others = [
            pair for pair in itertools.combinations(sorted(self.graph.variables), 2) if pair not in edges
        ]
        self.statuses = dict.fromkeys(self.findings, "separated") | {p: e.status for p, e in edges.items()}
        self.pairs = [*generator.sample(list(edges), len(edges)), *generator.sample(others, len(others))]
        version = self.graph.roster_version
        step = max(TEST_PAGE_SIZE, client.list_tests(version, 1).total_count // TEST_PAGE_COUNT)
        pages = (client.list_tests(version, TEST_PAGE_SIZE, index * step) for index in range(TEST_PAGE_COUNT))
        self.tests = [test for page in pages for test in page.tests]
        generator.shuffle(self.tests)
        self.weights = {kind: float(text) for kind, text in (i.split("=") for i in options.mix.split(","))}
        self.cumulative_weights = np.cumsum(
            np.arange(1.0, max(len(self.pairs), len(self.tests)) + 1) ** -options.exponent
        )

    def draw_request(self, generator):
        kind = generator.choices(list(self.weights), self.weights.values())[0]
        count = {"test": len(self.tests), "graph": 1, "edges": 1, "status": 1}.get(kind, len(self.pairs))
        target = generator.random() * self.cumulative_weights[count - 1]
        return kind, int(self.cumulative_weights.searchsorted(target))

    def get_pair(self, rank):
        return self.pairs[rank][:: 1 if rank % 2 else -1]

    def read_graph(self, client, rank):
        assert client.get_graph(self.search_id).document == self.graph

    def read_edges(self, client, rank):
        edges = client.list_edges(self.search_id).edges
        # The client returns the same object for a 304 response.
        if edges is not getattr(client, "checked_edges", None):
            assert edges == self.graph.edges
            client.checked_edges = edges

    def read_status(self, client, rank):
        status = client.get_search(self.search_id)
        assert (status.state, status.roster_version) == ("published", self.graph.roster_version)

    def read_explain(self, client, rank):
        explanation = client.explain_pair(*self.get_pair(rank), self.search_id)
        assert tuple(sorted((explanation.x, explanation.y))) == self.pairs[rank]
        assert explanation.status == self.statuses.get(self.pairs[rank], "never_observed")
        return explanation

    def read_test(self, client, rank):
        test = self.tests[rank]
        assert client.find_tests(self.graph.roster_version, [test.summary.key]) == [test]

    def read_effect(self, client, rank):
        try:
            effects = list(client.estimate_effects(*self.get_pair(rank), search_id=self.search_id))
        except InputError as error:
            return str(error)
        assert {(effect.exposure, effect.outcome) for effect in effects} == {self.get_pair(rank)}
        return effects

    def read_adjust(self, client, rank):
        adjustment = client.find_adjustment(*self.get_pair(rank), self.search_id)
        assert (adjustment.exposure, adjustment.outcome) == self.get_pair(rank)
        return adjustment

    def read_separation(self, client, rank):
        finding = self.findings.get(self.pairs[rank])
        page = client.list_separations(*self.get_pair(rank), self.search_id)
        assert page.separations == ((finding,) if finding else ())


@dataclass
class Records:
    # Each has a kind, a rank, the checksum of the response, and the start and end as Unix times.
    requests: list = field(default_factory=list)
    errors: Counter = field(default_factory=Counter)
    search_states: Counter = field(default_factory=Counter)

    def add_records(self, other):
        self.requests += other.requests
        self.errors += other.errors
        self.search_states += other.search_states


def run_analyst(credential, workload, seed, stop_time, records):
    generator = random.Random(seed)
    with Client(credential) as client:
        while (start_time := time.time()) < stop_time:
            kind, rank = workload.draw_request(generator)
            try:
                response = getattr(workload, f"read_{kind}")(client, rank)
            except (FedcausalError, AssertionError) as error:
                records.errors[f"{kind}: {type(error).__name__}: {str(error)[-100:]}"] += 1
            else:
                end_time = time.time()
                records.requests.append((kind, rank, compute_checksum(response), start_time, end_time))


def run_analysts(credential, workload, seeds, stop_time, results):
    records = Records()
    arguments = [(credential, workload, seed, stop_time, records) for seed in seeds]
    threads = [threading.Thread(target=run_analyst, args=item) for item in arguments]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    results.put(records)


def run_writer(credential, stop_time, records):
    with Client(credential) as client:
        while (start_time := time.time()) < stop_time:
            client.delete_schedule("analyst-load")
            records.requests.append(("write", 0, 0, start_time, time.time()))
            time.sleep(WRITE_INTERVAL)


def run_searches(credential, stop_time, states):
    """Search all variables from stored answers, each time with other thresholds. Cancel the last search."""
    with Client(credential) as client:
        for index in itertools.count():
            thresholds = Thresholds(alpha=(0.05, 0.001)[index % 2], min_effect=(0.01, 0.05, 0.002)[index % 3])
            status = client.submit_search(SearchSettings(kind="stored_only", thresholds=thresholds))
            while not status.finished_at and time.time() < stop_time:
                time.sleep(0.2)
                status = client.get_search(status.search_id)
            states[status.state] += 1
            if time.time() >= stop_time:
                return client.cancel_search(status.search_id)


def measure_load(credential, workload, options, start_faults=None):
    """Print the figures, and return whether all responses were right. `start_faults` follows the warm-up."""
    # A collection would scan the whole graph in every process.
    gc.freeze()
    start_time = options.start_time or time.time() + options.warm_up
    time.sleep(max(0.0, start_time - options.warm_up - time.time()))
    stop_time, context = start_time + options.duration, multiprocessing.get_context("fork")
    results, total = context.Queue(), Records()
    seeds = [secrets.randbits(64) for _ in range(options.analysts)]
    processes = [
        context.Process(
            target=run_analysts,
            args=(credential, workload, seeds[index :: options.processes], stop_time, results),
        )
        for index in range(options.processes)
    ]
    threads = [threading.Thread(target=run_writer, args=(credential, stop_time, total))]
    if options.searches:
        threads.append(
            threading.Thread(target=run_searches, args=(credential, stop_time, total.search_states))
        )
    if start_faults:
        threads.append(threading.Timer(options.warm_up, start_faults))
    for runner in (*processes, *threads):
        runner.start()
    for _ in processes:
        total.add_records(results.get())
    for runner in (*processes, *threads):
        runner.join()
    if options.records:
        options.records.write_bytes(pickle.dumps((vars(total), start_time, stop_time)))
    return print_figures(total, start_time, stop_time)


def merge_records(paths):
    total = Records()
    for path in paths:
        fields, start_time, stop_time = pickle.loads(path.read_bytes())
        total.add_records(Records(**fields))
    return print_figures(total, start_time, stop_time)


def print_figures(records, start_time, stop_time):
    seconds, checksums, first_count, warm_up_maximum = defaultdict(list), defaultdict(set), 0, 0.0
    for kind, rank, checksum, started_at, ended_at in sorted(records.requests, key=lambda item: item[3]):
        if started_at < start_time:
            warm_up_maximum = max(warm_up_maximum, ended_at - started_at)
        else:
            seconds[kind].append(ended_at - started_at)
            first_count += (kind, rank) not in checksums
        checksums[kind, rank].add(checksum)
    reads = [value for kind, values in seconds.items() if kind != "write" for value in values] or [np.nan]

    def format_quantiles(values):
        return "/".join(f"{1000 * value:.0f}" for value in np.quantile(values, [0.5, 0.99, 1]))

    differing_count = sum(len(values) > 1 for values in checksums.values())
    print(
        f"{len(reads) / (stop_time - start_time):.0f} reads/s, p50/p99/max {format_quantiles(reads)} ms,",
        f"{first_count / len(reads):.0%} new keys, {differing_count} differ, errors {dict(records.errors)},",
        f"warm-up max {warm_up_maximum:.1f} s, searches {dict(records.search_states)}\n ",
        " ".join(f"{kind} {format_quantiles(values)}" for kind, values in sorted(seconds.items())),
        flush=True,
    )
    return not differing_count and not records.errors


def add_load_options(parser):
    parser.add_argument("--analysts", type=int, default=200)
    parser.add_argument("--duration", type=float, default=30)
    parser.add_argument("--warm-up", type=float, default=5, help="seconds of load before the timed ones")
    parser.add_argument("--start-time", type=float, help="of the timed seconds, as a Unix time")
    parser.add_argument("--records", type=Path, help="write every request's times and checksum here")
    parser.add_argument("--processes", type=int, default=count_usable_cores())
    parser.add_argument("--mix", default=DEFAULT_MIX, help="weights; `graph` reads the whole graph")
    parser.add_argument("--exponent", type=float, default=1.1)
    parser.add_argument("--seed", type=int, default=301)
    parser.add_argument("--searches", action="store_true", help="keep a search of all variables running")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("credential", type=Path, nargs="?")
    parser.add_argument("--merge", type=Path, nargs="+", metavar="RECORDS")
    parser.add_argument("--workload", type=Path, help="keeps the graph and the tests for later runs")
    add_load_options(parser)
    options = parser.parse_args()
    if options.merge:
        sys.exit(0 if merge_records(options.merge) else 1)
    credential = read_credential(options.credential)
    if options.workload and options.workload.exists():
        workload = pickle.loads(options.workload.read_bytes())
    else:
        with Client(credential, SETUP_TIMEOUT) as client:
            workload = Workload(client, options)
        if options.workload:
            options.workload.write_bytes(pickle.dumps(workload))
    sys.exit(0 if measure_load(credential, workload, options) else 1)


if __name__ == "__main__":
    main()
