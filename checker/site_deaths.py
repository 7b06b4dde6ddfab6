"""Sites that fail while they owe answers, under the default rule for failed sites."""

import time

from checker import operations
from checker.impairments import Impairments
from checker.supervisor import Supervisor
from checker.workload import Workload

GROWING_SITE_COUNT = 5
# In seconds: around the offline timeout, within the grace period, around its end, and past it.
_DOWNTIME_RANGES = ((4.0, 7.0), (8.0, 17.0), (18.0, 22.0), (24.0, 32.0))
_FLAP_COUNT = 3
# 1 Mbit/s.
_SLOW_LINK_RATE = 125_000
_OFFER_TIMEOUT = 10.0
_LEADER_DOWNTIME = 4.0


class SiteDeaths:
    def __init__(self, supervisor: Supervisor, workload: Workload) -> None:
        self._supervisor, self._workload, self._random = supervisor, workload, supervisor.random
        self._impairments = Impairments(supervisor)

    def run_steps(self) -> None:
        """Three sites and the leader fail during the first search. Then sites fail after each addition."""
        supervisor, plan = self._supervisor, self._supervisor.plan
        slow_site = self._random.choice(sorted(set(plan.eligible_sites) - set(plan.growing_sites)))
        self._impairments.set_fields(slow_site, link_bytes_per_second=_SLOW_LINK_RATE)
        self._workload.start_writers()
        victims = self._random.sample(plan.growing_sites, 3)
        for site, downtimes in zip(victims, (_DOWNTIME_RANGES[3], *self._draw_ranges(2)), strict=True):
            self._fault_site(site, downtimes)
            supervisor.wait_and_recover(self._random.uniform(2, 9))
        self._fault_leader()
        supervisor.wait_until(lambda: not supervisor.recoveries)
        *victims, flapping_site = plan.growing_sites
        for site, downtimes in zip(victims, self._draw_ranges(len(victims)), strict=True):
            self._add_records(site)
            self._fault_site(site, downtimes)
            supervisor.wait_and_recover(self._random.uniform(3, 12))
            if self._random.random() < 0.5:
                self._fault_leader()
        self._add_records(flapping_site)
        self._flap_site(flapping_site)
        supervisor.wait_until(lambda: not supervisor.recoveries)

    def _draw_ranges(self, count: int) -> list[tuple[float, float]]:
        return self._random.sample(_DOWNTIME_RANGES, count)

    def _add_records(self, site: str) -> None:
        """Return once the site has offered the new cohort, so that it owes the next search its answers."""
        cohort_count, deadline = self._workload.count_cohorts(site), time.time() + _OFFER_TIMEOUT
        operations.add_cohorts(self._supervisor.directory, self._supervisor.recorder, site)
        while self._workload.count_cohorts(site) <= cohort_count and time.time() < deadline:
            self._supervisor.wait_and_recover(0.02)

    def _fault_site(self, site: str, downtimes: tuple[float, float]) -> None:
        kind, downtime = self._random.choice(["kill", "pause", "partition"]), self._random.uniform(*downtimes)
        if kind == "partition":
            self._impairments.impair_node(site, "partition", downtime)
        else:
            self._supervisor.fault_node(site, kind, downtime)

    def _flap_site(self, site: str) -> None:
        for _ in range(_FLAP_COUNT):
            self._supervisor.fault_node(site, "pause", self._random.uniform(5.5, 8))
            self._supervisor.wait_until(lambda: site not in self._supervisor.recoveries)
            self._supervisor.wait_and_recover(self._random.uniform(0, 0.2))

    def _fault_leader(self) -> None:
        if self._supervisor.is_cluster_healthy() and (leader := self._supervisor.find_leader()):
            kind = self._random.choice(["kill", "pause"])
            self._supervisor.fault_node(leader, kind, _LEADER_DOWNTIME, True)
