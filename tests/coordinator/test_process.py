"""`fedcausal coordinator serve` as a process."""

import json
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from fedcausal.api import endpoints as api
from fedcausal.coordinator import server
from fedcausal.transport.credentials import create_client_context
from testbed.coordinator_cluster import HOST, TIMEOUT, Cluster, wait_until
from testbed.scripted_site import DICTIONARY


def start_process(directory):
    command = [
        sys.executable,
        "-m",
        "fedcausal.cli.main",
        "coordinator",
        "serve",
        str(directory),
        "--threads=1",
    ]
    return subprocess.Popen(command, stderr=subprocess.PIPE, text=True)


@pytest.mark.parametrize(
    ("signal_number", "exit_code"), [(signal.SIGTERM, 0), (signal.SIGKILL, -signal.SIGKILL)]
)
def test_workers_end_with_the_replica_and_logs_are_json(tmp_path, signal_number, exit_code):
    with Cluster(tmp_path, DICTIONARY) as cluster:
        cluster.stop_replica("replica-1")
        with start_process(cluster.layout.replica_directories["replica-1"]) as process:
            try:
                search_id = cluster.submit_search()
                wait_until(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text)
                with socket.create_connection((HOST, cluster.addresses[0].api_port)):
                    assert api.GET_SEARCH.call(cluster.analyst, search_id=search_id).search_id == search_id
                    process.send_signal(signal_number)
                    # Workers share the pipe, so it reaches its end only when they have exited too.
                    _, log = process.communicate(timeout=TIMEOUT)
            finally:
                process.kill()
    assert process.returncode == exit_code
    assert {json.loads(line)["level"] for line in log.splitlines()} == {"info"}


def test_second_process_on_one_directory_is_refused(tmp_path):
    with Cluster(tmp_path, DICTIONARY) as cluster:
        process = start_process(cluster.layout.replica_directories["replica-1"])
        assert "in use by another replica" in process.communicate(timeout=TIMEOUT)[1]
        assert process.returncode == 1
        assert api.GET_HEALTH.call(cluster.analyst).has_quorum


@pytest.mark.parametrize("content", [b"", b"GET /health HTTP/1.1\r\nHost"])
def test_stalled_connection_is_closed(tmp_path, monkeypatch, content):
    monkeypatch.setattr(server, "_KEEP_ALIVE_TIMEOUT", 0.2)
    with Cluster(tmp_path, DICTIONARY) as cluster:
        context = create_client_context(cluster.admin.credential.authority_pem)
        address = HOST, cluster.addresses[0].api_port
        with context.wrap_socket(socket.create_connection(address, timeout=20)) as connection:
            connection.sendall(content)
            assert connection.recv(100) == b""
