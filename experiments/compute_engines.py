"""Compares Dask and Ray as the engine of a compute pool. Ray lost; see journal/compute-pool.md.

    pip install distributed ray cryptography psutil
    python experiments/compute_engines.py dask|ray|ray-plain

Each runs on the loopback interface with two worker processes, and all but ray-plain with mutual TLS.
"""

import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import psutil

HOST = "127.0.0.1"
SEGMENT_BYTES = 32 << 20


def start_dask(_directory):
    import distributed

    cluster = distributed.LocalCluster(
        n_workers=2,
        threads_per_worker=1,
        host=HOST,
        security=distributed.Security.temporary(),
        dashboard_address=f"{HOST}:0",
        silence_logs=50,
    )
    client = cluster.get_client()

    def submit_task(function, *arguments):
        return client.submit(function, *arguments, pure=False)

    return submit_task, distributed.Future.result, client.scatter, cluster.close


def start_ray(directory, uses_tls=True):
    os.environ |= {"RAY_USAGE_STATS_ENABLED": "0", "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0"}
    import ray
    import ray._private.node

    # That process queries cloud metadata addresses, even without a dashboard and usage statistics.
    ray._private.node.Node.start_api_server = lambda *arguments, **options: None
    certificate_path, key_path = directory / "certificate.pem", directory / "key.pem"
    options = ["-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=ray", "-addext"]
    names = f"subjectAltName=DNS:localhost,DNS:{HOST},IP:{HOST}"
    command = ["openssl", "req", *options, names, "-out", certificate_path, "-keyout", key_path]
    subprocess.run(command, check=True, capture_output=True)
    os.environ |= {
        "RAY_USE_TLS": str(int(uses_tls)),
        "RAY_TLS_CA_CERT": str(certificate_path),
        "RAY_TLS_SERVER_CERT": str(certificate_path),
        "RAY_TLS_SERVER_KEY": str(key_path),
    }
    ray.init(
        num_cpus=2,
        include_dashboard=False,
        object_store_memory=512 << 20,
        _node_ip_address=HOST,
        _temp_dir=str(directory),
    )
    functions = {}

    def submit_task(function, *arguments):
        return functions.setdefault(function, ray.remote(function)).remote(*arguments)

    return submit_task, ray.get, ray.put, ray.shutdown


def count_bytes(content):
    return len(content)


def exit_at_first_call(marker_path):
    if not os.path.exists(marker_path):
        Path(marker_path).touch()
        os.kill(os.getpid(), signal.SIGKILL)


def measure_median_ms(run, repeat_count):
    durations = []
    for _ in range(repeat_count):
        start_time = time.monotonic()
        run()
        durations.append(time.monotonic() - start_time)
    return round(1000 * statistics.median(durations), 1)


def measure_engine(name, directory):
    start_time = time.monotonic()
    engines = {"dask": start_dask, "ray": start_ray, "ray-plain": partial(start_ray, uses_tls=False)}
    submit_task, get_result, store_object, stop = engines[name](directory)
    get_result(submit_task(count_bytes, b""))
    figures = {"engine": name, "start_seconds": round(time.monotonic() - start_time, 1)}
    figures["task_ms"] = measure_median_ms(lambda: get_result(submit_task(count_bytes, b"")), 51)
    processes = [psutil.Process(), *psutil.Process().children(recursive=True)]
    processes = [item for item in processes if item.status() != psutil.STATUS_ZOMBIE]
    figures["process_count"] = len(processes)
    figures["memory_mb"] = sum(item.memory_full_info().pss for item in processes) >> 20
    segments = [os.urandom(SEGMENT_BYTES) for _ in range(5)]
    figures["segment_ms"] = measure_median_ms(
        lambda: get_result(submit_task(count_bytes, store_object(segments.pop()))), len(segments)
    )
    marker_path = str(directory / "marker")
    figures["killed_task_ms"] = measure_median_ms(
        lambda: get_result(submit_task(exit_at_first_call, marker_path)), 1
    )
    print(json.dumps(figures), flush=True)
    stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        measure_engine(sys.argv[1], Path(temporary_directory))
