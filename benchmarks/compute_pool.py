"""The throughput of different exploratory searches, by the number of compute machines.

    python -m benchmarks.compute_pool prepare STUDY DIRECTORY
    python -m benchmarks.compute_pool measure DIRECTORY --machines 4 [--kill-after SECONDS]

`prepare` publishes an official graph. Each `measure` starts 3 replicas and a scheduler from a copy of that
state, so no run reuses another's tests. It prints a digest of all graphs, which must be equal in every run.
Each machine is a process with its own cores.

    python -m benchmarks.compute_pool submit CREDENTIAL --machines 4

`submit` times the same searches on a deployed cluster. Restore its replicas' data before each run.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.client import Client
from fedcausal.coordinator.setup import read_authority
from fedcausal.coordinator.workers.remote.credential import create_pool_credential, read_pool_credential
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.graph_document import encode_graph
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_study import open_study
from fedcausal.transport.connection import Connection, read_credential

TIMEOUT = 600
# Background explanations would take more of one machine than of four, and so inflate the ratio.
LAUNCHER = (
    "from fedcausal.coordinator import explanations; explanations._BACKGROUND_DELAY = 1e9\n"
    "from fedcausal.cli.main import main; main()"
)


def prepare_cluster(arguments):
    directory, study = arguments.directory, open_study(arguments.study)
    with (
        create_local_cluster(study, seed=301, directory=directory) as cluster,
        cluster,
        Client(cluster.read_credential(), TIMEOUT) as client,
    ):
        client.run_search()
    shutil.rmtree(directory / "sites")
    create_pool_credential(read_authority(directory), directory / "pool", "127.0.0.1", arguments.port, 0)
    pool_settings = read_pool_credential(directory / "pool").settings
    for index, path in enumerate(sorted(directory.glob("replicas/*")), 1):
        shutil.copytree(directory / "pool", path / "compute")
        content = msgspec.json.encode(replace(pool_settings, replica_port=arguments.port + index))
        (path / "compute" / "pool.json").write_bytes(content)


def start_process(stack, log, cores, *command):
    process = subprocess.Popen(
        ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-c", LAUNCHER, *map(str, command)],
        stderr=log,
        process_group=0,
    )
    stack.callback(process.wait)
    stack.callback(os.killpg, process.pid, signal.SIGKILL)
    return process


def start_processes(stack, directory, arguments):
    """Return the processes of the machines."""
    log = stack.enter_context(arguments.log.open("ab"))
    cores, core_count = sorted(os.sched_getaffinity(0)), arguments.cores
    shared_cores = cores[arguments.machines * core_count :][:8] or cores
    options = ["--bind-host", "127.0.0.1"]
    for path in directory.glob("replicas/*"):
        start_process(stack, log, shared_cores, "coordinator", "serve", path, *options)
    start_process(stack, log, shared_cores, "compute", "scheduler", directory / "pool", *options)
    command = "compute", "worker", directory / "pool", "--cache-directory", directory
    return [
        start_process(stack, log, cores[index * core_count :][:core_count] or cores, *command)
        for index in range(arguments.machines)
    ]


def wait_for_machines(credential, machine_count):
    deadline = time.monotonic() + TIMEOUT
    for url in credential.urls:
        connection = Connection(replace(credential, urls=(url,)), TIMEOUT)
        while len((status := api.GET_CLUSTER.call(connection)).compute_slots) != machine_count:
            assert time.monotonic() < deadline, status.worker_faults
            time.sleep(0.2)
        connection.close()


def measure_throughput(arguments):
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
        shutil.copytree(arguments.directory, directory)
        machines = start_processes(stack, directory, arguments)
        kill_machine = partial(os.killpg, machines[0].pid, signal.SIGKILL)
        time_searches(directory / "credentials" / "admin.json", arguments, kill_machine)


def time_searches(credential_path, arguments, kill_machine=None):
    wait_for_machines(credential := read_credential(credential_path), arguments.machines)
    with Client(credential, TIMEOUT) as client:
        names, generator = client.get_roster().dictionary.names, random.Random(301)
        subsets = [
            sorted(generator.sample(names, int(arguments.variable_share * len(names))))
            for _ in range(arguments.searches)
        ]
        # The machines' first workers load their kernels meanwhile.
        time.sleep(arguments.start_delay)
        if kill_machine and arguments.kill_after:
            threading.Timer(arguments.kill_after, kill_machine).start()
        print(json.dumps({"started_at": time.time()}), flush=True)
        start_time = time.monotonic()
        search_ids = [client.submit_search(kind="stored_only", variables=item).search_id for item in subsets]
        submission_seconds = time.monotonic() - start_time
        statuses = list(map(client.wait_for_search, search_ids))
        seconds = time.monotonic() - start_time
        graphs = [client.get_graph(search_id).document for search_id in search_ids]
        result = {
            "machine_count": arguments.machines,
            "submission_seconds": round(submission_seconds, 2),
            "finish_seconds": sorted(
                round(item.finished_at - statuses[0].submitted_at, 1) for item in statuses
            ),
            "test_count": sum(graph.test_count for graph in graphs),
            "graphs_digest": compute_digest(b"".join(map(encode_graph, graphs)))[:16],
            "seconds": round(seconds, 2),
        }
        print(json.dumps(result), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare")
    prepare.set_defaults(run=prepare_cluster)
    prepare.add_argument("study", type=Path)
    prepare.add_argument("directory", type=Path)
    prepare.add_argument("--port", type=int, default=7446, help="The first of four ports.")
    measure = commands.add_parser("measure")
    measure.set_defaults(run=measure_throughput)
    measure.add_argument("directory", type=Path)
    measure.add_argument("--cores", type=int, default=4, help="Of each machine.")
    measure.add_argument("--kill-after", type=float, default=0.0)
    measure.add_argument("--log", type=Path, default=Path(os.devnull))
    submit = commands.add_parser("submit")
    submit.set_defaults(run=lambda arguments: time_searches(arguments.credential, arguments))
    submit.add_argument("credential", type=Path, help="An admin's.")
    for command in (measure, submit):
        command.add_argument("--machines", type=int, default=4)
        command.add_argument("--searches", type=int, default=20)
        command.add_argument("--variable-share", type=float, default=0.8)
        command.add_argument("--start-delay", type=float, default=2.0)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
