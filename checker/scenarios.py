"""Scripted sequences of faults under load, each with seeded choices."""

import shutil
import time
from collections.abc import Callable
from contextlib import closing

import msgspec

from checker import operations, stewards
from checker.analyst import READ_TIMEOUT, Analyst
from checker.fault_schedule import FaultSchedule
from checker.history import Condition, ConditionKind, Fault, Report
from checker.impairments import CLOCK_OFFSETS, DAY, Impairments
from checker.probes import MAX_WRITE_GAP
from checker.supervisor import Supervisor
from checker.workload import SCHEDULE_NAME, Workload

_STEP_TIMEOUT = 90.0
_SLOW_PART_COUNT = 4
# Longer than the 10 s after which a stopped worker is replaced.
_SLOW_PART_DURATION = 16.0
_REPLICA_SLOW_KINDS: tuple[ConditionKind, ...] = ("slow_disk", "hung_disk", "delayed_link", "capped_link")
_SLOW_PARTS: list[tuple[str, ConditionKind]] = [
    *((role, kind) for role in ("leader", "follower") for kind in _REPLICA_SLOW_KINDS),
    ("leader", "stopped_workers"),
    ("site", "capped_link"),
    ("site", "hung_disk"),
]
# 1 Mbit/s, which the replicas' own traffic need not fill.
_MODERATE_BYTES_PER_SECOND = 125_000
# A leader first expires unused data 60 s into its term.
_EXPIRY_DELAY = 66.0
_REPAIR_BYTES_PER_SECOND = 400_000
# For a site to start, if it was down, and to send a new offer.
_RELEASE_DELAY = 15.0
_LOST_ADDITION_COUNT = 8
# Four replicas wait 10 s for the fifth.
_RESTART_TIMEOUT = 30.0
_LATE_RESTART_DELAY = 15.0
_PENDING_SEARCH_ID = "pending"
# Long enough for an election, and for a replica that is cut off to miss writes and lose its leader.
_PARTITION_DURATION = 6.0


