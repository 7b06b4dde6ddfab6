"""A node that hangs or crashes leaves the stacks of its threads in its log."""

import os
import resource
import signal
from pathlib import Path

from fedcausal.client import Client
from testbed.coordinator_cluster import wait_until
from tests.support.commands import start_small_cluster


def send_and_wait(node, pid, signal_number, expected_text):
    offset = node.log_path.stat().st_size
    os.kill(pid, signal_number)
    wait_until(lambda: expected_text.encode() in node.log_path.read_bytes()[offset:])


def test_replica_worker_and_site_write_their_stacks(tmp_path):
    with (
        start_small_cluster(tmp_path, replica_count=1) as cluster,
        Client(cluster.read_credential()) as client,
    ):
        client.run_search()
        [replica], site = cluster.replicas.values(), cluster.sites["site_01"]
        children_path = Path(f"/proc/{replica.get_pid()}/task/{replica.get_pid()}/children")
        wait_until(lambda: len(children_path.read_text().split()) == 1)
        send_and_wait(replica, int(children_path.read_text()), signal.SIGUSR1, "in serve_tasks")
        send_and_wait(replica, replica.get_pid(), signal.SIGUSR1, "in run_forever")
        send_and_wait(site, site.get_pid(), signal.SIGUSR1, "in _poll_continuously")
        assert replica.get_exit_code() is None and site.get_exit_code() is None
        resource.prlimit(site.get_pid(), resource.RLIMIT_CORE, (0, 0))
        send_and_wait(site, site.get_pid(), signal.SIGSEGV, "Fatal Python error: Segmentation fault")
