"""A forked node behaves like one that was started by itself."""

import os
from contextlib import closing

import pytest

from fedcausal.simulation.forked_process import ForkServer
from fedcausal.simulation.node import Node, build_node_environment
from testbed.coordinator_cluster import wait_until

SCRIPT = """
import os, sys, time
print(*sys.argv[1:], os.getpgid(0) == os.getpid(), "fedcausal.site.service.agent" in sys.modules, flush=True)
time.sleep(int(sys.argv[1]))
sys.exit(3)
"""


@pytest.fixture
def server(tmp_path):
    (tmp_path / "sleeping_node.py").write_text(SCRIPT)
    environment = build_node_environment() | {"PYTHONPATH": str(tmp_path)}
    with closing(ForkServer(tmp_path / "server.log", environment)) as server:
        yield server


def start_node(server, directory, seconds):
    node = Node("node", directory, ["sleeping_node", seconds], directory / f"{seconds}.log")
    node.start(server)
    return node


def test_nodes_have_their_own_log_exit_code_and_signals(server, tmp_path):
    exiting, sleeping = (start_node(server, tmp_path, seconds) for seconds in (0, 600))

    wait_until(lambda: exiting.get_exit_code() is not None and sleeping.read_log_tail())

    assert (exiting.get_exit_code(), exiting.read_log_tail()) == (3, "0 True True")
    assert sleeping.get_exit_code() is None
    pid = sleeping.get_pid()
    sleeping.pause()
    sleeping.kill()
    exiting.kill()
    with pytest.raises(ProcessLookupError):
        os.kill(pid, 0)


def test_node_can_be_killed_if_the_server_ends_before_the_fork(server, tmp_path):
    node = start_node(server, tmp_path, 600)
    server.close()

    node.kill()

    assert node.get_pid() is None
