"""Seeded faults on the nodes of a local cluster."""

import random
import shutil
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Literal

from fedcausal.simulation.local_cluster import LocalCluster
from fedcausal.simulation.node import Node

FaultKind = Literal["kill", "pause", "empty_disk", "old_disk"]
Target = Literal["leader", "replica", "site"]

_KINDS: tuple[FaultKind, ...] = ("kill", "kill", "kill", "pause", "pause", "empty_disk", "old_disk")
_TARGETS: tuple[Target, ...] = ("leader", "replica", "site", "site")
_FIRST_MEAN_GAP = 0.1
# Each gap is longer than the last by this factor, so that a pass of any length finishes eventually.
_GAP_GROWTH = 1.15
_MAX_DOWNTIME = 4.0


@dataclass(frozen=True)
class Fault:
    kind: FaultKind
    node_name: str
    downtime: float


class FaultInjector:
    """Injects faults while its context is open. The seed fixes the schedule; timing decides what it hits."""

    def __init__(
        self, cluster: LocalCluster, seed: int, report_fault: Callable[[Fault], None] = lambda fault: None
    ) -> None:
        self.faults: list[Fault] = []
        self._cluster = cluster
        self._random = random.Random(seed)
        self._report_fault = report_fault
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(len(cluster.nodes) + 1)
        self._recoveries: dict[Node, Future[None]] = {}

    def __enter__(self) -> "FaultInjector":
        """The first fault is injected before this returns, so that no search is too short to meet one."""
        self._inject_next_fault()
        self._schedule = self._executor.submit(self._run_schedule)
        return self

    def __exit__(self, *exception: object) -> None:
        """Every node is running again afterwards."""
        self._stop_event.set()
        self._schedule.result()
        self._executor.shutdown()

    def _run_schedule(self) -> None:
        mean_gap = _FIRST_MEAN_GAP
        while not self._stop_event.wait(self._random.uniform(0.2, 1.8) * mean_gap):
            mean_gap *= _GAP_GROWTH
            self._inject_next_fault()
        for recovery in self._recoveries.values():
            recovery.result()

    def _inject_next_fault(self) -> None:
        """Do nothing if the drawn node has not recovered from its last fault."""
        kind, target = self._random.choice(_KINDS), self._random.choice(_TARGETS)
        downtime = self._random.uniform(0, _MAX_DOWNTIME)
        nodes = self._cluster.sites if target == "site" else self._cluster.replicas
        node = self._random.choice(list(nodes.values()))
        node = (target == "leader" and self._cluster.find_leader()) or node
        if recovery := self._recoveries.get(node):
            if not recovery.done():
                return
            recovery.result()
        if target != "site" and kind in ("empty_disk", "old_disk") and not self._is_cluster_healthy():
            # The replicated log survives one bad disk at a time.
            kind = "kill"
        fault = Fault(kind, node.name, downtime)
        self.faults.append(fault)
        self._report_fault(fault)
        self._inject_fault(node, kind, "state" if target == "site" else "data")
        self._recoveries[node] = self._executor.submit(self._recover_node, node, downtime)

    def _is_cluster_healthy(self) -> bool:
        reports = self._cluster.get_health().values()
        healthy_count = sum(health.has_quorum and not health.is_degraded for health in reports)
        return healthy_count == len(self._cluster.replicas)

    def _inject_fault(self, node: Node, kind: FaultKind, disk_name: str) -> None:
        if kind == "pause":
            node.pause()
            return
        if node.get_exit_code() is not None:
            # Leave a node that crashed by itself for `LocalCluster.check_nodes` to report.
            return
        node.kill()
        disk, old_disk = node.directory / disk_name, node.directory / f"{disk_name}.old"
        if kind != "kill":
            shutil.rmtree(disk, ignore_errors=True)
        elif disk.exists() and not old_disk.exists():
            shutil.copytree(disk, old_disk)
        if kind == "old_disk" and old_disk.exists():
            old_disk.rename(disk)

    def _recover_node(self, node: Node, downtime: float) -> None:
        self._stop_event.wait(downtime)
        node.resume()
        node.start()
