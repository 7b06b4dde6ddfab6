"""Starts, faults and recovers the processes of a run on this machine."""

import contextlib
import math
import os
import random
import resource
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker.analyst import Analyst
from checker.history import Condition, Fault, Recorder
from checker.plan import CLONE_SUFFIX, RunDirectory
from fedcausal.simulation.node import Node

_TICK = 0.02


class Supervisor:
    """Single-threaded. The seed fixes the draws; timing decides what each one hits."""

    def __init__(self, directory: RunDirectory, recorder: Recorder) -> None:
        self.directory, self.recorder = directory, recorder
        self.plan = directory.read_plan()
        self.random = random.Random(f"{self.plan.seed} faults")
        self.nodes: dict[str, Node] = {}
        # The URL of each member, by replica id.
        self.members = dict(self.plan.replica_urls)
        # The name of each faulted node, worker or approval, with when and how it recovers.
        self.recoveries: dict[str, tuple[float, Callable[[], None]]] = {}
        self._full_disks: set[str] = set()
        (directory.path / "logs").mkdir()
        # A node does not have the working directory on its module path.
        paths = [*os.environ.get("PYTHONPATH", "").split(os.pathsep), str(Path(__file__).parent.parent)]
        os.environ["PYTHONPATH"] = os.pathsep.join(dict.fromkeys(filter(None, paths)))

    def close(self) -> None:
        for node in self.nodes.values():
            node.kill()

    def start_node(self, name: str, is_upgraded: bool = False) -> None:
        directory = self.directory
        is_replica = name in self.plan.all_replica_urls
        path = directory.get_replica_directory(name) if is_replica else directory.get_site_directory(name)
        arguments = ["checker.node_main", directory.path, name]
        arguments += ["--earlier-release"] if self.plan.earlier_python and not is_upgraded else []
        self.nodes[name] = Node(name, path, arguments, directory.path / "logs" / name)
        self.nodes[name].start()

    def upgrade_node(self, name: str) -> None:
        self.recorder.record_event(Fault(time.time(), "upgrade", name))
        self.nodes[name].kill()
        self.start_node(name, is_upgraded=True)

    def remove_node(self, name: str) -> None:
        node = self.nodes.pop(name)
        node.kill()
        shutil.rmtree(node.directory)

    def swap_in_spare(self, name: str) -> None:
        """Delete the member `name` and start the spare, whose directory must exist."""
        self.remove_node(name)
        del self.members[name]
        self.start_node(self.plan.spare_replica)
        self.members[self.plan.spare_replica] = self.plan.spare_address.url

    def wait_and_recover(self, duration: float) -> None:
        deadline = time.time() + duration
        while True:
            self._restart_exited_nodes()
            for name in [name for name, (due, _) in self.recoveries.items() if due <= time.time()]:
                self.recoveries.pop(name)[1]()
            if time.time() >= deadline:
                return
            time.sleep(_TICK)

    def wait_until(self, predicate: Callable[[], object], timeout: float = math.inf) -> bool:
        """Return whether `predicate` became true in time."""
        deadline = time.time() + timeout
        while not (is_true := bool(predicate())) and time.time() < deadline:
            self.wait_and_recover(0.1)
        return is_true

    def run_concurrently(self, function: Callable[[], object]) -> None:
        """Keep recovering nodes until `function` returns."""
        with ThreadPoolExecutor(1) as executor:
            completion = executor.submit(function)
            self.wait_until(completion.done)
            completion.result()

    def end_faults(self) -> None:
        for site in self.plan.eligible_sites:
            self.directory.get_crash_trigger_path(site).unlink(missing_ok=True)
        self.wait_and_recover(0.1)
        while self.recoveries:
            # In order of insertion, so that a recovery which postpones itself holds up no other.
            self.recoveries.pop(next(iter(self.recoveries)))[1]()
            time.sleep(_TICK)

    def get_health(self) -> dict[str, dict[str, object]]:
        """Return the health of each member that has no fault and responds."""
        credential = self.directory.read_credential("analyst")
        with contextlib.closing(Analyst("observer", credential, self.recorder, 0)) as analyst:
            return {
                name: health
                for name, url in self.members.items()
                if name not in self.recoveries
                and (health := analyst.send_request(url, "GET", "/health", timeout=0.5))
            }

    def find_leader(self) -> str | None:
        return next((name for name, health in self.get_health().items() if health["role"] == "leader"), None)

    def is_cluster_healthy(self) -> bool:
        reports = self.get_health().values()
        healthy_count = sum(bool(health["has_quorum"]) and not health["is_degraded"] for health in reports)
        return healthy_count == len(self.members)

    def is_running(self, name: str) -> bool:
        return name not in self.recoveries and self.nodes[name].get_exit_code() is None

    def list_child_ids(self, name: str) -> list[int]:
        child_ids = []
        with contextlib.suppress(OSError, KeyError):
            for path in Path(f"/proc/{self.nodes[name].get_pid()}").glob("task/*/children"):
                with contextlib.suppress(OSError):
                    child_ids += [int(text) for text in path.read_text().split()]
        return child_ids

    def fault_node(self, name: str, kind: str, downtime: float, was_leader: bool = False) -> None:
        node = self.nodes[name]
        if not self.is_running(name):
            return
        self.recorder.record_event(Fault(time.time(), kind, name, downtime, was_leader))
        if kind == "pause":
            node.pause()
            recover = node.resume
        elif kind == "full_disk":
            recover = self._fill_disk(name)
        else:
            node.kill()
            self._damage_disk(node, kind)
            recover = node.start
        self.recoveries[name] = time.time() + downtime, recover

    def choose_wipe(self, site: str) -> str:
        """A steward's command needs the site's configuration, so those sites lose only their state."""
        return "empty_disk" if site in (self.plan.refreshing_site, self.plan.withdrawing_site) else "wipe"

    def _fill_disk(self, name: str) -> Callable[[], None]:
        """With a file size limit of 0, every write to a file fails. It needs no privilege, unlike a mount."""
        self._limit_file_size([self.nodes[name].get_pid()], 0)
        self._full_disks.add(name)
        start = time.time()

        def free_disk() -> None:
            self.recorder.record_event(Condition("full_disk", name, start, time.time()))
            # Workers that started meanwhile have inherited the limit.
            self._limit_file_size([self.nodes[name].get_pid()], resource.RLIM_INFINITY)
            self._limit_file_size([*self.list_child_ids(name)], resource.RLIM_INFINITY)
            self._full_disks.remove(name)
            self.nodes[name].start()

        return free_disk

    def _limit_file_size(self, process_ids: list[int | None], byte_count: int) -> None:
        for process_id in filter(None, process_ids):
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(process_id, resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))

    def _restart_exited_nodes(self) -> None:
        for name, node in self.nodes.items():
            if (exit_code := node.get_exit_code()) is None:
                continue
            marker = self.directory.get_crash_trigger_path(name).with_suffix(".crashed")
            node.kill()
            if marker.exists():
                marker.unlink()
                kind = self.random.choice(["kill", "empty_disk", self.choose_wipe(name)])
                self.recorder.record_event(Fault(time.time(), "crash_at_release", name, detail=kind))
                self._damage_disk(node, kind)
            else:
                detail = f"exit code {exit_code}: {node.read_log_tail()[-1500:]}"
                self.recorder.record_event(Fault(time.time(), "unplanned_exit", name, detail=detail))
            if name not in self._full_disks and not name.endswith(CLONE_SUFFIX):
                self.recoveries[name] = time.time() + 0.2, node.start

    def _damage_disk(self, node: Node, kind: str) -> None:
        disk = node.directory / ("data" if node.name in self.members else "state")
        old_disk = self.directory.path / "old-disks" / node.name
        if kind == "kill" and disk.exists() and not old_disk.exists():
            shutil.copytree(disk, old_disk)
        elif kind == "corrupt_disk":
            self._corrupt_files(disk)
        elif kind != "kill":
            shutil.rmtree(node.directory if kind == "wipe" else disk, ignore_errors=True)
            if kind == "old_disk" and old_disk.exists():
                shutil.copytree(old_disk, disk)

    def _corrupt_files(self, disk: Path) -> None:
        """Overwrite 64 bytes at a few offsets in half of the files."""
        generator = random.Random(self.random.random())
        for path in sorted(disk.rglob("*")):
            if path.is_file() and (size := path.stat().st_size) and generator.random() < 0.5:
                with path.open("r+b") as file:
                    for _ in range(generator.randint(1, 4)):
                        file.seek(offset := generator.randrange(size))
                        file.write(generator.randbytes(min(64, size - offset)))
