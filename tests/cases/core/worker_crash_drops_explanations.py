"""One crash of the worker that explains a new graph gives a signed bundle without any explanation.

The worker of the task ExplainGraph gets SIGSEGV, and in the control SIGKILL. That task normally runs in a
fork of the idle worker, whose exit code the replica cannot read. So the idle worker is first killed during
the task ForkReader. The replica then starts a new worker for ExplainGraph, and sees its signal.
"""

import concurrent.futures
import contextlib
import signal
import time
import zipfile

import cluster_harness
import psutil
from cluster_harness import (
    IS_CONTROL,
    Cluster,
    compute_hash,
    log_event,
    require_condition,
    run_scenario,
    wait_until,
)
from reserved_ports import use_reserved_ports

from fedcausal.client import Client

use_reserved_ports(cluster_harness)
FAULT_SIGNAL = signal.SIGKILL if IS_CONTROL else signal.SIGSEGV


def has_explanations(path):
    with zipfile.ZipFile(path) as bundle:
        return "explanations.msgpack" in bundle.namelist()


def list_compute_workers(cluster, replica):
    """The last argument of a worker is its nice value, which is 0 for the workers of reads."""
    workers = []
    for process in psutil.Process(cluster.processes[replica].pid).children():
        with contextlib.suppress(psutil.NoSuchProcess):
            arguments = process.cmdline()
            if "fedcausal.coordinator.workers.main" in arguments and arguments[-1] != "0":
                workers.append(process)
    return workers


def check_scenario():
    with Cluster(site_count=3, row_count=150_000, variable_count=12) as cluster:
        cluster.deploy_nodes(analysts=["alice"])
        first_path, second_path = cluster.root / "first.zip", cluster.root / "second.zip"
        with (
            Client(cluster.get_credential_path("alice"), retry_timeout=90) as client,
            concurrent.futures.ThreadPoolExecutor(1) as executor,
        ):
            cluster.publish_search("nightly")
            workers = list_compute_workers(cluster, leader := cluster.get_leader())
            require_condition(len(workers) == 1, f"{leader} has one compute worker, not {len(workers)}")
            workers[0].suspend()
            download = executor.submit(client.download_evidence, first_path, "nightly")
            time.sleep(0.5)
            workers[0].kill()
            new_workers = wait_until(
                lambda: [item for item in list_compute_workers(cluster, leader) if item != workers[0]],
                30,
                0.01,
            )
            require_condition(new_workers, f"{leader} starts another compute worker")
            new_workers[0].send_signal(FAULT_SIGNAL)
            download.result()
            failures = [line for line in cluster.read_log(leader).splitlines() if "worker failed" in line]
            log_event(*failures)
            require_condition(
                any("ExplainGraph" in line and f"return code {-FAULT_SIGNAL}" in line for line in failures),
                f"a worker got {FAULT_SIGNAL.name} during the task ExplainGraph",
            )
            client.download_evidence(second_path, "nightly")
        result = cluster.run_command("verify", first_path, check=False)
        log_event(result.stdout)
        descriptions = [
            f"{path.stat().st_size} bytes, explanations={has_explanations(path)}"
            for path in (first_path, second_path)
        ]
        is_equal = compute_hash(first_path.read_bytes()) == compute_hash(second_path.read_bytes())
        return not (is_equal and has_explanations(first_path)), (
            f"first download: {descriptions[0]}, verify exits with {result.returncode}; "
            f"second download: {descriptions[1]}"
        )


run_scenario(check_scenario)
