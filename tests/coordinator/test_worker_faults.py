"""Stopped and memory-starved workers cost time, and nothing else."""

import asyncio
import os
import signal
import socket
import subprocess
import sys

import pytest

from fedcausal.api import endpoints as api
from fedcausal.coordinator import retries
from fedcausal.coordinator.workers import liveness, messages, pool
from fedcausal.coordinator.workers.forked_worker import ForkedWorker
from fedcausal.coordinator.workers.forking_pool import ForkingPool
from testbed.coordinator_cluster import wait_until
from tests.coordinator.test_replicas import run_command
from tests.coordinator.test_roster_life_cycle import check_graph


def get_idle_worker(cluster):
    workers = cluster.nodes["replica-1"].services.compute_pool._idle
    return wait_until(lambda: workers and workers[0])


@pytest.mark.skipif(sys.platform != "linux", reason="stalls are read from /proc")
def test_stopped_worker_is_replaced_and_named(cluster, create_site, monkeypatch):
    site = create_site().start()
    cluster.wait_for_graph(cluster.submit_search())
    process = get_idle_worker(cluster)._process
    monkeypatch.setattr(liveness, "MAX_IDLE_CHECK_COUNT", 2)
    os.kill(process.pid, signal.SIGSTOP)
    check_graph(cluster, cluster.submit_search(), [site], {})
    assert wait_until(lambda: process.returncode) == -signal.SIGKILL
    wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
    assert f"replica-1: worker process {process.pid} did not run" in run_command(cluster, "status")


@pytest.mark.skipif(sys.platform != "linux", reason="stalls are read from /proc")
def test_process_that_polls_a_lock_counts_as_running():
    with subprocess.Popen([sys.executable, "-c", "import time\nwhile True: time.sleep(0.02)"]) as process:
        try:
            for _ in range(10):
                previous = liveness.read_activity(process.pid)
                wait_until(lambda previous=previous: liveness.read_activity(process.pid) != previous, 60)
        finally:
            process.kill()


def test_task_fails_if_its_fork_has_exited_and_another_process_holds_the_connection(monkeypatch):
    """A stopped child of the fork has inherited the connection, so the replica reads no end of file."""
    monkeypatch.setattr(liveness, "CHECK_INTERVAL", 0.01)
    with subprocess.Popen([sys.executable, "-c", ""]) as process:
        pass

    async def run_task(connection):
        worker = ForkedWorker(process.pid, connection)
        try:
            async with asyncio.timeout(30):
                await worker.run_task(messages.ForkReader("", None), None, 2)
        finally:
            worker.stop()

    connection, inherited_connection = socket.socketpair()
    connection.setblocking(False)
    with inherited_connection, pytest.raises(messages.WorkerStarvedError, match="did not run"):
        asyncio.run(run_task(connection))


@pytest.mark.skipif(sys.platform != "linux", reason="start times are read from /proc")
def test_process_that_reuses_the_id_of_a_fork_is_neither_watched_nor_signalled(monkeypatch):
    async def run_task(connection):
        worker = ForkedWorker(process.pid, connection)
        # The fork that had this id started earlier.
        worker._process._start_time = "0"
        try:
            async with asyncio.timeout(30):
                await worker.run_task(messages.ForkReader("", None), None, 100)
        finally:
            worker.stop()

    monkeypatch.setattr(liveness, "CHECK_INTERVAL", 0.01)
    connection, inherited_connection = socket.socketpair()
    connection.setblocking(False)
    command = [sys.executable, "-c", "import time\nwhile True: time.sleep(0.001)"]
    with inherited_connection, subprocess.Popen(command) as process:
        try:
            with pytest.raises(messages.WorkerStarvedError, match="did not run"):
                asyncio.run(run_task(connection))
        finally:
            process.terminate()
    assert process.returncode == -signal.SIGTERM


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux forks workers")
def test_read_waits_neither_for_the_fork_of_another_worker_nor_long_for_a_stopped_one():
    class StalledWorker:
        is_reusable, started_at = True, 0.0

        async def run_task(self, task, handle_call, check_count):
            check_counts.append(check_count)
            await is_released.wait()
            raise messages.WorkerStarvedError("did not run")

    async def fork_workers():
        workers = ForkingPool(1, 0)
        workers._idle, workers._official = [StalledWorker()], (StalledWorker(), "roster")
        export = asyncio.create_task(workers._take_worker(messages.ForkReader("", None), None))
        await asyncio.sleep(0)
        assert await asyncio.wait_for(workers.fork_official_worker("roster", None), 10) is None
        export.cancel()
        await asyncio.wait([export])
        is_released.set()
        workers._idle = [workers._official[0]]
        assert await workers.fork_official_worker("roster", None) is None

    check_counts, is_released = [], asyncio.Event()
    asyncio.run(fork_workers())
    assert check_counts == [10, 2]


def test_lack_of_memory_pauses_a_search_and_no_worker_is_reused(cluster, create_site, monkeypatch):
    site, starved_pids = create_site().start(), []

    async def report_lack_of_memory(worker, message):
        starved_pids.append(worker._process.pid)
        return messages.Failure(messages.WorkerStarvedError.__name__, "ran out of memory"), b""

    monkeypatch.setattr(retries, "_STARVATION_PAUSE", 0.2)
    with monkeypatch.context() as patch:
        patch.setattr(pool._Worker, "_send_and_receive", report_lack_of_memory)
        search_id = cluster.submit_search()
        assert "ran out of memory" in cluster.wait_for_state(search_id, "paused").pause_reason
        wait_until(lambda: len(starved_pids) > retries._MAX_CRASH_COUNT)
    assert len(set(starved_pids)) == len(starved_pids)
    check_graph(cluster, search_id, [site], {})
