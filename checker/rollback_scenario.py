"""The profile `rollbacks`: old site directories, and a rollback of all replicas, under load."""

import shutil
import time
from collections.abc import Callable
from functools import partial

from checker import replica_rollback, stewards
from checker.history import Condition, Fault
from checker.impairments import Impairments
from checker.supervisor import Supervisor
from checker.workload import Workload

_STEP_TIMEOUT = 120.0
# Long enough for the restarted sites to take part in several searches.
_LOAD_DURATION = 12.0
_FAULT_INTERVAL = 4.0


class RollbackScenario:
    """`restart_workload` audits the cluster, calls its argument, and starts a new workload."""

    def __init__(
        self,
        supervisor: Supervisor,
        workload: Workload,
        restart_workload: Callable[[Callable[[], None]], Workload],
    ) -> None:
        self._supervisor, self._workload, self._restart_workload = supervisor, workload, restart_workload
        self._directory, self._recorder = supervisor.directory, supervisor.recorder
        self._random, self._impairments = supervisor.random, Impairments(supervisor)
        self._sites = sorted(supervisor.plan.lifetime_rhos)

    def run_steps(self) -> None:
        """Every backup precedes the stewards' decisions. The sites return to theirs twice."""
        supervisor, directory, recorder = self._supervisor, self._directory, self._recorder
        supervisor.wait_until(lambda: self._workload.first_graph_time < time.time(), _STEP_TIMEOUT)
        backup_time = time.time()
        self._back_up_nodes()
        for site in self._sites:
            supervisor.run_concurrently(partial(stewards.make_decisions, directory, recorder, site))
        decision_time = time.time()
        self._inject_tolerated_faults()
        self._restore_sites()
        workload = self._restart_workload(partial(self._roll_back_replicas, backup_time))
        supervisor.wait_until(lambda: "unconfirmed" not in workload.get_site_states().values(), _STEP_TIMEOUT)
        replica_rollback.reuse_search_ids(directory, recorder, self._workload.graph_ids)
        self._workload = workload
        self._inject_tolerated_faults()
        self._restore_sites()
        site = supervisor.plan.withdrawing_site
        recorder.record_event(Condition("withdrawn", site, decision_time, time.time()))
        recorder.record_event(Condition("confirmed_withdrawal", site, decision_time, time.time()))
        stewards.end_withdrawal(directory, site)
        supervisor.wait_until(lambda: workload.get_site_states().get(site) == "online", _STEP_TIMEOUT)

    def _back_up_nodes(self) -> None:
        """Copy every disk at one instant, as a snapshot of a shared volume does."""
        supervisor = self._supervisor
        for node in supervisor.nodes.values():
            node.pause()
        # Signals arrive asynchronously. Over 1 s without a heartbeat also shows the pause in the history.
        time.sleep(1.1)
        for name in supervisor.members:
            replica_rollback.back_up_disk(self._directory, name)
        for site in self._sites:
            stewards.back_up_site(self._directory, site)
        for node in supervisor.nodes.values():
            node.resume()

    def _inject_tolerated_faults(self) -> None:
        """Fault one replica at a time, which must raise no alarm."""
        supervisor, deadline = self._supervisor, time.time() + _LOAD_DURATION
        while time.time() < deadline:
            supervisor.wait_until(supervisor.is_cluster_healthy, _STEP_TIMEOUT)
            leader = supervisor.find_leader()
            name = self._random.choice([leader, None]) or self._random.choice(sorted(supervisor.members))
            kind = self._random.choice(["kill", "pause", "old_disk", "partition"])
            if kind == "partition":
                self._impairments.impair_node(name, "partition", _FAULT_INTERVAL - 1, name == leader)
            else:
                supervisor.fault_node(name, kind, self._random.uniform(0, 3), name == leader)
            supervisor.wait_and_recover(_FAULT_INTERVAL)
        supervisor.wait_until(supervisor.is_cluster_healthy, _STEP_TIMEOUT)

    def _restore_sites(self) -> None:
        supervisor = self._supervisor
        for site in self._random.sample(self._sites, len(self._sites)):
            supervisor.nodes[site].kill()
            stewards.restore_site(self._directory, self._recorder, site, self._random.random() < 0.5)
            supervisor.nodes[site].start()
            supervisor.wait_and_recover(self._random.uniform(0, 2))
        self._inject_tolerated_faults()
        absent_states = {"offline", "needs_recovery"}
        supervisor.wait_until(
            lambda: absent_states.isdisjoint(self._workload.get_site_states().values()), _STEP_TIMEOUT
        )

    def _roll_back_replicas(self, backup_time: float) -> None:
        """One site is stopped throughout, so its steward has to confirm its spending."""
        supervisor, directory, recorder = self._supervisor, self._directory, self._recorder
        stopped_site = self._random.choice(
            [supervisor.plan.withdrawing_site, self._random.choice(self._sites)]
        )
        recorder.record_event(Fault(time.time(), "kill", stopped_site, detail="offline"))
        for name in (stopped_site, *supervisor.members):
            supervisor.nodes[name].kill()
        for name in supervisor.members:
            replica_rollback.restore_disk(directory, recorder, name)
        # A later `old_disk` fault must not bring back a log of the abandoned history.
        shutil.rmtree(directory.path / "old-disks", ignore_errors=True)
        recorder.record_event(Condition("rolled_back", "", backup_time, restart_time := time.time()))
        for name in supervisor.members:
            supervisor.nodes[name].start()
        replica_rollback.observe_stopped_cluster(directory, recorder)
        replica_rollback.accept_rollback(directory, recorder, restart_time)
        stewards.confirm_spending(directory, stopped_site)
        supervisor.nodes[stopped_site].start()