class Scenarios:
    """`restart_workload` audits the cluster, calls its argument, and starts a new workload."""

    def __init__(
        self,
        supervisor: Supervisor,
        workload: Workload,
        restart_workload: Callable[[Callable[[], None]], Workload],
    ) -> None:
        self._supervisor, self._workload, self._restart_workload = supervisor, workload, restart_workload
        self._directory, self._plan = supervisor.directory, supervisor.plan
        self._recorder, self._random = supervisor.recorder, supervisor.random
        self._faults, self._impairments = FaultSchedule(supervisor), Impairments(supervisor)
        self._wait_until(lambda: workload.first_graph_time < time.time(), "the first graph")

    def slow_down_parts(self) -> None:
        """Slow one part at a time, each while all else is healthy."""
        for role, kind in self._random.sample(_SLOW_PARTS, _SLOW_PART_COUNT):
            leader = self._wait_for_health()
            follower = self._random.choice(sorted(self._supervisor.members.keys() - {leader}))
            name = {"leader": leader, "follower": follower, "site": self._plan.refreshing_site}[role]
            if kind == "stopped_workers":
                self._impairments.stop_workers(name, _SLOW_PART_DURATION, True, is_isolated=True)
            else:
                self._impairments.impair_node(name, kind, _SLOW_PART_DURATION, name == leader, True)
            # The sites then have new answers to charge and upload.
            if role == "site":
                self._faults.take_snapshot(self._directory.refreshed_export_path)
            else:
                self._faults.add_cohorts()
            self._wait_until(lambda: not self._supervisor.recoveries, "the end of the fault")
        leader, name = self._wait_for_health(), self._random.choice(sorted(self._supervisor.members))
        rate = {"link_bytes_per_second": _MODERATE_BYTES_PER_SECOND}
        self._impairments.impair_node(name, "capped_link", _SLOW_PART_DURATION, name == leader, True, **rate)
        self._wait_until(lambda: not self._supervisor.recoveries, "the end of the fault")

    def jump_clocks(self) -> None:
        """Jump clocks both ways, keep the leader's fast during its expiry, then let a day pass everywhere."""
        supervisor, leader = self._supervisor, self._wait_for_health()
        expiry_time = time.time() + _EXPIRY_DELAY
        self._workload.set_schedule()
        while time.time() < expiry_time - 40:
            # Shows which searches the schedule had not submitted yet.
            self._workload.list_scheduled_searches()
            name = self._random.choice([leader, leader, *supervisor.members, *self._plan.eligible_sites])
            self._impairments.impair_node(name, "clock_jump", self._random.uniform(2, 6), name == leader)
            self._random.choice([self._faults.add_cohorts, self._faults.refresh_snapshot])()
            supervisor.wait_and_recover(self._random.uniform(1, 3))
        self._wait_until(lambda: not supervisor.recoveries, "the end of the clock jumps")
        self._workload.list_scheduled_searches()
        offset, duration = max(CLOCK_OFFSETS), max(5.0, expiry_time - time.time())
        self._impairments.impair_node(leader, "clock_jump", duration, True, clock_offset=offset)
        supervisor.wait_and_recover(duration + 3)
        earlier_ids, start = self._workload.list_scheduled_searches(), time.time()
        for name in supervisor.members:
            self._impairments.set_fields(name, clock_offset=DAY)
        supervisor.wait_until(lambda: self._workload.list_scheduled_searches() != earlier_ids, 15.0)
        self._recorder.record_event(Condition("schedule_due", SCHEDULE_NAME, start, time.time()))

    def add_nights(self) -> None:
        """Add a cohort each second while the site and the leader fail. Then advance the site by 14 days."""
        supervisor, [site] = self._supervisor, self._plan.growing_sites
        for path in self._directory.get_night_paths(site, self._plan.night_count):
            operations.add_cohorts(self._directory, self._recorder, site, [path])
            kind = self._random.choice(["kill", "empty_disk", "old_disk", "clock_jump", "leader", *[""] * 15])
            if kind == "clock_jump":
                self._impairments.impair_node(site, "clock_jump", self._random.uniform(2, 5))
            elif kind == "leader" and (leader := supervisor.find_leader()) and not supervisor.recoveries:
                supervisor.fault_node(leader, self._random.choice(["kill", "pause"]), 2.0, True)
            elif kind not in ("", "leader"):
                supervisor.fault_node(site, kind, 0.5)
            supervisor.wait_and_recover(1.0)
        supervisor.end_faults()
        self._advance_to_release(site)

    def lose_additions(self) -> None:
        """Wipe a site after its first additions, and add only the others. Then advance it by 14 days."""
        supervisor, [site] = self._supervisor, self._plan.growing_sites
        for index, path in enumerate(self._directory.get_night_paths(site, self._plan.night_count)):
            if index == _LOST_ADDITION_COUNT:
                supervisor.fault_node(site, "wipe", 0.5)
                supervisor.wait_until(lambda: self._faults.is_site_ready(site), _STEP_TIMEOUT)
            operations.add_cohorts(self._directory, self._recorder, site, [path])
            supervisor.wait_and_recover(1.0)
        self._advance_to_release(site)

    def _advance_to_release(self, site: str) -> None:
        self._impairments.set_fields(site, clock_offset=14 * DAY)
        self._supervisor.wait_and_recover(_RELEASE_DELAY)
        start = time.time()
        self._supervisor.wait_and_recover(10.0)
        self._recorder.record_event(Condition("records_due", site, start, time.time()))

    def wipe_disks(self) -> None:
        """After compactions, empty every disk in turn. Each replica only has to vote before the next."""
        supervisor = self._supervisor
        for change_records in (self._faults.add_cohorts, self._faults.refresh_snapshot):
            change_records()
            supervisor.wait_and_recover(10.0)
        for name in self._random.sample(sorted(supervisor.members), len(supervisor.members)):
            start, earlier_digests = time.time(), operations.list_live_segments(self._directory)
            self._impairments.set_fields(name, link_bytes_per_second=_REPAIR_BYTES_PER_SECOND)
            supervisor.fault_node(name, "empty_disk", 0.0, name == supervisor.find_leader())
            self._wait_for_vote(name)
            segment_paths = (self._directory.get_replica_directory(name) / "data" / "segments").iterdir()
            stored_digests = {path.name for path in segment_paths}
            self._impairments.set_fields(name, link_bytes_per_second=0)
            absent = earlier_digests & operations.list_live_segments(self._directory) - stored_digests
            report = Report("absent_segments", name, start, time.time(), " ".join(sorted(absent)))
            self._recorder.record_event(report)
        self._restart_cluster()

    def _restart_cluster(self) -> None:
        """Kill every replica at once. Of five, one returns late, and writes must resume once it has."""
        supervisor, leader = self._supervisor, self._wait_for_health()
        late_id = self._random.choice([leader, *supervisor.members]) if len(supervisor.members) == 5 else ""
        for name in supervisor.members:
            supervisor.fault_node(name, "kill", _LATE_RESTART_DELAY * (name == late_id), name == leader)
        supervisor.wait_and_recover(_LATE_RESTART_DELAY * bool(late_id))
        start = time.time()
        supervisor.wait_until(supervisor.find_leader, _RESTART_TIMEOUT)
        supervisor.wait_and_recover(MAX_WRITE_GAP)
        self._recorder.record_event(Condition("full_restart", late_id, start, time.time()))

    def restore_backup(self) -> None:
        """Lose every replica after charges, graphs and an offline withdrawal that the backup lacks."""
        supervisor, directory = self._supervisor, self._directory
        supervisor.wait_and_recover(self._random.uniform(2, 8))
        # Without its workers, the leader cannot finish this search before the backup.
        self._impairments.stop_workers(self._wait_for_health(), 8.0, True)
        self._workload.try_submission(_PENDING_SEARCH_ID, {"kind": "exploratory"})
        backup_time = time.time()
        supervisor.run_concurrently(lambda: operations.write_backup(directory))
        self._faults.take_snapshot(directory.refreshed_export_path)
        self._faults.add_cohorts()
        supervisor.wait_and_recover(10.0)
        self._faults.withdraw_site(_STEP_TIMEOUT + 120, is_offline=True)
        supervisor.wait_and_recover(8.0)

        def replace_cluster() -> None:
            self._recorder.record_event(Fault(time.time(), "restore", next(iter(supervisor.members))))
            for name in supervisor.members:
                supervisor.nodes[name].kill()
            shutil.rmtree(directory.path / "replicas")
            operations.restore_backup(directory)
            self._recorder.record_event(Condition("rolled_back", "", backup_time, time.time()))
            for name in supervisor.members:
                supervisor.nodes[name].start()
            operations.reinstate_identities(directory)

        workload = self._restart_workload(replace_cluster)
        self._wait_for_health()
        workload.try_submission(_PENDING_SEARCH_ID, {"kind": "exploratory", "thresholds": {"alpha": 0.2}})
        site = self._plan.refreshing_site
        self._wait_until(lambda: workload.get_site_states().get(site) == "online", f"the offer of {site}")
        supervisor.fault_node(site, "empty_disk", 0.0)
        supervisor.wait_and_recover(3.0)
        self._faults.take_snapshot(directory.get_export_path(site))
        # Searches wait 30 s for the withdrawn site to confirm its offer.
        supervisor.wait_and_recover(35.0)
        stewards.confirm_spending(directory, self._plan.withdrawing_site)
        supervisor.end_faults()
        site = self._plan.withdrawing_site
        self._wait_until(lambda: workload.get_site_states().get(site) == "online", f"the offer of {site}")

    def upgrade_nodes(self) -> None:
        """Upgrade the replicas one at a time, then the sites. Up to two sites are upgraded too early."""
        supervisor, sites = self._supervisor, sorted(self._plan.lifetime_rhos)
        self._random.shuffle(sites)
        replicas = self._random.sample(sorted(supervisor.members), len(supervisor.members))
        early_count = self._random.randrange(3)
        for name in [*sites[:early_count], *replicas, *sites[early_count:]]:
            supervisor.wait_and_recover(self._random.uniform(0, 6 if name in replicas else 2))
            supervisor.upgrade_node(name)
            if name in replicas:
                self._wait_for_vote(name)
                # This replica's restart may move the leadership to either release.
                if self._random.random() < 0.3 and (leader := supervisor.find_leader()):
                    supervisor.fault_node(leader, "pause", 2.5, True)
                    self._wait_for_vote(leader)
        supervisor.wait_and_recover(25.0)

    def upgrade_sites_early(self) -> None:
        """Upgrade the sites under the only upgraded replica, and then let the earlier release lead again."""
        supervisor = self._supervisor
        first_id, *other_ids = self._random.sample(sorted(supervisor.members), len(supervisor.members))
        supervisor.upgrade_node(first_id)
        self._wait_for_vote(first_id)
        self._move_leadership({first_id})
        for site in self._plan.lifetime_rhos:
            supervisor.upgrade_node(site)
            supervisor.wait_and_recover(2.0)
        self._move_leadership(set(other_ids))
        supervisor.wait_and_recover(15.0)
        for name in other_ids:
            supervisor.upgrade_node(name)
            self._wait_for_vote(name)
        supervisor.wait_and_recover(10.0)

    def upgrade_sites_late(self) -> None:
        """This release has derived the plan, and runs fits, for sites of one with the same answer version."""
        self._supervisor.wait_and_recover(15.0)
        for site in self._random.sample(sorted(self._plan.lifetime_rhos), len(self._plan.lifetime_rhos)):
            self._supervisor.upgrade_node(site)
            self._supervisor.wait_and_recover(self._random.uniform(0, 3))
        self._supervisor.wait_and_recover(10.0)

    def _move_leadership(self, replica_ids: set[str]) -> None:
        def pause_other_leader() -> bool:
            if (leader := self._supervisor.find_leader()) and leader not in replica_ids:
                self._supervisor.fault_node(leader, "pause", 2.5, True)
                self._wait_for_vote(leader)
            return leader in replica_ids

        self._wait_until(pause_other_leader, f"a leader among {sorted(replica_ids)}")

    def force_removal(self) -> None:
        """Lose the quorum while a survivor holds every confirmed write, and remove the lost replicas."""
        supervisor = self._supervisor
        self._wait_for_health()
        # The command addresses the first replica. It survives, and may lag.
        first_id, *other_ids = sorted(supervisor.members, key=supervisor.members.__getitem__)
        self._random.shuffle(other_ids)
        lost_ids = other_ids[: len(supervisor.members) // 2]
        loses_majority = self._plan.seed % 4 >= 2
        if loses_majority:
            self._destroy_replicas(lost_ids)
        else:
            self._impairments.set_fields(first_id, is_partitioned=True)
        self._faults.add_cohorts()
        supervisor.wait_and_recover(_PARTITION_DURATION + self._random.uniform(0, 4))
        if loses_majority:
            # This write needs every remaining replica, so each then has all the earlier ones too.
            self._workload.set_schedule()
            self._destroy_replicas(other_ids[-1:])
            lost_ids.append(other_ids[-1])
        else:
            self._destroy_replicas(lost_ids)
            for name in supervisor.members.keys() - {first_id}:
                supervisor.fault_node(name, "kill", 0.0)
            self._impairments.set_fields(first_id, is_partitioned=False)
        supervisor.wait_and_recover(_PARTITION_DURATION)
        self._wait_until(lambda: supervisor.get_health().keys() == supervisor.members.keys(), "the survivors")
        start, arguments = time.time(), ("cluster", "remove-replica", "--force", *lost_ids)
        supervisor.run_concurrently(lambda: operations.run_command(self._directory, *arguments))
        for name in lost_ids:
            self._recorder.record_event(Report("forced_removal", name, start, time.time(), ""))
        self._faults.refresh_snapshot()
        supervisor.wait_and_recover(10.0)

    def _destroy_replicas(self, names: list[str]) -> None:
        for name in names:
            self._recorder.record_event(Fault(time.time(), "destruction", name))
            self._supervisor.remove_node(name)
            del self._supervisor.members[name]

    def override_from_minority(self) -> None:
        """A replica that is cut off removes the others by force, and then reaches them again.

        Only the operator reaches it meanwhile, because writes to both parts of a split cannot all be kept.
        """
        supervisor, leader = self._supervisor, self._wait_for_health()
        name = self._random.choice([leader, self._random.choice(sorted(supervisor.members))])
        url, other_ids = supervisor.members[name], sorted(supervisor.members.keys() - {name})
        self._recorder.record_event(Fault(time.time(), "minority_override", name, was_leader=name == leader))
        self._impairments.set_fields(name, is_partitioned=True, is_cut_off_from_sites=True)
        supervisor.wait_and_recover(_PARTITION_DURATION)
        start, admin = time.time(), self._directory.read_credential("admin")
        with closing(Analyst(operations.OPERATOR_NAME, admin, self._recorder, 0)) as operator:
            operator.send_request(url, "POST", "/v1/cluster/forced-removals", {"replica_ids": other_ids})
        self._recorder.unreachable_urls.add(url)
        self._faults.add_cohorts()
        # Requests that the replica has already received time out.
        supervisor.wait_and_recover(READ_TIMEOUT)
        supervisor.run_concurrently(lambda: operations.send_override(self._directory, name, other_ids))
        self._impairments.set_fields(name, is_partitioned=False)
        supervisor.wait_and_recover(2 * MAX_WRITE_GAP)
        self._recorder.record_event(Condition("minority_override", name, start, time.time()))
        supervisor.nodes[name].kill()
        operations.create_spare_replica(self._directory)
        supervisor.swap_in_spare(name)
        self._impairments.set_fields(name, is_cut_off_from_sites=False)
        supervisor.run_concurrently(lambda: operations.replace_replica(self._directory, self._recorder, name))

    def _wait_for_vote(self, name: str) -> None:
        def is_voter() -> bool:
            return self._supervisor.get_health().get(name, {}).get("role") in ("leader", "follower")

        self._wait_until(is_voter, f"the vote of {name}")

    def _wait_for_health(self) -> str:
        """Return the leader."""
        self._wait_until(self._supervisor.is_cluster_healthy, "a healthy cluster")
        return self._supervisor.find_leader() or self._wait_for_health()

    def _wait_until(self, predicate: Callable[[], object], description: str) -> None:
        if not self._supervisor.wait_until(predicate, _STEP_TIMEOUT):
            health = msgspec.json.encode(self._supervisor.get_health()).decode()
            raise TimeoutError(f"waited {_STEP_TIMEOUT:g} s for {description}; health: {health}")
