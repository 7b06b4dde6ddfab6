"""Exports and the readers' parent are forks of the search's worker, and neither depends on it afterwards."""

import os
import signal
import sys
from pathlib import Path

import pytest

from fedcausal.client import Client, build_test_key
from fedcausal.coordinator.workers import forking_pool, messages, pool
from testbed.coordinator_cluster import wait_until

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="workers are forked only on Linux")


@pytest.fixture
def graph(cluster, create_site):
    create_site().start()
    return cluster.wait_for_graph(cluster.submit_search(max_depth=1))


@pytest.fixture
def client(cluster):
    with Client(cluster.analyst.credential) as client:
        yield client


@pytest.fixture
def task_processes(monkeypatch):
    """By task type: the id, the parent's id and the niceness of the last process that started one."""
    processes, run_task = {}, pool._Worker.run_task

    async def record_task(worker, task, *arguments):
        fields = read_status_fields(worker.pid)
        processes[type(task)] = worker.pid, int(fields[1]), int(fields[16])
        return await run_task(worker, task, *arguments)

    monkeypatch.setattr(pool._Worker, "run_task", record_task)
    return processes


def read_status_fields(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def is_running(pid):
    try:
        return read_status_fields(pid)[0] != "Z"
    except OSError:
        return False


def test_exports_run_in_children_that_exit(task_processes, graph, client, tmp_path):
    client.download_results("latest", tmp_path)
    search_pid = task_processes[messages.RunSearch][0]
    for task_type in (messages.ExplainGraph, messages.WriteBundle, messages.PresentGraph):
        pid, parent_pid, niceness = task_processes[task_type]
        assert (parent_pid, niceness) == (search_pid, int(read_status_fields(search_pid)[16]))
        wait_until(lambda pid=pid: not is_running(pid))


def test_failed_fork_costs_only_time(graph, client, tmp_path, monkeypatch):
    async def refuse_fork(run_fork_task):
        raise BlockingIOError

    monkeypatch.setattr(forking_pool, "start_forked_worker", refuse_fork)
    assert client.download_results("latest", tmp_path).document == graph


def test_reader_outlives_the_search_worker_and_is_replaced(task_processes, graph, client):
    assert client.list_edges().edges == graph.edges
    search_pid, (pid, parent_pid, niceness) = (
        task_processes[messages.RunSearch][0],
        task_processes[messages.ListEdges],
    )
    assert (parent_pid, niceness) == (search_pid, os.nice(0))
    os.kill(search_pid, signal.SIGKILL)
    wait_until(lambda: not is_running(search_pid))
    # The search had no set of this size, so the reader must compute the test and commit it.
    key = build_test_key(*graph.variables[:2], graph.variables[2:])
    assert client.find_tests(graph.roster_version, [key]) == [None]
    decided = client.decide_tests(graph.roster_version, [key])
    assert task_processes[messages.ComputeTests][0] == pid
    assert client.find_tests(graph.roster_version, [key]) == decided
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_running(pid))
    assert client.list_separations(limit=1).separations == graph.separated[:1]


def test_previous_reader_keeps_serving_its_graph(task_processes, cluster, create_site, graph, client):
    search_id = client.list_edges().search_id
    previous_pid = task_processes[messages.ListEdges][0]
    create_site().start()
    newer = cluster.wait_for_graph(cluster.submit_search(max_depth=1))
    assert client.list_edges().edges == newer.edges
    assert task_processes[messages.ListEdges][0] != previous_pid
    assert client.list_separations(limit=1, search_id=search_id).separations == graph.separated[:1]
    assert task_processes[messages.ListSeparations][0] == previous_pid
