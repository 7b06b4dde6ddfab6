"""Times `fedcausal reference` and the pooled peers alternately, on one core and one linear-Gaussian study.

fedcausal's time is that of its whole process; a peer's is that of its search call alone. Needs Linux, uv,
and a Python 3.12 that uv can find or download.
Usage: python benchmarks/peers/compare_pooled_search.py [--variables 300] [--repeats 3] [--peers NAME...]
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

from fedcausal.protocol.graph_document import decode_graph
from fedcausal.simulation.accuracy import score_adjacencies
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.study import write_study
from fedcausal.simulation.synthetic.truth import build_truth

PEERS = ("tetrad_port", "causal_learn")


def get_child_cpu_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def run_reference(study):
    with tempfile.TemporaryDirectory() as output:
        command = [Path(sys.executable).with_name("fedcausal"), "reference", study, "--output", output]
        wall_start, cpu_start = time.perf_counter(), get_child_cpu_seconds()
        subprocess.run(command, check=True, capture_output=True)
        return {
            "peer": "fedcausal",
            "wall_seconds": time.perf_counter() - wall_start,
            "cpu_seconds": get_child_cpu_seconds() - cpu_start,
            "pairs": [
                (edge.source, edge.target)
                for edge in decode_graph(Path(output, "graph.json").read_bytes()).edges
            ],
        }


def run_peer(name, study):
    command = ["uv", "run", "--quiet", Path(__file__).with_name(f"run_{name}.py"), study]
    return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)


def print_result(result, truth):
    score = score_adjacencies(result["pairs"], truth)
    print(
        f"{result['peer']:13} {result['wall_seconds']:7.2f} s wall {result['cpu_seconds']:7.2f} s CPU  "
        f"F1 {score.f1:.3f} ({len(score.false_pairs)} false, {len(score.missed_pairs)} missed)",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--variables", type=int, default=300)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=PEERS)
    options = parser.parse_args()
    model = generate_model(get_scenario("linear_gaussian", variable_count=options.variables), options.seed)
    truth = build_truth(model)
    with tempfile.TemporaryDirectory() as study:
        write_study(Path(study), model)
        # Untimed: fills the cache of compiled kernels.
        run_reference(study)
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        for _ in range(options.repeats):
            print_result(run_reference(study), truth)
            for name in options.peers:
                print_result(run_peer(name, study), truth)


if __name__ == "__main__":
    main()
