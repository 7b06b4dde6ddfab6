"""Seeded faults on the nodes of a run on this machine."""

import contextlib
import os
import random
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from checker import operations
from checker.history import Condition, Fault, Report
from checker.plan import CLONE_SUFFIX
from checker.supervisor import Supervisor
from fedcausal.protocol.errors import UnavailableError
from fedcausal.site.lifecycle import enrolment
from fedcausal.site.storage.directory import SiteDirectory

SITE_TIMEOUT = 5.0
_DISK_KINDS = ("empty_disk", "old_disk", "corrupt_disk")
_PROCESS_KINDS = ("kill", "kill", "pause", "pause")
_MAX_DOWNTIME = 4.0
_WITHDRAWAL_TIMEOUT = 5.0
# In seconds. Frequent faults overlap; rare ones leave time for searches, disk faults and re-reads.
_MEAN_FAULT_GAPS = (1.0, 2.5, 1.6)
# The chance that a fault comes with a full disk, an added cohort or a clone.
_EXTRA_FAULT_PROBABILITY = 0.35
_NIGHTS_PER_ADDITION = 2


class FaultSchedule:
    def __init__(self, supervisor: Supervisor) -> None:
        self._supervisor = supervisor
        self._directory, self._plan = supervisor.directory, supervisor.plan
        self._recorder, self._recoveries = supervisor.recorder, supervisor.recoveries
        self._random = supervisor.random
        self._extra_random = random.Random(f"{self._plan.seed} extra faults")
        self._has_corrupt_replica = False
        self._next_night = 0
        self._replacement: Future[bool] | None = None
        # How many more replicas may restart until the replacement is complete; None at any other time.
        self._restart_allowance: int | None = None

    def inject_mixed_faults(
        self, should_stop: Callable[[], bool], inject_impairment: Callable[[], None] = lambda: None
    ) -> None:
        for site in self._random.sample(self._plan.eligible_sites, 2):
            self._directory.get_crash_trigger_path(site).write_bytes(bytes(self._random.randrange(3)))
        if self._random.random() < 0.3:
            self._stop_sites()
        actions = [self._fault_leader, self._fault_replica, self._fault_site, self._fault_workers]
        actions += [self._stop_sites, self.refresh_snapshot, self._withdraw_randomly]
        extra_actions = [self._fill_replica_disks, self._fill_site_disk, self.add_cohorts, self._clone_site]
        mean_gap = _MEAN_FAULT_GAPS[self._plan.seed % len(_MEAN_FAULT_GAPS)]
        replacement_time = time.time() + self._extra_random.uniform(0, 30)
        while not should_stop():
            self._supervisor.wait_and_recover(self._random.expovariate(1 / mean_gap))
            if time.time() > replacement_time:
                self._advance_replacement()
            self._random.choices(actions, weights=[4, 6, 8, 2, 1, 2, 1])[0]()
            if self._extra_random.random() < _EXTRA_FAULT_PROBABILITY:
                self._extra_random.choice(extra_actions)()
            inject_impairment()
        while self._replacement and not self._replacement.done():
            self._supervisor.wait_and_recover(0.1)

    def inject_faults_that_keep_records(self, should_stop: Callable[[], bool]) -> None:
        """A fit needs the records of its graph, so no site refreshes, withdraws or loses its directory."""
        actions = [self._fault_leader, self._fault_replica, lambda: self._fault_site(may_wipe=False)]
        while not should_stop():
            self._supervisor.wait_and_recover(self._random.expovariate(1 / max(_MEAN_FAULT_GAPS)))
            self._random.choices([*actions, self._fault_workers], weights=[4, 4, 8, 1])[0]()

    def inject_site_failures(self, should_stop: Callable[[], bool], failures_per_site_hour: float) -> None:
        """Half of the failed sites stay down past the site timeout."""
        rate = failures_per_site_hour * len(self._plan.eligible_sites) / 3600
        while not should_stop():
            site = self._random.choice(self._plan.eligible_sites)
            self._supervisor.fault_node(site, "kill", self._random.uniform(0, 2 * SITE_TIMEOUT))
            self._supervisor.wait_and_recover(self._random.expovariate(rate))

    def add_cohorts(self) -> None:
        site = self._extra_random.choice(self._plan.growing_sites)
        if self.is_site_ready(site):
            self._add_records(site)

    def _add_records(self, site: str) -> None:
        if not self._plan.night_count:
            operations.add_cohorts(self._directory, self._recorder, site)
        elif paths := self._directory.get_night_paths(site, self._plan.night_count)[self._next_night :]:
            self._next_night += _NIGHTS_PER_ADDITION
            operations.add_cohorts(self._directory, self._recorder, site, paths[:_NIGHTS_PER_ADDITION])

    def take_snapshot(self, path: Path) -> None:
        if (site := self._plan.refreshing_site) not in self._recoveries:
            operations.refresh_export(self._directory, self._recorder, site, path)

    def _fault_leader(self) -> None:
        self._fault_replica(self._supervisor.find_leader())

    def _fault_replica(self, leader: str | None = None) -> None:
        name = self._random.choice(list(self._supervisor.members))
        kind = self._random.choice([*_PROCESS_KINDS, *_DISK_KINDS])
        # The fault model is one bad replica disk at a time, and corruption can stay undetected.
        if kind in _DISK_KINDS and not self._are_disks_intact():
            kind = "kill"
        # With a member gone for good, a further lost voter would pause writes until an operator's override.
        if kind != "pause" and self._restart_allowance is not None:
            kind = "kill" if self._restart_allowance else "pause"
            self._restart_allowance = 0
        self._has_corrupt_replica |= kind == "corrupt_disk"
        downtime = self._random.uniform(0, _MAX_DOWNTIME)
        self._supervisor.fault_node(leader or name, kind, downtime, leader is not None)

    def _are_disks_intact(self) -> bool:
        return not self._has_corrupt_replica and self._supervisor.is_cluster_healthy()

    def _fault_site(self, may_wipe: bool = True) -> None:
        site = self._random.choice(self._plan.eligible_sites)
        wipe = self._supervisor.choose_wipe(site) if may_wipe else "empty_disk"
        kind = self._random.choice([*_PROCESS_KINDS, *_DISK_KINDS, wipe])
        max_downtime = self._random.choice([1, 2.5]) * _MAX_DOWNTIME
        self._supervisor.fault_node(site, kind, self._random.uniform(0, max_downtime))

    def _stop_sites(self) -> None:
        """Stop more sites than any quorum allows, for longer than the site timeout."""
        sites = self._plan.eligible_sites
        for site in self._random.sample(sites, len(sites) // 2 + 1):
            self._supervisor.fault_node(site, "kill", SITE_TIMEOUT + self._random.uniform(1, 5))

    def _fault_workers(self) -> None:
        leader, kind = self._supervisor.find_leader(), self._random.choice(["kill_workers", "pause_workers"])
        if leader is None or "workers" in self._recoveries:
            return
        worker_ids, downtime = self._supervisor.list_child_ids(leader), self._random.uniform(0, _MAX_DOWNTIME)
        self._recorder.record_event(Fault(time.time(), kind, leader, downtime, True, f"{worker_ids}"))
        self._recoveries["workers"] = time.time() + downtime, lambda: self._resume_workers(leader)
        for worker_id in worker_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(worker_id, signal.SIGKILL if kind == "kill_workers" else signal.SIGSTOP)

    def _resume_workers(self, replica_id: str) -> None:
        if node := self._supervisor.nodes.get(replica_id):
            # A paused replica resumes its whole process group later.
            _, recover = self._recoveries.get(replica_id, (0, None))
            if recover != node.resume:
                node.resume()

    def refresh_snapshot(self) -> None:
        """Freeze either of the two exports, so the site can also return to an earlier snapshot."""
        first_path = self._directory.get_export_path(self._plan.refreshing_site)
        self.take_snapshot(self._random.choice([self._directory.refreshed_export_path] * 3 + [first_path]))

    def _withdraw_randomly(self) -> None:
        is_offline = self._plan.has_impairments and self._extra_random.random() < 0.5
        self.withdraw_site(self._random.uniform(1, 8), is_offline)

    def withdraw_site(self, downtime: float, is_offline: bool) -> None:
        """With `is_offline`, the service is stopped first, and starts again with the next approval."""
        site = self._plan.withdrawing_site
        if "approval" in self._recoveries or site in self._recoveries:
            return
        path = self._directory.get_site_directory(site)
        approval = enrolment.get_default_approval(path)
        if is_offline:
            self._supervisor.fault_node(site, "kill", downtime)
        self._recorder.record_event(
            Fault(time.time(), "withdrawal", site, downtime, detail="offline" * is_offline)
        )

        def run_withdrawal() -> float | None:
            """Return when the coordinator confirmed it."""
            with contextlib.suppress(UnavailableError):
                enrolment.withdraw_site(path, _WITHDRAWAL_TIMEOUT)
                return time.time()
            return None

        # The command waits for a quorum, which may need this thread to restart a replica.
        executor = ThreadPoolExecutor(1)
        confirmation = executor.submit(run_withdrawal)
        executor.shutdown(wait=False)
        while not SiteDirectory(path).read_config().is_withdrawn and not confirmation.done():
            time.sleep(0.005)
        start = time.time()

        def approve_study() -> None:
            if not confirmation.done():
                self._recoveries["approval"] = time.time(), approve_study
                return
            self._recorder.record_event(Condition("withdrawn", site, start, time.time()))
            if confirmed_time := confirmation.result():
                self._recorder.record_event(
                    Condition("confirmed_withdrawal", site, confirmed_time, time.time())
                )
            enrolment.approve_study(path, approval)

        self._recoveries["approval"] = start + downtime, approve_study

    def _fill_replica_disks(self) -> None:
        """Fill the disk of one replica, usually the leader, or those of a majority."""
        if self._restart_allowance is not None:
            return
        leader, members = self._supervisor.find_leader(), list(self._supervisor.members)
        majority = self._extra_random.sample(members, len(members) // 2 + 1)
        names = self._extra_random.choice([majority, majority[:1], *[[leader or majority[0]]] * 2])
        downtime = self._extra_random.uniform(1, _MAX_DOWNTIME)
        for name in names:
            self._supervisor.fault_node(name, "full_disk", downtime, name == leader)

    def _fill_site_disk(self) -> None:
        """A growing site first adds its cohorts, so that it has answers to charge."""
        site = self._extra_random.choice([*self._plan.growing_sites, self._choose_site()])
        if self.is_site_ready(site):
            if site in self._plan.growing_sites:
                self._add_records(site)
            self._supervisor.fault_node(site, "full_disk", self._extra_random.uniform(2, 2 * SITE_TIMEOUT))

    def _clone_site(self) -> None:
        """Run a copy of a site's directory beside it, with the same secret, token and ledger."""
        rhos = self._plan.lifetime_rhos
        tight_site = min(rhos, key=rhos.__getitem__)
        site = self._extra_random.choice([tight_site, self._plan.refreshing_site, self._choose_site()])
        name, downtime = site + CLONE_SUFFIX, self._extra_random.uniform(5, 20)
        if name in self._supervisor.nodes or not self.is_site_ready(site):
            return
        node = self._supervisor.nodes[site]
        node.pause()
        # A file can still be renamed before the pause takes effect.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(node.directory, self._directory.get_site_directory(name))
        self._recorder.record_event(Report("directory_copy", name, now := time.time(), now, ""))
        node.resume()
        self._supervisor.start_node(name)
        self._recoveries[name] = time.time() + downtime, lambda: self._supervisor.remove_node(name)

    def _choose_site(self) -> str:
        return self._extra_random.choice(self._plan.eligible_sites)

    def is_site_ready(self, site: str) -> bool:
        """A wiped site is ready once it has its approval and its cohorts again."""
        directory = SiteDirectory(self._directory.get_site_directory(site))
        is_enrolled = self._supervisor.is_running(site) and directory.config_path.exists()
        if not is_enrolled or (config := directory.read_config()).approval is None:
            return False
        return not any(directory.list_missing_cohorts(item.cohorts) for item in config.list_snapshots())

    def _advance_replacement(self) -> None:
        """Once in a run, delete a replica for good and replace it through the log, while faults go on."""
        supervisor = self._supervisor
        if self._replacement is None and self._are_disks_intact():
            leader = supervisor.find_leader()
            name = self._extra_random.choice([leader, None]) or self._extra_random.choice(
                [*supervisor.members]
            )
            self._recorder.record_event(Fault(time.time(), "replacement", name, was_leader=name == leader))
            operations.create_spare_replica(self._directory)
            supervisor.swap_in_spare(name)
            self._restart_allowance = len(supervisor.members) // 2 - 1
            executor = ThreadPoolExecutor(1)
            self._replacement = executor.submit(
                operations.replace_replica, self._directory, self._recorder, name
            )
            executor.shutdown(wait=False)
        elif self._restart_allowance is not None and supervisor.is_cluster_healthy():
            self._restart_allowance = None
