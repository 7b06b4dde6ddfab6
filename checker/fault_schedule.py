"""Seeded faults on the nodes of a run on this machine."""

import contextlib
import os
import random
import shutil
import signal
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from checker.analyst import Analyst
from checker.history import Fault, Recorder
from checker.plan import RunDirectory
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.simulation.node import Node
from fedcausal.site import enrolment
from fedcausal.site.data.source import open_source
from fedcausal.site.snapshots import take_snapshot

SITE_TIMEOUT = 5.0
_DISK_KINDS = ("empty_disk", "old_disk", "corrupt_disk")
_PROCESS_KINDS = ("kill", "kill", "pause", "pause")
_MAX_DOWNTIME = 4.0
# In seconds. Frequent faults overlap; rare ones leave time for searches, disk faults and re-reads.
_MEAN_FAULT_GAPS = (1.0, 2.5, 1.6)
_TICK = 0.02


class FaultSchedule:
    """Single-threaded. The seed fixes the draws; timing decides what each one hits."""

    def __init__(self, directory: RunDirectory, nodes: dict[str, Node], recorder: Recorder) -> None:
        self._directory, self._nodes, self._recorder = directory, nodes, recorder
        self._plan = directory.read_plan()
        self.random = random.Random(f"{self._plan.seed} faults")
        # The name of each faulted node, worker or approval, with when and how it recovers.
        self._recoveries: dict[str, tuple[float, Callable[[], None]]] = {}
        self._has_corrupt_replica = False

    def inject_mixed_faults(self, should_stop: Callable[[], bool]) -> None:
        for site in self.random.sample(self._plan.eligible_sites, 2):
            self._directory.get_crash_trigger_path(site).write_text(str(self.random.randrange(3)))
        if self.random.random() < 0.3:
            self._stop_sites()
        actions = [self._fault_leader, self._fault_replica, self._fault_site, self._fault_workers]
        actions += [self._stop_sites, self._refresh_snapshot, self._withdraw_site]
        mean_gap = _MEAN_FAULT_GAPS[self._plan.seed % len(_MEAN_FAULT_GAPS)]
        while not should_stop():
            self.wait_and_recover(self.random.expovariate(1 / mean_gap))
            self.random.choices(actions, weights=[4, 6, 8, 2, 1, 2, 1])[0]()

    def inject_site_failures(self, should_stop: Callable[[], bool], failures_per_site_hour: float) -> None:
        """Half of the failed sites stay down past the site timeout."""
        rate = failures_per_site_hour * len(self._plan.eligible_sites) / 3600
        while not should_stop():
            site = self.random.choice(self._plan.eligible_sites)
            self.fault_node(site, "kill", self.random.uniform(0, 2 * SITE_TIMEOUT))
            self.wait_and_recover(self.random.expovariate(rate))

    def wait_and_recover(self, duration: float) -> None:
        deadline = time.time() + duration
        while True:
            self._restart_exited_nodes()
            for name in [name for name, (due, _) in self._recoveries.items() if due <= time.time()]:
                self._recoveries.pop(name)[1]()
            if time.time() >= deadline:
                return
            time.sleep(_TICK)

    def end_faults(self) -> None:
        for site in self._plan.eligible_sites:
            self._directory.get_crash_trigger_path(site).unlink(missing_ok=True)
        self.wait_and_recover(0.1)
        while self._recoveries:
            self._recoveries.popitem()[1][1]()

    def get_health(self) -> dict[str, dict[str, object]]:
        """Return the health of each replica that has no fault and responds."""
        credential = self._directory.read_credential("analyst")
        with closing(Analyst("observer", credential, self._recorder, 0)) as analyst:
            return {
                name: health
                for name, url in self._plan.replica_urls.items()
                if name not in self._recoveries
                and (health := analyst.send_request(url, "GET", "/health", timeout=0.5))
            }

    def find_leader(self) -> str | None:
        return next((name for name, health in self.get_health().items() if health["role"] == "leader"), None)

    def is_cluster_healthy(self) -> bool:
        reports = self.get_health().values()
        healthy_count = sum(bool(health["has_quorum"]) and not health["is_degraded"] for health in reports)
        return healthy_count == len(self._plan.replica_urls)

    def fault_node(self, name: str, kind: str, downtime: float, was_leader: bool = False) -> None:
        node = self._nodes[name]
        if name in self._recoveries or node.get_exit_code() is not None:
            return
        self._recorder.record_event(Fault(time.time(), kind, name, downtime, was_leader))
        if kind == "pause":
            node.pause()
        else:
            node.kill()
            self._damage_disk(node, kind)
        self._recoveries[name] = time.time() + downtime, node.resume if kind == "pause" else node.start

    def _fault_leader(self) -> None:
        self._fault_replica(self.find_leader())

    def _fault_replica(self, leader: str | None = None) -> None:
        name = self.random.choice(list(self._plan.replica_urls))
        kind = self.random.choice([*_PROCESS_KINDS, *_DISK_KINDS])
        # The fault model is one bad replica disk at a time, and corruption can stay undetected.
        if kind in _DISK_KINDS and (self._has_corrupt_replica or not self.is_cluster_healthy()):
            kind = "kill"
        self._has_corrupt_replica |= kind == "corrupt_disk"
        self.fault_node(leader or name, kind, self.random.uniform(0, _MAX_DOWNTIME), leader is not None)

    def _fault_site(self) -> None:
        site = self.random.choice(self._plan.eligible_sites)
        kind = self.random.choice([*_PROCESS_KINDS, *_DISK_KINDS, self._choose_wipe(site)])
        self.fault_node(site, kind, self.random.uniform(0, self.random.choice([1, 2.5]) * _MAX_DOWNTIME))

    def _choose_wipe(self, site: str) -> str:
        """A steward's command needs the site's configuration, so those sites lose only their state."""
        return "empty_disk" if site in (self._plan.refreshing_site, self._plan.withdrawing_site) else "wipe"

    def _stop_sites(self) -> None:
        """Stop more sites than any quorum allows, for longer than the site timeout."""
        sites = self._plan.eligible_sites
        for site in self.random.sample(sites, len(sites) // 2 + 1):
            self.fault_node(site, "kill", SITE_TIMEOUT + self.random.uniform(1, 5))

    def _fault_workers(self) -> None:
        leader, kind = self.find_leader(), self.random.choice(["kill_workers", "pause_workers"])
        if leader is None or "workers" in self._recoveries:
            return
        children = Path(f"/proc/{self._nodes[leader].get_pid()}").glob("task/*/children")
        with contextlib.suppress(OSError):
            worker_ids = [int(text) for path in children for text in path.read_text().split()]
            downtime = self.random.uniform(0, _MAX_DOWNTIME)
            self._recorder.record_event(Fault(time.time(), kind, leader, downtime, True, f"{worker_ids}"))
            self._recoveries["workers"] = time.time() + downtime, lambda: self._resume_workers(leader)
            for worker_id in worker_ids:
                os.kill(worker_id, signal.SIGKILL if kind == "kill_workers" else signal.SIGSTOP)

    def _resume_workers(self, replica_id: str) -> None:
        # A paused replica resumes its whole process group later.
        if replica_id not in self._recoveries:
            self._nodes[replica_id].resume()

    def _refresh_snapshot(self) -> None:
        """Freeze either of the two exports, so the site can also return to an earlier snapshot."""
        site, directory = self._plan.refreshing_site, self._directory
        path = self.random.choice([directory.refreshed_export_path] * 3 + [directory.get_export_path(site)])
        if site not in self._recoveries:
            self._recorder.record_event(Fault(time.time(), "new_snapshot", site, detail=path.name))
            dictionary = read_dictionary(directory.dictionary_path)
            take_snapshot(directory.get_site_directory(site), open_source(path, dictionary), dictionary)

    def _withdraw_site(self) -> None:
        site, downtime = self._plan.withdrawing_site, self.random.uniform(1, 8)
        path = self._directory.get_site_directory(site)
        if "approval" not in self._recoveries and site not in self._recoveries:
            approval = enrolment.get_default_approval(path)
            self._recorder.record_event(Fault(time.time(), "withdrawal", site, downtime))
            enrolment.withdraw_site(path)
            self._recoveries["approval"] = (
                time.time() + downtime,
                lambda: enrolment.approve_study(path, approval),
            )

    def _restart_exited_nodes(self) -> None:
        for name, node in self._nodes.items():
            if (exit_code := node.get_exit_code()) is None:
                continue
            marker = self._directory.get_crash_trigger_path(name).with_suffix(".crashed")
            node.kill()
            if marker.exists():
                marker.unlink()
                kind = self.random.choice(["kill", "empty_disk", self._choose_wipe(name)])
                self._recorder.record_event(Fault(time.time(), "crash_at_release", name, detail=kind))
                self._damage_disk(node, kind)
            else:
                detail = f"exit code {exit_code}: {node.read_log_tail()[-1500:]}"
                self._recorder.record_event(Fault(time.time(), "unplanned_exit", name, detail=detail))
            self._recoveries[name] = time.time() + 0.2, node.start

    def _damage_disk(self, node: Node, kind: str) -> None:
        disk = node.directory / ("data" if node.name in self._plan.replica_urls else "state")
        old_disk = self._directory.path / "old-disks" / node.name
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
