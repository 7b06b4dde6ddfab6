"""Times `fedcausal reference` and the pooled peers alternately, on one core and one linear-Gaussian study.

Each tool is timed twice: its call, from rows in memory with imports done, and its whole process, from the
same Parquet file. fedcausal's process also writes graph.json and report.html, so it is timed without the
report too. All have cached bytecode.
Needs Linux, uv, and a Python 3.12 that uv can find or download.
Usage: python benchmarks/peers/compare_pooled_search.py [--repeats 3] [--core N] [--peers NAME...]
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from threadpoolctl import threadpool_limits

from fedcausal.ingest.table import load_table
from fedcausal.protocol.graph_document import decode_graph
from fedcausal.simulation.accuracy import score_adjacencies
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.study import write_study
from fedcausal.simulation.synthetic.truth import build_truth

# Each peer's script and its options.
PEERS = {
    "tetrad_pc": ("run_tetrad_port.py", "--algorithm=pc"),
    "tetrad_boss": ("run_tetrad_port.py", "--algorithm=boss"),
    "causal_learn": ("run_causal_learn.py",),
}


class Result(NamedTuple):
    call_seconds: float
    process_seconds: float
    pairs: list


def run_process(*command):
    """Return the standard output and the wall time."""
    start = time.perf_counter()
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    return output.strip(), time.perf_counter() - start


def run_reference_command(study_directory, *options):
    """Return the graph and the wall time."""
    with tempfile.TemporaryDirectory() as output:
        executable = Path(sys.executable).with_name("fedcausal")
        _, seconds = run_process(executable, "reference", study_directory, "--output", output, *options)
        return decode_graph(Path(output, "graph.json").read_bytes()), seconds


def run_fedcausal(study_directory):
    graph, process_seconds = run_reference_command(study_directory)
    study = open_study(Path(study_directory))
    tables = {name: load_table(table) for name, table in open_tables(study).items()}
    start = time.perf_counter()
    with threadpool_limits(1):
        called_graph = run_reference(PooledSites(study.dictionary, tables)).graph
    call_seconds = time.perf_counter() - start
    assert called_graph.edges == graph.edges
    return Result(call_seconds, process_seconds, [(edge.source, edge.target) for edge in graph.edges])


def install_peer(name):
    """Return the command that runs the peer in its own environment, without uv's start."""
    script_name, *options = PEERS[name]
    script = Path(__file__).with_name(script_name)
    run_process("uv", "sync", "--compile-bytecode", "--script", script)
    return run_process("uv", "python", "find", "--script", script)[0], script, *options


def run_peer(command, study_directory):
    output, process_seconds = run_process(*command, study_directory)
    report = json.loads(output)
    return Result(report["wall_seconds"], process_seconds, report["pairs"])


def print_result(name, result, own_result, truth):
    score = score_adjacencies(result.pairs, truth)
    call_ratio, process_ratio = (result[index] / own_result[index] for index in range(2))
    print(
        f"{name:12} call {result.call_seconds:6.2f} s ({call_ratio:5.1f}x), "
        f"process {result.process_seconds:6.2f} s ({process_ratio:5.1f}x), "
        f"{len(score.false_pairs)} false, {len(score.missed_pairs)} missed",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--variables", type=int, default=300)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--core", type=int, default=max(os.sched_getaffinity(0)), help="the CPU to run on")
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=list(PEERS))
    options = parser.parse_args()
    model = generate_model(get_scenario("linear_gaussian", variable_count=options.variables), options.seed)
    truth = build_truth(model)
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
    commands = {name: install_peer(name) for name in options.peers}
    with tempfile.TemporaryDirectory() as study:
        write_study(Path(study), model)
        # Otherwise `reference` would also score itself.
        Path(study, "truth.json").unlink()
        # Untimed: compiles the kernels and the bytecode, and loads the kernels into this process.
        run_fedcausal(study)
        os.sched_setaffinity(0, [options.core])
        for _ in range(options.repeats):
            own_result = run_fedcausal(study)
            print_result("fedcausal", own_result, own_result, truth)
            print(f"  --no-report: process {run_reference_command(study, '--no-report')[1]:.2f} s")
            for name, command in commands.items():
                print_result(name, run_peer(command, study), own_result, truth)


if __name__ == "__main__":
    main()
