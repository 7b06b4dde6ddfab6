"""Runs `benchmarks.analyst_load` against replicas on this machine, each on its own cores. Needs Linux.

python -m benchmarks.analyst_cluster DIRECTORY [--variables 300] [--replicas 3] [--cores 8] [CASE...]

The first call simulates a study and publishes its graph in DIRECTORY. A case is `steady`, or `kill` or
`pause` of the leader, 2 s into the timed load. The analysts get the cores that no replica has, or else all.
"""

import argparse
import os
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.analyst_load import Workload, add_load_options, measure_load
from fedcausal.client import Client
from fedcausal.simulation.local_cluster import LocalCluster, create_local_cluster
from fedcausal.simulation.local_study import open_study
from testbed.coordinator_cluster import wait_until

FAULT_DELAY = 2.0


def publish_graph(options):
    study = options.directory / "study"
    shape = [f"--{name}={getattr(options, name)}" for name in ("sites", "variables", "rows", "seed")]
    command = [
        Path(sys.executable).with_name("fedcausal"),
        "simulate",
        study,
        "--scenario=consortium",
        *shape,
    ]
    subprocess.run(command, check=True, capture_output=True)
    directory = options.directory / "cluster"
    with (
        create_local_cluster(open_study(study), 1, directory, options.replicas) as cluster,
        cluster,
        Client(cluster.read_credential(), retry_timeout=120) as client,
    ):
        client.download_report(options.directory / "report.html", client.run_search().search_id)


def count_elections(cluster):
    return sum(node.log_path.read_text().count("leadership started") for node in cluster.nodes)


def measure_tree(pid):
    """Return the CPU seconds of the process, and the proportional megabytes of it and its descendants."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    command = ["ps", "-A", "-o", "pid=,pgid="]
    rows = [line.split() for line in subprocess.check_output(command, text=True).splitlines()]
    kilobytes = 0
    for member in (row[0] for row in rows if row[1] == str(pid)):
        with suppress(OSError), open(f"/proc/{member}/smaps_rollup") as file:
            kilobytes += sum(int(line.split()[1]) for line in file if line.startswith("Pss:"))
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), kilobytes / 1000


def inject_fault(cluster, case):
    time.sleep(FAULT_DELAY)
    leader = wait_until(cluster.find_leader)
    leader.kill() if case == "kill" else leader.pause()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("cases", nargs="*")
    for name, default in {
        "sites": 40,
        "variables": 300,
        "rows": 10_000_000,
        "replicas": 3,
        "cores": 8,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    add_load_options(parser)
    options = parser.parse_intermixed_args()
    if not options.directory.exists():
        publish_graph(options)
    if not options.cases:
        return
    cluster, cores = (
        LocalCluster(options.directory / "cluster", None, None, options.cores),
        sorted(os.sched_getaffinity(0)),
    )
    analyst_cores = cores[len(cluster.nodes) * options.cores :] or cores
    options.processes, is_right = min(options.processes, len(analyst_cores)), True

    def start_replicas():
        for index, node in enumerate(cluster.nodes):
            own_cores = cores[index * options.cores : (index + 1) * options.cores]
            os.sched_setaffinity(0, cores if analyst_cores is cores else own_cores)
            node.start()
            node.resume()
        os.sched_setaffinity(0, analyst_cores)
        wait_until(
            lambda: (
                sum(h.has_quorum and h.role != "recovering" for h in cluster.get_health().values())
                == len(cluster.nodes)
            )
        )

    with ExitStack() as stack:
        for node in cluster.nodes:
            stack.callback(node.kill)
        start_replicas()
        with Client(credential := cluster.read_credential()) as client:
            workload = Workload(client, options)
        for case in options.cases:
            start_replicas()
            election_count, start_time = count_elections(cluster), time.monotonic()
            start_seconds = {node: measure_tree(node.get_pid())[0] for node in cluster.nodes}
            print(case, end=": ", flush=True)
            start_faults = None if case == "steady" else partial(inject_fault, cluster, case)
            is_right &= measure_load(credential, workload, options, start_faults)
            usage = {node: measure_tree(node.get_pid()) for node in cluster.nodes if node.get_pid()}
            shares = [
                (usage[node][0] - start_seconds[node]) / (time.monotonic() - start_time) for node in usage
            ]
            print(
                f"  {count_elections(cluster) - election_count} elections;",
                f"main process cores {np.round(shares, 2)}; MB {[round(size) for _, size in usage.values()]}",
                flush=True,
            )
    sys.exit(0 if is_right else 1)


if __name__ == "__main__":
    main()
