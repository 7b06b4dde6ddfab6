"""One run on this machine, with a process for each replica and site."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec

from checker.fault_schedule import SITE_TIMEOUT, FaultSchedule
from checker.history import Recorder
from checker.plan import RunDirectory, RunPlan
from checker.study import StudySize, prepare_run
from checker.workload import FIRST_SEARCH_ID, Workload
from fedcausal.coordinator.setup import ReplicaAddress
from fedcausal.simulation.local_cluster import reserve_port
from fedcausal.simulation.node import Node

Profile = Literal["none", "mixed", "site_failures", "failover"]

# 6,000 times the expected 2% an hour. At 100 times, most runs would end before any site failed.
SITE_FAILURES_PER_HOUR = 120.0
_MAX_DURATION = 80.0
_FAILOVER_ROUND_COUNT = 4
_FAILOVER_DOWNTIME = 6.0
_HEALTH_TIMEOUT = 60.0


class RunOptions(msgspec.Struct, frozen=True):
    profile: Profile = "mixed"
    # Faults and submissions start together, and end this many seconds after the first graph is read.
    duration: float = 25.0
    reader_count: int = 20
    size: StudySize = StudySize()


def record_run(directory: RunDirectory, seed: int, options: RunOptions) -> None:
    """Even seeds have 3 replicas, and odd seeds 5."""
    with contextlib.ExitStack() as stack:
        addresses = [
            ReplicaAddress("127.0.0.1", reserve_port(stack), reserve_port(stack))
            for _ in range(5 if seed % 2 else 3)
        ]
        nodes = _create_nodes(directory, prepare_run(directory, seed, options.size, addresses))
        recorder = stack.enter_context(contextlib.closing(Recorder(directory.history_directory, "analysts")))
        for node in nodes.values():
            stack.callback(node.kill)
            node.start()
        workload = Workload(directory, recorder, options.reader_count, SITE_TIMEOUT)
        stack.callback(workload.abort)
        schedule = FaultSchedule(directory, nodes, recorder)
        workload.wait_for_sites()
        workload.start_readers()
        _run_profile(workload, schedule, options)
        schedule.end_faults()
        with ThreadPoolExecutor(1) as executor:
            completion = executor.submit(workload.finish)
            while not completion.done():
                schedule.wait_and_recover(0.1)
            completion.result()


def _create_nodes(directory: RunDirectory, plan: RunPlan) -> dict[str, Node]:
    paths = {name: directory.get_replica_directory(name) for name in plan.replica_urls}
    paths |= {name: directory.get_site_directory(name) for name in plan.lifetime_rhos}
    (directory.path / "logs").mkdir()
    # A node does not have the working directory on its module path.
    root, module_path = str(Path(__file__).parent.parent), os.environ.get("PYTHONPATH", "").split(os.pathsep)
    os.environ["PYTHONPATH"] = os.pathsep.join(dict.fromkeys(filter(None, [*module_path, root])))
    return {
        name: Node(name, path, ["checker.node_main", directory.path, name], directory.path / "logs" / name)
        for name, path in paths.items()
    }


def _run_profile(workload: Workload, schedule: FaultSchedule, options: RunOptions) -> None:
    if options.profile == "failover":
        _interrupt_searches(workload, schedule)
        return
    workload.start_writers()
    deadline = time.time() + _MAX_DURATION

    def should_stop() -> bool:
        return time.time() > min(deadline, workload.first_graph_time + options.duration)

    if options.profile == "mixed":
        schedule.inject_mixed_faults(should_stop)
    elif options.profile == "site_failures":
        schedule.inject_site_failures(should_stop, SITE_FAILURES_PER_HOUR)
    else:
        while not should_stop():
            schedule.wait_and_recover(0.1)


def _interrupt_searches(workload: Workload, schedule: FaultSchedule) -> None:
    """After one undisturbed search, kill or pause the leader just after each submission."""
    with (
        contextlib.closing(workload.create_analyst("official")) as analyst,
        ThreadPoolExecutor(1) as executor,
    ):
        for index in range(1 + _FAILOVER_ROUND_COUNT):
            deadline = time.time() + _HEALTH_TIMEOUT
            while not schedule.is_cluster_healthy() and time.time() < deadline:
                schedule.wait_and_recover(0.2)
            # A restarted replica needs this long to start its spare worker.
            schedule.wait_and_recover(3.0)
            leader, search_id = schedule.find_leader(), f"failover-{index}" if index else FIRST_SEARCH_ID
            settings = {"thresholds": {"alpha": 0.01 / (1 + index)}, "quorum": {"record_fraction": 0.6}}
            workload.submit_search(analyst, search_id, settings)
            if index and leader:
                time.sleep(schedule.random.uniform(0, 0.05))
                schedule.fault_node(leader, ("pause", "kill")[index % 2], _FAILOVER_DOWNTIME, was_leader=True)
            completion = executor.submit(workload.wait_for_search, analyst, search_id)
            deadline = time.time() + _HEALTH_TIMEOUT
            while not completion.done():
                schedule.wait_and_recover(0.1)
                if time.time() > deadline:
                    workload.abort()
                    raise TimeoutError(f"search {search_id} did not finish within {_HEALTH_TIMEOUT:g} s")
            completion.result()
