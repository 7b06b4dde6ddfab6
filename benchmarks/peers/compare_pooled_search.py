"""Times `fedcausal reference` and the pooled peers alternately, on one core and one linear-Gaussian study.

A peer's time is that of its search call on rows in memory. fedcausal is timed in the same way, and as a
whole process with and without its report. Needs Linux, uv, and a Python 3.12 that uv can find or download.
Usage: python benchmarks/peers/compare_pooled_search.py [--repeats 3] [--core N] [--peers NAME...]
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from threadpoolctl import threadpool_limits

from fedcausal.protocol.graph_document import decode_graph
from fedcausal.simulation.accuracy import score_adjacencies
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.study import write_study
from fedcausal.simulation.synthetic.truth import build_truth
from fedcausal.site.table import load_table

PEERS = ("tetrad_port", "causal_learn")


def get_child_cpu_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def list_pairs(graph):
    return [(edge.source, edge.target) for edge in graph.edges]


def run_command(study, *options):
    with tempfile.TemporaryDirectory() as output:
        command = [Path(sys.executable).with_name("fedcausal"), "reference", study, "--output", output]
        wall_start, cpu_start = time.perf_counter(), get_child_cpu_seconds()
        subprocess.run([*command, "--threads", "1", *options], check=True, capture_output=True)
        return {
            "peer": " ".join(["fedcausal reference", *options]),
            "wall_seconds": time.perf_counter() - wall_start,
            "cpu_seconds": get_child_cpu_seconds() - cpu_start,
            "pairs": list_pairs(decode_graph(Path(output, "graph.json").read_bytes())),
        }


def run_call(study_directory):
    """Time everything from the rows in memory to the graph: digest, summaries and search."""
    study = open_study(Path(study_directory))
    tables = {name: load_table(table) for name, table in open_tables(study).items()}
    wall_start, cpu_start = time.perf_counter(), time.process_time()
    with threadpool_limits(1):
        graph = run_reference(PooledSites(study.dictionary, tables, thread_count=1)).graph
    return {
        "peer": "fedcausal call",
        "wall_seconds": time.perf_counter() - wall_start,
        "cpu_seconds": time.process_time() - cpu_start,
        "pairs": list_pairs(graph),
    }


def run_peer(name, study):
    command = ["uv", "run", "--quiet", Path(__file__).with_name(f"run_{name}.py"), study]
    return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)


def print_result(result, truth):
    score = score_adjacencies(result["pairs"], truth)
    print(
        f"{result['peer']:31} {result['wall_seconds']:7.2f} s wall {result['cpu_seconds']:7.2f} s CPU  "
        f"F1 {score.f1:.3f} ({len(score.false_pairs)} false, {len(score.missed_pairs)} missed)",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--variables", type=int, default=300)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--core", type=int, default=max(os.sched_getaffinity(0)), help="the CPU to run on")
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=PEERS)
    options = parser.parse_args()
    model = generate_model(get_scenario("linear_gaussian", variable_count=options.variables), options.seed)
    truth = build_truth(model)
    with tempfile.TemporaryDirectory() as study:
        write_study(Path(study), model)
        # Untimed: compiles the kernels, and loads them into this process.
        run_command(study)
        run_call(study)
        os.sched_setaffinity(0, [options.core])
        for _ in range(options.repeats):
            print_result(run_command(study), truth)
            print_result(run_command(study, "--no-report"), truth)
            print_result(run_call(study), truth)
            for name in options.peers:
                print_result(run_peer(name, study), truth)


if __name__ == "__main__":
    main()
